package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After an accepted loss, the blobs that only the lost records name are orphans, and yet may be the only
// copy of acknowledged events. The search for orphans spares them for a while, so that they can be salvaged.
//
// They can't be kept past an erasure, though. No compactor knows of them, so they are never rewritten, and
// they hold copies of rows that are still live. The lost records may have created any dataset, or spread any
// to this shard. So an erasure in any shard can end the sparing in all, and each keeps here what a retention
// worker needs to tell. That worker decides (see retention/spare.go).
//
// A block whose name has the [Owner] of a known dataset goes by that dataset's erasures alone. Any other blob
// may be anyone's, and goes by all. The exception is a dataset that is known never to have been
// in a shard that lost records: see isClearOfLosses.
// And a delete, unlike a drop, says which rows it takes, so the blocks that are found to have none of them stay: see [Cleared].

const (
	// LongestSparing bounds how long after a recovery its orphans are spared.
	LongestSparing = DefaultEraseWithin / 2
	// namedAhead covers blobs whose names were chosen for a moment a little later than their upload.
	namedAhead = time.Minute
)

// Spare goes to every shard before a round of reconciliation ends.
//
// Outcomes: Applied.
type Spare struct {
	// Now is the agreed time. Blobs are named by that, and stamps may trail it.
	Now logtypes.Time
	// IsSetback has the shard list the recovery (see setbacks.go), and await a search for each retired delete. Only earlier builds left it out.
	IsSetback bool
	// ByDataset has the shard note whose each erasure is. Only earlier builds left it out.
	ByDataset bool
}

// Spared is the blobs of one shard that its lost records may have named.
type Spared struct {
	// Since is the time of the recovery, or zero if there has been none.
	Since logtypes.Time
	// Their eras are at least From, and below To. Both are zero in a shard that lost nothing.
	From, To Era
}

// Has reports whether the blob is among them.
func (s Spared) Has(b BlobID) bool { return s.From <= b.Era && b.Era < s.To }

// sparing is a shard's part in this.
type sparing struct {
	Spared
	// retirements is what Catalog.retirements was at Since.
	retirements uint64
	// erased is set by an erasure that retirements would not show.
	erased bool
	// bySearch is set if retirements does not count. A delete then ends the sparing only if it is forgotten before cleared covers it.
	bySearch bool
	cleared  Cleared
	// byDataset is set if an erasure in one dataset adds that to ended, and leaves erased alone. It needs bySearch.
	byDataset bool
	ended     map[DatasetID]struct{}
}

// sparesByDataset ends with the longest sparing, so that ended does not grow for ever, nor the searches go on.
func (m *Machine) sparesByDataset() bool {
	s := &m.sparing
	return s.byDataset && !s.erased && m.catalog.Time <= s.Since.Add(LongestSparing)
}

// retirements changes whenever a delete is retired, which is the last moment before its rows are collected. A drop is a delete too.
func (c *Catalog) retirements() (sum uint64) {
	for _, d := range c.datasets {
		sum += uint64(d.forgotten)
	}
	return sum
}

// spare adds to what an earlier recovery spares, if that may still hold. It must not forget an erasure
// since then, as those blobs may yet be there.
func (m *Machine) spare(r *Spare) {
	c, s := m.catalog, &m.sparing
	if s.Since == 0 || r.Now > s.Since.Add(LongestSparing) {
		*s = sparing{Spared: Spared{Since: r.Now}, retirements: c.retirements(), bySearch: r.IsSetback}
		for _, d := range c.datasets {
			// The first builds' deletes leave no text when they are retired.
			s.bySearch = s.bySearch && !slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Meaning.Dialect == 0 })
		}
		for _, d := range c.datasets {
			s.erased = s.erased || len(d.Retired) > 0 && !s.bySearch
		}
		s.byDataset = r.ByDataset && s.bySearch
	} else if s.bySearch && m.reconciliation.Unreconciled && s.retirements != c.retirements() {
		s.end() // some may have gone unsearched, in datasets that were clear of losses until now
	}
	if m.reconciliation.Unreconciled {
		if s.To == 0 {
			s.From = c.OpenEra // a lost record could add no blob of an era that was closed before it
		}
		s.From, s.To = min(s.From, c.OpenEra), max(s.To, EraOf(r.Now.Add(namedAhead)))
	}
}

// AskSpared asks which of a shard's orphans are spared, and what in the shard limits the sparing in all.
type AskSpared struct {
	Spared
	Erasures
	// Unsearched are not in Erasures. The asker must search for them, or spare nothing.
	Unsearched []Unsearched
	// ByDataset is set if Datasets says whose each part of Erasures is. It has every dataset that counts in
	// this shard. They lack Cleared, which is that of Erasures wherever Searched is set.
	ByDataset bool
	Datasets  map[DatasetID]Erasures
}

// Common returns the erasures that count for a block, whichever dataset it is of.
func (q *AskSpared) Common() Erasures {
	if q.ByDataset {
		return Erasures{}
	}
	return q.Erasures
}

// Erasures is what must be erased, in one shard or in several.
type Erasures struct {
	// Begun is set if the erasure of a delete, a dataset or a tenant has gone ahead since the recovery.
	Begun bool
	// EraseWithin and Retention are the shortest of any dataset, or zero if there is none.
	EraseWithin, Retention time.Duration
	// ExpiredBefore is the latest limit of any expiry.
	ExpiredBefore logtypes.Time
	// LastDrop is a time after which no dataset has been dropped. A drop from before the recovery counts too:
	// the lost records may have been its only ones in their shard, and it has forgotten its erase_within.
	LastDrop logtypes.Time
	// Searched is set if deletes have been searched for. Then only Cleared, which is ascending, may be spared.
	Searched bool
	Cleared  []BlobID
}

// Add makes e cover what o does too.
func (e *Erasures) Add(o Erasures) {
	shorter := func(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	e.Begun, e.ExpiredBefore, e.LastDrop = e.Begun || o.Begun, max(e.ExpiredBefore, o.ExpiredBefore), max(e.LastDrop, o.LastDrop)
	e.EraseWithin, e.Retention = shorter(e.EraseWithin, o.EraseWithin), shorter(e.Retention, o.Retention)
	if e.Searched {
		e.Cleared = without(e.Cleared, o.Takes)
	} else {
		e.Searched, e.Cleared = o.Searched, o.Cleared
	}
}

func (q *AskSpared) answer(m *Machine) {
	c, s := m.catalog, &m.sparing
	q.Spared = s.Spared
	// A shard that has no record of the recovery can't vouch that nothing was erased.
	q.Begun = s.Since == 0 || s.erased
	q.Add(s.searches())
	q.ByDataset = m.sparesByDataset()
	note := func(id DatasetID, e Erasures) {
		q.Add(e)
		if q.ByDataset {
			own := q.Datasets[id]
			own.Add(e)
			own.Searched = s.cleared.Through[id] != 0
			put(&q.Datasets, id, own)
		}
	}
	for id := range s.ended {
		note(id, Erasures{Begun: true})
	}
	m.eachUnsearched(func(id DatasetID, r *Retired) { q.Unsearched = append(q.Unsearched, Unsearched{id, r.Predicate}) })
	retired := !s.bySearch && s.retirements != c.retirements() // in any dataset that has ever retired a delete
	for id, d := range c.datasets {
		if !m.isClearOfLosses(id) {
			note(id, Erasures{
				Begun:       retired && d.forgotten != 0,
				EraseWithin: d.Settings.ErasureBound(), Retention: d.Settings.RetentionInForce(), ExpiredBefore: d.Expiry.Before,
			})
		}
	}
	for id, trail := range m.audits {
		if !m.isClearOfLosses(id) {
			note(id, Erasures{LastDrop: trail.lastDrop()})
		}
	}
}

// isClearOfLosses reports whether no lost record, in any shard, can have been of the dataset. Nothing
// of a dataset goes to another shard until its home has changed its route, and the count of those
// changes outlasts a drop. So a home that has never lost a record knows if there has been none.
func (m *Machine) isClearOfLosses(id DatasetID) bool {
	return len(m.reconciliation.Losses) == 0 && m.catalog.isHome(id) && m.catalog.lookup(id).Route.Change == 0
}

// lastDrop returns a time after which the dataset has not been dropped, or zero if it never was.
func (t *auditTrail) lastDrop() (last logtypes.Time) {
	for i, e := range t.others {
		if e.Action == AuditDrop || i == 0 && len(t.others) == maxAuditedOthers { // one may have left the trail
			last = max(last, e.Time)
		}
	}
	return last
}

func (*Spare) apply(*Catalog) Verdict { return Verdict{} }
func (*AskSpared) ask(*codec.Codec)   {}

func (r *Spare) code(c *codec.Codec) {
	codec.Signed(c, &r.Now)
	c.Require(r.Now > 0)
	c.Sections(codec.FlagSection(tagSetbacks, &r.IsSetback), codec.FlagSection(tagByDataset, &r.ByDataset))
}

func (s *Spared) code(c *codec.Codec) {
	codec.Signed(c, &s.Since)
	codec.Number(c, &s.From)
	codec.Number(c, &s.To)
}

func (s *sparing) section() codec.Section {
	return codec.Optional(tagSparing, s.Since != 0, func(c *codec.Codec) {
		s.Spared.code(c)
		codec.Number(c, &s.retirements)
		c.Flag(&s.erased)
	})

}

func (s *sparing) searchSection() codec.Section {
	return codec.Optional(tagCleared, s.bySearch, func(c *codec.Codec) {
		c.Flag(&s.bySearch)
		s.cleared.code(c)
	})

}

func (s *sparing) datasetSection() codec.Section {
	return codec.Optional(tagByDataset, s.byDataset, func(c *codec.Codec) {
		c.Flag(&s.byDataset)
		codec.Table(c, &s.ended, DatasetID.compare, func(c *codec.Codec, id *DatasetID, _ *struct{}) { id.code(c) })
	})

}

func (e *Erasures) codeAllButCleared(c *codec.Codec) {
	c.Flag(&e.Begun)
	codec.Signed(c, &e.EraseWithin)
	codec.Signed(c, &e.Retention)
	codec.Signed(c, &e.ExpiredBefore)
	codec.Signed(c, &e.LastDrop)
	c.Flag(&e.Searched)
}

func (q *AskSpared) reply(c *codec.Codec) {
	q.Spared.code(c)
	q.codeAllButCleared(c)
	codec.List(c, &q.Cleared, codeBlob)
	codec.List(c, &q.Unsearched, func(c *codec.Codec, d *Unsearched) {
		d.Dataset.code(c)
		codePredicate(c, &d.Predicate)
		codePredicateMeaning(c, &d.Predicate)
	})
	c.Sections(codec.Optional(tagByDataset, q.ByDataset, func(c *codec.Codec) {
		c.Flag(&q.ByDataset)
		codec.Table(c, &q.Datasets, DatasetID.compare, func(c *codec.Codec, id *DatasetID, e *Erasures) {
			id.code(c)
			e.codeAllButCleared(c)
		})
	}))
}

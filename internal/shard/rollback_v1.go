package shard

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Cluster version 1 told replays by their dates, and spared given-up blocks until an erasure might concern them. Epochs
// and collection holds have replaced that. This file has just
// what their verdicts depend on, so that stored logs replay as they did. It must not change.

// A v1Rollback is a rollback as one shard saw it. at is zero for a restore that the next record is to date.
type v1Rollback struct {
	position     logtypes.Position
	at, backedUp logtypes.Time
	lost         bool
}

// AskV1Rollback asks when the last one was. At is zero if an epoch has begun since. It is of cluster version 3.
type AskV1Rollback struct{ At logtypes.Time }

func (*AskV1Rollback) ask(*codec.Codec)       {}
func (q *AskV1Rollback) reply(c *codec.Codec) { codec.Signed(c, &q.At) }

func (q *AskV1Rollback) answer(m *Machine) {
	for _, r := range m.v1Rollbacks {
		q.At = max(q.At, r.at)
	}
}

func (m *Machine) dateRestore() {
	if last := len(m.v1Rollbacks) - 1; last >= 0 && m.v1Rollbacks[last].at == 0 {
		m.v1Rollbacks[last].at = m.catalog.Time
	}
}

func (m *Machine) noteBatches(mem *memory, batches []Batch) {
	last := len(m.v1Rollbacks) - 1
	if last < 0 {
		return
	}
	s := m.v1Rollbacks[last]
	if s.backedUp == 0 {
		mem.resumed = max(mem.resumed, s.at)
	}
	if last > 0 {
		mem.resumed = max(mem.resumed, m.v1Rollbacks[last-1].at)
	}
	for _, b := range batches {
		mem.resumed = max(mem.resumed, min(cmp.Or(b.KeyTime, s.at), s.at))
	}
}

// resumed is what Delete.UnlessResumed is compared with.
func (m *Machine) resumed(id DatasetID) logtypes.Time {
	if mem := m.memories[id]; mem != nil && len(m.catalog.lookup(id).Blocks) > 0 {
		return mem.resumed
	}
	return 0
}

// doubts are in stored settings, and so in digests. A batch under an unknown UUIDv7 up to batches is Outdated.
type doubts struct{ deletes, drops, batches logtypes.Time }

func (d doubts) conflicts(batches []Batch) (out []Conflict) {
	for i, b := range batches {
		if d.batches != 0 && b.Keyed && b.KeyTime != 0 && b.KeyTime <= d.batches {
			out = append(out, Conflict{Batch: uint32(i), Clash: Outdated})
		}
	}
	return out
}

const (
	longestV1Hold = DefaultEraseWithin / 2
	maxCleared    = 8192
)

// Spare went to every shard before a round of reconciliation ended.
type Spare struct {
	Now                   logtypes.Time
	IsRollback, ByDataset bool
}

// Cleared listed, ascending, the spared blobs that had no row of each dataset's deletes up to a position.
//
// Outcomes: Applied, Stale.
type Cleared struct {
	Through map[DatasetID]logtypes.Position
	Blobs   []BlobID
}

// v1Hold still holds the eras from From up to To, unless an erasure has ended that: see Machine.holds.
type v1Hold struct {
	Since                       logtypes.Time
	From, To                    Era
	retirements                 uint64
	erased, bySearch, byDataset bool
	cleared                     Cleared
}

func (m *Machine) sparesByDataset() bool {
	s := &m.v1Hold
	return s.byDataset && !s.erased && m.catalog.Time <= s.Since.Add(longestV1Hold)
}

func (r *Spare) judgeRound(m *Machine) Outcome {
	c, s, lost := m.catalog, &m.v1Hold, m.reconciliation.Unreconciled
	var retirements uint64
	anyRetired, allHaveText := false, true
	for _, d := range c.datasets {
		retirements, anyRetired = retirements+uint64(d.forgotten), anyRetired || len(d.Retired) > 0
		allHaveText = allHaveText && !slices.ContainsFunc(d.Deletes, func(p Predicate) bool { return p.Meaning.Dialect == 0 })
	}
	if s.Since == 0 || r.Now > s.Since.Add(longestV1Hold) {
		*s = v1Hold{Since: r.Now, retirements: retirements, bySearch: r.IsRollback && allHaveText}
		s.erased, s.byDataset = anyRetired && !s.bySearch, r.ByDataset && s.bySearch
	} else if s.bySearch && lost && s.retirements != retirements {
		s.end()
	}
	if lost {
		if s.To == 0 {
			s.From = c.OpenEra
		}
		s.From, s.To = min(s.From, c.OpenEra), max(s.To, EraOf(r.Now.Add(namedAhead)))
	}
	if r.IsRollback {
		m.v1Rollbacks = append(m.v1Rollbacks, v1Rollback{position: c.Position, at: r.Now, lost: lost})
	}
	return Applied
}

func (r *Cleared) judgeRound(m *Machine) Outcome {
	s, isNews := &m.v1Hold, false
	for id, through := range r.Through {
		isNews = isNews || through > s.cleared.Through[id]
	}
	if !isNews || !s.bySearch || s.erased {
		return Stale
	}
	blobs := r.Blobs
	if len(s.cleared.Through) > 0 {
		blobs = without(s.cleared.Blobs, func(b BlobID) bool {
			_, isClear := slices.BinarySearchFunc(r.Blobs, b, compareBlobs)
			return !isClear
		})
	}
	if m.sparesByDataset() {
		blobs = slices.Concat(blobs, s.cleared.ownedOnlyHere(r), r.ownedOnlyHere(&s.cleared))
		slices.SortFunc(blobs, compareBlobs)
		blobs = slices.Compact(blobs)
	}
	s.cleared.Blobs = blobs[:min(len(blobs), maxCleared)]
	for id, through := range r.Through {
		lazymap.Put(&s.cleared.Through, id, max(s.cleared.Through[id], through))
	}
	if len(blobs) == 0 {
		m.noteErasure()
	}
	return Applied
}

func (r *Cleared) ownedOnlyHere(other *Cleared) []BlobID {
	owners := map[Owner]bool{}
	for id := range r.Through {
		owners[OwnerOf(id)] = true
	}
	for id := range other.Through {
		delete(owners, OwnerOf(id))
	}
	return without(r.Blobs, func(b BlobID) bool { return !owners[b.Owner()] })
}

func (s *v1Hold) end() { s.erased, s.cleared = s.Since != 0, Cleared{} }

func (m *Machine) noteErasure() {
	if !m.sparesByDataset() {
		m.v1Hold.end()
	}
}

// forgetRetired comes before the text of the deletes that were retired up to a position goes.
func (m *Machine) forgetRetired(through logtypes.Position) {
	if !m.v1Hold.bySearch || m.v1Hold.erased {
		return
	}
	for id, d := range m.catalog.datasets {
		for _, r := range d.Retired {
			if r.Position > m.v1Hold.cleared.Through[id] && r.At <= through && !m.isClearOfLosses(id) {
				m.noteErasure()
			}
		}
	}
}

func (m *Machine) isClearOfLosses(id DatasetID) bool {
	return len(m.reconciliation.Losses) == 0 && m.catalog.isHome(id) && m.catalog.lookup(id).Route.Change == 0
}

func (*Spare) apply(*Catalog) Verdict   { return Verdict{} }
func (*Cleared) apply(*Catalog) Verdict { return Verdict{} }

func (r *Spare) code(c *codec.Codec) {
	codec.Signed(c, &r.Now)
	c.Require(r.Now > 0)
	c.Sections(codec.FlagSection(tagV1Rollbacks, &r.IsRollback), codec.FlagSection(tagByDataset, &r.ByDataset))
}

func (r *Cleared) code(c *codec.Codec) {
	codec.Table(c, &r.Through, DatasetID.compare, func(c *codec.Codec, id *DatasetID, through *logtypes.Position) {
		id.code(c)
		codec.Number(c, through)
	})
	codec.List(c, &r.Blobs, codeBlob)
	c.Require(len(r.Blobs) <= maxCleared && slices.IsSortedFunc(r.Blobs, compareBlobs))
}

func (m *Machine) rollbackV1Sections() []codec.Section {
	s := &m.v1Hold
	return []codec.Section{
		codec.Optional(tagV1Hold, s.Since != 0, func(c *codec.Codec) {
			codec.Signed(c, &s.Since)
			codec.Number(c, &s.From)
			codec.Number(c, &s.To)
			codec.Number(c, &s.retirements)
			c.Flag(&s.erased)
		}),
		codec.Optional(tagV1Rollbacks, len(m.v1Rollbacks) > 0, func(c *codec.Codec) {
			codec.List(c, &m.v1Rollbacks, func(c *codec.Codec, s *v1Rollback) {
				codec.Number(c, &s.position)
				codec.Signed(c, &s.at)
				c.Flag(&s.lost)
				codec.Signed(c, &s.backedUp)
			})
		}),
		codec.Optional(tagCleared, s.bySearch, func(c *codec.Codec) {
			c.Flag(&s.bySearch)
			s.cleared.code(c)
		}),
		codec.Optional(tagByDataset, s.byDataset, func(c *codec.Codec) {
			c.Flag(&s.byDataset)
			codec.List(c, new([]DatasetID), func(c *codec.Codec, id *DatasetID) { id.code(c) }) // no verdict depends on these
		}),
	}
}

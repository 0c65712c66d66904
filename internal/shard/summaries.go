package shard

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Compactors keep small exact tables of a large dataset's rows, from which queries are answered without a scan.
// The shard knows nothing of what is in a table. It knows which rows a summary stands for, and drops the summary
// in the very record that would make that untrue. So every summary in a snapshot is right for that snapshot.
//
// Summaries only save work. A reader that has none, or can't read one, scans the blocks.
// All their records need cluster version 4. docs/internals/summaries.md has the whole.

// A Summary stands for the rows that its Blocks have in its Times, less those that
// retention hides and those that the deletes up to Through hide. It never changes.
//
// Its tables also count the rows of Removed, which a reader must subtract.
type Summary struct {
	// Set is the ID of the SummarySet that says what its tables are.
	Set logtypes.Position
	// Times is its cell. A set's summaries of one cell list no block twice, but those of nested cells may.
	Times              Interval
	Blob               BlobID
	Bytes, HeaderBytes uint32
	// Rows is about how many its tables count.
	Rows uint64
	// Blocks, ascending, are live and reach into Times.
	Blocks []BlockID
	// Position is at most Through, and the deletes up to it hide none of the rows that the tables count.
	Position, Through logtypes.Position
	Removed           []Removal
	// Ahead is the correction for the announced delete, or nil.
	Ahead *Correction
	// Added is set by the shard.
	Added logtypes.Time
}

// Lists reports whether the summary stands for a block's rows in its cell.
func (s *Summary) Lists(id BlockID) bool { return contains(s.Blocks, id) }

// Meets reports whether a block may have rows in the interval.
func (i Interval) Meets(u *Upload) bool { return u.MinTime < i.To && i.From <= u.MaxTime }

// Contains reports whether all of another interval lies in this one.
func (i Interval) Contains(other Interval) bool { return i.From <= other.From && other.To <= i.To }

// compareSummaries puts a cell before those that it contains.
func compareSummaries(a, b *Summary) int {
	return cmp.Or(cmp.Compare(a.Set, b.Set), cmp.Compare(a.Times.From, b.Times.From), cmp.Compare(b.Times.To, a.Times.To))
}

// SummariesOf returns a set's summaries by the starts of their cells, the widest first, and then the oldest.
func (d *Dataset) SummariesOf(set logtypes.Position) []*Summary {
	from := sort.Search(len(d.Summaries), func(i int) bool { return d.Summaries[i].Set >= set })
	to := sort.Search(len(d.Summaries), func(i int) bool { return d.Summaries[i].Set > set })
	return d.Summaries[from:to:to]
}

// DeletesAfter returns the deletes that s has not been corrected for. Each hides rows only in blocks that are stamped before it.
func (d *Dataset) DeletesAfter(s *Summary) []Predicate { return d.DeletesFor(&Block{Stamp: s.Through}) }

// EachBlob calls visit for every blob that belongs to the summary. No other summary has any of them.
func (s *Summary) EachBlob(visit func(BlobID)) {
	visit(s.Blob)
	for _, r := range s.Removed {
		visit(r.Blob)
	}
	if s.Ahead != nil && s.Ahead.Removal.Rows > 0 {
		visit(s.Ahead.Removal.Blob)
	}
}

// SaveSummary adds a summary, and drops those that it replaces if they are still there. Its writer saw the dataset at Summary.Through.
//
// Outcomes: Applied, Stale, InputGone, DeleteForgotten, OverQuota, EraClosed.
type SaveSummary struct {
	Dataset DatasetID
	Summary Summary
	// Replaces has the Blob of each.
	Replaces []BlobID
}

// Records are judged by these bounds on a dataset's summaries, so they can't change without a new kind of record.
const baseSummaries, summariesPerBlock = 4096, 4

func (r *SaveSummary) code(c *codec.Codec) {
	r.Dataset.code(c)
	r.Summary.code(c)
	codec.List(c, &r.Replaces, codeBlob)
	c.Require(r.Summary.Ahead == nil)
}

func (r *SaveSummary) apply(c *Catalog) Verdict {
	d, added := c.lookup(r.Dataset), r.Summary
	added.Added = c.Time
	isReplaced := func(s *Summary) bool { return slices.Contains(r.Replaces, s.Blob) }
	repeats := func(s *Summary) bool {
		return s.Times == added.Times && !isReplaced(s) && slices.ContainsFunc(added.Blocks, s.Lists)
	}
	switch {
	case added.Through >= c.Position || d.SummarySet(added.Set) == nil || slices.ContainsFunc(d.SummariesOf(added.Set), repeats):
		return void(Stale)
	case d.Expiry.Position > added.Through && added.Times.From < d.Expiry.Before:
		return void(Stale)
	case slices.ContainsFunc(d.DeletesAfter(&added), func(p Predicate) bool { return p.Before != 0 }):
		return void(Stale)
	case slices.ContainsFunc(added.Blocks, func(id BlockID) bool {
		b := d.Block(id)
		return b == nil || b.Level == 0 || !added.Times.Meets(&b.Upload)
	}):
		return void(InputGone)
	}
	saved := d.pastRetired(&added)
	if saved == nil {
		return void(DeleteForgotten)
	}
	if len(d.Summaries) >= baseSummaries+summariesPerBlock*len(d.Blocks) && !slices.ContainsFunc(d.Summaries, isReplaced) {
		return void(OverQuota)
	}
	c.dropSummaries(d, isReplaced)
	i := sort.Search(len(d.Summaries), func(i int) bool { return compareSummaries(d.Summaries[i], saved) > 0 })
	d.Summaries = slices.Insert(slices.Clip(d.Summaries), i, saved)
	return c.commit(r.Dataset, d)
}

// DropSummaries drops the summaries that have those blobs as their Blob, and those sets with all their summaries.
// Anybody may write one, for a summary that is of no more use or can't be read.
//
// Outcomes: Applied, Stale.
type DropSummaries struct {
	Dataset DatasetID
	Blobs   []BlobID
	Sets    []logtypes.Position
}

func (r *DropSummaries) code(c *codec.Codec) {
	r.Dataset.code(c)
	codec.List(c, &r.Blobs, codeBlob)
	codec.List(c, &r.Sets, codec.Number)
}

func (r *DropSummaries) apply(c *Catalog) Verdict {
	d := c.lookup(r.Dataset)
	before := len(d.Summaries) + len(d.SummarySets)
	named := make(map[BlobID]bool, len(r.Blobs))
	for _, blob := range r.Blobs {
		named[blob] = true
	}
	c.dropSummaries(d, func(s *Summary) bool { return named[s.Blob] })
	c.dropSummarySets(d, func(set *SummarySet) bool { return slices.Contains(r.Sets, set.ID) })
	if len(d.Summaries)+len(d.SummarySets) == before {
		return void(Stale)
	}
	return c.commit(r.Dataset, d)
}

// changeSummaries replaces each summary by what change returns for it, which is nil to drop it.
// The blobs that it no longer has become garbage.
func (c *Catalog) changeSummaries(d *Dataset, change func(*Summary) *Summary) {
	var next []*Summary // nil until one changes
	for i, old := range d.Summaries {
		s := change(old)
		if s != old && next == nil {
			next = append(make([]*Summary, 0, len(d.Summaries)), d.Summaries[:i]...)
		}
		if s != nil && next != nil {
			next = append(next, s)
		}
		if s != old {
			c.releaseSummary(old, s)
		}
	}
	switch {
	case len(next) > 0:
		d.Summaries = next
	case next != nil:
		d.Summaries = nil
	}
}

// releaseSummary turns into garbage the blobs of a summary that its successor, which may be nil, does not have.
func (c *Catalog) releaseSummary(old, successor *Summary) {
	var kept []BlobID
	if successor != nil {
		successor.EachBlob(func(blob BlobID) { kept = append(kept, blob) })
	}
	old.EachBlob(func(blob BlobID) {
		if !slices.Contains(kept, blob) {
			c.Garbage = append(c.Garbage, Garbage{blob, c.Position})
		}
	})
}

func (c *Catalog) dropSummaries(d *Dataset, drop func(*Summary) bool) {
	c.changeSummaries(d, func(s *Summary) *Summary {
		if drop(s) {
			return nil
		}
		return s
	})
}

// listsAny reports whether s lists any of some blocks.
func (s *Summary) listsAny(blocks []*Block) bool {
	return slices.ContainsFunc(blocks, func(b *Block) bool { return s.Times.Meets(&b.Upload) && s.Lists(b.ID) })
}

// dropSummariesOf is for blocks that have gone with their rows.
func (c *Catalog) dropSummariesOf(d *Dataset, removed []*Block) {
	if len(removed) > 0 {
		c.dropSummaries(d, func(s *Summary) bool { return s.listsAny(removed) })
	}
}

// relistSummaries follows a compaction, which moves rows between blocks and changes none. A summary lists the outputs
// in place of the inputs, unless they mix its rows with others of its cell, or lack rows that it is yet to be corrected for.
func (c *Catalog) relistSummaries(d *Dataset, r *Compaction, inputs, outputs []*Block) {
	if len(d.Summaries) == 0 || !slices.ContainsFunc(inputs, func(b *Block) bool { return b.Level > 0 }) {
		return // Most compactions are of fresh blocks, which no summary lists.
	}
	lostRows := rowsOf(inputs) != rowsOf(outputs)
	c.changeSummaries(d, func(s *Summary) *Summary {
		if !s.listsAny(inputs) {
			return s
		}
		// The outputs also have the rows of an input that was hidden meanwhile, whose times are no longer known.
		mixed := len(inputs) < len(r.Inputs) || slices.ContainsFunc(inputs, func(b *Block) bool { return s.Times.Meets(&b.Upload) && !s.Lists(b.ID) })
		if later := d.DeletesAfter(s); mixed || lostRows && len(later) > 0 && later[0].Position <= r.Stamp {
			return nil
		}
		next := *s
		next.Blocks = slices.DeleteFunc(slices.Clone(s.Blocks), func(id BlockID) bool { return contains(r.Inputs, id) })
		for _, b := range outputs {
			if !s.Times.Meets(&b.Upload) {
				continue
			}
			if b.Level == 0 {
				return nil
			}
			next.Blocks = append(next.Blocks, b.ID)
		}
		if len(next.Blocks) == 0 {
			return nil
		}
		return &next
	})
}

func rowsOf(blocks []*Block) (rows uint64) {
	for _, b := range blocks {
		rows += uint64(b.Rows)
	}
	return rows
}

// pastRetired returns s as it is once the dataset's retired deletes are forgotten, or nil if it may have their rows.
// That is how erasure reaches summaries: their blobs are garbage no later than the last block with those rows.
//
// No row that such a delete hides has left a listed block unless s was corrected for it, and none is there now.
// So a summary without removed rows never counted any.
func (d *Dataset) pastRetired(s *Summary) *Summary {
	switch {
	case s.Position >= d.forgotten:
		return s
	case len(s.Removed) > 0:
		return nil
	}
	next := *s
	next.Through = max(s.Through, d.forgotten)
	next.Position = next.Through
	return &next
}

// HasRetiredAfter reports whether a delete after a position has been retired. A summary with its rows would be void.
func (d *Dataset) HasRetiredAfter(position logtypes.Position) bool { return d.forgotten > position }

// tidy is Dataset.tidy, which summaries follow.
func (c *Catalog) tidy(d *Dataset) {
	forgotten := d.forgotten
	d.tidy(c.Position)
	if d.forgotten != forgotten {
		c.changeSummaries(d, d.pastRetired)
	}
	if len(d.Blocks) == 0 {
		d.SummarySets = nil
		d.wishes.set(nil)
	}
}

// forgetSummaries is for a rollback, which leaves the blobs to the search for orphans.
func (d *Dataset) forgetSummaries() { d.Summaries, d.SummarySets = nil, nil }

func (s *Summary) code(c *codec.Codec) {
	codec.Number(c, &s.Set)
	s.Times.code(c)
	codeBlob(c, &s.Blob)
	codec.Number(c, &s.Bytes)
	codec.Number(c, &s.HeaderBytes)
	codec.Number(c, &s.Rows)
	codeAscending(c, &s.Blocks)
	codec.Number(c, &s.Position)
	codec.Number(c, &s.Through)
	codec.List(c, &s.Removed, func(c *codec.Codec, r *Removal) {
		r.code(c)
		c.Require(r.Rows > 0)
	})
	hasAhead := s.Ahead != nil
	c.Flag(&hasAhead)
	if hasAhead {
		codec.Pointee(c, &s.Ahead).code(c)
	}
	codec.Signed(c, &s.Added)
	c.Require(len(s.Blocks) > 0 && s.Times.From < s.Times.To && s.Position <= s.Through && len(s.Removed) <= MaxRemovals)
}

func (d *Dataset) summarySections() []codec.Section {
	return []codec.Section{
		codec.Optional(tagSummaries, len(d.Summaries) > 0, func(c *codec.Codec) {
			codec.ImmutableList(c, &d.Summaries, func(c *codec.Codec, s **Summary) { codec.Pointee(c, s).code(c) })
		}),
		codec.Optional(tagSummarySets, len(d.SummarySets) > 0, func(c *codec.Codec) {
			codec.List(c, &d.SummarySets, func(c *codec.Codec, set **SummarySet) { codec.Pointee(c, set).code(c) })
		}),
		codec.Optional(tagWishes, len(d.Wishes()) > 0, func(c *codec.Codec) {
			d.wishes.codeEach(c, func(c *codec.Codec, w *Wish) { w.code(c) })
		}),
	}
}

// summaryBytes is about what the dataset's summaries, sets and wishes take in a snapshot.
func (d *Dataset) summaryBytes() (bytes int) {
	const perSummary, perListed, perRemoval, perSpec = 96, 3, 24, 24
	for _, s := range d.Summaries {
		bytes += perSummary + perListed*len(s.Blocks) + perRemoval*(len(s.Removed)+1)
	}
	for _, set := range d.SummarySets {
		bytes += perSpec + specBytes(set.Spec, set.Fields)
	}
	for _, w := range d.Wishes() {
		bytes += perSpec + specBytes(w.Spec, w.Fields)
	}
	return bytes
}

// brokenSummaryInvariant is part of CheckInvariants.
func (d *Dataset) brokenSummaryInvariant(isGarbage map[BlobID]bool) (broken string) {
	for i, s := range d.Summaries {
		switch {
		case d.SummarySet(s.Set) == nil || i > 0 && compareSummaries(d.Summaries[i-1], s) > 0:
			return "summaries are in order, and each is of a known set"
		case slices.ContainsFunc(s.Blocks, func(id BlockID) bool { return d.Block(id) == nil }):
			return "every block that a summary lists is live"
		case s.Position < d.forgotten:
			return "no summary has the rows of a retired delete"
		case s.Times.From < d.Expiry.Before && s.Through < d.Expiry.Position:
			return "no summary has expired rows"
		case s.Ahead != nil && (d.Announcement == nil || len(d.DeletesAfter(s)) > 0):
			return "only the announced delete is corrected for ahead"
		}
		s.EachBlob(func(blob BlobID) {
			if isGarbage[blob] {
				broken = "no blob of a summary is garbage"
			}
		})
	}
	return broken
}

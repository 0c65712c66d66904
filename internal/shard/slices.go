package shard

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Query nodes save the results of repeating queries as slices, so that a node which
// takes over need not scan their history again. A slice only saves work: a reader that
// has none, or can't read one, scans the blocks.
//
// Invariant: every block that a slice lists is live. The record that removes a block turns
// its slices into garbage with it. So a slice is collected when the first of its blocks is,
// and holds no value for longer than the block that the value came from.

// A Slice is some plans' results over the rows that certain blocks have in an interval,
// less those that the deletes up to Position hide. It never changes.
type Slice struct {
	Blob     BlobID
	Position logtypes.Position
	Times    Interval
	Blocks   []BlockID // ascending
	// Width is that of the buckets of time into which each result is divided, from Times.From on.
	Width logtypes.Time
	// Results lie end to end in the blob.
	Results []SavedResult
	// Until, unless it is zero, is when the slice is of no more use.
	Until logtypes.Time
	// Added is set by the shard.
	Added logtypes.Time
}

// SavedResult is one plan's part of a slice.
type SavedResult struct {
	Key    uint64 // stands for the plan
	Length uint32
}

// Lists reports whether the slice has a block's rows in its interval.
func (s *Slice) Lists(id BlockID) bool { return contains(s.Blocks, id) }

// Locate returns where a result lies in the blob. The length is zero if it is not there.
func (s *Slice) Locate(key uint64) (offset, length int64) {
	for _, r := range s.Results {
		if r.Key == key {
			return offset, int64(r.Length)
		}
		offset += int64(r.Length)
	}
	return 0, 0
}

// Bytes is the size of the blob.
func (s *Slice) Bytes() (bytes int64) {
	for _, r := range s.Results {
		bytes += int64(r.Length)
	}
	return bytes
}

// HasCapacityFor reports whether a dataset may have those slices. Their blobs may take half as many
// bytes as its blocks do, and their lists a fixed multiple of its list of blocks.
// Records are judged by these figures, so they can't change without a new kind of record.
func (d *Dataset) HasCapacityFor(all []*Slice) bool {
	bytes, entries := int64(1<<20), 8192+16*len(d.Blocks)
	for _, b := range d.Blocks {
		bytes += int64(b.Bytes / 2)
	}
	for _, s := range all {
		bytes -= s.Bytes()
		entries -= 4 + len(s.Blocks) + len(s.Results)
	}
	return bytes >= 0 && entries >= 0
}

// SaveSlice adds a slice, and drops those that it supersedes if they are still there.
//
// Outcomes: Applied, Stale, InputGone, OverQuota, EraClosed.
type SaveSlice struct {
	Dataset  DatasetID
	Slice    Slice
	Replaces []BlobID
}

func (r *SaveSlice) code(c *codec.Codec) {
	r.Dataset.code(c)
	r.Slice.code(c)
	codec.List(c, &r.Replaces, codeBlob)
}

func (s *Slice) code(c *codec.Codec) {
	codeBlob(c, &s.Blob)
	codec.Number(c, &s.Position)
	s.Times.code(c)
	codeAscending(c, &s.Blocks)
	codec.Signed(c, &s.Width)
	codec.List(c, &s.Results, func(c *codec.Codec, r *SavedResult) {
		codec.Number(c, &r.Key)
		codec.Number(c, &r.Length)
	})
	codec.Signed(c, &s.Until)
	codec.Signed(c, &s.Added)
	c.Require(len(s.Blocks) > 0 && 0 <= s.Times.From && s.Times.From < s.Times.To && s.Width > 0)
}

func (r *SaveSlice) apply(c *Catalog) Verdict {
	if r.Slice.Position >= c.Position {
		return void(Stale)
	}
	d := c.lookup(r.Dataset)
	if slices.ContainsFunc(d.DeletesFor(&Block{Stamp: r.Slice.Position}), func(p Predicate) bool { return p.Before != 0 }) {
		return void(Stale)
	}
	for _, id := range r.Slice.Blocks {
		// Fresh blocks are about to be merged. Leaving them out also spares their merges a look at the slices.
		if b := d.Block(id); b == nil || b.Level == 0 {
			return void(InputGone)
		}
	}
	added := r.Slice
	added.Added = c.Time
	replaced := func(s *Slice) bool { return slices.Contains(r.Replaces, s.Blob) }
	if !d.HasCapacityFor(append(slices.Clip(without(d.Slices, replaced)), &added)) {
		return void(OverQuota)
	}
	c.dropSlices(d, replaced)
	d.Slices = append(slices.Clip(d.Slices), &added)
	return c.commit(r.Dataset, d)
}

// dropSlices turns the slices that drop picks into garbage, and reports whether there were any.
func (c *Catalog) dropSlices(d *Dataset, drop func(*Slice) bool) bool {
	before := len(d.Slices)
	d.Slices = without(d.Slices, func(s *Slice) bool {
		if !drop(s) {
			return false
		}
		c.Garbage = append(c.Garbage, Garbage{s.Blob, c.Position})
		return true
	})
	if len(d.Slices) == 0 {
		d.Slices = nil
	}
	return len(d.Slices) < before
}

// dropSlicesOf keeps the invariant when blocks have been removed.
func (c *Catalog) dropSlicesOf(d *Dataset, removed []*Block) {
	var ids []BlockID // ascending, as removed is
	for _, b := range removed {
		if b.Level > 0 {
			ids = append(ids, b.ID)
		}
	}
	if len(ids) == 0 {
		return
	}
	c.dropSlices(d, func(s *Slice) bool {
		from, _ := slices.BinarySearch(ids, s.Blocks[0])
		to, _ := slices.BinarySearch(ids, s.Blocks[len(s.Blocks)-1]+1)
		return slices.ContainsFunc(ids[from:to], s.Lists)
	})
}

// dropOldSlices goes through the datasets in order, since the order of the garbage is part of the state.
func (c *Catalog) dropOldSlices() {
	for _, id := range c.DatasetsWith(func(d *Dataset) bool { return len(d.Slices) > 0 }) {
		d := c.datasets[id]
		if c.dropSlices(d, func(s *Slice) bool { return s.Until != 0 && s.Until <= c.Time }) {
			c.commit(id, d)
		}
	}
}

func (d *Dataset) sliceSection() codec.Section {
	return codec.Optional(tagSlices, len(d.Slices) > 0, func(c *codec.Codec) {
		codec.List(c, &d.Slices, func(c *codec.Codec, s **Slice) { codec.Pointee(c, s).code(c) })
	})

}

// wasLost reports whether an operator gave up the record at a position. A slice that was made
// there may list blocks whose IDs have since been given to others, or lack rows whose delete is gone.
func (m *Machine) wasLost(at logtypes.Position) bool {
	return slices.ContainsFunc(m.reconciliation.Losses, func(l Loss) bool { return l.Kept < at && at < l.Resumed })
}

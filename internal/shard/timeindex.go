package shard

import (
	"iter"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A dataset with weeks of history has tens of thousands of blocks in a shard, and an
// alert wants the last few. Blocks are listed by ID, which follows time closely but
// not always: events come late, and old blocks are rewritten. So the index is a zone
// map, with the earliest and latest time in each run of IDs.
//
// It is derived from Blocks, and is in no checkpoint or digest. Blocks only ever join
// at the end of the list and their times never change, so a zone that has lost blocks
// is merely wider than it need be.

// zoneBlocks is how many blocks a zone has when it is made.
const zoneBlocks = 64

// zone bounds the times of the live blocks whose IDs are from first to last.
type zone struct {
	first, last      BlockID
	minTime, maxTime logtypes.Time
	hasSamples       bool
}

// indexBlocks brings d.zones up to date. Copies of d share the slice, so it only
// appends to it or replaces it.
func (d *Dataset) indexBlocks() {
	if len(d.zones.all()) > 2*len(d.Blocks)/zoneBlocks {
		d.zones.set(nil) // Most zones have been emptied by compaction.
	}
	if zones := d.zones.all(); len(d.Blocks) < zoneBlocks || len(zones) > 0 && d.Blocks[len(d.Blocks)-zoneBlocks].ID <= zones[len(zones)-1].last {
		return // Too few are left for a zone, as after most records.
	}
	for run := range slices.Chunk(d.Blocks[d.firstUnindexed():], zoneBlocks) {
		if len(run) < zoneBlocks {
			break
		}
		z := zone{first: run[0].ID, last: run[len(run)-1].ID, minTime: run[0].MinTime, maxTime: run[0].MaxTime}
		for _, b := range run {
			z.minTime, z.maxTime = min(z.minTime, b.MinTime), max(z.maxTime, b.MaxTime)
		}
		z.hasSamples = slices.ContainsFunc(run, isSamples)
		d.zones.set(append(d.zones.all(), z))
	}
}

// firstUnindexed returns the place in Blocks of the first that is in no zone.
func (d *Dataset) firstUnindexed() int {
	zones := d.zones.all()
	if len(zones) == 0 {
		return 0
	}
	i, _ := d.find(zones[len(zones)-1].last + 1)
	return i
}

// BlocksBetween yields, in the order of their IDs, the blocks that may have rows from
// first to last inclusive, in nanoseconds since the Unix epoch.
func (d *Dataset) BlocksBetween(first, last int64) iter.Seq[*Block] {
	overlaps := func(from, to logtypes.Time) bool { return max(first, int64(from)) <= min(last, int64(to)) }
	return func(yield func(*Block) bool) {
		visit := func(blocks []*Block) (more bool) {
			for _, b := range blocks {
				if overlaps(b.MinTime, b.MaxTime) && !yield(b) {
					return false
				}
			}
			return true
		}
		for _, z := range d.zones.all() {
			if !overlaps(z.minTime, z.maxTime) {
				continue
			}
			from, _ := d.find(z.first)
			to, _ := d.find(z.last + 1)
			if !visit(d.Blocks[from:to]) {
				return
			}
		}
		visit(d.Blocks[d.firstUnindexed():])
	}
}

// RowsBetween guesses how many rows must be read for the times from first to last
// inclusive. A fresh block is not sorted by time, and so must be read whole.
func (u *Upload) RowsBetween(first, last int64) int64 {
	if u.Level == 0 {
		return int64(u.Rows)
	}
	wanted := float64(min(last, int64(u.MaxTime))-max(first, int64(u.MinTime))) + 1
	return max(int64(float64(u.Rows)*wanted/(float64(u.MaxTime-u.MinTime)+1)), 1)
}

package query

import (
	"math"
	"time"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/series"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A Basis names all that some selectors could read in one snapshot. Blocks never change, so wherever two snapshots have the same
// blocks under the same deletes, the selectors get the same samples. That needs no record of what happened between the two.
type Basis struct {
	// least and greatest are as in a selector, and blocks are in the order of their first times.
	least, greatest int64
	blocks          []basisBlock
}

type basisBlock struct {
	minTime, maxTime logtypes.Time
	shard            logtypes.Shard
	blob             shard.BlobID
	// lastDelete and expiredBefore are zero unless they may hide rows.
	lastDelete    logtypes.Position
	expiredBefore logtypes.Time
}

// Basis reads no block. It counts as a selection of those times, as far as the reading's window goes.
func (r *SampleReader) Basis(selectors []series.Selector, least, greatest int64) *Basis {
	var keys []block.KeyRange
	for i := range selectors {
		keys = append(keys, selectors[i].Keys()...)
	}
	r.noteWindow(least)
	parts := scan.SampleParts(r.snapshots, rangeOf(least, greatest), keys)
	basis := &Basis{least, greatest, make([]basisBlock, len(parts))}
	for i, p := range parts {
		b := basisBlock{minTime: p.Block.MinTime, maxTime: p.Block.MaxTime, shard: p.Snapshot.Shard, blob: p.Block.Blob}
		if deletes := p.Snapshot.DeletesFor(p.Block); len(deletes) > 0 {
			b.lastDelete = deletes[len(deletes)-1].Position
		}
		if p.Snapshot.ExpiredIn(p.Block) && int64(p.Snapshot.Expiry.Before) > rangeOf(least, greatest).Min {
			b.expiredBefore = p.Snapshot.Expiry.Before
		}
		basis.blocks[i] = b
	}
	return basis
}

// Size is the memory that the basis holds, in bytes.
func (b *Basis) Size() int { return cap(b.blocks) * int(unsafe.Sizeof(basisBlock{})) }

// SameBefore returns a time, in milliseconds, such that the two have the same samples from b's start up to but not
// including it. The earlier basis must be of the same selectors.
func (b *Basis) SameBefore(earlier *Basis) int64 {
	if b.least < earlier.least {
		return math.MinInt64
	}
	start := logtypes.Time(rangeOf(b.least, b.greatest).Min)
	unmatched := make(map[basisBlock]bool, len(earlier.blocks))
	for _, old := range earlier.blocks {
		if old.maxTime >= start {
			unmatched[old] = true
		}
	}
	end := min(b.greatest, earlier.greatest) + 1
	for _, now := range b.blocks {
		if !unmatched[now] {
			end = min(end, int64(now.minTime)/int64(time.Millisecond))
		}
		delete(unmatched, now)
	}
	for gone := range unmatched {
		end = min(end, int64(gone.minTime)/int64(time.Millisecond))
	}
	return end
}

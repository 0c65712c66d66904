package policy

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Whoever reads a slice must fetch the rows that have been deleted since it was made, and after many deletes that
// takes as long as scanning its blocks. So such slices are corrected, by saving them again, as soon as the deletes pause.

const (
	// A slice is quick to read after fewDeletes, or if they hid about fewRowsPerBlock.
	fewDeletes, fewRowsPerBlock = 4, 32
	sampledBlocks               = 8
	// Corrections may take correctionBurst of processor time at once, and one part in correctionRest of a processor in
	// the long run. Otherwise steady deletes would have weeks of history read over and over.
	correctionBurst, correctionRest = 2 * time.Minute, 10
)

// Corrections is the processor time that a node has lately spent on them.
type Corrections struct {
	// paidUp is when all corrections so far will have had their rest.
	paidUp time.Time
}

// Allowed reports whether the node can afford another.
func (c *Corrections) Allowed(now time.Time) bool {
	return c.paidUp.Sub(now) < correctionRest*correctionBurst
}

// Charge is told of one.
func (c *Corrections) Charge(used time.Duration, now time.Time) {
	c.paidUp = now.Add(max(c.paidUp.Sub(now), 0) + correctionRest*used)
}

// deletesHavePaused reports whether a shard has had many deletes, and none lately.
func (z *Limits) deletesHavePaused(in *shard.Dataset, now int64) bool {
	n := len(in.Deletes)
	return n > fewDeletes && now-int64(in.Deletes[n-1].Time) > z.closeAfter/8
}

func hasManyDeletes(s *shard.Slice, in *shard.Dataset) bool {
	return len(meta.DeletesSince(s, in)) > fewDeletes
}

// isCorrection reports whether saving a range of times takes the place of a slice with many deletes.
func isCorrection(times sql.Range, in *shard.Dataset) bool {
	return slices.ContainsFunc(in.Slices, func(s *shard.Slice) bool {
		return grid.Overlap(meta.TimesOf(s), times) && hasManyDeletes(s, in)
	})
}

// worthReading leaves out the slices that so many deletes have hit since they were made that
// fetching those rows, to subtract them, would read most pages of their blocks anyway.
func worthReading(all meta.Slices, datasets []*shard.Dataset) meta.Slices {
	worth := slices.Clone(all)
	for i := range worth {
		worth[i] = slices.DeleteFunc(slices.Clone(worth[i]), func(s *shard.Slice) bool { return isRiddled(s, datasets[i]) })
	}
	return worth
}

// isRiddled reports whether most of a sample of a slice's blocks have lost over fewRowsPerBlock since it
// was made, or may have. Of regrouped blocks, each delete touches only a few.
func isRiddled(s *shard.Slice, in *shard.Dataset) bool {
	since := meta.DeletesSince(s, in)
	if len(since) <= fewDeletes {
		return false
	}
	samples, riddled := min(len(s.Blocks), sampledBlocks), 0
	for n := range samples {
		b := in.Block(s.Blocks[(2*n+1)*len(s.Blocks)/(2*samples)])
		if b == nil || b.SearchedThrough() < since[len(since)-1-fewDeletes].Ticket() ||
			b.Vector.Latest >= since[0].Ticket() && int(b.Vector.Rows)*len(since) > fewRowsPerBlock*max(len(in.DeletesFor(b)), len(since)) {
			riddled++
		}
	}
	return 2*riddled > samples
}

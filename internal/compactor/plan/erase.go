package plan

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// One user's events are in nearly every block, so erasing them rewrites a dataset's
// whole history. Deletes that wait together share that pass. So it is put off for as
// long as the dataset's erase_within allows, unless waiting costs more than it saves.

const (
	maxErasures = 64
	// afterRewrite is the part of erase_within that the later steps need, whatever its length:
	// checkpoints, collection, and the blob service's erasure of the block and of the
	// checkpoints with the delete's text. docs/internals/upkeep.md adds them up.
	afterRewrite = 9 * time.Minute
	// Conditions of more than heavyTextBytes are weighed against the cost of a pass,
	// since each checkpoint, at checkpointPeriod, writes them again.
	heavyTextBytes   = 16 << 10
	checkpointPeriod = 10 * time.Second
)

// erasure is when one dataset's blocks fall due.
type erasure struct {
	dataset *shard.Dataset
	// wait is how long after a delete its last block is due, and expiredWait likewise for retention.
	wait, expiredWait time.Duration
	step              time.Duration
}

func (p Policy) erasureOf(d *shard.Dataset) erasure {
	// A fifth is left for the pass itself, and for the later steps that grow with a shard.
	wait := min(p.Erase, (d.Settings.ErasureBound()-afterRewrite)/5*4)
	return erasure{dataset: d, wait: min(wait, breakEven(d)), expiredWait: min(p.EraseExpired, wait), step: p.Fresh / 2}
}

// SummariesOf returns the policy for one dataset's summaries just now.
func (p Policy) SummariesOf(d *shard.Dataset, now logtypes.Time) *SummaryPolicy {
	if len(d.Deletes) == 0 {
		return &p.Summaries
	}
	// Nothing but erasure rewrites a bucket. So the deletes that came after one was written are pending at least until their pass begins.
	written := logtypes.Position(math.MaxUint64)
	for _, b := range d.Blocks {
		if Level(b.Level).IsRegrouped() && p.Summaries.Lists(b) {
			written = min(written, b.Stamp)
		}
	}
	wait := p.erasureOf(d).wait
	isHeld := func(x shard.Predicate) bool {
		return x.Position > max(written, d.Hastened) && now < x.Time.Add(wait-wait/4)
	}
	if i := slices.IndexFunc(d.Deletes, isHeld); i >= 0 {
		p.Summaries.heldFrom = d.Deletes[i].Position
	}
	return &p.Summaries
}

// breakEven is how long checkpoints take to write as many bytes of conditions as a pass
// would write of blocks. Erasing then costs at most twice the least possible (ski rental).
func breakEven(d *shard.Dataset) time.Duration {
	var text, stored uint64
	for i := range d.Deletes {
		text += d.Deletes[i].Bytes()
	}
	if text < heavyTextBytes {
		return math.MaxInt64
	}
	for _, b := range d.Blocks {
		stored += uint64(b.Bytes)
	}
	return checkpointPeriod * time.Duration(min(1+stored/text, math.MaxInt64/uint64(checkpointPeriod)))
}

// due returns when b must be checked for hidden rows, or the end of time.
func (e erasure) due(b *shard.Block, now logtypes.Time) logtypes.Time {
	d, due := e.dataset, logtypes.Time(math.MaxInt64)
	if deletes := d.DeletesFor(b); len(deletes) > 0 {
		due = deletes[0].Time
		// Rewriting a block that has lost a quarter of its rows costs three for each one deleted, at most.
		sparse := b.Vector != nil && b.Vector.Rows > b.Rows/4
		if deletes[0].Position > d.Hastened && !sparse {
			due = e.dueAfter(due, b)
		}
	}
	if d.ExpiredIn(b) {
		// If retention has been lengthened, the rows went when a shorter one said so.
		retention := min(d.Settings.Retention, time.Duration(now-d.Expiry.Before))
		due = min(due, max(b.Added, b.MinTime.Add(retention)).Add(e.expiredWait))
	}
	return due
}

// dueAfter returns when to erase a delete of that time. A block that retention will remove soon enough is left to that, with half
// of the time that the pass would have had. Should retention be lengthened or held meanwhile, the other half remains.
func (e erasure) dueAfter(deleted logtypes.Time, b *shard.Block) logtypes.Time {
	last, s := deleted.Add(e.wait+e.wait/8), &e.dataset.Settings
	lag := s.Retention/100 + time.Minute // of retention's deletes
	if s.Retention != 0 && !s.RetentionHeld && b.MaxTime < last.Add(-s.Retention).Add(-lag) {
		return last
	}
	return deleted.Add(e.wait - e.headStart(b))
}

// headStart spreads a pass over the last quarter of the wait, so that it is a trickle of
// rewrites and not a storm. Blocks go in steps, each of which shares one record. Those of
// one hour go close together, since each rewrite voids the saved slices of views that list the block.
func (e erasure) headStart(b *shard.Block) time.Duration {
	const goldenRatio = 0x9e37 // of 1<<16, which spreads any run of hours evenly
	hour := uint16(b.MinTime / logtypes.Time(time.Hour))
	lot := time.Duration(hour*goldenRatio + binary.LittleEndian.Uint16(b.Blob.Unique[:])>>7)
	return (e.wait / 4 >> 16 * lot).Truncate(e.step)
}

type dueBlock struct {
	*shard.Block
	due logtypes.Time
}

// withErasure adds to the merges a job for the blocks that have waited longest for erasure.
//
// A merge that is due keeps its blocks, since it erases too. Under a steady stream of deletes
// a compactor that is behind finds every block overdue. If that kept them from being merged,
// their number would grow, and with it the time of a pass: it would never catch up.
func withErasure(merges []Job, overdue []dueBlock, now logtypes.Time) []Job {
	if len(overdue) == 0 {
		return merges
	}
	merging := map[*shard.Block]bool{}
	for i := range merges {
		if merges[i].Due > now {
			merges[i].Inputs = nil // it only says when to look again
		}
		for _, b := range merges[i].Inputs {
			merging[b] = true
		}
	}
	overdue = slices.DeleteFunc(overdue, func(b dueBlock) bool { return merging[b.Block] })
	if len(overdue) == 0 {
		return merges
	}
	slices.SortStableFunc(overdue, func(a, b dueBlock) int { return cmp.Compare(a.due, b.due) })
	erase := Job{Kind: Erase, Due: overdue[0].due}
	for _, b := range overdue[:min(len(overdue), maxErasures)] {
		erase.Inputs = append(erase.Inputs, b.Block)
	}
	return append(merges, erase)
}

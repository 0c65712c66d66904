package views

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxSliceFetches is how many slices one job fetches at once.
	maxSliceFetches = 16
	// slowestByte stretches the timeout for a large slice: 8 MB a second.
	slowestByte = 125 * time.Nanosecond
	// A result that was slow to come is done without for briefly, and one that is lost or wrong for lastingly.
	briefly, lastingly = 30 * time.Second, 24 * time.Hour
)

// errUnusable means that a saved result has been marked as unusable. Plan again, which leaves it out.
var errUnusable = errors.New("a saved result cannot be used")

// A sliceReader holds some plans' results from some slices. Once they are fetched, any number of goroutines may add them up.
type sliceReader struct {
	*Manager
	job       *scan.Job
	snapshots []scan.Snapshot
	results   []resultID
	slices    map[*shard.Slice]*fetchedSlice
	// bytes is what is charged to the job's memory.
	bytes int64
}

type fetchedSlice struct {
	// tile covers the times that are wanted.
	tile
	buckets map[resultID][]bucket
	// removed has the rows that were deleted after the slice was made, or is nil. deletes has those deletes.
	removed *block.Table
	deletes []*sql.Condition
}

// readSlices fetches some results from the recipes' slices, and finds the rows that have been deleted from them since.
// fields are those that the results' plans read. It returns holding a processor, and the caller must close the reader.
func (m *Manager) readSlices(ctx context.Context, job *scan.Job, slot *sched.Slot, snapshots []scan.Snapshot,
	recipes []*recipe, results []resultID, fields []string) (*sliceReader, error) {
	r := &sliceReader{Manager: m, job: job, snapshots: snapshots, results: results, slices: map[*shard.Slice]*fetchedSlice{}}
	for _, plan := range recipes {
		for _, t := range plan.tiles {
			if r.slices[t.slice] == nil {
				r.slices[t.slice] = &fetchedSlice{tile: t, buckets: map[resultID][]bucket{}}
			}
			r.slices[t.slice].times = hull(r.slices[t.slice].times, t.times)
		}
	}
	if len(r.slices) == 0 {
		return r, nil
	}
	slot.Release()
	if err := r.fetchAll(ctx); err != nil {
		return r, err
	}
	return r, r.findRemoved(ctx, slot, fields)
}

func (r *sliceReader) close() { _ = r.job.Memory.Grow(-r.bytes) } // Shrinking cannot fail.

// giveUp marks one of a slice's results as unusable, or allResults, and returns errUnusable.
func (r *sliceReader) giveUp(s *shard.Slice, d time.Duration, key uint64) error {
	r.markUnusable(unusableKey{r.job.Dataset, s.Blob, key}, d)
	return errUnusable
}

// extentOf returns the bytes of a slice's blob that have the reader's results.
func (r *sliceReader) extentOf(s *shard.Slice) (from, to int64) {
	from = math.MaxInt64
	for _, id := range r.results {
		offset, length := s.Locate(id.key)
		from, to = min(from, offset), max(to, offset+length)
	}
	return from, to
}

func (r *sliceReader) fetchAll(ctx context.Context) error {
	for s, f := range r.slices {
		// The shard sees to this. If it did not, the block's rows would count again in its successor.
		if slices.ContainsFunc(s.Blocks, func(id shard.BlockID) bool { return r.snapshots[f.snapshot].Block(id) == nil }) {
			r.logger.Error("a slice lists a block that is not live, and is not used: please report this", "dataset", r.job.Dataset)
			return r.giveUp(s, lastingly, allResults)
		}
		from, to := r.extentOf(s)
		r.bytes += to - from
		err := r.job.Memory.Grow(to - from)
		if errors.Is(err, budget.ErrTooLarge) {
			return r.giveUp(s, briefly, allResults)
		}
		if err != nil {
			return err
		}
	}
	var fetches errgroup.Group
	fetches.SetLimit(maxSliceFetches)
	var slow atomic.Bool
	for _, f := range r.slices {
		fetches.Go(func() error {
			if slow.Load() { // A store that is down costs one wait, and not one for each slice.
				return r.giveUp(f.slice, briefly, allResults)
			}
			return guard.Run(func() error { return r.fetch(ctx, f, &slow) })
		})
	}
	return fetches.Wait()
}

func (r *sliceReader) fetch(ctx context.Context, f *fetchedSlice, slow *atomic.Bool) (err error) {
	from, to := r.extentOf(f.slice)
	limited, cancel := context.WithTimeout(ctx, 2*r.job.ReadTimeout+time.Duration(to-from)*slowestByte)
	defer cancel()
	data, err := r.cfg.Writer.Blobs.Get(limited, f.slice.Blob.Name(r.snapshots[f.snapshot].Shard), from, to-from)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, blob.ErrNotFound), errors.Is(err, blob.ErrDamaged), errors.Is(err, blob.ErrInvalid):
		return r.giveUp(f.slice, lastingly, allResults)
	case err != nil:
		slow.Store(true)
		return r.giveUp(f.slice, briefly, allResults)
	}
	for _, id := range r.results {
		offset, length := f.slice.Locate(id.key)
		buckets, damage := decodeResult(data[offset-from:][:length], id, f.slice)
		if damage != nil {
			err = r.giveUp(f.slice, lastingly, id.key)
		}
		f.buckets[id] = buckets
	}
	r.counts.add(SliceRead, 1)
	return err
}

// A sliceSearch is the blocks of slices that are older than some delete. Each part's snapshot has its slice's position.
type sliceSearch struct {
	parts  []scan.Part
	owners []*fetchedSlice
}

// planSearch need not look for a delete that the snapshot has forgotten. That hid
// no row of a live block, since such a block would have been rewritten first.
func (r *sliceReader) planSearch() (search sliceSearch) {
	for _, f := range r.slices {
		now := &r.snapshots[f.snapshot]
		since := deletesSince(f.slice, now)
		if len(since) == 0 {
			continue
		}
		then := *now
		then.Position = f.slice.Position
		for _, id := range f.slice.Blocks {
			b := now.Block(id)
			if within := scan.Times(b).Intersect(f.times); !within.Empty() {
				search.parts = append(search.parts, scan.Part{Snapshot: &then, Block: b, Within: within})
				search.owners = append(search.owners, f)
			}
		}
	}
	return search
}

// findRemoved searches a few blocks at a time, so that it stops before a large delete's rows fill the memory.
func (r *sliceReader) findRemoved(ctx context.Context, slot *sched.Slot, fields []string) error {
	search, capacity := r.planSearch(), min(maxRemoved, r.sizes.rowsIn(r.job.Memory.Limit()))
	selections := map[*fetchedSlice][]block.Selection{}
	for from, to := 0, 0; from < len(search.parts); from = to {
		for rows := int64(0); to < len(search.parts) && rows < r.sizes.searchRows; to++ {
			rows += int64(search.parts[to].Block.Rows)
		}
		slot.Release()
		found, err := r.cfg.NewlyHidden(ctx, r.job, search.parts[from:to], fields)
		if err == nil {
			err = slot.Acquire(ctx)
		}
		for i := 0; i < len(found) && err == nil; i++ {
			owner := search.owners[from+i]
			capacity -= int64(found[i].Count)
			switch {
			case found[i].Count == 0:
			case capacity < 0: // The next plan would get no further.
				for _, unsearched := range slices.Compact(search.owners[from+i:]) {
					err = r.giveUp(unsearched.slice, lastingly, allResults)
				}
			case found[i].Rows == nil:
				err = r.giveUp(owner.slice, lastingly, allResults)
			default:
				var selection block.Selection
				selection, err = selectWithin(found[i].Rows, search.parts[from+i].Within)
				selections[owner] = append(selections[owner], selection)
			}
		}
		if err != nil {
			return err
		}
	}
	err := slot.Acquire(ctx)
	for f, rows := range selections {
		if err == nil {
			err = r.noteRemoved(f, rows, fields)
		}
	}
	return err
}

func (r *sliceReader) noteRemoved(f *fetchedSlice, rows []block.Selection, fields []string) (err error) {
	for _, d := range deletesSince(f.slice, &r.snapshots[f.snapshot]) {
		c, err := r.cfg.Scanner.Condition(r.job.Dataset.Tenant, d)
		if err != nil {
			return err
		}
		f.deletes = append(f.deletes, c)
	}
	f.removed, _, err = block.Gather(rows, fields)
	return err
}

// addTo adds one result's tiles to a partial of shared, and returns a range that covers the times of their rows.
// After errUnusable the partial must be reset.
func (r *sliceReader) addTo(ctx context.Context, sum *engine.Partial, shared *engine.Shared, id resultID, tiles []tile) (span sql.Range, err error) {
	span = sql.NoTime
	for _, t := range tiles {
		f := r.slices[t.slice]
		first := slices.IndexFunc(f.buckets[id], func(b bucket) bool { return b.start >= t.times.Min })
		for i := first; i >= 0 && i < len(f.buckets[id]) && f.buckets[id][i].start <= t.times.Max; i++ {
			b := f.buckets[id][i]
			times := sql.Range{Min: b.start, Max: b.start + int64(t.slice.Width) - 1}
			known, err := r.addBucket(ctx, sum, shared, f, b.partial, times)
			if errors.Is(err, engine.ErrMalformed) || err == nil && !known {
				err = r.giveUp(t.slice, lastingly, id.key)
			}
			if err != nil {
				return span, err
			}
			span = hull(span, times)
		}
	}
	return span, nil
}

// addBucket reports false if there is no telling what the deletes have left of the bucket.
func (r *sliceReader) addBucket(ctx context.Context, sum *engine.Partial, shared *engine.Shared, f *fetchedSlice, partial []byte, times sql.Range) (known bool, err error) {
	if err := sql.Pause(ctx); err != nil {
		return false, err
	}
	if f.removed == nil || f.removed.RowsBetween(times.Min, times.Max).Len() == 0 {
		return true, sum.MergeBytes(partial)
	}
	memory := r.job.Memory.Part()
	defer memory.Close()
	gone, whole := shared.NewPartial(memory), shared.NewPartial(memory)
	defer gone.Release()
	defer whole.Release()
	if err := gone.Scan(ctx, blockOf(f.removed), times); err != nil {
		return false, err
	}
	if gone.Empty() {
		return true, sum.MergeBytes(partial)
	}
	_ = whole.MergeBytes(partial) // Encode passes an error on.
	encoded, err := whole.Encode()
	if err != nil {
		return false, err
	}
	rest, known := shared.Subtract(encoded, gone, f.deletes, times)
	if !known {
		return false, nil
	}
	r.counts.add(SliceRepaired, 1)
	return true, sum.MergeEncoded(rest)
}

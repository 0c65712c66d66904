package saved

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
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxSliceFetches is how many slices one job fetches at once.
	maxSliceFetches = 16
	// slowestByte stretches the timeout for a large slice: 8 MB a second.
	slowestByte = 125 * time.Nanosecond
)

// A Reader holds some plans' results from some slices. Once they are fetched, any number of goroutines may add them up.
type Reader struct {
	*Store
	job       *scan.Job
	snapshots []scan.Snapshot
	results   []ResultID
	slices    map[*shard.Slice]*fetchedSlice
	// Bytes is what is charged to the job's memory.
	Bytes int64
}

type fetchedSlice struct {
	// Tile covers the times that are wanted.
	meta.Tile
	buckets map[ResultID][]bucket
	// removed has the rows that were deleted after the slice was made, or is nil. deletes has those deletes.
	removed *block.Table
	deletes []*sql.Condition
}

// Read fetches some results from the recipes' slices, and finds the rows that have been deleted from them since.
// fields are those that the results' plans read. It returns holding a processor, and the caller must Close the reader.
func (s *Store) Read(ctx context.Context, job *scan.Job, slot *sched.Slot, snapshots []scan.Snapshot,
	recipes []*meta.Recipe, results []ResultID, fields []string) (*Reader, error) {
	r := &Reader{Store: s, job: job, snapshots: snapshots, results: results, slices: map[*shard.Slice]*fetchedSlice{}}
	for _, recipe := range recipes {
		for _, t := range recipe.Tiles {
			if r.slices[t.Slice] == nil {
				r.slices[t.Slice] = &fetchedSlice{Tile: t, buckets: map[ResultID][]bucket{}}
			}
			r.slices[t.Slice].Times = grid.Hull(r.slices[t.Slice].Times, t.Times)
		}
	}
	if len(r.slices) == 0 {
		return r, nil
	}
	slot.Release()
	err := r.fetchAll(ctx)
	if err == nil {
		err = r.findRemoved(ctx, slot, fields)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close gives the memory back.
func (r *Reader) Close() { _ = r.job.Memory.Grow(-r.Bytes) } // Shrinking cannot fail.

// giveUp marks one of a slice's results as unusable, or allResults, and returns ErrUnusable.
func (r *Reader) giveUp(s *shard.Slice, d time.Duration, key uint64) error {
	r.markUnusable(unusableKey{r.job.Dataset, s.Blob, key}, d)
	return ErrUnusable
}

// extentOf returns the bytes of a slice's blob that have the reader's results.
func (r *Reader) extentOf(s *shard.Slice) (from, to int64) {
	from = math.MaxInt64
	for _, id := range r.results {
		offset, length := s.Locate(id.Key)
		from, to = min(from, offset), max(to, offset+length)
	}
	return from, to
}

func (r *Reader) fetchAll(ctx context.Context) error {
	for s, f := range r.slices {
		// The shard sees to this. If it did not, the block's rows would count again in its successor.
		if slices.ContainsFunc(s.Blocks, func(id shard.BlockID) bool { return r.snapshots[f.Snapshot].Block(id) == nil }) {
			r.Logger.Error("a slice lists a block that is not live, and is not used: please report this", "dataset", r.job.Dataset)
			return r.giveUp(s, lostPause, allResults)
		}
		from, to := r.extentOf(s)
		r.Bytes += to - from
		err := r.job.Memory.Grow(to - from)
		if errors.Is(err, budget.ErrTooLarge) {
			return r.giveUp(s, slowPause, allResults)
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
				return r.giveUp(f.Slice, slowPause, allResults)
			}
			return guard.Run(func() error { return r.fetch(ctx, f, &slow) })
		})
	}
	return fetches.Wait()
}

func (r *Reader) fetch(ctx context.Context, f *fetchedSlice, slow *atomic.Bool) (err error) {
	from, to := r.extentOf(f.Slice)
	limited, cancel := context.WithTimeout(ctx, 2*r.job.ReadTimeout+time.Duration(to-from)*slowestByte)
	defer cancel()
	data, err := r.Writer.Blobs.Get(limited, f.Slice.Blob.Name(r.snapshots[f.Snapshot].Shard), from, to-from)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, blob.ErrNotFound), errors.Is(err, blob.ErrDamaged), errors.Is(err, blob.ErrInvalid):
		return r.giveUp(f.Slice, lostPause, allResults)
	case err != nil:
		slow.Store(true)
		return r.giveUp(f.Slice, slowPause, allResults)
	}
	for _, id := range r.results {
		offset, length := f.Slice.Locate(id.Key)
		buckets, damage := decodeResult(data[offset-from:][:length], id, f.Slice)
		if damage != nil {
			err = r.giveUp(f.Slice, lostPause, id.Key)
		}
		f.buckets[id] = buckets
	}
	r.Counts.Add(tally.SliceRead, 1)
	return err
}

// A sliceSearch is the blocks of slices that are older than some delete. Each part's snapshot has its slice's position.
type sliceSearch struct {
	parts  []scan.Part
	owners []*fetchedSlice
}

// planSearch need not look for a delete that the snapshot has forgotten. That hid
// no row of a live block, since such a block would have been rewritten first.
func (r *Reader) planSearch() (search sliceSearch) {
	for _, f := range r.slices {
		now := &r.snapshots[f.Snapshot]
		since := meta.DeletesSince(f.Slice, &now.Dataset)
		if len(since) == 0 {
			continue
		}
		then := *now
		then.Position = f.Slice.Position
		for _, id := range f.Slice.Blocks {
			b := now.Block(id)
			if within := scan.Times(b).Intersect(f.Times); !within.Empty() {
				search.parts = append(search.parts, scan.Part{Snapshot: &then, Block: b, Within: within})
				search.owners = append(search.owners, f)
			}
		}
	}
	return search
}

// findRemoved searches a few blocks at a time, so that it stops before a large delete's rows fill the memory.
func (r *Reader) findRemoved(ctx context.Context, slot *sched.Slot, fields []string) error {
	search, capacity := r.planSearch(), r.DeletedRows(r.job.Memory.Limit())
	selections := map[*fetchedSlice][]block.Selection{}
	for from, to := 0, 0; from < len(search.parts); from = to {
		for rows := int64(0); to < len(search.parts) && rows < r.SearchRows; to++ {
			rows += int64(search.parts[to].Block.Rows)
		}
		slot.Release()
		found, err := r.NewlyHidden(ctx, r.job, search.parts[from:to], fields)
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
					err = r.giveUp(unsearched.Slice, lostPause, allResults)
				}
			case found[i].Rows == nil:
				err = r.giveUp(owner.Slice, lostPause, allResults)
			default:
				var selection block.Selection
				selection, err = state.SelectWithin(found[i].Rows, search.parts[from+i].Within)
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

func (r *Reader) noteRemoved(f *fetchedSlice, rows []block.Selection, fields []string) (err error) {
	for _, d := range meta.DeletesSince(f.Slice, &r.snapshots[f.Snapshot].Dataset) {
		c, err := r.Scanner.Condition(r.job.Dataset.Tenant, d)
		if err != nil {
			return err
		}
		f.deletes = append(f.deletes, c)
	}
	f.removed, _, err = block.Gather(rows, fields)
	return err
}

// AddTo adds one result's tiles to a partial of shared, and returns a range that covers the times of their rows.
// After ErrUnusable the partial must be reset.
func (r *Reader) AddTo(ctx context.Context, sum *engine.Partial, shared *engine.Shared, id ResultID, tiles []meta.Tile) (span sql.Range,
	err error) {
	span = sql.NoTime
	for _, t := range tiles {
		f := r.slices[t.Slice]
		first := slices.IndexFunc(f.buckets[id], func(b bucket) bool { return b.start >= t.Times.Min })
		for i := first; i >= 0 && i < len(f.buckets[id]) && f.buckets[id][i].start <= t.Times.Max; i++ {
			b := f.buckets[id][i]
			times := sql.Range{Min: b.start, Max: b.start + int64(t.Slice.Width) - 1}
			known, err := r.addBucket(ctx, sum, shared, f, b.partial, times)
			if errors.Is(err, engine.ErrMalformed) || err == nil && !known {
				err = r.giveUp(t.Slice, lostPause, id.Key)
			}
			if err != nil {
				return span, err
			}
			span = grid.Hull(span, times)
		}
	}
	return span, nil
}

// addBucket reports false if there is no telling what the deletes have left of the bucket.
func (r *Reader) addBucket(ctx context.Context, sum *engine.Partial, shared *engine.Shared, f *fetchedSlice, partial []byte,
	times sql.Range) (known bool, err error) {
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
	if err := gone.Scan(ctx, state.BlockOf(f.removed), times); err != nil {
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
	r.Counts.Add(tally.SliceRepaired, 1)
	return true, sum.MergeEncoded(rest)
}

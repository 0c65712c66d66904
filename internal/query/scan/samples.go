package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// HasSamples reports whether any of the snapshots has. They must then be scanned all together, by ScanHere.
func HasSamples(snapshots []Snapshot) bool {
	for i := range snapshots {
		if snapshots[i].HasSamples() {
			return true
		}
	}
	return false
}

// SampleParts returns the blocks of samples that may have some times and keys, in the order of their times.
func SampleParts(snapshots []Snapshot, window sql.Range, keys []block.KeyRange) (parts []Part) {
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(window.Min, window.Max) {
			if !b.IsSamples() || !slices.ContainsFunc(keys, b.Keys.Overlaps) {
				continue
			}
			if within := snapshots[i].Visible(b, window); !within.Empty() {
				parts = append(parts, Part{Snapshot: &snapshots[i], Block: b, Within: within})
			}
		}
	}
	slices.SortFunc(parts, func(a, b Part) int { return cmp.Compare(a.Block.MinTime, b.Block.MinTime) })
	return parts
}

// usualLabelBytes is what a full block of ordinary series decodes to. Even a query with a low limit may read that without a charge.
const usualLabelBytes = 4 << 20

// SampleBlock is a part of a block of samples, whose bytes are at hand.
type SampleBlock struct {
	Part
	// Index is its place among the parts that were asked for.
	Index  int
	reader *blockcache.Reader
	hidden []uint64
	// reserved is what memory has been charged for its decoded labels, until the visit ends.
	memory   *budget.Account
	reserved int64
}

// endReserve may be called early by a visitor that keeps the block, and charges for that.
func (b *SampleBlock) endReserve() {
	if b.reserved > 0 {
		b.memory.Adjust(-b.reserved)
		b.reserved = 0
	}
}

// IsCut reports whether the block has times outside the part.
func (b *SampleBlock) IsCut() bool { return b.Within != Times(b.Block) }

// Series returns the part's visible samples.
func (b *SampleBlock) Series(ctx context.Context) (block.VisibleSeries, error) {
	table, err := b.reader.Series(ctx)
	least, greatest := block.MillisBetween(b.Within.Min, b.Within.Max)
	return block.VisibleSeries{SeriesTable: table, Hidden: b.hidden, Least: least, Greatest: greatest}, err
}

// EachSampleBlock calls visit for one part at a time, mostly in their order, with a processor and a context that takes turns at it.
// Its job needs no Plan. If a block can't be read, the error has a *BlockError.
func (s *Scanner) EachSampleBlock(ctx context.Context, job *Job, parts []Part, visit func(context.Context, *SampleBlock) error) error {
	r := s.newRun(job, nil)
	r.workers, r.borrows, r.bySeries = 1, true, true
	r.columns = func(*task) []int { return nil }
	var b SampleBlock
	r.visit = func(ctx context.Context, _ *worker, t *task) error {
		b = SampleBlock{Part: t.Part, Index: t.index, reader: &t.reader, hidden: t.hidden.set(t.Block)}
		defer b.endReserve()
		if bytes := t.reader.SeriesToDecode() - max(job.Memory.Limit()/freeTextShare, usualLabelBytes); bytes > 0 {
			b.memory, b.reserved = job.Memory, bytes
			if err := job.Memory.Grow(bytes); err != nil {
				return err
			}
		}
		err := visit(ctx, &b)
		if errors.Is(err, block.ErrDamaged) {
			return unreadable{err}
		}
		return err
	}
	return r.visitAll(ctx, tasksOf(parts))
}

// ListLabels gives visit what block.Header.ListLabels returns for each part's block, one call at a time and in any order.
// The caller holds no processor. If a block can't be read, the error has a *BlockError.
func (s *Scanner) ListLabels(ctx context.Context, job *Job, parts []Part, label string, visit func(Part, []string) error) error {
	store := &retryingStore{store: s.blobs, readTimeout: job.ReadTimeout}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxFetchers)
	var visiting sync.Mutex
	// Fetchers wait for each other, so that a listing fails only if one block needs more than it may have.
	windowBytes := job.Memory.Limit()/4 + 1
	window := semaphore.NewWeighted(windowBytes)
	list := func(p Part, from blockcache.Getter) error {
		entry := s.cache.Group(blockcache.Scope{Dataset: job.Dataset, Shard: p.Snapshot.Shard}).Block(p.Block, p.Snapshot.Position)
		var share, charged int64
		var refusal error
		defer func() {
			job.Memory.Adjust(-charged)
			window.Release(share)
		}()
		found, err := entry.ListLabels(ctx, from, label, func(bytes int64) error {
			refusal = window.Acquire(ctx, min(bytes, windowBytes))
			if refusal == nil {
				share, charged = min(bytes, windowBytes), bytes
				refusal = job.Memory.Grow(charged)
			}
			return refusal
		})
		if refusal != nil {
			return refusal
		} else if err != nil {
			return &BlockError{p.Snapshot.Shard, Failure{p.Block.ID, err}}
		}
		visiting.Lock()
		defer visiting.Unlock()
		return visit(p, found)
	}
	var err error
	for i := 0; i < len(parts) && err == nil && ctx.Err() == nil; i++ {
		err = list(parts[i], nil)
		if errors.Is(err, blockcache.ErrNotCached) {
			err = nil
			fetches.Go(func() error { return guard.Run(func() error { return list(parts[i], store) }) })
		}
	}
	ended := context.Cause(ctx)
	return cmp.Or(err, fetches.Wait(), ended)
}

package scan

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
)

const (
	// rowsPerWorker is about a millisecond of scanning. Less is not worth
	// another goroutine and another partial result to merge.
	rowsPerWorker     = 1 << 18
	largeResultFactor = 16
	// Workers that share out results to merge must then merge their own, which may
	// be as large. So a byte of them counts for less than a row.
	mergeDiscount = 16
	// maxFetchers bounds the blocks that one scan fetches at once.
	maxFetchers = 32
	// maxReadAhead bounds the bytes that one scan has fetched and not yet used.
	maxReadAhead = 32 << 20
)

// purpose is what a run's scanning is for.
type purpose uint8

const (
	// answering makes a sum, and pieces along the way.
	answering purpose = iota
	// stocking makes only pieces.
	stocking
	// bundling makes only a sum.
	bundling
	// warming does too, but only for the sake of bringing the rows to hand.
	warming
)

// run is one job's part in a call to Scan or Rehearse.
type run struct {
	*Scanner
	*Job
	purpose purpose
	store   *patientStore
	shared  *engine.Shared
	group   *cache.Group // the last that prepare used

	// step and slack are as in Rehearsal, and zero for a query.
	step, slack int64
	// company is the fields that the rest of the party reads.
	company []string
	// inPassing is set if nobody is expected to want the columns afterwards.
	inPassing bool
	kept      bool // as in Result

	room    atomic.Int64 // what is left of the job's
	failing atomic.Bool  // whether failures has any

	mu       sync.Mutex
	sum      *engine.Partial
	offered  map[*View][]*shelf.Piece
	stats    Stats
	failures map[order.Shard]Failure
}

// aside returns a run of the same job whose sum and failures are its own.
func (r *run) aside(why purpose) *run {
	return &run{Scanner: r.Scanner, Job: r.Job, purpose: why, store: r.store, shared: r.shared, company: r.company, inPassing: r.inPassing}
}

func (r *run) release() {
	if r.sum != nil {
		r.sum.Release()
	}
}

// wave is the plumbing for a set of tasks. Fetchers take cold tasks and make
// them ready without holding a processor; workers take ready ones.
type wave struct {
	*run
	cold, ready chan *task
	window      *semaphore.Weighted
	windowBytes int64
	// hire starts another worker, and vacancies is how many more would pay.
	hire      func()
	vacancies atomic.Int32
}

// do evaluates the tasks into r.sum, or onto the shelf.
func (r *run) do(ctx context.Context, tasks []task) error {
	if len(tasks) == 0 {
		return nil
	}
	defer r.shelve()
	w := &wave{run: r, cold: make(chan *task, len(tasks)), ready: make(chan *task, len(tasks))}
	w.windowBytes = min(maxReadAhead, r.Memory.Limit()/4+1)
	w.window = semaphore.NewWeighted(w.windowBytes)
	work := 0
	for i := range tasks {
		t := &tasks[i]
		if r.prepare(t) {
			w.ready <- t
		} else {
			w.cold <- t
		}
		if t.piece != nil {
			work += t.piece.Result.Work() / mergeDiscount
		} else {
			work += int(t.rowsToRead())
		}
	}
	close(w.cold)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Each goroutine's first error stops them all.
	stopping := func(f func(context.Context) error) func() {
		return func() {
			if err := guard.Run(func() error { return f(ctx) }); err != nil {
				cancel(err)
			}
		}
	}
	var all, fetchers sync.WaitGroup
	if n := min(len(w.cold), maxFetchers); n == 0 {
		close(w.ready)
	} else {
		for range n {
			fetchers.Go(stopping(w.fetchAll))
		}
		all.Go(func() { fetchers.Wait(); close(w.ready) })
	}
	// Merging large results, as of exact distinct counts, costs about as much as
	// scanning did, and is done by one worker. Then more of them gain little.
	if r.Shelf != nil && !r.Shelf.Wants(0) {
		work /= largeResultFactor
	}
	w.vacancies.Store(int32(min(r.workers, len(tasks), 1+work/rowsPerWorker) - 1))
	w.hire = func() { all.Go(stopping(w.work)) }
	stopping(w.work)()
	all.Wait()
	return context.Cause(ctx)
}

func (w *wave) fetchAll(ctx context.Context) error {
	for t := range w.cold {
		if w.failed(t) {
			continue
		}
		if err := w.fetch(ctx, t); err == nil {
			w.ready <- t
		} else if err = w.drop(ctx, t, err); err != nil {
			return err
		}
	}
	return nil
}

func (w *wave) fetch(ctx context.Context, t *task) error {
	// A small block comes whole with its header, and a large one's columns are
	// known only from its header. Either way there is one reservation, since
	// waiting for a second while holding the first could deadlock.
	if n := t.entry.OpenBytes(); n == int64(t.Block.Bytes) {
		if err := w.reserve(ctx, t, n); err != nil {
			return err
		}
	}
	if err := t.reader.Open(ctx, w.store); err != nil {
		return unreadable{err}
	}
	if t.narrow(); t.reader.Whole() {
		return nil
	}
	if err := w.probe(ctx, t); err != nil {
		return unreadable{err}
	}
	if err := w.probeDeletes(ctx, t); err != nil {
		return unreadable{err}
	}
	whole, some := w.deleteColumns(t), w.gapColumns(t)
	some = slices.DeleteFunc(some, func(i int) bool { return slices.Contains(whole, i) })
	if err := w.reserve(ctx, t, t.reader.FetchBytes(whole)+t.narrowed.FetchBytes(some)); err != nil {
		return err
	}
	err := t.reader.Fetch(ctx, w.store, whole)
	if err == nil {
		err = t.narrowed.Fetch(ctx, w.store, some)
	}
	if err != nil {
		return unreadable{err}
	}
	return nil
}

// probe lets a search for an id pass over a block without fetching any column.
func (w *wave) probe(ctx context.Context, t *task) error {
	if t.losses != nil {
		return nil
	}
	for _, needle := range engine.Needles(w.Plan, t.reader.Header()) {
		if t.narrowed.Has(needle.Column) {
			continue
		}
		lacks, err := t.reader.Lacks(ctx, w.store, needle.Column, needle.Text)
		if lacks {
			t.absent = []engine.Needle{needle}
		}
		if lacks || err != nil {
			return err
		}
	}
	return nil
}

func (w *wave) reserve(ctx context.Context, t *task, bytes int64) error {
	bytes = min(bytes, w.windowBytes)
	if err := w.window.Acquire(ctx, bytes); err != nil {
		return err
	}
	t.readAhead = bytes
	return w.Memory.Grow(bytes)
}

// drop lets go of a task. An error that is the block's own fails its shard, and
// any other is returned.
func (w *wave) drop(ctx context.Context, t *task, err error) error {
	if t.readAhead > 0 {
		w.window.Release(t.readAhead)
		_ = w.Memory.Grow(-t.readAhead) // Shrinking cannot fail.
	}
	s, meta := t.view.Shard, t.Block
	*t = task{}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err == nil || !isUnreadable(err) {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failures == nil {
		w.failures = map[order.Shard]Failure{}
	}
	if w.failures[s].Err == nil {
		w.failures[s] = Failure{meta.ID, fmt.Errorf("block %s: %w", meta.Blob.Name(s), err)}
	}
	w.failing.Store(true)
	return nil
}

// failed reports whether the task's shard is lost anyway.
func (r *run) failed(t *task) bool {
	if !r.failing.Load() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failures[t.view.Shard].Err != nil
}

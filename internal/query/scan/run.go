package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
)

const (
	// rowsPerWorker is about a millisecond of scanning. Less is not worth
	// another goroutine and another partial result to merge.
	rowsPerWorker = 1 << 18
	// maxFetchers bounds the blocks that one scan fetches at once.
	maxFetchers = 32
	// maxReadAhead bounds the bytes that one scan has fetched and not yet used. A tenant's
	// jobs share allReadAhead, or a pile of them would fill the memory and all have to start again.
	maxReadAhead, allReadAhead = 32 << 20, 128 << 20
)

// run is one call to the scanner.
type run struct {
	*Scanner
	*Job
	store   *retryingStore
	shared  *engine.Shared
	group   *blockcache.Group // the last that prepare used
	workers int               // at most
	// inPassing is set if nobody is expected to want the columns for long.
	inPassing bool

	// visit, if set, is called for each task in place of scanning it. It reads the
	// columns that columns lists.
	visit   func(context.Context, *worker, *task) error
	columns func(*task) []int
	// borrows says that visit keeps nothing of those columns.
	borrows bool
	// bySeries says that the blocks' rows tell nothing of the work, so that the scheduler must not learn a speed from them.
	bySeries bool
	// findsNewlyHidden has each task's newlyHidden filled in.
	findsNewlyHidden bool

	failing atomic.Bool // whether failures has any

	mu       sync.Mutex
	sum      *engine.Partial
	stats    Stats
	failures map[logtypes.Shard]Failure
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
	// textWindow bounds the text that the workers decode at once.
	textWindow      *semaphore.Weighted
	textWindowBytes int64
	// hire starts another worker, and vacancies is how many more would pay.
	hire      func()
	vacancies atomic.Int32
}

// do evaluates the tasks into r.sum, or visits them.
func (r *run) do(ctx context.Context, tasks []task) error {
	if len(tasks) == 0 {
		return nil
	}
	w := &wave{run: r, cold: make(chan *task, len(tasks)), ready: make(chan *task, len(tasks))}
	w.windowBytes = min(max(allReadAhead/int64(r.CPU.Peers()), maxReadAhead/16), maxReadAhead, r.Memory.Limit()/4+1)
	w.window = semaphore.NewWeighted(w.windowBytes)
	w.textWindowBytes = r.Memory.Limit()/2 + 1
	w.textWindow = semaphore.NewWeighted(w.textWindowBytes)
	work, rows := 0, int64(0)
	for i := range tasks {
		t := &tasks[i]
		switch ready := r.prepare(ctx, t); {
		case t.ruledOut:
			continue
		case ready:
			w.ready <- t
		default:
			w.cold <- t
		}
		work, rows = work+int(t.rowsToRead()), rows+t.Rows()
	}
	close(w.cold)
	if r.bySeries {
		rows = 0
	}
	if err := r.CPU.Admit(ctx, rows); err != nil {
		return err
	}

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
	w.vacancies.Store(int32(min(r.workers, len(tasks), 1+work/rowsPerWorker) - 1))
	w.hire = func() { all.Go(stopping(w.work)) }
	stopping(w.work)()
	all.Wait()
	return context.Cause(ctx)
}

// errRuledOut says that a block's summaries spare fetching its columns and applying its deletes.
var errRuledOut = errors.New("the block has nothing for the plan")

func (w *wave) fetchAll(ctx context.Context) error {
	grow.Stack()
	for t := range w.cold {
		if w.failed(t) {
			continue
		}
		err := w.fetch(ctx, t)
		if err == nil {
			w.ready <- t
			continue
		}
		if errors.Is(err, errRuledOut) {
			err = nil
		}
		if err := w.drop(ctx, t, err); err != nil {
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
	if err := w.aim(ctx, t, w.store); err != nil {
		return unreadable{err}
	}
	if t.ruledOut {
		return errRuledOut
	}
	w.fetchVector(ctx, t)
	if t.reader.Whole() {
		return nil
	}
	if err := w.probeDeletes(ctx, t); err != nil {
		return unreadable{err}
	}
	whole, some := w.deleteColumns(t), w.partColumns(t)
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
	s, meta := t.Snapshot.Shard, t.Block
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
		w.failures = map[logtypes.Shard]Failure{}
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
	return r.failures[t.Snapshot.Shard].Err != nil
}

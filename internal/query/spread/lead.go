package spread

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
)

// checkEvery is how often the owner looks for overdue helpers.
const checkEvery = 100 * time.Millisecond

// errUnreadable stops a scan whose total has failures.
var errUnreadable = errors.New("a block could not be read")

// total is the merged result of a scan's chunks.
type total struct {
	job *scan.Job

	mu       sync.Mutex
	partial  *engine.Partial
	stats    scan.Stats
	failures map[logtypes.Shard]scan.Failure
}

func newTotal(job *scan.Job) *total {
	t := &total{job: job.ForChunks()}
	t.job.Memory = job.Memory.Part()
	return t
}

// merge calls add with the lock and a processor, which it takes in that order so as to hold none while it waits.
func (t *total) merge(ctx context.Context, stats scan.Stats, add func(context.Context) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	slot := t.job.CPU.Slot()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	defer slot.Release()
	t.stats.Add(stats)
	return add(slot.Polite(ctx))
}

func (t *total) addOwn(ctx context.Context, r scan.Result) error {
	return t.merge(ctx, r.Stats, func(ctx context.Context) error {
		switch {
		case len(r.Failures) > 0:
			t.failures = r.Failures
			return errUnreadable
		case r.Partial == nil:
			return nil
		case t.partial == nil:
			t.partial = r.Partial
			return nil
		case r.Partial.Size() > t.partial.Size():
			t.partial, r.Partial = r.Partial, t.partial
		}
		defer r.Partial.Release()
		defer t.partial.Under(ctx)()
		return t.partial.Merge(r.Partial)
	})
}

func (t *total) addReply(ctx context.Context, r Reply) error {
	waiting := int64(len(r.Partial))
	err := t.job.Memory.Grow(waiting)
	defer func() { _ = t.job.Memory.Grow(-waiting) }() // Shrinking cannot fail.
	if err != nil {
		return err
	}
	return t.merge(ctx, r.Stats, func(ctx context.Context) error {
		if r.Partial == nil {
			return nil
		}
		if t.partial == nil {
			t.partial = engine.NewPartial(t.job.Plan, t.job.Memory)
		}
		defer t.partial.Under(ctx)()
		return t.partial.MergeBytes(r.Partial)
	})
}

// result returns the outcome of the whole scan, given the error that ended it.
func (t *total) result(err error) (scan.Result, error) {
	if err == nil {
		return scan.Result{Partial: t.partial, Stats: t.stats}, nil
	}
	t.job.Memory.Close()
	if errors.Is(err, errUnreadable) {
		return scan.Result{Failures: t.failures}, nil
	}
	return scan.Result{}, err
}

// scanShares adds the shares' blocks to the total. It returns when no node is waited for any more.
func (s *Spreader) scanShares(ctx context.Context, t *total, shares []*share) error {
	if len(shares) > 1 {
		t.job.CPU.MarkLong()
	}
	return runShares(ctx, shares, s.RowsPerNode/2, scanWork{s, t})
}

// scanWork is the work of a scan.
type scanWork struct {
	*Spreader
	total *total
}

func (w scanWork) do(ctx context.Context, node *place.Node, items []item) (outcome, error) {
	if node == nil {
		result, err := w.Local.ScanHere(ctx, w.total.job, snapshotsOf(items))
		return outcome{keep: func(ctx context.Context) error { return w.total.addOwn(ctx, result) }}, err
	}
	reply, err := w.Helpers.Scan(ctx, node, w.total.job, snapshotsOf(items))
	return outcome{len(reply.Partial), func(ctx context.Context) error { return w.total.addReply(ctx, reply) }}, err
}

func (w scanWork) isFinal(err error) bool { return w.Helpers.IsFinal(err) }

// work is what is to be done for each block, once.
type work interface {
	// do works on some blocks on a node, or on this one for nil. It changes nothing until its outcome is kept.
	do(ctx context.Context, node *place.Node, items []item) (outcome, error)
	// isFinal reports whether a helper's error would have been the same anywhere.
	isFinal(error) bool
}

// outcome is a chunk's result.
type outcome struct {
	// mergeBytes is the size of what the owner has to merge.
	mergeBytes int
	keep       func(context.Context) error
}

// runShares has the work done for all of the shares' blocks. It returns when no node is waited for any more.
func runShares(ctx context.Context, shares []*share, chunkRows int64, w work) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	q := newQueue(shares, chunkRows)
	defer context.AfterFunc(ctx, q.stop)()

	// Each node gets its first chunk before any begins. Otherwise an owner that is short
	// of processors could take its helpers' blocks before their goroutines had run.
	var loops []func() error
	for _, own := range shares {
		loops = append(loops, keepBusy(ctx, q, own, w))
	}
	var nodes sync.WaitGroup
	for _, loop := range loops {
		nodes.Go(func() {
			if err := guard.Run(loop); err != nil {
				cancel(err)
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		nodes.Wait()
		close(finished)
	}()
	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for {
		select {
		case now := <-check.C:
			q.abandonOverdue(now)
		case <-finished:
			return context.Cause(ctx)
		}
	}
}

// keepBusy takes a node's first chunk, if its share has any. It returns a loop that gives it chunks until none is left, or
// until it first fails if it is a helper. A helper that can't read a block fails too: only the owner may give
// a shard up. The owner never leaves while a block is undone, so the work ends even if every helper fails.
func keepBusy(ctx context.Context, q *queue, own *share, w work) func() error {
	calls, stop := context.WithCancel(ctx)
	isHelper, abandon := own.node != nil, stop
	if !isHelper {
		abandon = nil
	}
	var c *chunk
	if len(own.items) > 0 {
		c = q.take(own, abandon)
	}
	return func() error {
		defer stop()
		if c == nil {
			c = q.take(own, abandon)
		}
		for ; c != nil; c = q.take(own, abandon) {
			result, err := w.do(calls, own.node, c.items)
			if err != nil && isHelper && !w.isFinal(err) {
				q.giveBack(c, own)
				return nil
			}
			if err != nil {
				return err
			}
			q.scanned(c, result.mergeBytes)
			if err := result.keep(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// maxRest keeps one huge batch from idling a processor for minutes.
const maxRest = time.Second

// sharedFor is how long a tenant counts as being about.
const sharedFor = 5 * time.Second

var errNoTurn = fault.New(fault.OverLimit, "the node is too busy to parse this tenant's batch: send it again shortly")

// turns shares the processors. When one comes free it goes to the waiting tenant
// that has had the least processor time, so a burst delays only its own sender.
//
// While several tenants are about, none gets more than half of them. Each step of
// saving a batch needs a core at once, here and in the processes beside this one.
type turns struct {
	half int

	mu   sync.Mutex
	free int
	// share is the part of its time that a processor works. It rests after each turn.
	share float64
	// last is the tenant that asked last, and sharedAt when it followed another.
	last     shard.TenantID
	sharedAt time.Time
	// tenants has those that are running or waiting.
	tenants map[shard.TenantID]*turnQueue
	// floor is where a tenant starts, since being idle earns no credit.
	floor time.Duration
}

type turnQueue struct {
	served  time.Duration
	running int
	waiting []chan struct{}
}

func newTurns(processors int) *turns {
	return &turns{half: (processors + 1) / 2, free: processors, share: 1, tenants: map[shard.TenantID]*turnQueue{}}
}

func (t *turns) setShare(share float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.share = share
}

// take waits for a processor, which done gives back.
func (t *turns) take(ctx context.Context, tenant shard.TenantID, patience time.Duration) (done func(), err error) {
	t.mu.Lock()
	q := t.tenants[tenant]
	if q == nil {
		q = &turnQueue{served: t.floor}
		t.tenants[tenant] = q
	}
	if t.last != tenant && t.last != 0 {
		t.sharedAt = time.Now()
	}
	if t.last = tenant; t.free > 0 && len(q.waiting) == 0 && t.mayStart(q) {
		t.free--
		t.start(q)
		t.mu.Unlock()
	} else {
		granted := make(chan struct{})
		q.waiting = append(q.waiting, granted)
		t.mu.Unlock()
		if err := t.wait(ctx, tenant, q, granted, patience); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return func() { t.finish(tenant, q, time.Since(start)) }, nil
}

func (t *turns) mayStart(q *turnQueue) bool {
	return q.running < t.half || time.Since(t.sharedAt) > sharedFor
}

func (t *turns) start(q *turnQueue) {
	q.running++
	t.floor = max(t.floor, q.served)
}

func (t *turns) wait(ctx context.Context, tenant shard.TenantID, q *turnQueue, granted chan struct{}, patience time.Duration) error {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	case <-timer.C:
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(q.waiting, granted)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	t.forgetIfIdle(tenant, q)
	return errNoTurn
}

func (t *turns) finish(tenant shard.TenantID, q *turnQueue, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q.running--
	q.served += took
	t.forgetIfIdle(tenant, q)
	if t.share == 1 {
		t.release()
		return
	}
	time.AfterFunc(min(time.Duration(float64(took)*(1/t.share-1)), maxRest), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.release()
	})
}

func (t *turns) release() {
	for t.free++; t.free > 0; t.free-- {
		next := t.leastServed()
		if next == nil {
			return
		}
		t.start(next)
		close(next.waiting[0])
		next.waiting = next.waiting[1:]
	}
}

func (t *turns) leastServed() (next *turnQueue) {
	for _, q := range t.tenants {
		if len(q.waiting) > 0 && t.mayStart(q) && (next == nil || q.served < next.served ||
			q.served == next.served && q.running < next.running) {
			next = q
		}
	}
	return next
}

func (t *turns) forgetIfIdle(tenant shard.TenantID, q *turnQueue) {
	if q.running == 0 && len(q.waiting) == 0 {
		delete(t.tenants, tenant)
		// The floor must keep rising, or a steady stream of tenants that come and
		// go would stay ahead of a busy one for ever.
		t.floor += max(q.served-t.floor, 0) / time.Duration(len(t.tenants)+1)
	}
}

// backlogged reports whether a tenant has more work waiting than chance explains.
func (t *turns) backlogged(tenant shard.TenantID) bool {
	const usualWaiting = 2
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.tenants[tenant]
	return q != nil && len(q.waiting) > usualWaiting
}

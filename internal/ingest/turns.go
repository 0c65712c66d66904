package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// maxTurnWait bounds the queue in time, as memory does in bytes.
const maxTurnWait = 5 * time.Second

var errNoTurn = fault.New(fault.OverLimit, "the node is too busy to parse this tenant's batch: send it again shortly")

// turns shares the processors. When one comes free it goes to the waiting tenant
// that has had the least processor time, so a burst delays only its own sender.
type turns struct {
	mu   sync.Mutex
	free int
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
	return &turns{free: processors, tenants: map[shard.TenantID]*turnQueue{}}
}

// take waits for a processor, which done gives back.
func (t *turns) take(ctx context.Context, tenant shard.TenantID) (done func(), err error) {
	t.mu.Lock()
	q := t.tenants[tenant]
	if q == nil {
		q = &turnQueue{served: t.floor}
		t.tenants[tenant] = q
	}
	if t.free > 0 {
		t.free--
		t.start(q)
		t.mu.Unlock()
	} else {
		granted := make(chan struct{})
		q.waiting = append(q.waiting, granted)
		t.mu.Unlock()
		if err := t.wait(ctx, tenant, q, granted); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return func() { t.finish(tenant, q, time.Since(start)) }, nil
}

func (t *turns) start(q *turnQueue) {
	q.running++
	t.floor = max(t.floor, q.served)
}

func (t *turns) wait(ctx context.Context, tenant shard.TenantID, q *turnQueue, granted chan struct{}) error {
	timer := time.NewTimer(maxTurnWait)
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
	var next *turnQueue
	for _, other := range t.tenants {
		if len(other.waiting) > 0 && (next == nil || other.served < next.served ||
			other.served == next.served && other.running < next.running) {
			next = other
		}
	}
	if next == nil {
		t.free++
		return
	}
	t.start(next)
	close(next.waiting[0])
	next.waiting = next.waiting[1:]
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

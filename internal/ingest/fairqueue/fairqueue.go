// Package fairqueue shares processors between tenants, by start-time fair queueing. A processor
// that comes free goes to the waiting tenant that has had the least processor time, so a burst
// delays only its own sender.
//
// While several tenants are active, none gets more than half of the processors. Each step of
// saving a batch needs a core at once, in this process and in those beside it.
package fairqueue

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxRest keeps one huge job from idling a processor for minutes.
	maxRest = time.Second
	// activeFor is how long a tenant counts as active after its last job.
	activeFor = 5 * time.Second
)

// ErrBusy means that no processor came free in time.
var ErrBusy = apierr.New(apierr.OverLimit, "the node is too busy to parse this tenant's batch: send it again shortly")

// Queue is safe for concurrent use. Its waiters are bounded by their callers' memory.
type Queue struct {
	processors int

	mu   sync.Mutex
	free int
	// dutyCycle is the part of its time that a processor works. It rests after each job.
	dutyCycle float64
	// lastTenant asked last, and sharedAt is when a tenant last asked right after another.
	lastTenant shard.TenantID
	sharedAt   time.Time
	// tenants has those that are running or waiting.
	tenants map[shard.TenantID]*tenantQueue
	// virtualTime is the service that a tenant starts with, since being idle earns no credit.
	virtualTime time.Duration
}

type tenantQueue struct {
	served  time.Duration
	running int
	waiting []chan struct{}
}

// New returns a queue for so many processors.
func New(processors int) *Queue {
	return &Queue{processors: processors, free: processors, dutyCycle: 1, tenants: map[shard.TenantID]*tenantQueue{}}
}

// SetDutyCycle has each processor work only that part of its time, which is above 0 and at most 1.
func (q *Queue) SetDutyCycle(part float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.dutyCycle = part
}

// Acquire waits for a processor, which release gives back. It returns ErrBusy after the timeout, or once ctx ends.
func (q *Queue) Acquire(ctx context.Context, tenant shard.TenantID, timeout time.Duration) (release func(), err error) {
	q.mu.Lock()
	t := q.tenants[tenant]
	if t == nil {
		t = &tenantQueue{served: q.virtualTime}
		q.tenants[tenant] = t
	}
	if q.lastTenant != tenant && q.lastTenant != 0 {
		q.sharedAt = time.Now()
	}
	q.lastTenant = tenant
	if q.free > 0 && len(t.waiting) == 0 && q.mayStart(t) {
		q.start(t)
		q.mu.Unlock()
	} else {
		granted := make(chan struct{})
		t.waiting = append(t.waiting, granted)
		q.mu.Unlock()
		if err := q.wait(ctx, tenant, t, granted, timeout); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return func() { q.finish(tenant, t, time.Since(start)) }, nil
}

func (q *Queue) mayStart(t *tenantQueue) bool {
	return t.running < (q.processors+1)/2 || time.Since(q.sharedAt) > activeFor
}

func (q *Queue) start(t *tenantQueue) {
	q.free--
	t.running++
	q.virtualTime = max(q.virtualTime, t.served)
}

func (q *Queue) wait(ctx context.Context, tenant shard.TenantID, t *tenantQueue, granted chan struct{}, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	case <-timer.C:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(t.waiting, granted)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	t.waiting = slices.Delete(t.waiting, i, i+1)
	q.forgetIfIdle(tenant, t)
	return ErrBusy
}

func (q *Queue) finish(tenant shard.TenantID, t *tenantQueue, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t.running--
	t.served += took
	q.forgetIfIdle(tenant, t)
	if q.dutyCycle == 1 {
		q.freeProcessor()
		return
	}
	rest := time.Duration(float64(took) * (1/q.dutyCycle - 1))
	time.AfterFunc(min(rest, maxRest), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.freeProcessor()
	})
}

func (q *Queue) freeProcessor() {
	q.free++
	for q.free > 0 {
		next := q.leastServed()
		if next == nil {
			return
		}
		q.start(next)
		close(next.waiting[0])
		next.waiting = next.waiting[1:]
	}
}

func (q *Queue) leastServed() (next *tenantQueue) {
	for _, t := range q.tenants {
		if len(t.waiting) == 0 || !q.mayStart(t) {
			continue
		}
		if next == nil || t.served < next.served || t.served == next.served && t.running < next.running {
			next = t
		}
	}
	return next
}

func (q *Queue) forgetIfIdle(tenant shard.TenantID, t *tenantQueue) {
	if t.running == 0 && len(t.waiting) == 0 {
		delete(q.tenants, tenant)
		// Virtual time must keep rising, or a steady stream of tenants that come and
		// go would stay ahead of a busy one for ever.
		q.virtualTime += max(t.served-q.virtualTime, 0) / time.Duration(len(q.tenants)+1)
	}
}

// Backlogged reports whether a tenant has more jobs waiting than chance explains.
func (q *Queue) Backlogged(tenant shard.TenantID) bool {
	const usualWaiting = 2
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.tenants[tenant]
	return t != nil && len(t.waiting) > usualWaiting
}

// Idle reports whether every processor is free, and no tenant is remembered.
func (q *Queue) Idle() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.free == q.processors && len(q.tenants) == 0
}

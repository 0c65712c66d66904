package ingest

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// A batch may wait maxWait in each queue, which lets a burst through. A queue that
	// never drains only makes senders give up before their turn, so once a tenant has
	// lost a batch to waiting, its batches wait overloadedWait until it has lost none for calmAfter.
	maxWait        = 5 * time.Second
	overloadedWait = 400 * time.Millisecond
	calmAfter      = 5 * time.Second

	// returnsPerProcessor is how many refused batches a second are asked to come back.
	// A refusal is not free: with a fixed Retry-After, enough senders leave no time for anything else.
	returnsPerProcessor = 100
	maxRetryAfter       = 20 * time.Second
)

var errTooMany = apierr.New(apierr.OverLimit, "the node has too many of this tenant's batches in progress: send this one again shortly")

var errCongested = apierr.New(apierr.OverLimit, "the cluster is saving this tenant's batches too slowly to take another in time: send it again shortly")

var errGathererBusy = apierr.New(apierr.OverLimit, "the node that gathers this partition's batches is overloaded: send this one again shortly")

// isShed reports whether a batch was refused for the node's load.
func isShed(err error) bool {
	return err == errTooMany || err == memory.ErrExhausted || err == errNoProcessor || err == errPartitionBusy || err == errBlobsBusy || err == errCongested ||
		err == errGathererBusy
}

// overload keeps track of the tenants that send more than the node can take from them.
type overload struct {
	returnGap  time.Duration
	maxBatches int

	mu      sync.Mutex
	tenants map[shard.TenantID]*shedding
	// batches counts those in progress, and batchesOf each tenant's.
	batches   int
	batchesOf map[shard.TenantID]int
}

type shedding struct {
	last time.Time
	// booked is when the latest batch that was refused is due back.
	booked time.Time
}

func newOverload(processors, maxBatches int) *overload {
	return &overload{
		returnGap: time.Second / time.Duration(returnsPerProcessor*processors), maxBatches: maxBatches,
		tenants: map[shard.TenantID]*shedding{}, batchesOf: map[shard.TenantID]int{},
	}
}

// enter counts a batch as in progress, unless there are too many and its tenant has its share of them.
func (o *overload) enter(tenant shard.TenantID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.batches >= o.maxBatches && o.batchesOf[tenant]*len(o.batchesOf) >= o.maxBatches {
		return false
	}
	o.batches++
	o.batchesOf[tenant]++
	return true
}

func (o *overload) leave(tenant shard.TenantID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batches--
	o.batchesOf[tenant]--
	if o.batchesOf[tenant] == 0 {
		delete(o.batchesOf, tenant)
	}
}

// shed notes that a batch was lost to the load, and returns when it should be sent again.
// Each tenant has its own bookings, so one that ignores them delays only itself.
func (o *overload) shed(tenant shard.TenantID, now time.Time) (retryAfter time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.tenants[tenant]
	if s == nil {
		s = &shedding{}
		o.tenants[tenant] = s
	}
	s.last = now
	retryAfter = max(s.booked.Sub(now), 0) + o.returnGap*time.Duration(len(o.tenants))
	if retryAfter > maxRetryAfter {
		return maxRetryAfter - rand.N(maxRetryAfter/2)
	}
	s.booked = now.Add(retryAfter)
	return retryAfter
}

// queueTimeout is how long a tenant's batch may wait in one queue.
func (o *overload) queueTimeout(tenant shard.TenantID) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.tenants[tenant] != nil {
		return overloadedWait
	}
	return maxWait
}

// sweep forgets the tenants that have calmed down, and reports whether any is left.
func (o *overload) sweep(now time.Time) (overloaded bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.tenants, func(_ shard.TenantID, s *shedding) bool { return now.Sub(s.last) > calmAfter })
	return len(o.tenants) > 0
}

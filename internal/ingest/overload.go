package ingest

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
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

// ErrTooMany refuses a batch before anything is done for it.
var ErrTooMany = apierr.New(apierr.OverLimit, "the node has too many of this tenant's batches in progress: send this one again shortly")

var errCongested = apierr.New(apierr.OverLimit, "the cluster is saving this tenant's batches too slowly to take another in time: send it again shortly")

var errGathererBusy = apierr.New(apierr.OverLimit, "the node that gathers this partition's batches is overloaded: send this one again shortly")

// isShed reports whether a batch was refused for the node's load.
func isShed(err error) bool {
	return err == ErrTooMany || err == memory.ErrExhausted || err == errNoProcessor || err == errPartitionBusy || err == errBlobsBusy || err == errCongested ||
		err == errGathererBusy
}

// overload keeps track of the tenants that send more than the node can take from them.
type overload struct {
	returnGap  time.Duration
	maxBatches int
	// full is set while batches has reached maxBatches.
	full atomic.Bool

	mu      sync.Mutex
	tenants map[shard.TenantID]*shedding
	// batches counts those in progress, and batchesOf each tenant's.
	batches   int
	batchesOf map[shard.TenantID]int
}

type shedding struct {
	// last is when it last had a batch refused, and lost when that was after the batch had been let in.
	last, lost time.Time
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
	if !o.hasRoom(tenant) {
		return false
	}
	o.batches++
	o.batchesOf[tenant]++
	o.full.Store(o.batches >= o.maxBatches)
	return true
}

// hasRoom needs o.mu.
func (o *overload) hasRoom(tenant shard.TenantID) bool {
	return o.batches < o.maxBatches || o.batchesOf[tenant]*len(o.batchesOf) < o.maxBatches
}

// wouldRefuse is enter for a caller that only asks.
func (o *overload) wouldRefuse(tenant shard.TenantID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.hasRoom(tenant)
}

func (o *overload) inProgress() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.batches
}

func (o *overload) leave(tenant shard.TenantID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batches--
	o.full.Store(o.batches >= o.maxBatches)
	o.batchesOf[tenant]--
	if o.batchesOf[tenant] == 0 {
		delete(o.batchesOf, tenant)
	}
}

// shed notes that a batch which was let in was lost to the load, and returns when it should be sent again.
func (o *overload) shed(tenant shard.TenantID, now time.Time) (retryAfter time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	retryAfter = o.book(tenant, now)
	o.tenants[tenant].lost = now
	return retryAfter
}

// turnAway is shed for a batch that was not let in. That keeps the queues short, so those in them may go on waiting.
func (o *overload) turnAway(tenant shard.TenantID, now time.Time) (retryAfter time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.book(tenant, now)
}

// book needs o.mu. Each tenant has its own bookings, so one that ignores them delays only itself.
func (o *overload) book(tenant shard.TenantID, now time.Time) (retryAfter time.Duration) {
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
	if s := o.tenants[tenant]; s != nil && time.Since(s.lost) <= calmAfter {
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

// enter lets a batch in, unless the node has too much to do. The caller must then leave n.overload.
func (n *Node) enter(tenant shard.TenantID, cost float64) bool {
	return n.turns.admits(tenant, cost, n.overload.inProgress(), time.Now(), false) && n.overload.enter(tenant)
}

// IsShedding reports whether Shed may refuse any batch.
func (n *Node) IsShedding() bool { return n.overload.full.Load() || n.turns.limiting.Load() }

// Shed refuses a small batch that Ingest would refuse with ErrTooMany, and counts it as that does. The hint may be nil.
func (n *Node) Shed(id shard.DatasetID, key string) (retryAfter time.Duration, hint *affinity.Hint, refused bool) {
	now := time.Now()
	if n.turns.admits(id.Tenant, 1, n.overload.inProgress(), now, true) && !n.overload.wouldRefuse(id.Tenant) {
		return 0, nil, false
	}
	n.metrics.overLimit.Inc()
	n.metrics.atDoor.Inc()
	return n.overload.turnAway(id.Tenant, now), n.hintFor(id, key), true
}

// RefusalGap returns the least time between refusals that leaves the node its time for batches. It is zero if the node has
// time to spare. So it is if only a few tenants want too much, since their queue must not keep the others from connecting.
func (n *Node) RefusalGap() time.Duration { return n.turns.refusalGap() }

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

	// The cheapest refusal takes a third as long as a small batch. A slower pace saved a little more, but kept probes waiting for longer.
	refusalsPerBatch = 4
	// While most tenants overload a node, it asks at most returnsPerBatch to come back for each batch that it answers.
	returnsPerBatch = 0.5
	// mostOverEven is how many times an even share of its rate a node then lets in of one tenant.
	mostOverEven = 1.3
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
	returnGap time.Duration
	// full is set while some tenant may have no room.
	full             atomic.Bool
	narrowedRefusals atomic.Int64

	mu      sync.Mutex
	tenants map[shard.TenantID]*shedding
	window  window
	// batches counts those in progress, and batchesOf each tenant's.
	batches   int
	batchesOf map[shard.TenantID]int
}

type shedding struct {
	// last is when it last had a batch refused, and lost when that was after the batch had been let in.
	last, lost time.Time
	// booked is when the latest batch that was refused is due back.
	booked time.Time
	// paidUntil is when it has had its even rate, while most tenants overload the node.
	paidUntil time.Time
}

func newOverload(processors, maxBatches int) *overload {
	return &overload{
		returnGap: time.Second / time.Duration(returnsPerProcessor*processors), window: window{width: maxBatches, widest: maxBatches},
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
	o.charge(tenant)
	o.review()
	return true
}

// review, hasRoom, charge and isGeneral need o.mu.
func (o *overload) review() {
	o.window.advance(time.Now(), o.batches, len(o.batchesOf))
	o.full.Store(o.batches >= o.window.width || o.isGeneral())
}

func (o *overload) hasRoom(tenant shard.TenantID) bool {
	hasShare := o.batchesOf[tenant]*len(o.batchesOf) < o.window.width
	if !o.isGeneral() {
		return hasShare || o.batches < o.window.width
	}
	s := o.tenants[tenant]
	return hasShare && (s == nil || o.batches < o.window.width/2 || time.Until(s.paidUntil) < defaultTick)
}

// charge keeps a tenant that refills its share at once from getting twice the rate of those that take some ticks over it.
// It applies only while the window is well filled, so that it never leaves the node without work.
func (o *overload) charge(tenant shard.TenantID) {
	if s := o.tenants[tenant]; s != nil && o.window.isShort && o.isGeneral() && o.batches >= o.window.width/2 {
		s.paidUntil = later(s.paidUntil, time.Now()).Add(o.gapAt(mostOverEven) * time.Duration(len(o.tenants)))
	}
}

// isGeneral reports whether most tenants, and more than one, have lately been refused. Room that comes free would then go to whoever asks most.
func (o *overload) isGeneral() bool { return len(o.tenants) > max(len(o.batchesOf)/2, 1) }

// wouldRefuse is enter for a caller that only asks.
func (o *overload) wouldRefuse(tenant shard.TenantID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.hasRoom(tenant)
}

// noteBuilt is as in window.
func (o *overload) noteBuilt(sinceDue time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.review()
	o.window.noteBuilt(sinceDue, o.batches)
}

func (o *overload) leave(tenant shard.TenantID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batches--
	o.window.answered++
	o.review()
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
	if o.window.width < o.window.widest {
		o.narrowedRefusals.Add(1)
	}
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
	gap := o.returnGap
	if o.isGeneral() {
		gap = max(gap, o.gapAt(returnsPerBatch))
	}
	retryAfter = max(s.booked.Sub(now), 0) + gap*time.Duration(len(o.tenants))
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
	o.review()
	return len(o.tenants) > 0
}

// IsShedding reports whether Shed may refuse any batch.
func (n *Node) IsShedding() bool { return n.overload.full.Load() }

// Shed refuses a small batch that Ingest would refuse with ErrTooMany, and counts it as that does. The hint may be nil.
func (n *Node) Shed(id shard.DatasetID, key string) (retryAfter time.Duration, hint *affinity.Hint, refused bool) {
	if !n.overload.wouldRefuse(id.Tenant) {
		return 0, nil, false
	}
	n.metrics.overLimit.Inc()
	n.metrics.atDoor.Inc()
	return n.overload.turnAway(id.Tenant, time.Now()), n.hintFor(id, key), true
}

// RefusalGap returns the least time between refusals that leaves the node its time for batches. It is
// zero if only a few tenants want too much, since their queue must not keep the others from connecting.
func (n *Node) RefusalGap() time.Duration { return n.overload.refusalGap() }

func (o *overload) refusalGap() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.isGeneral() {
		return 0
	}
	return o.gapAt(refusalsPerBatch)
}

// gapAt returns the time between things that come so often for each batch that the node answers. It needs o.mu.
func (o *overload) gapAt(perBatch float64) time.Duration {
	return time.Duration(float64(time.Second) / (perBatch * max(o.window.rate, leastWindow)))
}

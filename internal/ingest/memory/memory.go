// Package memory shares a budget between tenants' requests. It never makes one wait, since
// a request that waits keeps what it has.
//
// A request may grow while its tenant's other requests hold no more than would be
// left free. So k tenants that each want everything get a (k+1)th each, and the
// last share is there for those who want little. While the others hold next to
// nothing, one request may pass the limit, or the largest could never be served.
//
// With many tenants that share is next to nothing. So a part of the budget is kept for work
// on bodies. Otherwise the bodies would leave no room to parse any of them, and none would be saved.
package memory

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/pressure"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// SlowUpload is how long a body may take to arrive when others want its memory, and
	// StalledUpload how long it may take at all.
	SlowUpload    = 3 * time.Second
	StalledUpload = 5 * time.Minute
	// evictEvery keeps a storm of refusals from searching the uploads each time.
	evictEvery = 100 * time.Millisecond
)

// ErrExhausted means that the tenant has had its share for now.
var ErrExhausted = apierr.New(apierr.OverLimit, "the node has no memory to spare for this tenant: send the batch again shortly")

// Limits are in bytes. Only Total is required.
type Limits struct {
	Total int
	// ForWork is the part of Total that only work may take.
	ForWork int
	// UsualWork is how much a piece of work may take of whatever is free, beyond its tenant's share.
	// Otherwise a tenant whose share is full of waiting bodies could never get rid of one.
	UsualWork int
	// Request bounds a request on an idle node, and RequestWithWork it and its work together.
	Request, RequestWithWork int
	// Ceiling, if set, is shared with the process's other budgets.
	Ceiling *Ceiling
}

// largeBytes is what a tenant may hold and still count as modest under a Ceiling, and what a request may allocate
// without waiting for the collector.
const largeBytes = 4 << 20

// Budget is safe for concurrent use.
type Budget struct {
	limits Limits

	mu   sync.Mutex
	used int
	// working is the part of used that is reserved for work.
	working int
	// excess is the sum of the reservations' excess.
	excess    int
	tenants   map[shard.TenantID]int
	uploads   map[*Reservation]upload
	lastEvict time.Time
}

// upload is a body that is still arriving.
type upload struct {
	since     time.Time
	interrupt func()
}

// Reservation is the memory of one request, or of one piece of work. One goroutine uses it at a time.
type Reservation struct {
	budget *Budget
	tenant shard.TenantID
	// request is set if this is for work. requestBytes is what that request held when the work began.
	request      *Reservation
	requestBytes int
	// beside is set by Beside.
	beside int

	// These are written under the budget's lock.
	bytes       int
	overdrawn   int // its part of Ceiling.overdrawn
	interrupted bool
}

// NewBudget returns a budget of which nothing is in use.
func NewBudget(limits Limits) *Budget {
	return &Budget{limits: limits, tenants: map[shard.TenantID]int{}, uploads: map[*Reservation]upload{}}
}

// Total is the budget's limit.
func (b *Budget) Total() int { return b.limits.Total }

// InUse returns the bytes that all reservations hold.
func (b *Budget) InUse() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Reserve returns an empty reservation for a request. Release it.
func (b *Budget) Reserve(tenant shard.TenantID) *Reservation {
	return &Reservation{budget: b, tenant: tenant}
}

// ForWork returns an empty reservation for work on a request that has got a processor. Release it.
func (r *Reservation) ForWork() *Reservation {
	return &Reservation{budget: r.budget, tenant: r.tenant, request: r, requestBytes: r.bytes, beside: r.beside}
}

// Beside is for a request that meanwhile holds so many bytes of another budget under the same ceiling. Those are
// part of its size. So one that could never fit is told so, and does not wait for ever for what it holds itself.
func (r *Reservation) Beside(bytes int) { r.beside = bytes }

// Bytes is what the reservation holds.
func (r *Reservation) Bytes() int { return r.bytes }

// Grow asks for memory before it is allocated. It returns ErrExhausted, or apierr.TooLarge
// if no wait would help.
func (r *Reservation) Grow(bytes int) error {
	err := r.charge(bytes)
	if err == nil && bytes > largeBytes {
		if c := r.budget.limits.Ceiling; c != nil && c.MakeRoom != nil {
			c.MakeRoom()
		}
		pressure.MakeRoom(int64(bytes))
	}
	return err
}

func (r *Reservation) charge(bytes int) error {
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	free := b.limits.Total - b.used + b.excess - r.excess()
	own, most := r.bytes, b.limits.Request
	if r.request != nil {
		own += r.request.bytes
		most = b.limits.RequestWithWork
	} else {
		free -= max(b.limits.ForWork-b.working, 0)
	}
	if most > 0 && own+bytes > most {
		return apierr.New(apierr.TooLarge, "the batch would take more than the %d MiB that this node's memory budget allows: send smaller batches",
			max(b.limits.Request, b.limits.RequestWithWork)>>20)
	}
	if c := b.limits.Ceiling; c != nil && r.beside > 0 && r.beside+own+bytes > c.RequestBytes() {
		return apierr.New(apierr.TooLarge, "the request and its events would take more than the %d MiB that this node's memory budget allows: send smaller batches",
			c.RequestBytes()>>20)
	}
	othersIdle := b.used-own <= b.limits.Total/8
	usualWork := r.request != nil && r.bytes+bytes <= b.limits.UsualWork && bytes <= free
	withinShare := b.tenants[r.tenant]-own <= free-bytes
	if (othersIdle || usualWork || withinShare) && r.claimCeiling(bytes, own, usualWork) {
		r.record(bytes)
		return nil
	}
	if now := time.Now(); now.Sub(b.lastEvict) >= evictEvery {
		b.lastEvict = now
		b.evict(func(other *Reservation, u upload) bool {
			// One tenant's flood must not cut off another's few slow senders.
			return now.Sub(u.since) > SlowUpload && b.tenants[other.tenant] >= b.tenants[r.tenant]
		})
	}
	return ErrExhausted
}

// claimCeiling charges the ceiling, if it has room. own is what the request and its work hold. It runs under the budget's lock.
func (r *Reservation) claimCeiling(bytes, own int, usualWork bool) bool {
	b, c := r.budget, r.budget.limits.Ceiling
	if c == nil {
		return true
	}
	return c.claim(bytes, c.limit(usualWork || b.tenants[r.tenant]+bytes <= largeBytes, r.beside+own+bytes))
}

// Adjust records memory that was freed, or that is already allocated.
func (r *Reservation) Adjust(bytes int) {
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.add(bytes)
}

// ShrinkTo gives up all but some bytes.
func (r *Reservation) ShrinkTo(bytes int) { r.Adjust(min(bytes-r.bytes, 0)) }

// Release gives up all that the reservation holds.
func (r *Reservation) Release() { r.ShrinkTo(0) }

// excess is the part of a huge request that others are not made to pay for.
func (r *Reservation) excess() int {
	return min(max(r.requestBytes+r.bytes-r.budget.limits.Total*3/4, 0), r.bytes)
}

func (r *Reservation) add(bytes int) {
	r.record(bytes)
	c := r.budget.limits.Ceiling
	if c == nil {
		return
	}
	if bytes > 0 && r.bytes > largeBytes { // it is allocated already, and can't be refused
		over := c.overdraft(bytes)
		r.overdrawn += int(over)
		c.overdrawn.Add(over)
	}
	c.used.Add(int64(bytes))
	repaid := min(max(-bytes, 0), r.overdrawn)
	r.overdrawn -= repaid
	c.overdrawn.Add(-int64(repaid))
}

// record is add for bytes that the ceiling has been charged.
func (r *Reservation) record(bytes int) {
	b := r.budget
	b.excess -= r.excess()
	r.bytes += bytes
	b.excess += r.excess()
	b.used += bytes
	if r.request != nil {
		b.working += bytes
	}
	b.tenants[r.tenant] += bytes
	if b.tenants[r.tenant] == 0 {
		delete(b.tenants, r.tenant)
	}
}

// StartUpload lets the budget call interrupt, if it is not nil, should the body be too slow to arrive.
func (r *Reservation) StartUpload(interrupt func(), now time.Time) {
	if interrupt != nil {
		r.budget.mu.Lock()
		defer r.budget.mu.Unlock()
		r.budget.uploads[r] = upload{now, interrupt}
	}
}

// EndUpload reports whether the upload was interrupted. It will not be from now on.
func (r *Reservation) EndUpload() (interrupted bool) {
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	delete(r.budget.uploads, r)
	return r.interrupted
}

// evict interrupts under the lock, so that no interruption comes after EndUpload.
func (b *Budget) evict(pick func(*Reservation, upload) bool) {
	for r, u := range b.uploads {
		if pick(r, u) {
			r.interrupted = true
			u.interrupt()
			delete(b.uploads, r)
		}
	}
}

// InterruptStalled interrupts the uploads that have taken more than StalledUpload.
func (b *Budget) InterruptStalled(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.evict(func(_ *Reservation, u upload) bool { return now.Sub(u.since) > StalledUpload })
}

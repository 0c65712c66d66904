// Package memory adds to a budget.Pool what the bodies of requests need: a ceiling over all of a
// process's pools, an error for a body that can never fit, and a way to take memory back from a slow sender.
package memory

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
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
	pool   *budget.Pool

	mu        sync.Mutex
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
	budget  *Budget
	tenant  admit.Tenant
	account *budget.Account
	// request is set if this is for work.
	request *Reservation
	// beside is set by Beside.
	beside int

	bytes       int
	overdrawn   int  // its part of Ceiling.overdrawn
	interrupted bool // guarded by the budget's lock
}

// NewBudget returns a budget of which nothing is in use.
func NewBudget(limits Limits) *Budget {
	total := int64(limits.Total)
	pool := budget.New(budget.Limits{
		Size: total, Kept: [budget.Classes]int64{budget.Upkeep: int64(limits.ForWork)},
		Idle: total / 8, SmallUpkeep: int64(limits.UsualWork), Largest: total * 3 / 4,
	})
	return &Budget{limits: limits, pool: pool, uploads: map[*Reservation]upload{}}
}

// Total is the budget's limit.
func (b *Budget) Total() int { return b.limits.Total }

// InUse returns the bytes that all reservations hold.
func (b *Budget) InUse() int { return int(b.pool.Used()) }

// Reserve returns an empty reservation for a request. Release it.
func (b *Budget) Reserve(tenant shard.TenantID) *Reservation {
	return &Reservation{budget: b, tenant: admit.Tenant(tenant), account: b.pool.Open(admit.Tenant(tenant), admit.New, 0)}
}

// ForWork returns an empty reservation for work on a request that has got a processor. Release it.
func (r *Reservation) ForWork() *Reservation {
	return &Reservation{budget: r.budget, tenant: r.tenant, account: r.account.ForWork(), request: r, beside: r.beside}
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
		if c := r.budget.limits.Ceiling; c != nil && c.FreeCapacity != nil {
			c.FreeCapacity()
		}
		pressure.FreeCapacity(int64(bytes))
	}
	return err
}

func (r *Reservation) charge(bytes int) error {
	b := r.budget
	own, most := r.bytes, b.limits.Request
	if r.request != nil {
		own += r.request.bytes
		most = b.limits.RequestWithWork
	}
	if most > 0 && own+bytes > most {
		return apierr.New(apierr.TooLarge, "the batch would take more than the %d MiB that this node's memory budget allows: send smaller batches",
			max(b.limits.Request, b.limits.RequestWithWork)>>20)
	}
	if c := b.limits.Ceiling; c != nil && r.beside > 0 && r.beside+own+bytes > c.RequestBytes() {
		return apierr.New(apierr.TooLarge, "the request and its events would take more than the %d MiB that this node's memory budget allows: send smaller batches",
			c.RequestBytes()>>20)
	}
	if r.account.ChargeAhead(int64(bytes)) {
		if r.reserveCeiling(bytes, own) {
			r.bytes += bytes
			return nil
		}
		r.account.Adjust(-int64(bytes))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); now.Sub(b.lastEvict) >= evictEvery {
		b.lastEvict = now
		b.evict(func(other *Reservation, u upload) bool {
			// One tenant's flood must not cut off another's few slow senders.
			return now.Sub(u.since) > SlowUpload && b.pool.HeldBy(other.tenant) >= b.pool.HeldBy(r.tenant)
		})
	}
	return ErrExhausted
}

// reserveCeiling charges the ceiling too, if it has room. own is what the request and its work held before.
func (r *Reservation) reserveCeiling(bytes, own int) bool {
	b, c := r.budget, r.budget.limits.Ceiling
	if c == nil || c.reserve(bytes, c.limit(false, r.beside+own+bytes)) {
		return true
	}
	modest := r.request != nil && r.bytes+bytes <= b.limits.UsualWork || b.pool.HeldBy(r.tenant) <= largeBytes
	return modest && c.reserve(bytes, c.limit(true, 0))
}

// ShrinkTo gives up all but some bytes.
func (r *Reservation) ShrinkTo(bytes int) { r.Adjust(min(bytes-r.bytes, 0)) }

// Release gives up all that the reservation holds.
func (r *Reservation) Release() { r.ShrinkTo(0) }

// Adjust records memory that was freed, or that is already allocated.
func (r *Reservation) Adjust(bytes int) {
	r.bytes += bytes
	r.account.Adjust(int64(bytes))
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

package budget

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

// A query that has held this part of the Largest waits for the collector when the heap is full, so that smaller ones need not.
const largeShare = 12

// Account is one request's share. It is safe for concurrent use.
type Account struct {
	pool     *Pool
	tenant   admit.Tenant
	priority admit.Priority
	limit    int64
	// share is the most that the tenant's accounts may hold together, for this one to grow large.
	share int64
	// whole is set if this is a Part of another account, which is charged in the pool's place.
	whole *Account
	// request is set by ForWork, when that was charged requestBytes.
	request      *Account
	requestBytes int64

	used, peak int64
	// The pool is charged for used or reserved, whichever is more.
	reserved, charged int64
	granted           chan struct{}
	closed            bool
}

// Open starts an account, which the caller must Close. Zero asks for the
// highest limit there is.
func (p *Pool) Open(tenant admit.Tenant, priority admit.Priority, limit int64) *Account {
	if limit <= 0 || limit > p.Largest() {
		limit = p.Largest()
	}
	return &Account{pool: p, tenant: tenant, priority: priority, limit: limit, share: min(max(p.limits.Share, limit+p.limits.Idle), p.Largest())}
}

// ForWork opens an account for work on a's request. That is upkeep, and the two count as one request.
func (a *Account) ForWork() *Account {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return &Account{pool: a.pool, tenant: a.tenant, priority: admit.Upkeep, limit: a.limit, share: a.share, request: a, requestBytes: a.charged}
}

// Part returns an account whose charges count as a's. Closing it returns only those,
// so that work which has failed can be tried in another way.
func (a *Account) Part() *Account {
	return &Account{pool: a.pool, tenant: a.tenant, priority: a.priority, limit: a.limit, whole: a}
}

// LeaveCapacityFor lowers the limit to what can be had while the same query keeps so many bytes
// in other accounts, or it would wait for itself. Nothing else may be using the account.
func (a *Account) LeaveCapacityFor(bytes int64) {
	if limits := &a.pool.limits; bytes > limits.Idle {
		a.limit = max(min(a.limit, limits.Share+limits.Idle-bytes, a.share-bytes), 1)
	}
}

// Reopen is for a query that met ErrBusy. It closes the account, and waits for one in which
// twice as much is sure to be had. Of one priority, the smallest requests go first.
// If ctx ends first, the error is ErrBusy. kept is as for LeaveCapacityFor.
func (a *Account) Reopen(ctx context.Context, kept int64) (*Account, error) {
	a.Close()
	p := a.pool
	next := &Account{pool: p, tenant: a.tenant, priority: a.priority, limit: a.limit, share: a.share, granted: make(chan struct{})}
	next.LeaveCapacityFor(kept)
	p.mu.Lock()
	next.reserved = min(2*a.peak, next.limit)
	p.waits++
	at := len(p.waiting)
	for at > 0 && next.before(p.waiting[at-1]) {
		at--
	}
	p.waiting = slices.Insert(p.waiting, at, next)
	p.grant()
	p.mu.Unlock()
	select {
	case <-next.granted:
		return next, nil
	case <-ctx.Done():
		next.Close()
		return nil, ErrBusy
	}
}

func (a *Account) before(other *Account) bool {
	return a.priority > other.priority || a.priority == other.priority && a.reserved < other.reserved
}

// Limit returns the most that the account may hold.
func (a *Account) Limit() int64 { return a.limit }

// Peak returns the most that the account has held.
func (a *Account) Peak() int64 {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.peak
}

// Grow charges n bytes, or returns them if n is negative. After an error the
// query must stop; the bytes stay charged until then, as they are in use.
func (a *Account) Grow(n int64) error {
	a.pool.mu.Lock()
	err := a.grow(n)
	if err == nil && n > 0 && a.pool.hook != nil {
		err = a.pool.hook()
	}
	large := a.peak > a.pool.Largest()/largeShare
	a.pool.mu.Unlock()
	if err == nil && n > 0 && large {
		pressure.FreeCapacity(n)
	}
	return err
}

// ChargeAhead charges n bytes that are not allocated yet, if the pool has room. The account's limit is
// left to the caller. It must not be a Part.
func (a *Account) ChargeAhead(n int64) bool {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	fits := a.pool.fits(a, a.used+n)
	if fits {
		a.add(n)
	}
	return fits
}

// Adjust is for memory that was freed, or that is allocated already and can't be refused.
func (a *Account) Adjust(n int64) {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	a.add(n)
}

// add returns the account that the pool has charged, or nil if that is closed.
func (a *Account) add(n int64) *Account {
	if a.closed {
		return nil // A cancelled straggler, about to notice.
	}
	a.used += n
	a.peak = max(a.peak, a.used)
	if a.whole != nil {
		return a.whole.add(n)
	}
	a.pool.charge(a, max(a.used, a.reserved))
	return a
}

func (a *Account) grow(n int64) error {
	switch whole := a.add(n); {
	case whole == nil || n <= 0:
		return nil
	case whole.used > whole.limit:
		return ErrTooLarge
	case whole.used > whole.reserved && !a.pool.fits(whole, whole.used):
		return ErrBusy
	}
	return nil
}

// Close returns all that the account holds.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	if a.whole != nil {
		a.add(-a.used)
	}
	a.pool.charge(a, 0)
	a.closed = true
	a.pool.grant()
}

func (a *Account) holder() holder { return holder{a.tenant, a.priority == admit.Alert} }

func (a *Account) classAt(bytes int64) Class {
	switch small := bytes <= a.pool.limits.Small; {
	case a.priority == admit.Upkeep:
		return Upkeep
	case a.priority == admit.Background:
		return Background
	case a.priority == admit.Alert && small:
		return SmallRule
	case a.priority == admit.Alert:
		return LargeRule
	case small:
		return Small
	}
	return Large
}

func (a *Account) excess() int64 {
	return min(max(a.requestBytes+a.charged-a.pool.limits.Largest, 0), a.charged)
}

// Package budget accounts for the working memory of queries.
//
// A query never waits for memory while it holds some, as queries on several nodes
// could then wait for each other. One that finds the pool full gives up all that
// it has, queues for a reservation, and starts again.
package budget

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/pressure"
)

var (
	// ErrTooLarge means that a query passed its own limit. It would do so again.
	ErrTooLarge = errors.New("the query needs more memory than it may have")
	// ErrBusy means that other queries hold the memory. Try again later.
	ErrBusy = errors.New("other queries hold the memory that this one needs")
)

// A query that has held this part of the pool waits for the collector when the heap is full, so that smaller ones need not.
const largeShare = 16

// Pool is the memory that all queries on a node share. An eighth of it is kept for
// small queries, so that large ones can hold up only each other, and a quarter for upkeep. One
// tenant's large queries get half of it at most, or a little more than one of them may have.
type Pool struct {
	size int64

	mu      sync.Mutex
	used    int64
	upkeep  int64 // the part of used that is charged to upkeep
	large   int64 // and that to large queries
	tenants map[admit.Tenant]int64
	waiting []*Account // by reserved
	waits   int64
	hook    func() error
}

// NewPool returns a pool of size bytes.
func NewPool(size int64) *Pool { return &Pool{size: size, tenants: map[admit.Tenant]int64{}} }

// SetHook is for tests. Each charge that would succeed gives hook's error instead. Nil removes it.
func (p *Pool) SetHook(hook func() error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hook = hook
}

// Used returns the bytes that are charged now.
func (p *Pool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Waits counts the times that a query has queued.
func (p *Pool) Waits() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waits
}

// Largest is the most that one query can ever get.
func (p *Pool) Largest() int64 { return p.size - p.size/4 }

// Account is one query's share. It is safe for concurrent use.
type Account struct {
	pool   *Pool
	tenant admit.Tenant
	limit  int64
	// share is the most that the tenant's accounts may hold together, for this one to grow large.
	share  int64
	upkeep bool
	// whole is set if this is a Part of another account, which is charged in the pool's place.
	whole *Account

	used, peak int64
	// The pool is charged for used or reserved, whichever is more.
	reserved, charged int64
	granted           chan struct{}
	closed            bool
}

// Open starts an account, which the caller must Close. Zero asks for the
// highest limit there is.
//
// While upkeep fails, queries go on scanning, and could so keep its memory from it for ever. So a quarter of the
// pool is kept for it, whatever its tenants hold. Only a tenant whose limit was raised to over half of the
// pool may take from that, since its query could otherwise never run, and it leaves an eighth.
func (p *Pool) Open(tenant admit.Tenant, priority admit.Priority, limit int64) *Account {
	if limit <= 0 || limit > p.Largest() {
		limit = p.Largest()
	}
	return &Account{pool: p, tenant: tenant, upkeep: priority == admit.Upkeep, limit: limit, share: min(max(p.size/2, limit+p.size/16), p.Largest())}
}

// LeaveRoomFor lowers the limit to what can be had while the same query keeps so many bytes
// in other accounts, or it would wait for itself. Nothing else may be using the account.
func (a *Account) LeaveRoomFor(bytes int64) { a.limit = max(min(a.limit, a.share-bytes), 1) }

// Reopen is for a query that met ErrBusy. It closes the account, and waits for
// one in which twice as much is sure to be had. The smallest requests go first.
// If ctx ends first, the error is ErrBusy. kept is as for LeaveRoomFor.
func (a *Account) Reopen(ctx context.Context, kept int64) (*Account, error) {
	a.Close()
	p := a.pool
	next := &Account{pool: p, tenant: a.tenant, limit: a.limit, share: a.share, granted: make(chan struct{})}
	next.LeaveRoomFor(kept)
	p.mu.Lock()
	next.reserved = min(2*a.peak, next.limit)
	p.waits++
	at := len(p.waiting)
	for at > 0 && p.waiting[at-1].reserved > next.reserved {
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

// Limit returns the most that the account may hold.
func (a *Account) Limit() int64 { return a.limit }

// Peak returns the most that the account has held.
func (a *Account) Peak() int64 {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.peak
}

// Part returns an account whose charges count as a's. Closing it returns only those,
// so that work which has failed can be tried in another way.
func (a *Account) Part() *Account {
	return &Account{pool: a.pool, tenant: a.tenant, limit: a.limit, whole: a}
}

// Grow charges n bytes, or returns them if n is negative. After an error the
// query must stop; the bytes stay charged until then, as they are in use.
func (a *Account) Grow(n int64) error {
	a.pool.mu.Lock()
	err := a.grow(n)
	if err == nil && n > 0 && a.pool.hook != nil {
		err = a.pool.hook()
	}
	large := a.peak > a.pool.size/largeShare
	a.pool.mu.Unlock()
	if err == nil && n > 0 && large {
		pressure.MakeRoom(n)
	}
	return err
}

func (a *Account) grow(n int64) error {
	if a.closed {
		return nil // A cancelled straggler, about to notice.
	}
	a.used += n
	a.peak = max(a.peak, a.used)
	if a.whole != nil {
		return a.whole.grow(n)
	}
	a.charge(max(a.used, a.reserved))
	switch {
	case n <= 0:
		return nil
	case a.used > a.limit:
		return ErrTooLarge
	case a.used > a.reserved && !a.fits(a.used):
		return ErrBusy
	}
	return nil
}

// fits reports whether the account may be charged for that much in all.
func (a *Account) fits(bytes int64) bool {
	p, more := a.pool, bytes-a.charged
	switch {
	case a.upkeep && (p.isSmall(bytes) || p.upkeep+more <= p.size/8):
		return p.used+more <= p.size
	case p.isSmall(bytes):
		return p.used+more <= p.size-max(p.keptForUpkeep()-p.upkeep, 0)
	case a.upkeep && p.upkeep+more <= p.keptForUpkeep() && p.used+more <= p.size:
		return true
	}
	held := p.tenants[a.tenant] + more
	sparesUpkeep := a.upkeep || p.used-p.upkeep+more <= p.Largest()-p.size/8
	return p.used+more <= p.Largest() && held <= a.share && (sparesUpkeep || held > p.size/2+p.size/16)
}

func (p *Pool) isSmall(bytes int64) bool { return bytes <= p.size/128 }

// keptForUpkeep is what large queries and the eighth for small ones leave, up to a quarter.
func (p *Pool) keptForUpkeep() int64 {
	return max(min(p.size-p.size/8-p.large, p.size/4), p.size/8)
}

func (a *Account) charge(bytes int64) {
	p, more := a.pool, bytes-a.charged
	if !a.upkeep && !p.isSmall(a.charged) {
		p.large -= a.charged
	}
	if !a.upkeep && !p.isSmall(bytes) {
		p.large += bytes
	}
	a.charged = bytes
	p.used += more
	if a.upkeep {
		p.upkeep += more
	}
	p.tenants[a.tenant] += more
	if p.tenants[a.tenant] == 0 {
		delete(p.tenants, a.tenant)
	}
}

func (p *Pool) grant() {
	p.waiting = slices.DeleteFunc(p.waiting, func(a *Account) bool {
		if a.closed || !a.fits(a.reserved) {
			return a.closed
		}
		a.charge(a.reserved)
		close(a.granted)
		return true
	})
}

// Close returns all that the account holds.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	if a.whole != nil {
		_ = a.grow(-a.used) // Shrinking cannot fail.
	}
	a.charge(0)
	a.closed = true
	a.pool.grant()
}

// Package budget shares memory between tenants' requests, in every role.
//
// A request never waits for memory while it holds some, as requests on several nodes
// could then wait for each other. One that finds the pool full is refused, or gives up all that
// it has, queues for a reservation, and starts again.
package budget

import (
	"errors"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/admit"
)

var (
	// ErrTooLarge means that a query passed its own limit. It would do so again.
	ErrTooLarge = errors.New("the query needs more memory than it may have")
	// ErrBusy means that other queries hold the memory. Try again later.
	ErrBusy = errors.New("other queries hold the memory that this one needs")
)

// Class is the accounts that a part of a pool is kept for. An account's follows from its priority and its size.
type Class uint8

// The classes. Upkeep is whatever work the other requests are waiting for, such as a view's
// step or the parsing of a body. Without a part of its own, they could keep its memory from it for ever.
const (
	Large Class = iota
	Small
	LargeRule
	SmallRule
	Upkeep
	Background

	Classes
)

// Limits describe a pool, in bytes. An account may grow if any of these holds:
//
//   - Its class stays within what is Kept for it, and the rest is not overdrawn by requests that were refused and have yet to stop.
//   - The other requests hold no more than Idle. Otherwise the largest could never be served.
//   - It leaves what is Kept for the other classes, and it is small or its tenant is within its Share.
type Limits struct {
	Size int64
	Kept [Classes]int64
	Idle int64
	// Small is the most that a small account holds, and SmallUpkeep one of that class.
	Small, SmallUpkeep int64
	// Share is what a tenant may hold, or Idle more than one of its accounts may, and its rules as much again.
	// If it is zero, a tenant's other requests may hold as much as is left free. So k tenants
	// that want everything get a (k+1)th each, and the last share is there for those who want little.
	Share int64
	// Largest is the most of one request that counts against the others.
	Largest int64
}

// Pool is safe for concurrent use.
type Pool struct {
	// Shortage, which must be set before the first account, is how much of its Size the pool should do without just now.
	Shortage func() int64

	limits Limits

	mu      sync.Mutex
	used    int64
	byClass [Classes]int64
	// excess is the part of used by which requests pass Largest.
	excess  int64
	holders map[holder]int64
	waiting []*Account // by priority, and then by reserved
	waits   int64
	hook    func() error
}

// holder is who a share is for.
type holder struct {
	tenant admit.Tenant
	rules  bool
}

// New returns a pool of which nothing is in use.
func New(limits Limits) *Pool {
	return &Pool{Shortage: func() int64 { return 0 }, limits: limits, holders: map[holder]int64{}}
}

// NewPool returns the working memory of a query node. An eighth of size is kept for small queries, so that large ones
// can hold up only each other, and a quarter for upkeep. What is kept for rules and for background work comes on top,
// as does the last eighth of a query that is alone and of the Largest size. The node's cache gives way to those.
func NewPool(size int64) *Pool {
	kept := [Classes]int64{Small: size / 8, Upkeep: size / 4, LargeRule: size / 8, SmallRule: size / 32, Background: size / 32}
	return New(Limits{
		Size: size + kept[LargeRule] + kept[SmallRule] + kept[Background], Kept: kept, Idle: size / 16,
		Small: size / 128, SmallUpkeep: size / 128, Share: size / 2, Largest: size - size/4,
	})
}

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

// HeldBy returns a tenant's part of them, apart from its rules'.
func (p *Pool) HeldBy(tenant admit.Tenant) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.holders[holder{tenant: tenant}]
}

// Waits counts the times that a query has queued.
func (p *Pool) Waits() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waits
}

// Largest is the most that an account of Open can ever get.
func (p *Pool) Largest() int64 { return p.limits.Largest }

// fits reports whether an account may be charged for that much in all.
func (p *Pool) fits(a *Account, bytes int64) bool {
	class, more, own := a.classAt(bytes), bytes-a.charged, a.charged
	if a.request != nil {
		own += a.request.charged
	}
	byClass := p.byClass
	byClass[a.classAt(a.charged)] -= a.charged
	byClass[class] += bytes
	left, pastKept := p.limits.Size-p.Shortage()-p.used-more+p.excess-a.excess(), int64(0)
	for c, kept := range p.limits.Kept {
		left, pastKept = left-max(kept-byClass[c], 0), pastKept+max(byClass[c]-kept, 0)
	}
	switch held := p.holders[a.holder()]; {
	case byClass[class] <= p.limits.Kept[class] && pastKept <= p.limits.Largest+p.limits.Idle, p.used-own <= p.limits.Idle:
		return true
	case left < 0:
		return false
	case class == Small || class == SmallRule || class == Upkeep && bytes <= p.limits.SmallUpkeep:
		return true
	case p.limits.Share > 0:
		return held+more <= a.share
	default:
		return held-own <= left
	}
}

// charge makes bytes the account's whole charge.
func (p *Pool) charge(a *Account, bytes int64) {
	more, h := bytes-a.charged, a.holder()
	p.byClass[a.classAt(a.charged)] -= a.charged
	p.excess -= a.excess()
	a.charged = bytes
	p.byClass[a.classAt(bytes)] += bytes
	p.excess += a.excess()
	p.used += more
	if held := p.holders[h] + more; held == 0 {
		delete(p.holders, h)
	} else {
		p.holders[h] = held
	}
}

func (p *Pool) grant() {
	p.waiting = slices.DeleteFunc(p.waiting, func(a *Account) bool {
		if a.closed || !p.fits(a, a.reserved) {
			return a.closed
		}
		p.charge(a, a.reserved)
		close(a.granted)
		return true
	})
}

package sched

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// queueFactor is how many queries may wait for each one that may run.
const queueFactor = 4

// Gate bounds the queries under way, for each tenant and for the node. Those with the priority
// of alerts have the same bounds to themselves, so that no others can keep them out.
type Gate struct {
	capacity int
	timeout  time.Duration

	mu            sync.Mutex
	rules, others occupancy
}

type occupancy struct {
	inside  int // running or waiting
	tenants map[admit.Tenant]*line
}

type line struct {
	running int
	waiters []*waiter // by priority, and then by age
	// mixed is set once a query that repeats has come.
	mixed bool
}

// hasPlace keeps the last eighth from new queries, which may each wait long for a view, if there are others.
func (l *line) hasPlace(p admit.Priority, limit int) bool {
	if p == admit.New && l.mixed {
		limit -= limit / 8
	}
	return l.running < limit
}

type waiter struct {
	priority admit.Priority
	limit    int
	verdict  chan error
}

// NewGate lets in capacity queries in all. One over its tenant's limit waits
// for at most timeout.
func NewGate(capacity int, timeout time.Duration) *Gate {
	g := &Gate{capacity: capacity, timeout: timeout}
	g.rules.tenants, g.others.tenants = map[admit.Tenant]*line{}, map[admit.Tenant]*line{}
	return g
}

func (g *Gate) occupancyOf(p admit.Priority) *occupancy {
	if p == admit.Alert {
		return &g.rules
	}
	return &g.others
}

// Enter waits until the tenant runs fewer than limit queries. Unless it fails,
// the caller must Leave.
func (g *Gate) Enter(ctx context.Context, id admit.Tenant, p admit.Priority, limit int) error {
	return g.EnterWithin(ctx, id, p, limit, g.timeout)
}

// EnterWithin is Enter with another timeout. Without any, it takes only a place that is free.
func (g *Gate) EnterWithin(ctx context.Context, id admit.Tenant, p admit.Priority, limit int, timeout time.Duration) error {
	w, err := g.join(id, p, limit, timeout > 0)
	if w == nil {
		return err
	}
	select {
	case err := <-w.verdict:
		return err
	case <-time.After(timeout):
		err = ErrBusy
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(w.verdict) > 0 {
		return <-w.verdict // It came just now.
	}
	r := g.occupancyOf(p)
	l := r.tenants[id]
	l.waiters = slices.DeleteFunc(l.waiters, func(other *waiter) bool { return other == w })
	r.inside--
	return err
}

// join returns a waiter, or nil if the matter is settled.
func (g *Gate) join(id admit.Tenant, p admit.Priority, limit int, mayWait bool) (*waiter, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.occupancyOf(p)
	l := r.tenants[id]
	if l == nil {
		l = &line{}
	}
	l.mixed = l.mixed || p != admit.New
	if !mayWait && !l.hasPlace(p, limit) {
		return nil, ErrBusy
	}
	// A tenant may have only as many as are still free, so a few busy tenants
	// cannot shut out a quiet one.
	if l.running+len(l.waiters) >= g.capacity-r.inside || len(l.waiters) >= limit*queueFactor {
		last := len(l.waiters) - 1
		if last < 0 || l.waiters[last].priority >= p {
			return nil, ErrBusy
		}
		l.waiters[last].verdict <- ErrBusy
		l.waiters = l.waiters[:last]
		r.inside--
	}
	r.tenants[id] = l
	r.inside++
	if l.hasPlace(p, limit) {
		l.running++
		return nil, nil
	}
	w, at := &waiter{p, limit, make(chan error, 1)}, len(l.waiters)
	for at > 0 && l.waiters[at-1].priority < p {
		at--
	}
	l.waiters = slices.Insert(l.waiters, at, w)
	return w, nil
}

// Leave ends a query that entered.
func (g *Gate) Leave(id admit.Tenant, p admit.Priority) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.occupancyOf(p)
	r.inside--
	l := r.tenants[id]
	l.running--
	if len(l.waiters) > 0 && l.hasPlace(l.waiters[0].priority, l.waiters[0].limit) {
		l.running++
		l.waiters[0].verdict <- nil
		l.waiters = l.waiters[1:]
	}
	if l.running == 0 {
		delete(r.tenants, id)
	}
}

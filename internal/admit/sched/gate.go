package sched

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// ErrBusy means that a query was turned away before it began. Try again later.
var ErrBusy = errors.New("too many queries at once")

// queueFactor is how many queries may wait for each one that may run.
const queueFactor = 4

// Gate bounds the queries under way, for each tenant and for the node.
type Gate struct {
	capacity int
	timeout  time.Duration

	mu      sync.Mutex
	inside  int // running or waiting
	tenants map[admit.Tenant]*line
	// cuts has the tenants whose queries have lately timed out for want of processors.
	cuts map[admit.Tenant]cut
}

// A cut lowers a tenant's limit for a while. Queries that time out have used processors and
// memory for nothing, and a starved node that takes all it is offered answers hardly any.
type cut struct {
	limit int
	at    time.Time
}

const (
	// A cut halves the limit, down to leastCut, at most once in cutEvery. It is lifted by one query for each liftEvery.
	leastCut  = 3
	cutEvery  = time.Second
	liftEvery = 2 * time.Second
	cutLasts  = 20 * time.Second
)

// Starved notes that one of the tenant's queries, which has yet to Leave, has timed out while processors were short.
func (g *Gate) Starved(id admit.Tenant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if running := g.tenants[id].running; running > leastCut && time.Since(g.cuts[id].at) >= cutEvery {
		g.cuts[id] = cut{limit: max(running/2, leastCut), at: time.Now()}
	}
}

// IsCutOff reports whether a query that has just entered should be refused. It should not wait, or it would start with little time left.
func (g *Gate) IsCutOff(id admit.Tenant) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	c, isCut := g.cuts[id]
	if !isCut {
		return false
	}
	since, running := time.Since(c.at), g.tenants[id].running-1
	if since > cutLasts || running == 0 && since > liftEvery {
		delete(g.cuts, id)
		return false
	}
	return running >= c.limit+int(since/liftEvery)
}

type line struct {
	running int
	waiters []chan struct{}
}

// NewGate lets in capacity queries in all. One over its tenant's limit waits
// for at most timeout.
func NewGate(capacity int, timeout time.Duration) *Gate {
	return &Gate{capacity: capacity, timeout: timeout, tenants: map[admit.Tenant]*line{}, cuts: map[admit.Tenant]cut{}}
}

// Enter waits until the tenant runs fewer than limit queries. Unless it fails,
// the caller must Leave.
func (g *Gate) Enter(ctx context.Context, id admit.Tenant, limit int) error {
	turn, err := g.join(id, limit)
	if turn == nil {
		return err
	}
	timer := time.NewTimer(g.timeout)
	defer timer.Stop()
	select {
	case <-turn:
		return nil
	case <-timer.C:
		err = ErrBusy
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.tenants[id]
	at := slices.Index(l.waiters, turn)
	if at < 0 {
		return nil // The turn came just now.
	}
	l.waiters = slices.Delete(l.waiters, at, at+1)
	g.inside--
	return err
}

// join returns a channel to wait on, or nil if the matter is settled.
func (g *Gate) join(id admit.Tenant, limit int) (chan struct{}, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := g.tenants[id]
	if l == nil {
		l = &line{}
	}
	// A tenant may have only as many as are still free, so a few busy tenants
	// cannot shut out a quiet one.
	if l.running+len(l.waiters) >= g.capacity-g.inside || len(l.waiters) >= limit*queueFactor {
		return nil, ErrBusy
	}
	g.tenants[id] = l
	g.inside++
	if l.running < limit {
		l.running++
		return nil, nil
	}
	turn := make(chan struct{})
	l.waiters = append(l.waiters, turn)
	return turn, nil
}

// Leave ends a query that entered.
func (g *Gate) Leave(id admit.Tenant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	l := g.tenants[id]
	if len(l.waiters) > 0 {
		close(l.waiters[0])
		l.waiters = l.waiters[1:]
	} else {
		l.running--
		if l.running == 0 {
			delete(g.tenants, id)
		}
	}
}

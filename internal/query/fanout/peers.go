package fanout

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// silentAfter is how long a ping may go unanswered, with no other reply from
	// the node either, before others are asked.
	silentAfter = 250 * time.Millisecond
	pingTimeout = 5 * time.Second
	// retryEvery spaces the pings to a node that is down.
	retryEvery = 500 * time.Millisecond
	// shunFor is how long a node is avoided that cannot reach the log or the blobs,
	// or that was outrun maxOutrun times in a row.
	shunFor   = 10 * time.Second
	maxOutrun = 3

	// A hedge costs as much as this many replies earn. One that wins by far
	// is free, so a slow node is always worked around, while a cluster that is
	// slow all over does not double its own load.
	triesPerHedge = 100
	maxAllowance  = 10 * triesPerHedge
)

// Peers is what one node knows about the others. It has no heartbeat: a node is
// pinged only while a query waits for it or would like to use it.
type Peers struct {
	// Busy, if set before the first query, stops the racing of slow nodes while it is true.
	Busy func() bool

	self  place.Node
	born  time.Time
	ping  func(ctx context.Context, addr string) error
	table atomic.Pointer[place.Table]

	hedges, hedgesWon, failovers atomic.Int64

	mu     sync.Mutex
	health map[string]*health
	// missed has, by address, the nodes that were pinged while down.
	missed    map[string]*health
	allowance int
}

type health struct {
	pinging bool
	// pinged is when the ping under way began, or else when the last one ended.
	pinged       time.Time
	down         bool
	replied      time.Time
	outrun       int
	shunnedUntil time.Time
	coldUntil    time.Time
}

// NewPeers returns a node's view of a cluster that holds only itself.
func NewPeers(self string, ping func(ctx context.Context, addr string) error) *Peers {
	p := &Peers{self: place.Node{Name: self}, born: time.Now(), ping: ping, allowance: maxAllowance}
	p.SetMembers(nil)
	return p
}

// SetMembers replaces the nodes that shards are assigned to.
func (p *Peers) SetMembers(members []place.Node) {
	p.table.Store(place.NewTable(members))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.health, p.missed = map[string]*health{}, map[string]*health{}
}

// Assigned reports whether this node is the first or second choice for a shard.
func (p *Peers) Assigned(s order.Shard) bool {
	ranked := p.table.Load().Rank(s)
	return slices.ContainsFunc(ranked[:min(2, len(ranked))], func(n *place.Node) bool { return n.Name == p.self.Name })
}

// Counts are since the start: second tries that raced a first, those of them
// that won, and tries that failed by their node's fault.
type Counts struct{ Hedges, HedgesWon, Failovers int64 }

// Counts returns the figures.
func (p *Peers) Counts() Counts {
	return Counts{p.hedges.Load(), p.hedgesWon.Load(), p.failovers.Load()}
}

func (p *Peers) of(n *place.Node) *health {
	h := p.health[n.Name]
	if h == nil {
		h = &health{}
		p.health[n.Name] = h
	}
	return h
}

func (h *health) silent() bool {
	return h.down || h.pinging && time.Since(h.pinged) >= silentAfter && time.Since(h.replied) >= silentAfter
}

// suspect reports whether a new try should go elsewhere.
func (p *Peers) suspect(n *place.Node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.health[n.Name]
	if h == nil {
		return false
	}
	if h.down {
		p.probe(n, h, retryEvery)
	}
	return h.silent() || !h.shunnedUntil.IsZero() && time.Now().Before(h.shunnedUntil)
}

// silent tells a node that is dead, paused or cut off from one that is working.
func (p *Peers) silent(n *place.Node) bool {
	if n.Name == p.self.Name {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.of(n)
	p.probe(n, h, checkEvery)
	return h.silent()
}

// probe starts a ping, unless one is under way or ended lately. p.mu is held.
func (p *Peers) probe(n *place.Node, h *health, every time.Duration) {
	if h.pinging || time.Since(h.pinged) < every {
		return
	}
	if h.pinging, h.pinged = true, time.Now(); h.down {
		p.missed[n.Addr] = h
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		err := p.ping(ctx, n.Addr)
		p.mu.Lock()
		defer p.mu.Unlock()
		h.pinging, h.pinged, h.down = false, time.Now(), err != nil
	}()
}

func (p *Peers) failed(n *place.Node) {
	p.failovers.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.Name != p.self.Name {
		p.of(n).down = true
	}
}

func (p *Peers) shun(n *place.Node) {
	p.failovers.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.of(n).shunnedUntil = time.Now().Add(shunFor)
}

func (p *Peers) replied(n *place.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.of(n)
	h.replied, h.outrun = time.Now(), 0
	p.allowance = min(p.allowance+1, maxAllowance)
}

func (p *Peers) spend() bool {
	if p.Busy != nil && p.Busy() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.allowance < triesPerHedge {
		return false
	}
	p.allowance -= triesPerHedge
	return true
}

func (p *Peers) hedgeWon(loser *place.Node, byFar bool) {
	p.hedgesWon.Add(1)
	if !byFar {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = min(p.allowance+triesPerHedge, maxAllowance)
	h := p.of(loser)
	if h.outrun++; h.outrun >= maxOutrun {
		h.shunnedUntil = time.Now().Add(shunFor)
	}
}

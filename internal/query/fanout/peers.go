package fanout

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

const (
	// These are how long a ping has gone unanswered, with no other reply either.
	quietAfter  = 100 * time.Millisecond
	silentAfter = 250 * time.Millisecond
	// A ping waits about this many times for a processor. If this node's own are
	// late, that much of the silence says nothing about the other node.
	roundsPerPing = 8
	pingTimeout   = 5 * time.Second
	// Above a CoreWait of starvedWait, checks are slowed in proportion, up to maxSlowdown times.
	starvedWait = 5
	maxSlowdown = 20
	// retryEvery spaces the pings to a node that is down.
	retryEvery = 500 * time.Millisecond
	// shunFor is how long a node is avoided that cannot reach the log or the blobs,
	// or that was outrun maxOutrun times in a row.
	shunFor   = 10 * time.Second
	maxOutrun = 3
	// Where processors are short, a read may time out on a node that is well. It is then shunned only after maxUnreadable within shunFor.
	maxUnreadable = 3
	// A node that has been silent for under briefSilence may only be busy. Others serve its shards meanwhile, but
	// don't begin to build all of their views, which would make a busy cluster busier for a minute.
	briefSilence = 1500 * time.Millisecond

	// When most of the nodes in use are unheard, and at least leastStalled, all are probably busy. Asking others
	// would have each shard read by every node that it has. So they count as merely quiet for fleetStall more.
	leastStalled, fleetStall = 4, 3 * time.Second

	// A hedge costs as much as this many replies earn. One that wins by far
	// is free, so a slow node is always worked around, while a cluster that is
	// slow all over does not double its own load.
	triesPerHedge = 100
	maxAllowance  = 10 * triesPerHedge
	// reserve is the part of the allowance that early hedges leave alone.
	reserve = maxAllowance / 2
)

// pulse tells a node that is dead, paused or cut off from one that is working.
type pulse int

const (
	beating pulse = iota
	// A quiet node may only be busy, so hedging against it comes out of the allowance.
	quiet
	// A silent one is hedged against whatever that costs, and gets no new tries.
	silent
)

// Peers is what one node knows about the others. It has no heartbeat: a node is
// pinged only while a query waits for it or would like to use it.
type Peers struct {
	// Busy, if set before the first query, stops hedging against slow nodes while it is true.
	Busy func() bool
	// ExtraTimeout, if set before the first query, is added to how long a node may go unheard before it seems quiet or silent.
	ExtraTimeout time.Duration
	// CoreWait, if set before the first query, is as in pressure.Gauge.
	CoreWait func() float64

	self  place.Node
	ping  func(ctx context.Context, addr string) error
	table atomic.Pointer[place.Table]
	own   atomic.Uint32 // a Cordon

	hedges, hedgesWon, failovers atomic.Int64

	mu     sync.Mutex
	health map[string]*health
	// out has those of the members that the table lacks.
	members   []place.Node
	out       []*place.Node
	allowance int
	// stalled says whether most of the nodes in use were unheard at the time stallChecked.
	stalled      bool
	stallChecked time.Time
}

type health struct {
	pinging bool
	// pinged is when the ping under way began, or else when the last one ended.
	pinged time.Time
	// late is the longest that this node was seen to wait for a processor since then.
	late time.Duration
	// slowPing is set if the last ping took long enough for silence.
	slowPing     bool
	down         bool
	replied      time.Time
	outrun       int
	lastOutrun   time.Time
	shunnedUntil time.Time
	// alive is when it last replied to a try or a ping, or zero if one has failed since.
	alive time.Time
	// unreadable counts the tries since unreadableFrom that gave up shards which others could read.
	unreadable     int
	unreadableFrom time.Time
	cordon         Cordon
	cordonHeard    time.Time
}

// NewPeers returns a node's view of a cluster that holds only itself.
func NewPeers(self string, ping func(ctx context.Context, addr string) error) *Peers {
	p := &Peers{self: place.Node{Name: self}, ping: ping, allowance: maxAllowance}
	p.table.Store(place.NewTable(nil))
	p.SetMembers(nil)
	return p
}

// SetMembers replaces the nodes that shards are assigned to.
func (p *Peers) SetMembers(members []place.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members, p.health = slices.Clone(members), map[string]*health{}
	p.rerank()
}

// SetOverrides moves some shards.
func (p *Peers) SetOverrides(o place.Overrides) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.table.Store(p.table.Load().WithOverrides(o))
}

// Assigned reports whether this node is the first or second choice for a shard.
func (p *Peers) Assigned(s logtypes.Shard) bool {
	ranked := p.table.Load().Rank(s)
	return slices.ContainsFunc(ranked[:min(2, len(ranked))], func(n *place.Node) bool { return n.Name == p.self.Name })
}

// Counts are since the start: hedges, those of them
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

// checkPeriod is how often a node that owes a reply is asked if it is alive.
//
// Where processors are short every try is slow, and so is every ping. At the usual pace the pings would
// outnumber the requests, and nodes that are only waiting for a core would pass for silent and have
// their work done twice. Both take more processor time, so the pace drops as the wait for a core rises.
func (p *Peers) checkPeriod() time.Duration {
	if p.CoreWait == nil {
		return checkEvery
	}
	return time.Duration(float64(checkEvery) * min(max(p.CoreWait()/starvedWait, 1), maxSlowdown))
}

// timeout is how much longer than usual a node may go unheard.
func (p *Peers) timeout() time.Duration { return p.ExtraTimeout + p.checkPeriod() - checkEvery }

func (h *health) pulse(timeout time.Duration) pulse {
	switch unheard := min(time.Since(h.pinged), time.Since(h.replied)) - roundsPerPing*h.late - timeout; {
	case h.down || h.pinging && unheard >= silentAfter:
		return silent
	case h.pinging && unheard >= quietAfter:
		return quiet
	}
	return beating
}

// pulseOf needs p.mu.
func (p *Peers) pulseOf(h *health) pulse {
	own := h.pulse(p.timeout())
	if own != silent || h.pulse(p.timeout()+fleetStall) == silent {
		return own
	}
	if time.Since(p.stallChecked) > checkEvery {
		unheard, prompt := 0, 0
		for _, other := range p.health {
			switch heard := time.Since(other.alive) < fleetStall; {
			case other.down:
			case other.pulse(p.timeout()) != beating || heard && other.slowPing && time.Since(other.pinged) < fleetStall:
				unheard++
			case heard:
				prompt++
			}
		}
		p.stalled, p.stallChecked = unheard >= leastStalled && unheard > prompt, time.Now()
	}
	if p.stalled {
		return quiet
	}
	return silent
}

// suspect reports whether a new try should go elsewhere.
func (p *Peers) suspect(n *place.Node) bool {
	p.mu.Lock()
	cordon := p.cordonOf(n)
	p.mu.Unlock()
	return cordon != Serving || p.ailing(n)
}

// ailing reports whether a node should not even be asked for what only it has.
func (p *Peers) ailing(n *place.Node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.health[n.Name]
	if h == nil {
		return false
	}
	if h.down {
		p.probe(n, h, retryEvery)
	}
	return p.pulseOf(h) == silent || !h.shunnedUntil.IsZero() && time.Now().Before(h.shunnedUntil)
}

// pulse also keeps the node pinged. The caller says how late it has been run.
func (p *Peers) pulse(n *place.Node, late time.Duration) pulse {
	if n.Name == p.self.Name {
		return beating
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.of(n)
	h.late = max(h.late, late)
	p.probe(n, h, p.checkPeriod())
	return p.pulseOf(h)
}

// probe starts a ping, unless one is under way or ended lately. p.mu is held.
func (p *Peers) probe(n *place.Node, h *health, every time.Duration) {
	if h.pinging || time.Since(h.pinged) < every {
		return
	}
	h.pinging, h.pinged, h.late = true, time.Now(), 0
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		err := p.ping(ctx, n.Addr)
		p.mu.Lock()
		defer p.mu.Unlock()
		h.pinging, h.pinged, h.slowPing = false, time.Now(), time.Since(h.pinged) >= silentAfter
		p.heard(h, err)
	}()
}

func (p *Peers) failed(n *place.Node) {
	p.failovers.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.Name != p.self.Name {
		h := p.of(n)
		h.down, h.alive = true, time.Time{}
	}
}

func (p *Peers) shun(n *place.Node) {
	busy := p.Busy != nil && p.Busy()
	p.failovers.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	h, now := p.of(n), time.Now()
	if now.Sub(h.unreadableFrom) > shunFor {
		h.unreadable, h.unreadableFrom = 0, now
	}
	h.unreadable++
	if !busy || h.unreadable >= maxUnreadable {
		h.shunnedUntil = now.Add(shunFor)
	}
}

// isBrieflySilent is for a node that is suspect.
func (p *Peers) isBrieflySilent(n *place.Node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.health[n.Name]
	return h != nil && h.cordon == Serving && time.Since(h.alive) < briefSilence+p.timeout() && time.Now().After(h.shunnedUntil)
}

func (p *Peers) replied(n *place.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.of(n)
	h.replied, h.alive, h.outrun = time.Now(), time.Now(), 0
	p.allowance = min(p.allowance+1, maxAllowance)
}

func (p *Peers) spend(early bool) bool {
	if p.Busy != nil && p.Busy() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if left := p.allowance - triesPerHedge; left < 0 || early && left < reserve {
		return false
	}
	p.allowance -= triesPerHedge
	return true
}

// hedgeWon takes in that a try, begun at that time, has lost to its hedge.
func (p *Peers) hedgeWon(loser *place.Node, began time.Time, byFar bool) {
	p.hedgesWon.Add(1)
	if !byFar {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = min(p.allowance+triesPerHedge, maxAllowance)
	h := p.of(loser)
	if h.pulse(p.timeout()) == quiet {
		h.down = true // until the ping is answered
	}
	// One hiccup lets all the hedges under way win. They count as one, since shunning
	// moves all of the node's work to cold caches.
	if began.Before(h.lastOutrun) {
		return
	}
	h.outrun, h.lastOutrun = h.outrun+1, time.Now()
	if h.outrun >= maxOutrun {
		h.shunnedUntil = time.Now().Add(shunFor)
	}
}

package query

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Rules come first on a query node, but share its machine with the other roles, and their views must take
// in every event. So when they run late in a surge of events, ingest nodes have to know: see ingest/surge.go.
//
// A refused query can be asked again, but a sender may give its events up. So an ingest node first has the query
// nodes shed all that they can. Only rules that are late even then are late because of the events.

const (
	methodLate = "query.late.1"
	// Rules are as late as the slowest tenth of them have lately taken longer than usual: of the last lateSamples, within lateSpan.
	// That counts only on a machine that is busy. On another, fewer events would not help.
	lateSamples = 128
	lateSpan    = 2 * time.Second
	// shedFrom is the delay from which nodes shed. No events are slowed for less.
	shedFrom = 50 * time.Millisecond
	// Shedding takes shedTakes to show in the delay. It lasts for shedLasts after it was last needed.
	shedTakes, shedLasts = 7 * time.Second, 3 * time.Second
	// A machine is full once it has been so busy for so long.
	fullLoad, fullFor = 0.9, time.Second / 2
	// askedNodes is how many query nodes of each kind one round asks.
	askedNodes = 3
)

// lateness times the rules that this node has coordinated. It is safe for concurrent use.
type lateness struct {
	busy func() bool

	mu      sync.Mutex
	samples [lateSamples]lateSample
	next    int
	// The machine has been full at each poll from fullFrom to fullUntil.
	fullFrom, fullUntil time.Time
}

// noteLoad is for each poll, and so only for a surge. It reports whether the machine has been full for a while. Ingest
// yields to queries there, and its senders would give events up long before any rule is late.
func (l *lateness) noteLoad(load float64, now time.Time) (full bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if load < fullLoad {
		l.fullUntil = time.Time{}
		return false
	}
	if now.Sub(l.fullUntil) > lateSpan {
		l.fullFrom = now
	}
	l.fullUntil = now
	return now.Sub(l.fullFrom) >= fullFor
}

type lateSample struct {
	at    time.Time
	delay time.Duration
}

// note is for a rule that took so much longer than usual.
func (l *lateness) note(delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.samples[l.next], l.next = lateSample{time.Now(), max(delay, 0)}, (l.next+1)%lateSamples
}

func (l *lateness) delay() time.Duration {
	var delays []time.Duration
	now := time.Now()
	l.mu.Lock()
	for _, s := range l.samples {
		if now.Sub(s.at) < lateSpan {
			delays = append(delays, s.delay)
		}
	}
	l.mu.Unlock()
	if len(delays) == 0 || !l.busy() {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)*9/10]
}

func (n *Node) handleLate(_ context.Context, body []byte) ([]byte, error) {
	delay := n.lateness.delay()
	full := n.lateness.noteLoad(n.cpu.Load(), time.Now())
	if n.peers.Busy() {
		r := wire.NewReader(body)
		if r.Bool() {
			n.cpu.Shed(shedLasts)
		}
		if r.Bool() || full {
			n.views.ShedCrowds()
		}
		// One dataset's rules are too few for the slowest tenth, and those that never end are no samples.
		delay = max(delay, n.views.Lag())
	}
	return wire.AppendVarint(nil, delay), nil
}

// shedding is the latest stretch of time in which query nodes were asked to shed.
type shedding struct{ from, until time.Time }

// blame runs a round, which has the nodes shed or not. It returns their delay if that is in spite of shedding.
func (s *shedding) blame(slowing bool, round func(shed bool) time.Duration) time.Duration {
	now := time.Now()
	shed := slowing || now.Before(s.until)
	if !shed {
		s.from = now
	}
	delay := round(shed)
	if slowing || delay >= shedFrom {
		s.until = now.Add(shedLasts)
	}
	if now.Sub(s.from) < shedTakes {
		return 0
	}
	return delay
}

// LatenessPoller finds out for a node of another role whether rules are running late.
type LatenessPoller struct {
	pool    *rpc.Pool
	host    string
	members atomic.Pointer[[]Member]
	// latest is the node whose rules were latest last time, if any were.
	latest   []Member
	shedding shedding
	// lateRounds counts those in a row in which rules were late.
	lateRounds int
}

// NewLatenessPoller returns the poller of a node on that host.
func NewLatenessPoller(pool *rpc.Pool, host string, members []Member) *LatenessPoller {
	p := &LatenessPoller{pool: pool, host: host}
	p.SetMembers(members)
	return p
}

// SetMembers replaces the query nodes.
func (p *LatenessPoller) SetMembers(members []Member) { p.members.Store(&members) }

// RulesLate is called each second of a surge, and returns how late rules are because of it.
// slowing says that events are being refused already. Calls must not overlap.
func (p *LatenessPoller) RulesLate(ctx context.Context, slowing bool) time.Duration {
	return p.shedding.blame(slowing, func(shed bool) time.Duration {
		// Views take long to build again, and a single late moment shows in the delay for lateSpan.
		delay := p.ask(ctx, shed, slowing || p.lateRounds > int(lateSpan/time.Second))
		p.lateRounds++
		if delay < shedFrom {
			p.lateRounds = 0
		}
		return delay
	})
}

// ask returns the longest delay of the node that had it last time, a few on this host, and a few of the rest.
// One that does not reply counts as on time.
func (p *LatenessPoller) ask(ctx context.Context, shed, dropPanels bool) (most time.Duration) {
	members := *p.members.Load()
	asked := p.latest
	byHost := map[bool]int{}
	for _, i := range rand.Perm(len(members)) {
		if here := members[i].Host == p.host; byHost[here] < askedNodes && !slices.Contains(asked, members[i]) {
			byHost[here]++
			asked = append(asked, members[i])
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	p.latest = nil
	for _, node := range asked {
		calls.Go(func() {
			body, err := p.pool.Call(ctx, node.Addr, methodLate, wire.AppendBool(wire.AppendBool(nil, shed), dropPanels))
			mu.Lock()
			defer mu.Unlock()
			if delay := time.Duration(wire.NewReader(body).Varint()); err == nil && delay > most {
				most, p.latest = delay, []Member{node}
			}
		})
	}
	calls.Wait()
	return most
}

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
// in every event. So when they run late, ingest nodes have to know: see ingest/surge.go.

const (
	methodLate = "query.late.1"
	// Rules are as late as the slowest tenth of them have lately taken longer than usual: of the last lateSamples, within lateSpan.
	// That counts only on a machine that is busy. On another, fewer events would not help.
	lateSamples = 128
	lateSpan    = 2 * time.Second
	// askedNodes is how many query nodes of each kind one round asks.
	askedNodes = 3
)

// lateness times the rules that this node has coordinated. It is safe for concurrent use.
type lateness struct {
	busy func() bool

	mu      sync.Mutex
	samples [lateSamples]lateSample
	next    int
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

func (n *Node) handleLate(context.Context, []byte) ([]byte, error) {
	return wire.AppendVarint(nil, n.lateness.delay()), nil
}

// LatenessPoller finds out for a node of another role whether rules are running late.
type LatenessPoller struct {
	pool    *rpc.Pool
	host    string
	members atomic.Pointer[[]Member]
	// latest is the node whose rules were latest last time, if any were.
	latest []Member
}

// NewLatenessPoller returns the poller of a node on that host.
func NewLatenessPoller(pool *rpc.Pool, host string, members []Member) *LatenessPoller {
	p := &LatenessPoller{pool: pool, host: host}
	p.SetMembers(members)
	return p
}

// SetMembers replaces the query nodes.
func (p *LatenessPoller) SetMembers(members []Member) { p.members.Store(&members) }

// RulesLate returns the longest delay of the node that had it last time, a few on this host, and a few of the rest.
// One that does not reply counts as on time. Calls must not overlap.
func (p *LatenessPoller) RulesLate(ctx context.Context) (most time.Duration) {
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
			body, err := p.pool.Call(ctx, node.Addr, methodLate)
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

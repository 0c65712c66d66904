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
	// Rules are late if lateShare of them have taken lateBy longer than usual, over the last one or two
	// times lateSpan, on a machine that is busy. On another, fewer events would not help.
	lateBy    = 50 * time.Millisecond
	lateShare = 0.1
	lateSpan  = time.Second
	// askedNodes is how many query nodes of each kind one round asks.
	askedNodes = 3
)

// lateness counts the rules that this node has coordinated. It is safe for concurrent use.
type lateness struct {
	busy func() bool

	mu    sync.Mutex
	since time.Time
	// These are from since on, and for the span before.
	all, late [2]int
}

// advance needs l.mu.
func (l *lateness) advance() {
	switch age := time.Since(l.since); {
	case age >= 2*lateSpan:
		l.since, l.all, l.late = time.Now(), [2]int{}, [2]int{}
	case age >= lateSpan:
		l.since, l.all, l.late = l.since.Add(lateSpan), [2]int{0, l.all[0]}, [2]int{0, l.late[0]}
	}
}

// note is for a rule that took so much longer than usual.
func (l *lateness) note(delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance()
	l.all[0]++
	if delay >= lateBy {
		l.late[0]++
	}
}

func (l *lateness) isLate() bool {
	busy := l.busy()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance()
	return busy && float64(l.late[0]+l.late[1]) > lateShare*float64(l.all[0]+l.all[1])
}

func (n *Node) handleLate(context.Context, []byte) ([]byte, error) {
	return wire.AppendBool(nil, n.lateness.isLate()), nil
}

// LatenessPoller finds out for a node of another role whether rules are running late.
type LatenessPoller struct {
	pool    *rpc.Pool
	host    string
	members atomic.Pointer[[]Member]
	// late has the nodes that said so last time.
	late []Member
}

// NewLatenessPoller returns the poller of a node on that host.
func NewLatenessPoller(pool *rpc.Pool, host string, members []Member) *LatenessPoller {
	p := &LatenessPoller{pool: pool, host: host}
	p.SetMembers(members)
	return p
}

// SetMembers replaces the query nodes.
func (p *LatenessPoller) SetMembers(members []Member) { p.members.Store(&members) }

// RulesLate asks a few of the nodes that were late last time, of those on this host, and of the rest.
// One that does not reply counts as on time. Calls must not overlap.
func (p *LatenessPoller) RulesLate(ctx context.Context) bool {
	members := *p.members.Load()
	asked := slices.Clone(p.late[:min(len(p.late), askedNodes)])
	byHost := map[bool]int{}
	for _, i := range rand.Perm(len(members)) {
		if here := members[i].Host == p.host; byHost[here] < askedNodes && !slices.Contains(asked, members[i]) {
			byHost[here]++
			asked = append(asked, members[i])
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	p.late = nil
	for _, node := range asked {
		calls.Go(func() {
			body, err := p.pool.Call(ctx, node.Addr, methodLate)
			if err == nil && wire.NewReader(body).Bool() {
				mu.Lock()
				defer mu.Unlock()
				p.late = append(p.late, node)
			}
		})
	}
	calls.Wait()
	return len(p.late) > 0
}

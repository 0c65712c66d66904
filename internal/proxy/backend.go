package proxy

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
)

const (
	probeEvery = 250 * time.Millisecond
	// Idle, healthy nodes take turns at being probed, so that the cost does not
	// grow with their number.
	idleProbesPerRound = 2
	// A node that is silent for suspectAfter gets no new calls, and after
	// abandonAfter those that wait on it are given up. If they have nowhere else
	// to go they wait longer, since the whole machine may just be busy.
	suspectAfter     = 500 * time.Millisecond
	abandonAfter     = 3 * time.Second
	abandonLastAfter = 15 * time.Second
	// A write that is given up can't be sent elsewhere: its client is told that the outcome is unknown.
	// Ingest nodes are also the first to be starved on a busy machine. So they are waited for longer,
	// but not so long that a client's next try would come over 10 s after a pause began.
	abandonWritesAfter = 8 * time.Second
)

var errSilent = errors.New("the node has stopped answering")

// health ranks nodes: lower is better. Even a silent one is tried if no other is left.
type health int32

const (
	ready health = iota
	notReady
	silent
)

type backend struct {
	member   cluster.Member
	nodes    *operator.Nodes
	health   atomic.Int32
	inFlight atomic.Int32
	probing  atomic.Bool
	slow     atomic.Bool
	// replies counts the calls that it has answered.
	replies atomic.Uint64

	mu sync.Mutex
	// calls ends when the node is given up on, and is then replaced.
	calls   context.Context
	abandon context.CancelFunc
}

func newBackend(m cluster.Member, nodes *operator.Nodes) *backend {
	b := &backend{member: m, nodes: nodes}
	b.calls, b.abandon = context.WithCancel(context.Background())
	return b
}

func (b *backend) set(h health) { b.health.Store(int32(h)) }

func (b *backend) send(t http.RoundTripper, r *http.Request) (*http.Response, error) {
	b.mu.Lock()
	calls := b.calls
	b.mu.Unlock()
	ctx, cancel := context.WithCancelCause(httpserver.WithAddressee(r.Context(), b.member.Name))
	stop := context.AfterFunc(calls, func() { cancel(errSilent) })
	// The reply's body is read after this returns, so let go only when the client's call ends.
	context.AfterFunc(r.Context(), func() { stop() })

	b.inFlight.Add(1)
	defer b.inFlight.Add(-1)
	reply, err := t.RoundTrip(r.WithContext(ctx))
	if neverConnected(err) && r.Context().Err() == nil {
		b.set(silent)
	}
	if err == nil {
		b.replies.Add(1)
	}
	if err == nil && reply.Header.Get(httpserver.CordonHeader) != "" {
		b.set(notReady)
	}
	return reply, err
}

func (b *backend) probe(ctx context.Context, timeout time.Duration, starved func(cluster.Member) bool) {
	defer b.probing.Store(false)
	replies := b.replies.Load()
	suspect := time.AfterFunc(suspectAfter, func() { b.set(silent) })
	probeCtx, cancel := withStarvedTimeout(ctx, timeout, time.Now().Add(starvedTimeout), func() bool { return starved(b.member) })
	defer cancel()
	err := b.nodes.Probe(probeCtx, b.member)
	suspect.Stop()
	b.slow.Store(errors.Is(err, operator.ErrSlow))
	switch {
	case err == nil:
		b.set(ready)
	case errors.Is(err, operator.ErrNotReady):
		b.set(notReady)
	default:
		b.set(silent)
	}
	// A node that answers calls is only busy. To send the rest elsewhere would have them done twice.
	if err != nil && context.Cause(probeCtx) == errSilent && b.replies.Load() == replies {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.abandon()
		b.calls, b.abandon = context.WithCancel(context.Background())
	}
}

// pool is the nodes of one role.
type pool struct {
	backends []*backend
	// If the proxy has a zone, near has those in it, and far the others.
	near, far []*backend
}

// pickAmong returns the less busy of two random ready nodes, or else the healthiest
// that is left. It returns nil once all have been tried.
func pickAmong(backends, tried []*backend) *backend {
	if len(backends) == 0 {
		return nil
	}
	var best *backend
	start, candidates := rand.N(len(backends)), 0
	for i := 0; i < len(backends) && candidates < 2; i++ {
		b := backends[(start+i)%len(backends)]
		if slices.Contains(tried, b) {
			continue
		}
		h := b.health.Load()
		if health(h) == ready {
			candidates++
		}
		if best == nil || h < best.health.Load() || h == best.health.Load() && b.inFlight.Load() < best.inFlight.Load() {
			best = b
		}
	}
	return best
}

// readyNode returns the node of that name if it is ready, and otherwise nil.
func (p *pool) readyNode(name string) *backend {
	for i := 0; name != "" && i < len(p.backends); i++ {
		if b := p.backends[i]; b.member.Name == name && health(b.health.Load()) == ready {
			return b
		}
	}
	return nil
}

func (p *pool) probeSome(ctx context.Context, round int, starved func(cluster.Member) bool) {
	rounds := (len(p.backends) + idleProbesPerRound - 1) / idleProbesPerRound
	for i, b := range p.backends {
		due := i%rounds == round%rounds || b.inFlight.Load() > 0 || health(b.health.Load()) != ready
		if due && b.probing.CompareAndSwap(false, true) {
			go b.probe(ctx, p.timeoutWith(b), starved)
		}
	}
}

// timeoutWith is how long a node may be silent before the calls that wait on it are given up.
func (p *pool) timeoutWith(b *backend) time.Duration {
	switch other := p.pick([]*backend{b}); {
	case other == nil || health(other.health.Load()) != ready:
		return abandonLastAfter
	case b.member.Role == cluster.Ingest:
		return abandonWritesAfter
	}
	return abandonAfter
}

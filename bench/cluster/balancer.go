package cluster

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// A node is probed only once a call to it fails or is slow. Regular probes from
// every generator to 1,500 nodes would be a load of their own.
const (
	suspectAfter = 500 * time.Millisecond
	probeTimeout = time.Second
	probeGap     = 250 * time.Millisecond
	// Batches wait for a silent node as long as the proxy's do. They would only come back to it through another.
	batchesWait = 8 * time.Second
)

// A balancer spreads calls over the nodes of one role, as a load balancer would.
type balancer struct {
	ctx      context.Context // ends the probes
	client   *http.Client
	tls      *tls.Config
	backends atomic.Pointer[[]*backend]
	// polls has every node probed all the time, as a load balancer before a few hosts would.
	polls  bool
	up     atomic.Int64
	lean   leanPools
	router affinity.Router
}

type backend struct {
	url           string
	lean          *leanPool
	down, probing atomic.Bool
	// heardAt is when it last answered a batch, in Unix nanoseconds.
	heardAt atomic.Int64

	mu      sync.Mutex
	calls   context.Context // ends when the node is found dead, to free the calls that wait on it
	abandon context.CancelFunc
}

func newBalancer(ctx context.Context, client *http.Client, config *tls.Config, nodes []Node, polls bool) *balancer {
	b := &balancer{ctx: ctx, client: client, tls: config, polls: polls}
	b.backends.Store(new([]*backend))
	b.add(nodes)
	return b
}

// add must not be called concurrently.
func (b *balancer) add(nodes []Node) {
	backends := slices.Clone(*b.backends.Load())
	for _, n := range nodes {
		be := &backend{url: n.HTTP, lean: b.lean.add(b.ctx, n.HTTP, b.tls)}
		be.calls, be.abandon = context.WithCancel(b.ctx)
		backends = append(backends, be)
		b.up.Add(1)
		if b.polls {
			go b.poll(be)
		}
	}
	b.backends.Store(&backends)
}

func (b *balancer) poll(be *backend) {
	for Sleep(b.ctx.Done(), time.Now().Add(probeGap)) {
		b.suspect(be)
	}
}

// pick returns a random live node other than avoid, or any node if there is none.
func (b *balancer) pick(avoid *backend) *backend {
	backends := *b.backends.Load()
	for range 8 {
		if be := backends[rand.IntN(len(backends))]; be != avoid && !be.down.Load() {
			return be
		}
	}
	for _, be := range backends {
		if !be.down.Load() {
			return be
		}
	}
	return backends[rand.IntN(len(backends))]
}

// hinted returns the live node that the cluster's hints would have the Go client call, or nil.
func (b *balancer) hinted(like affinity.Call) *backend {
	if b.router.Node(like) == "" {
		return nil
	}
	backends := *b.backends.Load()
	urls := make([]string, len(backends))
	for i, be := range backends {
		urls[i] = be.url
	}
	if i := slices.Index(urls, b.router.Pick(like, urls)); i >= 0 && !backends[i].down.Load() {
		return backends[i]
	}
	return nil
}

// try makes one call to a node, which ends early if the node is found dead.
func (b *balancer) try(ctx context.Context, be *backend, r *Request) (Reply, error) {
	if r.Slots != nil {
		r.Slots <- struct{}{}
		defer func() { <-r.Slots }()
	}
	defer time.AfterFunc(suspectAfter, func() { b.suspect(be) }).Stop()
	if r.Lean {
		reply, err := be.lean.exchange(ctx, be.url, r)
		if reply.Status == http.StatusOK || reply.Status == http.StatusTooManyRequests {
			be.heardAt.Store(time.Now().UnixNano())
		}
		return reply, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	be.mu.Lock()
	unhook := context.AfterFunc(be.calls, cancel)
	be.mu.Unlock()
	defer unhook()
	return exchange(ctx, b.client, be.url, r)
}

// suspect probes a node until it is ready, and keeps calls away from it meanwhile.
func (b *balancer) suspect(be *backend) {
	if be.probing.Swap(true) {
		return
	}
	defer be.probing.Store(false)
	for began := time.Now(); b.ctx.Err() == nil; {
		status := b.probe(be)
		if status == 0 && time.Since(time.Unix(0, be.heardAt.Load())) < probeTimeout {
			return // It is only busy.
		}
		if status == http.StatusOK {
			if be.down.Swap(false) {
				be.lean.client.CloseIdleConnections() // They may be to the node's last process.
				b.up.Add(1)
			}
			Sleep(b.ctx.Done(), time.Now().Add(probeGap))
			return
		}
		if !be.down.Swap(true) {
			b.up.Add(-1)
		}
		if status == 0 && b.up.Load() > 0 { // with nowhere else to go, waiting is best
			be.mu.Lock()
			be.abandon()
			be.calls, be.abandon = context.WithCancel(b.ctx)
			be.mu.Unlock()
			if time.Since(began) >= batchesWait {
				be.lean.abandon()
			}
		}
		Sleep(b.ctx.Done(), time.Now().Add(probeGap))
	}
}

// probe returns the status of /readyz, or 0 for no reply.
func (b *balancer) probe(be *backend) int {
	ctx, cancel := context.WithTimeout(b.ctx, probeTimeout)
	defer cancel()
	reply, _ := exchange(ctx, b.client, be.url, &Request{Method: http.MethodGet, Path: "/readyz"})
	return reply.Status
}

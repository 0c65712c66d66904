// Package proxy gives a cluster one address: it passes each call to a live
// node of the role that answers it.
package proxy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/rpc/traffic"
)

const (
	maxTries    = 4
	bufferBytes = 64 << 10
	// maxHeldBytes bounds the bodies that are kept for another try. No token has
	// been checked by then. Up to freeBytes cost less than their request, and don't count.
	maxHeldBytes = 32 << 20
	freeBytes    = 4 << 10
)

// Proxy is an http.Handler. Run Watch beside it.
type Proxy struct {
	pools     atomic.Pointer[map[cluster.Role]*pool]
	nodes     *operator.Nodes
	transport *http.Transport
	reverse   *httputil.ReverseProxy
	held      *semaphore.Weighted
	tokens    tokens
	router    affinity.Router
	scraper   *clusterMetrics
	metrics   http.Handler
	starved   func(cluster.Member) bool
	// sender marks the cluster's own notifications.
	sender string
	// adminHashes are those of the admin tokens.
	adminHashes []string
	// host and stopping are set in a host's proxy.
	host     string
	stopping func() bool
}

// New returns a proxy to the ingest and query nodes among members. It calls
// them over TLS if config is set. Its /metrics are those of the scraped nodes.
func New(members, scraped []cluster.Member, config *tls.Config, log *slog.Logger) *Proxy {
	nodes := operator.NewNodes(config)
	p := &Proxy{
		nodes: nodes,
		held:  semaphore.NewWeighted(maxHeldBytes),
		transport: &http.Transport{
			DialContext:         httpserver.TimeDials((&net.Dialer{Timeout: 2 * time.Second}).DialContext, config != nil),
			DisableCompression:  true,
			TLSClientConfig:     config,
			TLSHandshakeTimeout: abandonLastAfter,
			MaxIdleConns:        4096,
			MaxIdleConnsPerHost: 1024,
			// Below the nodes' own, so that a call is never sent just as the node hangs up.
			IdleConnTimeout: httpserver.IdleTimeout / 2,
		},
	}
	p.pools.Store(new(map[cluster.Role]*pool))
	p.SetMembers(members)
	p.scraper = &clusterMetrics{members: scraped, client: &http.Client{Transport: p.transport}, scheme: nodes.Scheme(), crossZone: traffic.NewMeter(p.farAddresses)}
	p.WaitingFor(func(cluster.Member) bool { return false })
	p.metrics = promhttp.HandlerFor(p.scraper, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	p.reverse = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			// ReverseProxy drops parameters that it can't parse. The node must see them, to refuse the call.
			r.Out.URL.Scheme, r.Out.URL.RawQuery = nodes.Scheme(), r.In.URL.RawQuery
		},
		Transport:    roundTripper(p.roundTrip),
		BufferPool:   &buffers{},
		ErrorLog:     slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ErrorHandler: api.WriteErrorFor,
	}
	return p
}

// SetMembers replaces the nodes to pass calls to. Calls to it must not overlap.
func (p *Proxy) SetMembers(members []cluster.Member) {
	known := map[cluster.Member]*backend{}
	for _, pool := range *p.pools.Load() {
		for _, b := range pool.backends {
			known[b.member] = b
		}
	}
	pools := map[cluster.Role]*pool{cluster.Ingest: {}, cluster.Query: {}}
	zone := cluster.ZonesOf(members)[p.host]
	for _, m := range members {
		isNear := zone != "" && m.Zone == zone
		m.Zone = "" // it is the same node in any zone
		pool, b := pools[m.Role], known[m]
		if pool == nil {
			continue
		}
		if b == nil {
			b = newBackend(m, p.nodes)
			if len(known) > 0 {
				b.set(notReady) // until it has been probed
			}
		}
		pool.backends = append(pool.backends, b)
		if isNear {
			pool.near = append(pool.near, b)
		} else if zone != "" {
			pool.far = append(pool.far, b)
		}
	}
	p.pools.Store(&pools)
}

func (p *Proxy) pool(role cluster.Role) *pool { return (*p.pools.Load())[role] }

// On has p fail /readyz while its own host is stopping or slow, though other hosts' nodes could answer. It returns p.
func (p *Proxy) On(host string, stopping func() bool) *Proxy {
	p.host, p.stopping = host, stopping
	return p
}

func (p *Proxy) checkHost() error {
	if p.host == "" {
		return nil
	}
	if p.stopping() {
		return httpserver.ErrStopping
	}
	for _, pool := range *p.pools.Load() {
		if slices.ContainsFunc(pool.backends, func(b *backend) bool { return b.member.Host == p.host && b.slow.Load() }) {
			return apierr.New(apierr.Unavailable, "this host is slow, and others do its work")
		}
	}
	return nil
}

// Of has p pass calls, and so tokens, only to listeners that are the cluster's nodes. Probes connect in
// the same way, so that a node which calls cannot use never looks ready. It returns p.
func (p *Proxy) Of(file *cluster.File) *Proxy {
	p.transport.DialContext = httpserver.TimeDials(p.metered(httpserver.DialNodes(file)), p.transport.TLSClientConfig != nil)
	p.nodes.Of(file)
	p.sender, p.adminHashes = notify.SenderOf(file.ID), file.AdminHashes()
	return p
}

// WaitingFor has p wait longer for a silent node while starved says that it is only short of processors. It returns p.
func (p *Proxy) WaitingFor(starved func(cluster.Member) bool) *Proxy {
	p.starved, p.scraper.starved = starved, starved
	return p
}

// ServeHTTP answers /metrics and /readyz for the whole cluster, and passes all else on.
func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if p.sender != "" && r.Header.Get(notify.SenderHeader) == p.sender {
		api.WriteError(w, apierr.New(apierr.Forbidden, "this is one of the cluster's own ports: an alert rule may not notify it"))
		return
	}
	if p.tokens.wereAccepted(r) {
		httpserver.Authenticated(r.Context())
	}
	if r.Method == http.MethodGet && r.URL.Path == "/metrics" {
		if err := p.checkScraper(r); err != nil {
			api.WriteError(w, err)
			return
		}
		if r.Header.Get(deadlineHeader) != "" {
			p.scraper.hurried.Add(1)
			defer p.scraper.hurried.Add(-1)
		}
		p.metrics.ServeHTTP(w, r)
		return
	}
	if r.URL.Path == "/readyz" {
		if err := p.checkHost(); err != nil {
			api.WriteError(w, err)
			return
		}
		// A query node answers for reads below. Writes must be possible too.
		err := p.checkWrites(r.Context())
		if err != nil {
			api.WriteError(w, apierr.New(apierr.Unavailable, "no ingest node is ready: %v", err))
			return
		}
	}
	p.reverse.ServeHTTP(w, r)
}

// checkWrites asks the healthiest ingest node whether it is ready, and then another, since that one may just have begun to stop.
func (p *Proxy) checkWrites(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, abandonAfter)
	defer cancel()
	for tried := []*backend(nil); len(tried) < 2; {
		b := p.pool(cluster.Ingest).pick(tried)
		if b == nil {
			break
		}
		tried, err = append(tried, b), b.nodes.Probe(ctx, b.member)
		if err == nil {
			break
		}
	}
	return err
}

// Watch finds dead, paused and recovered nodes until ctx ends.
func (p *Proxy) Watch(ctx context.Context) {
	defer p.transport.CloseIdleConnections()
	for round := 0; ; round++ {
		for _, pool := range *p.pools.Load() {
			pool.probeSome(ctx, round, p.starved)
		}
		if !beat.Sleep(ctx, probeEvery) {
			return
		}
	}
}

// roundTrip tries nodes until one answers. A read can always go again. A write
// goes again only if it never reached a node: otherwise a second node's 4xx
// would tell the client that nothing had changed when something may have. So does
// a read whose body there is no room to keep, since refusing it would let
// strangers shut tenants out.
func (p *Proxy) roundTrip(r *http.Request) (*http.Response, error) {
	role := api.RoleFor(r)
	body, cost := r.Body, holdingCost(r)
	repeatable := role == cluster.Query && p.held.TryAcquire(cost)
	var held []byte
	if repeatable {
		defer p.held.Release(cost)
	}
	if repeatable && body != nil {
		var err error
		held, err = api.ReadSmall(body)
		if err != nil {
			return nil, err
		}
	}
	var tried []*backend
	err := errors.New("there is none")
	like := affinity.CallOf(r.Header.Get("Authorization"), r.URL.Path, r.Header)
	steers := r.ContentLength <= affinity.MaxBodyBytes
	for range maxTries {
		b := p.pool(role).pick(tried)
		if steers && len(tried) == 0 {
			b = cmp.Or(p.pool(role).readyNode(p.router.Node(like)), b)
		}
		if b == nil {
			break
		}
		tried = append(tried, b)
		try := r.WithContext(r.Context())
		url := *r.URL
		try.URL, url.Host = &url, b.member.HTTP
		if role == cluster.Ingest {
			try.Header = r.Header.Clone() // the last try may still be reading it
			try = httpserver.TellArrival(try, isLoopback(url.Hostname()))
		}
		switch {
		case held != nil:
			try.Body = io.NopCloser(bytes.NewReader(held))
		case body != nil:
			try.Body = io.NopCloser(body) // a failed dial must not close it
		}
		var reply *http.Response
		reply, err = b.send(p.transport, try)
		if err == nil && (len(reply.Trailer) > 0 || role == cluster.Ingest && reply.StatusCode >= http.StatusBadRequest) {
			err = readWhole(reply)
		}
		if err == nil && r.URL.Path == "/readyz" && reply.Header.Get(httpserver.CordonHeader) != "" && len(tried) == 1 && p.pool(role).pick(tried) != nil {
			reply.Body.Close()
			continue
		}
		if err == nil {
			if steers {
				p.router.Learn(like, reply.Header)
			}
			reply.Header.Del(affinity.Header)
			reply.Header.Del(httpserver.CordonHeader)
			p.tokens.learn(r, reply)
			return reply, nil
		}
		p.router.Learn(like, nil)
		if r.Context().Err() != nil || !repeatable && !neverConnected(err) {
			break
		}
	}
	return nil, apierr.New(apierr.Unavailable, "no %s node answered: %v", role, err)
}

// readWhole takes in the whole of a refusal or of a gRPC reply, which are small. The second has its status last.
// Once a reply is
// being passed on, the request's body is cut off. If the node has refused the call before reading all of
// that, the connection to it would then close ahead of the status, and clients do not retry such a failure.
func readWhole(reply *http.Response) error {
	defer reply.Body.Close()
	message, err := api.ReadSmall(reply.Body)
	reply.Body = io.NopCloser(bytes.NewReader(message))
	return err
}

func holdingCost(r *http.Request) int64 {
	if r.ContentLength < 0 {
		return api.MaxSmallBytes
	}
	return max(min(r.ContentLength, api.MaxSmallBytes)-freeBytes, 0)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func neverConnected(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// buffers is an httputil.BufferPool.
type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte {
	if buf, ok := b.pool.Get().(*[bufferBytes]byte); ok {
		return buf[:]
	}
	return make([]byte, bufferBytes)
}

func (b *buffers) Put(buf []byte) { b.pool.Put((*[bufferBytes]byte)(buf)) }

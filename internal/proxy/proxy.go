// Package proxy gives a cluster one address: it passes each call to a live
// node of the role that answers it.
package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/fault"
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
	pools     map[cluster.Role]*pool
	transport *http.Transport
	reverse   *httputil.ReverseProxy
	held      *semaphore.Weighted
}

// New returns a proxy to the ingest and query nodes among members. It calls
// them over TLS if config is set.
func New(members []cluster.Member, config *tls.Config, log *slog.Logger) *Proxy {
	nodes := api.NewNodes(config)
	p := &Proxy{
		pools: map[cluster.Role]*pool{cluster.Ingest: {}, cluster.Query: {}},
		held:  semaphore.NewWeighted(maxHeldBytes),
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
			DisableCompression:  true,
			TLSClientConfig:     config,
			TLSHandshakeTimeout: abandonLastAfter,
			MaxIdleConns:        4096,
			MaxIdleConnsPerHost: 1024,
			// Below the nodes' own, so that a call is never sent just as the node hangs up.
			IdleConnTimeout: api.IdleTimeout / 2,
		},
	}
	for _, m := range members {
		if pool := p.pools[m.Role]; pool != nil {
			pool.backends = append(pool.backends, newBackend(m, nodes))
		}
	}
	p.reverse = &httputil.ReverseProxy{
		Rewrite:    func(r *httputil.ProxyRequest) { r.Out.URL.Scheme = nodes.Scheme() },
		Transport:  roundTripper(p.roundTrip),
		BufferPool: &buffers{},
		ErrorLog:   slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			api.WriteError(w, err)
		},
	}
	return p
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) { p.reverse.ServeHTTP(w, r) }

// Watch finds dead, paused and recovered nodes until ctx ends.
func (p *Proxy) Watch(ctx context.Context) {
	defer p.transport.CloseIdleConnections()
	for round := 0; ; round++ {
		for _, pool := range p.pools {
			pool.probeSome(ctx, round)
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
		if held, err = api.ReadSmall(body); err != nil {
			return nil, err
		}
	}
	var tried []*backend
	err := errors.New("there is none")
	for range maxTries {
		b := p.pools[role].pick(tried)
		if b == nil {
			break
		}
		tried = append(tried, b)
		try := r.WithContext(r.Context())
		url := *r.URL
		try.URL, url.Host = &url, b.member.HTTP
		switch {
		case held != nil:
			try.Body = io.NopCloser(bytes.NewReader(held))
		case body != nil:
			try.Body = io.NopCloser(body) // a failed dial must not close it
		}
		var reply *http.Response
		if reply, err = b.send(p.transport, try); err == nil {
			return reply, nil
		}
		if r.Context().Err() != nil || !repeatable && !neverConnected(err) {
			break
		}
	}
	return nil, fault.New(fault.Unavailable, "no %s node answered: %v", role, err)
}

func holdingCost(r *http.Request) int64 {
	if r.ContentLength < 0 {
		return api.MaxSmallBytes
	}
	return max(min(r.ContentLength, api.MaxSmallBytes)-freeBytes, 0)
}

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

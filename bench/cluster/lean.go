package cluster

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
)

// leanHeaders are those that the reply to a lean request keeps.
var leanHeaders = []string{affinity.Header, "Retry-After", "Shardlog-Shard", "Shardlog-Position"}

// A leanPool sends lean requests to one node. It uses fasthttp, which reads and writes in the caller's
// goroutine, where net/http wakes two more for each request (journal/benchmark.md).
type leanPool struct {
	ctx    context.Context // ends all dialling
	client fasthttp.HostClient
	all    *leanPools

	// fasthttp can't cancel a call, so calls are ended by closing their connections.
	mu   sync.Mutex
	open map[*leanConn]struct{}
}

type leanConn struct {
	net.Conn
	pool *leanPool
}

// leanPools keeps the connections of all of a balancer's pools within the limit on open files.
type leanPools struct {
	open atomic.Int64
	mu   sync.Mutex
	each []*leanPool
}

// MaxLeanTries is how many lean tries may be in flight, by the limit on open files. The rest is left for idle connections and other calls.
func MaxLeanTries() int { return maxFiles() / 4 * 3 }

var maxFiles = sync.OnceValue(func() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only on bad arguments
	return int(min(files.Cur, math.MaxInt32))
})

// makeRoom closes idle connections if files are short. They pile up when one node after another is slow.
func (all *leanPools) makeRoom() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.each {
		if all.open.Load() >= int64(maxFiles()/8*7) {
			p.client.CloseIdleConnections()
		}
	}
}

func (all *leanPools) add(ctx context.Context, url string, config *tls.Config) *leanPool {
	scheme, rest, _ := strings.Cut(url, "://")
	address, _, _ := strings.Cut(rest, "/")
	p := &leanPool{ctx: ctx, all: all, open: map[*leanConn]struct{}{}}
	p.client = fasthttp.HostClient{
		Addr: address, IsTLS: scheme == "https", TLSConfig: config, Dial: p.dial,
		MaxConns: math.MaxInt, MaxIdleConnDuration: 10 * time.Second, WriteBufferSize: writeBufferBytes,
		NoDefaultUserAgentHeader: true, DisablePathNormalizing: true,
		MaxIdemponentCallAttempts: 1, // a retry inside fasthttp would hide a try of unknown outcome
	}
	context.AfterFunc(ctx, p.abandon)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.each = append(all.each, p)
	return p
}

func (p *leanPool) dial(address string) (net.Conn, error) {
	p.all.makeRoom()
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(p.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &leanConn{conn, p}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open[c] = struct{}{}
	p.all.open.Add(1)
	return c, nil
}

func (c *leanConn) Close() error {
	c.pool.mu.Lock()
	if _, open := c.pool.open[c]; open {
		delete(c.pool.open, c)
		c.pool.all.open.Add(-1)
	}
	c.pool.mu.Unlock()
	return c.Conn.Close()
}

// abandon ends the calls that wait for the node.
func (p *leanPool) abandon() {
	p.client.CloseIdleConnections()
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.open {
		c.Conn.Close()
	}
}

// exchange makes one try, which ends at ctx's deadline but not if ctx is cancelled.
func (p *leanPool) exchange(ctx context.Context, url string, r *Request) (Reply, error) {
	req, resp := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(req)
	defer fasthttp.ReleaseResponse(resp)
	req.Header.SetMethod(r.Method)
	req.SetRequestURI(url + r.Path)
	r.setHeaders(req.Header.Set)
	req.SetBodyRaw(r.Body)
	if deadline, ok := ctx.Deadline(); ok {
		req.SetTimeout(max(time.Until(deadline), 1))
	}
	if err := p.client.Do(req, resp); err != nil {
		p.client.CloseIdleConnections() // fasthttp does not notice when a node closes those.
		return Reply{}, err
	}
	header := http.Header{}
	for _, name := range leanHeaders {
		if value := resp.Header.Peek(name); len(value) > 0 {
			header[name] = []string{string(value)}
		}
	}
	return replyOf(resp.StatusCode(), header, slices.Clone(resp.Body()))
}

package proxy

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// C3. The wait here is that of an earlier proxy. A stall of its own dates a request in the same way: see package api.
func TestAProxyPassesOnHowLongARequestHasWaited(t *testing.T) {
	url := front(t, false, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		earliest, _ := clock.ArrivalOf(r.Context()).Between()
		fmt.Fprint(w, int(clock.Age(earliest).Hours()), r.Header.Get("Shardlog-Arrived") != "")
	})))
	r, _ := http.NewRequest(http.MethodPost, url+writePath, strings.NewReader("{}"))
	r.Header.Set("Shardlog-Waited", "7200000")
	reply, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if got, _ := io.ReadAll(reply.Body); string(got) != "2 true" {
		t.Errorf("the node has %s for the request's hours, and whether the proxy has dated it", got)
	}
}

// pipes is a listener for virtual time.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func servePipes(t *testing.T, h http.Handler, config *tls.Config) *pipes {
	l, server := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}, httpserver.New(h, 0, nil, quiet)
	go server.Serve(httpserver.NewListener(l, config))
	t.Cleanup(func() { server.Close() })
	return l
}

func (l *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipes) Close() error   { l.once.Do(func() { close(l.closed) }); return nil }
func (l *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.conns <- far
	return near, nil
}

// pausingConn stands still before its next write, for as long as it is told.
type pausingConn struct {
	net.Conn
	pause *atomic.Int64
}

func (c pausingConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.pause.Swap(0)))
	return c.Conn.Write(p)
}

// CP1. The proxy is paused when it has dated a request, and has not yet sent it to a node on another machine.
func TestARequestKeepsItsDateThroughAPauseOfTheProxy(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	trusting := &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	for name, configs := range map[string][2]*tls.Config{"plain": {}, "TLS": {certified.TLS, trusting}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := servePipes(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					earliest, _ := clock.ArrivalOf(r.Context()).Between()
					fmt.Fprint(w, clock.Age(earliest))
				}), configs[0])
				var beforeAccept, afterAccept, beforeWrite, dials atomic.Int64
				p := New([]cluster.Member{{Role: cluster.Ingest, HTTP: "example.com:1"}}, nil, configs[1], quiet)
				p.transport.DialContext = httpserver.TimeDials(func(ctx context.Context, network, address string) (net.Conn, error) {
					dials.Add(1)
					time.Sleep(time.Duration(beforeAccept.Swap(0)))
					conn, err := node.dial(ctx, network, address)
					time.Sleep(time.Duration(afterAccept.Swap(0)))
					return pausingConn{conn, &beforeWrite}, err
				}, configs[1] != nil)
				defer p.transport.CloseIdleConnections()
				client := http.Client{Transport: &http.Transport{DialContext: servePipes(t, p, nil).dial, DisableKeepAlives: true}}
				expectAge := func(when string, want time.Duration) {
					t.Helper()
					r, _ := http.NewRequest(http.MethodDelete, "http://front/v1/datasets/d", nil)
					reply, err := client.Do(r)
					if err != nil {
						t.Fatal(err)
					}
					defer reply.Body.Close()
					if got, _ := io.ReadAll(reply.Body); string(got) != want.String() {
						t.Errorf("%s: the node takes the request's age to be %s, and it is %v", when, got, want)
					}
				}
				const pause = 3 * time.Second
				beforeAccept.Store(int64(pause))
				expectAge("paused in the dial", pause)
				afterAccept.Store(int64(pause))
				expectAge("paused in the handshake", 2*pause) // the handshake counts too, which is on the safe side
				expectAge("after a slow handshake", 0)
				time.Sleep(pause)
				expectAge("on an open connection", 0)
				beforeWrite.Store(int64(pause))
				expectAge("paused before the write", pause)
				for range 11 * 60 {
					time.Sleep(time.Second)
					expectAge("later", 0)
				}
				if got := dials.Load(); got != 4 {
					t.Errorf("%d dials, where two slow connections and an old one were to be replaced", got)
				}
			})
		})
	}
}

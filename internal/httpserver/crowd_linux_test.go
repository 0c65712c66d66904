package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// LIM2: a node worked through the queries that a load balancer had dropped, so its probes stayed late, and more were dropped.
func TestRequestsThatWaitedInACrowdCostNoWorkIfSendersGiveUp(t *testing.T) {
	t.Run("they give up", func(t *testing.T) { serveCrowd(t, true, http.StatusTooManyRequests) })
	t.Run("they wait", func(t *testing.T) { serveCrowd(t, false, http.StatusOK) })
}

// serveCrowd expects a status for a query at the end of a long queue.
func serveCrowd(t *testing.T, sendersGiveUp bool, status int) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var read, served atomic.Int32
	server := New(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			return
		}
		read.Add(1)
		if RefuseLate(r.Context()) != nil {
			w.WriteHeader(http.StatusTooManyRequests)
		} else {
			served.Add(1)
		}
	}), 0, nil, slog.New(slog.DiscardHandler))
	defer server.Close()
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	send := func(path string) net.Conn {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		must(err)
		t.Cleanup(func() { conn.Close() })
		must(conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, post(path, "", "a"))
		must(err)
		return conn
	}
	expect := func(conn net.Conn, status int) {
		t.Helper()
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(err)
		if reply.StatusCode != status {
			t.Errorf("got %s, want %d", reply.Status, status)
		}
	}

	for range longQueue + 50 { // Some systems queue only 128.
		if conn := send("/query"); sendersGiveUp {
			conn.Close()
		}
	}
	waiting, probe := send("/query"), send("/readyz")
	time.Sleep(2 * longWait)
	go server.Serve(NewListener(tcp, nil))
	expect(probe, http.StatusOK)
	expect(waiting, status)
	if sendersGiveUp && (read.Load() != 1 || served.Load() != 0) {
		t.Errorf("%d queries were read and %d served, of which one had a sender", read.Load(), served.Load())
	}
	time.Sleep(longWait / 4) // The kernel dates bytes by its ticks.
	expect(send("/query"), http.StatusOK)
}

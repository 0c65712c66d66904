package httpserver

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

type coalescerSpy struct{ on atomic.Bool }

func (s *coalescerSpy) OnHangUp(func()) {}

func (s *coalescerSpy) SetCoalescing(on bool) { s.on.Store(on) }

type spiedListener struct {
	net.Listener
	spy *coalescerSpy
}

func (l spiedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		conn.(*headerConn).dated.coalescing = &coalescing{conn: l.spy}
	}
	return conn, err
}

func TestOnlyTheRequestAfterASendersOwnLingeringBatchMayWait(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	spy, mayHaveWaited := new(coalescerSpy), make(chan bool, 1)
	server := New(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mayHaveWaited <- spy.on.Load()
		body := r.Body.(*Body)
		body.src = io.NopCloser(io.TeeReader(body.src, refuseIfOn{spy}))
		kind, err := io.ReadAll(body)
		if err != nil {
			t.Error("a read of the body could have waited")
		}
		if string(kind) != "no batch" {
			w.(*exchange).NoteLinger(string(kind) != "prompt")
		}
	}), 0, nil, slog.New(slog.DiscardHandler))
	go server.Serve(spiedListener{NewListener(tcp, nil), spy})
	defer server.Close()
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()
	last := ""
	for _, kind := range []string{"lingers", "lingers", "prompt", "lingers", "no batch", "lingers", "by proxy", "prompt"} {
		r, _ := http.NewRequest(http.MethodPost, "http://"+tcp.Addr().String(), strings.NewReader(kind))
		if kind == "by proxy" {
			r.Header.Set(waitedHeader, "0")
		}
		reply, err := client.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		if got := <-mayHaveWaited; got != (last == "lingers") {
			t.Errorf("after %q, coalescing was %v", last, got)
		}
		last = kind
	}
}

type refuseIfOn struct{ spy *coalescerSpy }

func (r refuseIfOn) Write(p []byte) (int, error) {
	if r.spy.on.Load() {
		return 0, io.ErrNoProgress
	}
	return len(p), nil
}

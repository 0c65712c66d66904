package proxy

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

var quiet = slog.New(slog.DiscardHandler)

func serve(t testing.TB, h http.Handler) string {
	s := httptest.NewUnstartedServer(nil)
	s.Config = httpserver.New(h, 0, nil, quiet)
	s.Start()
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

// front returns the URL of a proxy whose every backend has both roles.
func front(t testing.TB, watch bool, addrs ...string) string {
	var members []cluster.Member
	for _, addr := range addrs {
		members = append(members, cluster.Member{Role: cluster.Ingest, HTTP: addr}, cluster.Member{Role: cluster.Query, HTTP: addr})
	}
	p := New(members, members, nil, quiet)
	if watch {
		go p.Watch(t.Context())
	}
	return "http://" + serve(t, p)
}

func post(t testing.TB, url string, body []byte) (int, string) {
	resp, err := http.Post(url, "text/plain", bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp.StatusCode, string(reply)
}

var echo = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Write(body)
})

const writePath = "/v1/datasets/d/events"

func TestWritesPassOverADeadNode(t *testing.T) {
	url, body := front(t, false, "127.0.0.1:1", serve(t, echo)), strings.Repeat("event\n", 100_000)
	for range 30 {
		if status, reply := post(t, url+writePath, []byte(body)); status != 200 || reply != body {
			t.Fatalf("got %d and %d bytes", status, len(reply))
		}
	}
}

func TestOnlyReadsAreResentAfterALostReply(t *testing.T) {
	var calls atomic.Int32
	h := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		echo(w, r)
	})
	url := front(t, false, serve(t, h), serve(t, h))
	if status, _ := post(t, url+writePath, []byte("x")); status != 503 || calls.Load() != 1 {
		t.Errorf("a write got %d after %d tries", status, calls.Load())
	}
	calls.Store(0)
	if status, reply := post(t, url+"/v1/query", []byte("x")); status != 200 || reply != "x" {
		t.Errorf("a read got %d %q", status, reply)
	}
}

func TestStrangersCannotFillMemoryOrShutOthersOut(t *testing.T) {
	const strangers, mayBeHeld = 100, maxHeldBytes / api.MaxSmallBytes
	var refused atomic.Int32
	url := front(t, false, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Type") != "stranger" {
			echo(w, r)
			return
		}
		refused.Add(1)
		w.WriteHeader(http.StatusUnauthorized)
	})))
	for range strangers {
		body, unfinished := io.Pipe()
		defer unfinished.Close()
		go func() {
			if resp, err := http.Post(url+"/v1/query", "stranger", body); err == nil {
				resp.Body.Close()
			}
		}()
		unfinished.Write(make([]byte, 2*bufferBytes))
	}
	for end := time.Now().Add(10 * time.Second); refused.Load() < strangers-mayBeHeld; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%d unfinished bodies are being held", strangers-refused.Load())
		}
	}
	long := strings.Repeat("x", 10*freeBytes)
	if status, reply := post(t, url+"/v1/query", []byte(long)); status != 200 || reply != long {
		t.Errorf("a tenant got %d and %d bytes", status, len(reply))
	}
}

func TestReadsLeaveAPausedNode(t *testing.T) {
	var stuck atomic.Int32
	paused := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/query" {
			stuck.Add(1)
		}
		<-t.Context().Done()
	}))
	url := front(t, true, paused, serve(t, echo))
	for range 100 {
		if status, reply := post(t, url+"/v1/query", []byte("x")); status != 200 || reply != "x" {
			t.Fatalf("got %d %q", status, reply)
		}
	}
	if stuck.Load() > 1 {
		t.Errorf("%d reads went to the paused node", stuck.Load())
	}
}

func TestEarlyRefusalReachesAClientThatIsStillSending(t *testing.T) {
	url := front(t, false, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "0")
		w.WriteHeader(413)
	})))
	for _, size := range []int{10, 200 << 10, 20 << 20} {
		for range 5 {
			if status, reply := post(t, url+writePath, make([]byte, size)); status != 413 {
				t.Fatalf("%d bytes: got %d %s", size, status, reply)
			}
		}
	}
}

// A node that refuses a call sends its reply's header, drains the body, and only then ends the reply.
func TestARefusalIsPassedOnWholeOrAsOneThatIsRetried(t *testing.T) {
	for name, begin := range map[string]func(w http.ResponseWriter){
		"gRPC": func(w http.ResponseWriter) { w.Header().Set("Trailer", "Grpc-Status") },
		"HTTP": func(w http.ResponseWriter) { w.WriteHeader(http.StatusTooManyRequests) },
	} {
		url := front(t, false, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			begin(w)
			_, _ = io.WriteString(w, "the start")
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		})))
		if status, reply := post(t, url+"/v1/logs", []byte("{}")); status != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d %s", name, status, reply)
		}
	}
}

// Shippers drop a request after a 408, which is what the native API says of a body that breaks off.
func TestABrokenBodyGetsAStatusThatShippersRetry(t *testing.T) {
	url := front(t, false, serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			panic(http.ErrAbortHandler)
		}
	})))
	for _, path := range []string{"/v1/logs", "/v1/traces", "/_bulk", "/d/_bulk", "/loki/api/v1/push"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "POST "+path+" HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\nnot a chunk\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || reply.StatusCode != http.StatusServiceUnavailable || reply.Header.Get("Retry-After") == "" {
			t.Errorf("%s: got %v, %v", path, reply, err)
		}
	}
}

// The difference between the two is what the proxy costs.
func BenchmarkBatch(b *testing.B) {
	sink := serve(b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
	body := make([]byte, 64<<10)
	for name, url := range map[string]string{"direct": "http://" + sink, "proxied": front(b, true, sink)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				post(b, url+writePath, body)
			}
		})
	}
}

func TestOnlyTheHostThatStopsIsNotReady(t *testing.T) {
	var leaving httpserver.LameDuck
	leaving.Begin()
	notReady := leaving.Wrap(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { api.WriteError(w, httpserver.ErrStopping) }))
	var members []cluster.Member
	for host, addr := range map[string]string{"leaves": serve(t, notReady), "stays": serve(t, echo)} {
		members = append(members, cluster.Member{Role: cluster.Ingest, Host: host, HTTP: addr}, cluster.Member{Role: cluster.Query, Host: host, HTTP: addr})
	}
	for host, want := range map[string]int{"leaves": http.StatusServiceUnavailable, "stays": http.StatusOK} {
		for range 20 { // Each proxy has yet to hear that the nodes are stopping, and picks at random.
			reply := httptest.NewRecorder()
			New(members, nil, nil, quiet).On(host, func() bool { return host == "leaves" }).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			if reply.Code != want {
				t.Fatalf("the host that %s says %d %s", host, reply.Code, reply.Body)
			}
		}
	}
}

func TestCallsGoToNodesThatHaveJoined(t *testing.T) {
	p := New([]cluster.Member{{Role: cluster.Ingest, HTTP: serve(t, http.NotFoundHandler())}}, nil, nil, quiet)
	p.SetMembers([]cluster.Member{{Role: cluster.Ingest, HTTP: serve(t, echo)}})
	if status, reply := post(t, "http://"+serve(t, p)+writePath, []byte("x")); status != 200 || reply != "x" {
		t.Errorf("got %d %q", status, reply)
	}
}

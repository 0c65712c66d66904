package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// testDoor refuses every request for the path /refused. It takes those for /taken, and answers 202 once serve has returned.
type testDoor struct{ serve func(Call) }

func (testDoor) RefusalGap() time.Duration { return 0 }

func (testDoor) NotePaced() {}

func (testDoor) Refuse(h *fasthttp.RequestHeader) (Refusal, bool) {
	return Refusal{JSON: []byte("{}"), RetrySeconds: 7, Hint: &affinity.Hint{To: "a", From: "b", Parts: 1}}, string(h.RequestURI()) == "/refused"
}

func (d testDoor) Take(h *fasthttp.RequestHeader) func(Call) {
	if string(h.RequestURI()) != "/taken" {
		return nil
	}
	return func(c Call) {
		if d.serve != nil {
			d.serve(c)
		}
		c.Reply.WriteHeader(http.StatusAccepted)
		_, _ = c.Reply.Write(c.Body)
	}
}

// onePipe accepts one connection.
type onePipe chan net.Conn

func (l onePipe) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l onePipe) Close() error   { close(l); return nil }
func (l onePipe) Addr() net.Addr { return nil }

func post(path, header, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
}

func TestTheDoorTakesOnlyWholeRequestsAndKeepsRepliesInOrder(t *testing.T) {
	refused, served := post("/refused", "", "a"), post("/served", "", "a")
	taken := post("/taken", "", "body")
	disguised := post("/served", "", refused)
	for name, c := range map[string]struct {
		writes []string
		want   string
	}{
		"in turn":                     {[]string{refused, refused, served, refused}, "429 429 200 429"},
		"taken in turn":               {[]string{taken, refused, taken, served, taken}, "202 429 202 200 202"},
		"taken, but pipelined":        {[]string{taken + taken, taken}, "200 200 202"},
		"dated by a proxy":            {[]string{post("/taken", waitedHeader+": 5\r\n", "a"), post("/taken", arrivedHeader+": 5\r\n", "a")}, "200 200"},
		"in two pieces":               {[]string{refused[:30], refused[30:], refused}, "200 429"},
		"its body apart":              {[]string{refused[:len(refused)-1], "a", refused}, "200 429"},
		"pipelined":                   {[]string{refused + served, refused}, "200 200 429"},
		"a body that is a request":    {[]string{strings.TrimSuffix(disguised, refused), refused, refused}, "200 429"},
		"the same, after a pipeline":  {[]string{served + strings.TrimSuffix(disguised, refused), refused, refused}, "200 200 429"},
		"chunked":                     {[]string{"POST /refused HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"}, "200"},
		"the connection's last":       {[]string{post("/refused", "Connection: close\r\n", "a")}, "200"},
		"one that expects a go-ahead": {[]string{post("/refused", "Expect: 100-continue\r\n", "a")}, "100 200"},
	} {
		// A connection's first request reaches the handler, unless the node is overloaded.
		for door, first := range map[Door]string{&testDoor{}: "200 ", &overloadedDoor{}: "429 "} {
			simtime.Test(t, func(t *testing.T) {
				near, statuses := connectTo(t, door)
				for _, piece := range append([]string{refused}, c.writes...) {
					_, _ = io.WriteString(near, piece) // The statuses show a failure.
					time.Sleep(2 * coalesceFor)        // in which a paced refusal leaves
				}
				near.Close()
				if got := <-statuses; got != first+c.want {
					t.Errorf("%s: got %s, want %s", name, got, first+c.want)
				}
			})
		}
	}
}

// overloadedDoor is a testDoor that paces its refusals.
type overloadedDoor struct{ testDoor }

func (overloadedDoor) RefusalGap() time.Duration { return time.Microsecond }

// connectTo starts a server behind a door. It returns a connection to that, and the statuses of its replies once it has been closed.
func connectTo(t *testing.T, door Door) (net.Conn, <-chan string) {
	server := New(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }), 0, nil, slog.New(slog.DiscardHandler))
	SetDoor(server, door, new(LameDuck))
	near, far := net.Pipe()
	listener := make(onePipe, 1)
	listener <- far
	go server.Serve(NewListener(listener, nil))
	t.Cleanup(func() { server.Close() })
	statuses := make(chan string)
	go func() {
		var got []string
		defer func() { statuses <- strings.Join(got, " ") }()
		for replies := bufio.NewReader(near); ; {
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				return
			}
			body, _ := io.ReadAll(reply.Body)
			got = append(got, fmt.Sprint(reply.StatusCode))
			if reply.StatusCode == http.StatusAccepted && string(body) != "body" {
				t.Errorf("the door got the body %q", body)
			}
			if h := reply.Header; reply.StatusCode == http.StatusTooManyRequests && (string(body) != "{}" || h.Get("Retry-After") != "7" || h.Get(affinity.Header) != "a b 1") {
				t.Errorf("a refusal has %v and %q", h, body)
			}
		}
	}()
	return near, statuses
}

func TestAConnectionThatComesInAnOverloadHasTheUsualTimeouts(t *testing.T) {
	taken := post("/taken", "", "body")
	for name, c := range map[string]struct {
		writes      []string
		want        string
		closedAfter time.Duration
	}{
		"silent":              {nil, "", headerTimeout},
		"half a header":       {[]string{taken[:30]}, "", headerTimeout},
		"idle":                {[]string{taken}, "202", IdleTimeout},
		"half a later header": {[]string{taken, taken[:30]}, "202", headerTimeout},
	} {
		simtime.Test(t, func(t *testing.T) {
			began := time.Now()
			near, statuses := connectTo(t, overloadedDoor{})
			for _, piece := range c.writes {
				_, _ = io.WriteString(near, piece) // The statuses show a failure.
			}
			if got, took := <-statuses, time.Since(began); got != c.want || took != c.closedAfter {
				t.Errorf("%s: got %q, and it was closed after %v", name, got, took)
			}
		})
	}
}

func TestNewcomersWaitOnlyWhileRefusalsDo(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d, began := new(keptDoor), time.Now()
		var refusals sync.WaitGroup
		refuse := func(count int) {
			for range count {
				refusals.Go(func() { d.awaitTurn(time.Millisecond) })
			}
			synctest.Wait()
		}
		refuse(100)
		if d.newcomerGap() != 0 {
			t.Error("a burst of refusals holds newcomers back")
		}
		refuse(901)
		if d.newcomerGap() == 0 || !d.mayClose() || d.mayClose() {
			t.Error("newcomers are not paced while refusals wait")
		}
		refusals.Wait()
		if took := time.Since(began); took < time.Second || took > time.Second+coalesceFor {
			t.Errorf("the refusals took %v", took)
		}
	})
}

// doorRig is a server on a real socket, and a connection to it that has been served once.
type doorRig struct {
	*testing.T
	server   *http.Server
	listener *datingListener
	shut     func(context.Context)
	conn     net.Conn
	replies  *bufio.Reader
	// handled counts the requests that have reached the handler.
	handled atomic.Int64
}

func newDoorRig(t *testing.T, serve func(Call)) *doorRig {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &doorRig{T: t}
	r.server = New(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		r.handled.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
	}), 0, nil, slog.New(slog.DiscardHandler))
	r.shut = SetDoor(r.server, testDoor{serve}, new(LameDuck))
	listener, _, err := NewCoalescingListener(tcp.(*net.TCPListener), nil)
	if err != nil {
		t.Fatal(err)
	}
	r.listener = listener.(headerListener).Listener.(*datingListener)
	idle, track := make(chan struct{}, 1), r.server.ConnState
	r.server.ConnState = func(conn net.Conn, state http.ConnState) {
		track(conn, state)
		if state == http.StateIdle {
			select {
			case idle <- struct{}{}:
			default:
			}
		}
	}
	go r.server.Serve(listener)
	t.Cleanup(func() { r.server.Close() })
	for first := (*http.Response)(nil); first == nil || first.Close; first = r.reply() { // A real stall closes it.
		r.conn, err = net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		r.replies = bufio.NewReader(r.conn)
		r.send("/served")
	}
	t.Cleanup(func() { r.conn.Close() })
	<-idle // net/http goes on reading for a moment after its reply. A request that it begins to read so passes the door.
	return r
}

func (r *doorRig) send(path string) {
	if _, err := io.WriteString(r.conn, post(path, "", "a")); err != nil {
		r.Fatal(err)
	}
}

func (r *doorRig) reply() *http.Response {
	reply, err := http.ReadResponse(r.replies, nil)
	if err != nil {
		r.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply
}

func TestTheDoorDatesARequestFromBeforeAStallAndKeepsItsConnection(t *testing.T) {
	const stall = time.Hour
	ages := make(chan time.Duration, 2)
	var r *doorRig
	stalled := sync.OnceFunc(func() {
		r.listener.mu.Lock()
		defer r.listener.mu.Unlock()
		r.listener.pulsed = r.listener.pulsed.Add(-stall)
	})
	r = newDoorRig(t, func(c Call) {
		stalled()
		earliest, _ := clock.ArrivalOf(c.Context).Between()
		ages <- time.Since(earliest)
	})
	for _, isOld := range []bool{true, false} {
		r.send("/taken")
		reply := r.reply()
		if reply.StatusCode != http.StatusAccepted {
			t.Fatalf("the door did not take the request: %s", reply.Status)
		}
		if age := <-ages; reply.Close || (age >= stall) != isOld {
			t.Fatalf("the request was %v old, and its reply has %v", age, reply.Header)
		}
	}
}

func TestACallAtTheDoorEndsWhenItsSenderLeaves(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	began, ended := make(chan struct{}), make(chan struct{})
	r := newDoorRig(t, func(c Call) {
		close(began)
		<-c.Context.Done()
		close(ended)
	})
	r.send("/taken")
	<-began
	r.conn.Close()
	<-ended
}

func TestAServerThatStopsAnswersTheCallsAtItsDoor(t *testing.T) {
	began := make(chan struct{})
	r := newDoorRig(t, func(c Call) {
		close(began)
		time.Sleep(50 * time.Millisecond) // in which Shutdown would close the connection
	})
	r.send("/taken")
	<-began
	r.shut(t.Context())
	if err := r.server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	if reply := r.reply(); reply.StatusCode != http.StatusAccepted {
		t.Errorf("got %s", reply.Status)
	}
}

func TestTheDoorTakesALongerBatchOnlyIfAllOfItHasArrived(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	body := strings.Repeat(post("/served", "", "a"), 3*bufferBytes/50) // Whatever is left of it would get replies.
	taken, bodies := post("/taken", "", body), make(chan string, 1)
	var toRead atomic.Int64
	r := newDoorRig(t, func(c Call) {
		rest, _ := io.ReadAll(io.LimitReader(c.Rest, toRead.Load()))
		bodies <- string(c.Body) + string(rest)
	})
	// One write of this size is one packet.
	write := func(text string) {
		if _, err := io.WriteString(r.conn, text); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range []int{len(body), 0, 100, len(body)} {
		toRead.Store(int64(n))
		write(taken)
		if reply := r.reply(); reply.StatusCode != http.StatusAccepted {
			t.Fatalf("after the door had read %d more bytes: %s", n, reply.Status)
		}
		if got := <-bodies; !strings.HasPrefix(body, got) || len(got) < n {
			t.Fatalf("the door read %d more bytes, and has %q", n, got)
		}
	}
	handled := r.handled.Load()
	write(taken[:len(taken)-1])
	for r.handled.Load() == handled && len(bodies) == 0 {
		time.Sleep(time.Millisecond)
	}
	write(taken[len(taken)-1:])
	if reply := r.reply(); reply.StatusCode != http.StatusOK {
		t.Errorf("a request that had yet to arrive got %s", reply.Status)
	}
}

func TestABodysRestThatIsCutShortFails(t *testing.T) {
	if _, err := io.ReadAll(&Rest{io.LimitedReader{R: strings.NewReader("a"), N: 2}}); err != io.ErrUnexpectedEOF {
		t.Errorf("got %v", err)
	}
}

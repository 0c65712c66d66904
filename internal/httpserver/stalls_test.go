package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/clock"
)

// stallingPort answers each request with its age in hours.
type stallingPort struct {
	*datingListener
	t     *testing.T
	serve func()
}

func newStallingPort(t *testing.T) *stallingPort {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := NewListener(tcp, nil)
	server := New(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		earliest, _ := clock.ArrivalOf(r.Context()).Between()
		fmt.Fprint(w, int(clock.Age(earliest).Hours()))
	}), 0, nil, slog.New(slog.DiscardHandler))
	server.ReadHeaderTimeout = 0 // the test may be slow
	t.Cleanup(func() { server.Close(); listener.Close() })
	return &stallingPort{listener.(headerListener).Listener.(*datingListener), t, func() { go server.Serve(listener) }}
}

// stall has the process stand still for an hour, which ends now.
func (p *stallingPort) stall() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pulsed = time.Now().Add(-61 * time.Minute)
	// A real stall of this test's process may have ended the stretches that came before.
	p.current.ended.Store(new(p.pulsed))
	for c := range p.open {
		c.mu.Lock()
		c.since.ended.Store(new(p.pulsed))
		c.mu.Unlock()
	}
}

func (p *stallingPort) send(text string) net.Conn {
	conn, err := net.Dial("tcp", p.Addr().String())
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { conn.Close() })
	_, _ = io.WriteString(conn, text)
	return conn
}

func (p *stallingPort) hoursOn(conn net.Conn) string {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		p.t.Fatal(err)
	}
	defer reply.Body.Close()
	hours, _ := io.ReadAll(reply.Body)
	return string(hours)
}

func (p *stallingPort) await(what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatal("gave up waiting until " + what)
		}
	}
}

func (p *stallingPort) count(matches func(*datedConn) bool) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.open {
		c.mu.Lock()
		if matches(c) {
			n++
		}
		c.mu.Unlock()
	}
	return n
}

const wholeRequest = "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}"

// C5. The node gets to its queue only well after it has woken.
func TestWhatWaitedToBeAcceptedIsDatedBeforeTheStall(t *testing.T) {
	t.Parallel()
	p := newStallingPort(t)
	var waiting []net.Conn
	for range 50 {
		waiting = append(waiting, p.send(wholeRequest))
	}
	p.stall()
	p.drained.ended.Store(new(time.Now().Add(-61 * time.Minute)))
	time.Sleep(clock.UnnoticedStall + 2*pulseEvery)
	p.serve()
	for _, conn := range waiting {
		if hours := p.hoursOn(conn); hours != "1" {
			t.Fatalf("a request is %s hours old", hours)
		}
	}
	p.await("new requests are new", func() bool { return p.hoursOn(p.send(wholeRequest)) == "0" })
}

// S2.
func TestOnlyConnectionsWithARequestUnderWayStayOld(t *testing.T) {
	t.Parallel()
	p := newStallingPort(t)
	p.serve()
	idle, inHeader, inBody := p.send(""), p.send(wholeRequest[:10]), p.send(wholeRequest[:len(wholeRequest)-1])
	p.await("all is read", func() bool {
		return p.count(func(c *datedConn) bool { return c.waiting }) == 3 && p.count(func(c *datedConn) bool { return c.quiet }) == 1
	})
	p.stall()
	p.await("the idle one is cleared", func() bool {
		return p.count(func(c *datedConn) bool {
			ended := c.since.ended.Load()
			return ended == nil || time.Since(*ended) < time.Hour
		}) == 1
	})
	for conn, c := range map[net.Conn]struct{ rest, hours string }{idle: {wholeRequest, "0"}, inHeader: {wholeRequest[10:], "1"}, inBody: {"}", "1"}} {
		_, _ = io.WriteString(conn, c.rest)
		if hours := p.hoursOn(conn); hours != c.hours {
			t.Errorf("the request that ends %q is %s hours old", c.rest, hours)
		}
	}
}

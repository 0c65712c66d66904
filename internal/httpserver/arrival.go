package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/clock"
)

// A proxy tells a node how long a request may have waited before it was passed on. Anyone may
// send these headers, since they can only make the sender's own request older.
const (
	// waitedHeader is in milliseconds.
	waitedHeader = "Shardlog-Waited"
	// arrivedHeader is in Unix milliseconds, and only for a node with the proxy's own clock.
	// Unlike a wait, it stays true if the proxy is paused just as it sends the request.
	arrivedHeader = "Shardlog-Arrived"
	// sinceOpenHeader does that for a node on another machine, whose clock may differ. It is the milliseconds from a moment
	// at which the node had accepted this connection to the request's arrival, and negative if the request came first.
	// The node adds it to the time of its accept, so that it errs only towards an earlier date, by the time of the handshake.
	sinceOpenHeader = "Shardlog-Arrived-Since-Open"
)

const (
	// A connection is closed after its next write if its handshake took longer than slowHandshake, by which
	// all its requests would look too old, or if it is older than maxOpen, since the two clocks drift apart.
	slowHandshake = 250 * time.Millisecond
	maxOpen       = 10 * time.Minute
)

// timedConn is a proxy's connection to a node.
type timedConn struct {
	net.Conn
	dialedAt time.Time
	// heardAt is when the node was first known to have accepted it.
	heardAt atomic.Pointer[time.Time]
}

// TimeDials wraps a proxy's DialContext for TellArrival. Without TLS, dial must itself hear from the node, as DialNodes does.
func TimeDials(dial dialFunc, withTLS bool) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		c := &timedConn{Conn: conn, dialedAt: began}
		if !withTLS {
			c.heardAt.Store(new(time.Now()))
		}
		return c, nil
	}
}

func (c *timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.heardAt.Load() == nil {
		c.heardAt.Store(new(time.Now()))
	}
	return n, err
}

// TellArrival is for a proxy that dials with TimeDials. It returns out, which is about to
// be sent and whose headers it changes, dated as the request that it passes on.
func TellArrival(out *http.Request, sameMachine bool) *http.Request {
	x, ok := out.Context().Value(exchangeKey{}).(*exchange)
	if !ok {
		return out
	}
	earliest := x.earliest()
	out.Header.Set(waitedHeader, strconv.FormatInt(clock.Age(earliest).Milliseconds(), 10))
	out.Header.Del(arrivedHeader)
	out.Header.Del(sinceOpenHeader)
	if sameMachine {
		out.Header.Set(arrivedHeader, strconv.FormatInt(earliest.UnixMilli(), 10))
		return out
	}
	// The transport calls this before it writes the headers, and again if it goes on to another connection.
	gotConn := func(got httptrace.GotConnInfo) {
		conn := got.Conn
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		timed := conn.(*timedConn)
		heard := *timed.heardAt.Load()
		// In this order, a stall in between only makes the request older. Too great an age of the
		// connection would make it younger, so that is not by the wall clock, which may have been set forward.
		open := time.Since(heard)
		out.Header.Set(sinceOpenHeader, strconv.FormatInt((open-clock.Age(earliest)).Milliseconds(), 10))
		// If the wall clock says more, the machine may have slept, and all later requests would look too old by that.
		if open > maxOpen || heard.Sub(timed.dialedAt) > slowHandshake || clock.Age(heard)-open > slowHandshake {
			out.Header.Set("Connection", "close")
		}
	}
	return out.WithContext(httptrace.WithClientTrace(out.Context(), &httptrace.ClientTrace{GotConn: gotConn}))
}

// acceptedKey is for the time at which a request's connection was accepted.
type acceptedKey struct{}

func acceptedAt(r *http.Request) time.Time { return r.Context().Value(acceptedKey{}).(time.Time) }

// connectionsAgeIsInDoubt reports whether r is dated by the age of its connection, and the two clocks differ on that.
// If the wall clock was only set forward, every later request on it would look too old, so it must be closed.
func connectionsAgeIsInDoubt(r *http.Request) bool {
	return r.Header.Get(sinceOpenHeader) != "" && clock.Age(acceptedAt(r))-time.Since(acceptedAt(r)) > slowHandshake
}

// heldFor returns how long a proxy says that it has held a request.
func heldFor(r *http.Request) time.Duration {
	const longest = 24 * time.Hour
	held, _ := strconv.ParseInt(r.Header.Get(waitedHeader), 10, 64) // none if it is absent
	if arrived, err := strconv.ParseInt(r.Header.Get(arrivedHeader), 10, 64); err == nil && arrived > 0 {
		held = max(held, time.Now().UnixMilli()-arrived)
	}
	if sinceOpen, err := strconv.ParseInt(r.Header.Get(sinceOpenHeader), 10, 64); err == nil {
		// On this side too small an age would make the request younger, and the steady clock misses a sleep of the machine.
		held = max(held, clock.Age(acceptedAt(r)).Milliseconds()-sinceOpen)
	}
	return time.Duration(min(max(held, 0), longest.Milliseconds())) * time.Millisecond
}

// earliest returns the first moment at which the request can have arrived whole, as far as it has been read.
func (x *exchange) earliest() time.Time {
	earliest := x.began
	if x.body != nil {
		earliest = earliest.Add(x.body.uploadTime())
	}
	if stalled := x.conn.stalledAt(); stalled != nil && stalled.Before(earliest) {
		earliest = *stalled
	}
	return earliest.Add(-x.held)
}

// arrivedBetween is for clock.Arrival.
func (x *exchange) arrivedBetween() (earliest, latest time.Time) {
	latest = x.began
	if x.body != nil {
		latest = x.body.endedBy()
	}
	return x.earliest(), latest
}

// uploadTime is how long the node waited for the body. Little is allowed for a small
// one, whose wait may have been a proxy's pause.
func (b *Body) uploadTime() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(b.waited, time.Duration(b.bytes)*time.Second/minBytesPerSecond)
}

func (b *Body) endedBy() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wholeAt.IsZero() {
		return b.opened // the call does not need it
	}
	return b.wholeAt
}

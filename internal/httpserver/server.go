// Package httpserver is the socket side of every HTTP port. It bounds connections, times out slow clients,
// dates each request's arrival, and drains a server that is stopping. It knows no routes.
package httpserver

import (
	"bytes"
	"context"
	stdlog "log"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

// IdleTimeout is how long a connection may sit between requests.
const IdleTimeout = 3 * time.Minute

const (
	headerTimeout  = 10 * time.Second
	maxHeaderBytes = 32 << 10
	// A client may keep a node waiting for timeout in all, and earns that
	// back by sending at minBytesPerSecond. No fixed timeout would suit both a
	// 64 MiB body and a client that sends a byte now and then.
	timeout           = 15 * time.Second
	minBytesPerSecond = 8 << 10
	// Replies are written in pieces, each with its own deadline.
	WriteChunkBytes = 128 << 10
	// net/http discards this much of an unread body by itself.
	smallBodyBytes = 256 << 10
	drainTimeout   = 5 * time.Second
	maxDrainBytes  = 256 << 20
)

// New returns a server on which no client can hold a connection by being slow, nor open them without bound.
// memoryBytes is the process's budget, or zero if it has none.
//
// ceiling may be nil, and must not be in use yet. Tenants' requests are charged to it, and anonymous and
// idle connections are closed when those requests need the memory.
func New(h http.Handler, memoryBytes int64, ceiling *memory.Ceiling, log *slog.Logger) *http.Server {
	return newHTTPServer(h, connectionsBeside(ceiling, memoryBytes), log)
}

func connectionsBeside(ceiling *memory.Ceiling, memoryBytes int64) *connections {
	open := newConnections(ConnectionLimit(memoryBytes))
	if ceiling != nil {
		open.capacity = IngestConnections(memoryBytes)
		open.spareBytes = func() int64 { return memoryBytes - restingBytes - ceiling.InUse() }
		open.ceiling, ceiling.FreeCapacity = ceiling, open.freeCapacity
	}
	return open
}

func newHTTPServer(h http.Handler, open *connections, log *slog.Logger) *http.Server {
	var protocols http.Protocols // HTTP/2 is for gRPC
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols: &protocols,
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: timeout},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conn := r.Context().Value(connKey{}).(net.Conn)
			x := &exchange{ResponseWriter: w, control: http.NewResponseController(w), multiplexed: r.ProtoMajor > 1, began: time.Now(), held: heldFor(r)}
			var door *keptDoor
			if conn, ok := conn.(*headerConn); ok {
				door = conn.door
				conn.betweenRequests.Store(false) // It may have been read along with the last request.
			}
			var coalesce *coalescing
			if conn, ok := r.Context().Value(connKey{}).(*headerConn); ok && conn.dated != nil {
				x.conn = conn.dated
				x.conn.setQuiet(false)
				coalesce = x.conn.coalescing
				x.held += coalesce.delay()
			}
			x.key = r.Header.Get("Idempotency-Key")
			if x.multiplexed && headerFields(r.Header) > maxHeaderLines {
				_ = conn.Close() // as over HTTP/1, and with it the other streams
				return
			}
			if x.multiplexed && coalesce.lastLingered() {
				grow.Stack() // Each stream has a new goroutine, and this one probably has a batch to save.
			}
			start := func() {}
			if paced, ok := conn.(*headerConn); ok && x.multiplexed && r.ContentLength != 0 {
				start = paced.expectBody()
				defer start()
			}
			x.request = open.begin(conn)
			defer x.request.end()
			// This is also a copy, since net/http needs its own request's Body as it was.
			r = r.WithContext(x.within(r.Context()))
			// A load balancer's next probe would wait behind every newcomer, and it would then take the node for dead.
			if r.ProtoMajor == 1 && (r.URL.Path != "/readyz" && open.crowded() && door.mayClose() || connectionsAgeIsInDoubt(r)) {
				w.Header().Set("Connection", "close")
			}
			if r.ContentLength != 0 {
				x.body = &Body{src: r.Body, control: x.control, allowance: timeout, start: start, coalescing: coalesce, opened: x.began}
				x.bodyIsLarge = r.ContentLength < 0 || r.ContentLength >= smallBodyBytes
				r.Body = x.body
			}
			if old, ok := conn.(*headerConn); ok && !r.ProtoAtLeast(1, 1) {
				x.serveUnframed(h, r, old)
			} else {
				h.ServeHTTP(x, r)
			}
			x.finish()
			// A proxy's next request may be anyone's.
			coalesce.endRequest(x.lingered.Load() && r.Header[waitedHeader] == nil)
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(context.WithValue(ctx, acceptedKey{}, time.Now()), connKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if counted, ok := conn.(*headerConn); ok {
				counted.noteState(open, state)
				if state == http.StateNew && counted.door != nil && open.isFull() {
					counted.door.paceNewcomers()
				}
			}
			open.track(conn, state)
		},
		ReadHeaderTimeout: headerTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          stdlog.New(&complaints{log: log, rate: rate.Sometimes{Interval: time.Second}}, "", 0),
	}
}

// complaints is net/http's log. A stranger can cause a line with each connection, and choose
// much of its text. So that this can't fill a disk, one line a second gets through, cut short.
type complaints struct {
	log  *slog.Logger
	rate rate.Sometimes
}

const maxComplaintBytes = 2 << 10

func (c *complaints) Write(line []byte) (int, error) {
	c.rate.Do(func() { c.log.Warn(string(bytes.TrimSpace(line[:min(len(line), maxComplaintBytes)]))) })
	return len(line), nil
}

type (
	connKey     struct{}
	exchangeKey struct{}
)

package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	stdlog "log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/api/elastic"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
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
	writeChunkBytes = 128 << 10
	// net/http discards this much of an unread body by itself.
	smallBodyBytes = 256 << 10
	drainTimeout   = 5 * time.Second
	maxDrainBytes  = 256 << 20
)

// NewHTTPServer returns a server on which no client can hold a connection by being slow,
// nor open them without bound. memoryBytes is the process's budget, or zero if it has none.
func NewHTTPServer(h http.Handler, memoryBytes int64, log *slog.Logger) *http.Server {
	return newHTTPServer(h, newConnections(ConnectionLimit(memoryBytes)), log)
}

// NewHTTPServerBeside is NewHTTPServer for a node whose requests are charged to a ceiling,
// which must not be in use yet. Strangers' and idle connections give way to those, and the others are charged too.
func NewHTTPServerBeside(ceiling *memory.Ceiling, h http.Handler, memoryBytes int64, log *slog.Logger) *http.Server {
	return newHTTPServer(h, connectionsBeside(ceiling, memoryBytes), log)
}

func connectionsBeside(ceiling *memory.Ceiling, memoryBytes int64) *connections {
	open := newConnections(ConnectionLimit(memoryBytes))
	if ceiling != nil {
		open.spareBytes = func() int64 { return memoryBytes - restingBytes - ceiling.InUse() }
		open.ceiling, ceiling.FreeCapacity = ceiling, open.freeCapacity
	}
	return open
}

func newHTTPServer(h http.Handler, open *connections, log *slog.Logger) *http.Server {
	h = elastic.TellAnswered(h, peekBody)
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
			var coalesce *coalescing
			if conn, ok := r.Context().Value(connKey{}).(*headerConn); ok && conn.dated != nil {
				x.conn = conn.dated
				x.conn.setQuiet(false)
				coalesce = x.conn.coalescing
				x.held += coalesce.delay()
			}
			x.key = r.Header.Get("Idempotency-Key")
			arrival := clock.Arrival{Between: x.arrivedBetween, Key: x.key}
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
			r = r.WithContext(context.WithValue(ingest.WithSender(clock.WithArrival(r.Context(), arrival), x), exchangeKey{}, x))
			if r.ProtoMajor == 1 && (open.crowded() || connectionsAgeIsInDoubt(r)) {
				w.Header().Set("Connection", "close")
			}
			if r.ContentLength != 0 {
				x.body = &pacedBody{src: r.Body, control: x.control, allowance: timeout, start: start, coalescing: coalesce, opened: x.began}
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
			return context.WithValue(context.WithValue(elastic.WithConnection(ctx), acceptedKey{}, time.Now()), connKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if counted, ok := conn.(*headerConn); ok {
				counted.noteState(open, state)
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

// AuthenticatedHeader is in a node's reply if it accepted the request's token. A proxy learns from it.
const AuthenticatedHeader = "Shardlog-Authenticated"

// Authenticated says that a request has a valid token. Until then its connection may
// be closed to make room for others. It returns the reply's header, or nil if the
// request did not come through NewHTTPServer.
func Authenticated(r *http.Request) http.Header {
	x, ok := r.Context().Value(exchangeKey{}).(*exchange)
	if !ok {
		return nil
	}
	x.request.setAuthenticated(true)
	return x.Header()
}

func noteValidToken(r *http.Request) {
	if header := Authenticated(r); header != nil {
		header.Set(AuthenticatedHeader, "1")
	}
}

// countRequest counts a request against its tenant's share of the connections, or refuses it.
func countRequest(r *http.Request, tenant shard.TenantID) error {
	x, ok := r.Context().Value(exchangeKey{}).(*exchange)
	if ok && !x.request.setTenant(tenant) {
		return apierr.New(apierr.OverLimit, "the tenant has too many requests in progress on this node: send this one again shortly")
	}
	return nil
}

// ceilingOf returns the ceiling of the request's server, or nil.
func ceilingOf(r *http.Request) *memory.Ceiling {
	if x, ok := r.Context().Value(exchangeKey{}).(*exchange); ok {
		return x.request.of.ceiling
	}
	return nil
}

// exchange is one request's ResponseWriter. Setting a deadline fails only on a
// connection that is closed, which the next read or write reports.
type exchange struct {
	http.ResponseWriter
	control     *http.ResponseController
	request     *request
	body        *pacedBody
	bodyIsLarge bool
	multiplexed bool // so a request can end early without its connection
	status      int
	written     int64
	mustDrain   bool
	key         string // the request's Idempotency-Key
	hint        atomic.Pointer[affinity.Hint]
	lingered    atomic.Bool
	// These date the request: see arrival.go.
	conn  *datedConn
	began time.Time
	held  time.Duration
}

func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) WriteHeader(status int) {
	if status >= http.StatusOK {
		x.status = status
		if hint := x.hint.Load(); hint != nil && status < http.StatusBadRequest {
			x.Header().Set(affinity.Header, hint.String())
		}
		if x.conn.stalledAt() != nil {
			x.Header().Set("Connection", "close") // or its next request would be taken for old too
		}
		if x.multiplexed {
			x.request.beginReply()
			if x.body != nil {
				x.body.stop()
				_ = x.body.src.Close() // frees what was sent ahead, and drops the rest
				x.body.start()
			}
		}
		if x.body != nil && x.body.stop() != io.EOF && !x.multiplexed {
			_ = x.control.SetReadDeadline(time.Now().Add(drainTimeout))
			x.mustDrain = x.bodyIsLarge
			if x.mustDrain || x.body.failure() != nil {
				x.Header().Set("Connection", "close")
			}
		}
	}
	x.ResponseWriter.WriteHeader(status)
}

func (x *exchange) Write(p []byte) (written int, err error) {
	if x.status == 0 {
		x.WriteHeader(http.StatusOK)
	}
	for written < len(p) && err == nil {
		_ = x.control.SetWriteDeadline(time.Now().Add(timeout))
		var n int
		n, err = x.ResponseWriter.Write(p[written:min(written+writeChunkBytes, len(p))])
		written += n
	}
	x.written += int64(written)
	return written, err
}

// finish lets a client that was refused early send the rest of its body. Many
// read nothing until then, and would see a reset instead of the reason.
//
// Over HTTP/2 it sends what is left of the reply. Otherwise net/http would wait for the
// client to take that after the request has ended here, and nothing would count the wait.
func (x *exchange) finish() {
	if x.multiplexed {
		if x.status == 0 {
			x.WriteHeader(http.StatusOK)
		}
		_ = x.control.SetWriteDeadline(time.Now().Add(timeout))
		_ = x.control.Flush() // fails only if the client has left
		return
	}
	if x.body == nil || x.body.stop() == io.EOF {
		return
	}
	// Waiting for the rest is a courtesy, and no claim to the connection. The
	// rest of a small body is awaited by net/http, once this has returned.
	x.request.answered()
	if x.mustDrain && x.body.failure() == nil && x.control.Flush() == nil {
		_, _ = io.CopyN(io.Discard, x.body.src, maxDrainBytes) // the connection closes either way
	}
}

// pacedBody counts only the time spent waiting for the client, not the time
// that the node takes between reads.
type pacedBody struct {
	src       io.ReadCloser
	control   *http.ResponseController
	allowance time.Duration
	// start lets the connection be read on: see headerConn.
	start      func()
	coalescing *coalescing
	// account is set if the request is a tenant's.
	account *bodyAccount
	// reauthorize, if set, checks the token again. A sender could otherwise hold a
	// request open past a revocation, and only then choose what it asks for.
	reauthorize func() error
	opened      time.Time
	// peeked has been read, and is to be read again.
	peeked []byte

	// A proxy's transport reads from a goroutine of its own.
	mu  sync.Mutex
	end error
	// waited is the time that reads have taken for so many bytes, and wholeAt when the last one came.
	waited  time.Duration
	bytes   int64
	wholeAt time.Time
}

var errReplied = errors.New("the request was answered already")

// peekBody returns up to so many of a body's first bytes, and leaves them in it.
func peekBody(r *http.Request, most int64) []byte {
	b, ok := r.Body.(*pacedBody)
	if !ok {
		return nil
	}
	b.peeked, _ = io.ReadAll(io.LimitReader(b, most)) // end keeps the error
	return b.peeked
}

func (b *pacedBody) Read(p []byte) (int, error) {
	if len(b.peeked) > 0 {
		n := copy(p, b.peeked)
		b.peeked = b.peeked[n:]
		return n, nil
	}
	b.start()
	began := time.Now()
	b.mu.Lock()
	end := b.end
	if end == nil {
		_ = b.control.SetReadDeadline(began.Add(b.allowance))
	}
	b.mu.Unlock()
	if end != nil {
		return 0, end
	}
	b.coalescing.addBodyReads(1)
	n, err := b.src.Read(p)
	b.coalescing.addBodyReads(-1)
	b.allowance = min(timeout, b.allowance-time.Since(began)+time.Duration(n)*time.Second/minBytesPerSecond)
	b.mu.Lock()
	b.waited, b.bytes = b.waited+time.Since(began), b.bytes+int64(n)
	if err == io.EOF {
		b.wholeAt = time.Now()
	}
	b.mu.Unlock()
	switch {
	case err == nil:
		return n, nil
	case err == io.EOF: // net/http has lifted the deadline
		if b.reauthorize != nil {
			if refusal := b.reauthorize(); refusal != nil {
				n, err = 0, refusal
			}
		}
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = apierr.New(apierr.RequestTimeout, "the body came too slowly: send at least %d bytes a second", minBytesPerSecond)
	default:
		err = apierr.New(apierr.RequestTimeout, "the body did not arrive whole: %v", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = err
	}
	return n, b.end
}

// interrupt fails every read, also one that is waiting.
func (b *pacedBody) interrupt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = apierr.New(apierr.OverLimit, "the body came too slowly for a busy node: send it again, or in smaller batches")
		_ = b.control.SetReadDeadline(time.Now())
	}
}

// Close leaves the rest of the body to finish and to net/http.
func (b *pacedBody) Close() error { return nil }

// stop refuses further reads, and returns what ended the body.
func (b *pacedBody) stop() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == nil {
		b.end = errReplied
	}
	return b.end
}

// failure is why the body could not be read, if the client is to blame.
func (b *pacedBody) failure() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end == io.EOF || b.end == errReplied {
		return nil
	}
	return b.end
}

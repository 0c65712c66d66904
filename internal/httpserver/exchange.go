package httpserver

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// AuthenticatedHeader is in a node's reply if it accepted the request's token. A proxy learns from it.
const AuthenticatedHeader = "Shardlog-Authenticated"

// Authenticated says that a request has a valid token. Until then its connection may
// be closed to make room for others. It returns the reply's header, or nil if the
// request did not come through New.
func Authenticated(ctx context.Context) http.Header {
	x, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok {
		return nil
	}
	x.request.setAuthenticated(true)
	return x.Header()
}

// NoteValidToken is Authenticated for a node, which also tells the proxy.
func NoteValidToken(ctx context.Context) {
	if header := Authenticated(ctx); header != nil {
		header.Set(AuthenticatedHeader, "1")
	}
}

// CountRequest counts a request against its tenant's share of the connections, or refuses it.
func CountRequest(ctx context.Context, tenant shard.TenantID) error {
	x, ok := ctx.Value(exchangeKey{}).(*exchange)
	if ok && !x.request.setTenant(tenant) {
		return apierr.New(apierr.OverLimit, "the tenant has too many requests in progress on this node: send this one again shortly")
	}
	return nil
}

// CeilingOf returns the ceiling of the request's server, or nil.
func CeilingOf(r *http.Request) *memory.Ceiling {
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
	body        *Body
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

// within returns the request's context.
func (x *exchange) within(ctx context.Context) context.Context {
	ctx = clock.WithArrival(ctx, clock.Arrival{Between: x.arrivedBetween, Key: x.key})
	return context.WithValue(ingest.WithSender(ctx, x), exchangeKey{}, x)
}

func (x *exchange) addHint(status int) {
	if hint := x.hint.Load(); hint != nil && (status < http.StatusBadRequest || status == http.StatusTooManyRequests) {
		x.Header().Set(affinity.Header, hint.String())
	}
}

func (x *exchange) WriteHeader(status int) {
	if status >= http.StatusOK {
		x.status = status
		x.addHint(status)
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
		n, err = x.ResponseWriter.Write(p[written:min(written+WriteChunkBytes, len(p))])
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

package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/drain"
	"github.com/lanternwatch/shardlog/internal/base/socket"
)

// CordonHeader is on every reply of a process that still answers, but wants calls to go elsewhere. It says why.
const CordonHeader = "Shardlog-Cordon"

// The values of CordonHeader.
const (
	CordonWarming  = "warming"
	CordonSlow     = "slow"
	CordonImpaired = "impaired"
	CordonStopping = "stopping"
)

// ConditionPath is where nodes ask each other how they are. Such calls do not hold up a drain.
const ConditionPath = "/v1/node/condition"

// ErrStopping is the reason for not being ready once a LameDuck has begun.
var ErrStopping = apierr.New(apierr.Unavailable, "it is stopping")

// LameDuck stops an HTTP server without failing a call. It first tells callers to leave, and serves them until they have.
type LameDuck struct {
	// Calls are those of clients, and Probes those of load balancers.
	Calls, Probes drain.Calls
	// Cordon, if set before Wrap, returns the value for CordonHeader until the process is stopping, or "".
	Cordon func() string

	stopping atomic.Bool
}

// Wrap returns the handler to serve.
func (l *LameDuck) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if why := l.Cordoned(); why != "" {
			w.Header().Set(CordonHeader, why)
		}
		if l.Stopping() {
			w.Header().Set("Connection", "close") // Over HTTP/2 that sends GOAWAY.
		}
		switch r.URL.Path {
		case "/metrics", "/v1/node", ConditionPath, ProofPath:
		case "/readyz", "/healthz":
			l.Probes.Begin()
			defer l.Probes.End()
		default:
			l.Calls.Begin()
			defer l.Calls.End()
		}
		next.ServeHTTP(w, r)
	})
}

// Cordoned returns the value for CordonHeader, or "".
func (l *LameDuck) Cordoned() string {
	switch {
	case l.Stopping():
		return CordonStopping
	case l.Cordon != nil:
		return l.Cordon()
	}
	return ""
}

// Begin tells callers to leave.
func (l *LameDuck) Begin() { l.stopping.Store(true) }

// Stopping reports whether Begin was called.
func (l *LameDuck) Stopping() bool { return l.stopping.Load() }

// Drain takes new connections until calls stop coming, or until a time. It then refuses them, and waits for
// the calls on those that were made, until ctx ends. So a caller that stays is refused a connection, which it
// can safely retry elsewhere. Closing a connection that seems idle could lose a call of unknown outcome,
// and so could closing the listener, which resets the connections in its queue.
func (l *LameDuck) Drain(ctx context.Context, listener *net.TCPListener, until time.Time) {
	accepting, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	l.Calls.AwaitQuiet(accepting)
	err := socket.RefuseConnections(listener)
	keepsQueue := err == nil
	if !keepsQueue && !errors.Is(err, net.ErrClosed) {
		closeWhenEmpty(ctx, listener)
	}
	for queued := true; queued && ctx.Err() == nil; {
		queued = keepsQueue && !isEmpty(listener)
		// A connection that has only just been made or accepted has yet to bring its call.
		l.Calls.Begin()
		l.Calls.End()
		l.Calls.AwaitQuiet(ctx)
	}
}

// closeWhenEmpty resets only a connection that is made between its last look and the close.
func closeWhenEmpty(ctx context.Context, listener *net.TCPListener) {
	for ctx.Err() == nil && !isEmpty(listener) {
		time.Sleep(time.Millisecond)
	}
	listener.Close()
}

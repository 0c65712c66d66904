// Package rpc is the transport between the nodes of one cluster: TCP on which
// both ends prove that they know the cluster's secret, cut into bounded,
// checksummed frames.
//
// It has two levels. [Pool.Call] and [Server.Handle] multiplex unary calls over
// one connection per peer. [Dial] and [Server.HandleConn] give a dedicated
// [Conn] to protocols that do their own batching.
//
// The handshake keeps out strangers, other clusters and misdirected calls. It does not stop
// someone who can read or rewrite packets: that takes [Config.TLS].
package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

// MaxMessageBytes bounds a request, a reply, and a frame sent on a Conn.
const MaxMessageBytes = 272 << 20

// DialFunc opens a connection. Tests supply one to cut or slow links.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// Config is shared by both ends of a connection.
type Config struct {
	Cluster string
	Secret  string
	// Name is this node's. Its server admits only callers that want it, or any node: see Address.
	Name string
	// Settings is one line with whatever both ends must agree on.
	Settings string
	// TLS, if set, wraps every connection, dialled or accepted.
	TLS *tls.Config
	// Dial defaults to plain TCP.
	Dial DialFunc
	// Versions returns the cluster versions that this end speaks. By default those are its build's.
	Versions func() version.Range
	// Mismatch, if set, is told of each dialled peer that is another node than was wanted, or has other Settings or Versions.
	Mismatch func(error)
	// DeadAfter is how long a peer may take over a handshake, or stay silent
	// to pings while calls wait on it. The default is 4s.
	DeadAfter time.Duration
	// CoreWait, if set, is as in pressure.Gauge: see Stretch.
	CoreWait func() float64
	// StallAfter is how long a Server lets a caller keep memory tied up, by sending no more of a
	// request or by reading no more of the replies, before it closes the connection. The default is 10s.
	StallAfter time.Duration
	// IdleAfter is how long a Pool keeps an unused connection. The default is 2m.
	IdleAfter time.Duration
	// HeldBytes bounds the requests that a Server holds in memory, though one of any
	// size is let in while it holds under half of that. Small ones may take an eighth more,
	// so that one slow upload does not shut out every other caller. The default is 2 GiB.
	HeldBytes int64
}

// Stretch lengthens the time between two looks at a silent peer while this process is starved of processors.
// Its ping may then not have left, or the answer not have been read. If it took healthy peers for
// dead, it would send their work again or elsewhere, just when nothing has the time for that.
func (c Config) Stretch(period time.Duration) time.Duration {
	const starvedWait, most = 20, 4
	if c.CoreWait == nil {
		return period
	}
	return period * time.Duration(min(1+c.CoreWait()/starvedWait, most))
}

func (c Config) withDefaults() Config {
	if c.Versions == nil {
		c.Versions = func() version.Range { return version.Spoken(0) }
	}
	c.DeadAfter = cmp.Or(c.DeadAfter, 4*time.Second)
	c.StallAfter = cmp.Or(c.StallAfter, 10*time.Second)
	c.IdleAfter = cmp.Or(c.IdleAfter, 2*time.Minute)
	c.HeldBytes = cmp.Or(c.HeldBytes, 2<<30)
	if c.Dial == nil {
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return c
}

var (
	// ErrUnreachable means that the connection could not be made, or broke.
	// The peer may or may not have acted on the call.
	ErrUnreachable = errors.New("peer unreachable")
	// ErrNotSent accompanies an error when the peer certainly never saw the call.
	ErrNotSent = errors.New("call not sent")
	// ErrRefused means that the two ends are not of one cluster, or that the
	// peer lacks the service. Trying again will not help.
	ErrRefused = errors.New("handshake refused")
	// ErrBadFrame means damaged or foreign bytes. The connection is closed.
	ErrBadFrame = errors.New("bad frame")
	// ErrTooLarge means a message past MaxMessageBytes.
	ErrTooLarge = errors.New("message too large")
	// ErrClosed means that this end was closed.
	ErrClosed = errors.New("rpc closed")
)

// Code tells a caller what kind of failure a handler met.
type Code uint16

const (
	// CodeInternal is any handler error that has no code of its own.
	CodeInternal Code = iota + 1
	// CodeNoMethod means that the peer has no such handler.
	CodeNoMethod
	// CodeBusy means that a bound was reached and the handler did not run.
	CodeBusy
	// CodeDeadline means that the handler ran out of time. The error also
	// matches context.DeadlineExceeded.
	CodeDeadline
	// CodeUser is the first of the codes that each service defines for itself.
	CodeUser Code = 100
)

// Error is a failure that crosses the wire.
type Error struct {
	Code    Code
	Message string
}

// Errorf makes an *Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Is lets a deadline look the same whichever end noticed it first.
func (e *Error) Is(target error) bool {
	return e.Code == CodeDeadline && target == context.DeadlineExceeded
}

// CodeOf returns the code of the *Error in err's chain, or 0 if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return 0
}

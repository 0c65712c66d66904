package httpserver

import (
	"context"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/socket"
)

// A load balancer's probe waits in the accept queue like any other connection. If it is late, the balancer drops the node's
// requests and sends them again, on new connections. To serve those in order would keep the queue long, and the next probe late,
// however much time the node has again. So what has waited long in a crowd costs next to nothing: it is closed unread
// if its sender has left. While senders do leave, the other queries are refused unread. Those then have a reply, and are not sent again.

// These make a crowd, and a long wait in one.
const (
	longQueue = 64
	longWait  = 400 * time.Millisecond
)

var errLate = apierr.New(apierr.OverLimit, "this node is far behind with its requests: send this one again shortly")

// isAbandoned reports whether a newcomer's sender has given up in a crowd. One that has only closed its half sends its request again.
func (l *datingListener) isAbandoned(conn syscall.Conn) bool {
	if socket.Backlog(l.TCPListener) >= longQueue {
		l.crowdedAt.Store(new(time.Now()))
	}
	waited, hasLeft := waitedThrough(conn, l.crowdedAt.Load())
	if waited && hasLeft {
		l.abandonedAt.Store(new(time.Now()))
	}
	return waited && hasLeft
}

// waitedThrough reports whether a connection's last bytes came long ago, and before a moment, which may be nil.
func waitedThrough(conn syscall.Conn, moment *time.Time) (waited, hasLeft bool) {
	if moment == nil {
		return false, false
	}
	silence, hasLeft := socket.Silence(conn)
	return silence >= max(longWait, time.Since(*moment)), hasLeft
}

// RefuseLate returns an error for a request that has waited long while other senders gave up. Call it before any work on the request.
func RefuseLate(ctx context.Context) error {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok && x.conn != nil {
		if waited, _ := waitedThrough(x.conn.tcp, x.conn.listener.abandonedAt.Load()); waited {
			return errLate
		}
	}
	return nil
}

package pgwire

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const drainPoll = 20 * time.Millisecond

// Drain takes no more clients, ends each session once it is between statements and in
// no transaction, and returns when none is left or ctx ends.
func (srv *Server) Drain(ctx context.Context) {
	srv.drain()
	for srv.hasSessions() && beat.Sleep(ctx, drainPoll) {
	}
}

func (srv *Server) hasSessions() bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	return len(srv.sessions) > 0
}

// awaitUnlessDrained is awaitMessage, which a drain cuts short if the session is at rest.
func (s *session) awaitUnlessDrained(ctx context.Context) (handled func(), err error) {
	stop := func() bool { return true }
	if s.atRest {
		stop = context.AfterFunc(s.server.draining, func() { _ = s.conn.SetReadDeadline(time.Now()) })
	}
	handled, err = s.awaitMessage(ctx)
	s.atRest = false
	switch {
	case !stop():
		err = errorf(shuttingDown, "this node is stopping: connect again")
	case err != nil:
		err = errorf(protocolViolation, "%v", err)
	}
	return handled, err
}

package logserver

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// clientReadTimeout frees what a vanished client holds. Live ones ping while they wait.
const clientReadTimeout = 10 * time.Minute

// client implements core.Client.
type client struct {
	out    *outbox
	hangUp func()
}

// Send hangs up rather than lose a reply, so that the client asks again.
func (c *client) Send(frame []byte) {
	if !c.out.put(frame) {
		c.hangUp()
	}
}

func (c *client) Backlog() int { return c.out.backlog() }

func (s *Server) serveClient(ctx context.Context, conn *rpc.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &client{out: newOutbox(), hangUp: hangUp}
	session := core.NewSession(c)

	var writer sync.WaitGroup
	writer.Go(func() {
		defer hangUp()
		window := core.DefaultTuning(s.cfg.Hurry).WindowBytes
		for c.out.wait(ctx) {
			peak, err := c.out.pass(func(frames [][]byte) error { return conn.Send(frames...) })
			if err != nil {
				return
			}
			if peak >= window { // reads may be waiting for this room
				s.with(func(*core.Node) {})
			}
		}
	})
	in := receiver{conn: conn, timeout: clientReadTimeout}
	s.serveFrames(&in, func(n *core.Node, frame []byte) error { return n.Serve(session, frame) })
	hangUp()
	writer.Wait()
	s.with(func(n *core.Node) { n.Disconnect(session) })
}

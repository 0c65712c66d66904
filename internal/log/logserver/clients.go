package logserver

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// clientReadTimeout frees what a vanished client holds. Live ones ping while they wait.
const clientReadTimeout = 10 * time.Minute

// relayDialTimeout is as long as the client waits. A shorter one would drop the link to a peer that is only short of processors.
const relayDialTimeout = 3 * time.Second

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
	s.serveFrames(&in, func(frame []byte) (err error) {
		if !protocol.IsForControl(frame) {
			s.queued.Add(1)
			s.turnstile.enter(c)
			defer s.turnstile.leave()
			s.queued.Add(-1)
		}
		s.withFrame(frame, func(n *core.Node) { err = n.Serve(session, frame) })
		return err
	})
	hangUp()
	writer.Wait()
	s.with(func(n *core.Node) { n.Disconnect(session) })
}

// serveRelay joins a client to a peer that it cannot reach. That peer hears from the other
// replicas, so it stays the sequencer, and moving its logs would only suit some other client less.
func (s *Server) serveRelay(ctx context.Context, conn *rpc.Conn) {
	in := receiver{conn: conn, timeout: clientReadTimeout}
	frame, _ := in.next()
	wanted, ok := protocol.ParseHint(frame)
	if !ok {
		return
	}
	s.with(func(n *core.Node) { wanted.Addr, ok = n.AddressOf(wanted.ID) })
	if !ok {
		return
	}
	dialing, cancel := context.WithTimeout(ctx, relayDialTimeout)
	onward, err := rpc.Dial(dialing, s.cfg.RPC, wanted.Addr, protocol.Service)
	cancel()
	if err != nil {
		// Neither the client nor this node can connect, so the peer must not keep its logs on the strength of an old connection.
		s.redialPeer(wanted.ID)
		return
	}
	pass := func(from *receiver, to *rpc.Conn) {
		defer conn.Close()
		defer onward.Close()
		for {
			frame, ok := from.next()
			if !ok || to.Send(frame) != nil {
				return
			}
		}
	}
	defer context.AfterFunc(ctx, func() { onward.Close() })()
	_ = conn.Send(nil) // a closed connection fails below
	var replies sync.WaitGroup
	replies.Go(func() { pass(&receiver{conn: onward, timeout: clientReadTimeout}, conn) })
	pass(&in, onward)
	replies.Wait()
}

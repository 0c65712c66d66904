package logserver

import (
	"context"
	"errors"
	"math"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Two peers dial each other, and each sends only on the connection that it has dialled. A node counts a peer as alive
// only while its own frames are echoed, so that takes both connections. A node whose port is blocked therefore loses its
// quorum and its logs, just as one does that cannot call out. See journal/half-alive-nodes.md.

const (
	// peerService begins with a greeting from each side. The dialling end goes on reading, to notice when the peer closes.
	peerService = "log.peer.5"
	redialAfter = 100 * time.Millisecond
	// silentRedialAfter spares a healed link from waiting out TCP's backoff.
	silentRedialAfter = 3 * time.Second
	peerReadTimeout   = time.Minute
)

// link is the connection to one peer. Frames that it cannot deliver are lost,
// which the protocol allows for.
type link struct {
	id  placement.NodeID
	out *outbox

	mu          sync.Mutex
	addr        string
	hangUp      func() // nil while there is no connection
	silentSince time.Time
}

// sendToPeer is called by the node, so s.mu is held.
func (s *Server) sendToPeer(to core.Destination, frame []byte) {
	if to.Addr == "" {
		return
	}
	l := s.links[to.ID]
	if l == nil {
		l = &link{id: to.ID, addr: to.Addr, out: newOutbox()}
		s.links[to.ID] = l
		ctx := s.running
		s.linksWG.Go(func() { s.runLink(ctx, l) })
	}
	l.update(to)
	l.out.put(frame)
}

func (l *link) update(to core.Destination) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !to.Silent {
		l.silentSince = time.Time{}
	} else if l.silentSince.IsZero() {
		l.silentSince = time.Now()
	}
	if l.hangUp != nil && (to.Addr != l.addr || to.Silent && time.Since(l.silentSince) > silentRedialAfter) {
		l.hangUp()
	}
	l.addr = to.Addr
}

// redialPeer drops the connection to a peer, so that the peer counts as alive again only once it accepts a new one.
func (s *Server) redialPeer(id placement.NodeID) {
	var l *link
	s.with(func(*core.Node) { l = s.links[id] })
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil {
		l.hangUp()
	}
}

func (s *Server) runLink(ctx context.Context, l *link) {
	for refused := false; ctx.Err() == nil; {
		l.mu.Lock()
		addr := l.addr
		l.mu.Unlock()
		start := time.Now()
		conn, err := rpc.Dial(ctx, s.cfg.RPC, addr, peerService)
		if err == nil {
			s.feedLink(ctx, l, conn)
			beat.Sleep(ctx, redialAfter-time.Since(start))
			continue
		}
		if errors.Is(err, rpc.ErrRefused) && !refused {
			refused = true
			s.logger.Error("a log peer is not of this cluster", "addr", addr, "error", err)
		}
		s.with(func(n *core.Node) { n.Unreachable(l.id, errors.Is(err, syscall.ECONNREFUSED)) })
		beat.Sleep(ctx, redialAfter)
		_, _ = l.out.pass(nil)
		l.out.wait(ctx)
	}
}

func (s *Server) feedLink(ctx context.Context, l *link, conn *rpc.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	l.setHangUp(hangUp)
	defer l.setHangUp(nil)
	defer hangUp()
	s.linksWG.Go(func() {
		defer hangUp()
		s.hearPeer(&receiver{conn: conn})
	})
	send := func(frames [][]byte) error { return sendEach(conn, frames) }
	for err := s.greetPeer(conn); err == nil; {
		_, err = l.out.pass(send)
		if !l.out.wait(ctx) {
			return
		}
	}
}

func sendEach(conn *rpc.Conn, frames [][]byte) (err error) {
	for i := 0; i < len(frames) && err == nil; i++ {
		err = conn.Send(frames[i])
	}
	return err
}

func (l *link) setHangUp(hangUp func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hangUp, l.silentSince = hangUp, time.Time{}
}

func (s *Server) servePeer(_ context.Context, conn *rpc.Conn) {
	if s.greetPeer(conn) == nil {
		s.hearPeer(&receiver{conn: conn, timeout: peerReadTimeout})
	}
}

// unsharedProcess begins each greeting. An earlier build sends on an accepted connection only if
// that number is at most its own random one, so the highest keeps it to the connection that it has dialled.
const unsharedProcess = math.MaxUint64

// greetPeer names this node.
func (s *Server) greetPeer(conn *rpc.Conn) error {
	var self protocol.Hint
	s.with(func(n *core.Node) { self = n.Self() })
	return conn.Send(self.Append(wire.AppendUint64(nil, unsharedProcess)))
}

// hearPeer reads a greeting, and then frames until the connection ends.
func (s *Server) hearPeer(in *receiver) {
	frame, _ := in.next()
	greeting := wire.NewReader(frame)
	greeting.Uint64() // see unsharedProcess
	from, ok := protocol.ParseHint(greeting.Rest())
	if !ok {
		return
	}
	s.with(func(n *core.Node) { n.Introduce(from) })
	s.serveFrames(in, func(frame []byte) (err error) {
		s.withFrame(frame, func(n *core.Node) { err = n.Receive(from.ID, frame) })
		return err
	})
}

func (s *Server) serveFrames(in *receiver, handle func([]byte) error) {
	for {
		frame, ok := in.next()
		if !ok {
			return
		}
		if err := handle(frame); err != nil {
			s.logger.Warn("closing a connection that sent a bad frame", "from", in.conn.RemoteAddr(), "error", err)
			return
		}
	}
}

// receiver reads frames into one buffer, and gives up on a silent connection if it has a timeout.
type receiver struct {
	conn      *rpc.Conn
	timeout   time.Duration
	renewedAt time.Time
	buf       []byte
}

// maxKeptFrameBytes keeps hundreds of connections from each pinning their largest frame.
const maxKeptFrameBytes = 256 << 10

func (r *receiver) next() ([]byte, bool) {
	if r.timeout > 0 && time.Since(r.renewedAt) > r.timeout/2 {
		r.renewedAt = time.Now()
		_ = r.conn.SetReadDeadline(r.renewedAt.Add(r.timeout)) // a closed connection fails below
	}
	frame, err := r.conn.RecvInto(r.buf)
	if cap(frame) <= maxKeptFrameBytes {
		r.buf = frame
	}
	return frame, err == nil
}

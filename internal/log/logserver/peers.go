package logserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Two peers dial each other, which is how each learns who is at the other's address, and when that process ends.
// Both then send on just one of the two connections, so that TCP's acknowledgements ride with the frames.

const (
	// peerService carries frames both ways, after a greeting from each side. An empty frame is a keepalive.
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
	var process atomic.Uint64 // the peer's, once it has said
	s.linksWG.Go(func() {
		defer hangUp()
		s.hearPeer(&receiver{conn: conn}, process.Store)
	})
	var usedAt time.Time
	send := func(frames [][]byte) error {
		shared, ok := s.accepted.Load(process.Load())
		if !ok || process.Load() > s.process {
			return sendEach(conn, frames)
		}
		defer context.AfterFunc(ctx, func() { shared.(*rpc.Conn).Close() })()
		_ = sendEach(shared.(*rpc.Conn), frames) // If it has failed, the next go by this link's own.
		if time.Since(usedAt) < peerReadTimeout/4 {
			return nil
		}
		usedAt = time.Now()
		return conn.Send()
	}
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
	if s.greetPeer(conn) != nil {
		return
	}
	var process uint64
	s.hearPeer(&receiver{conn: conn, timeout: peerReadTimeout}, func(its uint64) {
		process = its
		s.accepted.Store(process, conn)
	})
	s.accepted.CompareAndDelete(process, conn)
}

// greetPeer names this process and its node.
func (s *Server) greetPeer(conn *rpc.Conn) error {
	var self protocol.Hint
	s.with(func(n *core.Node) { self = n.Self() })
	return conn.Send(self.Append(wire.AppendUint64(nil, s.process)))
}

// hearPeer reads a greeting, and then frames until the connection ends.
func (s *Server) hearPeer(in *receiver, greeted func(process uint64)) {
	frame, _ := in.next()
	greeting := wire.NewReader(frame)
	process := greeting.Uint64()
	from, ok := protocol.ParseHint(greeting.Rest())
	if !ok {
		return
	}
	greeted(process)
	s.with(func(n *core.Node) { n.Introduce(from) })
	s.serveFrames(in, func(n *core.Node, frame []byte) error {
		if len(frame) == 0 {
			return nil
		}
		return n.Receive(from.ID, frame)
	})
}

func (s *Server) serveFrames(in *receiver, handle func(*core.Node, []byte) error) {
	for {
		frame, ok := in.next()
		if !ok {
			return
		}
		var err error
		s.withFrame(frame, func(n *core.Node) { err = handle(n, frame) })
		if err != nil {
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

package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/base/login"
	"github.com/lanternwatch/shardlog/internal/base/socket"
)

const (
	// maxCalls bounds the calls in flight on one connection.
	maxCalls = 8192
	// maxBacklogBytes is the queue on a connection at which new calls are refused.
	maxBacklogBytes = 512 << 20
	// maxHandshakes bounds the connections that have not yet proved themselves.
	maxHandshakes = 2048
)

// Handler answers one call, on a goroutine of its own. It owns req, and must
// not change the reply after returning it. The context ends when the caller's
// does or the connection breaks. An *Error reaches the caller with its code.
type Handler func(ctx context.Context, req []byte) ([]byte, error)

// BorrowingHandler is a Handler that spares the garbage collector: req is
// recycled when it returns, so the reply must not point into it.
type BorrowingHandler func(ctx context.Context, req []byte) (Reply, error)

// Reply is the answer of a BorrowingHandler.
type Reply struct {
	// Parts are joined on the wire.
	Parts [][]byte
	// Sent, if set, is called once Parts are no longer needed. It must not block.
	Sent func()
}

type method struct {
	name    string
	borrows bool
	handle  BorrowingHandler
}

// Server accepts connections from the nodes of its cluster. Handlers may be
// added while it runs.
type Server struct {
	cfg        Config
	logger     *slog.Logger
	complaints rate.Sometimes
	heldBytes  atomic.Int64
	// spareBytes is the part of heldBytes that small requests have taken beyond the limit.
	spareBytes atomic.Int64

	mu       sync.RWMutex
	methods  map[uint32]method
	services map[string]func(context.Context, *Conn)
}

// NewServer returns a server with no handlers.
func NewServer(cfg Config, logger *slog.Logger) *Server {
	s := &Server{
		cfg:        cfg.withDefaults(),
		logger:     logger,
		complaints: rate.Sometimes{Interval: time.Second},
		methods:    map[uint32]method{},
	}
	s.services = map[string]func(context.Context, *Conn){callService: s.serveCalls}
	return s
}

// Handle registers a method. It panics if the name is taken.
func (s *Server) Handle(name string, h Handler) {
	s.register(method{name: name, handle: func(ctx context.Context, req []byte) (Reply, error) {
		reply, err := h(ctx, req)
		return Reply{Parts: [][]byte{reply}}, err
	}})
}

// HandleBorrowing registers a method. It panics if the name is taken.
func (s *Server) HandleBorrowing(name string, h BorrowingHandler) {
	s.register(method{name: name, borrows: true, handle: h})
}

func (s *Server) register(m method) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, ok := s.methods[methodID(m.name)]; ok {
		panic(fmt.Sprintf("rpc: method %q collides with %q", m.name, old.name))
	}
	s.methods[methodID(m.name)] = m
}

// HandleConn registers a function to run for each connection that Dial makes to
// the service. The connection is closed when it returns or the server stops.
func (s *Server) HandleConn(service string, serve func(context.Context, *Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.services[service] != nil {
		panic(fmt.Sprintf("rpc: service %q registered twice", service))
	}
	s.services[service] = serve
}

func (s *Server) service(name string) func(context.Context, *Conn) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.services[name]
}

func (s *Server) method(id uint32) (method, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	m, ok := s.methods[id]
	return m, ok
}

// Serve accepts connections until the context ends. It then closes the listener
// and the connections, waits for the handlers, and returns nil.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer l.Close()
	context.AfterFunc(ctx, func() { l.Close() })
	handshakes := login.NewQueue(maxHandshakes)
	for {
		nc, err := l.Accept()
		if err == nil {
			shookHands := handshakes.Add(nc)
			conns.Go(func() { s.serveConn(ctx, nc, shookHands) })
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		// Most likely out of file descriptors, which passes.
		s.complain("cannot accept a connection", l.Addr(), err)
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *Server) serveConn(ctx context.Context, nc net.Conn, shookHands func()) {
	limitUnsent(nc)
	nc = socket.Wrap(nc)
	if s.cfg.TLS != nil {
		nc = tls.Server(&corkedConn{Conn: nc}, s.cfg.TLS)
	}
	defer nc.Close()
	defer context.AfterFunc(ctx, func() { nc.Close() })()
	c := newConn(nc)
	service, err := c.admit(s.cfg, func(name string) bool { return s.service(name) != nil })
	shookHands()
	if err == nil {
		s.service(service)(ctx, c)
	} else if errors.Is(err, ErrRefused) || errors.Is(err, ErrBadFrame) {
		s.complain("refused a connection", nc.RemoteAddr(), err)
	}
}

func (s *Server) complain(message string, addr net.Addr, err error) {
	s.complaints.Do(func() { s.logger.Warn(message, "addr", addr.String(), "error", err) })
}

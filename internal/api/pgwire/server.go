// Package pgwire answers PostgreSQL clients from a query node. The user is a
// tenant and the password is a token. docs/postgres.md is its contract.
package pgwire

import (
	"container/list"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/query"
)

const (
	// Logins are counted apart from sessions, so that a full node still hears cancels.
	maxLogins         = 1024
	maxSessions       = 2048
	maxTenantSessions = 256
	// maxHeldBytes bounds a tenant's prepared statements and half-read results.
	maxHeldBytes    = 64 << 20
	maxLoginBytes   = 1 << 10
	maxMessageBytes = 2 << 20

	loginTimeout = 10 * time.Second
	idleTimeout  = time.Hour
	// writeTimeout is for each flushBytes of a reply.
	writeTimeout = 30 * time.Second
	flushBytes   = 64 << 10
	// recheckEvery is for sessions that send nothing. Each statement is checked anyway.
	recheckEvery = 3 * time.Second
)

// Reads is what a query node does.
type Reads interface {
	Query(context.Context, query.Tenant, query.Request) (*query.Answer, error)
	Describe(ctx context.Context, tenant query.Tenant, dataset string) (*query.Description, error)
	Datasets(context.Context, query.Tenant) ([]string, error)
}

// Config is what a Server answers from.
type Config struct {
	Reads Reads
	// Authorize returns a fault unless the token may query as the user. It is
	// called for every statement.
	Authorize func(ctx context.Context, user, token string) (query.Tenant, error)
	// TLS, if set, is required of every client before its password is asked for.
	TLS *tls.Config
}

// Server speaks the protocol's version 3.0.
type Server struct {
	cfg        Config
	log        *slog.Logger
	open       prometheus.Gauge
	statements *prometheus.CounterVec

	mu       sync.Mutex
	logins   list.List // of net.Conn, oldest first
	lastID   uint32
	sessions map[uint32]*session
	tenants  map[query.TenantID]usage
}

type usage struct{ sessions, bytes int }

// New returns a server that does nothing until Serve.
func New(cfg Config, log *slog.Logger, metrics prometheus.Registerer) *Server {
	return &Server{
		cfg: cfg, log: log, sessions: map[uint32]*session{}, tenants: map[query.TenantID]usage{},
		open: promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_postgres_sessions", Help: "PostgreSQL clients that are logged in.",
		}),
		statements: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_postgres_statements_total", Help: "PostgreSQL statements answered, by SQLSTATE.",
		}, []string{"code"}),
	}
}

// Serve answers clients until ctx ends, and then closes the listener and every session.
func (srv *Server) Serve(ctx context.Context, listener net.Listener) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			srv.log.Warn("cannot accept a PostgreSQL client", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		loggedIn := srv.beginLogin(conn)
		sessions.Go(func() { srv.serve(ctx, conn, loggedIn) })
	}
}

// beginLogin makes room by dropping the oldest login, so that strangers who
// connect and say nothing can't keep anyone out.
func (srv *Server) beginLogin(conn net.Conn) (end func()) {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	if srv.logins.Len() == maxLogins {
		srv.logins.Remove(srv.logins.Front()).(net.Conn).Close()
	}
	entry := srv.logins.PushBack(conn)
	return func() {
		srv.mu.Lock()
		defer srv.mu.Unlock()
		srv.logins.Remove(entry)
	}
}

func (srv *Server) serve(ctx context.Context, conn net.Conn, loggedIn func()) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	defer loggedIn()
	defer func() {
		if p := recover(); p != nil {
			srv.log.Error("panic in a PostgreSQL session", "panic", p, "stack", string(debug.Stack()))
		}
	}()
	s := newSession(srv, conn)
	defer srv.leave(s)
	err := s.login(ctx)
	if loggedIn(); err == nil {
		go s.watchToken(ctx, hangUp)
		err = s.converse(ctx)
	}
	if e, ok := errors.AsType[*stateError](err); ok {
		s.wire.Send(e.response("FATAL"))
		_ = s.flush() // the connection closes either way
	}
}

func (srv *Server) admit(s *session) error {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	u := srv.tenants[s.tenant.ID]
	// A tenant gets no more than it leaves free, so that a few can't fill the node.
	if u.sessions >= min(maxTenantSessions, maxSessions-len(srv.sessions)) {
		return errorf(tooManyConnections, "too many connections: a tenant may have %d on a node that is not full", maxTenantSessions)
	}
	for s.id == 0 || srv.sessions[s.id] != nil {
		srv.lastID++
		s.id = srv.lastID & (1<<31 - 1)
	}
	rand.Read(s.secret[:])
	u.sessions++
	srv.sessions[s.id], srv.tenants[s.tenant.ID] = s, u
	srv.open.Inc()
	return nil
}

func (srv *Server) leave(s *session) {
	if s.id == 0 {
		return
	}
	for _, p := range s.portals {
		p.release()
	}
	s.free(s.heldBytes)
	srv.mu.Lock()
	defer srv.mu.Unlock()
	delete(srv.sessions, s.id)
	u := srv.tenants[s.tenant.ID]
	u.sessions--
	if srv.tenants[s.tenant.ID] = u; u.sessions == 0 {
		delete(srv.tenants, s.tenant.ID)
	}
	srv.open.Dec()
}

// hold counts memory that outlasts a message.
func (s *session) hold(bytes int) error {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	u := s.server.tenants[s.tenant.ID]
	if u.bytes += bytes; u.bytes > maxHeldBytes {
		return errorf(limitExceeded, "the tenant's prepared statements and open portals would pass %d MiB: close some", maxHeldBytes>>20)
	}
	s.server.tenants[s.tenant.ID] = u
	s.heldBytes += bytes
	return nil
}

func (s *session) free(bytes int) { _ = s.hold(-bytes) } // less never passes the limit

func (srv *Server) cancel(m *pgproto3.CancelRequest) {
	srv.mu.Lock()
	s := srv.sessions[m.ProcessID]
	srv.mu.Unlock()
	if s != nil && subtle.ConstantTimeCompare(s.secret[:], m.SecretKey) == 1 {
		if interrupt := s.interrupt.Load(); interrupt != nil {
			(*interrupt)(errCanceled)
		}
	}
}

// Package pgwire answers PostgreSQL clients from a query node. The user is a
// tenant and the password is a token. docs/reference/postgres.md is its contract.
package pgwire

import (
	"cmp"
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

	"github.com/lanternwatch/shardlog/internal/base/login"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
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
	Outline(context.Context, query.Tenant, query.Request, []sql.Param) (*relational.Outline, error)
	Datasets(context.Context, query.Tenant) ([]string, error)
}

// Config is what a Server answers from.
type Config struct {
	Reads Reads
	// Authorize returns an error unless the token may query as the user. It is
	// called for every statement.
	Authorize func(ctx context.Context, user, token string) (query.Tenant, error)
	// Unverified, if set, is told of each login or statement that is refused because Authorize could not tell.
	Unverified func()
	// Plan, if set, runs the parsing or planning of a text under the tenant's share of the node.
	Plan func(ctx context.Context, tenant query.Tenant, text string, work func(*sql.Meter) error) error
	// HeldBytes, if set, lowers the bound on a tenant's prepared statements and half-read results.
	HeldBytes int
	// TLS, if set, is required of every client before its password is asked for.
	TLS *tls.Config
}

// Server speaks the protocol's version 3.0.
type Server struct {
	cfg        Config
	log        *slog.Logger
	open       prometheus.Gauge
	statements *prometheus.CounterVec
	draining   context.Context
	drain      context.CancelFunc

	mu       sync.Mutex
	lastID   uint32
	sessions map[uint32]*session
	tenants  map[query.TenantID]usage
}

type usage struct{ sessions, bytes, received int }

// New returns a server that does nothing until Serve.
func New(cfg Config, log *slog.Logger, metrics prometheus.Registerer) *Server {
	cfg.HeldBytes = min(cmp.Or(cfg.HeldBytes, maxHeldBytes), maxHeldBytes)
	s := &Server{
		cfg: cfg, log: log, sessions: map[uint32]*session{}, tenants: map[query.TenantID]usage{},
		open: promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_postgres_sessions", Help: "PostgreSQL clients that are logged in.",
		}),
		statements: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_postgres_statements_total", Help: "PostgreSQL statements answered, by SQLSTATE.",
		}, []string{"code"}),
	}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.statements.WithLabelValues(string(success))
	s.statements.WithLabelValues(string(tryAgain))
	for _, code := range stateOf {
		s.statements.WithLabelValues(string(code))
	}
	return s
}

// Serve answers clients until ctx ends, and then closes the listener and every session.
func (srv *Server) Serve(ctx context.Context, listener net.Listener) error {
	logins := login.NewQueue(maxLogins)
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	defer context.AfterFunc(srv.draining, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			if srv.draining.Err() != nil {
				<-ctx.Done()
			}
			return err
		} else if err != nil {
			srv.log.Warn("cannot accept a PostgreSQL client", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		loggedIn := logins.Add(conn)
		sessions.Go(func() { srv.serve(ctx, conn, loggedIn) })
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
	loggedIn()
	if err == nil {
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
	srv.tenants[s.tenant.ID] = u
	if u.sessions == 0 {
		delete(srv.tenants, s.tenant.ID)
	}
	srv.open.Dec()
}

// hold counts memory that outlasts a message.
func (s *session) hold(bytes int) error {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	u := s.server.tenants[s.tenant.ID]
	u.bytes += bytes
	if u.bytes > s.server.cfg.HeldBytes {
		return errorf(limitExceeded, "the tenant's prepared statements and open portals would pass %d MiB: close some", s.server.cfg.HeldBytes>>20)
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

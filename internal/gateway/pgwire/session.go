package pgwire

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query"
)

// Transactions are only a status, for drivers that expect one.
const (
	idle          = 'I'
	inTransaction = 'T'
	aborted       = 'E'
)

// session is one connection. Other goroutines touch only interrupt, and what login set.
type session struct {
	server      *Server
	id          uint32
	secret      [4]byte
	user, token string
	interrupt   atomic.Pointer[context.CancelCauseFunc]

	conn     net.Conn
	reader   *messageReader
	wire     *pgproto3.Backend
	unsent   int   // about how many bytes
	writeErr error // ends the session
	codecs   *pgtype.Map

	tenant      query.Tenant
	settings    sessionSettings
	transaction byte
	// atRest is set from ReadyForQuery outside a transaction until the next message.
	atRest     bool
	statements map[string]*statement
	portals    map[string]*portal
	heldBytes  int
	// tokenWait is how much of the next statement's timeout has gone to checks of the token.
	tokenWait time.Duration
}

func newSession(srv *Server, conn net.Conn) *session {
	s := &session{
		server: srv, transaction: idle,
		settings: sessionSettings{current: map[string]string{}}, statements: map[string]*statement{}, portals: map[string]*portal{},
	}
	s.use(conn)
	return s
}

// use drops whatever was read ahead, so that no plain text can pass for encrypted.
func (s *session) use(conn net.Conn) {
	s.reader = &messageReader{from: bufio.NewReader(conn)}
	s.conn, s.wire = conn, pgproto3.NewBackend(s.reader, conn)
	s.wire.SetMaxBodyLen(maxLoginBytes)
}

// startup returns io.EOF for a connection that only came to cancel.
func (s *session) startup() (*pgproto3.StartupMessage, error) {
	config := s.server.cfg.TLS
	for {
		message, err := s.wire.ReceiveStartupMessage()
		if err != nil {
			return nil, err
		}
		_, encrypted := s.conn.(*tls.Conn)
		switch m := message.(type) {
		case *pgproto3.CancelRequest:
			s.server.cancel(m)
			return nil, io.EOF
		case *pgproto3.StartupMessage:
			if config != nil && !encrypted {
				return nil, errorf(badLogin, "this node requires TLS: connect with sslmode=verify-full")
			}
			return m, nil
		case *pgproto3.SSLRequest:
			if config != nil && !encrypted {
				if _, err := s.conn.Write([]byte{'S'}); err != nil {
					return nil, err
				}
				config = config.Clone()
				config.NextProtos = []string{"postgresql"}
				s.use(tls.Server(s.conn, config))
				continue
			}
		}
		if _, err := s.conn.Write([]byte{'N'}); err != nil {
			return nil, err
		}
	}
}

func (s *session) login(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	_ = s.conn.SetDeadline(time.Now().Add(loginTimeout)) // a closed connection fails the next read
	hello, err := s.startup()
	if err != nil {
		return err
	}
	var extensions []string
	for name := range hello.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		}
	}
	if hello.ProtocolVersion != pgproto3.ProtocolVersion30 || extensions != nil {
		s.wire.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	s.wire.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := s.flush(); err != nil {
		return err
	}
	message, err := s.wire.Receive()
	if err != nil {
		return err
	}
	password, ok := message.(*pgproto3.PasswordMessage)
	if !ok {
		return errorf(protocolViolation, "expected a password")
	}
	s.user, s.token = hello.Parameters["user"], password.Password
	s.tenant, err = s.authorize(ctx)
	if err != nil {
		return classify(err)
	}
	if err := s.takeSettings(hello.Parameters); err != nil {
		return err
	}
	if err := s.server.admit(s); err != nil {
		return err
	}
	s.codecs = pgtype.NewMap()
	s.wire.SetMaxBodyLen(maxMessageBytes)
	s.wire.Send(&pgproto3.AuthenticationOk{})
	s.greet()
	s.wire.Send(&pgproto3.BackendKeyData{ProcessID: s.id, SecretKey: s.secret[:]})
	return s.ready()
}

// watchToken ends a session, and its query, once its token is revoked.
func (s *session) watchToken(ctx context.Context, hangUp func()) {
	ticker := time.NewTicker(recheckEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if _, err := s.server.cfg.Authorize(ctx, s.user, s.token); err != nil && classify(err).state == badPassword {
			hangUp()
		}
	}
}

// authorize checks the token for a login or a statement.
func (s *session) authorize(ctx context.Context) (query.Tenant, error) {
	cfg := &s.server.cfg
	tenant, err := cfg.Authorize(ctx, s.user, s.token)
	if err != nil && apierr.From(err).Code == apierr.Unavailable && ctx.Err() != context.Canceled && cfg.Unverified != nil {
		cfg.Unverified()
	}
	return tenant, err
}

// converse returns a *stateError if the client should be told why it ended.
func (s *session) converse(ctx context.Context) error {
	skipping := false // after an error, the extended protocol waits for Sync
	handled := func() {}
	defer func() { handled() }()
	for s.writeErr == nil {
		handled()
		_ = s.conn.SetReadDeadline(time.Now().Add(idleTimeout))
		var err error
		handled, err = s.awaitUnlessDrained(ctx)
		if err != nil {
			return err
		}
		message, err := s.wire.Receive()
		if err != nil {
			return errorf(protocolViolation, "%v", err)
		}
		switch message.(type) {
		case *pgproto3.Terminate:
			return nil
		case *pgproto3.Flush:
			_ = s.flush() // kept in writeErr
		case *pgproto3.Sync:
			skipping = false
			_ = s.ready()
		default:
			if skipping {
				continue
			}
			if err := s.handle(ctx, message); err != nil {
				e := classify(err)
				s.server.statements.WithLabelValues(string(e.state)).Inc()
				if e.state == badPassword {
					return e
				}
				s.wire.Send(e.response("ERROR"))
				skipping = true
				if s.transaction == inTransaction {
					s.transaction = aborted
				} else if s.transaction == idle {
					s.settings.end(false)
				}
				_ = s.flush()
			}
			if _, simple := message.(*pgproto3.Query); simple {
				skipping = false
				_ = s.ready()
			}
			s.sent(64)
		}
	}
	return s.writeErr
}

func (s *session) handle(ctx context.Context, message pgproto3.FrontendMessage) error {
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	s.interrupt.Store(&interrupt)
	began := time.Now()
	limited, cancel := query.WithTimeout(ctx, s.timeout(), s.tokenWait)
	tenant, err := s.authorize(limited)
	cancel()
	s.tokenWait += time.Since(began)
	if apierr.Is(err, apierr.Unavailable) && errors.Is(context.Cause(ctx), errCanceled) {
		return errCanceled // and not an error that asks to be tried again
	}
	if err != nil {
		return err
	}
	s.tenant = tenant // its limits may have changed
	switch m := message.(type) {
	case *pgproto3.Query:
		err = s.script(ctx, m.String)
	case *pgproto3.Parse:
		err = s.parse(ctx, m)
	case *pgproto3.Bind:
		err = s.bind(ctx, m)
	case *pgproto3.Describe:
		err = s.describe(ctx, m)
	case *pgproto3.Execute:
		err = s.execute(ctx, m)
	case *pgproto3.Close:
		s.close(m)
	default:
		err = errorf(notSupported, "COPY FROM and function calls are not supported")
	}
	if err != nil && errors.Is(context.Cause(ctx), errCanceled) {
		return errCanceled
	}
	return err
}

// script is the simple protocol.
func (s *session) script(ctx context.Context, text string) error {
	statements, err := s.splitSQL(ctx, text)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		s.wire.Send(&pgproto3.EmptyQueryResponse{})
	}
	for _, text := range statements {
		st, err := s.newStatement(ctx, text)
		if err != nil {
			return err
		}
		p := &portal{statement: st}
		if err := s.run(ctx, p); err != nil {
			return err
		}
		if p.columns != nil && st.copy == nil {
			s.sendColumns(p.columns, nil)
		}
		if err := s.sendRows(ctx, p, 0); err != nil {
			p.release()
			return err
		}
	}
	return nil
}

func (s *session) ready() error {
	s.tokenWait = 0
	if s.transaction == idle {
		s.settings.end(true)
		s.dropPortals(func(p *portal) bool { return p.cursor == nil || !p.cursor.hold })
	}
	s.atRest = s.transaction == idle
	s.wire.Send(&pgproto3.ReadyForQuery{TxStatus: s.transaction})
	return s.flush()
}

// sent keeps the replies that wait for a Sync from piling up.
func (s *session) sent(bytes int) {
	s.unsent += bytes
	if s.unsent >= flushBytes {
		_ = s.flush() // kept in writeErr
	}
}

func (s *session) flush() error {
	s.unsent = 0
	if s.writeErr == nil {
		_ = s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		s.writeErr = s.wire.Flush()
	}
	return s.writeErr
}

package pgwire

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// empty is a dataset that has no fields and no rows.
type empty struct{}

func (empty) Query(_ context.Context, _ query.Tenant, r query.Request) (*query.Answer, error) {
	parsed, err := parse.Query(r.SQL)
	if err == nil {
		_, err = planner.Plan(parsed, nil, 0, r.Params...)
	}
	return &query.Answer{Now: time.Unix(0, 0)}, err
}

func (empty) Describe(context.Context, query.Tenant, string) (*query.Description, error) {
	return &query.Description{}, nil
}

func (empty) Outline(context.Context, query.Tenant, query.Request, []sql.Param) (*relational.Outline, error) {
	return &relational.Outline{}, nil
}

func (empty) Datasets(context.Context, query.Tenant) ([]string, error) { return nil, nil }

func newServer(config *tls.Config) *Server {
	return New(Config{Reads: empty{}, TLS: config, Authorize: func(_ context.Context, user, _ string) (query.Tenant, error) {
		return query.Tenant{ID: query.TenantID(len(user))}, nil
	}}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
}

func listen(t *testing.T, srv *Server) (addr string, connect func(user, mode string) (*pgconn.PgConn, error)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- srv.Serve(t.Context(), listener) }()
	t.Cleanup(func() { <-done })
	addr = listener.Addr().String()
	return addr, func(user, mode string) (*pgconn.PgConn, error) {
		conn, err := pgconn.Connect(t.Context(), "postgres://"+user+":token@"+addr+"?sslmode="+mode)
		if err == nil {
			t.Cleanup(func() { conn.Conn().Close() })
		}
		return conn, err
	}
}

func wantState(t *testing.T, err error, want state) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "SQLSTATE "+string(want)) {
		t.Errorf("got %v, want %s", err, want)
	}
}

func TestTLSIsRequiredOnceConfigured(t *testing.T) {
	donor := httptest.NewTLSServer(http.NotFoundHandler())
	donor.Close()
	_, connect := listen(t, newServer(donor.TLS))
	_, err := connect("a", "disable")
	wantState(t, err, badLogin)
	if conn, err := connect("a", "require"); err != nil || conn.Ping(t.Context()) != nil {
		t.Error("no session over TLS:", err)
	}
}

// connectBeforeAnOutage returns a session whose token can no longer be checked.
func connectBeforeAnOutage(t *testing.T, setUp string) *pgconn.PgConn {
	var outage atomic.Bool
	srv := newServer(nil)
	srv.cfg.Authorize = func(ctx context.Context, _, _ string) (query.Tenant, error) {
		if !outage.Load() {
			return query.Tenant{ID: 1}, nil
		}
		<-ctx.Done()
		return query.Tenant{}, apierr.New(apierr.Unavailable, "this node cannot verify the token now")
	}
	_, connect := listen(t, srv)
	conn, err := connect("a", "disable")
	if err != nil {
		t.Fatal(err)
	}
	if err := conn.Exec(t.Context(), setUp).Close(); err != nil {
		t.Fatal(err)
	}
	outage.Store(true)
	return conn
}

// CHK1
func TestAStatementsTimeoutBoundsTheCheckOfItsToken(t *testing.T) {
	conn := connectBeforeAnOutage(t, "SET statement_timeout = 50")
	ctx, cancel := context.WithTimeout(t.Context(), query.DefaultTimeout-time.Second)
	defer cancel()
	wantState(t, conn.Exec(ctx, "SELECT 1").Close(), "58000")
}

// TC4
func TestAStatementCanBeCanceledWhileItsTokenIsChecked(t *testing.T) {
	conn := connectBeforeAnOutage(t, "")
	ended := make(chan error, 1)
	go func() { ended <- conn.Exec(t.Context(), "SELECT 1").Close() }()
	for { // a cancel that comes before its statement does nothing
		if err := conn.CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
		select {
		case err := <-ended:
			wantState(t, err, errCanceled.state)
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func TestNeitherATenantNorStrangersKeepOthersOut(t *testing.T) {
	addr, connect := listen(t, newServer(nil))
	for range maxTenantSessions {
		if _, err := connect("a", "disable"); err != nil {
			t.Fatal(err)
		}
	}
	_, err := connect("a", "disable")
	wantState(t, err, tooManyConnections)
	for range maxLogins + 1 {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	if _, err := connect("other", "disable"); err != nil {
		t.Error(err)
	}
}

// script is a client that says its piece and ignores the replies.
type script struct {
	net.Conn
	said io.Reader
}

func (s script) Read(p []byte) (int, error)     { return s.said.Read(p) }
func (script) Write(p []byte) (int, error)      { return len(p), nil }
func (script) SetReadDeadline(time.Time) error  { return nil }
func (script) SetWriteDeadline(time.Time) error { return nil }

// No message may cause a panic, or leave memory counted.
func FuzzSession(f *testing.F) {
	f.Add("SELECT late, max(x) AS m FROM d WHERE time > now() - $1 GROUP BY 1 HAVING m IN ($1, 2); -- c", uint16(pgtype.IntervalOID), make([]byte, 16), []byte{})
	f.Add("SELECT CASE $1 WHEN 1 THEN round($1::numeric) END, * FROM d", uint16(pgtype.NumericOID), []byte{0, 1, 0, 0, 0, 0, 0, 0, 0, 7}, []byte("H\x00\x00\x00\x04"))
	f.Add("set time zone 'utc'", uint16(0), []byte{}, []byte("E\x00\x00\x00\x09\x00\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, text string, paramType uint16, param, more []byte) {
		var said []byte
		for _, m := range []pgproto3.FrontendMessage{
			&pgproto3.Query{String: text}, &pgproto3.Parse{Query: text, ParameterOIDs: []uint32{uint32(paramType)}}, &pgproto3.Describe{ObjectType: 'S'},
			&pgproto3.Bind{Parameters: [][]byte{param}, ParameterFormatCodes: []int16{1}}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{},
		} {
			said, _ = m.Encode(said)
		}
		srv := newServer(nil)
		s := newSession(srv, script{said: bytes.NewReader(append(said, more...))})
		s.codecs, s.settings.initial = pgtype.NewMap(), map[string]string{}
		s.wire.SetMaxBodyLen(maxMessageBytes)
		_ = s.converse(t.Context())
		for name := range s.portals {
			s.dropPortal(name)
		}
		for name := range s.statements {
			s.dropStatement(name)
		}
		if s.heldBytes != 0 {
			t.Errorf("%d bytes are still held", s.heldBytes)
		}
	})
}

func TestALoginIsRefusedIfItsSettingsCannotBeMet(t *testing.T) {
	_, connect := listen(t, newServer(nil))
	for _, settings := range []string{
		"options=-c%20TimeZone%3DAmerica/New_York", "options=--default-transaction-isolation%3Dserializable", "timezone=Europe/Oslo",
		"default_transaction_isolation=serializable", "shardlog.unknown_fields=nul", "shardlog.priority=high", "options=-c%20DateStyle%3DISO,DMY", "datestyle=ISO,DMY",
	} {
		_, err := connect("a", "disable&"+settings)
		wantState(t, err, notSupported)
	}
	conn, err := connect("a", "disable&TimeZone=Europe/Oslo&DateStyle=ISO&options=-c%20default_transaction_isolation%3Dread%5C%20committed")
	if err != nil {
		t.Fatal(err)
	}
	wantState(t, conn.Exec(t.Context(), "SET TRANSACTION SNAPSHOT '1'").Close(), notSupported)
}

func TestADrainEndsSessionsBetweenTransactions(t *testing.T) {
	srv := newServer(nil)
	_, connect := listen(t, srv)
	resting, err := connect("a", "disable")
	working, err2 := connect("a", "disable")
	if err != nil || err2 != nil || working.Exec(t.Context(), "BEGIN").Close() != nil {
		t.Fatal(err, err2)
	}
	drained := make(chan struct{})
	go func() { srv.Drain(t.Context()); close(drained) }()
	wantState(t, resting.WaitForNotification(t.Context()), shuttingDown)
	for _, statement := range []string{"SELECT 1", "COMMIT"} {
		if err := working.Exec(t.Context(), statement).Close(); err != nil {
			t.Fatal(statement, err)
		}
	}
	wantState(t, working.WaitForNotification(t.Context()), shuttingDown)
	<-drained
}

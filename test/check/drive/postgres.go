package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// statusOfState gives a PostgreSQL error, by its class or in full, the status that the judge knows it by.
var statusOfState = map[string]int{"28": 401, "42P01": 404, "53": 429, "57": 504, "58": 503, "08": 503}

// portLimit matches the limits that only this port has. They share a state with query_too_large.
var portLimit = regexp.MustCompile("leave no room for this one|a row is too long to send|open portals would pass")

const postgresTimeout = 8 * time.Second

// A session is one connection over the PostgreSQL wire, where positions come as a notice and a partial answer is an error.
type session struct {
	node   Node
	conn   *pgconn.PgConn // nil until it is first used
	answer *oracle.Answer // to the statement that is running
}

// readByPostgres asks one query on a connection of its own.
func (d *Driver) readByPostgres(rng *rand.Rand, l *lane) {
	s := &session{node: d.queryNode(rng)}
	d.askIn(s, rng, l)
	s.close()
}

// readInSession returns a client that keeps its connection through whatever happens, for as long as it can.
func (d *Driver) readInSession() func(*rand.Rand, *lane) {
	s := new(session)
	return func(rng *rand.Rand, l *lane) {
		if s.conn == nil || s.conn.IsClosed() {
			*s = session{node: d.queryNode(rng)}
		}
		d.askIn(s, rng, l)
	}
}

func (d *Driver) askIn(s *session, rng *rand.Rand, l *lane) {
	if s.node.Postgres == "" {
		return
	}
	op := history.Op{Kind: history.Read, Protocol: "postgres", Dataset: l.index, Node: s.node.Name, Query: d.anyQuery(rng, l), Sent: d.record.Now()}
	ctx, cancel := context.WithTimeout(context.Background(), postgresTimeout)
	defer cancel()
	err := s.connect(ctx, l.Tenant, l.token, d.cfg.Authority)
	if err == nil {
		err = s.ask(ctx, l.SQL(op.Query), rng.IntN(2) == 0)
	}
	op.Returned = d.record.Now()
	switch refusal, refused := errors.AsType[*pgconn.PgError](err); {
	case err == nil:
		op.Status, op.Answer = http.StatusOK, s.answer
	case refused:
		op.Status = cmp.Or(statusOfState[refusal.Code], statusOfState[refusal.Code[:2]], http.StatusInternalServerError)
		op.Code, op.Message, op.RetryAfter = refusal.Code, refusal.Message, true
		if refusal.Code == "54000" && !portLimit.MatchString(refusal.Message) { // The judge allows it just where it does over HTTP.
			op.Status, op.Code = http.StatusUnprocessableEntity, "query_too_large"
		}
	default:
		op.Message = err.Error()
	}
	d.record.Add(&op)
}

func (s *session) connect(ctx context.Context, tenant, token, authority string) error {
	if s.conn != nil {
		return nil
	}
	options := url.Values{"sslmode": {"disable"}}
	if authority != "" {
		options = url.Values{"sslmode": {"verify-full"}, "sslrootcert": {authority}}
	}
	options.Set("shardlog.unknown_fields", "null") // the port refuses them by default, and datasets are also read before their first batch
	cfg, err := pgconn.ParseConfig(fmt.Sprintf("postgres://%s@%s/shardlog?%s", tenant, s.node.Postgres, options.Encode()))
	if err != nil {
		return err
	}
	cfg.Password, cfg.OnNotice = token, func(_ *pgconn.PgConn, n *pgconn.Notice) {
		for _, text := range []string{n.Message, n.Detail} {
			if at := strings.Index(text, `{"positions"`); at >= 0 {
				_ = json.Unmarshal([]byte(text[at:]), s.answer) // the judge notices missing positions
			}
		}
	}
	s.conn, err = pgconn.ConnectConfig(ctx, cfg)
	return err
}

func (s *session) ask(ctx context.Context, sql string, extended bool) error {
	s.answer = new(oracle.Answer)
	var result *pgconn.Result
	if extended {
		result = s.conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	} else if results, err := s.conn.Exec(ctx, sql).ReadAll(); err != nil {
		return err
	} else {
		result = results[0]
	}
	s.answer.Rows = rowsAsJSON(result)
	return result.Err
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.conn.Close(ctx) // the node may be gone
	}
}

// rowsAsJSON writes a result as the HTTP API would.
func rowsAsJSON(result *pgconn.Result) json.RawMessage {
	rows := make([][]any, len(result.Rows))
	for i, row := range result.Rows {
		for j, text := range row {
			rows[i] = append(rows[i], cellAsJSON(result.FieldDescriptions[j].DataTypeOID, text))
		}
	}
	text, _ := json.Marshal(rows) // the judge notices unreadable rows
	return text
}

func cellAsJSON(oid uint32, text []byte) any {
	switch {
	case text == nil:
		return nil
	case oid == pgtype.BoolOID:
		return string(text) == "t"
	case oid == pgtype.TimestamptzOID:
		t, _ := time.Parse("2006-01-02 15:04:05.999999999-07", string(text))
		return t.UTC()
	case oid == pgtype.TextOID:
		return string(text)
	}
	return json.Number(text)
}

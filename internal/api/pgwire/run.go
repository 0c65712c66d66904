package pgwire

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

type column struct {
	name string
	oid  oid
}

type result struct {
	columns []column // nil if the statement returns no rows
	rows    [][]value.Value
	tag     string // empty for SELECT
	// answer has the rows counted by the query node, unless it is nil.
	answer *query.Answer
}

// release is for when the rows are sent, dropped, or counted by the session.
func (r *result) release() {
	r.answer.Release()
	r.answer = nil
}

// recognize returns a query for the engine, or else a command for the session.
// The catalog is tried last, so that no string in a real query can be taken for it.
func (s *session) recognize(text string) (*sql.Statement, *command, error) {
	if c := s.command(text); c != nil {
		return nil, c, nil
	}
	parsed, err := sql.Parse(text)
	if err != nil {
		if c := s.catalog(text); c != nil {
			return nil, c, nil
		}
	}
	return parsed, nil, err
}

// run gives a portal its result, once.
func (s *session) run(ctx context.Context, p *portal) error {
	if p.ran {
		return nil
	}
	parsed, c, err := s.recognize(p.statement.text)
	switch {
	case err != nil:
		return err
	case s.transaction == aborted && (c == nil || !c.endsTransaction):
		return errorf(failedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	case c != nil:
		p.result = result{columns: c.columns, tag: c.tag}
		p.rows, err = c.run(ctx)
	default:
		p.result, err = s.query(ctx, parsed, p)
	}
	if err == nil && !p.formats.fit(len(p.columns)) {
		err = errorf(protocolViolation, "the result has %d columns, each in text or binary", len(p.columns))
	}
	if p.ran = err == nil; p.ran {
		s.server.statements.WithLabelValues(string(success)).Inc()
	} else {
		p.release()
		p.rows = nil
	}
	return err
}

func (s *session) query(ctx context.Context, parsed *sql.Statement, p *portal) (r result, err error) {
	answer, err := s.server.cfg.Reads.Query(ctx, s.tenant, query.Request{SQL: p.statement.text, Params: p.params, Timeout: s.timeout()})
	if err != nil {
		return result{}, err
	}
	defer func() {
		if r.answer == nil {
			answer.Release()
		}
	}()
	if p.untyped > 0 { // the answer may have seen the field's first events
		if _, err := s.infer(ctx, p.statement); err != nil {
			return result{}, err
		} else if p.statement.untyped() != p.untyped {
			return result{}, errorf(tryAgain, "a field appeared while the query ran, which changed a parameter's type: try again")
		}
	}
	r = result{columns: p.statement.columns, rows: answer.Rows, answer: answer}
	if r.columns == nil {
		plan, err := parsed.Bind(answer.Now.UnixNano(), p.params...)
		if err != nil {
			return result{}, err
		}
		for i, c := range answer.Columns {
			t := typeNames[c.Type]
			if !plan.Star && plan.Columns[i].Expr.Type == value.TypeInterval {
				t = value.TypeInterval
			}
			r.columns = append(r.columns, column{c.Name, oidOf(t, !plan.Star && plan.Columns[i].Expr.IsCount())})
		}
	} else if !conforms(answer, r.columns) {
		return result{}, errResultChanged
	}
	if parsed.Dataset() != "" {
		s.notify(noticeLevel, success, provenance(answer))
	}
	for _, w := range answer.Warnings {
		s.notify(warningLevel, warning, w)
	}
	return r, nil
}

// conforms reports whether an answer can be sent under the columns that a client was promised.
func conforms(answer *query.Answer, columns []column) bool {
	if !slices.EqualFunc(answer.Columns, columns, func(a query.Column, c column) bool { return a.Name == c.name }) {
		return false
	}
	for i, c := range columns {
		want := kinds[c.oid]
		if want != value.TypeString && slices.ContainsFunc(answer.Rows, func(row []value.Value) bool {
			return !row[i].IsNull() && row[i].Type() != want
		}) {
			return false
		}
	}
	return true
}

// provenance is the part of an HTTP answer that says what it covers.
func provenance(a *query.Answer) string {
	text, _ := json.Marshal(struct { // of types that always encode
		Positions map[order.Shard]order.Position `json:"positions"`
		Expired   map[order.Shard]query.Expiry   `json:"expired,omitempty"`
		Now       time.Time                      `json:"now"`
		Stats     query.Stats                    `json:"stats"`
	}{a.Positions, a.Expired, a.Now, a.Stats})
	return string(text)
}

func (s *session) notify(level string, code state, message string) {
	if least := s.setting("client_min_messages"); least == "error" || least == "warning" && level == noticeLevel {
		return
	}
	s.wire.Send(&pgproto3.NoticeResponse{Severity: level, SeverityUnlocalized: level, Code: string(code), Message: cString(message)})
	s.sent(len(message))
}

const noticeLevel, warningLevel = "NOTICE", "WARNING"

func (s *session) sendColumns(columns []column, f formats) {
	if columns == nil {
		s.wire.Send(&pgproto3.NoData{})
		return
	}
	fields, bytes := make([]pgproto3.FieldDescription, len(columns)), 0
	for i, c := range columns {
		fields[i] = pgproto3.FieldDescription{Name: []byte(cString(c.name)), DataTypeOID: c.oid, DataTypeSize: -1, TypeModifier: -1, Format: f.of(i)}
		bytes += len(c.name) + 19
	}
	s.wire.Send(&pgproto3.RowDescription{Fields: fields})
	s.sent(bytes)
}

// sendRows sends up to limit rows, or all if that is zero.
func (s *session) sendRows(ctx context.Context, p *portal, limit int) error {
	n := len(p.rows)
	if limit > 0 {
		n = min(n, limit)
	}
	message := pgproto3.DataRow{Values: make([][]byte, len(p.columns))}
	scratch := make([]byte, 0, 1024)
	for _, row := range p.rows[:n] {
		scratch = scratch[:0]
		for i, v := range row {
			if message.Values[i] = nil; v.IsNull() {
				continue
			}
			start := len(scratch)
			var err error
			if scratch, err = s.encode(scratch, p.columns[i].oid, p.formats.of(i), v); err != nil {
				return err
			}
			message.Values[i] = scratch[start:]
		}
		s.wire.Send(&message)
		if s.sent(len(scratch) + 4*len(row) + 7); s.writeErr != nil {
			return s.writeErr
		} else if err := ctx.Err(); err != nil {
			return err
		}
	}
	if p.rows = p.rows[n:]; len(p.rows) > 0 {
		s.wire.Send(&pgproto3.PortalSuspended{})
		return nil
	}
	p.release()
	tag := p.tag
	if p.rows = nil; tag == "" {
		tag = "SELECT " + strconv.Itoa(n)
	}
	s.wire.Send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	s.sent(len(tag) + 6)
	return s.writeErr
}

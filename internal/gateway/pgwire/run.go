package pgwire

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

type column struct {
	name string
	oid  oid
	// declared tells how to read an array's elements.
	declared sql.Declared
	// typedByRows is set for an array or an element whose type is told ahead, although only its rows show it.
	typedByRows bool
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
func (s *session) recognize(ctx context.Context, text string) (*parse.Statement, *command, error) {
	if c := s.command(text); c != nil {
		return nil, c, nil
	}
	parsed, err := s.parseSQL(ctx, text)
	return parsed, nil, err
}

// run gives a portal its result, once.
func (s *session) run(ctx context.Context, p *portal) error {
	if p.ran {
		return nil
	}
	s.settings.begin()
	parsed, c, err := s.recognize(ctx, p.statement.text)
	switch {
	case err != nil:
		return err
	case s.transaction == aborted && (c == nil || !c.endsFailure):
		return errorf(failedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	case c != nil:
		p.rows, err = c.run(ctx)
		p.columns, p.tag = c.columns, c.tag
	default:
		p.result, err = s.query(ctx, parsed, p)
		if around := p.statement.around; err == nil && around != nil && around.Kind == parse.Declare {
			err = s.declare(p)
		}
	}
	if err == nil && !p.formats.fit(len(p.columns)) {
		err = errorf(protocolViolation, "the result has %d columns, each in text or binary", len(p.columns))
	}
	p.ran = err == nil
	if p.ran {
		s.server.statements.WithLabelValues(string(success)).Inc()
	} else {
		p.release()
		p.rows = nil
	}
	return err
}

// request returns a query with the session's settings.
func (s *session) request(text string, params []value.Value) query.Request {
	req := query.Request{SQL: text, Params: params, Timeout: s.timeout(), Session: s, AlertPriority: s.setting("shardlog.priority") == "alert",
		Unweighted: s.setting("shardlog.weighted") == "off"}
	req.UnknownFields, _ = query.ParseUnknownFields(s.setting("shardlog.unknown_fields")) // SET has checked it
	return req
}

func (s *session) query(ctx context.Context, parsed *parse.Statement, p *portal) (r result, err error) {
	limited, cancel := query.WithTimeout(ctx, s.timeout(), s.tokenWait)
	defer cancel()
	s.tokenWait = 0
	answer, err := s.server.cfg.Reads.Query(limited, s.tenant, s.request(cmp.Or(p.text, p.statement.text), p.params))
	if err != nil {
		return result{}, err
	}
	defer func() {
		if r.answer == nil {
			answer.Release()
		}
	}()
	r = result{rows: answer.Rows, answer: answer}
	if !p.describedAnew {
		r.columns = p.statement.columns
	}
	if r.columns == nil && relational.Needed(parsed) {
		r.columns = compositeColumns(answer.Composite)
		narrowArrays(r.columns, r.rows)
	} else if r.columns == nil {
		plan, err := s.bindSQL(ctx, parsed.Resolve(answer.Resolved), answer.Now.UnixNano(), p.params)
		if err != nil {
			return result{}, err
		}
		for i, c := range answer.Columns {
			t, e := typeNames[c.Type], expressionOf(plan, i, len(answer.Columns))
			if e.Type == value.TypeInterval {
				t = value.TypeInterval
			}
			r.columns = append(r.columns, newColumn(c.Name, t, e.IsCount(), e.Declared))
		}
		narrowArrays(r.columns, r.rows)
	} else if !conforms(answer, r.columns) {
		return result{}, errResultChanged
	} else if err := s.checkStillText(ctx, p.statement, answer); err != nil {
		return result{}, err
	} else if err := p.statement.checkTypedByRows(answer); err != nil {
		return result{}, err
	}
	if len(answer.Positions) > 0 && s.setting("shardlog.report_positions") == "on" {
		s.notify(noticeLevel, success, provenance(answer))
	}
	for _, w := range answer.Warnings {
		s.notify(warningLevel, warning, w)
	}
	return r, nil
}

// expressionOf returns what computes a result's column, or for one that * stands for, an expression of no type.
func expressionOf(plan *sql.Plan, column, columns int) *sql.Expr {
	stars := 0
	for _, c := range plan.Columns {
		if c.Expr == nil {
			stars++
		}
	}
	for _, c := range plan.Columns {
		width := 1
		if c.Expr == nil {
			width = (columns - len(plan.Columns) + stars) / stars
		}
		column -= width
		if column < 0 && c.Expr != nil {
			return c.Expr
		} else if column < 0 {
			break
		}
	}
	return &sql.Expr{}
}

// conforms reports whether an answer can be sent under the columns that a client was promised.
func conforms(answer *query.Answer, columns []column) bool {
	// A column that is only a parameter has no name until withCasts gives it its type's.
	sameName := func(a query.Column, c column) bool { return a.Name == c.name || c.name == "?column?" }
	if !slices.EqualFunc(answer.Columns, columns, sameName) {
		return false
	}
	for i, c := range columns {
		want := cmp.Or(kinds[c.oid], value.TypeString) // An array is a string until it is sent.
		if want != value.TypeString && slices.ContainsFunc(answer.Rows, func(row []value.Value) bool {
			return !row[i].IsNull() && row[i].Type() != want
		}) {
			return false
		}
		if want := kinds[elementTypes[c.oid]]; c.hasOpenElements() && want != value.TypeString &&
			slices.ContainsFunc(elementTypesIn(answer.Rows, i), func(t value.Type) bool { return t != want }) {
			return false
		}
	}
	return true
}

// checkStillText fails if a column was promised as text for want of a type, and now has one. Only
// planning afresh tells that from a column of mixed types whose rows happen to be all numbers.
func (s *session) checkStillText(ctx context.Context, st *statement, answer *query.Answer) error {
	var fresh []column
	for i, c := range st.columns {
		if t := typeNames[answer.Columns[i].Type]; c.oid != pgtype.TextOID || t == value.TypeString || t == value.TypeAny {
			continue
		}
		if fresh == nil {
			var err error
			fresh, err = s.foresee(ctx, st)
			if err != nil {
				return err
			}
		}
		if len(fresh) != len(st.columns) || fresh[i].oid != c.oid {
			return errResultChanged
		}
	}
	return nil
}

// provenance is the part of an HTTP answer that says what it covers.
func provenance(a *query.Answer) string {
	rest, _ := json.Marshal(struct { // of types that always encode
		Now   time.Time   `json:"now"`
		Stats query.Stats `json:"stats"`
	}{a.Now, a.Stats})
	return "{" + string(a.AppendCoverage(nil)) + "," + string(rest[1:])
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

// rowCapacity counts the buffer of a long row against the tenant. A row is one message, so it is encoded
// whole, and its columns may all share one long string that the answer holds once.
type rowCapacity struct {
	session *session
	held    int
}

func (r *rowCapacity) fit(bytes int) error {
	more := bytes - flushBytes - r.held
	if more <= 0 {
		return nil
	}
	if r.session.hold(more) != nil {
		return errorf(limitExceeded, "a row is too long to send beside the tenant's statements and portals, which may take %d MiB: select less, or ask over HTTP",
			r.session.server.cfg.HeldBytes>>20)
	}
	r.held += more
	return nil
}

func (r *rowCapacity) free() {
	if r.held > 0 {
		r.session.free(r.held)
	}
}

// sendRows sends up to limit rows, or all if that is zero.
func (s *session) sendRows(ctx context.Context, p *portal, limit int) error {
	if p.statement.copy != nil {
		return s.sendCopy(ctx, p)
	}
	n := len(p.rows)
	if limit > 0 {
		n = min(n, limit)
	}
	message := pgproto3.DataRow{Values: make([][]byte, len(p.columns))}
	scratch, ends, capacity := make([]byte, 0, 1024), make([]int, len(p.columns)), rowCapacity{session: s}
	defer capacity.free()
	for _, row := range p.rows[:n] {
		scratch = scratch[:0]
		for i, v := range row {
			if v.IsNull() {
				continue
			}
			var err error
			scratch, err = s.encode(scratch, p.columns[i], p.formats.of(i), v)
			if err := cmp.Or(err, capacity.fit(len(scratch))); err != nil {
				return err
			}
			ends[i] = len(scratch)
		}
		// Values are cut only now, or they would keep each smaller buffer that scratch has had.
		start := 0
		for i, v := range row {
			message.Values[i] = nil
			if !v.IsNull() {
				message.Values[i], start = scratch[start:ends[i]], ends[i]
			}
		}
		s.wire.Send(&message)
		s.sent(len(scratch) + 4*len(row) + 7)
		if s.writeErr != nil {
			return s.writeErr
		} else if err := ctx.Err(); err != nil {
			return err
		}
	}
	p.rows = p.rows[n:]
	if len(p.rows) > 0 {
		s.wire.Send(&pgproto3.PortalSuspended{})
		return nil
	}
	p.release()
	tag := p.tag
	p.rows = nil
	if tag == "" {
		tag = "SELECT " + strconv.Itoa(n)
	}
	s.wire.Send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	s.sent(len(tag) + 6)
	return s.writeErr
}

package pgwire

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// entryBytes is about what an empty statement or portal holds.
const entryBytes = 512

// statement keeps its text and not its tree, which is 40 times the size.
type statement struct {
	text string
	// around is the DECLARE or COPY that text is the query of, or nil. copy is set for a COPY.
	around *parse.Utility
	copy   *copyFormat
	// params has a 0 where neither the client nor the text has given a type.
	params []oid
	// declared says which of those types the client gave.
	declared []bool
	// quoted marks the parameters that act as quoted literals, whatever type they are sent in.
	quoted []bool
	// inferred is set once the parameters that the client left open have been given types.
	inferred bool
	// columns are fixed once the client has been told, since it may not ask again.
	columns []column
	// described is set once the client has asked about the statement itself, and so counts on those in every portal.
	described bool
	// bytes includes columnBytes.
	columnBytes int
	bytes       int
}

// portal is a statement with its parameters, and then with the rows not yet sent.
type portal struct {
	statement *statement
	params    []value.Value
	formats   formats
	// text is run in place of the statement's, if its parameters need casts.
	text string
	ran  bool
	// describedAnew is set if the client is told this portal's own columns, so that they may differ from the last ones.
	describedAnew bool
	result
	cursor *cursor // or nil
	bytes  int
	// rowsHeld and columnsHeld are set once bytes includes those.
	rowsHeld, columnsHeld bool
}

func (s *session) parse(ctx context.Context, m *pgproto3.Parse) error {
	if m.Name != "" && s.statements[m.Name] != nil {
		return errorf(duplicateStatement, "prepared statement %.63q already exists", m.Name)
	}
	s.dropStatement(m.Name)
	texts, err := s.splitSQL(ctx, m.Query)
	if err != nil {
		return err
	} else if len(texts) > 1 {
		return errorf(syntaxError, "cannot insert multiple commands into a prepared statement")
	}
	st, err := s.newStatement(ctx, append(texts, "")[0])
	if err != nil {
		return err
	}
	count := len(m.ParameterOIDs)
	parsed, _, err := s.recognize(ctx, st.text)
	if err != nil {
		return err
	} else if parsed != nil {
		count = max(count, parsed.Params)
	}
	st.params, st.declared, st.quoted = make([]oid, count), make([]bool, count), make([]bool, count)
	for i, t := range m.ParameterOIDs {
		if t != unknownType && t != openType {
			st.params[i], st.declared[i] = t, t != 0
		}
	}
	if parsed != nil {
		if err := st.castDeclared(); err != nil {
			return err
		}
	}
	st.bytes = entryBytes + len(m.Name) + max(len(m.Query), len(st.text)) + 6*count
	if err := s.hold(st.bytes); err != nil {
		return err
	}
	s.statements[m.Name] = st
	s.wire.Send(&pgproto3.ParseComplete{})
	return nil
}

func (s *session) statement(name string) (*statement, error) {
	if st := s.statements[name]; st != nil {
		return st, nil
	}
	return nil, errorf(noSuchStatement, "prepared statement %.63q does not exist", name)
}

func (s *session) portal(name string) (*portal, error) {
	if p := s.portals[name]; p != nil {
		return p, nil
	}
	return nil, errorf(noSuchPortal, "portal %.63q does not exist", name)
}

func (s *session) bind(ctx context.Context, m *pgproto3.Bind) error {
	st, err := s.statement(m.PreparedStatement)
	switch {
	case err != nil:
		return err
	case m.DestinationPortal != "" && s.portals[m.DestinationPortal] != nil:
		return errorf(duplicatePortal, "portal %.63q already exists", m.DestinationPortal)
	case len(m.Parameters) != len(st.params) || !formats(m.ParameterFormatCodes).fit(len(st.params)):
		return errorf(protocolViolation, "the statement takes %d parameters, each in text or binary", len(st.params))
	case !st.inferred && slices.Contains(st.params, 0):
		if _, err := s.infer(ctx, st); err != nil {
			return err
		}
	}
	s.dropPortal(m.DestinationPortal)
	p := &portal{statement: st, formats: m.ResultFormatCodes}
	p.bytes = st.bytes + len(m.DestinationPortal) + 2*len(p.formats) // it may outlive its statement
	for i, data := range m.Parameters {
		v, err := s.decodeParam(st, i, formats(m.ParameterFormatCodes).of(i), data)
		if err != nil {
			return errorf(badValue, "parameter $%d: %v", i+1, err)
		}
		p.params, p.bytes = append(p.params, v), p.bytes+v.Size()
	}
	p.text, err = st.withCasts(p.params)
	if err != nil {
		return err
	}
	p.bytes += len(p.text)
	if err := s.hold(p.bytes); err != nil {
		return err
	}
	s.portals[m.DestinationPortal] = p
	s.wire.Send(&pgproto3.BindComplete{})
	return nil
}

func (s *session) describe(ctx context.Context, m *pgproto3.Describe) error {
	if m.ObjectType == 'S' {
		st, err := s.statement(m.Name)
		if err != nil {
			return err
		}
		if st.columns == nil {
			columns, err := s.foresee(ctx, st)
			if err == nil {
				err = s.narrowByRunning(ctx, st, columns)
			}
			if err != nil {
				return err
			}
			if err := s.fix(st, columns); err != nil {
				return err
			}
		}
		st.described = true
		told := make([]oid, len(st.params))
		for i, t := range st.params {
			told[i] = cmp.Or(t, openType)
		}
		s.wire.Send(&pgproto3.ParameterDescription{ParameterOIDs: told})
		s.sent(4 * len(st.params))
		if st.around != nil {
			s.sendColumns(nil, nil)
		} else {
			s.sendColumns(st.columns, nil)
		}
		return nil
	}
	p, err := s.portal(m.Name)
	if err != nil {
		return err
	}
	if p.statement.around != nil {
		s.sendColumns(nil, nil)
		return nil
	}
	// The rows tell their types best, and reading changes nothing.
	if c := s.command(p.statement.text); c == nil || c.columns != nil {
		p.describedAnew = !p.statement.described
		if err := s.run(ctx, p); err != nil {
			return err
		}
		if err := s.fix(p.statement, p.columns); err != nil {
			return err
		}
		if len(s.portals) > 1 {
			if err := cmp.Or(s.holdColumns(p), s.holdRows(p)); err != nil {
				s.dropPortal(m.Name)
				return err
			}
		}
	}
	s.sendColumns(p.columns, p.formats)
	return nil
}

func (s *session) fix(st *statement, columns []column) error {
	more := max(0, sizeOf(columns)-st.columnBytes)
	if err := s.hold(more); err != nil {
		return err
	}
	st.columns, st.columnBytes, st.bytes = columns, st.columnBytes+more, st.bytes+more
	return nil
}

func sizeOf(columns []column) (bytes int) {
	for _, c := range columns {
		bytes += len(c.name) + int(unsafe.Sizeof(c))
	}
	return bytes
}

// holdColumns counts a portal's columns, which stay after its rows have been sent, unless they are its statement's.
func (s *session) holdColumns(p *portal) error {
	if p.columnsHeld || len(p.columns) == 0 || len(p.statement.columns) > 0 && &p.statement.columns[0] == &p.columns[0] {
		return nil
	}
	bytes := sizeOf(p.columns)
	if err := s.hold(bytes); err != nil {
		return err
	}
	p.columnsHeld, p.bytes = true, p.bytes+bytes
	return nil
}

func (s *session) execute(ctx context.Context, m *pgproto3.Execute) error {
	p, err := s.portal(m.Portal)
	if err != nil {
		return err
	}
	if p.statement.text == "" {
		s.wire.Send(&pgproto3.EmptyQueryResponse{})
		return nil
	}
	err = s.run(ctx, p)
	if err == nil {
		err = s.holdColumns(p)
	}
	if err == nil && m.MaxRows > 0 && int(m.MaxRows) < len(p.rows) {
		err = s.holdRows(p)
	}
	if err == nil {
		err = s.sendRows(ctx, p, int(m.MaxRows))
	}
	if err != nil {
		s.dropPortal(m.Portal) // or its rest could pass for a whole result
	}
	return err
}

func (s *session) holdRows(p *portal) error {
	if p.rowsHeld {
		return nil
	}
	bytes := 0
	for _, row := range p.rows {
		for _, v := range row {
			bytes += v.Size()
		}
	}
	if err := s.hold(bytes); err != nil {
		return err
	}
	p.rowsHeld, p.bytes = true, p.bytes+bytes
	p.release()
	return nil
}

func (s *session) close(m *pgproto3.Close) {
	if m.ObjectType == 'S' {
		s.dropStatement(m.Name)
	} else {
		s.dropPortal(m.Name)
	}
	s.wire.Send(&pgproto3.CloseComplete{})
}

func (s *session) dropStatement(name string) {
	if st := s.statements[name]; st != nil {
		s.free(st.bytes)
		delete(s.statements, name)
	}
}

func (s *session) dropPortal(name string) {
	if p := s.portals[name]; p != nil {
		p.release()
		s.free(p.bytes)
		delete(s.portals, name)
	}
}

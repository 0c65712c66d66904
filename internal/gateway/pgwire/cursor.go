package pgwire

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// cursor is what DECLARE adds to a portal. Its query has run to the end, so all
// that is fetched comes from one answer, at one set of positions.
type cursor struct {
	// all is the whole result, of which the portal's rows are the rest.
	all     [][]value.Value
	pastEnd bool
	// hold keeps it when its transaction ends.
	hold bool
}

func firstWord(text string) string {
	end := strings.IndexFunc(text, func(r rune) bool { return r|0x20 < 'a' || r|0x20 > 'z' })
	if end < 0 {
		end = len(text)
	}
	return strings.ToLower(text[:end])
}

// newStatement takes the query out of DECLARE or COPY, so that its parameters and its run are like any other's.
func (s *session) newStatement(ctx context.Context, text string) (*statement, error) {
	if word := firstWord(text); word != "declare" && word != "copy" {
		return &statement{text: text}, nil
	}
	st := &statement{}
	err := s.metered(ctx, text, func(*sql.Meter) (err error) {
		st.around, err = parse.UtilityOf(text)
		return err
	})
	if err != nil {
		return nil, err
	}
	st.text = strings.TrimSpace(st.around.Query)
	if st.text == "" || s.command(st.text) != nil {
		return nil, errorf(syntaxError, "DECLARE and COPY need a SELECT")
	}
	if st.around.Kind == parse.Copy {
		st.copy, err = newCopyFormat(st.around.Options)
	}
	return st, err
}

// declare moves a portal's result into a new cursor.
func (s *session) declare(p *portal) error {
	declared := p.statement.around
	if s.portals[declared.Cursor] != nil {
		return errorf(duplicatePortal, "cursor %.63q already exists", declared.Cursor)
	}
	// The text and the names may be slices of a long script, which the cursor must not keep.
	p.columns = slices.Clone(p.columns)
	for i := range p.columns {
		p.columns[i].name = strings.Clone(p.columns[i].name)
	}
	c := &portal{statement: &statement{text: strings.Clone(p.statement.text), columns: p.columns}, ran: true, result: p.result,
		cursor: &cursor{all: p.rows, hold: declared.Hold}, bytes: entryBytes + len(p.statement.text) + sizeOf(p.columns)}
	if err := s.hold(c.bytes); err != nil {
		return err
	}
	s.portals[declared.Cursor], p.result = c, result{tag: "DECLARE CURSOR"}
	if err := s.holdRows(c); err != nil {
		s.dropPortal(declared.Cursor)
		return err
	}
	return nil
}

// cursorCommand returns FETCH, MOVE or CLOSE.
func (s *session) cursorCommand(text string) *command {
	u, err := parse.UtilityOf(text)
	if err != nil {
		return action("", func() error { return err })
	}
	if u.Kind == parse.Close && u.Cursor == "" {
		return action("CLOSE CURSOR ALL", func() error {
			s.dropPortals(func(p *portal) bool { return p.cursor != nil })
			return nil
		})
	}
	p := s.portals[u.Cursor]
	switch {
	case p == nil || p.cursor == nil:
		return action("", func() error { return errorf(noSuchPortal, "cursor %.63q does not exist", u.Cursor) })
	case u.Kind == parse.Close:
		return action("CLOSE CURSOR", func() error {
			s.dropPortal(u.Cursor)
			return nil
		})
	}
	c := &command{}
	if u.Kind == parse.Fetch {
		c.columns = p.columns
	}
	c.run = func(context.Context) ([][]value.Value, error) {
		rows := p.fetch(u)
		if u.Kind == parse.Move {
			c.tag = "MOVE " + strconv.Itoa(len(rows))
			return nil, nil
		}
		c.tag = "FETCH " + strconv.Itoa(len(rows))
		return rows, nil
	}
	return c
}

// fetch moves a cursor, and returns the rows that it came to.
func (p *portal) fetch(u *parse.Utility) (rows [][]value.Value) {
	// Positions count rows from 1, with 0 before the first and n+1 after the last.
	all := p.cursor.all
	n := len(all)
	from := n - len(p.rows)
	if p.cursor.pastEnd {
		from = n + 1
	}
	to := from + int(u.Count)
	if u.Absolute && u.Count >= 0 {
		to = int(u.Count)
	} else if u.Absolute {
		to = n + 1 + int(u.Count)
	}
	to = min(max(to, 0), n+1)
	p.rows, p.cursor.pastEnd = all[min(to, n):], to > n
	switch {
	case u.Jump:
		return all[max(to-1, 0):min(to, n)]
	case to >= from:
		return all[min(from, n):min(to, n)]
	}
	rows = slices.Clone(all[max(to-1, 0) : from-1])
	slices.Reverse(rows)
	return rows
}

func (s *session) dropPortals(which func(*portal) bool) {
	for name, p := range s.portals {
		if which(p) {
			s.dropPortal(name)
		}
	}
}

package sql

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/value"
)

const maxParams = 65535

// Statement is a parsed query. It is immutable, so it can be cached and bound
// many times, concurrently.
type Statement struct {
	tree                   *pg.SelectStmt
	schema, dataset, alias string
	isCondition            bool
	params                 int
	longNames              map[string]string // by the stand-in that was parsed
	// blanks are the literals that stand for times, if a Form was parsed.
	blanks map[string]int
	times  []string
}

// Parse parses one SELECT. Its expressions are checked by Bind.
func Parse(text string) (*Statement, error) {
	s, err := parse(text)
	if err != nil {
		return nil, err
	}
	if err := s.readFrom(); err != nil {
		return nil, err
	}
	return s, nil
}

func parse(text string) (*Statement, error) {
	defer takeTurn(text)()
	s := &Statement{}
	text, err := s.prepare(text)
	if err != nil {
		return nil, err
	}
	parsed, err := pg.Parse(text)
	if err != nil {
		return nil, parserError(err)
	}
	if len(parsed.Stmts) != 1 {
		return nil, errorf("expected one statement, but there are %d", len(parsed.Stmts))
	}
	s.tree = parsed.Stmts[0].Stmt.GetSelectStmt()
	var unsupported string
	switch tree := s.tree; {
	case tree == nil:
		return nil, errorf("only SELECT is supported")
	case tree.Op != pg.SetOperation_SETOP_NONE:
		unsupported = "UNION, INTERSECT and EXCEPT are"
	case tree.WithClause != nil:
		unsupported = "WITH is"
	case tree.IntoClause != nil:
		unsupported = "INTO is"
	case tree.ValuesLists != nil:
		unsupported = "VALUES is"
	case tree.WindowClause != nil:
		unsupported = "WINDOW is"
	case tree.LockingClause != nil:
		unsupported = "FOR UPDATE and FOR SHARE are"
	case tree.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		unsupported = "WITH TIES is"
	case len(tree.DistinctClause) > 0 && tree.DistinctClause[0].GetNode() != nil:
		unsupported = "DISTINCT ON is"
	default:
		return s, nil
	}
	return nil, errorf("%s not supported", unsupported)
}

func (s *Statement) readFrom() error {
	from := s.tree.FromClause
	if len(from) == 0 {
		return nil
	}
	table := from[0].GetRangeVar()
	switch {
	case len(from) > 1 || table == nil:
		return errorf("FROM takes one dataset: joins, subqueries and functions are not supported there")
	case table.Catalogname != "" || table.Schemaname != "" && table.Schemaname != "public":
		return errorf("there is no schema %q: name the dataset alone", table.Schemaname)
	case len(table.Alias.GetColnames()) > 0:
		return errorf("renaming fields in FROM is not supported")
	}
	s.schema, s.dataset, s.alias = table.Schemaname, s.identifier(table.Relname), s.identifier(table.Alias.GetAliasname())
	return nil
}

// Dataset returns the dataset after FROM, or "" if there is none.
func (s *Statement) Dataset() string { return s.dataset }

// Params returns the highest n of the parameters $n in the statement.
func (s *Statement) Params() int { return s.params }

// Bind plans the statement with now() at the given nanoseconds since the Unix
// epoch, and with values for $1, $2 and so on. A string acts as a quoted
// literal would, so it can stand for a time.
func (s *Statement) Bind(now int64, params ...value.Value) (plan *Plan, err error) {
	defer catch(&err)
	p := planner{translator: translator{statement: s, now: value.Time(now), params: params}}
	return p.plan(), nil
}

// ParseCondition parses the condition of a delete.
//
// Conditions are kept as text in shard logs. Once one has been accepted, every
// later version must accept it and match the same events.
func ParseCondition(text string) (condition *Condition, err error) {
	s, err := parse("SELECT WHERE\n" + text)
	if err != nil {
		return nil, err
	}
	tree := s.tree
	if tree.GroupClause != nil || tree.HavingClause != nil || tree.SortClause != nil || tree.LimitCount != nil || tree.LimitOffset != nil {
		return nil, errorf("a delete takes a condition and nothing after it")
	}
	s.isCondition = true

	defer catch(&err)
	t := translator{statement: s}
	times, filter := t.where(tree.WhereClause)
	var scan layout
	scan.place(filter)
	return &Condition{Range: times, Filter: filter, Fields: slices.Clip(scan.fields)}, nil
}

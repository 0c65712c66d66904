package sql

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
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
	hexNames               bool              // some are written as by QuoteField
	dottedNames            [][]string        // the parts of each name that has several
	needsTypes             bool              // of its fields, to give a quoted literal one
	typedFields            []string          // those to ask about
	resolved               map[string]string // the field that a qualified name stands for
	// blanks are the literals that stand for times, if a Form was parsed.
	blanks map[string]int
	times  []string
	meter  *Meter // set by Metered

	notPlain   error // why Bind can't plan it
	explain    Explain
	froms      int      // how many times the text has FROM or TABLE
	tableNames []string // unless dataset is the only one
}

// Parse parses one SELECT, or an EXPLAIN of one. Its expressions are checked by Bind.
func Parse(text string) (*Statement, error) {
	s, err := parseAny(text)
	if err != nil {
		return nil, err
	}
	if s.notPlain == nil {
		s.notPlain = s.readFrom()
	}
	if s.notPlain != nil || s.froms > len(s.tree.FromClause) {
		walk(s.tree.ProtoReflect(), s.noteTableName)
	}
	if len(s.tableNames) > maxTableNames {
		return nil, errorf("a statement may name at most %d datasets and WITH queries", maxTableNames)
	}
	return s, nil
}

// parse parses a SELECT whose clauses Bind knows.
func parse(text string) (*Statement, error) {
	s, err := parseAny(text)
	if err != nil {
		return nil, err
	}
	return s, s.notPlain
}

func parseAny(text string) (*Statement, error) {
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
	statement := parsed.Stmts[0].Stmt
	if explain := statement.GetExplainStmt(); explain != nil {
		statement, err = s.readExplain(explain)
		if err != nil {
			return nil, err
		}
	}
	s.tree = statement.GetSelectStmt()
	if s.tree != nil && strings.Contains(text, ".") {
		walk(s.tree.ProtoReflect(), s.noteDottedName)
	}
	if s.tree != nil && strings.ContainsAny(text, "'$") && choiceKeyword.MatchString(text) {
		walk(s.tree.ProtoReflect(), s.noteChoice)
	}
	if s.needsTypes {
		walk(s.tree.ProtoReflect(), s.noteField)
	}
	var unsupported string
	switch tree := s.tree; {
	case tree == nil:
		return nil, errorf("only SELECT is supported")
	case s.explain != NoExplain:
		unsupported = "EXPLAIN is"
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
	s.notPlain = errorf("%s not supported here", unsupported)
	return s, nil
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
	if s.notPlain != nil {
		return nil, s.notPlain
	}
	defer catch(&err)
	p := planner{translator: s.translator(now)}
	p.params = params
	plan = p.plan()
	plan.Deciding = s.DecidingFields()
	return plan, nil
}

func (s *Statement) translator(now int64) translator {
	return translator{statement: s, builder: builder{now: value.Time(now), meter: s.meter}}
}

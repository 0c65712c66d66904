package parse

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/sql"
)

const maxParams = 65535

// Statement is a parsed query. It is immutable, so it can be cached and planned
// many times, concurrently.
type Statement struct {
	// Sampled is set in a copy that is planned only to be described, with samples for its parameters.
	Sampled bool

	// Tree has stand-ins for long names, which Identifier undoes, and a Template's placeholders for quoted times.
	Tree *pg.SelectStmt
	// Dataset is the one after FROM, or "" if there is none or the statement is not plain.
	Schema, Dataset, Alias string
	// Params is the highest n of the parameters $n.
	Params int
	// NotPlain says why this is more than a SELECT over one dataset, and so needs package relational.
	NotPlain error
	Explain  Explain
	// Resolved is the field that each of the QualifiedNames stands for: see Resolve.
	Resolved map[string]string
	// Placeholders gives the place in Times of each literal that stands for one, if a Template was parsed.
	Placeholders map[string]int
	Times        []string
	// TableNames has the names in all FROM clauses, once each. They include every dataset that the statement reads.
	TableNames []string
	// Tables has each mention of one that is not of an earlier WITH query.
	Tables []*pg.RangeVar

	scopes       map[*pg.SelectStmt]*Scope
	dotted       map[*pg.ColumnRef]*Name
	longNames    map[string]string // by the stand-in that was parsed
	hexNames     bool              // some are written as by QuoteField
	mergedFields []string          // those that || may join with a JSON object
	needsTypes   bool              // of its fields, to give a quoted literal one
	typedFields  []string          // those to ask about
}

// Query parses one SELECT, or an EXPLAIN of one. Its expressions are checked when it is planned.
func Query(text string) (*Statement, error) {
	s, err := parseAny(text)
	if err != nil {
		return nil, err
	}
	if s.NotPlain == nil {
		s.NotPlain = s.readFrom()
	}
	if len(s.TableNames) > maxTableNames {
		return nil, sql.Errorf("a statement may name at most %d datasets and WITH queries", maxTableNames)
	}
	return s, nil
}

// plain parses a SELECT that is plain but for its FROM.
func plain(text string) (*Statement, error) {
	s, err := parseAny(text)
	if err != nil {
		return nil, err
	}
	return s, s.NotPlain
}

func parseAny(text string) (*Statement, error) {
	s, parsed, err := Any(text)
	if err != nil {
		return nil, err
	}
	statement := parsed.Stmts[0].Stmt
	if explain := statement.GetExplainStmt(); explain != nil {
		statement, err = s.readExplain(explain)
		if err != nil {
			return nil, err
		}
	}
	s.Tree = statement.GetSelectStmt()
	var unsupported string
	switch tree := s.Tree; {
	case tree == nil:
		return nil, sql.Errorf("only SELECT is supported")
	case s.Explain != NoExplain:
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
	s.NotPlain = sql.Errorf("%s not supported here", unsupported)
	return s, nil
}

func (s *Statement) readFrom() error {
	from := s.Tree.FromClause
	if len(from) == 0 {
		return nil
	}
	table := from[0].GetRangeVar()
	switch {
	case len(from) > 1 || table == nil:
		return sql.Errorf("FROM takes one dataset: joins, subqueries and functions are not supported there")
	case table.Catalogname != "" || table.Schemaname != "" && table.Schemaname != "public":
		return sql.Errorf("there is no schema %q: name the dataset alone", table.Schemaname)
	case len(table.Alias.GetColnames()) > 0:
		return sql.Errorf("renaming fields in FROM is not supported")
	}
	s.Schema, s.Dataset, s.Alias = table.Schemaname, s.Identifier(table.Relname), s.Identifier(table.Alias.GetAliasname())
	return nil
}

// Condition parses the condition of a delete, as the WHERE of a statement that has nothing else.
func Condition(text string, resolved map[string]string) (*Statement, error) {
	s, err := plain("SELECT WHERE\n" + text)
	if err != nil {
		return nil, err
	}
	if s.hexNames { // No dialect has them, so an earlier build could not read the delete.
		return nil, sql.Errorf("expected a name after the dot")
	}
	tree := s.Tree
	if tree.GroupClause != nil || tree.HavingClause != nil || tree.SortClause != nil || tree.LimitCount != nil || tree.LimitOffset != nil {
		return nil, sql.Errorf("a delete takes a condition and nothing after it")
	}
	s.Resolved = resolved
	return s, nil
}

// Explain says whether a statement asks for its plan in place of its rows.
type Explain uint8

// The kinds of EXPLAIN.
const (
	NoExplain Explain = iota
	ExplainPlan
	ExplainAnalyze
)

// maxTableNames bounds the different names in a statement's FROM clauses.
const maxTableNames = 256

// TimeLiteralMark is a location that the parser never gives.
const TimeLiteralMark = -2

// TimeLiteral returns the node for one of Times, which a RowCompiler tells from other literals.
func TimeLiteral(text string) *pg.Node { return pg.MakeAConstStrNode(text, TimeLiteralMark) }

// readExplain returns the statement that is to be explained.
func (s *Statement) readExplain(explain *pg.ExplainStmt) (*pg.Node, error) {
	s.Explain = ExplainPlan
	for _, node := range explain.Options {
		option := node.GetDefElem()
		arg := option.Arg.GetString_().GetSval()
		off := arg == "false" || arg == "off" || option.Arg.GetInteger() != nil && option.Arg.GetInteger().Ival == 0
		switch option.Defname {
		case "analyze":
			if !off {
				s.Explain = ExplainAnalyze
			}
		case "verbose", "costs", "buffers", "timing", "summary", "settings":
		default:
			if option.Defname != "format" || arg != "text" {
				return nil, sql.Errorf("EXPLAIN has no option %s %s: it takes ANALYZE, and gives text", option.Defname, arg)
			}
		}
	}
	return explain.Query, nil
}

// Any reads one statement and resolves its names. It leaves it to the caller what it may hold.
func Any(text string) (*Statement, *pg.ParseResult, error) {
	defer acquirePermit(text)()
	s := &Statement{scopes: map[*pg.SelectStmt]*Scope{}, dotted: map[*pg.ColumnRef]*Name{}}
	text, err := s.prepare(text)
	if err != nil {
		return nil, nil, err
	}
	parsed, err := parseOne(text)
	if err != nil {
		return nil, nil, err
	}
	r := resolver{Statement: s}
	r.visit(parsed.Stmts[0].Stmt, nil)
	if r.steps > maxResolverSteps {
		return nil, nil, sql.Errorf("the query is too complex to plan")
	}
	s.noteTypeQuestions(parsed)
	return s, parsed, nil
}

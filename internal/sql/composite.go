package sql

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Bind plans only a plain SELECT over one dataset. Package relational plans the
// others, from what this file gives it.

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

// Tree returns the parse tree, which must not be changed. Pass its names through
// Identifier, and its quoted literals through TimeIndex.
func (s *Statement) Tree() *pg.SelectStmt { return s.tree }

// Identifier returns the name that the user wrote, given the one in the tree.
func (s *Statement) Identifier(parsed string) string { return s.identifier(parsed) }

// Times returns the quoted times that the tree has blanks for, if the statement came from a Form.
func (s *Statement) Times() []string { return s.times }

// TimeIndex returns the place among Times of a quoted literal in the tree, if that is a blank.
func (s *Statement) TimeIndex(parsed string) (index int, isBlank bool) {
	index, isBlank = s.blanks[parsed]
	return index, isBlank
}

// timeLiteralMark is a location that the parser never gives.
const timeLiteralMark = -2

// TimeLiteral returns the node for one of Times, which a RowCompiler tells from other literals.
func TimeLiteral(text string) *pg.Node { return pg.MakeAConstStrNode(text, timeLiteralMark) }

// IsTime reports whether v is a time, or a string that reads as one within the range that can be computed with.
func IsTime(v value.Value) bool { return !fromText(v, tTime, parseInstant).IsNull() }

// Plain reports whether Bind knows all of the statement's clauses. It may still refuse an expression.
func (s *Statement) Plain() bool { return s.notPlain == nil }

// Explain returns the kind of EXPLAIN that the statement is.
func (s *Statement) Explain() Explain { return s.explain }

// TableNames returns the names in all FROM clauses, which include every dataset that the statement reads.
func (s *Statement) TableNames() []string {
	if s.tableNames == nil && s.dataset != "" {
		return []string{s.dataset}
	}
	return s.tableNames
}

func (s *Statement) noteTableName(node protoreflect.Message) {
	table, ok := node.Interface().(*pg.RangeVar)
	if ok && len(s.tableNames) <= maxTableNames && !slices.Contains(s.tableNames, s.identifier(table.Relname)) {
		s.tableNames = append(s.tableNames, s.identifier(table.Relname))
	}
}

// readExplain returns the statement that is to be explained.
func (s *Statement) readExplain(explain *pg.ExplainStmt) (*pg.Node, error) {
	s.explain = ExplainPlan
	for _, node := range explain.Options {
		option := node.GetDefElem()
		arg := option.Arg.GetString_().GetSval()
		off := arg == "false" || arg == "off" || option.Arg.GetInteger() != nil && option.Arg.GetInteger().Ival == 0
		switch option.Defname {
		case "analyze":
			if !off {
				s.explain = ExplainAnalyze
			}
		case "verbose", "costs", "buffers", "timing", "summary", "settings":
		default:
			if option.Defname != "format" || arg != "text" {
				return nil, errorf("EXPLAIN has no option %s %s: it takes ANALYZE, and gives text", option.Defname, arg)
			}
		}
	}
	return explain.Query, nil
}

package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A lookalike is text that begins as a time or an array does, and is neither, such as a log line that starts with a date.
// Times go by their instants, and such text must go by its bytes beside them. No one order does both. So a field in which
// a sort or an aggregate meets a lookalike is text: the statement starts again with BytesOption, and gives PostgreSQL's answer.

// IsLookalike reports whether v is such text.
func IsLookalike(v value.Value) bool {
	return HasContentStart(v) && ContentOf(v) == PlainText
}

// BeginsLikeContent reports whether s begins as a time or an array does.
func BeginsLikeContent(s string) bool {
	return strings.HasPrefix(s, "[") || len(s) > 4 && s[4] == '-' && strings.Trim(s[:4], "0123456789") == ""
}

// OrderOfPair orders two values as a field that had only those would be ordered.
func OrderOfPair(a, b value.Value) int {
	if IsLookalike(a) || IsLookalike(b) {
		return ByText.Order(a, b)
	}
	return ByContent.Order(a, b)
}

// HasContentStart is BeginsLikeContent for any value. A value without it has the same place in the order by content and by bytes.
func HasContentStart(v value.Value) bool {
	return v.Kind() == value.KindString && BeginsLikeContent(v.Str())
}

// A probe is always true. LookalikeProbe raises its warning bit for a lookalike, and TieProbe for a time or an array too.
var LookalikeProbe, TieProbe = newProbe(IsLookalike), newProbe(HasContentStart)

// IsProbe reports whether e is a call of a probe.
func (e *Expr) IsProbe() bool { return e.Fn == LookalikeProbe || e.Fn == TieProbe }

func newProbe(raises func(value.Value) bool) *Function {
	return &Function{Params: takes(tAny), Result: tBool, AcceptsNull: true,
		EvalChecked: func(v, _, _ value.Value) (value.Value, Problem) {
			if raises(v) {
				return value.Bool(true), UnsuitableValue
			}
			return value.Bool(true), NoProblem
		}}
}

// Ordering says where a plan orders fields' strings by their content.
type Ordering struct {
	// Unseen are the fields whose order decides what the answer shows, while most of their values never reach it.
	// Each that has StringOption has one of Probes, which are in the plan's filter.
	Unseen []string
	Probes []*Expr
	// Columns are those of the answer that go by content.
	Columns []OrderedColumn
	// SeesAll keeps a scan from skipping the events that can't be among the first by time. See TieOption.
	SeesAll bool
}

// OrderedColumn is a column of an answer that passes on the strings of some fields.
type OrderedColumn struct {
	// Index is its place, or -1 for one of those that * stands for, which has its one field's name.
	Index  int
	Fields []string
	// IsSortKey is unset if only a composite statement that reads the answer may order it.
	IsSortKey bool
	// BreaksTies is set for a later sort key under a LIMIT or an OFFSET, unless its fields have TieOption.
	BreaksTies bool
}

// RaisedBy returns the fields for which one kind of probe has raised its bit, given the scan's warnings.
func (o *Ordering) RaisedBy(kind *Function, w Warnings) (fields []string) {
	for _, probe := range o.Probes {
		if probe.Fn == kind && w&probe.Warn != 0 {
			fields = append(fields, probe.Args[0].Name)
		}
	}
	return fields
}

// ContentsOf reports whether a column has a lookalike, and whether it has a time or an array. Without both, either order gives the same.
func ContentsOf(rows [][]value.Value, column int) (hasLookalike, hasContent bool) {
	for _, row := range rows {
		if v := row[column]; HasContentStart(v) {
			isPlain := ContentOf(v) == PlainText
			hasLookalike, hasContent = hasLookalike || isPlain, hasContent || !isPlain
		}
	}
	return hasLookalike, hasContent
}

package summary

import (
	"bytes"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// A Measure is an aggregate whose state each class has.
type Measure struct {
	// Func is as engine.StoredAs gives it.
	Func sql.AggFunc
	// The argument is a Field, or else a Formula in SQL. That has only stored fields and numbers in it, so that no
	// definition changes what it means, and no text of a user's outlives a delete.
	Field, Formula string
}

// maxFormulaBytes bounds a formula, and so the work that it can cost each event.
const maxFormulaBytes = 200

func quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func (m Measure) String() string {
	if m.Formula != "" {
		return m.Func.String() + "(" + m.Formula + ")"
	}
	return m.Func.String() + "(" + quote(m.Field) + ")"
}

// measureOf returns the measure that an aggregate can be added up from, if there is one.
func measureOf(call *sql.Agg) (m Measure, ok bool) {
	m.Func, ok = engine.StoredAs(call)
	if !ok {
		return m, false
	}
	if call.Arg.Op == sql.OpSlot {
		_, isDerived := sql.DerivedOf(call.Arg.Name)
		m.Field = call.Arg.Name
		return m, !isDerived
	}
	m.Formula = formulaOf(call.Arg)
	if m.Formula == "" || len(m.Formula) > maxFormulaBytes {
		return m, false
	}
	// The text is only a guess. It stands for the argument if it is planned as the very same expression.
	planned, err := m.call()
	return m, err == nil && isSame(planned.Arg, call.Arg)
}

var (
	casts = map[string]string{"to_double": "float8", "to_integer": "bigint", "to_numeric": "numeric"}
	// plainFunctions cost little, and read only numbers.
	plainFunctions = []string{"abs", "round", "floor", "ceil", "trunc", "greatest", "least"}
)

// formulaOf writes arithmetic over fields and numbers in SQL. It returns "" for anything else.
func formulaOf(e *sql.Expr) string {
	if e.Weight > 64*maxFormulaBytes {
		return ""
	}
	args := sql.Map(e.Args, formulaOf)
	_, isDerived := sql.DerivedOf(e.Name)
	switch {
	case slices.Contains(args, "") || isDerived:
	case e.IsField():
		return quote(e.Name)
	case e.IsConst() && e.Value.IsDouble():
		return "(" + sql.Literal(e.Value) + ")::float8"
	case e.IsConst() && e.Value.IsNumber():
		return sql.Literal(e.Value)
	case e.Op >= sql.OpAdd && e.Op <= sql.OpMod:
		return "(" + args[0] + " " + sql.Symbols[e.Op] + " " + args[1] + ")"
	case e.Op == sql.OpCoalesce:
		return "coalesce(" + strings.Join(args, ", ") + ")"
	case e.Op == sql.OpCall && casts[e.Name] != "":
		return args[0] + "::" + casts[e.Name]
	case e.Op == sql.OpCall && slices.Contains(plainFunctions, e.Name):
		return e.Name + "(" + strings.Join(args, ", ") + ")"
	}
	return ""
}

func isSame(a, b *sql.Expr) bool {
	return bytes.Equal(a.AppendIdentity(nil), b.AppendIdentity(nil)) && slices.EqualFunc(a.Args, b.Args, isSame)
}

// call returns the measure as an aggregate of a plan of its own.
func (m Measure) call() (*sql.Agg, error) {
	if m.Formula == "" {
		return &sql.Agg{Func: m.Func, Arg: &sql.Expr{Op: sql.OpSlot, Name: m.Field, Slots: []int{0}}}, nil
	}
	statement, err := parse.Query("SELECT sum(" + m.Formula + ") FROM events")
	if err != nil {
		return nil, err
	}
	plan, err := planner.Plan(statement, nil, 0)
	if err != nil {
		return nil, err
	}
	if len(plan.Aggs) != 1 || plan.Aggs[0].Arg == nil || plan.Aggs[0].Arg.Op == sql.OpSlot {
		return nil, ErrUnreadable
	}
	return &sql.Agg{Func: m.Func, Arg: plan.Aggs[0].Arg}, nil
}

// fields returns those that the measure reads.
func (m Measure) fields() (fields []string) {
	var visit func(*sql.Expr)
	visit = func(e *sql.Expr) {
		if e.Op == sql.OpSlot {
			fields = append(fields, e.Name)
		}
		for _, arg := range e.Args {
			visit(arg)
		}
	}
	if call, err := m.call(); err == nil {
		visit(call.Arg)
	}
	return fields
}

// asKeys returns the keys with which a table has no need of the measure. No table has those of a formula or of time.
func (m Measure) asKeys() Keys {
	switch {
	case m.Formula != "":
		return Keys{{Field: sql.TimeField}}
	case m.Func == sql.AggCount:
		return Keys{{Field: m.Field, Detail: engine.Presence}}
	}
	return Keys{{Field: m.Field, Detail: engine.Values}}
}

func (m Measure) isSketch() bool {
	return m.Func == sql.AggApproxPercentile || m.Func == sql.AggApproxCountDistinct
}

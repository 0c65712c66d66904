package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// collate is COLLATE. "C" goes by bytes. "default" gives a constant the order of a field,
// which is how a subquery's value is written into a scan.
func (t *Binder) collate(e *sql.Expr, name string) *sql.Expr {
	switch {
	case name == "default":
		return t.ofField(e)
	case name != "C" && name != "POSIX":
		t.Fail("the collation %q is not supported: strings are ordered by their bytes", name)
	case !t.textual && e.Collation() == sql.ByContent:
		return t.Converted(e, "text", tString)
	}
	return e
}

// ofField marks a constant text that holds a time or an array as a field's.
func (b *builder) ofField(e *sql.Expr) *sql.Expr {
	if b.inDelete || !e.IsConst() || e.Quoted || e.IsStructured() || sql.ContentOf(e.Value) == sql.PlainText {
		return e
	}
	return b.intern(sql.Expr{Op: sql.OpConst, Type: tString, Value: e.Value, OfField: true})
}

// notOfField takes that mark off.
func (b *builder) notOfField(e *sql.Expr) *sql.Expr {
	if e.OfField {
		return b.constant(e.Value)
	}
	return e
}

func goesByContent(e *sql.Expr) bool { return e.Collation() == sql.ByContent }

// choosesByContent reports whether e gives one of its arguments, of which one has a field's order.
func choosesByContent(e *sql.Expr) bool {
	return (e.Op == sql.OpCase || e.Op == sql.OpCoalesce || e.IsCall("greatest") || e.IsCall("least")) && slices.ContainsFunc(e.Args, goesByContent)
}

// contentOrder compares a field's values with a constant that came from one, and gives -1, 0 or 1. It returns nil for other operands.
func (b *builder) contentOrder(left, right *sql.Expr) *sql.Expr {
	if !left.OfField && !right.OfField || !goesByContent(left) || !goesByContent(right) || left.Temporal || right.Temporal {
		return nil
	}
	return b.call("content_order", sql.ContentOrder, left, right)
}

func goesByBytes(e *sql.Expr) bool { return e.ByBytes }

// fieldsByContent appends the fields whose strings e passes on, if it has their order.
func fieldsByContent(fields []string, e *sql.Expr) []string {
	if !goesByContent(e) {
		return fields
	}
	return sourceFields(fields, e)
}

// noteOrdered records the fields whose values an aggregate puts in order.
func (b *builder) noteOrdered(c aggregateCall) {
	for _, key := range c.order {
		b.ordered = fieldsByContent(b.ordered, key.expr)
	}
	if len(c.args) > 0 && slices.Contains([]string{"min", "max", "min_by", "max_by"}, c.name) {
		b.ordered = fieldsByContent(b.ordered, c.args[len(c.args)-1])
	}
}

// PlanOrdering fills in the Ordering of a plan whose expressions are still over fields, and adds the probes to its filter.
func (b *builder) PlanOrdering(plan *sql.Plan) {
	o := &plan.Ordering
	for i, c := range plan.Columns {
		if c.Expr == nil {
			continue
		}
		if fields := fieldsByContent(nil, c.Expr); fields != nil && !plan.Star {
			o.Columns = append(o.Columns, sql.OrderedColumn{Index: i, Fields: fields})
		}
	}
	unseen, isCut := b.ordered, plan.Limit != sql.NoLimit || plan.Offset > 0
	var tieBreakers []string // those that the answer does not show
	for i, key := range plan.OrderBy {
		fields := fieldsByContent(nil, key.Expr)
		if fields == nil {
			continue
		}
		if plan.Star && key.Expr.IsField() && isCut {
			o.Columns = append(o.Columns, sql.OrderedColumn{Index: -1, Fields: fields})
		}
		shown := slices.IndexFunc(o.Columns, func(c sql.OrderedColumn) bool {
			return c.Index >= 0 && plan.Columns[c.Index].Expr == key.Expr || c.Index < 0 && key.Expr.IsField() && c.Fields[0] == key.Expr.Name
		})
		// A later key is spared the search for lookalikes until one of the values that it orders has a content's start.
		breaksTies := isCut && i > 0
		if breaksTies && !slices.ContainsFunc(fields, func(name string) bool { return !b.options.Has(sql.TieOption(name)) }) {
			breaksTies, o.SeesAll = false, true
		}
		if shown >= 0 {
			o.Columns[shown].IsSortKey, o.Columns[shown].BreaksTies = true, breaksTies
		}
		switch {
		case shown >= 0 && (breaksTies || !isCut): // The answer's rows are checked.
		case breaksTies:
			tieBreakers = append(tieBreakers, fields...)
		default:
			unseen = append(unseen, fields...)
		}
	}
	addProbes := func(name string, probe *sql.Function, fields []string) {
		for _, field := range slices.Compact(slices.Sorted(slices.Values(fields))) {
			if b.options.Has(sql.StringOption(field)) {
				o.Probes = append(o.Probes, b.call(name, probe, b.Field(field)))
			}
		}
	}
	addProbes("unless_lookalike", sql.LookalikeProbe, unseen)
	addProbes("unless_content", sql.TieProbe, tieBreakers)
	o.Unseen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unseen, tieBreakers))))
	if o.Probes != nil && plan.Filter != nil {
		plan.Filter = b.logic(sql.OpAnd, append(conjuncts(nil, plan.Filter), o.Probes...)...)
	} else if o.Probes != nil {
		plan.Filter = b.logic(sql.OpAnd, o.Probes...)
	}
}

package sql

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// avg(x) and x * 1.5 are numerics if x is an integer column, and double precision if it is not. Above an aggregate or
// a subquery their values no longer tell which, but settle.go must compute with all digits for the first only. So
// wherever it would, the scan also reports whether each field that went into the number had a value with a fraction.

// FractionMark is the function that is true for a number with a fraction, and NULL for anything else.
const FractionMark = "fraction_mark"

var fractionMark = &function{params: takes(tAny), result: tBool, onNull: justNull, eval: func(v, _, _ value.Value) value.Value {
	if v.Kind() != value.KindFloat {
		return value.Null
	}
	return value.Bool(true)
}}

func init() {
	define(FractionMark, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(FractionMark)
		return t.call(FractionMark, fractionMark, args[0])
	})
}

// MarksFractions reports whether e is FractionMark of a field.
func (e *Expr) MarksFractions() bool { return e.fn == fractionMark && e.Args[0].Op == OpSlot }

// typingFields adds to found the fields of which any, if it is double precision, makes e that too.
func typingFields(e *Expr, found []*Expr) []*Expr {
	add := func(field *Expr) {
		if !slices.ContainsFunc(found, func(other *Expr) bool { return other.Name == field.Name }) {
			found = append(found, field)
		}
	}
	if e == nil || e.isConst() || !mayBeNumber(e) || e.Declared.Kind != Undeclared && e.Declared.Kind != NumericOrFloat {
		return found
	}
	if e.isPackedTotal() {
		return typingFields(e.fn.total.terms, found)
	}
	switch source := e.source.(type) {
	case *Expr:
		return typingFields(source, found)
	case *Agg:
		return typingFields(source.Arg, found)
	case slotName:
		for _, field := range e.typedBy {
			add(field)
		}
	default:
		if e.Op == OpSlot {
			add(e)
		}
	}
	for _, arg := range e.Args {
		found = typingFields(arg, found)
	}
	return found
}

// eachChecked visits the approximate slots and packed totals that a settled expression checks, or computes from with all digits.
func eachChecked(e *Expr, isChecked bool, visit func(*Expr)) {
	if e == nil {
		return
	}
	if (e.Op == OpSlot || e.isPackedTotal()) && isChecked && e.isApproximate() {
		visit(e)
	}
	isChecked = isChecked || e.approximate && (e.decides || e.isCall("settled"))
	for _, arg := range e.Args {
		eachChecked(arg, isChecked, visit)
	}
}

// markFractions adds the aggregates that tell, for each group, which of the results' numbers are double precision.
func (p *planner) markFractions(plan *Plan, results []**Expr, over map[*Expr]*Expr) {
	for _, result := range results {
		eachChecked(*result, false, func(slot *Expr) {
			slot.doubleIf = nil
			for _, field := range typingFields(slot, nil) {
				mark := p.aggregated(AggMax, p.call(FractionMark, fractionMark, field), nil)
				slot.doubleIf = append(slot.doubleIf, p.overRows(mark, plan, over).Slot)
			}
		})
	}
}

func (e *Expr) isDoubleIn(row []value.Value) bool {
	return slices.ContainsFunc(e.doubleIf, func(slot int) bool { return row[slot].Bool() })
}

// noteAmbiguous records the fields whose types decide how e, which has been settled, is to be computed.
func (c *RowCompiler) noteAmbiguous(e *Expr) {
	eachChecked(e, false, func(slot *Expr) { c.ambiguous = typingFields(slot, c.ambiguous) })
}

// NotePushed is for an expression that a scan will compute from the values of subqueries.
func (c *RowCompiler) NotePushed(node *pg.Node) (err error) {
	defer catch(&err)
	defer func(before Folded) { c.t.folds = before }(c.t.folds)
	c.noteAmbiguous(c.settler.whole(c.t.expr(node)))
	return nil
}

// TurnsOnTypeOf reports whether an expression so far must be compiled again, after DeclareDouble, if a field has fractions.
func (c *RowCompiler) TurnsOnTypeOf(field *Expr) bool { return slices.Contains(c.ambiguous, field) }

// TurnsOnTypes reports whether that is so for any field.
func (c *RowCompiler) TurnsOnTypes() bool { return len(c.ambiguous) > 0 }

// DeclareDouble says that a field's slot has fractions. Slots that are made from it later are double precision, if they may be.
func (c *RowCompiler) DeclareDouble(field *Expr) { c.doubles = append(c.doubles, field) }

// typeByFields is for a new slot.
func (c *RowCompiler) typeByFields(slot *Expr, like []*Expr) {
	if len(like) == 0 {
		slot.typedBy = []*Expr{slot}
	}
	for _, from := range like {
		slot.typedBy = typingFields(from, slot.typedBy)
	}
	if c.isKnownDouble(slot) {
		slot.Declared, slot.provenance = Declared{Kind: Float}, slot.provenance&^ofDrift
	}
	if slot.Drifts() { // It may be a key, which nothing compiles.
		c.ambiguous = typingFields(slot, c.ambiguous)
	}
}

// isKnownDouble reports whether e may be a double precision, and is one by what DeclareDouble has said.
func (c *RowCompiler) isKnownDouble(e *Expr) bool {
	return e.Declared.Kind == NumericOrFloat && slices.ContainsFunc(typingFields(e, nil), func(field *Expr) bool { return slices.Contains(c.doubles, field) })
}

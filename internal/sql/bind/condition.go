package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/legacy"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// CheckCost returns an error unless c can be evaluated exactly, at a bounded cost
// for each byte that it reads. A new delete must pass. A stored one is not asked again.
func CheckCost(c *sql.Condition) (err error) {
	defer Catch(&err)
	new(builder).checkCost(c.Written)
	return nil
}

// deleteBuilder returns a builder for a delete's condition in dialect d.
func deleteBuilder(d sql.Dialect, s *parse.Statement, m *sql.Meter) builder {
	return builder{original: d == sql.DialectOriginal, earlier: d < sql.DialectStrict, beforeDecimal: d < sql.DialectDecimal,
		floating: d < sql.DialectNumeric, textual: d < sql.DialectTyped, beforeObjects: d < sql.DialectObjects,
		inDelete: true, meter: m, options: s.Resolved}
}

// Condition binds the WHERE of a statement as a delete's condition in dialect d.
func Condition(d sql.Dialect, s *parse.Statement, m *sql.Meter) (condition *sql.Condition, err error) {
	defer Catch(&err)
	t := Binder{Statement: s, builder: deleteBuilder(d, s, m)}
	times, filter := t.Where(s.Tree.WhereClause)
	if filter != nil && d == sql.DialectDecimal {
		filter = legacy.KeepDigits(filter)
	}
	scan := Layout{forDelete: true}
	scan.Place(filter)
	return &sql.Condition{Range: times, Filter: filter, Written: filter, Fields: slices.Clip(scan.Fields), ComparedQuotient: t.comparedQuotient,
		Bytes: t.Spent, Dialect: d, Named: t.NamedFields(), Uses: t.uses, PicksByContent: t.picksByContent, TypeTested: t.typeTested,
		Misread: t.misread, MayLoseDigits: filter != nil && (t.hasGaps || mayOverflow(filter))}, nil
}

// NamedFields returns the fields that the text has named so far, TimeField aside.
func (t *Binder) NamedFields() []string {
	named := slices.Compact(slices.Sorted(slices.Values(t.named)))
	return slices.DeleteFunc(named, func(name string) bool { return name == sql.TimeField })
}

// sourceFields appends the fields whose values e may pass on unchanged.
func sourceFields(fields []string, e *sql.Expr) []string {
	switch {
	case e.Type != tAny:
	case e.Op == sql.OpSlot:
		fields = append(fields, e.Name)
	case e.Op == sql.OpCase, e.Op == sql.OpCoalesce, e.IsCall("greatest"), e.IsCall("least"), e.IsCall("as_double"), e.IsCall("as_real"), e.IsCall("instant_text"):
		// The conditions of a CASE are of type boolean, and so add nothing.
		for _, arg := range e.Args {
			fields = sourceFields(fields, arg)
		}
	}
	return fields
}

// expectTypes records that e counts as NULL unless it has one of the types.
func (b *builder) expectTypes(e *sql.Expr, types sql.TypeSet) {
	if !b.inDelete {
		return
	}
	if types.Has(tTime) {
		types = types&^sql.TypesOf(tTime) | sql.TypesOf(tString)
	}
	for _, field := range sourceFields(nil, e) {
		b.addUse(sql.FieldUse{Field: field, Types: types &^ sql.TypesOf(tInterval)})
	}
}

// expectComparable records what comparing e with other expects of e.
func (b *builder) expectComparable(e, other *sql.Expr) {
	switch {
	case !b.inDelete || other.IsNull():
	case other.Type != tAny:
		b.expectTypes(e, sql.ReadableTypes(other))
	default:
		others := sourceFields(nil, other)
		for _, field := range sourceFields(nil, e) {
			for _, otherField := range others {
				b.addUse(sql.FieldUse{Field: field, Other: otherField})
			}
		}
	}
}

func (b *builder) addUse(use sql.FieldUse) {
	if b.original {
		return // Its deletes were checked when they were accepted.
	}
	b.spend(1)
	if b.seenUses[use] {
		return
	}
	if b.seenUses == nil {
		b.seenUses = map[sql.FieldUse]bool{}
	}
	b.spend(nodeWeight)
	b.seenUses[use] = true
	b.uses = append(b.uses, use)
}

package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// An event's object is stored as its members, so the field with the object's own name is absent. IS NULL, count and
// typeof look for members too. Any other use of the field gives NULL for an object, and warns.
//
// A query does that only for the fields that have sql.ObjectOption, so that all others keep their fast paths.
// A delete can't be planned again when a first object arrives, so it does that for every field.

// seesObjects reports whether e is a field that may be an object.
func (b *builder) seesObjects(e *sql.Expr) bool {
	switch {
	case !e.IsField() || e.Type != tAny:
		return false
	case b.inDelete:
		return !b.beforeObjects && !b.options.Has(sql.NoObjects)
	}
	return len(b.options) > 0 && (b.options.Has(sql.AnyObjects) || b.options.Has(sql.ObjectOption(e.Name)))
}

// orObject returns an expression that is NULL just where e is neither a value nor an object. For a field, it is typeof.
func (b *builder) orObject(e *sql.Expr) *sql.Expr {
	if !b.seesObjects(e) {
		return e
	}
	if !slices.Contains(b.typeTested, e.Name) {
		b.typeTested = append(b.typeTested, e.Name)
	}
	b.noteObject(e.Name)
	return b.call("typeof", functions.FieldType, e, b.Field(membersOf(e.Name).Name()))
}

func membersOf(field string) sql.Derived {
	return sql.Derived{Kind: sql.DerivedHasMembers, Argument: field}
}

// readsAsObject reports whether e passes over no object in its arguments: it reads them as such, or gives no value of the statement.
func readsAsObject(e *sql.Expr) bool {
	return e.Fn == functions.FieldType || e.IsProbe() || (e.IsCall("parse_json") || e.IsCall("field_to_json")) && e.Args[0].IsField()
}

// passedOverObject is always true. It warns of the field that its first argument names if its second is true.
var passedOverObject = &sql.Function{Params: takes(tString, tBool), Result: tBool, AcceptsNull: true,
	Caveat: &sql.Caveat{OnlyWarns: true, Sentence: sql.ObjectWarning},
	EvalChecked: func(_, isPassedOver, _ value.Value) (value.Value, sql.Problem) {
		if isPassedOver.Bool() {
			return value.Bool(true), sql.UnsuitableValue
		}
		return value.Bool(true), sql.NoProblem
	}}

// WarningOfObjects returns the plan's filter, with terms added that are always true and warn where the scan passes over
// an object. The plan's own expressions stay as they are, and a block without such members decides those terms by its header.
func (b *builder) WarningOfObjects(plan *sql.Plan) *sql.Expr {
	fields := slices.DeleteFunc(slices.Clone(plan.Named), func(name string) bool { return !b.options.Has(sql.ObjectOption(name)) })
	if len(fields) == 0 {
		return plan.Filter
	}
	var terms []*sql.Expr
	// warnBefore adds the terms for an expression that is evaluated where a condition, which may be nil, holds.
	warnBefore := func(e, where *sql.Expr) {
		for _, name := range fields {
			reads := b.reads(e, name, map[*sql.Expr]*sql.Expr{})
			if where != nil {
				reads = b.firstOf([]*sql.Expr{where}, []*sql.Expr{reads, b.constant(value.Bool(false))})
			}
			if reads.Value == value.Bool(false) {
				continue
			}
			warning := b.call("unless_object", passedOverObject, b.constant(value.String(name)), b.logic(sql.OpAnd, b.isNull(b.Field(name)), reads))
			if term := b.logic(sql.OpOr, b.isNull(b.derived(membersOf(name), sql.Undeclared)), warning); !slices.Contains(terms, term) {
				terms = append(terms, term)
			}
		}
	}
	if plan.Filter != nil {
		for _, term := range conjuncts(nil, plan.Filter) {
			warnBefore(term, nil)
			terms = append(terms, term)
		}
	}
	for _, key := range plan.Keys {
		warnBefore(key, nil)
	}
	for _, agg := range plan.Aggs {
		warnBefore(agg.Filter, nil)
		warnBefore(agg.Arg, agg.Filter)
		warnBefore(agg.Weight, agg.Filter)
	}
	if len(terms) == 0 {
		return nil
	}
	return b.logic(sql.OpAnd, terms...)
}

// reads returns a condition that is true for the events in which evaluating e, which may be nil, reads a field's plain value.
// It follows the order of evaluation, so a CASE or an earlier term can keep objects away from the rest.
func (b *builder) reads(e *sql.Expr, field string, done map[*sql.Expr]*sql.Expr) *sql.Expr {
	yes, no := b.constant(value.Bool(true)), b.constant(value.Bool(false))
	switch {
	case e == nil || e.Lenient || readsAsObject(e):
		return no
	case e.IsField() && e.Name == field:
		return yes
	case done[e] != nil:
		return done[e]
	}
	var conditions, results []*sql.Expr
	when := func(condition, result *sql.Expr) {
		conditions, results = append(conditions, condition), append(results, result)
	}
	for i := 0; i < len(e.Args); i++ {
		arg := e.Args[i]
		when(b.reads(arg, field, done), yes)
		switch {
		case e.Op == sql.OpCase && i+1 < len(e.Args):
			i++
			when(arg, b.reads(e.Args[i], field, done))
		case e.Op == sql.OpAnd:
			when(b.not(arg), no)
		case e.Op == sql.OpOr:
			when(arg, no)
		case e.Op == sql.OpCoalesce:
			when(b.not(b.isNull(arg)), no)
		case e.IsCall(functions.RewrittenNumber.Name):
			i++ // The other argument is the text that this one is read from.
		}
	}
	done[e] = b.firstOf(conditions, append(results, no))
	return done[e]
}

// firstOf is a CASE over booleans, without the branches that can't change its result.
func (b *builder) firstOf(conditions, results []*sql.Expr) *sql.Expr {
	otherwise := results[len(conditions)]
	var args []*sql.Expr
	for i, condition := range slices.Backward(conditions) {
		switch {
		case condition.Value == value.Bool(true):
			args, otherwise = nil, results[i]
		case !condition.IsConst() && (args != nil || results[i] != otherwise):
			args = append(args, results[i], condition)
		}
	}
	if args == nil {
		return otherwise
	}
	slices.Reverse(args)
	return b.operator(sql.Expr{Op: sql.OpCase, Type: tBool, Args: append(args, otherwise)})
}

package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// TryFunction gives its argument's value, and does not warn of values that the argument cannot read.
const TryFunction = "try"

func init() {
	define(TryFunction, 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		t.refuseInDelete("try()")
		if args[0].IsField() { // All who read the field share its node, so the mark needs another.
			args[0] = t.coalesce(args[0])
		}
		return t.lenient(args[0], map[*sql.Expr]*sql.Expr{})
	})
}

// lenient returns e with every operator marked as Lenient. It leaves aggregates alone, since they are computed
// before e is, and caveats, since those are about results that differ from PostgreSQL's.
func (b *builder) lenient(e *sql.Expr, done map[*sql.Expr]*sql.Expr) *sql.Expr {
	if len(e.Args) == 0 || e.Op == sql.OpAggregate {
		return e
	}
	if done[e] == nil {
		made := *e
		made.Args = sql.Map(e.Args, func(arg *sql.Expr) *sql.Expr { return b.lenient(arg, done) })
		made.Lenient = e.Fn == nil || e.Fn.Caveat == nil
		if e.Redeclares != nil {
			made.Redeclares = b.lenient(e.Redeclares, done)
		}
		done[e] = b.intern(made)
	}
	return done[e]
}

// typeTestsFirst moves terms such as typeof(x) = 'number' ahead of the others that AND joins.
// Terms run in order, so the others then never meet the values that such a term rules out, and do not warn of them.
func typeTestsFirst(terms []*sql.Expr) []*sql.Expr {
	var tests []*sql.Expr
	others := slices.DeleteFunc(slices.Clone(terms), func(term *sql.Expr) bool {
		isTest := (term.Op == sql.OpEq || term.Op == sql.OpNe || term.Op == sql.OpIn) && term.Args[1].IsConst() &&
			term.Args[0].IsCall("typeof") && term.Args[0].Args[0].Op == sql.OpSlot
		if isTest {
			tests = append(tests, term)
		}
		return isTest
	})
	return append(tests, others...)
}

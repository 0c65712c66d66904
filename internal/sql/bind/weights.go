package bind

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func (t *Binder) eventWeight() *sql.Expr {
	name := t.Statement.Weight()
	field := t.DerivedField(name)
	if field == nil {
		field = t.Field(name) // and not reference: no event need have it
	}
	return t.call("weight", functions.Weight, t.withCaveat(field, functions.BadWeight))
}

// weightedCount is a plain sum, which the engine can rank by and subtract.
func (b *builder) weightedCount(arg, filter *sql.Expr) *sql.Expr {
	b.Weighted = true
	if !arg.IsTime() {
		filter = b.logic(sql.OpAnd, cmp.Or(filter, b.constant(value.Bool(true))), b.not(b.isNull(b.Usable(arg))))
	}
	return b.call(sql.WeightedCountFunction, functions.WeightedCount, b.internAggregate(&sql.Agg{Func: sql.AggSum, Arg: b.weight(), Filter: filter}))
}

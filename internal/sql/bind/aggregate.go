package bind

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// aggregateForm is how an aggregate is written.
type aggregateForm struct {
	fn      sql.AggFunc
	arg     value.Type // what it takes
	ordered bool       // f(fraction) WITHIN GROUP (ORDER BY x)
}

var aggregates = map[string]aggregateForm{
	"count":                 {fn: sql.AggCount},
	"sum":                   {fn: sql.AggSum, arg: tNumber},
	"avg":                   {fn: sql.AggAvg, arg: tNumber},
	"min":                   {fn: sql.AggMin},
	"max":                   {fn: sql.AggMax},
	"bool_and":              {fn: sql.AggMin, arg: tBool},
	"bool_or":               {fn: sql.AggMax, arg: tBool},
	"median":                {fn: sql.AggPercentileCont, arg: tNumber},
	"percentile_disc":       {fn: sql.AggPercentileDisc, ordered: true},
	"percentile_cont":       {fn: sql.AggPercentileCont, arg: tNumber, ordered: true},
	"mode":                  {fn: sql.AggMode, ordered: true},
	"approx_percentile":     {fn: sql.AggApproxPercentile, arg: tNumber},
	"approx_count_distinct": {fn: sql.AggApproxCountDistinct},
}

// composedAggregates are expressions over one or more of the others.
var composedAggregates = map[string]func(t *Binder, c aggregateCall) *sql.Expr{}

// aggregateCall is a call of an aggregate, with its parts translated.
type aggregateCall struct {
	name     string
	args     []*sql.Expr
	order    []orderKey // of ORDER BY or WITHIN GROUP
	filter   *sql.Expr  // or nil
	distinct bool
}

func (t *Binder) aggregate(name string, n *pg.FuncCall) *sql.Expr {
	if t.NoAggregates != "" {
		t.Fail("aggregates such as %s are not allowed in %s", name, t.NoAggregates)
	}
	aliases := t.Aliases
	t.NoAggregates, t.Aliases, t.UsedAggregate = "another aggregate", nil, true
	defer func() { t.NoAggregates, t.Aliases = "", aliases }()

	if t.Statement.Weight() != "" {
		t.weight = t.eventWeight
	}
	c := t.aggregateCall(name, n)
	t.noteOrdered(c)
	form, isPlain := aggregates[name]
	switch {
	case IsHypotheticalRank(name):
		return t.hypotheticalRank(c)
	case n.AggWithinGroup && !form.ordered:
		t.Fail("%s takes no WITHIN GROUP", name)
	case !isPlain:
		return composedAggregates[name](t, c)
	case form.ordered:
		return t.withinGroup(form, c, n.AggWithinGroup)
	case form.fn == sql.AggApproxPercentile:
		t.expectArguments(c, 2)
		return t.aggregateNode(&sql.Agg{Func: form.fn, Arg: t.Coerce(c.args[0], tNumber, name), Fraction: t.fraction(name, c.args[1]), Filter: c.filter})
	case n.AggStar && form.fn == sql.AggCount:
		c.args = []*sql.Expr{t.constant(value.Int(1))}
	}
	return t.plainAggregate(form, c)
}

func (t *Binder) aggregateCall(name string, n *pg.FuncCall) aggregateCall {
	c := aggregateCall{name: name, args: t.bindAll(n.Args), distinct: n.AggDistinct}
	for _, node := range n.AggOrder {
		by := node.GetSortBy()
		key := orderKey{expr: t.Bind(by.Node)}
		if t.Descending(by) {
			key.order |= sql.SortDescending
		}
		if t.NullsFirst(by) {
			key.order |= sql.SortNullsFirst
		}
		c.order = append(c.order, key)
	}
	if c.distinct && len(c.args) > 0 {
		written := c.args[0]
		c.args[0] = t.BeforeGrouping(written)
		if name == "count" {
			c.args[0] = t.Canonical(written)
		}
		for i, key := range c.order {
			if key.expr == written {
				c.order[i].expr = c.args[0]
			}
		}
	}
	if n.AggFilter != nil {
		c.filter = t.Only(t.Bind(n.AggFilter), tBool, "FILTER")
	}
	return c
}

// expectArguments checks the call of an aggregate that takes no DISTINCT. An ORDER BY makes no difference to it.
func (b *builder) expectArguments(c aggregateCall, n int) {
	if len(c.args) != n {
		b.Fail("%s takes %s", c.name, [...]string{1: "one argument", 2: "two arguments"}[n])
	}
	if c.distinct {
		b.Fail("%s(DISTINCT ...) is not supported", c.name)
	}
}

// plainAggregate makes an aggregate of one argument.
func (b *builder) plainAggregate(form aggregateForm, c aggregateCall) *sql.Expr {
	distinct := c.distinct
	c.distinct = distinct && form.fn == sql.AggPercentileCont
	b.expectArguments(c, 1)
	arg, isTotal := c.args[0], form.fn == sql.AggSum || form.fn == sql.AggAvg
	switch {
	case isTotal && distinct:
		return b.totalOfDistinct(c, form.fn == sql.AggAvg)
	case isTotal && arg.Type == tInterval:
		return b.totalOfIntervals(arg, c.filter, form.fn == sql.AggAvg)
	case isTotal && arg.Declared.Kind == sql.NumericOrFloat:
		return b.totalByType(form.fn, arg, c.filter)
	case c.name == "min" && arg.Declared.Kind == sql.Array:
		return b.firstInOrder(c, []orderKey{{arg, sql.SortNoNulls}})
	case c.name == "max" && arg.Declared.Kind == sql.Array:
		return b.firstInOrder(c, []orderKey{{arg, sql.SortNoNulls | sql.SortDescending}})
	case form.fn == sql.AggCount && distinct:
		return b.Aggregated(sql.AggCountDistinct, arg, c.filter)
	case form.fn == sql.AggCount && b.seesObjects(arg): // A scan tests for presence far faster than it computes typeof.
		present := b.not(b.isNull(b.orObject(arg)))
		if c.filter != nil {
			present = b.logic(sql.OpAnd, c.filter, present)
		}
		return b.Aggregated(sql.AggCount, b.constant(value.Int(1)), present)
	case form.fn == sql.AggPercentileCont:
		return b.aggregateNode(&sql.Agg{Func: form.fn, Arg: b.Coerce(arg, tNumber, c.name), Fraction: 0.5, Filter: c.filter})
	case form.arg == tBool:
		arg = b.Only(arg, tBool, c.name)
	}
	return b.Aggregated(form.fn, b.Coerce(arg, form.arg, c.name), c.filter)
}

// maxFractions bounds those of one percentile, each of which is an aggregate of its own.
const maxFractions = 32

// withinGroup makes mode or a percentile, which may be given an array of fractions.
func (b *builder) withinGroup(form aggregateForm, c aggregateCall, saysWithinGroup bool) *sql.Expr {
	fractions, example := 1, "0.99"
	if form.fn == sql.AggMode {
		fractions, example = 0, ""
	}
	if !saysWithinGroup || len(c.order) != 1 || len(c.args) != fractions {
		b.Fail("write %s(%s) WITHIN GROUP (ORDER BY x)", c.name, example)
	}
	by := c.order[0]
	at := func(fraction float64) *sql.Expr {
		agg := &sql.Agg{Func: form.fn, Arg: by.expr, Fraction: fraction, Desc: by.order&sql.SortDescending != 0, Filter: c.filter}
		if form.fn == sql.AggPercentileCont && by.expr.Type == tInterval {
			agg.Arg = b.extract(b.constant(value.String("epoch")), by.expr)
			span := b.intervalArithmetic(sql.OpMul, b.constant(value.Interval(0, value.Second)), b.aggregateNode(agg))
			return b.withCaveat(span, functions.InterpolatedDays)
		}
		agg.Arg = b.Coerce(agg.Arg, form.arg, c.name)
		return b.aggregateNode(agg)
	}
	if fractions == 0 {
		return at(0)
	}
	if c.args[0].Declared.Kind != sql.Array && !IsArrayLiteral(c.args[0]) {
		return at(b.fraction(c.name, c.args[0]))
	}
	array := b.asArray(c.args[0])
	if b.sampling && isText(array) && array.Value.Str() == "[]" { // which is a parameter's sample
		return b.arrayOf([]*sql.Expr{at(0)})
	}
	if !isText(array) || array.Value.Str() == "[]" || jsontext.Length(array.Value.Str()) > maxFractions {
		b.Fail("%s needs a constant array of 1 to %d fractions", c.name, maxFractions)
	}
	var results []*sql.Expr
	for _, fraction := range b.constantElements(array) {
		results = append(results, at(b.fraction(c.name, fraction)))
	}
	return b.choose([]*sql.Expr{b.isNull(results[0])}, []*sql.Expr{b.null(tAny), b.arrayOf(results)})
}

// Aggregated makes an aggregate that has just an argument, and a filter or nil.
func (b *builder) Aggregated(f sql.AggFunc, arg, filter *sql.Expr) *sql.Expr {
	return b.aggregateNode(&sql.Agg{Func: f, Arg: arg, Filter: filter})
}

// aggregateNode is where every aggregate is made, and so where weights apply.
func (b *builder) aggregateNode(agg *sql.Agg) *sql.Expr {
	if b.weight == nil {
		return b.internAggregate(agg)
	}
	switch agg.Func {
	case sql.AggCount:
		return b.weightedCount(agg.Arg, agg.Filter)
	case sql.AggMin, sql.AggMax, sql.AggCountDistinct, sql.AggApproxCountDistinct, sql.AggCollect:
		// Repeats change no extreme or distinct count, and a list has each event once.
	default:
		agg.Weight, b.Weighted = b.weight(), true
	}
	return b.internAggregate(agg)
}

func (b *builder) internAggregate(agg *sql.Agg) *sql.Expr {
	if agg.Func == sql.AggMode {
		agg.Arg = b.BeforeGrouping(agg.Arg)
	}
	if agg.Func == sql.AggApproxCountDistinct {
		agg.Arg = b.Canonical(agg.Arg)
	}
	if agg.Func == sql.AggSum && agg.Arg.Declared.Kind == sql.Real {
		b.WarnOfText(sql.RealWarning)
	}
	agg.Arg = b.Usable(agg.Arg)
	always := b.constant(value.Bool(true))
	arg, filter, result := agg.Arg, cmp.Or(agg.Filter, always), tNumber
	if filter == always {
		agg.Filter = nil
	}
	switch {
	case agg.Func == sql.AggCount && (arg.IsTime() || arg.IsConst() && !arg.IsNull()):
		agg.Func, agg.Arg, arg = sql.AggCountRows, nil, b.null(tAny)
	case agg.Func == sql.AggMin || agg.Func == sql.AggMax || agg.Func == sql.AggPercentileDisc || agg.Func == sql.AggMode:
		if arg.IsStructured() {
			b.Fail("%s of JSON or of arrays is not supported", agg.Func)
		}
		result = arg.Type
	case agg.Func >= sql.AggMoments:
		result = tString
	}
	identity := fmt.Sprint(uint8(agg.Func), agg.Fraction, agg.Desc, uint8(agg.Of))
	args := []*sql.Expr{arg, filter}
	if agg.Weight != nil {
		args = append(args, agg.Weight)
	}
	return b.intern(sql.Expr{Op: sql.OpAggregate, Name: identity, Type: result, Declared: declaredOfAggregate(agg), Args: args, Agg: agg, Aggregated: true})
}

func (b *builder) fraction(name string, e *sql.Expr) float64 {
	v := b.Coerce(e, tNumber, name).Value
	if !v.IsNumber() || v.Float() < 0 || v.Float() > 1 {
		b.Fail("%s needs a constant fraction from 0 to 1", name)
	}
	return v.Float()
}

func (b *builder) Descending(by *pg.SortBy) bool {
	if by.SortbyDir == pg.SortByDir_SORTBY_USING {
		b.Fail("ORDER BY ... USING is not supported")
	}
	return by.SortbyDir == pg.SortByDir_SORTBY_DESC
}

func (b *builder) NullsFirst(by *pg.SortBy) bool {
	return by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || b.Descending(by) && by.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
}

// hypotheticalRank is the rank that a value would have among a group's: cume_dist(300) WITHIN GROUP (ORDER BY ms).
func (b *builder) hypotheticalRank(c aggregateCall) *sql.Expr {
	if len(c.args) != 1 || len(c.order) != 1 || !c.args[0].IsConst() || c.args[0].IsNull() {
		b.Fail("write %s(constant) WITHIN GROUP (ORDER BY x)", c.name)
	}
	by, one, before := c.order[0], b.constant(value.Int(1)), sql.OpLt
	if c.name == "cume_dist" {
		before = sql.OpLe
	}
	if by.order&sql.SortDescending != 0 {
		before = mirrored[before]
	}
	nullsFirst := b.constant(value.Bool(by.order&sql.SortNullsFirst != 0))
	precedes := b.choose([]*sql.Expr{b.isNull(by.expr)}, []*sql.Expr{nullsFirst, b.compare(before, by.expr, c.args[0])})
	if c.filter != nil {
		precedes = b.logic(sql.OpAnd, c.filter, precedes)
	}
	preceding, all := b.Aggregated(sql.AggCount, one, precedes), b.Aggregated(sql.AggCount, one, c.filter)
	switch c.name {
	case "percent_rank":
		return b.arithmetic(sql.OpDiv, b.widened(preceding), b.extreme(true, []*sql.Expr{all, one}))
	case "cume_dist":
		return b.arithmetic(sql.OpDiv, b.widened(b.arithmetic(sql.OpAdd, preceding, one)), b.arithmetic(sql.OpAdd, all, one))
	case "dense_rank":
		if goesByContent(by.expr) {
			by.expr = b.call("instant_text", functions.InstantText, by.expr)
		}
		anyNull := b.Aggregated(sql.AggCount, one, b.logic(sql.OpAnd, precedes, b.isNull(by.expr)))
		preceding = b.arithmetic(sql.OpAdd, b.Aggregated(sql.AggCountDistinct, b.Canonical(by.expr), precedes), b.extreme(false, []*sql.Expr{anyNull, one}))
	}
	return b.arithmetic(sql.OpAdd, preceding, one)
}

// totalByType is a sum or an avg of terms that are numerics where their fields are whole. If they are
// arithmetic over one field, a fraction in the group shows that the field is a double precision. Then
// all terms are floats, whole values' too, so that sum(price * 1.1) has the bits of a sum of floats.
func (b *builder) totalByType(f sql.AggFunc, arg, filter *sql.Expr) *sql.Expr {
	total := b.Aggregated(f, arg, filter)
	if floats := b.asFloats(arg, new(string)); floats != nil {
		return b.call("total_by_type", functions.PickTotal, total, b.Aggregated(f, floats, filter))
	}
	return total
}

// asFloats returns e computed in double precision, or nil unless it is + - * and / over constants and one field, which it names.
func (b *builder) asFloats(e *sql.Expr, field *string) *sql.Expr {
	switch {
	case e.Value.IsNumber():
		return b.widened(e)
	case e.IsField() && (*field == "" || *field == e.Name):
		*field = e.Name
		return e
	case e.Op < sql.OpAdd || e.Op > sql.OpDiv:
		return nil
	}
	args := []*sql.Expr{b.asFloats(e.Args[0], field), b.asFloats(e.Args[1], field)}
	if slices.Contains(args, nil) {
		return nil
	}
	return b.intern(sql.Expr{Op: e.Op, Name: sql.InDoubles, Type: tNumber, Declared: sql.Declared{Kind: sql.Float}, Args: args})
}

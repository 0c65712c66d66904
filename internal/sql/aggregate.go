package sql

import (
	"cmp"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// aggregateForm is how an aggregate is written.
type aggregateForm struct {
	fn      AggFunc
	arg     value.Type // what it takes
	ordered bool       // f(fraction) WITHIN GROUP (ORDER BY x)
}

var aggregates = map[string]aggregateForm{
	"count":                 {fn: AggCount},
	"sum":                   {fn: AggSum, arg: tNumber},
	"avg":                   {fn: AggAvg, arg: tNumber},
	"min":                   {fn: AggMin},
	"max":                   {fn: AggMax},
	"bool_and":              {fn: AggMin, arg: tBool},
	"bool_or":               {fn: AggMax, arg: tBool},
	"median":                {fn: AggPercentileCont, arg: tNumber},
	"percentile_disc":       {fn: AggPercentileDisc, ordered: true},
	"percentile_cont":       {fn: AggPercentileCont, arg: tNumber, ordered: true},
	"mode":                  {fn: AggMode, ordered: true},
	"approx_percentile":     {fn: AggApproxPercentile, arg: tNumber},
	"approx_count_distinct": {fn: AggApproxCountDistinct},
}

// composedAggregates are expressions over one or more of the others.
var composedAggregates = map[string]func(t *translator, c aggregateCall) *Expr{}

// aggregateCall is a call of an aggregate, with its parts translated.
type aggregateCall struct {
	name     string
	args     []*Expr
	order    []orderKey // of ORDER BY or WITHIN GROUP
	filter   *Expr      // or nil
	distinct bool
}

func (t *translator) aggregate(name string, n *pg.FuncCall) *Expr {
	if t.noAggregates != "" {
		t.fail("aggregates such as %s are not allowed in %s", name, t.noAggregates)
	}
	aliases := t.aliases
	t.noAggregates, t.aliases, t.usedAggregate = "another aggregate", nil, true
	defer func() { t.noAggregates, t.aliases = "", aliases }()

	c := t.aggregateCall(name, n)
	form, isPlain := aggregates[name]
	switch {
	case IsHypotheticalRank(name):
		return t.hypotheticalRank(c)
	case n.AggWithinGroup && !form.ordered:
		t.fail("%s takes no WITHIN GROUP", name)
	case !isPlain:
		return composedAggregates[name](t, c)
	case form.ordered:
		return t.withinGroup(form, c, n.AggWithinGroup)
	case form.fn == AggApproxPercentile:
		t.expectArguments(c, 2)
		return t.aggregateNode(&Agg{Func: form.fn, Arg: t.coerce(c.args[0], tNumber, name), Fraction: t.fraction(name, c.args[1]), Filter: c.filter})
	case n.AggStar && form.fn == AggCount:
		c.args = []*Expr{t.constant(value.Int(1))}
	}
	return t.plainAggregate(form, c)
}

func (t *translator) aggregateCall(name string, n *pg.FuncCall) aggregateCall {
	c := aggregateCall{name: name, args: t.exprs(n.Args), distinct: n.AggDistinct}
	for _, node := range n.AggOrder {
		by := node.GetSortBy()
		key := orderKey{expr: t.expr(by.Node)}
		if t.descending(by) {
			key.order |= sortDescending
		}
		if t.nullsFirst(by) {
			key.order |= sortNullsFirst
		}
		c.order = append(c.order, key)
	}
	if c.distinct && len(c.args) > 0 {
		written := c.args[0]
		c.args[0] = t.beforeGrouping(written)
		if name == "count" {
			c.args[0] = t.canonical(written)
		}
		for i, key := range c.order {
			if key.expr == written {
				c.order[i].expr = c.args[0]
			}
		}
	}
	if n.AggFilter != nil {
		c.filter = t.only(t.expr(n.AggFilter), tBool, "FILTER")
	}
	return c
}

// expectArguments checks the call of an aggregate that takes no DISTINCT. An ORDER BY makes no difference to it.
func (b *builder) expectArguments(c aggregateCall, n int) {
	if len(c.args) != n {
		b.fail("%s takes %s", c.name, [...]string{1: "one argument", 2: "two arguments"}[n])
	}
	if c.distinct {
		b.fail("%s(DISTINCT ...) is not supported", c.name)
	}
}

// plainAggregate makes an aggregate of one argument.
func (b *builder) plainAggregate(form aggregateForm, c aggregateCall) *Expr {
	distinct := c.distinct
	c.distinct = distinct && form.fn == AggPercentileCont
	b.expectArguments(c, 1)
	arg, isTotal := c.args[0], form.fn == AggSum || form.fn == AggAvg
	switch {
	case isTotal && distinct:
		return b.totalOfDistinct(c, form.fn == AggAvg)
	case isTotal && arg.Type == tInterval:
		return b.totalOfIntervals(arg, c.filter, form.fn == AggAvg)
	case isTotal && arg.Declared.Kind == NumericOrFloat:
		return b.totalByType(form.fn, arg, c.filter)
	case c.name == "min" && arg.Declared.Kind == Array:
		return b.firstInOrder(c, []orderKey{{arg, sortNoNulls}})
	case c.name == "max" && arg.Declared.Kind == Array:
		return b.firstInOrder(c, []orderKey{{arg, sortNoNulls | sortDescending}})
	case form.fn == AggCount && distinct:
		return b.aggregated(AggCountDistinct, arg, c.filter)
	case form.fn == AggPercentileCont:
		return b.aggregateNode(&Agg{Func: form.fn, Arg: b.coerce(arg, tNumber, c.name), Fraction: 0.5, Filter: c.filter})
	case form.arg == tBool:
		arg = b.only(arg, tBool, c.name)
	}
	return b.aggregated(form.fn, b.coerce(arg, form.arg, c.name), c.filter)
}

var interpolatedDays = &caveat{
	name:      "maybe_days",
	onlyWarns: true,
	applies:   func(v, _ value.Value) bool { return magnitude(v.Nanos()) >= value.Day },
	sentence:  "%s is written in hours, where PostgreSQL may write days. Use justify_hours",
}

// maxFractions bounds those of one percentile, each of which is an aggregate of its own.
const maxFractions = 32

// withinGroup makes mode or a percentile, which may be given an array of fractions.
func (b *builder) withinGroup(form aggregateForm, c aggregateCall, saysWithinGroup bool) *Expr {
	fractions, example := 1, "0.99"
	if form.fn == AggMode {
		fractions, example = 0, ""
	}
	if !saysWithinGroup || len(c.order) != 1 || len(c.args) != fractions {
		b.fail("write %s(%s) WITHIN GROUP (ORDER BY x)", c.name, example)
	}
	by := c.order[0]
	at := func(fraction float64) *Expr {
		agg := &Agg{Func: form.fn, Arg: by.expr, Fraction: fraction, Desc: by.order&sortDescending != 0, Filter: c.filter}
		if form.fn == AggPercentileCont && by.expr.Type == tInterval {
			agg.Arg = b.extract(b.constant(value.String("epoch")), by.expr)
			span := b.intervalArithmetic(OpMul, b.constant(value.Interval(0, value.Second)), b.aggregateNode(agg))
			return b.withCaveat(span, interpolatedDays)
		}
		agg.Arg = b.coerce(agg.Arg, form.arg, c.name)
		return b.aggregateNode(agg)
	}
	if fractions == 0 {
		return at(0)
	}
	if c.args[0].Declared.Kind != Array && !isArrayLiteral(c.args[0]) {
		return at(b.fraction(c.name, c.args[0]))
	}
	array := b.asArray(c.args[0])
	if !array.isText() || array.Value.Str() == "[]" || jsontext.Length(array.Value.Str()) > maxFractions {
		b.fail("%s needs a constant array of 1 to %d fractions", c.name, maxFractions)
	}
	var results []*Expr
	for _, fraction := range b.constantElements(array) {
		results = append(results, at(b.fraction(c.name, fraction)))
	}
	return b.choose([]*Expr{b.isNull(results[0])}, []*Expr{b.null(tAny), b.arrayOf(results)})
}

// aggregated makes an aggregate that has just an argument, and a filter or nil.
func (b *builder) aggregated(f AggFunc, arg, filter *Expr) *Expr {
	return b.aggregateNode(&Agg{Func: f, Arg: arg, Filter: filter})
}

func (b *builder) aggregateNode(agg *Agg) *Expr {
	if agg.Func == AggMode {
		agg.Arg = b.beforeGrouping(agg.Arg)
	}
	if agg.Func == AggApproxCountDistinct {
		agg.Arg = b.canonical(agg.Arg)
	}
	if agg.Func == AggSum && agg.Arg.Declared.Kind == Real {
		b.warnOfText(RealWarning)
	}
	agg.Arg = b.usable(agg.Arg)
	always := b.constant(value.Bool(true))
	arg, filter, result := agg.Arg, cmp.Or(agg.Filter, always), tNumber
	if filter == always {
		agg.Filter = nil
	}
	switch {
	case agg.Func == AggCount && (arg.IsTime() || arg.isConst() && !arg.isNull()):
		agg.Func, agg.Arg, arg = AggCountRows, nil, b.null(tAny)
	case agg.Func == AggMin || agg.Func == AggMax || agg.Func == AggPercentileDisc || agg.Func == AggMode:
		if arg.isStructured() {
			b.fail("%s of JSON or of arrays is not supported", agg.Func)
		}
		result = arg.Type
	case agg.Func >= AggMoments:
		result = tString
	}
	identity := fmt.Sprint(uint8(agg.Func), agg.Fraction, agg.Desc)
	return b.intern(Expr{Op: opAggregate, Name: identity, Type: result, Declared: declaredOfAggregate(agg),
		Args: []*Expr{arg, filter}, agg: agg, aggregated: true})
}

func (b *builder) fraction(name string, e *Expr) float64 {
	v := b.coerce(e, tNumber, name).Value
	if !v.IsNumber() || v.Float() < 0 || v.Float() > 1 {
		b.fail("%s needs a constant fraction from 0 to 1", name)
	}
	return v.Float()
}

func (b *builder) descending(by *pg.SortBy) bool {
	if by.SortbyDir == pg.SortByDir_SORTBY_USING {
		b.fail("ORDER BY ... USING is not supported")
	}
	return by.SortbyDir == pg.SortByDir_SORTBY_DESC
}

func (b *builder) nullsFirst(by *pg.SortBy) bool {
	return by.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || b.descending(by) && by.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST
}

// IsHypotheticalRank reports whether a window function is also an aggregate, if it is called WITHIN GROUP.
func IsHypotheticalRank(name string) bool {
	return name == "rank" || name == "dense_rank" || name == "percent_rank" || name == "cume_dist"
}

// hypotheticalRank is the rank that a value would have among a group's: cume_dist(300) WITHIN GROUP (ORDER BY ms).
func (b *builder) hypotheticalRank(c aggregateCall) *Expr {
	if len(c.args) != 1 || len(c.order) != 1 || !c.args[0].isConst() || c.args[0].isNull() {
		b.fail("write %s(constant) WITHIN GROUP (ORDER BY x)", c.name)
	}
	by, one, before := c.order[0], b.constant(value.Int(1)), OpLt
	if c.name == "cume_dist" {
		before = OpLe
	}
	if by.order&sortDescending != 0 {
		before = mirrored[before]
	}
	nullsFirst := b.constant(value.Bool(by.order&sortNullsFirst != 0))
	precedes := b.choose([]*Expr{b.isNull(by.expr)}, []*Expr{nullsFirst, b.compare(before, by.expr, c.args[0])})
	if c.filter != nil {
		precedes = b.logic(OpAnd, c.filter, precedes)
	}
	preceding, all := b.aggregated(AggCount, one, precedes), b.aggregated(AggCount, one, c.filter)
	switch c.name {
	case "percent_rank":
		return b.arithmetic(OpDiv, b.widened(preceding), b.extreme(true, []*Expr{all, one}))
	case "cume_dist":
		return b.arithmetic(OpDiv, b.widened(b.arithmetic(OpAdd, preceding, one)), b.arithmetic(OpAdd, all, one))
	case "dense_rank":
		anyNull := b.aggregated(AggCount, one, b.logic(OpAnd, precedes, b.isNull(by.expr)))
		preceding = b.arithmetic(OpAdd, b.aggregated(AggCountDistinct, b.canonical(by.expr), precedes), b.extreme(false, []*Expr{anyNull, one}))
	}
	return b.arithmetic(OpAdd, preceding, one)
}

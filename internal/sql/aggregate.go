package sql

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/value"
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
	"approx_percentile":     {fn: AggApproxPercentile, arg: tNumber},
	"approx_count_distinct": {fn: AggApproxCountDistinct},
}

func (t *translator) aggregate(name string, n *pg.FuncCall) *Expr {
	if t.noAggregates != "" {
		t.fail("aggregates such as %s are not allowed in %s", name, t.noAggregates)
	}
	aliases := t.aliases
	t.noAggregates, t.aliases, t.usedAggregate = "another aggregate", nil, true
	defer func() { t.noAggregates, t.aliases = "", aliases }()

	form := aggregates[name]
	agg := t.aggregateArguments(name, form, n)
	if form.arg == tBool {
		agg.Arg = t.only(agg.Arg, tBool, name)
	}
	agg.Arg = t.overEvents(t.usable(t.coerce(agg.Arg, form.arg, name)))
	switch {
	case !n.AggDistinct || agg.Func == AggMin || agg.Func == AggMax || agg.Func == AggApproxCountDistinct:
	case agg.Func == AggCount:
		agg.Func = AggCountDistinct
	default:
		t.fail("%s(DISTINCT ...) is not supported", name)
	}
	filter := t.constant(value.Bool(true))
	if n.AggFilter != nil {
		if given := t.only(t.expr(n.AggFilter), tBool, "FILTER"); given != filter {
			filter, agg.Filter = given, given
		}
	}
	arg, result := agg.Arg, tNumber
	switch {
	case agg.Func == AggCount && (arg.IsTime() || arg.isConst() && !arg.isNull()):
		agg.Func, agg.Arg, arg = AggCountRows, nil, t.null(tAny)
	case agg.Func == AggMin || agg.Func == AggMax || agg.Func == AggPercentileDisc:
		result = arg.Type
	}
	identity := fmt.Sprint(uint8(agg.Func), agg.Fraction, agg.Desc)
	return t.intern(Expr{Op: opAggregate, Name: identity, Type: result, Args: []*Expr{arg, filter}, agg: agg, aggregated: true})
}

// aggregateArguments fills in an Agg's Arg, Fraction and Desc.
func (t *translator) aggregateArguments(name string, form aggregateForm, n *pg.FuncCall) *Agg {
	agg := &Agg{Func: form.fn}
	switch args := t.exprs(n.Args); {
	case form.ordered:
		if !n.AggWithinGroup || len(n.AggOrder) != 1 || len(args) != 1 {
			t.fail("write %s(0.99) WITHIN GROUP (ORDER BY x)", name)
		}
		by := n.AggOrder[0].GetSortBy()
		agg.Arg, agg.Fraction, agg.Desc = t.expr(by.Node), t.fraction(name, args[0]), t.descending(by)
	case n.AggOrder != nil:
		t.fail("%s takes no ORDER BY", name)
	case form.fn == AggApproxPercentile:
		if len(args) != 2 {
			t.fail("write %s(x, 0.99)", name)
		}
		agg.Arg, agg.Fraction = args[0], t.fraction(name, args[1])
	case n.AggStar && form.fn == AggCount:
		agg.Arg = t.constant(value.Int(1))
	case len(args) != 1:
		t.fail("%s takes one argument", name)
	case form.fn == AggPercentileCont:
		agg.Arg, agg.Fraction = args[0], 0.5
	default:
		agg.Arg = args[0]
	}
	return agg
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

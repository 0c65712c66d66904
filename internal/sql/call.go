package sql

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// synonyms are other names for functions.
var synonyms = map[string]string{
	"ceiling": "ceil", "pow": "power", "char_length": "length", "character_length": "length", "trim": "btrim",
	"position": "strpos", "every": "bool_and", "stddev": "stddev_samp", "variance": "var_samp", "any_value": "min",
	"first": "min_by", "arg_min": "min_by", "last": "max_by", "arg_max": "max_by",
	"transaction_timestamp": "now", "statement_timestamp": "now",
}

// plainFunction returns a function that needs nothing done while planning, or nil.
func plainFunction(name string) *function {
	return cmp.Or(mathFunctions[name], stringFunctions[name], timeFunctions[name])
}

var volatileFunctions = []string{"random", "random_normal", "gen_random_uuid", "clock_timestamp", "timeofday"}

// plannedFunction is a function that is made of others, or that needs its constants while planning.
type plannedFunction struct {
	fewest, most int          // arguments
	params       []value.Type // as far as they are known
	build        func(t *translator, args []*Expr) *Expr
}

var plannedFunctions = map[string]plannedFunction{}

// maxArguments is PostgreSQL's limit.
const maxArguments = 100

func define(name string, fewest, most int, params []value.Type, build func(*translator, []*Expr) *Expr) {
	plannedFunctions[name] = plannedFunction{fewest, most, params, build}
}

// joinAll joins one or more expressions in a balanced tree, so that a long list is not copied once for each item.
func joinAll(exprs []*Expr, join func(left, right *Expr) *Expr) *Expr {
	if len(exprs) == 1 {
		return exprs[0]
	}
	half := len(exprs) / 2
	return join(joinAll(exprs[:half], join), joinAll(exprs[half:], join))
}

func (t *translator) funcCall(n *pg.FuncCall) *Expr {
	name := t.builtinName(n.Funcname)
	name = cmp.Or(synonyms[name], name)
	switch {
	case n.Over != nil:
		t.fail("window functions are not supported")
	case n.FuncVariadic:
		t.fail("VARIADIC is not supported")
	}
	if IsAggregate(name) || n.AggWithinGroup && IsHypotheticalRank(name) {
		return t.aggregate(name, n)
	}
	if slices.Contains(volatileFunctions, name) {
		t.fail("%s() is not supported: the same events must always give the same answer", name)
	}
	var e *Expr
	if name == "make_interval" {
		e = t.makeInterval(n.Args)
	} else {
		e = t.scalar(name, t.exprs(n.Args))
		if e == nil {
			t.fail("there is no function %s that takes %d arguments", name, len(n.Args))
		}
	}
	if n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil {
		t.fail("%s is not an aggregate, so it takes no *, DISTINCT, ORDER BY or FILTER", name)
	}
	return e
}

// scalar calls a function that is not an aggregate, or returns nil if there is none.
func (t *translator) scalar(name string, args []*Expr) *Expr {
	switch n, planned := len(args), plannedFunctions[name]; {
	case planned.build != nil && n >= planned.fewest && n <= planned.most:
		return planned.build(t, args)
	case name == "now" && n == 0:
		return t.currentTime()
	case name == "extract" && n == 2:
		return t.extract(args[0], args[1])
	case name == "date_part" && n == 2:
		return t.declareAs(t.extractWith(args[0], args[1], false), Float)
	case name == "pg_typeof" && n == 1:
		return t.scalar("typeof", []*Expr{t.withCaveat(args[0], otherTypeNames)})
	case name == "date_trunc" && n == 2:
		return t.dateTrunc(args[0], args[1])
	case name == "date_trunc" && n == 3:
		return t.dateTruncInZone(args[0], args[1], args[2])
	case name == "date_bin" && (n == 2 || n == 3):
		return t.dateBin(name, args, 0)
	case name == "time_bucket" && (n == 2 || n == 3):
		return t.dateBin(name, args, timescaleOrigin)
	case name == "date" && n == 1:
		return t.converted(args[0], name, tTime)
	case name == "to_char" && n == 2:
		return t.toChar(args[0], args[1])
	case name == "timezone" && n == 2:
		return t.inZone(args[0], args[1])
	case name == "floor" && n == 1:
		return t.floor(args[0])
	case name == "trunc" && n == 1:
		return t.truncateToWhole(args[0])
	case name == "round" && n == 1:
		return t.roundToWhole(args[0])
	case name == "log" && n == 1:
		return t.scalar("log10", args)
	case name == "mod" && n == 2:
		return t.typedArithmetic(OpMod, args[0], args[1])
	case (name == "substring" || name == "substr" && t.original) && n == 2 && args[1].Type == tString:
		return t.firstMatch(args[0], args[1])
	case name == "substring" && n == 3 && args[1].quoted && args[2].quoted && !t.earlier:
		t.fail("with two quoted arguments, substring takes a pattern of SIMILAR TO and its escape: for a start and a length, use substr")
	case name == "substring":
		return t.scalar("substr", args)
	case name == "regexp_like" && (n == 2 || n == 3):
		return t.matches(args[0], args[1], t.regexpFlags(args, 2, "i"))
	case name == "regexp_replace" && n >= 3 && n <= 6:
		return t.regexpReplace(args)
	case name == "concat" && n > 0:
		return t.concatAll(t.constant(value.String("")), args)
	case name == "concat_ws" && n > 1:
		// Put the separator before every item, and drop the first.
		separator := t.only(args[0], tString, name)
		start := t.arithmetic(OpAdd, t.scalar("length", []*Expr{separator}), t.constant(value.Int(1)))
		return t.scalar("substr", []*Expr{t.concatAll(separator, args[1:]), start})
	}
	if f := plainFunction(name); f != nil {
		return t.callPlain(name, f, args...)
	}
	return nil
}

// concatAll joins the items that are not NULL, with prefix before each.
func (b *builder) concatAll(prefix *Expr, items []*Expr) *Expr {
	var all *Expr
	for _, item := range items {
		item = b.coalesce(b.call("concat", concatenate, prefix, b.asOutput(item)), b.constant(value.String("")))
		if all != nil {
			item = b.call("concat", concatenate, all, item)
		}
		all = item
	}
	return all
}

// widthBucket numbers n equal buckets from low to high, with 0 below and n+1 above.
func (b *builder) widthBucket(x, low, high, n *Expr) *Expr {
	order, _ := value.Compare(low.Value, high.Value)
	if low.isConst() && high.isConst() && order == 0 || n.isConst() && (n.Value.Kind() != value.KindInt || n.Value.Int() < 1) {
		b.fail("width_bucket needs two different bounds and a whole count above zero")
	}
	zero, one := b.constant(value.Int(0)), b.constant(value.Int(1))
	offset, width := b.typedArithmetic(OpSub, x, low), b.typedArithmetic(OpSub, high, low)
	inside := b.floor(b.typedArithmetic(OpDiv, b.typedArithmetic(OpMul, offset, n), width))
	number := b.choose([]*Expr{b.compare(OpLt, inside, zero), b.compare(OpGe, inside, n)},
		[]*Expr{zero, b.arithmetic(OpAdd, n, one), b.arithmetic(OpAdd, inside, one)})
	if !b.floating {
		return b.call("to_integer", toInteger, number)
	}
	return b.declareAs(number, Integer)
}

func (t *translator) makeInterval(args []*pg.Node) *Expr {
	names := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	total := t.constant(value.Interval(0, 0))
	for i, arg := range args {
		if named := arg.GetNamedArgExpr(); named != nil {
			i, arg = slices.Index(names, named.Name), named.Arg
		}
		if i < 0 || i >= len(names) {
			t.fail("make_interval takes %s", strings.Join(names, ", "))
		}
		u := units[unitName(names[i])]
		total = t.arithmetic(OpAdd, total, t.arithmetic(OpMul, t.constant(value.Interval(int32(u.months), u.nanos)), t.expr(arg)))
	}
	return total
}

// picking makes greatest (sign 1) or least (-1) of two, which skip NULLs.
func picking(sign int) *function {
	return &function{params: takes(tAny, tAny), acceptsNull: true, onNull: justNull, eval: func(a, b, _ value.Value) value.Value {
		if a.IsNull() || !b.IsNull() && value.Order(b, a)*sign > 0 {
			return b
		}
		return a
	}}
}

var greatest, least = picking(1), picking(-1)

// extreme is greatest or least. If an argument's type is known, the others must have it too.
func (b *builder) extreme(isGreatest bool, args []*Expr) *Expr {
	name, f := "least", least
	if isGreatest {
		name, f = "greatest", greatest
	}
	if i := slices.IndexFunc(args, isWallClock); i >= 0 && !b.earlier {
		args = slices.Clone(args)
		for j := range args {
			args[j] = b.literalLike(args[j], args[i])
		}
	}
	args = b.widenedAlike(args)
	want := tAny
	for _, arg := range args {
		if arg.isStructured() {
			b.fail("%s of JSON or of arrays is not supported", name)
		}
		if arg.Type != tAny && (want == tAny || !arg.isText()) {
			want = arg.Type
		}
	}
	result := b.null(want)
	for i, arg := range args {
		if want != tAny {
			arg = b.only(arg, want, name)
		}
		if i > 0 {
			arg = b.call(name, f, result, arg)
		}
		result = arg
	}
	return result
}

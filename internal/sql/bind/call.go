package bind

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// synonyms are other names for functions.
var synonyms = map[string]string{
	"ceiling": "ceil", "pow": "power", "char_length": "length", "character_length": "length", "trim": "btrim",
	"position": "strpos", "every": "bool_and", "stddev": "stddev_samp", "variance": "var_samp", "any_value": "min",
	"first": "min_by", "arg_min": "min_by", "last": "max_by", "arg_max": "max_by",
	"transaction_timestamp": "now", "statement_timestamp": "now",
}

var volatileFunctions = []string{"random", "random_normal", "gen_random_uuid", "clock_timestamp", "timeofday"}

// plannedFunction is a function that is made of others, or that needs its constants while planning.
type plannedFunction struct {
	fewest, most int          // arguments
	params       []value.Type // as far as they are known
	build        func(t *Binder, args []*sql.Expr) *sql.Expr
}

var PlannedFunctions = map[string]plannedFunction{}

// MaxArguments is PostgreSQL's limit.
const MaxArguments = 100

func define(name string, fewest, most int, params []value.Type, build func(*Binder, []*sql.Expr) *sql.Expr) {
	PlannedFunctions[name] = plannedFunction{fewest, most, params, build}
}

// joinAll joins one or more expressions in a balanced tree, so that a long list is not copied once for each item.
func joinAll(exprs []*sql.Expr, join func(left, right *sql.Expr) *sql.Expr) *sql.Expr {
	if len(exprs) == 1 {
		return exprs[0]
	}
	half := len(exprs) / 2
	return join(joinAll(exprs[:half], join), joinAll(exprs[half:], join))
}

func (t *Binder) funcCall(n *pg.FuncCall) *sql.Expr {
	name := t.BuiltinName(n.Funcname)
	name = cmp.Or(synonyms[name], name)
	switch {
	case n.Over != nil:
		t.Fail("window functions are not supported")
	case n.FuncVariadic:
		t.Fail("VARIADIC is not supported")
	}
	if name == sql.PartialStateFunction && n.AggWithinGroup && len(n.AggOrder) == 0 && len(n.Args) == 1 {
		if state := StateOf(t.Bind(n.Args[0])); state != nil {
			return t.internAggregate(state)
		}
	}
	if IsAggregate(name) || n.AggWithinGroup && IsHypotheticalRank(name) {
		return t.aggregate(name, n)
	}
	if slices.Contains(volatileFunctions, name) {
		t.Fail("%s() is not supported: the same events must always give the same answer", name)
	}
	var e *sql.Expr
	if name == "make_interval" {
		e = t.makeInterval(n.Args)
	} else if name == "to_timestamp" && len(n.Args) == 1 {
		e = t.fromSeconds(n.Args[0])
	} else {
		e = t.scalar(name, t.bindAll(n.Args))
		if e == nil {
			t.Fail("there is no function %s that takes %d arguments", name, len(n.Args))
		}
	}
	if n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil {
		t.Fail("%s is not an aggregate, so it takes no *, DISTINCT, ORDER BY or FILTER", name)
	}
	return e
}

// scalar calls a function that is not an aggregate, or returns nil if there is none.
func (t *Binder) scalar(name string, args []*sql.Expr) *sql.Expr {
	switch n, planned := len(args), PlannedFunctions[name]; {
	case planned.build != nil && n >= planned.fewest && n <= planned.most:
		return planned.build(t, args)
	case name == "now" && n == 0:
		return t.currentTime()
	case name == "extract" && n == 2:
		return t.extract(args[0], args[1])
	case name == "date_part" && n == 2:
		return t.DeclareAs(t.extractWith(args[0], args[1], false), sql.Float)
	case name == "typeof" && n == 1 && t.seesObjects(args[0]):
		return t.orObject(args[0])
	case name == "pg_typeof" && n == 1:
		return t.scalar("typeof", []*sql.Expr{t.withCaveat(args[0], otherTypeNames)})
	case name == "date_trunc" && n == 2:
		return t.dateTrunc(args[0], args[1])
	case name == "date_trunc" && n == 3:
		return t.dateTruncInZone(args[0], args[1], args[2])
	case name == "date_bin" && (n == 2 || n == 3):
		return t.dateBin(name, args, 0)
	case name == "time_bucket" && (n == 2 || n == 3):
		return t.timeBucket(args)
	case name == "date" && n == 1:
		return t.Converted(args[0], name, tTime)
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
		return t.typedArithmetic(sql.OpMod, args[0], args[1])
	case (name == "substring" || name == "substr" && t.original) && n == 2 && args[1].Type == tString:
		return t.firstMatch(args[0], args[1])
	case name == "substring" && n == 3 && args[1].Quoted && args[2].Quoted && !t.earlier:
		t.Fail("with two quoted arguments, substring takes a pattern of SIMILAR TO and its escape: for a start and a length, use substr")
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
		separator := t.Only(args[0], tString, name)
		start := t.arithmetic(sql.OpAdd, t.scalar("length", []*sql.Expr{separator}), t.constant(value.Int(1)))
		return t.scalar("substr", []*sql.Expr{t.concatAll(separator, args[1:]), start})
	}
	if f := functions.Plain(name); f != nil {
		return t.callPlain(name, f, args...)
	}
	return nil
}

// concatAll joins the items that are not NULL, with prefix before each.
func (b *builder) concatAll(prefix *sql.Expr, items []*sql.Expr) *sql.Expr {
	var all *sql.Expr
	for _, item := range items {
		item = b.coalesce(b.call("concat", functions.Concatenate, prefix, b.asOutput(item)), b.constant(value.String("")))
		if all != nil {
			item = b.call("concat", functions.Concatenate, all, item)
		}
		all = item
	}
	return all
}

// widthBucket numbers n equal buckets from low to high, with 0 below and n+1 above.
func (b *builder) widthBucket(x, low, high, n *sql.Expr) *sql.Expr {
	order, _ := value.Compare(low.Value, high.Value)
	if low.IsConst() && high.IsConst() && order == 0 || n.IsConst() && (n.Value.Kind() != value.KindInt || n.Value.Int() < 1) {
		b.Fail("width_bucket needs two different bounds and a whole count above zero")
	}
	zero, one := b.constant(value.Int(0)), b.constant(value.Int(1))
	offset, width := b.typedArithmetic(sql.OpSub, x, low), b.typedArithmetic(sql.OpSub, high, low)
	inside := b.floor(b.typedArithmetic(sql.OpDiv, b.typedArithmetic(sql.OpMul, offset, n), width))
	number := b.choose([]*sql.Expr{b.compare(sql.OpLt, inside, zero), b.compare(sql.OpGe, inside, n)},
		[]*sql.Expr{zero, b.arithmetic(sql.OpAdd, n, one), b.arithmetic(sql.OpAdd, inside, one)})
	if !b.floating {
		return b.call("to_integer", functions.ToInteger, number)
	}
	return b.DeclareAs(number, sql.Integer)
}

func (t *Binder) makeInterval(args []*pg.Node) *sql.Expr {
	names := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	total := t.constant(value.Interval(0, 0))
	for i, arg := range args {
		if named := arg.GetNamedArgExpr(); named != nil {
			i, arg = slices.Index(names, named.Name), named.Arg
		}
		if i < 0 || i >= len(names) {
			t.Fail("make_interval takes %s", strings.Join(names, ", "))
		}
		u := sql.Units[sql.UnitName(names[i])]
		total = t.arithmetic(sql.OpAdd, total, t.arithmetic(sql.OpMul, t.constant(value.Interval(int32(u.Months), u.Nanos)), t.Bind(arg)))
	}
	return total
}

// extreme is greatest or least. If an argument's type is known, the others must have it too.
func (b *builder) extreme(isGreatest bool, args []*sql.Expr) *sql.Expr {
	name, sign := "least", -1
	if isGreatest {
		name, sign = "greatest", 1
	}
	if i := slices.IndexFunc(args, isWallClock); i >= 0 && !b.earlier {
		args = slices.Clone(args)
		for j := range args {
			args[j] = b.literalLike(args[j], args[i])
		}
	}
	args = b.widenedAlike(b.besideArrayLiterals(b.uuidsAlike(b.timesOfDayAlike(args))))
	want := tAny
	for _, arg := range args {
		if arg.IsStructured() {
			b.Fail("%s of JSON or of arrays is not supported", name)
		}
		if arg.Type != tAny && (want == tAny || !isText(arg)) {
			want = arg.Type
		}
	}
	collation := sql.ByText
	hasType := func(e *sql.Expr) bool { return e.Type != tAny && !e.Quoted && !e.OfField }
	if !b.textual && slices.ContainsFunc(args, goesByContent) && !slices.ContainsFunc(args, goesByBytes) && !slices.ContainsFunc(args, hasType) {
		collation, b.picksByContent = sql.ByContent, true
	}
	order := collation.Order
	if collation == sql.ByContent && !b.beforeObjects {
		order = sql.OrderOfPair
	}
	f := functions.Picking(sign, order)
	if collation == sql.ByContent && want == tString {
		// The result is a string, but of no fixed type, so that it sorts as it was picked.
		f.ResultVaries, f.PassesOn = true, b.constant(value.String(""))
	}
	if want == tAny && !b.isSilent() {
		f.Check = func(a, b, _ value.Value) sql.Warnings { return sql.OrderWarning(a, b) }
	}
	result := b.null(want)
	for i, arg := range args {
		if want != tAny {
			arg = b.Only(arg, want, name)
		}
		if i > 0 {
			arg = b.call(name, f, result, arg)
		}
		result = arg
	}
	return result
}

// FunctionNames lists the functions and aggregates that are defined by a table.
func FunctionNames() []string {
	names := slices.Collect(maps.Keys(PlannedFunctions))
	names = slices.AppendSeq(slices.AppendSeq(names, maps.Keys(aggregates)), maps.Keys(composedAggregates))
	for _, table := range []map[string]*sql.Function{functions.Math, functions.Strings, functions.Times} {
		names = slices.AppendSeq(names, maps.Keys(table))
	}
	return names
}

// IsHypotheticalRank reports whether a window function is also an aggregate, if it is called WITHIN GROUP.
func IsHypotheticalRank(name string) bool {
	return name == "rank" || name == "dense_rank" || name == "percent_rank" || name == "cume_dist"
}

// IsAggregate reports whether a function is an aggregate.
func IsAggregate(name string) bool {
	if other, ok := synonyms[name]; ok {
		name = other
	}
	_, ok := aggregates[name]
	return ok || composedAggregates[name] != nil
}

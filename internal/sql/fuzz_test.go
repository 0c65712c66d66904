package sql_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var awkwardValues = []value.Value{
	value.Null, value.Bool(true), value.Bool(false), value.Int(0), value.Int(-1), value.Int(3), value.Int(math.MaxInt64), value.Int(math.MinInt64),
	value.Float(0.1), value.Float(-2.5), value.Float(0x1p63), value.Float(math.MaxFloat64), value.Float(5e-324),
	value.String(""), value.String("é%_\\"), value.String("12"), value.String("2027-01-04"), value.String("1 month"), value.String("(a)|b"),
}

// checkPlan asserts what the engine relies on, by evaluating every node of the scan over awkward events.
func checkPlan(t *testing.T, text string) {
	plan, err := planAt(text, testNow, value.Int(1), value.String("a"))
	if err != nil {
		var refusal *sql.Error
		if !errors.As(err, &refusal) || !utf8.ValidString(refusal.Message) {
			t.Fatalf("%s: %T %q", text, err, err)
		}
		return
	}
	if again, _ := planAt(text, testNow, value.Int(1), value.String("a")); again.Fingerprint != plan.Fingerprint {
		t.Fatalf("%s: the fingerprint varies", text)
	}
	roots := append([]*sql.Expr{plan.Filter}, plan.Keys...)
	for _, agg := range plan.Aggs {
		roots = append(roots, agg.Arg, agg.Filter)
	}
	random := rand.New(rand.NewPCG(1, uint64(len(text))))
	for range 20 {
		row := make([]value.Value, len(plan.Fields))
		for i, name := range plan.Fields {
			row[i] = awkwardValues[random.IntN(len(awkwardValues))]
			if name == sql.TimeField {
				row[i] = value.Time([]int64{0, sql.EventTimes.Max, random.Int64N(sql.EventTimes.Max)}[random.IntN(3)])
			}
		}
		seen := map[*sql.Expr]bool{nil: true}
		for _, e := range roots {
			checkNode(t, e, row, seen)
		}
	}
	plan.Explain(^sql.Warnings(0))
}

func checkNode(t *testing.T, e *sql.Expr, row []value.Value, seen map[*sql.Expr]bool) {
	if seen[e] {
		return
	}
	seen[e] = true
	var w sql.Warnings
	v := e.Eval(row, &w)
	switch {
	case !v.IsNull() && e.Type != value.TypeAny && v.Type() != e.Type:
		t.Fatalf("%s is of type %s but gave %s over %v", e, e.Type, sql.Literal(v), row)
	case v.IsDouble() && e.Declared.IsDecimal(), v.IsNumeric() && e.Declared.Kind == sql.Integer:
		t.Fatalf("%s gave %s, which is not of its declared type, over %v", e, sql.Literal(v), row)
	case v.Kind() == value.KindString && !utf8.ValidString(v.Str()):
		t.Fatalf("%s gave invalid UTF-8 over %v", e, row)
	}
	if grid, ok := e.Grid(); ok {
		start := grid.Floor(row[e.Slots[0]].Nanos())
		for _, at := range []int64{max(start, 0), start + min(grid.Width-1, sql.EventTimes.Max-start)} {
			other := append([]value.Value(nil), row...)
			other[e.Slots[0]] = value.Time(at)
			if got := e.Eval(other, &w); got != v {
				t.Fatalf("%s is both %s and %s in one bucket of %v", e, v, got, grid)
			}
		}
	}
	for _, arg := range e.Args {
		checkNode(t, arg, row, seen)
	}
}

func FuzzText(f *testing.F) {
	f.Add(typicalPanel)
	f.Add(typicalFilter)
	f.Add(`SELECT DISTINCT *, e.group.id AS "` + strings.Repeat("é", 40) + `", U&"\0061", $$a$$, E'\n', $1 FROM public.d e ORDER BY 1 OFFSET $1`)
	f.Add("SELECT a, percentile_cont(.5) WITHIN GROUP (ORDER BY b DESC) FILTER (WHERE c) FROM d GROUP BY (a, b), () HAVING min(time) < now()")
	text, _ := os.ReadFile("testdata/postgres.txt")
	for line := range strings.Lines(string(text)) {
		expr, _, _ := strings.Cut(line, "\t")
		f.Add("SELECT " + strings.Replace(expr, "'abc'", "a", 1) + " FROM d")
	}
	f.Fuzz(func(t *testing.T, text string) {
		checkPlan(t, text)
		_, _ = planner.Condition(sql.CurrentDialect, strings.TrimPrefix(text, "SELECT "), nil)
	})
}

// grammar writes expressions that parse, and so get further than mutated text.
// Each ? stands for a subexpression.
var grammar = func() []string {
	forms := strings.Split("(? + ?)|(? - ?)|(? * ?)|(? / ?)|(? % ?)|(- ?)|(? < ?)|(? = ?)|(? >= ?)|(? AND ?)|(? OR ?)|(NOT ?)|(? IS NULL)|(? IS TRUE)|"+
		"(? IN (?, ?))|(? BETWEEN ? AND ?)|(? LIKE ?)|(? ILIKE ?)|(? ~ ?)|(? IS DISTINCT FROM ?)|nullif(?, ?)|coalesce(?, ?)|greatest(?, ?)|least(?, ?)|"+
		"CASE WHEN ? THEN ? ELSE ? END|CASE ? WHEN ? THEN ? END|(?)::int|(?)::text|(?)::bool|(?)::real|(?)::numeric(9, 2)|(?)::date|(?)::timestamptz|(?)::interval|"+
		"date_trunc('month', ?)|date_trunc('week', ?)|date_bin(?, ?, ?)|extract(epoch FROM ?)|extract(hour FROM ?)|floor(extract(epoch FROM ?) / 7)|"+
		"concat(?, ?)|concat_ws(?, ?, ?)|substring(? FROM '(a){0,1}2')|regexp_replace(?, '(.)', ?, 'g')|width_bucket(?, 0, 9, 3)|make_interval(secs => ?)", "|")
	for _, table := range []map[string]*sql.Function{functions.Math, functions.Strings, functions.Times} {
		for _, name := range slices.Sorted(maps.Keys(table)) {
			forms = append(forms, `"`+name+`"(`+strings.TrimSuffix(strings.Repeat("?, ", len(table[name].Params)), ", ")+")")
		}
	}
	return forms
}()

var leaves = strings.Split("a|b|c|a|b|c|time|time|now()|NULL|true|0|2|-1.5|9223372036854775807|18446744073709551617|1e308|'2'|'a'|'2027-01-31'|'9999-01-01'|"+
	"interval '1 month'|interval '7 hours'|interval '250 years'", "|")

func generate(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(4) == 0 {
		return leaves[random.IntN(len(leaves))]
	}
	form := grammar[random.IntN(len(grammar))]
	return fill(form, func() string { return generate(random, depth-1) })
}

func fill(form string, next func() string) string {
	parts := strings.Split(form, "?")
	for i := range parts[1:] {
		parts[i] += next()
	}
	return strings.Join(parts, "")
}

func FuzzGenerated(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 50 {
			checkPlan(t, "SELECT "+generate(random, 3)+" FROM d")
		}
	})
}

// Splitting a condition into a range and a filter must select the events that
// the condition itself is true of, to the nanosecond.
func TestSplittingKeepsTheMeaning(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	var condition func(depth int) string
	condition = func(depth int) string {
		if depth > 0 && random.IntN(3) > 0 {
			return fill(pick("(? AND ?)", "(? AND ?)", "(? OR ?)", "(NOT ?)"), func() string { return condition(depth - 1) })
		}
		at := pick("time", "time", "date_trunc('hour', time)", "date_trunc('month', time)", "time + interval '1h'", "time - interval '1 month'", "time::date")
		limit := pick("now()", "now() - interval '1h'", "now() + interval '1ns'", "timestamp '2027-01-01'", "timestamp '1960-01-01'", "timestamp '2262-01-02'")
		op := pick(" < ", " <= ", " = ", " <> ", " > ", " >= ")
		return pick(at+op+limit, limit+op+at, limit+" - ("+at+")"+op+"interval '1h'", "extract(epoch FROM "+at+")"+op+"1799053200",
			at+op+"'9999-01-01'", "a"+op+"1", "NULL")
	}
	for range 400 {
		text := condition(3)
		split, whole := mustBind(t, "SELECT 1 FROM d WHERE "+text), mustBind(t, "SELECT "+text+" FROM d")
		for _, around := range []int64{0, testNow, testNow - value.Hour, testNow + value.Hour, split.Range.Min, split.Range.Max, sql.EventTimes.Max} {
			for _, step := range []int64{-1, 0, 1} {
				e := event{sql.TimeField: value.Time(around + step), "a": awkwardValues[random.IntN(6)]}
				if !sql.EventTimes.Contains(around + step) {
					continue
				}
				var w sql.Warnings
				got := split.Range.Contains(around+step) && (split.Filter == nil || split.Filter.Eval(rowOf(split.Fields, e), &w).Bool())
				if want, _ := evalColumn(whole, e); got != want.Bool() {
					t.Fatalf("%s over %v is %s, but the split gives %t", text, e, want, got)
				}
			}
		}
	}
}

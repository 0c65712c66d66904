package sql_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// Any function or operator may be given anything. It must refuse that, or give a value of the type that it promised.
func TestNoMixOfTypesBreaksAFunction(t *testing.T) {
	var names []string
	for _, table := range []map[string]*sql.Function{functions.Math, functions.Strings, functions.Times} {
		names = slices.AppendSeq(names, maps.Keys(table))
	}
	names = slices.AppendSeq(names, maps.Keys(bind.PlannedFunctions))
	names = append(names, "date_trunc", "to_char", "timezone", "time_bucket", "date_part", "concat", "coalesce", "greatest", "nullif", "regexp_replace")
	slices.Sort(names)
	leaves := strings.Split(`a;a;a;b;b;time;NULL;0;1;-1;2.5;1e300;9223372036854775807;99999999999999999999;true;'';'a';'1';'{a,1}';'{}';'[1,null]';`+
		`'{"a":[1]}';'hour';'YYYY';'99.9';'%s';'(a)|';'Europe/Berlin';'2027-01-04';'9999-01-01';interval '1 mon -1 day';interval '290 years';now();`+
		`ARRAY[a];ARRAY[]::int[];a::jsonb;a::text[];time::date;time::time;a::real;a::numeric`, ";")
	operators := strings.Fields("+ - * / % || = < -> ->> #> #>> @> <@ ? ?| && << >>")
	types := strings.Fields("text int numeric real float8 date time timestamp interval json jsonb bool text[] int[] date[] jsonb[] numeric(5,2)")
	values := []value.Value{{}, value.Bool(true), value.Int(3), value.Int(math.MinInt64), value.Float(-math.MaxFloat64), value.Float(0.5), value.String(""),
		value.String("["), value.String(`[1e9, "a", [null], {"a": 1}]`), value.String(`{"a": {"a": "\ud800"}}`), value.String("2261-12-31T23:59:59Z"), value.String("{,}")}

	r := rand.New(rand.NewPCG(2, 19))
	pick := func(from []string) string { return from[r.IntN(len(from))] }
	var generate func(depth int) string
	generate = func(depth int) string {
		if depth == 0 {
			return pick(leaves)
		}
		arg := func() string { return generate(r.IntN(depth)) }
		switch r.IntN(12) {
		case 0, 1, 2:
			return fmt.Sprintf("(%s %s %s)", arg(), pick(operators), arg())
		case 3, 4:
			return fmt.Sprintf("(%s)::%s", arg(), pick(types))
		case 5:
			return fmt.Sprintf(pick([]string{"(%s)[%s]", "(%s = ANY(%s))", "ARRAY[%s, %s]", "(CASE WHEN b > 0 THEN %s ELSE %s END)"}), arg(), arg())
		}
		args := make([]string, 1+r.IntN(3))
		for i := range args {
			args[i] = arg()
		}
		return pick(names) + "(" + strings.Join(args, ", ") + ")"
	}

	accepted := 0
	for range 20_000 {
		text := "SELECT " + generate(1+r.IntN(3)) + " FROM d"
		func() {
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("%s: %v", text, failure)
				}
			}()
			plan, err := planAt(text, testNow)
			if err != nil {
				return
			}
			accepted++
			for _, a := range values {
				v, _ := evalColumn(plan, event{"a": a, "b": values[r.IntN(len(values))], "time": value.Time(r.Int64N(sql.EventTimes.Max))})
				e := plan.Columns[0].Expr
				wrongType := e.Type != value.TypeAny && v.Type() != e.Type || e.IsStructured() && !json.Valid([]byte(v.Str()))
				if !v.IsNull() && wrongType || !utf8.ValidString(v.String()) {
					t.Errorf("%s gives %q for %q", text, v, a)
					return
				}
			}
		}()
	}
	if accepted < 4000 {
		t.Errorf("only %d expressions were accepted", accepted)
	}
}

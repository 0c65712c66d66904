package sql

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// PostgreSQL keeps four places of this quotient, and the float64 nearest to that is not the one nearest to all its digits.
func TestAQuotientIsTheSameDoubleInADeleteAndItsDryRun(t *testing.T) {
	const where = "(ns / 1e6)::float8 - (ns / 1e6)::numeric(20, 2) = 0"
	e := event{TimeField: value.Time(testNow), "ns": value.Int(1799020800016 * 1000003)}
	c, err := CurrentDialect.ParseCondition(where, nil)
	if err != nil {
		t.Fatal(err)
	}
	if matches, _ := matchesEvent(c, e); !matches {
		t.Error("the delete does not match")
	}
	mustHoldOrBeRefused(t, e, where)
}

// math/big took 7 µs a row for these, which is 900 times what they took before they were settled.
func TestTheTermsOfATotalDoWithoutBigNumbers(t *testing.T) {
	for _, c := range []struct {
		used value.Value
		term string
		want value.Value
	}{
		{value.Int(29), "100 - used * 100.0 / total", value.Float(10.0 / 3)},
		{value.Int(29), "1 - used / 0.3 / total * 0.3", value.Float(1.0 / 30)},
		{value.Int(30), "used / 7.0 * 7 - total", value.Int(0)},
		{value.Float(7.5), "100 - used * 100.0 / total", value.Int(75)},
	} {
		plan := mustBind(t, "SELECT avg("+c.term+") FROM d")
		row, term := rowOf(plan.Fields, event{"used": c.used, "total": value.Int(30)}), plan.Aggs[0].Arg
		var w Warnings
		if got := term.Eval(row, &w); got != c.want {
			t.Errorf("%s is %v, want %v", c.term, got, c.want)
		}
		if allocations := testing.AllocsPerRun(10, func() { term.Eval(row, &w) }); allocations > 1 {
			t.Errorf("%s takes %v allocations", c.term, allocations)
		}
	}
}

func TestShortDecimalsGiveWhatAllDigitsDo(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	var formula func(depth int) string
	formula = func(depth int) string {
		if depth == 0 {
			return pick("a", "b")
		}
		other := pick(formula(r.IntN(depth)), "0.1", "0.07", "1000.0", "100", "1e6", "0.001", "3.0", "123456.789", "0")
		return fmt.Sprintf("(%s %s %s)", formula(depth-1), pick("+", "-", "*", "/"), other)
	}
	number := func() value.Value { return value.Int(r.Int64N(1<<(1+r.IntN(56))) * int64(1-2*r.IntN(2))) }
	compared := 0
	for range 3000 {
		text := formula(1 + r.IntN(4))
		plan := mustBind(t, "SELECT "+text+" FROM d")
		if len(plan.Keys) == 0 || plan.Keys[0].fn != settledFormula {
			continue
		}
		for range 20 {
			row := rowOf(plan.Fields, event{"a": number(), "b": number()})
			got := plan.Keys[0].Eval(row, new(Warnings))
			if want := (exactRun{row: row, w: new(Warnings)}).value(plan.Keys[0].Args[0]).rounded(); got != want {
				t.Fatalf("%s of %v is %v, want %v", text, row, got, want)
			}
			compared++
		}
	}
	if compared < 10_000 {
		t.Errorf("only %d results were compared", compared)
	}
}

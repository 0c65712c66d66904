package differential

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/duckdb/duckdb-go/v2"
)

// checker says what is wrong with one cell of an answer, decoded from its JSON,
// given what DuckDB returned in its place. It shares no code with the product.
type checker func(got, duck any) error

// exact returns the value of a number from either side, or nil for anything else.
func exact(v any) *big.Rat {
	switch v := v.(type) {
	case json.Number:
		if !strings.ContainsAny(string(v), ".eE") {
			r, _ := new(big.Rat).SetString(string(v))
			return r
		}
		f, _ := strconv.ParseFloat(string(v), 64)
		return exact(f)
	case int32:
		return big.NewRat(int64(v), 1)
	case int64:
		return big.NewRat(v, 1)
	case *big.Int:
		return new(big.Rat).SetInt(v)
	case float64:
		return new(big.Rat).SetFloat64(v)
	case *big.Rat:
		return v
	}
	return nil
}

func rounded(r *big.Rat) float64 {
	f, _ := r.Float64()
	return f
}

func same(got, want any) error {
	if t, ok := want.(time.Time); ok {
		want = t.UTC().Format(time.RFC3339Nano)
	}
	if a, b := exact(got), exact(want); a != nil && b != nil && a.Cmp(b) == 0 || a == nil && got == want {
		return nil
	}
	return fmt.Errorf("got %#v, want %v", got, want)
}

// sameDecimal reads got by its digits, and not as a float.
func sameDecimal(got, want any) error {
	if d, ok := want.(duckdb.Decimal); ok {
		want = new(big.Rat).SetFrac(d.Value, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(d.Scale)), nil))
	}
	if digits, ok := got.(json.Number); ok {
		got, _ = new(big.Rat).SetString(string(digits))
	}
	return same(got, want)
}

// near checks that got is within slack, or one unit in the last place, of want.
func near(got any, want *big.Rat, slack float64) error {
	size := math.Abs(rounded(want))
	slack = max(slack, math.Nextafter(size, math.Inf(1))-size)
	if a := exact(got); a != nil && math.Abs(rounded(a.Sub(a, want))) <= slack {
		return nil
	}
	return fmt.Errorf("got %v, want %v give or take %v", got, rounded(want), slack)
}

// overNumbers makes a checker of a list's numbers in ascending order. With none, the answer is NULL.
func overNumbers(check func(got any, sorted []*big.Rat) error) checker {
	return func(got, duck any) error {
		list, _ := duck.([]any)
		var numbers []*big.Rat
		for _, v := range list {
			if v != nil {
				numbers = append(numbers, exact(v))
			}
		}
		if numbers == nil {
			return same(got, nil)
		}
		slices.SortFunc(numbers, (*big.Rat).Cmp)
		return check(got, numbers)
	}
}

func total(numbers []*big.Rat) *big.Rat {
	sum := new(big.Rat)
	for _, n := range numbers {
		sum.Add(sum, n)
	}
	return sum
}

var exactSum = overNumbers(func(got any, numbers []*big.Rat) error {
	if slices.ContainsFunc(numbers, func(n *big.Rat) bool { return !n.IsInt() || !n.Num().IsInt64() }) {
		return same(got, rounded(total(numbers)))
	}
	return same(got, total(numbers))
})

var exactMean = overNumbers(func(got any, numbers []*big.Rat) error {
	sum := total(numbers)
	return near(got, sum.Quo(sum, big.NewRat(int64(len(numbers)), 1)), 0)
})

func discrete(fraction, tolerance float64) checker {
	return overNumbers(func(got any, sorted []*big.Rat) error {
		want := sorted[int(math.Ceil(fraction*float64(len(sorted))))-1]
		if tolerance == 0 {
			return same(got, want)
		}
		return near(got, want, tolerance*math.Abs(rounded(want)))
	})
}

// continuous takes a fraction that float64 holds exactly.
func continuous(fraction float64) checker {
	return overNumbers(func(got any, sorted []*big.Rat) error {
		whole, part := math.Modf(fraction * float64(len(sorted)-1))
		low, high := sorted[int(whole)], sorted[min(int(whole)+1, len(sorted)-1)]
		want := new(big.Rat).Sub(high, low)
		return near(got, want.Add(want.Mul(want, exact(part)), low), 0)
	})
}

// roughCount allows five standard errors.
func roughCount(got, duck any) error { return near(got, exact(duck), 0.05*rounded(exact(duck))) }

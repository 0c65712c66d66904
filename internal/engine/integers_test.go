package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Chunks of nothing but integers take a shortcut, which must give up at an overflow, a zero divisor or a missing value.
func TestArithmeticOnIntegersAgreesWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 17))
	var term func(depth int) string
	term = func(depth int) string {
		if depth == 0 {
			return pick(rng, "a", "a", "b", "b", "3", "7", "(-2)", "2.0", "4000000000")
		}
		return fmt.Sprintf(pick(rng, "(%s + %s)", "(%s - %s)", "(%s * %s)", "(%s %% %s)", "(%s %% %s)", "div(%s, %s)", "div(%s, %s)", "gcd(%s, %s)"),
			pick(rng, "a", term(depth-1)+" * b"), term(rng.IntN(depth)))
	}
	for range 100 {
		var events []block.Row
		var blocks []Block
		for range 1 + rng.IntN(3) {
			least, odd := pick[int64](rng, 1, 1, -50, 1e15-50, 3e9, math.MaxInt64-100, math.MinInt64), pick[any](rng, 1, 1, 1, 0, -1, nil, 2.5, "text")
			rows := make([]block.Row, 1+rng.IntN(100))
			for i := range rows {
				rows[i] = block.Row{Time: epoch, Fields: map[string]any{"a": least + rng.Int64N(100), "b": 1 + rng.IntN(9)}}
			}
			if fields := rows[rng.IntN(len(rows))].Fields; odd == nil {
				delete(fields, "b")
			} else {
				fields["b"] = odd
			}
			events, blocks = slices.Concat(events, rows), append(blocks, blockOf(t, rows...))
		}
		for range 6 {
			text := fmt.Sprintf("SELECT %s, %s, count(*), sum(%s %% 1000), count(DISTINCT %s) FROM e GROUP BY 1, 2 ORDER BY 1, 2", term(1), term(2), term(2), term(1))
			ref := reference{plan: planOf(t, text)}
			want := ref.answer(events, nil)
			got, err := run(t, rng, ref.plan, blocks, Shape{}, map[string]*Dictionary{})
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			compareAnswers(t, text, &ref, got, want)
		}
	}
}

// Each block has one value of a, or none, and some have a second.
func TestABlockOfOneValueAgreesWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 19))
	for range 200 {
		var events []block.Row
		var blocks []Block
		for range 1 + rng.IntN(4) {
			values := []any{nil, 0, 3, -3, 2.5, math.MaxInt64, "text"}
			rows, usual := make([]block.Row, 1+rng.IntN(40)), pick(rng, values...)
			for i := range rows {
				rows[i] = block.Row{Time: epoch + 1000*rng.Int64N(2), Fields: map[string]any{"g": rng.IntN(2)}}
				a := usual
				if rng.IntN(60) == 0 {
					a = pick(rng, values...)
				}
				if a != nil {
					rows[i].Fields["a"] = a
				}
			}
			events, blocks = slices.Concat(events, rows), append(blocks, blockOf(t, rows...))
		}
		text := fmt.Sprintf("SELECT min(%[1]s), max(%[1]s), sum(%[1]s), avg(%[1]s) FILTER (WHERE g = 1) FROM e %[2]s",
			pick(rng, "a * 7", "a * 1.5", "a / 2", "coalesce(a, 1)", "a * extract(microseconds FROM time)", "a + g"), pick(rng, "", "", "GROUP BY g ORDER BY g"))
		ref := reference{plan: planOf(t, text)}
		want := ref.answer(events, nil)
		got, err := run(t, rng, ref.plan, blocks, Shape{}, map[string]*Dictionary{})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		compareAnswers(t, text, &ref, got, want)
	}
}

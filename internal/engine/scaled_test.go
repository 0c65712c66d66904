package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Blocks of small integers take a shortcut, and the others of the same query don't.
func TestAFieldInAnotherUnitAgreesWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 11))
	for range 300 {
		var events []block.Row
		var blocks []Block
		step, pure := pick[int64](rng, 1, 1, 8, 250, 1024, 1e6), rng.IntN(2) == 0
		for range 1 + rng.IntN(4) {
			least, span := pick[int64](rng, 0, 0, 990, 9990, 1e12-50, 1e17)/step, pick[int64](rng, 1, 3, 100, 1e7)
			odd := pick[any](rng, nil, nil, -5, 2.5, "text")
			rows := make([]block.Row, 1+rng.IntN(200))
			for i := range rows {
				rows[i] = block.Row{Time: epoch, Fields: map[string]any{"g": rng.IntN(3), "n": (least + rng.Int64N(span)) * step}}
				if rng.IntN(20) == 0 {
					delete(rows[i].Fields, "n")
				} else if !pure && odd != nil && rng.IntN(20) == 0 {
					rows[i].Fields["n"] = odd
				}
			}
			events, blocks = slices.Concat(events, rows), append(blocks, blockOf(t, rows...))
		}
		for range 6 {
			text := fmt.Sprintf("SELECT sum(%[1]s), avg(%[1]s), percentile_disc(%[3]v) WITHIN GROUP (ORDER BY %[1]s %[4]s), percentile_cont(%[3]v) WITHIN GROUP (ORDER BY %[1]s) FROM e %[2]s",
				"n "+pick(rng, "/ 1024", "/ 1000", "/ 1000.0", "/ 1048576", "/ 1073741824", "/ 60", "/ 0.5", "/ 1", "/ 1e6", "* 0.001", "* 2.50"),
				pick(rng, "", "GROUP BY g ORDER BY g"), pick(rng, 0, 0.37, 0.99), pick(rng, "", "DESC"))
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

func TestAnInterpolatedPercentileKeepsWholeResultsOfFractions(t *testing.T) {
	var events []block.Row
	for _, x := range []float64{0.5, 1.25, 2.5} {
		events = append(events, block.Row{Time: epoch, Fields: map[string]any{"x": x}})
	}
	const text = "SELECT percentile_cont(0) WITHIN GROUP (ORDER BY x * 2.0), percentile_cont(1) WITHIN GROUP (ORDER BY x / 0.5 + 1) FROM e"
	ref := reference{plan: planOf(t, text)}
	want := ref.answer(events, nil)
	got, err := run(t, rand.New(rand.NewPCG(1, 1)), ref.plan, []Block{blockOf(t, events...)}, Shape{}, map[string]*Dictionary{})
	if err != nil {
		t.Fatal(err)
	}
	compareAnswers(t, text, &ref, got, want)
}

func manyOperands(t *testing.T) Block {
	values := make([]any, 50_000)
	for i := range values {
		values[i] = i
	}
	return blockOf(t, column(values...)...)
}

func TestOneOddValueDoesNotHaveEveryOperandScaled(t *testing.T) {
	many, p := manyOperands(t), NewPartial(planOf(t, "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x / 1000.0) FROM e"), nil)
	if err := errors.Join(p.Scan(t.Context(), many, p.plan.Range), p.Scan(t.Context(), blockOf(t, column(-1)...), p.plan.Range)); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := p.Finish(t.Context(), Shape{})
	runtime.ReadMemStats(&after)
	if perRow := int(after.TotalAlloc-before.TotalAlloc) / many.Header.Rows; err != nil || got.Rows[0][0].Float() != 24.999 || perRow > 48 {
		t.Errorf("got %v and %v, with %d bytes for each row", got, err, perRow)
	}
}

// endsWhenPaused is a context whose deadline passes once the work is under way.
type endsWhenPaused struct{ context.Context }

func (endsWhenPaused) Pause() error { return context.DeadlineExceeded }

func TestALastSortEndsAtTheDeadline(t *testing.T) {
	for _, text := range []string{"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY (x - 1) / 1000.0) FROM e", "SELECT md5(x::text) FROM e GROUP BY 1 ORDER BY 1 LIMIT 1 OFFSET 40000"} {
		p := NewPartial(planOf(t, text), nil)
		if err := p.Scan(t.Context(), manyOperands(t), p.plan.Range); err != nil {
			t.Fatal(err)
		}
		if _, err := p.Finish(endsWhenPaused{t.Context()}, Shape{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

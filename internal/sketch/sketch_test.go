package sketch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func TestHistogramIsWithinOnePercent(t *testing.T) {
	var h Histograms
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 1))
		values, groups := make([]float64, 1+rng.IntN(400)), []uint32{}
		for i := range values {
			values[i] = float64(1-2*rng.IntN(2)) * []float64{
				math.Exp(2 * rng.NormFloat64()),
				float64(rng.IntN(5)),
				math.Float64frombits(rng.Uint64N(0x7ff << 52)),
				math.Float64frombits(rng.Uint64N(1<<53) >> rng.IntN(53)),
				[]float64{math.MaxFloat64, 0x1p-1022, 0x1p-1022 - 5e-324, 5e-324}[rng.IntN(4)],
			}[seed%5]
			groups = append(groups, rng.Uint32N(3))
		}
		// Groups 0 to 2 get the parts.
		const whole, merged = 3, 4
		h.Reset()
		h.Grow(5)
		for _, x := range values {
			h.Add(whole, x)
		}
		h.AddAll(groups, values)
		for part := range uint32(3) {
			r := wire.NewReader(h.Append(nil, part))
			h.Merge(merged, r)
			if r.Done() != nil {
				t.Fatal(r.Err())
			}
		}
		if h.Count(merged) != uint64(len(values)) {
			t.Fatalf("seed %d: count %d, want %d", seed, h.Count(merged), len(values))
		}
		slices.Sort(values)
		for i, want := range values {
			got := h.At(merged, uint64(i))
			if got != h.At(whole, uint64(i)) || got != want && !(math.Abs(got/want-1) <= 1.0/128) {
				t.Fatalf("seed %d: index %d is %v merged and %v whole, want about %v", seed, i, got, h.At(whole, uint64(i)), want)
			}
		}
	}
}

func TestDistinctErrorAndMerging(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{0, 1, 100, maxTokens, maxTokens + 1, 5000, 40_000, 300_000} {
		const trials = 60
		var squares float64
		for range trials {
			var whole, merged Distinct
			parts := make([]Distinct, 1+rng.IntN(8))
			for range n {
				token := TokenOf(rng.Uint64())
				whole.Add(token)
				parts[rng.IntN(len(parts))].Add(token)
				parts[rng.IntN(1+len(parts)/2)].Add(token)
			}
			for i := range parts {
				r := wire.NewReader(parts[i].Append(nil))
				merged.Merge(r)
				if r.Done() != nil {
					t.Fatal(r.Err())
				}
			}
			if merged.Estimate() != whole.Estimate() {
				t.Fatalf("%d values: %d merged but %d whole", n, merged.Estimate(), whole.Estimate())
			}
			squares += math.Pow(float64(whole.Estimate()-int64(n))/float64(max(n, 1)), 2)
		}
		standardError := math.Sqrt(squares / trials)
		t.Logf("%d values: standard error %.2f%%", n, 100*standardError)
		if standardError > 0.01 || n <= 100 && standardError > 0 {
			t.Errorf("%d values: the standard error is too large", n)
		}
	}
}

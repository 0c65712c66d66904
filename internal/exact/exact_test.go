package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// randomFloat draws from one of several families that strain different paths.
func randomFloat(rng *rand.Rand, family int) float64 {
	sign := float64(1 - 2*rng.IntN(2))
	switch family {
	case 0:
		return float64(rng.IntN(2_000_000)-500_000) / 1000
	case 1:
		return sign * math.Float64frombits(rng.Uint64N(maxFloatKey+1))
	case 2:
		return sign * math.Ldexp(float64(rng.IntN(4)+1), rng.IntN(140)-72)
	case 3:
		edges := []float64{math.MaxFloat64, 5e-324, 0x1p63, 0x1p53, 0x1p-63, 0x1p-64, 0.1, 1, 0, 0x1p-1022}
		return sign * edges[rng.IntN(len(edges))]
	}
	return sign * float64(rng.Int64())
}

const families = 5

func TestSumsAgreeWithArbitraryPrecision(t *testing.T) {
	for seed := range uint64(20_000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var parts, merged Sums
		parts.Grow(4)
		merged.Grow(1)
		want, whole, n := new(big.Rat), true, 1+rng.IntN(1<<rng.IntN(7))
		for range n {
			g := rng.Uint32N(4)
			if rng.IntN(4) == 0 {
				v := int64(rng.Uint64()) >> (rng.IntN(2) * rng.IntN(64))
				parts.AddInts([][]uint32{nil, {g}}[rng.IntN(2)], []int64{v})
				want.Add(want, new(big.Rat).SetInt64(v))
				continue
			}
			x := randomFloat(rng, int(seed%families))
			if rng.IntN(4) == 0 {
				digits, divisor := (rng.Int64N(1<<54)-1<<53)>>rng.IntN(54), math.Pow10(rng.IntN(7))
				x = float64(digits) / divisor
				parts.AddDecimals([]uint32{g}, []int64{digits}, divisor)
			} else {
				parts.AddFloats([]uint32{g}, []float64{x})
			}
			r := new(big.Rat).SetFloat64(x)
			want.Add(want, r)
			whole = whole && r.IsInt() && (r.Num().IsInt64() || value.Float(x).IsLongInteger())
		}
		for g := range uint32(4) {
			r := wire.NewReader(parts.Append(nil, g))
			merged.Merge(0, r)
			if r.Done() != nil {
				t.Fatalf("seed %d: %v", seed, r.Err())
			}
		}
		rounded, _ := want.Float64()
		if merged.Float(0) != rounded || merged.Whole(0) != whole || merged.Count(0) != uint64(n) {
			t.Fatalf("seed %d: sum %v whole %v, want %v %v", seed, merged.Float(0), merged.Whole(0), rounded, whole)
		}
		if small, large := merged.Int(0); whole {
			if large == nil {
				large = big.NewInt(small)
			}
			if large.Cmp(want.Num()) != 0 {
				t.Fatalf("seed %d: sum %v, want %v", seed, large, want)
			}
		}
		mean, _ := want.Quo(want, big.NewRat(int64(n), 1)).Float64()
		if got := merged.Mean(0); got != mean && math.Nextafter(got, mean) != mean {
			t.Fatalf("seed %d: mean %v, want %v", seed, got, mean)
		}
	}
}

func TestSumRoundsOnce(t *testing.T) {
	check := func(want float64, addends ...float64) {
		t.Helper()
		var s Sums
		s.Grow(1)
		s.AddFloats(nil, addends)
		if s.Float(0) != want {
			t.Errorf("sum of %v is %v, want %v", addends, s.Float(0), want)
		}
	}
	check(0x1p53, 0x1p53, 0.5, 0.5)
	check(0x1p53+2, 0x1p53, 1, 0x1p-63)
	check(-0x1p53-2, -0x1p53, -1, -0x1p-900)
	check(1, 1e308, 1e308, 1, -1e308, -1e308)
	check(math.Inf(1), math.MaxFloat64, 0x1p970)
	check(math.MaxFloat64, math.MaxFloat64, 0x1p970, -5e-324)
}

func TestBagsAgreeWithSorting(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 2))
		scales := [][]Scale{{Integers}, {3}, {Floats}, {Integers, 1, 3, Floats}}[seed%4]
		size := 1 << rng.IntN(15)
		if seed == 0 {
			size = sealAt + 100_000
		}
		var all []Number
		var merged Bags
		merged.Grow(1)
		for range 1 + rng.IntN(5)*int(min(seed, 1)) {
			var part Bags
			part.Grow(2)
			scale, shift := scales[rng.IntN(len(scales))], []int{50, 0, 30, 32, 56, 61}[rng.IntN(6)*int(min(seed, 1))]
			keys := make([]int64, size-rng.IntN(min(size+1, 1000)))
			for i := range keys {
				keys[i] = int64(rng.Uint64()) >> shift
				if scale == Floats {
					keys[i] = FloatKey(randomFloat(rng, shift%families+rng.IntN(2)))
				}
				if scale != Floats && rng.IntN(20) == 0 {
					keys[i] = keys[i] >> 2 * 3 << (shift / 8) // a tail
				}
				all = append(all, scale.number(keys[i]))
			}
			half := min(len(keys)/2, 1000)
			merged.AddAll(nil, scale, keys[:half/2])
			part.AddAll(slices.Repeat([]uint32{1}, len(keys)-half/2), scale, keys[half/2:])
			if rng.IntN(2) == 0 {
				merged.Merge(0, wire.NewReader(part.Append(nil, 1)), false)
			} else {
				merged.Join(0, &part, 1)
			}
		}
		slices.SortFunc(all, Number.compare)
		checkRanks(t, rng, &merged, all)

		var copied Bags
		copied.Grow(1)
		r := wire.NewReader(merged.Append(nil, 0))
		copied.Merge(0, r, false)
		if r.Done() != nil {
			t.Fatalf("seed %d: %v", seed, r.Err())
		}
		checkRanks(t, rng, &copied, all)
	}
}

func checkRanks(t *testing.T, rng *rand.Rand, b *Bags, sorted []Number) {
	t.Helper()
	if b.Count(0) != uint64(len(sorted)) {
		t.Fatalf("count %d, want %d", b.Count(0), len(sorted))
	}
	if len(sorted) == 0 {
		return
	}
	for _, rank := range []int{0, len(sorted) - 1, len(sorted) / 2, rng.IntN(len(sorted)), rng.IntN(len(sorted))} {
		if got := b.At(0, uint64(rank)); got.compare(sorted[rank]) != 0 {
			t.Fatalf("rank %d of %d is %v, want %v", rank, len(sorted), got, sorted[rank])
		}
	}
}

func TestNumbersCompareExactly(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		f := randomFloat(rng, rng.IntN(families))
		n := int64(max(min(f, 0x1p63-1024), -0x1p63)) + rng.Int64N(3) - 1
		want := new(big.Rat).SetInt64(n).Cmp(new(big.Rat).SetFloat64(f))
		if got := (Number{Int: n}).compare(Number{IsFloat: true, Float: f}); got != want {
			t.Fatalf("%d against %v gives %d", n, f, got)
		}
	}
}

func BenchmarkSum(b *testing.B) {
	const rows = 2048
	rng := rand.New(rand.NewPCG(1, 1))
	groups, ints, decimals, tiny := make([]uint32, rows), make([]int64, rows), make([]float64, rows), make([]float64, rows)
	for i := range rows {
		groups[i], ints[i] = rng.Uint32N(50), rng.Int64N(1e6)
		decimals[i], tiny[i] = float64(ints[i])/1000, float64(ints[i])/1e12
	}
	var s Sums
	s.Grow(50)
	var naive [50]float64
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/value")
		})
	}
	run("inexact", func() {
		for i, g := range groups {
			naive[g] += decimals[i]
		}
	})
	run("integers", func() { s.AddInts(groups, ints) })
	run("floats", func() { s.AddFloats(groups, decimals) })
	run("decimals", func() { s.AddDecimals(groups, ints, 1000) })
	run("tiny", func() { s.AddFloats(groups, tiny) })
	run("wide-only", func() {
		for i, g := range groups {
			s.wideOf(&s.allRests()[g]).addFloat(decimals[i])
		}
	})
}

func TestMeanOfEqualValuesIsThatValue(t *testing.T) {
	for _, x := range []float64{0.1, 27.738, 1e-5, 1e300} {
		var s Sums
		s.Grow(1)
		for range 100 {
			s.AddFloat(0, x)
			if s.Mean(0) != x {
				t.Fatalf("the mean of %d times %v is %v", s.Count(0), x, s.Mean(0))
			}
		}
	}
}

func BenchmarkMean(b *testing.B) {
	for name, x := range map[string]float64{"ordinary": 27.738, "tiny": 0.000123} {
		var s Sums
		s.Grow(1)
		s.AddFloats(nil, []float64{x, 0.75, 3})
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.Mean(0)
			}
		})
	}
}

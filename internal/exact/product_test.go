package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func TestProductSumsAreExact(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	floats := []float64{0, 0.1, -1e-300, 5e-324, math.MaxFloat64, -math.MaxFloat64, 12.345}
	ints := []int64{0, 1, -7, math.MaxInt64, math.MinInt64, 1<<53 + 1}
	number := func() (Factor, *big.Rat) {
		if r.IntN(2) == 0 {
			n := ints[r.IntN(len(ints))]
			return IntFactor(n), new(big.Rat).SetInt64(n)
		}
		x := floats[r.IntN(len(floats))] * r.Float64()
		return FloatFactor(x), new(big.Rat).SetFloat64(x)
	}
	for range 200 {
		var total ProductSum
		want := new(big.Rat)
		for range 1 + r.IntN(4) {
			part := ProductSum{uncarried: carryEvery - 3}
			for range r.IntN(8) {
				a, x := number()
				b, y := number()
				part.Add(a, b)
				want.Add(want, x.Mul(x, y))
			}
			in := wire.NewReader(part.Append(nil))
			total.Merge(in)
			if in.Done() != nil {
				t.Fatal(in.Done())
			}
		}
		if total.Rat().Cmp(want) != 0 {
			t.Fatalf("got %v, want %v", total.Rat(), want)
		}
	}
}

func TestAProductCanBeAddedManyTimesOrTakenAway(t *testing.T) {
	for _, n := range []int64{0, 1, -1, 12345, math.MaxInt64, math.MinInt64} {
		for _, x := range []float64{0.1, -3, math.MaxFloat64, math.SmallestNonzeroFloat64} {
			var sum ProductSum
			sum.AddTimes(FloatFactor(x), IntFactor(-math.MaxInt64), n)
			want := new(big.Rat).SetFloat64(x)
			want.Mul(want, big.NewRat(-math.MaxInt64, 1)).Mul(want, new(big.Rat).SetInt64(n))
			if sum.Rat().Cmp(want) != 0 {
				t.Errorf("%d times the product with %g is %v", n, x, sum.Rat())
			}
		}
	}
}

package exact

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTalliesGiveTheSumsOfOneNumberAtATime(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 1))
	for range 2000 {
		n, count := 1+r.IntN([]int{3, tallyGroups + 20}[r.IntN(2)]), []int{r.IntN(80), tallyRows - r.IntN(2), r.IntN(2 * tallyRows)}[r.IntN(3)]
		divisor, step, most := []float64{1, 10, 1000, 1e6}[r.IntN(4)], []int64{1, 1000}[r.IntN(2)], r.IntN(4) == 0
		groups, digits := make([]uint32, count), make([]int64, count)
		var got, want Sums
		got.Grow(n)
		want.Grow(n)
		sole := divisor != 1 && r.IntN(3) == 0
		for i := range digits {
			groups[i], digits[i] = uint32(r.IntN(n)), r.Int64N(MaxSmall)>>r.IntN(38)/step*step
			if most {
				digits[i] = MaxSmall
			}
			if sole {
				groups[i] = uint32(n - 1)
			}
			want.AddFloat(groups[i], float64(digits[i])/divisor)
		}
		switch {
		case divisor == 1:
			got.AddSmallInts(groups, digits)
		case sole:
			got.AddSmallDecimals(nil, uint32(n-1), digits, divisor)
		default:
			got.AddSmallDecimals(groups, 0, digits, divisor)
		}
		for g := range uint32(n) {
			if !bytes.Equal(got.Append(nil, g), want.Append(nil, g)) {
				t.Fatalf("group %d of %d, of %d numbers over %g, has %v, want %v", g, n, count, divisor, got.Rat(g), want.Rat(g))
			}
		}
	}
}

package exact

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func TestRunsThatAreKeptApartLoseAndRankNumbersAsOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 5))
	bagOf := func(keys []int64, encoded ...[]byte) *Bags {
		b := new(Bags)
		b.Grow(1)
		b.AddTo(0, Integers, keys)
		for _, data := range encoded {
			b.Merge(0, wire.NewReader(data), false)
		}
		return b
	}
	apart := 0
	for range 300 {
		var all []int64
		span := int64(2) << rng.IntN(40)
		draw := func(most int) []int64 {
			from := len(all)
			for range 1 + rng.IntN(most) {
				all = append(all, rng.Int64N(span)-span/4)
			}
			return all[from:]
		}
		large, small := bagOf(draw(6000)).Append(nil, 0), bagOf(draw(100)).Append(nil, 0)
		whole := bagOf(draw(3), small, large).AppendApart(nil, 0)
		apart += int(whole[0]) - 1

		rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		gone, left := all[:len(all)/3], all[len(all)/3:]
		rest, had := bagOf(gone).AppendWithout(nil, wire.NewReader(whole), 0)
		got := bagOf(nil, rest)
		if !had || got.Count(0) != uint64(len(left)) {
			t.Fatalf("%d of %d numbers are left, want %d", got.Count(0), len(all), len(left))
		}
		slices.Sort(left)
		for _, i := range []int{0, rng.IntN(len(left)), len(left) - 1} {
			if n := got.At(0, uint64(i)); n.Int != left[i] {
				t.Fatalf("number %d of %d is %v, want %d", i, len(left), n, left[i])
			}
		}
	}
	if apart < 200 {
		t.Errorf("only %d bags kept a run apart", apart)
	}
}

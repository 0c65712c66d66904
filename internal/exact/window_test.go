package exact

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// randomBag has runs and loose keys, in one scale or several, from dense to as wide as can be.
func randomBag(rng *rand.Rand, seed uint64) (b *Bags, scales []Scale, keys []int64) {
	b = new(Bags)
	b.Grow(1)
	for range 1 + rng.IntN(4) {
		var part Bags
		part.Grow(1)
		scale := []Scale{Integers, 3, Floats}[(seed+rng.Uint64N(1+seed%2*2))%3]
		for range rng.IntN(1 << rng.IntN(12)) {
			key := int64(rng.Uint64()) >> []int{0, 8, 40, 54, 60}[seed%5] >> rng.IntN(3)
			if rng.IntN(300) == 0 {
				key = []int64{math.MinInt64, math.MaxInt64, 0}[rng.IntN(3)]
			}
			if scale == Floats {
				key = FloatKey(float64(key) / 1000)
			}
			part.Add(0, scale, key)
			scales, keys = append(scales, scale), append(keys, key)
		}
		if rng.IntN(3) == 0 {
			b.Join(0, &part, 0)
		} else {
			b.Merge(0, wire.NewReader(part.Append(nil, 0)), false)
		}
	}
	return b, scales, keys
}

func decodeBag(t *testing.T, data []byte) *Bags {
	t.Helper()
	b, r := new(Bags), wire.NewReader(data)
	b.Grow(1)
	b.Merge(0, r, false)
	if r.Done() != nil {
		t.Fatal(r.Done())
	}
	return b
}

func TestAClampedBagIsTrueWithinItsWindowAndOnlyThere(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 6))
		b, _, keys := randomBag(rng, seed)
		n := uint64(len(keys))
		if n == 0 {
			continue
		}
		rank, margin := rng.Uint64N(n), rng.Uint64N(n/8+1)
		w := ReadWindow(wire.NewReader(b.Around(0, rank, margin).Append(nil)))
		clamped := decodeBag(t, b.AppendClamped(nil, 0, w))
		for _, i := range []uint64{0, n - 1, rank - min(margin, rank), min(rank+margin, n-1), rng.Uint64N(n), rng.Uint64N(n)} {
			got, want := clamped.At(0, i), b.At(0, i)
			near := max(i, rank)-min(i, rank) <= margin
			if clamped.Count(0) != n || w.Contains(got) != w.Contains(want) || near && !w.Contains(got) || w.Contains(got) && got.compare(want) != 0 {
				t.Fatalf("seed %d: rank %d of %d is %v, and was %v, in %v", seed, i, n, got, want, w)
			}
		}
	}
}

func TestABagLosesJustTheNumbersThatAreTakenOut(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 7))
		b, scales, keys := randomBag(rng, seed)
		var gone Bags
		gone.Grow(1)
		var left []Number
		odds, above := 1+rng.IntN(1<<rng.IntN(10)), int64(rng.Uint64())>>rng.IntN(64)
		for i, key := range keys {
			if rng.IntN(odds) == 0 || seed%7 == 0 && key > above {
				gone.Add(0, scales[i], key)
			} else {
				left = append(left, scales[i].number(key))
			}
		}
		data, ok := gone.AppendWithout(nil, wire.NewReader(b.Append(nil, 0)), 0)
		if !ok {
			t.Fatalf("seed %d: some were not found", seed)
		}
		slices.SortFunc(left, Number.compare)
		checkRanks(t, rng, decodeBag(t, data), left)
	}
}

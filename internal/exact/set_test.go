package exact

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func TestSetsAgreeWithMaps(t *testing.T) {
	const groups = 3
	var total, part Sets
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 4))
		total.Reset()
		total.Grow(groups)
		want := [groups]map[uint32]bool{{}, {}, {}}
		idBits, sizeBits := 1+rng.IntN(25), 1+rng.IntN(12)
		for range 1 + rng.IntN(1<<rng.IntN(8)) {
			n := rng.IntN(1 << rng.IntN(sizeBits))
			of, ids := make([]uint32, n), make([]uint32, n)
			for i := range ids {
				of[i], ids[i] = rng.Uint32N(groups), rng.Uint32N(1<<max(idBits-rng.IntN(1+int(seed%12)), 0))
				want[of[i]][ids[i]] = true
			}
			if rng.IntN(4) == 0 {
				total.AddAll(of, ids)
				continue
			}
			part.Reset()
			part.Grow(groups)
			part.AddAll(of, ids)
			for g := range uint32(groups) {
				total.Merge(g, wire.NewReader(part.Append(nil, g)))
			}
		}
		for g := range uint32(groups) {
			count, r := total.Count(g), wire.NewReader(total.Append(nil, g))
			read, listed, sorted := ReadSet(nil, r, 1<<idBits), total.AppendIDs(nil, g), slices.Sorted(maps.Keys(want[g]))
			slices.Sort(read)
			slices.Sort(listed)
			if r.Done() != nil || count != len(sorted) || !slices.Equal(read, sorted) || !slices.Equal(listed, sorted) {
				t.Fatalf("seed %d: counted %d, read %d (%v) and listed %d of %d ids", seed, count, len(read), r.Err(), len(listed), len(sorted))
			}
		}
	}
}

func TestRepeatedIDsTakeLittleRoom(t *testing.T) {
	var s, part Sets
	s.Grow(1)
	part.Grow(1)
	ids := make([]uint32, 100)
	for i := range ids {
		ids[i] = uint32(i) << 20
	}
	part.AddTo(0, ids)
	for range 5000 {
		s.AddTo(0, ids)
		s.Merge(0, wire.NewReader(part.Append(nil, 0)))
	}
	if s.Size() > 64<<10 || s.Count(0) != len(ids) {
		t.Errorf("%d ids take %d bytes", s.Count(0), s.Size())
	}
}

func TestPackedSetsLoseIDsAndAreChecked(t *testing.T) {
	var packer Packer
	gapped := 0
	for seed := range uint64(600) {
		rng := rand.New(rand.NewPCG(seed, 5))
		ids, limit := make([]uint32, 1+rng.IntN(1<<rng.IntN(12))), 0
		for i := range ids {
			ids[i] = rng.Uint32N(2<<(seed%17)) >> rng.IntN(3) * [...]uint32{1, 1, longGap}[seed%3]
			limit = max(limit, int(ids[i])+1)
		}
		want := slices.Compact(slices.Sorted(slices.Values(ids)))
		data := packer.Append(nil, ids)
		if readEncodedSet(wire.NewReader(data)).gaps {
			gapped++
		}
		var s Sets
		s.Grow(1)
		short, enough := wire.NewReader(data), wire.NewReader(data)
		s.MergeChecked(0, short, limit-1)
		s.MergeChecked(0, enough, limit)
		s.AddTo(0, want[:1])
		if got := slices.Sorted(slices.Values(s.AppendIDs(nil, 0))); short.Err() == nil || enough.Done() != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %d of %d ids; errors %v and %v", seed, len(got), len(want), short.Err(), enough.Err())
		}
		var gone, left []uint32
		for _, id := range want {
			if rng.IntN(1+int(seed%5)) == 0 {
				gone = append(gone, id)
			} else {
				left = append(left, id)
			}
		}
		r := wire.NewReader(AppendSetWithout(nil, wire.NewReader(data), gone))
		if got := slices.Sorted(slices.Values(ReadSet(nil, r, limit))); r.Done() != nil || !slices.Equal(got, left) {
			t.Fatalf("seed %d: %d ids are left, want %d", seed, len(got), len(left))
		}
	}
	if gapped == 0 {
		t.Error("no set had gaps")
	}
}

func TestALargeSetIsCountedWithAFewMoreIDs(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 6))
		var total, part Sets
		total.Grow(1)
		want := map[uint32]bool{}
		draw := func(n int) []uint32 {
			ids := make([]uint32, n)
			for i := range ids {
				ids[i] = rng.Uint32N(1<<(14+seed%10)) >> rng.IntN(6)
				want[ids[i]] = true
			}
			return ids
		}
		total.AddTo(0, draw(rng.IntN(30)))
		for _, n := range []int{rng.IntN(60), 8000, rng.IntN(60)} {
			part.Reset()
			part.Grow(1)
			part.AddTo(0, draw(n))
			total.Merge(0, wire.NewReader(part.Append(nil, 0)))
		}
		total.AddTo(0, draw(rng.IntN(30)))
		if total.sets[0].largeEncoded() == nil {
			t.Fatalf("seed %d: the large set was unpacked", seed)
		}
		if got := total.Count(0); got != len(want) {
			t.Fatalf("seed %d: counted %d of %d ids", seed, got, len(want))
		}
	}
}

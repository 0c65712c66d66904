package sketch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

func TestACountedSketchLosesTokensAsIfTheyHadNeverCome(t *testing.T) {
	for seed := range uint64(24) {
		rng := rand.New(rand.NewPCG(seed, 21))
		// The first are crowded into few registers, and are those that go.
		const crowded = 300
		all := make([]tally, []int{maxTokens + 20, maxCountedTokens + crowded/2, 6000}[seed%3])
		parts := []Distinct{{Counted: true}, {Counted: true}, {Counted: seed%4 != 3}}
		for i := range all {
			hash := rng.Uint64()
			if i < crowded {
				hash = rng.Uint64N(20<<(seed/4))<<(64-indexBits) | hash>>(indexBits+rng.IntN(2)*rng.IntN(12))
			}
			all[i].token = TokenOf(hash)
			for range 1 + rng.IntN(3) {
				times, part := 1+rng.Uint32N(1<<(rng.IntN(2)*rng.IntN(22))), rng.IntN(len(parts))
				if times == 1 {
					AddAll(parts[part:part+1], [][]uint32{nil, {0, 0}}[i%2], []uint32{uint32(all[i].token), 0})
				} else {
					parts[part].AddTimes(all[i].token, times)
				}
				all[i].times += times
			}
		}
		merged := func(encoded ...[]byte) (plain, counted []byte) {
			into := []Distinct{{}, {Counted: true}}
			for i := range 2 * len(encoded) {
				r := wire.NewReader(encoded[i/2])
				into[i%2].MergeCounted(r)
				if r.Done() != nil {
					t.Fatal(r.Err())
				}
			}
			if into[0].Estimate() != into[1].Estimate() || len(into[0].Append(nil)) != len(into[1].Append(nil)) {
				t.Fatalf("seed %d: a plain sketch estimates %d, and a counted one %d", seed, into[0].Estimate(), into[1].Estimate())
			}
			return into[0].Append(nil), into[1].AppendCounted(nil)
		}
		if parts[2].Counted {
			parts[1].MergeCounted(wire.NewReader(parts[2].AppendCounted(nil)))
		} else {
			parts[1].Merge(wire.NewReader(parts[2].Append(nil)))
		}
		_, encoded := merged(parts[0].AppendCounted(nil), parts[1].AppendCounted(nil))
		const steps = 60
		told := 0
		for range steps {
			var gone, want Distinct
			from := &all[rng.IntN(crowded)]
			times := from.times - rng.Uint32N(from.times+1)*rng.Uint32N(2)
			if times > 0 {
				gone.AddTimes(from.token, times)
			}
			rest, ok := gone.AppendWithout(nil, wire.NewReader(encoded), true)
			if !ok {
				continue
			}
			from.times, told = from.times-times, told+1
			for _, left := range all {
				if left.times > 0 {
					want.Add(left.token)
				}
			}
			got, again := merged(rest)
			if !bytes.Equal(got, want.Append(nil)) && want.hasRegisters() || (len(got) > registers) != want.hasRegisters() {
				t.Fatalf("seed %d: the sketch is wrong after %d removals", seed, told)
			}
			encoded = [][]byte{rest, again}[rng.IntN(2)]
		}
		if parts[2].Counted && told < steps*3/4 {
			t.Errorf("seed %d: it could tell only %d times", seed, told)
		}
	}
}

func TestTheQuickWaysAgreeWithThePlainOnes(t *testing.T) {
	defer func(had bool) { hasVectors = had }(hasVectors)
	rng := rand.New(rand.NewPCG(1, 22))
	var a, b [registers]cell
	for i := range 2 * registers {
		rank, times := rng.IntN(12), min(cell(1+rng.Uint32N(1<<rng.IntN(23))), timesMask)
		[]*[registers]cell{&a, &b}[i%2][i/2] = cell(rank)<<rankShift | (closenessMask - cell(rng.IntN(rank+1))<<closenessShift) | times
	}
	for _, hasVectors = range []bool{hasVectors, false} {
		merged, counted := a, a
		if e, ok := readCells(wire.NewReader(appendCells(nil, &b)), true); !ok || !e.mergeInto(&merged) {
			t.Fatal("the encoding is malformed")
		}
		for i := range a {
			token := Token(i<<(tokenBits-indexBits) | int(b[i].rank()))
			count(&counted, token)
			if merged[i].rank()+a[i].rank()+b[i].rank() > 0 && (merged[i] != a[i].with(b[i]) || counted[i] != a[i].with(cellOf(tally{token, 1}))) {
				t.Fatalf("vectors: %v: %#x and %#x were merged to %#x, and counted as %#x", hasVectors, a[i], b[i], merged[i], counted[i])
			}
		}
	}
}

func TestNotesThatLackTheirEscapesAreMalformed(t *testing.T) {
	d := Distinct{Counted: true}
	for n := range uint64(2 * maxTokens) {
		d.Add(TokenOf(rand.NewPCG(n, 1).Uint64()))
	}
	encoded := d.AppendCounted(nil)
	encoded[registers+100] = escaped
	r := wire.NewReader(encoded)
	d.MergeCounted(r)
	if r.Done() == nil {
		t.Error("it was merged")
	}
}

func BenchmarkDistinct(b *testing.B) {
	rng, tokens, groups := rand.New(rand.NewPCG(1, 1)), make([]uint32, 1<<18), make([]uint32, 1<<18)
	users := rand.NewZipf(rng, 1.05, 1, 1e6)
	for i := range tokens {
		tokens[i], groups[i] = uint32(TokenOf(rand.NewPCG(users.Uint64(), 1).Uint64())), rng.Uint32N(8)
	}
	for name, counted := range map[string]bool{"plain": false, "counted": true} {
		sketches, write, merge := make([]Distinct, 8), (*Distinct).Append, (*Distinct).Merge
		if counted {
			write, merge = (*Distinct).AppendCounted, (*Distinct).MergeCounted
		}
		for i := range sketches {
			sketches[i].Counted = counted
		}
		AddAll(sketches, groups, tokens)
		encoded := write(&sketches[0], nil)
		b.Run(name+"/append", func(b *testing.B) {
			for b.Loop() {
				encoded = write(&sketches[0], encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(name+"/merge", func(b *testing.B) {
			for b.Loop() {
				merge(&sketches[1], wire.NewReader(encoded))
			}
		})
		b.Run(name+"/add", func(b *testing.B) {
			for b.Loop() {
				AddAll(sketches, groups, tokens)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(tokens)), "ns/row")
		})
	}
}

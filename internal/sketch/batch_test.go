package sketch

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"
)

func talliesOf(d *Distinct) map[Token]uint32 {
	all := map[Token]uint32{}
	for _, t := range d.tokens {
		if t != (tally{}) {
			all[t.token] = t.times
		}
	}
	return all
}

func TestTokensCountAlikeInBatchesAndOneByOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 9))
	sizes := []uint64{1, 40, 500, maxTokens, maxTokens + 1, 100_000}
	batched, single := make([]Distinct, len(sizes)), make([]Distinct, len(sizes))
	tokenOf := func(n uint64) Token { return TokenOf(rand.NewPCG(n, 1).Uint64()) }
	for g := range sizes {
		batched[g].AddTimes(tokenOf(0), math.MaxUint32)
		single[g].AddTimes(tokenOf(0), math.MaxUint32)
	}
	for range 300 {
		tokens, sole := make([]uint32, rng.IntN(1000)), rng.IntN(2*len(sizes))
		groups, first := make([]uint32, len(tokens)), rng.IntN(len(sizes))
		for i := range tokens {
			g := sole
			if g >= len(sizes) {
				g = first + rng.IntN(len(sizes)-first)
			}
			groups[i] = uint32(g - first)
			if rng.IntN(10) > 0 {
				tokens[i] = uint32(tokenOf(rng.Uint64N(sizes[g])))
				single[g].Add(Token(tokens[i]))
			}
		}
		if sole < len(sizes) {
			AddAll(batched[sole:], nil, tokens)
		} else {
			AddAll(batched[first:], groups, tokens)
		}
	}
	for g, size := range sizes {
		a, b := &batched[g], &single[g]
		if !maps.Equal(talliesOf(a), talliesOf(b)) || (a.ranks == nil) != (b.ranks == nil) || a.ranks != nil && *a.ranks != *b.ranks {
			t.Errorf("the sketches of %d values differ, and estimate %d and %d", size, a.Estimate(), b.Estimate())
		}
	}
}

func TestLargeHistogramsCountAlikeInBatchesAndOneByOne(t *testing.T) {
	const groups = 400
	rng := rand.New(rand.NewPCG(5, 1))
	var batched, single Histograms
	batched.Grow(groups)
	single.Grow(groups)
	for range 60 {
		in, values := make([]uint32, rng.IntN(3*batchRows)), []float64(nil)
		for i := range in {
			in[i], values = rng.Uint32N(groups), append(values, math.Trunc(math.Exp(10*rng.Float64()))-3)
			single.Add(in[i], values[i])
		}
		batched.AddAll(in, values)
	}
	if batched.bytes <= cachedBytes {
		t.Fatalf("the histograms take only %d bytes", batched.bytes)
	}
	for g := range uint32(groups) {
		if string(batched.Append(nil, g)) != string(single.Append(nil, g)) {
			t.Fatalf("group %d differs", g)
		}
	}
}

package zframe

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestFramesDecodeToTheirText(t *testing.T) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer decoder.Close()
	var w Writer
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		longest := 1 << rng.IntN(13)
		var text []byte
		w.Reset(nil)
		for size, dist := 1<<rng.IntN(20), 1; len(text) < size; w.Boundary() {
			if len(text) == 0 || rng.IntN(3) == 0 {
				start := len(text)
				for range 1 + rng.IntN(longest) {
					text = append(text, byte('a'+rng.IntN(16)))
				}
				w.Literal(text[start:])
				continue
			}
			if rng.IntN(3) > 0 {
				dist = 1 + rng.IntN(len(text))
			}
			n := MinMatch + rng.IntN(longest)
			w.Match(len(text)-dist, n)
			for range n {
				text = append(text, text[len(text)-dist])
			}
		}
		got, err := decoder.DecodeAll(w.Finish(), nil)
		if err != nil || !bytes.Equal(got, text) {
			t.Fatalf("seed %d: %d bytes decoded to %d: %v", seed, len(text), len(got), err)
		}
	}
}

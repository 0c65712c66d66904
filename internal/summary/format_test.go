package summary

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASectionIsReadWholeOrRefused(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{0, 1, 5000, 150_000} {
		plain := make([]byte, length)
		for i := range plain[:length/2] {
			plain[i] = byte(rng.IntN(1 + rng.IntN(256)))
		}
		section := appendSection([]byte("before"), plain)[len("before"):]
		if got, err := readSection(section); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("%d bytes come back as %d others: %v", length, len(got), err)
		}
		for range 20 {
			at, damaged := rng.IntN(len(section)), slices.Clone(section)
			damaged[at] ^= 1 << rng.IntN(8)
			for _, bad := range [][]byte{damaged, section[:at]} {
				if _, err := readSection(bad); err == nil {
					t.Fatalf("damage at byte %d of %d went unseen", at, len(section))
				}
			}
		}
	}
}

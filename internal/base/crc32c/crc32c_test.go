package crc32c

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestAgreesWithTheStandardLibrary(t *testing.T) {
	data := make([]byte, 70_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 5000 {
		length := i
		if i > 3000 {
			length = r.IntN(len(data) - 64)
		}
		p, seed := data[r.IntN(64):][:length], r.Uint32()
		got, want := Update(seed, p), crc32.Update(seed, table, p)
		if got != want {
			t.Fatalf("%d bytes from seed %#x: got %#x, want %#x", length, seed, got, want)
		}
	}
}

// BenchmarkChunks sums 8 KiB at a time, of data that fits the core's cache and of data that does not.
func BenchmarkChunks(b *testing.B) {
	const chunk = 8 << 10
	updates := map[string]func(uint32, []byte) uint32{
		"standard": func(crc uint32, p []byte) uint32 { return crc32.Update(crc, table, p) },
		"folded":   Update,
	}
	for place, size := range map[string]int{"cached": 256 << 10, "cold": 1 << 30} {
		data := make([]byte, size)
		for i := 0; i < size; i += 512 {
			data[i] = 1
		}
		for name, update := range updates {
			b.Run(place+"/"+name, func(b *testing.B) {
				b.SetBytes(chunk)
				for at := 0; b.Loop(); at = (at + chunk) % size {
					update(0, data[at:at+chunk])
				}
			})
		}
	}
}

package idempotency

import (
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3"
)

func TestABodysHashIsItsBLAKE3(t *testing.T) {
	if hash, _ := HashBody(nil); hash != 0xa6a1f9f5b94913af {
		t.Errorf("the hash is a stored format, and has become %x", hash)
	}
	data := make([]byte, 5*serialBytes+7)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{1, serialBytes, serialBytes + 1, 2 * serialBytes, len(data), serialBytes + 1} {
		sum := blake3.Sum256(data[:size])
		if BLAKE3(data[:size/3], nil, data[size/3:size]) != sum {
			t.Errorf("%d bytes have another hash in parts", size)
		}
		wantHash, wantTail := split([32]byte(append(sum[:28], "B3v2"...)))
		if hash, tail := HashBody(data[:size]); hash != wantHash || tail != wantTail {
			t.Errorf("%d bytes have another hash in pieces", size)
		}
	}
}

func TestEarlierBuildsReceiptsAreTold(t *testing.T) {
	earlier := ContentOf([]byte("body"))
	hash, tail := HashBody([]byte("body"))
	for r, want := range map[Receipt]bool{
		{Content: earlier.Earlier}:                          true,
		{Content: earlier.Hash, Tail: earlier.Tail}:         true,
		{Content: 0x5e1ec7ed_00100000, Tail: SelectionTail}: true,
		{Content: 0x2d17<<50 | 1, Tail: SelectionTail}:      true,
		{Content: 0x5e1ec7ee_00100000, Tail: SelectionTail}: false,
		{Content: 0x5e1ec7ef_00000000, Tail: SelectionTail}: false,
		{Content: hash, Tail: tail}:                         false,
	} {
		if r.MayBeOfEarlierBuild() != want {
			t.Errorf("%x %x: want %t", r.Content, r.Tail, want)
		}
	}
}

func TestAShortenedReceiptTellsContentBy128Bits(t *testing.T) {
	hash, tail := HashBody([]byte("a"))
	short := Receipt{Content: hash, Tail: tail.Shortened()}
	if !short.IsOf(hash, tail) || !IsHashOf([]byte("a"), hash, short.Tail) || short.MayBeOfEarlierBuild() {
		t.Error("it does not know its own content")
	}
	for i := range shortTailBytes {
		other := tail
		other[i]++
		if short.IsOf(hash, other) || short.IsOf(hash+1<<(8*i), tail) {
			t.Errorf("it overlooks byte %d", i)
		}
	}
	if whole := ContentOf([]byte("a")).Tail; whole.Shortened() != whole || SelectionTail.Shortened() != SelectionTail {
		t.Error("something other than a BLAKE3 is shortened")
	}
}

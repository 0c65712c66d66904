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
		wantHash, wantTail := split(blake3.Sum256(data[:size]))
		if hash, tail := HashBody(data[:size]); hash != wantHash || tail != wantTail {
			t.Errorf("%d bytes have another hash in pieces", size)
		}
	}
}

package idempotency

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3"
)

// What was sent under a key is remembered by a hash of 256 bits, so that a repeat can be told from
// other content. A sender chooses both requests, so a hash of n bits costs it only 2^(n/2) tries.
//
// A batch's is BLAKE3, for speed, and a call's SHA-256. Earlier builds took SHA-256 for batches too, and
// before that kept only 64 bits: its start, or an XXH3. Those receipts have no Tail, and only such a
// receipt is ever compared by 64 bits. A receipt does not say which function made it.

// Tail is a hash without its first 8 bytes. It is zero in what an earlier build wrote.
type Tail [sha256.Size - 8]byte

// IsZero reports whether there is no tail.
func (t Tail) IsZero() bool { return t == Tail{} }

// SelectionTail marks a batch whose Content is no hash, but says which of a request's events it has.
var SelectionTail = Tail{0: 1}

// Content has the hashes of what was sent under a key. All are stored formats.
type Content struct {
	// Hash is the start of its SHA-256, and Tail the rest.
	Hash uint64
	Tail Tail
	// Earlier is its XXH3. Collisions of that can be written down.
	Earlier uint64
}

// ContentOf hashes a delete's condition, or a decompressed body as earlier builds did.
func ContentOf(data []byte) Content {
	hash, tail := split(sha256.Sum256(data))
	return Content{Hash: hash, Tail: tail, Earlier: xxh3.Hash(data)}
}

func split(sum [32]byte) (uint64, Tail) { return binary.LittleEndian.Uint64(sum[:]), Tail(sum[8:]) }

// serialBytes is the most that the library hashes without starting goroutines, which no tenant's share would count.
const serialBytes = 48 << 10

var hashers = sync.Pool{New: func() any { return blake3.New(32, nil) }}

// HashBody returns the BLAKE3 of a decompressed body, as a receipt keeps it.
func HashBody(data []byte) (uint64, Tail) {
	if len(data) <= serialBytes {
		return split(blake3.Sum256(data))
	}
	h := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(h)
	h.Reset()
	for piece := range slices.Chunk(data, serialBytes) {
		h.Write(piece)
	}
	var sum [32]byte
	h.Sum(sum[:0])
	return split(sum)
}

// IsHashOf reports whether a receipt's hash and tail are those of a decompressed body, whichever build wrote them.
func IsHashOf(data []byte, hash uint64, tail Tail) bool {
	ourHash, ourTail := HashBody(data)
	return hash == ourHash && tail == ourTail || ContentOf(data).Matches(hash, tail)
}

// Matches reports whether a batch's receipt, with this hash and tail, is of c.
func (c Content) Matches(hash uint64, tail Tail) bool {
	if tail.IsZero() { // Such a receipt does not say which of the two it has.
		return hash == c.Hash || hash == c.Earlier
	}
	return hash == c.Hash && tail == c.Tail
}

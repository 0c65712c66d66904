package idempotency

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3"
)

// What was sent under a key is remembered by a long hash, so that a repeat can be told from
// other content. A sender chooses both requests, so a hash of n bits costs it only 2^(n/2) tries.
//
// A batch's is 224 bits of BLAKE3, for speed, of which receipts keep 128. A call's is SHA-256. Earlier builds took SHA-256 for batches too, and
// before that kept only 64 bits: its start, or an XXH3. Those receipts have no Tail, and only such a
// receipt is ever compared by 64 bits.

// Tail is a hash without its first 8 bytes. It is zero in what an earlier build wrote.
type Tail [sha256.Size - 8]byte

// IsZero reports whether there is no tail.
func (t Tail) IsZero() bool { return t == Tail{} }

// Shortened returns what a receipt keeps of a batch's tail from cluster version 4 on. Of a BLAKE3 that is 128 bits
// in all, as of a key, and its mark. The rest is zeros, which take no memory.
func (t Tail) Shortened() Tail {
	if t.isOfBLAKE3() {
		clear(t[shortTailBytes : len(t)-len(blake3Mark)])
	}
	return t
}

const shortTailBytes = 8

func (t Tail) isOfBLAKE3() bool { return string(t[len(t)-len(blake3Mark):]) == blake3Mark }

// IsOf reports whether a batch's receipt is of content with this hash and tail, by this build's way of hashing.
func (r Receipt) IsOf(hash uint64, tail Tail) bool {
	return r.Content == hash && (r.Tail == tail || r.Tail == tail.Shortened())
}

// SelectionTail marks a batch whose Content is no hash, but says which of a request's events it has.
var SelectionTail = Tail{0: 1}

// These are the high halves of the selections that no build before cluster version 2 gave.
const LenientSelectionTag, WholeSelectionTag = 0x5e1ec7ee, 0x5e1ec7ef

// blake3Mark ends the tail of a body's BLAKE3.
const blake3Mark = "B3v2"

// MayBeOfEarlierBuild reports whether a batch's receipt may be one that a build before cluster version 2 gave a shipper's request.
// It misses one such receipt in 2^32, and only matters of a dataset's last.
func (r Receipt) MayBeOfEarlierBuild() bool {
	if r.Tail == SelectionTail {
		return r.Content>>32 != LenientSelectionTag && r.Content>>32 != WholeSelectionTag
	}
	return !r.Tail.isOfBLAKE3()
}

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

var hashers = sync.Pool{New: func() any { return NewBLAKE3() }}

// BLAKE3 returns the hash of some parts, one after another.
func BLAKE3(parts ...[]byte) (sum [32]byte) {
	if len(parts) == 1 && len(parts[0]) <= serialBytes {
		return blake3.Sum256(parts[0])
	}
	h := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(h)
	h.Reset()
	for _, part := range parts {
		for chunk := range slices.Chunk(part, serialBytes) {
			h.Write(chunk)
		}
	}
	h.Sum(sum[:0])
	return sum
}

// NewBLAKE3 is BLAKE3 for a body that comes in small pieces.
func NewBLAKE3() hash.Hash { return blake3.New(32, nil) }

// HashBody returns the hash of a decompressed body, as a receipt keeps it.
func HashBody(data []byte) (uint64, Tail) {
	sum := BLAKE3(data)
	copy(sum[len(sum)-len(blake3Mark):], blake3Mark)
	return split(sum)
}

// IsHashOf reports whether a receipt's hash and tail are those of a decompressed body, whichever build wrote them.
func IsHashOf(data []byte, hash uint64, tail Tail) bool {
	return Receipt{Content: hash, Tail: tail}.IsOf(HashBody(data)) || ContentOf(data).Matches(hash, tail)
}

// Matches reports whether a batch's receipt, with this hash and tail, is of c.
func (c Content) Matches(hash uint64, tail Tail) bool {
	if tail.IsZero() { // Such a receipt does not say which of the two it has.
		return hash == c.Hash || hash == c.Earlier
	}
	return hash == c.Hash && tail == c.Tail
}

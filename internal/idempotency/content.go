package idempotency

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// What was sent under a key is remembered by its whole SHA-256, so that a repeat can be told from
// other content. A sender chooses both requests, so a hash of n bits costs it only 2^(n/2) tries.
//
// Earlier builds kept 64 bits: the start of the SHA-256, or before that an XXH3. Their receipts
// have no Tail, and only such a receipt is ever compared by 64 bits.

// Tail is a SHA-256 without its first 8 bytes. It is zero in what an earlier build wrote.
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

// ContentOf hashes a decompressed body, a delete's condition, or what another call asks for.
func ContentOf(data []byte) Content {
	sum := sha256.Sum256(data)
	return Content{Hash: binary.LittleEndian.Uint64(sum[:]), Tail: Tail(sum[8:]), Earlier: xxh3.Hash(data)}
}

// Matches reports whether a batch's receipt, with this hash and tail, is of c.
func (c Content) Matches(hash uint64, tail Tail) bool {
	if tail.IsZero() { // Such a receipt does not say which of the two it has.
		return hash == c.Hash || hash == c.Earlier
	}
	return hash == c.Hash && tail == c.Tail
}

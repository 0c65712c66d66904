package idempotency

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Key stands for an idempotency key, or names something else that is remembered.
type Key [16]byte

// KeyOf hashes an idempotency key. Two keys that collide would drop a batch, so the hash is a cryptographic one.
func KeyOf(key string) Key {
	sum := sha256.Sum256([]byte(key))
	return Key(sum[:16])
}

// Compare orders keys.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

func (k Key) with(suffix string) Key {
	sum := sha256.Sum256(append(append(make([]byte, 0, 64), k[:]...), suffix...))
	return Key(sum[:16])
}

// Receipt is what a shard remembers of a keyed batch.
type Receipt struct {
	Key      Key
	Content  uint64
	Tail     Tail
	Shard    logtypes.Shard
	Position logtypes.Position
	// Kept is the time from which the key window runs.
	Kept logtypes.Time
}

// hash is that of a table's nth receipt.
func (r *Receipt) hash(n uint64) uint64 {
	var scratch [len(Key{}) + 5*8 + len(Tail{})]byte
	b := append(scratch[:0], r.Key[:]...)
	for _, v := range [...]uint64{n, r.Content, uint64(r.Shard), uint64(r.Position), uint64(r.Kept)} {
		b = binary.LittleEndian.AppendUint64(b, v)
	}
	if !r.Tail.IsZero() {
		b = append(b, r.Tail[:]...)
	}
	return xxh3.Hash(b)
}

// hasTail is set in a receipt's shard number if a Tail ends the receipt. Receipts with and without
// one share lists, and an earlier build refuses a shard number of more than 32 bits.
const hasTail = 1 << 32

// CodeReceipt is the stored form of one.
func CodeReceipt(c *codec.Codec, r *Receipt) {
	c.Raw(r.Key[:])
	codec.Number(c, &r.Content)
	shard := uint64(r.Shard)
	if !r.Tail.IsZero() {
		shard |= hasTail
	}
	codec.Number(c, &shard)
	if c.Decoding() {
		c.Require(shard < 2*hasTail)
		r.Shard, r.Tail = logtypes.Shard(shard%hasTail), Tail{}
	}
	codec.Number(c, &r.Position)
	codec.Signed(c, &r.Kept)
	if shard >= hasTail {
		c.Raw(r.Tail[:])
		c.Require(!r.Tail.IsZero())
	}
}

// CodeContent is a brief form of a receipt's Content and Tail, which leaves out the zeros of a shortened one.
func CodeContent(c *codec.Codec, r *Receipt) {
	content, isShort := binary.LittleEndian.AppendUint64(nil, r.Content), r.Tail.isOfBLAKE3() && r.Tail == r.Tail.Shortened()
	c.Raw(content)
	c.Flag(&isShort)
	if isShort {
		c.Raw(r.Tail[:shortTailBytes])
	} else {
		c.Raw(r.Tail[:])
	}
	if c.Decoding() {
		r.Content = binary.LittleEndian.Uint64(content)
	}
	if c.Decoding() && isShort {
		copy(r.Tail[len(r.Tail)-len(blake3Mark):], blake3Mark)
	}
}

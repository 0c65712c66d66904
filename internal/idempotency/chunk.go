package idempotency

import (
	"encoding/binary"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const chunkReceipts = 256

// A chunk holds neighbouring receipts in little memory. They mostly have the same shard and the same
// end of their hashes, and close positions and times. So it keeps only the bytes in which they differ.
// It never changes.
type chunk struct {
	// rows has each receipt's key, and then its bytes at the offsets in varying.
	rows    []byte
	varying []uint8
	// common has the other bytes.
	common flatReceipt
	// A flatReceipt's position and time count from these.
	lowest   logtypes.Position
	earliest logtypes.Time

	highest logtypes.Position
	// mixed is set if the receipts are from several shards.
	mixed bool
}

// A flatReceipt is a receipt without its key.
type flatReceipt [tailAt + len(Tail{})]byte

const positionAt, keptAt, shardAt, contentAt, tailAt = 0, 8, 16, 20, 28

func newChunk(receipts []Receipt) *chunk {
	c := &chunk{lowest: receipts[0].Position, earliest: receipts[0].Kept}
	for _, r := range receipts {
		c.lowest, c.highest, c.earliest = min(c.lowest, r.Position), max(c.highest, r.Position), min(c.earliest, r.Kept)
		c.mixed = c.mixed || r.Shard != receipts[0].Shard
	}
	var flat [chunkReceipts]flatReceipt
	for i := range flat {
		flat[i] = c.flatten(&receipts[i])
	}
	c.common = flat[0]
	var varying []uint8
	for at := range uint8(len(c.common)) {
		for i := range flat {
			if flat[i][at] != c.common[at] {
				varying = append(varying, at)
				break
			}
		}
	}
	c.varying = slices.Clone(varying)
	c.rows = make([]byte, 0, chunkReceipts*c.rowBytes())
	for i := range flat {
		c.rows = append(c.rows, receipts[i].Key[:]...)
		for _, at := range varying {
			c.rows = append(c.rows, flat[i][at])
		}
	}
	return c
}

func (c *chunk) rowBytes() int { return len(Key{}) + len(c.varying) }

func (c *chunk) flatten(r *Receipt) (flat flatReceipt) {
	binary.LittleEndian.PutUint64(flat[positionAt:], uint64(r.Position-c.lowest))
	binary.LittleEndian.PutUint64(flat[keptAt:], uint64(r.Kept-c.earliest))
	binary.LittleEndian.PutUint32(flat[shardAt:], uint32(r.Shard))
	binary.LittleEndian.PutUint64(flat[contentAt:], r.Content)
	copy(flat[tailAt:], r.Tail[:])
	return flat
}

func (c *chunk) key(i int) Key { return Key(c.rows[i*c.rowBytes():]) }

func (c *chunk) receipt(i int) Receipt {
	flat, rest := c.common, c.rows[i*c.rowBytes()+len(Key{}):]
	for j, at := range c.varying {
		flat[at] = rest[j]
	}
	return Receipt{
		Key:      c.key(i),
		Content:  binary.LittleEndian.Uint64(flat[contentAt:]),
		Tail:     Tail(flat[tailAt:]),
		Shard:    logtypes.Shard(binary.LittleEndian.Uint32(flat[shardAt:])),
		Position: c.lowest + logtypes.Position(binary.LittleEndian.Uint64(flat[positionAt:])),
		Kept:     c.earliest + logtypes.Time(binary.LittleEndian.Uint64(flat[keptAt:])),
	}
}

// mayHave reports whether the shard may have saved any of the receipts at or above a position.
func (c *chunk) mayHave(saver logtypes.Shard, from logtypes.Position) bool {
	return c.highest >= from && (c.mixed || saver == logtypes.Shard(binary.LittleEndian.Uint32(c.common[shardAt:])))
}

// queue numbers receipts in the order that they came. It grows at its end and shrinks at its
// start, and no receipt changes. So a copy is a snapshot.
type queue struct {
	// first numbers the oldest receipt. It only rises, so a number is a cursor that outlasts forgetting.
	first uint64
	// gone is how many of the first chunk's receipts lie before first.
	gone   int
	chunks []*chunk
	// dropped counts the chunks that the array of chunks still keeps alive, before its start.
	dropped int
	// newest follow the chunks, and are too few for one.
	newest []Receipt
}

// Len counts the receipts, also those that later ones have replaced.
func (q *queue) Len() int { return len(q.chunks)*chunkReceipts - q.gone + len(q.newest) }

func (q *queue) end() uint64 { return q.first + uint64(q.Len()) }

// locate returns receipt n's chunk and its index there, or else nil and its index in newest.
func (q *queue) locate(n uint64) (*chunk, int) {
	i := int(n-q.first) + q.gone
	if i < len(q.chunks)*chunkReceipts {
		return q.chunks[i/chunkReceipts], i % chunkReceipts
	}
	return nil, i - len(q.chunks)*chunkReceipts
}

// At returns the receipt with a number that is within Numbers.
func (q *queue) At(n uint64) Receipt {
	c, i := q.locate(n)
	if c == nil {
		return q.newest[i]
	}
	return c.receipt(i)
}

func (q *queue) keyAt(n uint64) Key {
	c, i := q.locate(n)
	if c == nil {
		return q.newest[i].Key
	}
	return c.key(i)
}

func (q *queue) push(r Receipt) {
	q.newest = append(q.newest, r)
	if len(q.newest) == chunkReceipts {
		q.chunks, q.newest = append(q.chunks, newChunk(q.newest)), nil
	}
}

func (q *queue) dropOldest(count int) {
	q.first, q.gone = q.first+uint64(count), q.gone+count
	whole := min(q.gone/chunkReceipts, len(q.chunks))
	q.chunks, q.gone, q.dropped = q.chunks[whole:], q.gone-whole*chunkReceipts, q.dropped+whole
	if q.dropped > len(q.chunks)/64 { // A snapshot may share the array, so its items can't be cleared.
		q.chunks, q.dropped = append([]*chunk(nil), q.chunks...), 0
	}
	if len(q.chunks) == 0 {
		q.newest, q.gone = q.newest[q.gone:], 0
	}
}

package idempotency

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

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

func (k Key) with(suffix string) Key { return KeyOf(string(k[:]) + suffix) }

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

// Table remembers receipts in the order that they came. The zero Table is empty.
type Table struct {
	// first numbers receipts[0]. It only rises, so a number is a cursor that outlasts forgetting.
	first uint64
	// receipts grows at its end and shrinks at its start. No item changes, so a copy of the slice is a snapshot.
	receipts []Receipt
	// index has the number of each key's latest receipt, and nothing else.
	index map[Key]uint64
	// sum adds up the receipts' hashes as they come and go, since a digest could not afford to read
	// them all. A receipt that changes in memory shows once it is forgotten, or has been through a snapshot.
	sum uint64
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

// All returns the receipts, oldest first, also those that later ones have replaced. It is read-only.
func (t *Table) All() []Receipt { return t.receipts }

// HasForgotten reports whether any receipt has left the table.
func (t *Table) HasForgotten() bool { return t.first > 0 }

// Find returns a key's latest receipt.
func (t *Table) Find(key Key) (Receipt, bool) {
	n, ok := t.index[key]
	if !ok {
		return Receipt{}, false
	}
	if t.receipts[n-t.first].Key != key { // a restart builds the index again, whereas another key's receipt would drop a batch
		panic("idempotency: a table's index points to another key's receipt")
	}
	return t.receipts[n-t.first], true
}

// Add appends a receipt, which replaces any other of its key.
func (t *Table) Add(r Receipt) {
	if t.index == nil {
		t.index = map[Key]uint64{}
	}
	t.index[r.Key] = t.end()
	t.sum += r.hash(t.end())
	t.receipts = append(t.receipts, r)
}

func (t *Table) end() uint64 { return t.first + uint64(len(t.receipts)) }

// current reports whether receipt n has not been replaced by a later one.
func (t *Table) current(n uint64) bool { return t.index[t.receipts[n-t.first].Key] == n }

func (t *Table) pop() (r Receipt, current bool) {
	r, current = t.receipts[0], t.current(t.first)
	if current {
		delete(t.index, r.Key)
	}
	t.sum -= r.hash(t.first)
	t.receipts, t.first = t.receipts[1:], t.first+1
	if len(t.index) > len(t.receipts) {
		panic("idempotency: a table's index has a key without a receipt")
	}
	return r, current
}

// Forget drops the first receipts while they are kept from before horizon, and returns the highest Content among them.
func (t *Table) Forget(horizon logtypes.Time) (highest uint64) {
	for len(t.receipts) > 0 && t.receipts[0].Kept < horizon {
		r, _ := t.pop()
		highest = max(highest, r.Content)
	}
	if len(t.receipts) == 0 {
		t.receipts, t.index = nil, nil
	}
	return highest
}

// ForgetPastMisdated is Forget for a table that starts with receipts which wrong clocks have
// dated after latest. It moves those to the end, so that they hold up no others until their time.
func (t *Table) ForgetPastMisdated(horizon, latest logtypes.Time) {
	for {
		n := slices.IndexFunc(t.receipts, func(r Receipt) bool { return r.Kept <= latest })
		if n <= 0 || t.receipts[n].Kept >= horizon {
			return
		}
		for range n {
			if r, current := t.pop(); current {
				t.Add(r)
			}
		}
		t.Forget(horizon)
	}
}

// Remove drops some receipts, and numbers the rest anew.
func (t *Table) Remove(drop func(Receipt) bool) {
	kept := Table{first: t.end()}
	for i, r := range t.receipts {
		if t.current(t.first+uint64(i)) && !drop(r) {
			kept.Add(r)
		}
	}
	*t = kept
}

// Page returns the wanted receipts among so many from the cursor on, and the next cursor, or zero after the last.
func (t *Table) Page(cursor, size uint64, wanted func(Receipt) bool) (receipts []Receipt, next uint64) {
	n := max(cursor, t.first)
	for stop := min(n+size, t.end()); n < stop; n++ {
		if r := t.receipts[n-t.first]; t.current(n) && wanted(r) {
			receipts = append(receipts, r)
		}
	}
	if n < t.end() {
		next = n
	}
	return receipts, next
}

// CountSince returns about how many receipts are kept from a time on.
func (t *Table) CountSince(since logtypes.Time) int64 {
	return int64(len(t.receipts) - sort.Search(len(t.receipts), func(i int) bool { return t.receipts[i].Kept >= since }))
}

// WithoutOldest returns a copy that is only for encoding.
func (t *Table) WithoutOldest(count int) Table {
	return Table{first: t.first + uint64(count), receipts: t.receipts[count:]}
}

// Numbers returns that of its first receipt, and that of the next to come.
func (t *Table) Numbers() (first, end uint64) { return t.first, t.end() }

// Before returns up to so many of the receipts just before a number. It is read-only.
func (t *Table) Before(number, most uint64) []Receipt {
	if number <= t.first || number > t.end() {
		return nil
	}
	end := number - t.first
	return t.receipts[end-min(end, most) : end]
}

// WithOlder undoes WithoutOldest.
func (t *Table) WithOlder(older []Receipt) Table {
	whole := Table{first: t.first - uint64(len(older)), receipts: append(older, t.receipts...)}
	whole.buildIndex()
	return whole
}

// IsIndexed checks the invariants of index and sum. It reads every receipt.
func (t *Table) IsIndexed() bool {
	rebuilt := Table{first: t.first, receipts: t.receipts}
	rebuilt.buildIndex()
	return rebuilt.sum == t.sum && maps.Equal(rebuilt.index, t.index)
}

func (t *Table) buildIndex() {
	t.index = make(map[Key]uint64, len(t.receipts))
	for i, r := range t.receipts {
		t.index[r.Key] = t.first + uint64(i)
		t.sum += r.hash(t.first + uint64(i))
	}
}

// Code is the stored form.
func (t *Table) Code(c *codec.Codec) {
	codec.Number(c, &t.first)
	codec.ImmutableList(c, &t.receipts, CodeReceipt)
	if c.Decoding() && len(t.receipts) > 0 {
		t.buildIndex()
	}
}

// CodeSummary encodes a few numbers by which replicas can compare their tables.
func (t *Table) CodeSummary(c *codec.Codec) {
	codec.Number(c, &t.first)
	codec.Number(c, new(uint64(len(t.index))))
	codec.Number(c, &t.sum)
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

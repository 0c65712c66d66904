package dict

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// hashSeed differs from process to process, so nobody can send keys that collide.
var hashSeed = maphash.MakeSeed()

const (
	// CachedSlots is the size up to which a table is taken to be in the CPU's cache.
	CachedSlots = 1 << 14

	NotFound = math.MaxUint32
)

// KeyTable numbers distinct byte strings from zero, in the order they came. It
// holds no pointers, so the collector never looks through it.
type KeyTable struct {
	// Data is the keys, each behind its length, as they are encoded too.
	Data   []byte
	Starts []uint32
	// slots is an open hash table, at most half full. A slot is the top half of
	// the key's hash and then its number plus one, and is found by its top bits.
	slots []uint64
	shift uint8
	// indexed is how many keys are in slots. Keys that are known to be new wait
	// until one is looked up, which in a partial of one block is never.
	indexed int
	// Touched keeps the compiler from dropping reads that only warm the cache.
	Touched uint64
}

// Len is how many keys there are.
func (t *KeyTable) Len() int { return len(t.Starts) }

// Size is about the memory that the keys take, with their slots.
func (t *KeyTable) Size() int { return len(t.Data) + (4+3*8)*len(t.Starts) }

// Key returns the key that has a number.
func (t *KeyTable) Key(id uint32) []byte {
	b := t.Data[t.Starts[id]:]
	if b[0] < 0x80 {
		return b[1 : 1+int(b[0])]
	}
	n, size := binary.Uvarint(b)
	return b[size:][:n]
}

// end returns where the keys numbered below id end in data.
func (t *KeyTable) end(id int) int {
	if id == len(t.Starts) {
		return len(t.Data)
	}
	return int(t.Starts[id])
}

// NullKey is an encoded key of one NULL.
var NullKey = wire.AppendBytes(nil, value.AppendBinary(nil, value.Null))

// AppendKeys encodes those of the first n keys whose bit in used is set. If gaps
// is set, a NULL stands in for each of the others.
func (t *KeyTable) AppendKeys(dst []byte, used []uint64, n int, gaps bool) []byte {
	count := 0
	for _, word := range used {
		count += bits.OnesCount64(word)
	}
	capacity := count * (t.end(n)/max(n, 1) + 2)
	dst = grow.By(dst, capacity+vector.OneIf(gaps)*len(NullKey)*(n-count))
	for id := 0; id < n; {
		rest, next := used[id/64]>>(id%64), min((id|63)+1, n)
		if rest&1 != 0 {
			next = min(next, id+bits.TrailingZeros64(^rest))
			dst = append(dst, t.Data[t.Starts[id]:t.end(next)]...)
		} else {
			next = min(next, id+bits.TrailingZeros64(rest))
			if gaps {
				for range next - id {
					dst = append(dst, NullKey...)
				}
			}
		}
		id = next
	}
	return dst
}

// Reset empties the table and keeps its buffers.
func (t *KeyTable) Reset() {
	if len(t.slots) > 1024 && len(t.slots) > 32*t.indexed && t.indexed > 0 {
		t.slots = nil // Clearing it would cost more than the next small block.
	}
	if t.indexed > 0 {
		clear(t.slots)
	}
	t.Data, t.Starts, t.indexed = t.Data[:0], t.Starts[:0], 0
}

// Reserve makes room for n more keys.
func (t *KeyTable) Reserve(n int) {
	need := 2 * (len(t.Starts) + n)
	if need <= len(t.slots) {
		return
	}
	old, width := t.slots, bits.Len(uint(need-1)|15)
	t.slots, t.shift = make([]uint64, 1<<width), uint8(64-width)
	t.Starts = grow.By(t.Starts, len(t.slots)/2-len(t.Starts))
	for _, slot := range old {
		if slot != 0 {
			t.place(slot)
		}
	}
}

func (t *KeyTable) place(slot uint64) {
	at := slot >> (t.shift & 63)
	for t.slots[at] != 0 {
		at = (at + 1) & uint64(len(t.slots)-1)
	}
	t.slots[at] = slot
}

// Index puts the keys that were added as new into slots.
func (t *KeyTable) Index() {
	for t.indexed < len(t.Starts) {
		var batch [vector.BatchKeys]uint64
		slots := batch[:min(vector.BatchKeys, len(t.Starts)-t.indexed)]
		for i := range slots {
			slots[i] = maphash.Bytes(hashSeed, t.Key(uint32(t.indexed)))<<32 | uint64(t.indexed+1)
			t.indexed++
		}
		for _, slot := range slots {
			t.Touched += t.slots[slot>>(t.shift&63)]
		}
		for _, slot := range slots {
			t.place(slot)
		}
	}
}

// Intern sets ids to the numbers of keys, adding those that are new. If allNew
// is set, the caller knows that they all are.
func (t *KeyTable) Intern(keys [][]byte, ids []uint32, allNew bool) {
	if allNew {
		for i, key := range keys {
			ids[i] = t.add(key)
		}
		return
	}
	t.Reserve(len(keys))
	t.Index()
	t.hash(keys, ids)
	for i, key := range keys {
		slot := t.probe(ids[i], key)
		if *slot == 0 {
			*slot = uint64(ids[i])<<32 | uint64(t.add(key)+1)
		}
		ids[i] = uint32(*slot) - 1
	}
	t.indexed = len(t.Starts)
}

// Find sets ids to the numbers of keys, or to NotFound, and returns how many
// were not. It changes nothing, so no key may have been added as new.
func (t *KeyTable) Find(keys [][]byte, ids []uint32) (missing int) {
	t.hash(keys, ids)
	for i, key := range keys {
		hash := ids[i]
		ids[i] = NotFound
		if len(t.slots) > 0 {
			ids[i] = uint32(*t.probe(hash, key)) - 1
		}
		missing += vector.OneIf(ids[i] == NotFound)
	}
	return missing
}

func (t *KeyTable) hash(keys [][]byte, hashes []uint32) {
	for i, key := range keys {
		hashes[i] = uint32(maphash.Bytes(hashSeed, key))
	}
	if len(t.slots) > CachedSlots {
		t.warm(hashes[:len(keys)])
	}
}

// probe returns key's slot, or the empty one where it belongs.
func (t *KeyTable) probe(hash uint32, key []byte) *uint64 {
	for at := uint64(hash) << 32 >> (t.shift & 63); ; at = (at + 1) & uint64(len(t.slots)-1) {
		slot := &t.slots[at]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(t.Key(uint32(*slot)-1), key) {
			return slot
		}
	}
}

func (t *KeyTable) add(key []byte) uint32 {
	t.ensureCapacity(len(key))
	t.Starts = append(t.Starts, uint32(len(t.Data)))
	t.Data = wire.AppendBytes(t.Data, key)
	return uint32(len(t.Starts) - 1)
}

// AddStub is add for the stub of a shared ref, in one write.
func (t *KeyTable) AddStub(ref uint32) uint32 {
	at := len(t.Data)
	if cap(t.Data)-at < 8 || len(t.Starts) == cap(t.Starts) {
		t.ensureCapacity(stubBytes)
	}
	binary.LittleEndian.PutUint64(t.Data[at:at+8], stubBytes|stubMark<<8|uint64(ref)<<16)
	t.Data, t.Starts = t.Data[:at+1+stubBytes], append(t.Starts, uint32(at))
	return uint32(len(t.Starts) - 1)
}

func (t *KeyTable) ensureCapacity(keyBytes int) {
	if need := keyBytes + binary.MaxVarintLen32; cap(t.Data)-len(t.Data) < need {
		t.Data = grow.By(t.Data, len(t.Data)+need) // append alone would grow by only a quarter.
	}
	if len(t.Starts) == cap(t.Starts) {
		t.Starts = grow.By(t.Starts, len(t.Starts))
	}
}

// warm reads what looking up the hashes will read, one step for all of them at
// a time, so that their cache misses overlap instead of following each other.
// Returning the sum keeps the compiler from dropping the reads.
//
//go:noinline
func (t *KeyTable) warm(hashes []uint32) uint64 {
	var found [vector.BatchKeys]uint32
	sum, mask := uint64(0), uint64(len(t.slots)-1)
	for _, hash := range hashes {
		sum += t.slots[uint64(hash)<<32>>(t.shift&63)]
	}
	n := 0
	for _, hash := range hashes {
		// Most keys are in one of their first two slots.
		at := uint64(hash) << 32 >> (t.shift & 63)
		slot, next := t.slots[at], t.slots[(at+1)&mask]
		if uint32(next>>32) == hash {
			slot = next
		}
		found[n%vector.BatchKeys] = uint32(slot) - 1
		n += vector.OneIf(uint32(slot>>32) == hash) & vector.OneIf(slot != 0)
	}
	for i, id := range found[:n] {
		found[i] = t.Starts[id]
	}
	for _, start := range found[:n] {
		sum += uint64(t.Data[start] + t.Data[min(int(start)+16, len(t.Data)-1)])
	}
	return sum
}

// A stub is a key that stands for a dictionary's: stubMark, which starts no
// value, and then a shared ref.
const (
	stubMark  = 0xff
	stubBytes = 5
)

// StubRef returns the shared ref that a key stands for, if it is a stub.
func StubRef(key []byte) (ref uint32, ok bool) {
	if len(key) != stubBytes || key[0] != stubMark {
		return 0, false
	}
	return binary.LittleEndian.Uint32(key[1:]), true
}

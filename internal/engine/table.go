package engine

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/grow"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// hashSeed differs from process to process, so nobody can send keys that collide.
var hashSeed = maphash.MakeSeed()

const (
	// batchKeys and batchBytes bound how many keys are looked up together.
	batchKeys  = 256
	batchBytes = 1 << 20
	// cachedSlots is the size up to which a table is taken to be in the CPU's cache.
	cachedSlots = 1 << 14

	notFound = math.MaxUint32
)

// keyTable numbers distinct byte strings from zero, in the order they came. It
// holds no pointers, so the collector never looks through it.
type keyTable struct {
	// data is the keys, each behind its length, as they are encoded too.
	data   []byte
	starts []uint32
	// slots is an open hash table, at most half full. A slot is the top half of
	// the key's hash and then its number plus one, and is found by its top bits.
	slots []uint64
	shift uint8
	// indexed is how many keys are in slots. Keys that are known to be new wait
	// until one is looked up, which in a partial of one block is never.
	indexed int
	// touched keeps the compiler from dropping reads that only warm the cache.
	touched uint64
}

func (t *keyTable) len() int { return len(t.starts) }

func (t *keyTable) size() int { return len(t.data) + (4+3*8)*len(t.starts) }

func (t *keyTable) key(id uint32) []byte {
	b := t.data[t.starts[id]:]
	if b[0] < 0x80 {
		return b[1 : 1+int(b[0])]
	}
	n, size := binary.Uvarint(b)
	return b[size:][:n]
}

// end returns where the keys numbered below id end in data.
func (t *keyTable) end(id int) int {
	if id == len(t.starts) {
		return len(t.data)
	}
	return int(t.starts[id])
}

// nullKey is an encoded key of one NULL.
var nullKey = wire.AppendBytes(nil, value.AppendBinary(nil, value.Null))

func isNull(key []byte) bool { return len(key) == 1 && value.Kind(key[0]) == value.KindNull }

// appendKeys encodes those of the first n keys whose bit in used is set. If gaps
// is set, a NULL stands in for each of the others.
func (t *keyTable) appendKeys(dst []byte, used []uint64, n int, gaps bool) []byte {
	count := 0
	for _, word := range used {
		count += bits.OnesCount64(word)
	}
	room := count * (t.end(n)/max(n, 1) + 2)
	dst = grow.By(dst, room+oneIf(gaps)*len(nullKey)*(n-count))
	for id := 0; id < n; {
		rest, next := used[id/64]>>(id%64), min((id|63)+1, n)
		if rest&1 != 0 {
			next = min(next, id+bits.TrailingZeros64(^rest))
			dst = append(dst, t.data[t.starts[id]:t.end(next)]...)
		} else if next = min(next, id+bits.TrailingZeros64(rest)); gaps {
			for range next - id {
				dst = append(dst, nullKey...)
			}
		}
		id = next
	}
	return dst
}

func (t *keyTable) reset() {
	if len(t.slots) > 1024 && len(t.slots) > 32*t.indexed && t.indexed > 0 {
		t.slots = nil // Clearing it would cost more than the next small block.
	}
	if t.indexed > 0 {
		clear(t.slots)
	}
	t.data, t.starts, t.indexed = t.data[:0], t.starts[:0], 0
}

// reserve makes room for n more keys.
func (t *keyTable) reserve(n int) {
	need := 2 * (len(t.starts) + n)
	if need <= len(t.slots) {
		return
	}
	old, width := t.slots, bits.Len(uint(need-1)|15)
	t.slots, t.shift = make([]uint64, 1<<width), uint8(64-width)
	t.starts = grow.By(t.starts, len(t.slots)/2-len(t.starts))
	for _, slot := range old {
		if slot != 0 {
			t.place(slot)
		}
	}
}

func (t *keyTable) place(slot uint64) {
	at := slot >> (t.shift & 63)
	for t.slots[at] != 0 {
		at = (at + 1) & uint64(len(t.slots)-1)
	}
	t.slots[at] = slot
}

// index puts the keys that were added as new into slots.
func (t *keyTable) index() {
	for t.indexed < len(t.starts) {
		var batch [batchKeys]uint64
		slots := batch[:min(batchKeys, len(t.starts)-t.indexed)]
		for i := range slots {
			slots[i] = maphash.Bytes(hashSeed, t.key(uint32(t.indexed)))<<32 | uint64(t.indexed+1)
			t.indexed++
		}
		for _, slot := range slots {
			t.touched += t.slots[slot>>(t.shift&63)]
		}
		for _, slot := range slots {
			t.place(slot)
		}
	}
}

// intern sets ids to the numbers of keys, adding those that are new. If allNew
// is set, the caller knows that they all are.
func (t *keyTable) intern(keys [][]byte, ids []uint32, allNew bool) {
	if allNew {
		for i, key := range keys {
			ids[i] = t.add(key)
		}
		return
	}
	t.reserve(len(keys))
	t.index()
	t.hash(keys, ids)
	for i, key := range keys {
		slot := t.probe(ids[i], key)
		if *slot == 0 {
			*slot = uint64(ids[i])<<32 | uint64(t.add(key)+1)
		}
		ids[i] = uint32(*slot) - 1
	}
	t.indexed = len(t.starts)
}

// find sets ids to the numbers of keys, or to notFound, and returns how many
// were not. It changes nothing, so no key may have been added as new.
func (t *keyTable) find(keys [][]byte, ids []uint32) (missing int) {
	t.hash(keys, ids)
	for i, key := range keys {
		hash := ids[i]
		if ids[i] = notFound; len(t.slots) > 0 {
			ids[i] = uint32(*t.probe(hash, key)) - 1
		}
		missing += oneIf(ids[i] == notFound)
	}
	return missing
}

func (t *keyTable) hash(keys [][]byte, hashes []uint32) {
	for i, key := range keys {
		hashes[i] = uint32(maphash.Bytes(hashSeed, key))
	}
	if len(t.slots) > cachedSlots {
		t.warm(hashes[:len(keys)])
	}
}

// probe returns key's slot, or the empty one where it belongs.
func (t *keyTable) probe(hash uint32, key []byte) *uint64 {
	for at := uint64(hash) << 32 >> (t.shift & 63); ; at = (at + 1) & uint64(len(t.slots)-1) {
		slot := &t.slots[at]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(t.key(uint32(*slot)-1), key) {
			return slot
		}
	}
}

func (t *keyTable) add(key []byte) uint32 {
	t.makeRoom(len(key))
	t.starts = append(t.starts, uint32(len(t.data)))
	t.data = wire.AppendBytes(t.data, key)
	return uint32(len(t.starts) - 1)
}

// addStub is add for the stub of a shared ref, in one write.
func (t *keyTable) addStub(ref uint32) uint32 {
	at := len(t.data)
	if cap(t.data)-at < 8 || len(t.starts) == cap(t.starts) {
		t.makeRoom(stubBytes)
	}
	binary.LittleEndian.PutUint64(t.data[at:at+8], stubBytes|stubMark<<8|uint64(ref)<<16)
	t.data, t.starts = t.data[:at+1+stubBytes], append(t.starts, uint32(at))
	return uint32(len(t.starts) - 1)
}

func (t *keyTable) makeRoom(keyBytes int) {
	if need := keyBytes + binary.MaxVarintLen32; cap(t.data)-len(t.data) < need {
		t.data = grow.By(t.data, len(t.data)+need) // append alone would grow by only a quarter.
	}
	if len(t.starts) == cap(t.starts) {
		t.starts = grow.By(t.starts, len(t.starts))
	}
}

// warm reads what looking up the hashes will read, one step for all of them at
// a time, so that their cache misses overlap instead of following each other.
// Returning the sum keeps the compiler from dropping the reads.
//
//go:noinline
func (t *keyTable) warm(hashes []uint32) uint64 {
	var found [batchKeys]uint32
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
		found[n%batchKeys] = uint32(slot) - 1
		n += oneIf(uint32(slot>>32) == hash) & oneIf(slot != 0)
	}
	for i, id := range found[:n] {
		found[i] = t.starts[id]
	}
	for _, start := range found[:n] {
		sum += uint64(t.data[start] + t.data[min(int(start)+16, len(t.data)-1)])
	}
	return sum
}

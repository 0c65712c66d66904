package dict

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// stringTable is a dictionary's values. It does a KeyTable's job in about half the
// memory, and is slower to grow: a node has many of them, and keeps them.
type stringTable struct {
	list KeyTable // which has no slots
	// slots is an open hash table, at most four fifths full. A slot has a key's
	// number plus one in the bits of mask, and some of its hash in the others.
	slots []uint32
	mask  uint32
}

func (t *stringTable) size() int { return cap(t.list.Data) + 4*cap(t.list.Starts) + 4*len(t.slots) }

// hash fills in the hashes of a batch of keys, and reads what looking them up
// will, as KeyTable.warm does. The sum keeps the compiler from dropping the reads.
//
//go:noinline
func (t *stringTable) hash(keys [][]byte, hashes *[vector.BatchKeys]uint64) (sum uint32) {
	for i, key := range keys {
		hashes[i] = maphash.Bytes(hashSeed, key)
	}
	if len(t.slots) <= 2*CachedSlots {
		return 0
	}
	for _, hash := range hashes[:len(keys)] {
		sum += t.slots[t.home(hash)]
	}
	var found [vector.BatchKeys]uint32
	n := 0
	for _, hash := range hashes[:len(keys)] {
		slot := t.slots[t.candidate(t.home(hash), hash)]
		found[n%vector.BatchKeys] = slot&t.mask - 1
		n += vector.OneIf(slot != 0)
	}
	for i, id := range found[:n] {
		found[i] = t.list.Starts[id]
	}
	for _, start := range found[:n] {
		sum += uint32(t.list.Data[start] + t.list.Data[min(int(start)+16, len(t.list.Data)-1)])
	}
	return sum
}

func (t *stringTable) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.slots)) >> 32) }

// candidate returns the first slot from at on that is empty or may have the hash.
func (t *stringTable) candidate(at int, hash uint64) int {
	for ; ; at++ {
		if at == len(t.slots) {
			at = 0
		}
		if slot := t.slots[at]; slot == 0 || (slot^uint32(hash))&^t.mask == 0 {
			return at
		}
	}
}

// probe returns key's slot, or the empty one where it belongs.
func (t *stringTable) probe(hash uint64, key []byte) *uint32 {
	for at := t.home(hash); ; at++ {
		at = t.candidate(at, hash)
		if slot := &t.slots[at]; *slot == 0 || bytes.Equal(t.list.Key(*slot&t.mask-1), key) {
			return slot
		}
	}
}

// find sets ids to the numbers of a batch of keys, or to NotFound, and returns how many were not.
func (t *stringTable) find(keys [][]byte, ids []uint32) (missing int) {
	var hashes [vector.BatchKeys]uint64
	t.hash(keys, &hashes)
	for i, key := range keys {
		ids[i] = NotFound
		if len(t.slots) > 0 {
			ids[i] = *t.probe(hashes[i], key)&t.mask - 1
		}
		missing += vector.OneIf(ids[i] == NotFound)
	}
	return missing
}

// intern is find that adds the keys that are new.
func (t *stringTable) intern(keys [][]byte, ids []uint32) {
	if need := t.list.Len() + len(keys); 5*need >= 4*len(t.slots) {
		t.rehash(2*need + 16)
	}
	var hashes [vector.BatchKeys]uint64
	t.hash(keys, &hashes)
	for i, key := range keys {
		slot, l := t.probe(hashes[i], key), &t.list
		if *slot == 0 {
			l.Starts, l.Data = append(l.Starts, uint32(len(l.Data))), wire.AppendBytes(l.Data, key)
			*slot = uint32(hashes[i])&^t.mask | uint32(l.Len())
		}
		ids[i] = *slot&t.mask - 1
	}
}

func (t *stringTable) rehash(slots int) {
	t.slots, t.mask = make([]uint32, slots), 1<<bits.Len(uint(slots))-1
	var hashes [vector.BatchKeys]uint64
	for from := 0; from < t.list.Len(); from += vector.BatchKeys {
		batch := hashes[:min(vector.BatchKeys, t.list.Len()-from)]
		for i := range batch {
			batch[i] = maphash.Bytes(hashSeed, t.list.Key(uint32(from+i)))
		}
		for _, hash := range batch {
			t.list.Touched += uint64(t.slots[t.home(hash)])
		}
		for i, hash := range batch {
			at := t.home(hash)
			for t.slots[at] != 0 {
				at++
				if at == slots {
					at = 0
				}
			}
			t.slots[at] = uint32(hash)&^t.mask | uint32(from+i+1)
		}
	}
}

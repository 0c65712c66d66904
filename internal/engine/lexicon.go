package engine

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// lexicon is a dictionary's values. It does a keyTable's job in about half the
// memory, and is slower to grow: a node has many of them, and keeps them.
type lexicon struct {
	list keyTable // which has no slots
	// slots is an open hash table, at most four fifths full. A slot has a key's
	// number plus one in the bits of mask, and some of its hash in the others.
	slots []uint32
	mask  uint32
}

func (t *lexicon) size() int { return cap(t.list.data) + 4*cap(t.list.starts) + 4*len(t.slots) }

// hash fills in the hashes of a batch of keys, and reads what looking them up
// will, as keyTable.warm does. The sum keeps the compiler from dropping the reads.
//
//go:noinline
func (t *lexicon) hash(keys [][]byte, hashes *[batchKeys]uint64) (sum uint32) {
	for i, key := range keys {
		hashes[i] = maphash.Bytes(hashSeed, key)
	}
	if len(t.slots) <= 2*cachedSlots {
		return 0
	}
	for _, hash := range hashes[:len(keys)] {
		sum += t.slots[t.home(hash)]
	}
	var found [batchKeys]uint32
	n := 0
	for _, hash := range hashes[:len(keys)] {
		slot := t.slots[t.candidate(t.home(hash), hash)]
		found[n%batchKeys] = slot&t.mask - 1
		n += oneIf(slot != 0)
	}
	for i, id := range found[:n] {
		found[i] = t.list.starts[id]
	}
	for _, start := range found[:n] {
		sum += uint32(t.list.data[start] + t.list.data[min(int(start)+16, len(t.list.data)-1)])
	}
	return sum
}

func (t *lexicon) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.slots)) >> 32) }

// candidate returns the first slot from at on that is empty or may have the hash.
func (t *lexicon) candidate(at int, hash uint64) int {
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
func (t *lexicon) probe(hash uint64, key []byte) *uint32 {
	for at := t.home(hash); ; at++ {
		at = t.candidate(at, hash)
		if slot := &t.slots[at]; *slot == 0 || bytes.Equal(t.list.key(*slot&t.mask-1), key) {
			return slot
		}
	}
}

// find sets ids to the numbers of a batch of keys, or to notFound, and returns how many were not.
func (t *lexicon) find(keys [][]byte, ids []uint32) (missing int) {
	var hashes [batchKeys]uint64
	t.hash(keys, &hashes)
	for i, key := range keys {
		if ids[i] = notFound; len(t.slots) > 0 {
			ids[i] = *t.probe(hashes[i], key)&t.mask - 1
		}
		missing += oneIf(ids[i] == notFound)
	}
	return missing
}

// intern is find that adds the keys that are new.
func (t *lexicon) intern(keys [][]byte, ids []uint32) {
	if need := t.list.len() + len(keys); 5*need >= 4*len(t.slots) {
		t.rehash(2*need + 16)
	}
	var hashes [batchKeys]uint64
	t.hash(keys, &hashes)
	for i, key := range keys {
		slot, l := t.probe(hashes[i], key), &t.list
		if *slot == 0 {
			l.starts, l.data = append(l.starts, uint32(len(l.data))), wire.AppendBytes(l.data, key)
			*slot = uint32(hashes[i])&^t.mask | uint32(l.len())
		}
		ids[i] = *slot&t.mask - 1
	}
}

func (t *lexicon) rehash(slots int) {
	t.slots, t.mask = make([]uint32, slots), 1<<bits.Len(uint(slots))-1
	var hashes [batchKeys]uint64
	for from := 0; from < t.list.len(); from += batchKeys {
		batch := hashes[:min(batchKeys, t.list.len()-from)]
		for i := range batch {
			batch[i] = maphash.Bytes(hashSeed, t.list.key(uint32(from+i)))
		}
		for _, hash := range batch {
			t.list.touched += uint64(t.slots[t.home(hash)])
		}
		for i, hash := range batch {
			at := t.home(hash)
			for t.slots[at] != 0 {
				if at++; at == slots {
					at = 0
				}
			}
			t.slots[at] = uint32(hash)&^t.mask | uint32(from+i+1)
		}
	}
}

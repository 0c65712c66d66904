package dict

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// stringTable is a dictionary's values. A node has many of them, far too large for the processor's
// caches together, so it is laid out for a short key to be found with one read of memory.
type stringTable struct {
	list KeyTable // which has no slots
	// slots is an open hash table, at most three quarters full. Each key's search begins at the start of a bucket.
	slots []slot
}

// A slot has a key's tag, and its number plus one. A tag is the first tagBytes of a key that
// has no more, and its length in the top byte of rest. A long key's is its hash.
type slot struct {
	head     uint64
	rest, id uint32
}

const (
	slotBytes, tagBytes = 16, 11
	// A bucket is a line of the processor's cache.
	bucketSlots = 4
	// The top byte of a tag is the length of a string's text, or otherTag plus that of another key, or longTag.
	otherTag, longTag = 0x10, 0xff
)

// tagMasks cut sixteen bytes down to the first so many.
var tagMasks = func() (masks [16]slot) {
	for n := range tagBytes + 1 {
		masks[n] = slot{head: 1<<(8*min(n, 8)) - 1, rest: 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

var tagSeeds = [2]uint64{maphash.String(hashSeed, "a"), maphash.String(hashSeed, "b")}

// tagOfText returns that of a string which is the first n of some bytes, for n up to tagBytes.
func tagOfText(b *[12]byte, n uint32) slot {
	mask := &tagMasks[n%16]
	return slot{head: binary.LittleEndian.Uint64(b[:]) & mask.head, rest: binary.LittleEndian.Uint32(b[8:])&mask.rest | n<<24}
}

func tagOf(key []byte) slot {
	kind := uint32(otherTag)
	if n := len(key) - 2; n >= 0 && n <= tagBytes && value.Kind(key[0]) == value.KindString && int(key[1]) == n {
		key, kind = key[2:], 0
	}
	if len(key) > tagBytes {
		return slot{head: maphash.Bytes(hashSeed, key), rest: longTag << 24}
	}
	var padded [12]byte
	copy(padded[:], key)
	tag := tagOfText(&padded, uint32(len(key)))
	tag.rest |= kind << 24
	return tag
}

func (s slot) isLong() bool { return s.rest>>24 == longTag }

func (t *stringTable) size() int {
	return cap(t.list.Data) + 4*cap(t.list.Starts) + slotBytes*len(t.slots)
}

// home rises with a tag's hash, so a table is rehashed from start to end.
func (t *stringTable) home(tag slot) uint32 {
	hi, lo := bits.Mul64(tag.head^tagSeeds[0], uint64(tag.rest)^tagSeeds[1])
	return uint32((hi^lo)*0x9e3779b97f4a7c15>>32*uint64(len(t.slots))>>32) &^ (bucketSlots - 1)
}

// seek returns the first slot from at on that is empty or has the tag.
func seek(slots []slot, at uint32, tag slot) uint32 {
	for ; ; at++ {
		if int(at) >= len(slots) {
			at = 0
		}
		if s := &slots[at]; min(s.head^tag.head|uint64(s.rest^tag.rest), uint64(s.id)) == 0 {
			return at
		}
	}
}

// warm sets homes for a batch of tags, and reads them so that the misses overlap. The sum keeps the compiler from dropping the reads.
// Hints to prefetch took twice as long on a node, though not in a benchmark (journal/steady-cost.md).
//
//go:noinline
func (t *stringTable) warm(tags []slot, homes []uint32) (sum uint32) {
	homes = homes[:len(tags)]
	for i, tag := range tags {
		homes[i] = t.home(tag)
	}
	for slots, i := t.slots, 0; i < len(homes); i++ {
		sum += slots[homes[i]].id
	}
	return sum
}

// findTags sets ids to the numbers of keys that have the tags, or to NotFound. It takes BatchKeys at most.
func (t *stringTable) findTags(tags []slot, ids []uint32) {
	if len(t.slots) == 0 {
		for i := range tags {
			ids[i] = NotFound
		}
		return
	}
	var homes [vector.BatchKeys]uint32
	t.warm(tags, homes[:len(tags)])
	var further [vector.BatchKeys]uint8
	for _, i := range findInBuckets(t.slots, tags, &homes, ids, &further) {
		ids[i] = t.slots[seek(t.slots, homes[i]+bucketSlots, tags[i])].id - 1
	}
}

// findInBuckets is findTags for the first bucket of each tag. It returns the places of those that a full bucket lacks.
// It has no branch on what it reads, which would be mispredicted for every third tag.
//
//go:noinline
func findInBuckets(slots, tags []slot, homes *[vector.BatchKeys]uint32, ids []uint32, further *[vector.BatchKeys]uint8) []uint8 {
	var n uint
	ids = ids[:len(tags)]
	for i, tag := range tags {
		bucket := (*[bucketSlots]slot)(slots[homes[i%vector.BatchKeys]:])
		id := max(bucket[0].idOf(tag), bucket[1].idOf(tag), bucket[2].idOf(tag), bucket[3].idOf(tag))
		ids[i], further[n%vector.BatchKeys] = id-1, uint8(i)
		n += uint(vector.OneIf(id == 0) & vector.OneIf(bucket[bucketSlots-1].id != 0))
	}
	return further[:n]
}

// idOf returns zero unless the slot has the tag.
func (s *slot) idOf(tag slot) uint32 {
	return s.id & -uint32(vector.OneIf(s.head^tag.head|uint64(s.rest^tag.rest) == 0))
}

// warmKeys reads the keys that have some numbers, so that the misses overlap. It overwrites the numbers. The sum keeps the
// compiler from dropping the reads.
//
//go:noinline
func (t *KeyTable) warmKeys(ids []uint32) (sum byte) {
	for i, id := range ids {
		ids[i] = t.Starts[id]
	}
	for _, start := range ids {
		sum += t.Data[start] + t.Data[min(int(start)+16, len(t.Data)-1)]
	}
	return sum
}

// probe returns a key's slot, or the empty one where it belongs.
func (t *stringTable) probe(tag slot, key []byte) *slot {
	for at := t.home(tag); ; at++ {
		at = seek(t.slots, at, tag)
		if s := &t.slots[at]; s.id == 0 || !tag.isLong() || bytes.Equal(t.list.Key(s.id-1), key) {
			return s
		}
	}
}

// find sets ids to the numbers of a batch of keys, or to NotFound, and returns how many were not.
func (t *stringTable) find(keys [][]byte, ids []uint32) (missing int) {
	var tags [vector.BatchKeys]slot
	for i, key := range keys {
		tags[i] = tagOf(key)
	}
	t.findTags(tags[:len(keys)], ids)
	unsure := make([]uint32, 0, vector.BatchKeys)
	for i, id := range ids[:len(keys)] {
		if tags[i].isLong() && id != NotFound {
			unsure = append(unsure, id)
		}
	}
	t.list.warmKeys(unsure)
	for i, key := range keys {
		if tags[i].isLong() && ids[i] != NotFound && !bytes.Equal(t.list.Key(ids[i]), key) {
			ids[i] = t.probe(tags[i], key).id - 1
		}
		missing += vector.OneIf(ids[i] == NotFound)
	}
	return missing
}

// intern is find that adds the keys that are new.
func (t *stringTable) intern(keys [][]byte, ids []uint32) {
	t.reserve(len(keys))
	for i, key := range keys {
		tag, l := tagOf(key), &t.list
		s := t.probe(tag, key)
		if s.id == 0 {
			l.Starts, l.Data = append(l.Starts, uint32(len(l.Data))), wire.AppendBytes(l.Data, key)
			*s = slot{tag.head, tag.rest, uint32(l.Len())}
		}
		ids[i] = s.id - 1
	}
}

// internTexts is intern for the tags of short strings.
func (t *stringTable) internTexts(tags []slot, ids []uint32) {
	const prefixBytes = 3 // the key's length, its kind and the text's length
	t.reserve(len(tags))
	for i, tag := range tags {
		s, l := &t.slots[seek(t.slots, t.home(tag), tag)], &t.list
		if s.id == 0 {
			start, n := len(l.Data), byte(tag.rest>>24)
			data := append(l.Data, n+prefixBytes-1, byte(value.KindString), n)
			data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, tag.head), tag.rest)
			l.Starts, l.Data = append(l.Starts, uint32(start)), data[:start+prefixBytes+int(n)]
			*s = slot{tag.head, tag.rest, uint32(l.Len())}
		}
		ids[i] = s.id - 1
	}
}

// reserve makes room for so many more keys. Fresh pages cost more than the keys that go in them, so everything at least doubles.
func (t *stringTable) reserve(more int) {
	l := &t.list
	need := l.Len() + more
	if need > cap(l.Starts) {
		l.Starts = grow.By(l.Starts, need)
	}
	if bytes := slotBytes * more; len(l.Data)+bytes > cap(l.Data) {
		l.Data = grow.By(l.Data, len(l.Data)+bytes)
	}
	if 4*need < 3*len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]slot, (8*need/3+4*bucketSlots)&^(bucketSlots-1))
	clear(t.slots) // A fresh page that is read before it is written faults twice.
	for _, s := range old {
		if s.id != 0 {
			t.slots[seek(t.slots, t.home(s), slot{rest: 1<<32 - 1})] = s // No key has that tag.
		}
	}
}

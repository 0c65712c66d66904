package exact

import (
	"math"
	"math/bits"
)

// Occurrences counts how often each key has come. No key is zero. The zero value is empty.
type Occurrences struct {
	// slots is an open hash table, at most half full.
	slots []occurrence
	keys  int
}

type occurrence struct{ key, times uint32 }

// Countless is the highest count, and stands for that many or more.
const Countless = math.MaxUint32

// Len is the number of keys.
func (o *Occurrences) Len() int { return o.keys }

// Size is the memory in use, in bytes.
func (o *Occurrences) Size() int { return 8 * len(o.slots) }

// Reset drops all keys. It keeps the table unless that is large, or was far too large.
func (o *Occurrences) Reset() {
	const mostKept = 1 << 15
	if len(o.slots) > min(16*o.keys, mostKept) {
		o.slots = nil
	}
	clear(o.slots)
	o.keys = 0
}

func homeOf(key uint32, slots int) uint32 {
	home, _ := bits.Mul32(key*0x9e3779b1, uint32(slots))
	return home
}

// find returns a key's slot, or the empty one where it belongs.
func (o *Occurrences) find(key uint32) *occurrence {
	for at := homeOf(key, len(o.slots)); ; at++ {
		if slot := &o.slots[at&uint32(len(o.slots)-1)]; slot.key == key || slot.key == 0 {
			return slot
		}
	}
}

// Times returns how often a key has come.
func (o *Occurrences) Times(key uint32) uint32 {
	if o.keys == 0 || key == 0 {
		return 0
	}
	return o.find(key).times
}

// Reserve makes room for so many keys in all.
func (o *Occurrences) Reserve(keys int) {
	if 2*keys <= len(o.slots) {
		return
	}
	old := o.slots
	o.slots = make([]occurrence, max(2<<bits.Len(uint(keys)), 16))
	for _, slot := range old {
		if slot.key != 0 {
			*o.find(slot.key) = slot
		}
	}
}

// Add counts a key so many times.
func (o *Occurrences) Add(key, times uint32) {
	o.Reserve(o.keys + 1)
	slot := o.find(key)
	if slot.key == 0 {
		o.keys++
	}
	*slot = occurrence{key, uint32(min(uint64(slot.times)+uint64(times), Countless))}
}

// AddAll counts each of some keys once. It overwrites them.
func (o *Occurrences) AddAll(keys []uint32) {
	o.Reserve(1)
	// Most are where they belong, and are counted without a branch on that.
	slots, others := o.slots, 0
	for _, key := range keys {
		slot := &slots[homeOf(key, len(slots))]
		found := uint32(((uint64(slot.key^key) | (uint64(slot.times)+1)>>32) - 1) >> 63)
		slot.times += found
		keys[others] = key
		others += int(1 - found)
	}
	for _, key := range keys[:others] {
		o.Add(key, 1)
	}
}

// All yields each key and its count. Reserve room for them before adding them to another table, since they come in the order of their hashes.
func (o *Occurrences) All(yield func(key, times uint32) bool) {
	for _, slot := range o.slots {
		if slot.key != 0 && !yield(slot.key, slot.times) {
			return
		}
	}
}

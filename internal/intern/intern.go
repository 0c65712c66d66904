// Package intern numbers byte strings, for loops where a Go map would cost an
// allocation per string.
package intern

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// List holds strings back to back, up to 4 GiB of them. The zero List is empty.
type List struct {
	Data []byte
	// Ends[i] is where string i ends in Data.
	Ends []uint32
}

// Len is the number of strings.
func (l *List) Len() int { return len(l.Ends) }

// At returns string i, which is valid until the list is reset.
func (l *List) At(i uint32) []byte {
	if i == 0 {
		return l.Data[:l.Ends[0]]
	}
	return l.Data[l.Ends[i-1]:l.Ends[i]]
}

// Add appends a copy of s and returns its number.
func (l *List) Add(s []byte) uint32 {
	l.Data = append(l.Data, s...)
	l.Ends = append(l.Ends, uint32(len(l.Data)))
	return uint32(len(l.Ends) - 1)
}

// Reset empties the list and keeps its memory.
func (l *List) Reset() { l.Data, l.Ends = l.Data[:0], l.Ends[:0] }

// Size is the memory held, in bytes.
func (l *List) Size() int { return cap(l.Data) + 4*cap(l.Ends) }

// Table numbers distinct strings in the order that it first sees them. The zero
// Table is empty. After a direct Add, Intern must not be called until Reset.
type Table struct {
	List
	keys []key
	// slots holds a string's number plus one, by open addressing.
	slots []uint32
}

// key is a short string itself, or a long string's hash.
type key struct{ a, b uint64 }

const (
	shortBytes = 15
	longTag    = 0xff << 56
	firstSlots = 64
)

// The seeds keep senders from choosing collisions. No result depends on them.
var (
	seed  = maphash.MakeSeed()
	seedA = maphash.String(seed, "a")
	seedB = maphash.String(seed, "b")
)

var shortMasks = func() (masks [shortBytes + 1]key) {
	for n := range masks {
		masks[n] = key{1<<(8*min(n, 8)) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

func (k key) hash() uint64 {
	hi, lo := bits.Mul64(k.a^seedA, k.b^seedB)
	return (hi ^ lo) * 0x9e3779b97f4a7c15 >> 32
}

// Intern returns the number of s, adding a copy if it is new. It may read, and
// ignore, bytes between the length of s and its capacity.
func (t *Table) Intern(s []byte) uint32 {
	var k key
	if n := len(s); n > shortBytes {
		k = key{maphash.Bytes(seed, s), longTag}
	} else {
		var padded [16]byte
		wide := &padded
		if cap(s) >= 16 {
			wide = (*[16]byte)(s[:16])
		} else {
			copy(padded[:], s)
		}
		k.a = binary.LittleEndian.Uint64(wide[:8]) & shortMasks[n].a
		k.b = binary.LittleEndian.Uint64(wide[8:])&shortMasks[n].b | uint64(n)<<56
	}
	if len(t.slots) == 0 {
		t.grow()
	}
	mask := uint64(len(t.slots) - 1)
	for at := k.hash() & mask; ; at = (at + 1) & mask {
		id := t.slots[at]
		if id == 0 {
			return t.insert(at, k, s)
		}
		if t.keys[id-1] == k && (k.b != longTag || bytes.Equal(t.At(id-1), s)) {
			return id - 1
		}
	}
}

func (t *Table) insert(at uint64, k key, s []byte) uint32 {
	id := t.Add(s)
	t.keys = append(t.keys, k)
	t.slots[at] = id + 1
	if 3*len(t.keys) > len(t.slots) {
		t.grow()
	}
	return id
}

func (t *Table) grow() {
	n := max(firstSlots, 4*len(t.slots))
	t.slots = slices.Grow(t.slots[:0], n)[:n]
	clear(t.slots)
	mask := uint64(n - 1)
	for id, k := range t.keys {
		at := k.hash() & mask
		for t.slots[at] != 0 {
			at = (at + 1) & mask
		}
		t.slots[at] = uint32(id) + 1
	}
}

// Reset empties the table and keeps its memory.
func (t *Table) Reset() {
	t.List.Reset()
	t.keys, t.slots = t.keys[:0], t.slots[:0]
}

// Size is the memory held, in bytes.
func (t *Table) Size() int { return t.List.Size() + 16*cap(t.keys) + 4*cap(t.slots) }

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
	mask  uint64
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

// Short is a string of up to MaxShort bytes, in a form that two registers hold.
type Short key

// MaxShort is the length of the longest Short.
const MaxShort = shortBytes

// ShortOf takes the first n bytes of two little-endian words.
func ShortOf(a, b uint64, n int) Short {
	mask := &shortMasks[n&shortBytes]
	return Short{a & mask.a, b&mask.b | uint64(n)<<56}
}

// IsASCII reports whether all of its bytes are.
func (s Short) IsASCII() bool { return (s.a|s.b)&0x8080808080808080 == 0 }

// AddShort is Add without a call to copy a few bytes.
func (l *List) AddShort(s Short) uint32 {
	end := len(l.Data) + int(s.b>>56)
	l.Data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(l.Data, s.a), s.b)[:end]
	l.Ends = append(l.Ends, uint32(end))
	return uint32(len(l.Ends) - 1)
}

// InternShorts appends the number of each string to ids.
func (t *Table) InternShorts(ids []uint32, strings []Short) []uint32 {
	ids = slices.Grow(ids, len(strings))
	for len(strings) > 0 {
		ids, strings = append(ids, t.internShort(strings[0])), strings[1:] // which makes any room that is lacking
		n := t.internUntilFull(ids[len(ids):len(ids)+len(strings)], strings)
		ids, strings = ids[:len(ids)+n], strings[n:]
	}
	return ids
}

func (t *Table) internShort(s Short) uint32 {
	if len(t.slots) == 0 {
		t.grow()
	}
	for at := key(s).hash() & t.mask; ; at = (at + 1) & t.mask {
		id := t.slots[at]
		if id == 0 {
			return t.insert(at, key(s), t.AddShort(s))
		}
		if t.keys[id-1] == key(s) {
			return id - 1
		}
	}
}

// Intern returns the number of s, adding a copy if it is new. It may read, and
// ignore, bytes between the length of s and its capacity.
func (t *Table) Intern(s []byte) uint32 {
	if n := len(s); n <= shortBytes {
		var padded [16]byte
		wide := &padded
		if cap(s) >= 16 {
			wide = (*[16]byte)(s[:16])
		} else {
			copy(padded[:], s)
		}
		return t.internShort(ShortOf(binary.LittleEndian.Uint64(wide[:8]), binary.LittleEndian.Uint64(wide[8:]), n))
	}
	if len(t.slots) == 0 {
		t.grow()
	}
	return t.internLong(s, key{hashLong(s), longTag})
}

func (t *Table) internLong(s []byte, k key) uint32 {
	for at := k.hash() & t.mask; ; at = (at + 1) & t.mask {
		id := t.slots[at]
		if id == 0 {
			return t.insert(at, k, t.Add(s))
		}
		if t.keys[id-1] == k && bytes.Equal(t.At(id-1), s) {
			return id - 1
		}
	}
}

func hashLong(s []byte) uint64 {
	if len(s) > 32 {
		return maphash.Bytes(seed, s)
	}
	head, tail := (*[16]byte)(s), (*[16]byte)(s[len(s)-16:])
	hi, lo := bits.Mul64(binary.LittleEndian.Uint64(head[:])^seedA, binary.LittleEndian.Uint64(head[8:])^seedB)
	hi, lo = bits.Mul64(binary.LittleEndian.Uint64(tail[:])^hi^seedB, binary.LittleEndian.Uint64(tail[8:])^lo^seedA)
	return (hi ^ lo) + uint64(len(s))
}

func (t *Table) insert(at uint64, k key, id uint32) uint32 {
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
	t.mask = mask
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

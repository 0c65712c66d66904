package block

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/prefetch"
)

// SeriesID identifies a set of labels. It is the sum of their hashes, so a block's dictionaries need hashing only once.
type SeriesID struct{ high, low uint64 }

func labelID(nameSeed uint64, value string) SeriesID {
	h := xxh3.HashString128Seed(value, nameSeed)
	return SeriesID{h.Hi, h.Lo}
}

// A series' key decides which block it is merged into. Its high bits go by the metric's name, so that one metric's series
// are in few blocks. Its low bits go by all the labels, so that a large metric can be divided. Keys are stored.
const keyLowBits = 10

// KeyRange is the keys from From to To, inclusive.
type KeyRange struct{ From, To uint32 }

// AllKeys covers every series.
var AllKeys = KeyRange{0, math.MaxUint32}

// KeysOfMetric covers the series that have a name, which may be empty.
func KeysOfMetric(name string) KeyRange {
	const low = 1<<keyLowBits - 1
	key := uint32(xxh3.HashString(name) >> 32)
	return KeyRange{key &^ low, key | low}
}

func (id SeriesID) key(ofMetric uint32) uint32 { return ofMetric | uint32(id.high>>(64-keyLowBits)) }

// Overlaps reports whether some key is in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool { return r.From <= other.To && other.From <= r.To }

// Has reports whether a key is in the range.
func (r KeyRange) Has(key uint32) bool { return r.From <= key && key <= r.To }

// Halves divides a range of at least two keys.
func (r KeyRange) Halves() (lower, upper KeyRange) {
	middle := r.From + (r.To-r.From)/2
	return KeyRange{r.From, middle}, KeyRange{middle + 1, r.To}
}

// SeriesIndex numbers series in the order in which they come. The zero value is empty.
type SeriesIndex struct {
	// slots is a hash table with linear probing. A slot has the id itself, so that a lookup goes to memory only once.
	slots []indexSlot
	count int
}

type indexSlot struct {
	id SeriesID
	// next is the series' number plus one, or zero in an empty slot.
	next uint32
}

// Len is the number of series.
func (x *SeriesIndex) Len() int { return x.count }

// Size is the memory that the index holds, in bytes.
func (x *SeriesIndex) Size() int { return 24 * cap(x.slots) }

// Reserve makes room for n series in all.
func (x *SeriesIndex) Reserve(n int) {
	size := max(len(x.slots), 64)
	for 2*size < 3*n {
		size *= 2
	}
	if size == len(x.slots) {
		return
	}
	old := x.slots
	x.slots = make([]indexSlot, size)
	for _, s := range old {
		if s.next != 0 {
			*x.find(s.id) = s
		}
	}
}

func (x *SeriesIndex) find(id SeriesID) *indexSlot {
	mask := uint64(len(x.slots) - 1)
	for at := id.low; ; at++ {
		if s := &x.slots[at&mask]; s.id == id || s.next == 0 {
			return s
		}
	}
}

// Expect is for a loop that looks up ids from first on, and has reached the one at i. It has their slots fetched ahead.
func (x *SeriesIndex) Expect(ids []SeriesID, i, first int) {
	if (i-first)%expectedAtOnce == 0 {
		x.expect(ids[i:min(i+expectedAtOnce, len(ids))])
	}
}

const expectedAtOnce = 32

func (x *SeriesIndex) expect(ids []SeriesID) {
	var slots [expectedAtOnce]uint32
	for i, id := range ids {
		slots[i] = uint32(id.low) & uint32(len(x.slots)-1)
	}
	prefetch.Each(x.slots, slots[:len(ids)])
}

// Find returns a series' number, if it has one. It changes nothing.
func (x *SeriesIndex) Find(id SeriesID) (number uint32, found bool) {
	if x.count == 0 {
		return 0, false
	}
	next := x.find(id).next
	return next - 1, next != 0
}

// AppendIDs appends the series' ids in the order of their numbers.
func (x *SeriesIndex) AppendIDs(ids []SeriesID) []SeriesID {
	first := len(ids)
	ids = append(ids, make([]SeriesID, x.count)...)
	for _, s := range x.slots {
		if s.next != 0 {
			ids[first+int(s.next)-1] = s.id
		}
	}
	return ids
}

// Number returns a series' number, and whether it is new.
func (x *SeriesIndex) Number(id SeriesID) (number uint32, isNew bool) {
	if 3*(x.count+1) > 2*len(x.slots) {
		x.Reserve(x.count + 1)
	}
	s := x.find(id)
	if s.next != 0 {
		return s.next - 1, false
	}
	x.count++
	*s = indexSlot{id, uint32(x.count)}
	return s.next - 1, true
}

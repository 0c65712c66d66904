// Package stripe cuts an object into Reed-Solomon fragments, names them, and
// rebuilds missing ones. It does no I/O. format_doc.go describes the bytes.
package stripe

import (
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/lanternwatch/shardlog/internal/blob/checksum"
)

// Scheme is a code: any Data of its fragments give the object. The zero Scheme stands for whole copies.
type Scheme struct{ Data, Parity int }

// Schemes are those in use, the strongest first.
var Schemes = [...]Scheme{{5, 4}, {3, 3}, {6, 3}, {4, 2}}

// ForZones reports whether a scheme outlasts one of three zones and then another host, as three copies do.
func (s Scheme) ForZones() bool { return s.Parity > s.Width()/3 }

// Width is the number of fragments.
func (s Scheme) Width() int { return s.Data + s.Parity }

func (s Scheme) String() string { return fmt.Sprintf("%d+%d", s.Data, s.Parity) }

// Layout says how one object is coded. Fragments go together only if it is the same.
type Layout struct {
	Scheme
	Size uint32
	Sum  checksum.Sum
}

// Valid reports whether an object can be coded so.
func (l Layout) Valid() bool { return l.Size > 0 && slices.Contains(Schemes[:], l.Scheme) }

// In returns the layout of the same object in another scheme.
func (l Layout) In(s Scheme) Layout { return Layout{s, l.Size, l.Sum} }

// FragmentBytes is the size of each fragment.
func (l Layout) FragmentBytes() int64 { return (int64(l.Size) + int64(l.Data) - 1) / int64(l.Data) }

// Fragment identifies one fragment.
type Fragment struct {
	Object string
	Layout
	Index int
}

// Slot is a place in the stripes of one scheme. Within a placement group, one node fills it for all objects.
type Slot struct {
	Scheme
	Index int
}

const (
	// Mark follows the object's name in a fragment's.
	Mark = "#"
	// Past, put after a name, sorts above its fragments and below any later object.
	Past = "$"
	// SuffixBytes is how much longer a fragment's name is than its object's.
	SuffixBytes = 20
)

// Name is what the fragment is stored under.
func (f Fragment) Name() string {
	return fmt.Sprintf("%s%s%x%x%08x%08x%x", f.Object, Mark, f.Data, f.Parity, f.Size, uint32(f.Sum), f.Index)
}

// IsFragment tells a fragment's name from an object's.
func IsFragment(name string) bool {
	return len(name) > SuffixBytes && name[len(name)-SuffixBytes] == Mark[0]
}

// ObjectOf returns the name of a fragment's object, and any other name as it is.
func ObjectOf(name string) string {
	if IsFragment(name) {
		return name[:len(name)-SuffixBytes]
	}
	return name
}

// Parse undoes Fragment.Name.
func Parse(name string) (_ Fragment, ok bool) {
	if !IsFragment(name) {
		return Fragment{}, false
	}
	digits, ok := name[len(name)-SuffixBytes+len(Mark):], true
	next := func(width int) uint32 {
		n, err := strconv.ParseUint(digits[:width], 16, 32)
		digits, ok = digits[width:], ok && err == nil
		return uint32(n)
	}
	f := Fragment{ObjectOf(name), Layout{Scheme{int(next(1)), int(next(1))}, next(8), checksum.Sum(next(8))}, int(next(1))}
	if !ok || !f.Valid() || f.Index >= f.Width() {
		return Fragment{}, false
	}
	return f, true
}

var encoders = sync.OnceValue(func() map[Scheme]reedsolomon.Encoder {
	all := map[Scheme]reedsolomon.Encoder{}
	for _, s := range Schemes {
		e, err := reedsolomon.New(s.Data, s.Parity, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(err)
		}
		all[s] = e
	}
	return all
})

// Encode returns an object's fragments. They may share its memory.
func (s Scheme) Encode(object []byte) ([][]byte, error) {
	fragments, err := encoders()[s].Split(slices.Clip(object))
	if err != nil {
		return nil, err
	}
	return fragments, encoders()[s].Encode(fragments)
}

// Rebuild returns a range of a data fragment, given the same range of at least Data others. The rest are nil.
func (s Scheme) Rebuild(ranges [][]byte, index int) ([]byte, error) {
	wanted := make([]bool, s.Data)
	wanted[index] = true
	err := encoders()[s].ReconstructSome(ranges, wanted)
	return ranges[index], err
}

// Range is a part of one fragment.
type Range struct {
	Index          int
	Offset, Length int64
}

// Ranges returns the parts of the data fragments that hold the object's bytes in [offset, end), in order.
// At the object's end they take in that fragment's zeros, so that whole fragments all have the same range.
func (l Layout) Ranges(offset, end int64) (ranges []Range) {
	each := l.FragmentBytes()
	for offset < end {
		r := Range{int(offset / each), offset % each, each - offset%each}
		if end < int64(l.Size) {
			r.Length = min(r.Length, end-offset)
		}
		ranges, offset = append(ranges, r), offset+r.Length
	}
	return ranges
}

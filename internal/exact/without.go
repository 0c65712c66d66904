package exact

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// The functions here take numbers out of encoded states, which must be this
// process's own. Each reads one group's state from r.

// SkipSum passes over a sum.
func SkipSum(r *wire.Reader) {
	head := r.Uvarint()
	if head&hasLargeWhole != 0 {
		r.Uint64()
	}
	r.Uvarint()
	if head&hasFraction != 0 {
		readInt128(r)
	}
	if head&hasWide != 0 {
		first := int(r.Byte())
		r.Raw(4 * (int(r.Byte()) - first))
	}
}

// AppendWithout appends a sum less the addends of group g. It reports whether it
// is sure of Whole: fractions that cancel look like none.
func (s *Sums) AppendWithout(dst []byte, r *wire.Reader, g uint32) (_ []byte, sure bool) {
	var left Sums
	left.Grow(1)
	left.Merge(0, r)
	a, b, gone := &left.sums[0], &left.allRests()[0], s.at(g)
	a.count -= gone.count
	a.whole.subtract(gone.whole)
	b.fraction.subtract(gone.fraction)
	if gone.wide != 0 {
		w, other := left.wideOf(b), *s.wides[gone.wide-1]
		other.carry()
		for i, d := range other.digits {
			w.digits[i] -= d
		}
		if w.carry(); *w == (wide{}) {
			b.wide = 0
		}
	}
	if a.count == 0 {
		*b = rest{}
	}
	return left.Append(dst, 0), !gone.rounded || a.count == 0 || b.fraction != int128{} || b.wide != 0
}

func (a *int128) subtract(b int128) {
	a.add128(int128{^b.lo, ^b.hi})
	a.add(1)
}

// SkipSet passes over a set.
func SkipSet(r *wire.Reader) { readPiece(r) }

// AppendSetWithout appends a set less some ids, which must ascend.
func AppendSetWithout(dst []byte, r *wire.Reader, ids []uint32) []byte {
	p := readPiece(r)
	if p.count == 0 {
		return append(dst, 0)
	}
	p.bitmap = slices.Clone(p.bitmap)
	for ; len(ids) > 0 && int(ids[0]/8) < len(p.bitmap); ids = ids[1:] {
		at, bit := &p.bitmap[ids[0]/8], ids[0]%8
		p.count -= int(*at >> bit & 1)
		*at &^= 1 << bit
	}
	if len(ids) > 0 && p.gaps {
		p.dropGaps(ids)
	} else if len(ids) > 0 {
		kept, from, width := make([]byte, 0, len(p.list)), 0, p.width()
		for at := 0; at < len(p.list); at += width {
			if id := p.listed(at, width); id >= ids[0] && id <= ids[len(ids)-1] {
				if _, found := slices.BinarySearch(ids, id); found {
					kept, from = append(kept, p.list[from:at]...), at+width
					p.count--
				}
			}
		}
		p.list = append(kept, p.list[from:]...)
	}
	if p.count == 0 {
		return append(dst, 0)
	}
	return p.append(dst)
}

// dropGaps gives p a list without some ids, which ascend.
func (p *piece) dropGaps(ids []uint32) {
	kept, id, gap := make([]byte, 0, len(p.list)), uint32(8*len(p.bitmap)), 0
	for _, step := range p.list {
		if id, gap = id+uint32(step), gap+int(step); step == longGap {
			continue
		}
		for len(ids) > 0 && ids[0] < id {
			ids = ids[1:]
		}
		if len(ids) > 0 && ids[0] == id {
			p.count--
			continue
		}
		for ; gap >= longGap; gap -= longGap {
			kept = append(kept, longGap)
		}
		kept, gap = append(kept, byte(gap)), 0
	}
	p.list, p.gaps = kept, len(kept) > 0
}

// SkipBag passes over a bag.
func SkipBag(r *wire.Reader) {
	for range r.Byte() {
		r.Byte()
		readRun(r)
	}
}

// thinnedRun is a run and how many values to take from some of its entries.
type thinnedRun struct {
	run
	scale Scale
	taken map[int]uint64
}

func readBag(r *wire.Reader) []thinnedRun {
	runs := make([]thinnedRun, r.Byte())
	for i := range runs {
		runs[i] = thinnedRun{scale: Scale(r.Byte()), run: readRun(r), taken: map[int]uint64{}}
	}
	return runs
}

// AppendWithout appends a bag less the numbers of group g, and reports whether it
// had them all. A number may have come to the two in different scales.
func (b *Bags) AppendWithout(dst []byte, r *wire.Reader, g uint32) (_ []byte, ok bool) {
	runs := readBag(r)
	for _, gone := range readBag(wire.NewReader(b.Append(nil, g))) {
		for from, to := 0, 0; from < gone.entries; from = to {
			to = gone.after(gone.key(from), from, gone.entries)
			number, wanted := gone.scale.number(gone.key(from)), gone.before(to)-gone.before(from)
			for i := range runs {
				wanted -= runs[i].take(number, wanted)
			}
			if wanted > 0 {
				return dst, false
			}
		}
	}
	piles := len(dst)
	dst = append(dst, 0)
	for i := range runs {
		before := len(dst)
		if dst = runs[i].appendRest(dst); len(dst) > before {
			dst[piles]++
		}
	}
	return dst, true
}

// take marks up to wanted values that equal n, and returns how many it did.
func (t *thinnedRun) take(n Number, wanted uint64) (taken uint64) {
	i := sort.Search(t.entries, func(i int) bool { return t.scale.number(t.key(i)).compare(n) >= 0 })
	for ; taken < wanted && i < t.entries && t.scale.number(t.key(i)).compare(n) == 0; i++ {
		if some := min(t.before(i+1)-t.before(i)-t.taken[i], wanted-taken); some > 0 {
			t.taken[i] += some
			taken += some
		}
	}
	return taken
}

// appendRest appends the scale and the values that were not taken, if there are any.
func (t *thinnedRun) appendRest(dst []byte) []byte {
	places, emptied := make([]int, 0, len(t.taken)+1), 0
	for i, n := range t.taken {
		if places = append(places, i); n == t.before(i+1)-t.before(i) {
			emptied++
		}
	}
	if emptied == t.entries {
		return dst
	}
	slices.Sort(places)
	head := run{base: t.base, entries: t.entries - emptied, keyBytes: t.keyBytes, totalBytes: t.totalBytes}
	dst = reserve(head.append(append(dst, byte(t.scale))), len(t.data)+8)
	stride, from, fewer := int(t.keyBytes+t.totalBytes), 0, uint64(0)
	for _, i := range append(places, t.entries) {
		dst = t.appendLowered(dst, t.data[from*stride:i*stride], fewer)
		if from, fewer = i, fewer+t.taken[i]; i < t.entries && t.taken[i] == t.before(i+1)-t.before(i) {
			from++
		}
	}
	return dst
}

// appendLowered appends entries with their totals lowered. dst must have eight
// bytes of room beyond them.
func (r *run) appendLowered(dst, entries []byte, by uint64) []byte {
	start, stride := len(dst), int(r.keyBytes+r.totalBytes)
	if dst = append(dst, entries...); r.totalBytes == 0 || by == 0 {
		return dst
	}
	// No total falls below zero, so the bytes after it are written as they were. They
	// are read from entries where they can be, which need not wait for the last write.
	out, at := dst[start:cap(dst)], int(r.keyBytes)
	for ; at+8 <= len(entries); at += stride {
		binary.LittleEndian.PutUint64(out[at:], binary.LittleEndian.Uint64(entries[at:])-by)
	}
	for ; at < len(entries); at += stride {
		binary.LittleEndian.PutUint64(out[at:], binary.LittleEndian.Uint64(out[at:])-by)
	}
	return dst
}

package exact

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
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
		w.carry()
		if *w == (wide{}) {
			b.wide = 0
		}
	}
	if a.count == 0 {
		*b = rest{}
	}
	return left.Append(dst, 0), !gone.rounded || a.count == 0 || b.fraction != int128{} || b.wide != 0 && !left.Rat(0).IsInt()
}

// SkipSet passes over a set.
func SkipSet(r *wire.Reader) { readEncodedSet(r) }

// AppendSetWithout appends a set less some ids, which must ascend.
func AppendSetWithout(dst []byte, r *wire.Reader, ids []uint32) []byte {
	p := readEncodedSet(r)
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
func (p *encodedSet) dropGaps(ids []uint32) {
	kept, id, gap := make([]byte, 0, len(p.list)), uint32(8*len(p.bitmap)), 0
	for _, step := range p.list {
		id, gap = id+uint32(step), gap+int(step)
		if step == longGap {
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

// thinnedRun is a run and how many values to take from some of its keys.
type thinnedRun struct {
	run
	scale Scale
	taken map[int64]uint64
}

func readBag(r *wire.Reader) []thinnedRun {
	runs := make([]thinnedRun, r.Byte())
	for i := range runs {
		runs[i] = thinnedRun{scale: Scale(r.Byte()), run: readRun(r), taken: map[int64]uint64{}}
	}
	return runs
}

// AppendWithout appends a bag less the numbers of group g, and reports whether it
// had them all. A number may have come to the two in different scales.
func (b *Bags) AppendWithout(dst []byte, r *wire.Reader, g uint32) (_ []byte, ok bool) {
	runs, ok := readBag(r), true
	for _, gone := range readBag(wire.NewReader(b.Append(nil, g))) {
		gone.each(new(unpacked), func(distances, counts []uint64) {
			for i, wanted := range counts {
				for j := range runs {
					wanted -= runs[j].take(b.unpacked(), runs[j].scale.limitsOfKey(gone.scale, gone.base+int64(distances[i])), wanted)
				}
				ok = ok && wanted == 0
			}
		})
	}
	piles := len(dst)
	dst = append(dst, 0)
	for i := range runs {
		before := len(dst)
		dst = runs[i].appendRest(dst, b.unpacked())
		if len(dst) > before {
			dst[piles]++
		}
	}
	return dst, ok
}

// take marks up to wanted values that lie between two limits, and returns how many it did.
func (t *thinnedRun) take(u *unpacked, limits [2]keyLimit, wanted uint64) (taken uint64) {
	ranks := t.ranksOf(u, limits)
	for rank := ranks[0]; rank < ranks[1] && taken < wanted; {
		key, end := limits[1].key, ranks[1]
		if limits[0].none || limits[0].key != key-1 {
			key = t.at(u, rank)
			end = t.ranksOf(u, [2]keyLimit{{none: true}, {key: key}})[1]
		}
		some := min(end-rank-t.taken[key], wanted-taken)
		t.taken[key] += some
		rank, taken = end, taken+some
	}
	return taken
}

// appendRest appends the scale and the values that were not taken, if there are any.
// Frames that lose none are copied.
func (t *thinnedRun) appendRest(dst []byte, u *unpacked) []byte {
	w := runWriter{frames: make([]frame, 0, t.frames), data: make([]byte, 0, len(t.data)+64)}
	keys := slices.Sorted(maps.Keys(t.taken))
	var lost uint64
	for _, n := range t.taken {
		lost += n
	}
	var next frame
	for i := range t.frames {
		f := next
		next = t.frame(i + 1)
		// One that may become the last is unpacked all the same, to find its last key.
		if untouched := len(keys) == 0 || uint64(keys[0]-t.base) >= next.distance; untouched && next.rank+lost < t.values {
			w.begin(f.distance, 0, next.rank-f.rank)
			w.data = append(w.data, t.data[f.place:next.place]...)
			continue
		}
		distances, counts := t.unpack(u, f)
		n := 0
		for j, d := range distances {
			distances[n], counts[n] = d, counts[j]
			if len(keys) > 0 && keys[0] == t.base+int64(d) {
				counts[n] -= t.taken[keys[0]]
				keys = keys[1:]
			}
			n += int(min(counts[n], 1))
		}
		if n > 0 {
			addFrame(&w, distances[:n], counts[:n])
		}
	}
	if w.values == 0 {
		return dst
	}
	return w.finish(append(dst, byte(t.scale)), t.base)
}

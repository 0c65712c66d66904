package exact

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// Window is the numbers from one to another, both included. Either may be infinite.
//
// A bag that is clamped to a window has the same numbers within it, and as many
// on either side. So if a rank of some clamped bags, taken together, holds a number
// that is in all of their windows, the bags themselves have that number there.
type Window struct{ lo, hi Number }

var everything = Window{Number{IsFloat: true, Float: math.Inf(-1)}, Number{IsFloat: true, Float: math.Inf(1)}}

// Contains reports whether n is in w.
func (w Window) Contains(n Number) bool { return w.lo.compare(n) <= 0 && n.compare(w.hi) <= 0 }

// Intersect returns the numbers that are in both.
func (w Window) Intersect(other Window) Window {
	if other.lo.compare(w.lo) > 0 {
		w.lo = other.lo
	}
	if other.hi.compare(w.hi) < 0 {
		w.hi = other.hi
	}
	return w
}

// Append encodes w.
func (w Window) Append(dst []byte) []byte {
	for _, n := range [...]Number{w.lo, w.hi} {
		dst = wire.AppendBool(dst, n.IsFloat)
		if n.IsFloat {
			dst = wire.AppendUint64(dst, math.Float64bits(n.Float))
		} else {
			dst = wire.AppendVarint(dst, n.Int)
		}
	}
	return dst
}

// ReadWindow reads what Append wrote.
func ReadWindow(r *wire.Reader) (w Window) {
	for _, n := range [...]*Number{&w.lo, &w.hi} {
		n.IsFloat = r.Bool()
		if !n.IsFloat {
			n.Int = r.Varint()
		} else {
			n.Float = math.Float64frombits(r.Uint64())
			if math.IsNaN(n.Float) {
				r.Fail()
			}
		}
	}
	return w
}

// Around returns a window that has group g's numbers from at least margin ranks
// below the given one to as many above. It is open on a side that has no more.
func (b *Bags) Around(g uint32, rank, margin uint64) Window {
	w, slack := everything, margin/4
	if reach := margin + slack; rank > reach {
		w.lo = b.near(g, rank-reach, slack)
	}
	if last := rank + margin + slack; last+1 < b.Count(g) {
		w.hi = b.near(g, last, slack)
	}
	return w
}

// AppendClamped is Append, except that the numbers on each side of w are all
// written as the nearest one there can be.
func (b *Bags) AppendClamped(dst []byte, g uint32, w Window) []byte {
	piles := b.piles(make([]*pile, 0, 4), g)
	dst = append(dst, byte(len(piles)))
	for _, p := range piles {
		dst = appendUnion(append(dst, byte(p.scale)), p.clamp(b.unpacked(), p.scale.limits(w.lo)[0], p.scale.limits(w.hi)[1]))
	}
	return dst
}

// clamp returns a pile that shares p's memory, in which the keys within low are
// its last, and those beyond high the first.
func (p *pile) clamp(u *unpacked, low, high keyLimit) *pile {
	clamped := &pile{scale: p.scale}
	var below, above uint64
	for _, c := range allCandidates([]*pile{p}) {
		c.cut(u, [2]keyLimit{low, high})
		from, to := c.below, c.upTo
		below, above = below+uint64(from), above+uint64(c.hi-to)
		switch {
		case from == to:
		case c.run != nil:
			part := *c.run
			part.from, part.to = uint64(from), uint64(to)
			clamped.runs = append(clamped.runs, part)
		case c.narrow != nil:
			clamped.pages = append(clamped.pages, c.narrow[from:to])
		default:
			clamped.broad = slices.Clip(c.broad[from:to])
		}
	}
	if below > 0 {
		clamped.runs = append(clamped.runs, repeated(low.key, below))
	}
	if above > 0 && high.none {
		clamped.runs = append(clamped.runs, repeated(math.MinInt64, above))
	} else if above > 0 {
		clamped.runs = append(clamped.runs, repeated(high.key+1, above))
	}
	return clamped
}

func repeated(key int64, n uint64) run {
	var w runWriter
	addFrame(&w, []uint64{0}, []uint64{n})
	return run{base: key, values: n, frames: 1, data: w.data, to: n}
}

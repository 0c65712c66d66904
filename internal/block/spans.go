package block

import (
	"cmp"
	"slices"
)

// Span is the rows [From, To) of a block.
type Span struct{ From, To int }

// Len is the number of rows.
func (s Span) Len() int { return s.To - s.From }

// Covers reports whether s has all of other's rows.
func (s Span) Covers(other Span) bool { return s.From <= other.From && other.To <= s.To }

// All is every row.
func (h *Header) All() Span { return Span{0, h.Rows} }

// aligned widens a span to whole words of a bitmap, as Column.Slice needs.
func (h *Header) aligned(s Span) Span { return Span{s.From &^ 63, min((s.To+63)&^63, h.Rows)} }

// Union returns spans that ascend and lie more than gap rows apart, have all the rows of some in
// any order, and are aligned as those of Between are. It reuses its argument.
func (h *Header) Union(spans []Span, gap int) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range spans {
		s = h.aligned(s)
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To+gap {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// Intersect returns the rows that are in both of two lists of spans, each of which ascends without overlaps.
func Intersect(a, b []Span) (both []Span) {
	for len(a) > 0 && len(b) > 0 {
		if s := (Span{max(a[0].From, b[0].From), min(a[0].To, b[0].To)}); s.Len() > 0 {
			both = append(both, s)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

// CutByProse cuts some spans so that none has much over so many bytes of those columns' text that lies in the order of their rows.
// The cuts are at the ends of pages, and the same whatever the spans. It returns nil if no column has twice that much.
func (h *Header) CutByProse(spans []Span, columns []int, bytes int) (cut []Span) {
	shift := uint8(maxShift)
	for _, i := range columns {
		if e := h.entry(i); e.direct() && e.shapeCode == 0 && e.shift != 0 && e.textBytes > 2*bytes {
			shift = min(shift, max(e.shift, shiftFor(h.Rows, e.textBytes, bytes*3/4)))
		}
	}
	for i := 0; i < len(spans) && shift < maxShift; i++ {
		for from := spans[i].From; from < spans[i].To; from = cut[len(cut)-1].To {
			cut = append(cut, Span{from, min((from>>shift+1)<<shift, spans[i].To)})
		}
	}
	return cut
}

package block

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"
)

// A clustered block's stripes end at round times. So the rows of a view's pane, or of a chart's
// bucket, are mostly whole stripes, and a scan of them need not look at each row's time.

// Stripes are cut at the narrowest width of time that has twice a Layout's MinRows.
// One that has stripeSlack times that, because its rows come in a burst, is cut anyway.
const stripeSlack = 5

// roundTimes are the widths at whose multiples stripes end, the roundest first.
var roundTimes = [...]time.Duration{24 * time.Hour, 6 * time.Hour, time.Hour, 15 * time.Minute, 5 * time.Minute, time.Minute, 30 * time.Second, 15 * time.Second, 5 * time.Second, time.Second}

// A stripe ends before a row, and has times from least to greatest. No earlier stripe has a later time than least.
type stripe struct {
	end             int
	least, greatest int64
}

type striper struct {
	times []int64
	// cellRows is the fewest that a width of time must have.
	cellRows int
}

func (m *Merge) newStriper(times []int64) striper {
	return striper{times, max(2*m.Layout.MinRows, 1<<minShift)}
}

// appendEnds cuts the rows [from, to), whose times ascend.
func (s striper) appendEnds(ends []int, from, to int) []int {
	first, last, cut := s.times[from], s.times[to-1], (from+to)/2
	wanted := to-from > stripeSlack*s.cellRows
	for _, width := range roundTimes {
		at := s.times[cut] - s.times[cut]%int64(width)
		if at <= first || at+int64(width) <= last && s.times[cut]-at > int64(width)/2 {
			at += int64(width)
		}
		if first < at && at <= last {
			n, _ := slices.BinarySearch(s.times[from:to], at)
			cut, wanted = from+n, wanted || float64(to-from)*float64(width) >= float64(s.cellRows)*(float64(last)-float64(first))
			break
		}
	}
	if !wanted {
		return append(ends, to)
	}
	return s.appendEnds(s.appendEnds(ends, from, cut), cut, to)
}

// appendStripes writes what the header has of them, given the time column's codes, plus any one number.
func appendStripes(dst []byte, ends []int, times []int64) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ends)))
	start, before := 0, int64(0)
	for _, end := range ends {
		least, greatest := boundsOf(times[start:end])
		if start == 0 {
			before = least
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(end-start-1)), uint64(least-before))
		dst, start, before = binary.AppendUvarint(dst, uint64(greatest-least)), end, greatest
	}
	return dst
}

func (h *Header) readStripes(c *cursor) {
	n := c.count(len(c.data) - c.at)
	if n == 0 {
		return
	}
	e, end, code := h.entry(TimeColumn), 0, uint64(0)
	next := func() int64 {
		step := c.uvarint()
		if step > e.span-code {
			c.fail("impossible stripes")
			step = 0
		}
		code += step
		return (e.base + int64(code)) * intPowers[e.scale]
	}
	h.stripes = make([]stripe, n)
	for i := range h.stripes {
		end += 1 + c.count(h.Rows)
		h.stripes[i] = stripe{end, next(), next()}
	}
	if h.Sorted || end != h.Rows {
		c.fail("impossible stripes")
	}
}

// Clustered reports whether the rows are in stripes of time, within which they are sorted by something else.
func (h *Header) Clustered() bool { return h.stripes != nil }

// StripesBetween returns the rows of a clustered block's stripes that have times from least to greatest, and whether they have no others.
func (h *Header) StripesBetween(least, greatest int64) (rows Span, exactly bool) {
	all := h.stripes
	from := sort.Search(len(all), func(i int) bool { return all[i].greatest >= least })
	to := sort.Search(len(all), func(i int) bool { return all[i].least > greatest })
	if from > 0 {
		rows.From = all[from-1].end
	}
	if to <= from {
		return Span{rows.From, rows.From}, true
	}
	return Span{rows.From, all[to-1].end}, least <= all[from].least && all[to-1].greatest <= greatest
}

// TimesOf returns bounds on the times of some of a clustered block's rows.
func (h *Header) TimesOf(rows Span) (least, greatest int64) {
	of := func(row int) stripe {
		return h.stripes[sort.Search(len(h.stripes), func(i int) bool { return h.stripes[i].end > row })]
	}
	return of(rows.From).least, of(rows.To - 1).greatest
}

package engine

import (
	"math"
	"math/bits"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/value"
)

// The loops that run once for every row. They avoid branching on the data, and
// the hottest have a variant for rows without gaps. They are kept from being
// inlined, which would cost them their registers.

// bound is one end of a range of values. NULL leaves that end open.
type bound struct {
	value     value.Value
	inclusive bool
}

// admits reports whether v, of the bound's type, is on the inner side of it.
// side is 1 for a lower bound and -1 for an upper one.
func (b bound) admits(v value.Value, side int) bool {
	c, closed := value.Compare(v, b.value)
	return !closed || c == side || c == 0 && b.inclusive
}

// codeRange is the codes from lo to hi inclusive, or if outside is set, all the
// others. If lo is above hi there are none between them.
type codeRange struct {
	lo, hi  uint64
	outside bool
}

var noCodes = codeRange{lo: 1}

// codesBetween returns the codes of c whose values are within the bounds.
func codesBetween(c *block.Column, lower, upper bound) codeRange {
	if lo, hi, ok := intsBetween(lower, upper); ok && (c.Kind == block.Int || c.Kind == block.Time) {
		return codesOfInts(c, lo, hi)
	}
	first, last := uint64(0), c.MaxCode
	if !lower.admits(valueOfCode(c, last), 1) || !upper.admits(valueOfCode(c, first), -1) {
		return noCodes
	}
	for hi := last; first < hi && !lower.value.IsNull(); {
		if mid := first + (hi-first)/2; lower.admits(valueOfCode(c, mid), 1) {
			hi = mid
		} else {
			first = mid + 1
		}
	}
	for lo := uint64(0); lo < last && !upper.value.IsNull(); {
		if mid := last - (last-lo)/2; upper.admits(valueOfCode(c, mid), -1) {
			lo = mid
		} else {
			last = mid - 1
		}
	}
	return codeRange{lo: first, hi: last}
}

// intsBetween returns bounds that are integers or times as inclusive ones.
func intsBetween(lower, upper bound) (lo, hi int64, ok bool) {
	end := func(b bound, open, side int64) (int64, bool) {
		if b.value.IsNull() {
			return open, true
		}
		n, k := b.value.Int(), b.value.Kind()
		return n + side*int64(oneIf(!b.inclusive)), (k == value.KindInt || k == value.KindTime) && n != ^open
	}
	lo, loOK := end(lower, math.MinInt64, 1)
	hi, hiOK := end(upper, math.MaxInt64, -1)
	return lo, hi, loOK && hiOK
}

// codesOfInts returns the codes of an Int or Time column whose values are from lo to hi inclusive.
func codesOfInts(c *block.Column, lo, hi int64) codeRange {
	if hi < c.Base {
		return noCodes
	}
	r, step := codeRange{hi: c.MaxCode}, uint64(1)
	if c.Kind == block.Time {
		step = uint64(c.Step)
	}
	if r.hi = min(r.hi, uint64(hi-c.Base)/step); lo > c.Base {
		r.lo = (uint64(lo-c.Base)-1)/step + 1
	}
	return r
}

// keepCodes returns the rows whose code is in r.
func (s *scanner) keepCodes(l located, r codeRange) selection {
	if r.lo > r.hi {
		return l.rows[:len(l.rows)*oneIf(r.outside)]
	}
	if r.lo == 0 && r.hi == l.column.MaxCode {
		return l.rows[:len(l.rows)*oneIf(!r.outside)]
	}
	out := s.buffer()
	if hasVectors && len(l.at) >= 64 && l.at.solid() && l.column.Codes.U64 == nil {
		return keepByVectors(out, l, r)
	}
	switch codes := &l.column.Codes; {
	case codes.U8 != nil:
		return keepCodes(out, codes.U8[l.first:], l.rows, l.at, r)
	case codes.U16 != nil:
		return keepCodes(out, codes.U16[l.first:], l.rows, l.at, r)
	case codes.U32 != nil:
		return keepCodes(out, codes.U32[l.first:], l.rows, l.at, r)
	default:
		return keepCodes(out, codes.U64[l.first:], l.rows, l.at, r)
	}
}

//go:noinline
func keepCodes[T block.Uint](out *[chunkRows]uint16, codes []T, rows, at selection, r codeRange) selection {
	// One unsigned comparison tests a range, which may wrap round to make the
	// outside of another.
	lo, width := r.lo, r.hi-r.lo
	if r.outside {
		if width+1 == 0 {
			return nil
		}
		lo, width = r.hi+1, ^width-1
	}
	var n uint
	if at.solid() {
		for i, code := range codes[:len(rows)] {
			out[n%chunkRows] = rows[i]
			n += uint(oneIf(uint64(code)-lo <= width))
		}
		return out[:n]
	}
	for i, v := range at[:len(rows)] {
		out[n%chunkRows] = rows[i]
		n += uint(oneIf(uint64(codes[v])-lo <= width))
	}
	return out[:n]
}

// keepByVectors is keepCodes for 64 or more values without gaps. It tests 64 at
// a time, and then spends time only on those that pass.
func keepByVectors(out *[chunkRows]uint16, l located, r codeRange) selection {
	var matches [chunkRows/64 + 1]uint64
	n, lo, width := len(l.at), uint32(r.lo), uint32(r.hi-r.lo)
	match := func(word, first, words int) {
		switch codes := &l.column.Codes; {
		case codes.U8 != nil:
			match8(&matches[word], &codes.U8[first:][:64*words][0], words, lo, width)
		case codes.U16 != nil:
			match16(&matches[word], &codes.U16[first:][:64*words][0], words, lo, width)
		default:
			match32(&matches[word], &codes.U32[first:][:64*words][0], words, lo, width)
		}
	}
	last, flip := n/64, -uint64(oneIf(r.outside))
	match(0, l.first, last)
	// The odd values are tested with some of those before them, which are shifted out.
	match(last, l.first+n-64, 1)
	matches[last] = (matches[last]^flip)>>(64-n%64) ^ flip
	return selectBits(out, l.rows, matches[:(n+63)/64], flip)
}

// selectBits returns the rows whose place has a bit in matches that differs from
// flip's. No bit past the last row may.
func selectBits(out *[chunkRows]uint16, rows selection, matches []uint64, flip uint64) selection {
	found := 0
	for _, word := range matches {
		found += bits.OnesCount64(word ^ flip)
	}
	switch {
	case found == len(rows):
		return rows
	case hasVectors && found > len(rows)/12 && rows.solid():
		return selectMany(out, matches, flip)
	}
	return selectMatches(out, rows, matches, flip)
}

// placesOfBits has the places of each byte's bits, in 16-bit lanes.
var placesOfBits = func() (table [256][2]uint64) {
	for b := range table {
		for i, rest := 0, uint(b); rest != 0; i, rest = i+1, rest&(rest-1) {
			table[b][i/4] |= uint64(bits.TrailingZeros(rest)) << (16 * (i % 4))
		}
	}
	return table
}()

// selectMany is selectMatches for rows without gaps, and takes the same time
// however many match. It writes eight rows at once, the spare ones to be
// overwritten. Only little-endian processors have vectors, and so get here.
//
//go:noinline
func selectMany(out *[chunkRows]uint16, matches []uint64, flip uint64) selection {
	const lanes = 0x0001_0001_0001_0001
	var n, first uint64 // n is never past first's lanes, which keeps the writes within out.
	for _, word := range matches[:min(len(matches), chunkRows/64)] {
		word ^= flip
		for range 8 {
			places, to := &placesOfBits[byte(word)], (*[2]uint64)(unsafe.Pointer(&out[n%chunkRows]))
			to[0], to[1] = places[0]+first, places[1]+first
			n, first, word = n+uint64(bits.OnesCount8(byte(word))), first+8*lanes, word>>8
		}
	}
	return out[:n]
}

//go:noinline
func selectMatches(out *[chunkRows]uint16, rows selection, matches []uint64, flip uint64) selection {
	// Most chunks have whole words with no match, but which ones cannot be predicted.
	var busy uint64
	for i, word := range matches {
		busy |= uint64(oneIf(word != flip)) << (i % 64)
	}
	var n uint
	for ; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros64(busy)
		for word := matches[i] ^ flip; word != 0; word &= word - 1 {
			out[n%chunkRows] = rows[64*i+bits.TrailingZeros64(word)]
			n++
		}
	}
	return out[:n]
}

// keepFloats returns the rows whose float is from lo to hi inclusive, or else those whose is not.
func (s *scanner) keepFloats(l located, lo, hi float64, outside bool) selection {
	out, n, flip := s.buffer(), 0, oneIf(outside)
	floats := l.column.Floats[l.first:]
	for i, v := range l.at {
		out[n%chunkRows] = l.rows[i]
		n += oneIf(floats[v] >= lo)&oneIf(floats[v] <= hi) ^ flip
	}
	return out[:n]
}

// addCodes adds offset + code*stride to the signature of each row.
func addCodes(to *perRow, l located, offset, stride uint32) {
	switch codes := &l.column.Codes; {
	case codes.U8 != nil:
		addCodesOf(to, codes.U8[l.first:], l.rows, l.at, offset, stride)
	case codes.U16 != nil:
		addCodesOf(to, codes.U16[l.first:], l.rows, l.at, offset, stride)
	case codes.U32 != nil:
		addCodesOf(to, codes.U32[l.first:], l.rows, l.at, offset, stride)
	default:
		addCodesOf(to, codes.U64[l.first:], l.rows, l.at, offset, stride)
	}
}

//go:noinline
func addCodesOf[T block.Uint](to *perRow, codes []T, rows, at selection, offset, stride uint32) {
	if rows.solid() && at.solid() {
		to := to[:len(rows)]
		for i, code := range codes[:len(to)] {
			to[i] += offset + uint32(code)*stride
		}
		return
	}
	for i, v := range at[:len(rows)] {
		to[rows[i]%chunkRows] += offset + uint32(codes[v])*stride
	}
}

// intsOf returns Base + code*Step for each row: the values of an Int or a Time
// column, or the scaled ones of a Float column that has codes.
func (s *scanner) intsOf(l located) []int64 {
	out, c := s.ints[:len(l.at)], l.column
	step := int64(1)
	if c.Kind == block.Time {
		step = c.Step
	}
	switch codes := &c.Codes; {
	case codes.U8 != nil:
		widen(out, codes.U8[l.first:], l.at, c.Base, step)
	case codes.U16 != nil:
		widen(out, codes.U16[l.first:], l.at, c.Base, step)
	case codes.U32 != nil:
		widen(out, codes.U32[l.first:], l.at, c.Base, step)
	default:
		widen(out, codes.U64[l.first:], l.at, c.Base, step)
	}
	return out
}

//go:noinline
func widen[T block.Uint](out []int64, codes []T, at selection, base, step int64) {
	if at.solid() {
		for i, code := range codes[:len(out)] {
			out[i] = base + int64(code)*step
		}
		return
	}
	for i, v := range at[:len(out)] {
		out[i] = base + int64(codes[v])*step
	}
}

// floatsOf returns the nearest float64 to each row's number or time. The caller
// must not change them.
func (s *scanner) floatsOf(l located) []float64 {
	out, c := s.floats[:len(l.at)], l.column
	switch {
	case c.Floats != nil && l.at.solid():
		return c.Floats[l.first:][:len(out)]
	case c.Floats != nil:
		for i, v := range l.at {
			out[i] = c.Floats[l.first+int(v)]
		}
	case c.Kind == block.Float:
		divisor := c.Divisor
		for i, n := range s.intsOf(l)[:len(out)] {
			out[i] = float64(n) / divisor
		}
	default:
		for i, n := range s.intsOf(l)[:len(out)] {
			out[i] = float64(n)
		}
	}
	return out
}

// groupsOf returns the group of each row, or nil if groupOf is nil, which
// stands for a plan with only one group.
func (s *scanner) groupsOf(groupOf *perRow, rows selection) []uint32 {
	switch {
	case groupOf == nil:
		return nil
	case rows.solid():
		return groupOf[:len(rows)]
	}
	out := s.groups[:len(rows)]
	for i, r := range rows {
		out[i] = groupOf[r%chunkRows]
	}
	return out
}

// groupAt returns element i of what groupsOf returned.
func groupAt(groups []uint32, i int) uint32 {
	if groups == nil {
		return 0
	}
	return groups[i]
}

// soleGroup returns the group of all that groupsOf returned, if it is known to be one.
func (s *scanner) soleGroup(groups []uint32) (uint32, bool) {
	return groupAt(groups, 0), groups == nil || s.oneGroup
}

// bestCode returns the greatest of the rows' codes if side is 1, or else the least.
func bestCode(l located, side int) uint64 {
	flip := -uint64(oneIf(side != 1))
	switch codes := &l.column.Codes; {
	case codes.U8 != nil:
		return greatest(codes.U8[l.first:], l.at, flip)
	case codes.U16 != nil:
		return greatest(codes.U16[l.first:], l.at, flip)
	case codes.U32 != nil:
		return greatest(codes.U32[l.first:], l.at, flip)
	default:
		return greatest(codes.U64[l.first:], l.at, flip)
	}
}

// greatest returns the code that is greatest with the bits in flip inverted.
//
//go:noinline
func greatest[T block.Uint](codes []T, at selection, flip uint64) uint64 {
	var best uint64
	for _, v := range at {
		best = max(best, uint64(codes[v])^flip)
	}
	return best ^ flip
}

// countFew adds each of groups, which must be below 64, to counts. Rows take turns
// among four tallies, so that a common group's additions do not wait for each other.
//
//go:noinline
func countFew(counts []uint64, groups []uint32) {
	var tallies [64][4]uint32
	for ; len(groups) >= 4; groups = groups[4:] {
		tallies[groups[0]%64][0]++
		tallies[groups[1]%64][1]++
		tallies[groups[2]%64][2]++
		tallies[groups[3]%64][3]++
	}
	for _, g := range groups {
		tallies[g%64][0]++
	}
	for g := range counts {
		t := &tallies[g]
		counts[g] += uint64(t[0] + t[1] + t[2] + t[3])
	}
}

// codesOf returns each row's place in a column's strings.
func (s *scanner) codesOf(l located) []int64 {
	if !l.column.Direct {
		return s.intsOf(l)
	}
	for i, at := range l.at {
		s.ints[i%chunkRows] = int64(l.first + int(at))
	}
	return s.ints[:len(l.at)]
}

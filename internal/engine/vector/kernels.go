package vector

import (
	"math"
	"math/bits"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
)

// The loops that run once for every row. They avoid branching on the data, and
// the hottest have a variant for rows without gaps. They are kept from being
// inlined, which would cost them their registers.

// Bound is one end of a range of values. NULL leaves that end open.
type Bound struct {
	Value     value.Value
	inclusive bool
}

// admits reports whether v, of the bound's type, is on the inner side of it.
// side is 1 for a lower bound and -1 for an upper one.
func (b Bound) admits(v value.Value, side int) bool {
	c, closed := value.Compare(v, b.Value)
	return !closed || c == side || c == 0 && b.inclusive
}

// CodeRange is the codes from lo to hi inclusive, or if outside is set, all the
// others. If lo is above hi there are none between them.
type CodeRange struct {
	lo, hi  uint64
	outside bool
}

var noCodes = CodeRange{lo: 1}

// CodesBetween returns the codes of c whose values are within the bounds.
func CodesBetween(c *block.Column, lower, upper Bound) CodeRange {
	if lo, hi, ok := intsBetween(lower, upper); ok && (c.Kind == block.Int || c.Kind == block.Time) {
		return codesOfInts(c, lo, hi)
	}
	first, last := uint64(0), c.MaxCode
	if !lower.admits(ValueOfCode(c, last), 1) || !upper.admits(ValueOfCode(c, first), -1) {
		return noCodes
	}
	for hi := last; first < hi && !lower.Value.IsNull(); {
		if mid := first + (hi-first)/2; lower.admits(ValueOfCode(c, mid), 1) {
			hi = mid
		} else {
			first = mid + 1
		}
	}
	for lo := uint64(0); lo < last && !upper.Value.IsNull(); {
		if mid := last - (last-lo)/2; upper.admits(ValueOfCode(c, mid), -1) {
			lo = mid
		} else {
			last = mid - 1
		}
	}
	return CodeRange{lo: first, hi: last}
}

// CodesBeyond returns the codes of a column of numbers that may be above x if side is 1, or else below it. A few more do no harm.
func CodesBeyond(c *block.Column, x float64, side int) CodeRange {
	if c.Kind == block.Float {
		x *= c.Divisor
	}
	switch {
	case !(math.Abs(x) < 1<<50): // Rounding may have moved it by more than one.
		return CodeRange{hi: c.MaxCode}
	case side == 1:
		return codesOfInts(c, int64(x)-2, math.MaxInt64)
	}
	return codesOfInts(c, math.MinInt64, int64(x)+2)
}

// OneCode returns the range of just that.
func OneCode(code uint64) CodeRange { return CodeRange{lo: code, hi: code} }

// intsBetween returns bounds that are integers or times as inclusive ones.
func intsBetween(lower, upper Bound) (lo, hi int64, ok bool) {
	end := func(b Bound, open, side int64) (int64, bool) {
		if b.Value.IsNull() {
			return open, true
		}
		n, k := b.Value.Int(), b.Value.Kind()
		return n + side*int64(OneIf(!b.inclusive)), (k == value.KindInt || k == value.KindTime) && n != ^open
	}
	lo, loOK := end(lower, math.MinInt64, 1)
	hi, hiOK := end(upper, math.MaxInt64, -1)
	return lo, hi, loOK && hiOK
}

// codesOfInts returns the codes of an Int or Time column whose values are from lo to hi inclusive.
func codesOfInts(c *block.Column, lo, hi int64) CodeRange {
	if hi < c.Base {
		return noCodes
	}
	r, step := CodeRange{hi: c.MaxCode}, uint64(1)
	if c.Kind == block.Time {
		step = uint64(c.Step)
	}
	r.hi = min(r.hi, uint64(hi-c.Base)/step)
	if lo > c.Base {
		r.lo = (uint64(lo-c.Base)-1)/step + 1
	}
	return r
}

// KeepCodes returns the rows whose code is in r.
func (s *Scanner) KeepCodes(l Located, r CodeRange) Selection {
	if r.lo > r.hi {
		return l.Rows[:len(l.Rows)*OneIf(r.outside)]
	}
	if r.lo == 0 && r.hi == l.Column.MaxCode {
		return l.Rows[:len(l.Rows)*OneIf(!r.outside)]
	}
	out := s.Buffer()
	if hasVectors && len(l.At) >= 64 && (hasWideVectors || l.At.solid()) && l.Column.Codes.U64 == nil {
		return keepByVectors(out, l, r)
	}
	switch codes := &l.Column.Codes; {
	case codes.U8 != nil:
		return keepCodes(out, codes.U8[l.First:], l.Rows, l.At, r)
	case codes.U16 != nil:
		return keepCodes(out, codes.U16[l.First:], l.Rows, l.At, r)
	case codes.U32 != nil:
		return keepCodes(out, codes.U32[l.First:], l.Rows, l.At, r)
	default:
		return keepCodes(out, codes.U64[l.First:], l.Rows, l.At, r)
	}
}

//go:noinline
func keepCodes[T block.Uint](out *[ChunkRows]uint16, codes []T, rows, at Selection, r CodeRange) Selection {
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
			out[n%ChunkRows] = rows[i]
			n += uint(OneIf(uint64(code)-lo <= width))
		}
		return out[:n]
	}
	for i, v := range at[:len(rows)] {
		out[n%ChunkRows] = rows[i]
		n += uint(OneIf(uint64(codes[v])-lo <= width))
	}
	return out[:n]
}

// keepByVectors is KeepCodes for 64 or more values. It tests 64 at a time,
// selected or not, and then spends time only on those that pass.
func keepByVectors(out *[ChunkRows]uint16, l Located, r CodeRange) Selection {
	var matches [ChunkRows/64 + 1]uint64
	n, lo, width := int(l.At[len(l.At)-1])+1, uint32(r.lo), uint32(r.hi-r.lo)
	match := func(word, first, words int) {
		switch codes := &l.Column.Codes; {
		case codes.U8 != nil:
			match8(&matches[word], &codes.U8[first:][:64*words][0], words, lo, width)
		case codes.U16 != nil:
			match16(&matches[word], &codes.U16[first:][:64*words][0], words, lo, width)
		default:
			match32(&matches[word], &codes.U32[first:][:64*words][0], words, lo, width)
		}
	}
	last, flip := n/64, -uint64(OneIf(r.outside))
	match(0, l.First, last)
	// The odd values are tested with some of those before them, which are shifted out.
	match(last, l.First+n-64, 1)
	matches[last] = (matches[last]^flip)>>(64-n%64) ^ flip
	if n == len(l.At) {
		return selectBits(out, l.Rows, matches[:(n+63)/64], flip)
	}
	var selected [ChunkRows / 64]uint64
	for i := range matches {
		matches[i] ^= flip
	}
	lookUpBits(&selected[0], &matches[0], &l.At[0], len(l.At))
	return selectBits(out, l.Rows, selected[:(len(l.At)+63)/64], 0)
}

// selectBits returns the rows whose place has a bit in matches that differs from
// flip's. No bit past the last row may.
func selectBits(out *[ChunkRows]uint16, rows Selection, matches []uint64, flip uint64) Selection {
	found := 0
	for _, word := range matches {
		found += bits.OnesCount64(word ^ flip)
	}
	switch {
	case found == len(rows):
		return rows
	case hasWideVectors && found > len(rows)/128:
		return out[:compressRows(&out[0], &rows[0], &matches[0], len(matches), flip)]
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
func selectMany(out *[ChunkRows]uint16, matches []uint64, flip uint64) Selection {
	const lanes = 0x0001_0001_0001_0001
	var n, first uint64 // n is never past first's lanes, which keeps the writes within out.
	for _, word := range matches[:min(len(matches), ChunkRows/64)] {
		word ^= flip
		for range 8 {
			places, to := &placesOfBits[byte(word)], (*[2]uint64)(unsafe.Pointer(&out[n%ChunkRows]))
			to[0], to[1] = places[0]+first, places[1]+first
			n, first, word = n+uint64(bits.OnesCount8(byte(word))), first+8*lanes, word>>8
		}
	}
	return out[:n]
}

//go:noinline
func selectMatches(out *[ChunkRows]uint16, rows Selection, matches []uint64, flip uint64) Selection {
	// Most chunks have whole words with no match, but which ones cannot be predicted.
	var busy uint64
	for i, word := range matches {
		busy |= uint64(OneIf(word != flip)) << (i % 64)
	}
	var n uint
	for ; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros64(busy)
		for word := matches[i] ^ flip; word != 0; word &= word - 1 {
			out[n%ChunkRows] = rows[64*i+bits.TrailingZeros64(word)]
			n++
		}
	}
	return out[:n]
}

// KeepFloats returns the rows whose float is from lo to hi inclusive, or else those whose is not.
func (s *Scanner) KeepFloats(l Located, lo, hi float64, outside bool) Selection {
	out, n, flip := s.Buffer(), 0, OneIf(outside)
	floats := l.Column.Floats[l.First:]
	for i, v := range l.At {
		out[n%ChunkRows] = l.Rows[i]
		n += OneIf(floats[v] >= lo)&OneIf(floats[v] <= hi) ^ flip
	}
	return out[:n]
}

// addCodes adds offset + code*stride to the signature of each row.
func addCodes(to *PerRow, l Located, offset, stride uint32) {
	switch codes := &l.Column.Codes; {
	case codes.U8 != nil:
		addCodesOf(to, codes.U8[l.First:], l.Rows, l.At, offset, stride)
	case codes.U16 != nil:
		addCodesOf(to, codes.U16[l.First:], l.Rows, l.At, offset, stride)
	case codes.U32 != nil:
		addCodesOf(to, codes.U32[l.First:], l.Rows, l.At, offset, stride)
	default:
		addCodesOf(to, codes.U64[l.First:], l.Rows, l.At, offset, stride)
	}
}

//go:noinline
func addCodesOf[T block.Uint](to *PerRow, codes []T, rows, at Selection, offset, stride uint32) {
	if rows.solid() && at.solid() {
		to := to[:len(rows)]
		for i, code := range codes[:len(to)] {
			to[i] += offset + uint32(code)*stride
		}
		return
	}
	for i, v := range at[:len(rows)] {
		to[rows[i]%ChunkRows] += offset + uint32(codes[v])*stride
	}
}

// IntsOf returns Base + code*Step for each row: the values of an Int or a Time
// column, or the scaled ones of a Float column that has codes.
func (s *Scanner) IntsOf(l Located) []int64 {
	out, c := s.Ints[:len(l.At)], l.Column
	step := int64(1)
	if c.Kind == block.Time {
		step = c.Step
	}
	switch codes := &c.Codes; {
	case hasVectors && step == 1 && len(out) >= widenTurn && l.At.solid() && codes.U64 == nil:
		widenByVectors(out, codes, l.First, c.Base)
	case hasWideVectors && step == 1 && len(out) >= widenTurn && codes.U32 != nil:
		Gather(s.picked[:], codes.U32[l.First:], l.At, 0)
		widenByVectors(out, &block.Uints{U32: s.picked[:]}, 0, c.Base)
	case codes.U8 != nil:
		widen(out, codes.U8[l.First:], l.At, c.Base, step)
	case codes.U16 != nil:
		widen(out, codes.U16[l.First:], l.At, c.Base, step)
	case codes.U32 != nil:
		widen(out, codes.U32[l.First:], l.At, c.Base, step)
	default:
		widen(out, codes.U64[l.First:], l.At, c.Base, step)
	}
	return out
}

// widenTurn is how many codes are widened together.
const widenTurn = 16

// widenByVectors sets out to base plus each of the codes from first on.
func widenByVectors(out []int64, codes *block.Uints, first int, base int64) {
	widenFrom := func(at, rounds int) {
		switch n := rounds * widenTurn; {
		case codes.U8 != nil:
			widen8(&out[at:][:n][0], &codes.U8[first+at:][:n][0], rounds, base)
		case codes.U16 != nil:
			widen16(&out[at:][:n][0], &codes.U16[first+at:][:n][0], rounds, base)
		default:
			widen32(&out[at:][:n][0], &codes.U32[first+at:][:n][0], rounds, base)
		}
	}
	widenFrom(0, len(out)/widenTurn)
	widenFrom(len(out)-widenTurn, 1) // The odd ones, and again some of those before them.
}

//go:noinline
func widen[T block.Uint](out []int64, codes []T, at Selection, base, step int64) {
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

// FloatsOf returns the nearest float64 to each row's number or time. The caller
// must not change them.
func (s *Scanner) FloatsOf(l Located) []float64 {
	out, c := s.floats[:len(l.At)], l.Column
	switch {
	case c.Floats != nil && l.At.solid():
		return c.Floats[l.First:][:len(out)]
	case c.Floats != nil:
		for i, v := range l.At {
			out[i] = c.Floats[l.First+int(v)]
		}
	case c.Kind == block.Float:
		quotients(out, s.IntsOf(l), c.Divisor)
	default:
		for i, n := range s.IntsOf(l)[:len(out)] {
			out[i] = float64(n)
		}
	}
	return out
}

func quotients(out []float64, digits []int64, divisor float64) {
	done := 0
	if rounds := len(digits) / 8; hasWideVectors && rounds > 0 {
		done = 8 * rounds
		divide(&out[:done][0], &digits[0], rounds, divisor)
	}
	for i := done; i < len(digits); i++ {
		out[i] = float64(digits[i]) / divisor
	}
}

// GroupsOf returns the group of each row, or nil if GroupOf is nil, which
// stands for a plan with only one group.
func (s *Scanner) GroupsOf(groupOf *PerRow, rows Selection) []uint32 {
	switch {
	case groupOf == nil:
		return nil
	case rows.solid():
		return groupOf[:len(rows)]
	}
	if len(rows) == len(s.grouped) && &rows[0] == &s.grouped[0] && groupOf == &s.GroupOf {
		return s.allGroups[:len(rows)]
	}
	return groupOf.Of(rows, s.groups[:])
}

// SetGrouped says that GroupOf is set for the chunk's selected rows, whose groups every aggregate will ask for.
func (s *Scanner) SetGrouped(rows Selection) {
	if !rows.solid() {
		s.grouped = rows
		s.GroupOf.Of(rows, s.allGroups[:])
	}
}

// GroupAt returns element i of what GroupsOf returned.
func GroupAt(groups []uint32, i int) uint32 {
	if groups == nil {
		return 0
	}
	return groups[i]
}

// SoleGroup returns the group of all that GroupsOf returned, if it is known to be one.
func (s *Scanner) SoleGroup(groups []uint32) (uint32, bool) {
	return GroupAt(groups, 0), groups == nil || s.OneGroup
}

// BestCode returns the greatest of the rows' codes if side is 1, or else the least.
func BestCode(l Located, side int) uint64 {
	flip := -uint64(OneIf(side != 1))
	switch codes := &l.Column.Codes; {
	case codes.U8 != nil:
		return greatest(codes.U8[l.First:], l.At, flip)
	case codes.U16 != nil:
		return greatest(codes.U16[l.First:], l.At, flip)
	case codes.U32 != nil:
		return greatest(codes.U32[l.First:], l.At, flip)
	default:
		return greatest(codes.U64[l.First:], l.At, flip)
	}
}

// greatest returns the code that is greatest with the bits in flip inverted.
//
//go:noinline
func greatest[T block.Uint](codes []T, at Selection, flip uint64) uint64 {
	var best uint64
	for _, v := range at {
		best = max(best, uint64(codes[v])^flip)
	}
	return best ^ flip
}

// CountFew adds each of groups, which must be below 64, to counts. Rows take turns
// among four tallies, so that a common group's additions do not wait for each other.
//
//go:noinline
func CountFew(counts []uint64, groups []uint32) {
	const comparedGroups = 16 // Up to so many, one pass of vectors for each is quicker.
	if rounds := len(groups) / 64; hasWideVectors && len(counts) <= comparedGroups && rounds > 0 {
		var narrowed [ChunkRows]uint8
		narrow(&narrowed[:64*rounds][0], &groups[0], 4*rounds)
		for g := range counts {
			counts[g] += uint64(countByte(&narrowed[0], rounds, uint8(g)))
		}
		for _, g := range groups[64*rounds:] {
			counts[g]++
		}
		return
	}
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

// CodesOf returns each row's place in a column's strings.
func (s *Scanner) CodesOf(l Located) []int64 {
	if !l.Column.Direct {
		return s.IntsOf(l)
	}
	for i, at := range l.At {
		s.Ints[i%ChunkRows] = int64(l.First + int(at))
	}
	return s.Ints[:len(l.At)]
}

// NarrowCodes is CodesOf in 32 bits. The caller must not change them.
func (s *Scanner) NarrowCodes(l Located) []uint32 {
	out := s.codes[:len(l.At)]
	switch codes := &l.Column.Codes; {
	case l.Column.Direct:
		for i, at := range l.At {
			out[i] = uint32(l.First + int(at))
		}
	case codes.U8 != nil:
		pick(out, codes.U8[l.First:], l.At)
	case codes.U16 != nil:
		pick(out, codes.U16[l.First:], l.At)
	case l.At.solid():
		return codes.U32[l.First:][:len(out)]
	default:
		Gather(out, codes.U32[l.First:], l.At, 0)
	}
	return out
}

//go:noinline
func pick[T block.Uint](out []uint32, codes []T, at Selection) {
	for i, v := range at[:len(out)] {
		out[i] = uint32(codes[v])
	}
}

// Package exact has aggregates that lose nothing: sums, sets of ids, and bags of
// numbers that can be asked for any rank. Their results depend only on which
// numbers went in, never on their order, their encoding or how partial states
// were merged.
package exact

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/prefetch"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// fractionBits is the precision of sum.fraction. It holds every float64 of at
// least 2^-11 in size.
const fractionBits = 63

// maxPlainDivisor is the largest by which no integer but zero gets too small to split exactly.
const maxPlainDivisor = 1 << (fractionBits - 52)

// sum is whole + fraction/2^63 + the wide accumulator, if it has one. Each
// addend puts less than 2^63 into either part, so neither can overflow.
type sum struct {
	wholePart
	rest
}

// wholePart is all that a sum of integers needs.
type wholePart struct {
	whole int128
	count uint64
}

type rest struct {
	fraction int128
	wide     uint32 // one more than an index into Sums.wides, or zero
	// rounded is set once an addend is not a whole number within int64.
	rounded bool
}

// Sums is one exact sum for each of a number of groups. The zero value has none.
type Sums struct {
	sums []wholePart
	// rests is lengthened only when a float comes, which halves the memory that
	// a million sums of integers take.
	rests []rest
	wides []*wide
}

func (s *Sums) at(g uint32) sum {
	if int(g) < len(s.rests) {
		return sum{s.sums[g], s.rests[g]}
	}
	return sum{wholePart: s.sums[g]}
}

func (s *Sums) allRests() []rest {
	s.rests = lengthen(s.rests, len(s.sums))
	return s.rests
}

func lengthen[T any](s []T, n int) []T {
	if n > cap(s) {
		s = grow.By(s, max(n-len(s), len(s))) // append would grow by only a quarter.
	}
	if n > len(s) {
		s = append(s, make([]T, n-len(s))...)
	}
	return s
}

// Grow adds empty sums until there are n.
func (s *Sums) Grow(n int) { s.sums = lengthen(s.sums, n) }

// Reset drops all groups and keeps their memory.
func (s *Sums) Reset() { s.sums, s.rests, s.wides = s.sums[:0], s.rests[:0], nil }

// Size is the memory in use, in bytes.
func (s *Sums) Size() int {
	return len(s.sums)*int(unsafe.Sizeof(wholePart{})) + len(s.rests)*int(unsafe.Sizeof(rest{})) +
		len(s.wides)*int(unsafe.Sizeof(wide{}))
}

// Prefetch has the sums of some groups fetched from memory together.
func (s *Sums) Prefetch(groups []uint32) {
	prefetch.Each(s.sums, groups)
	prefetch.Each(s.rests, groups)
}

// AddInt adds v to group g.
func (s *Sums) AddInt(g uint32, v int64) {
	a := &s.sums[g]
	a.whole.add(v)
	a.count++
}

// AddIntTimes is AddInt so many times, which are fewer than 2^63.
func (s *Sums) AddIntTimes(g uint32, v int64, times uint64) {
	hi, lo := bits.Mul64(uint64(v), times)
	a := &s.sums[g]
	a.whole.add128(int128{lo, hi - times&uint64(v>>63)})
	a.count += times
}

// AddFloat adds x, which must be finite, to group g.
func (s *Sums) AddFloat(g uint32, x float64) {
	if x == math.MinInt64 {
		s.AddInt(g, math.MinInt64)
		return
	}
	a, b := &s.sums[g], &s.allRests()[g]
	a.count++
	if w, f, ok := split(x); ok {
		a.whole.add(w)
		b.fraction.add(f)
		b.rounded = b.rounded || f != 0
		return
	}
	b.rounded = b.rounded || !value.Float(x).IsLongInteger()
	s.wideOf(b).addFloat(x)
}

// AddDouble is AddFloat, except that the group is no longer Whole whatever x is.
func (s *Sums) AddDouble(g uint32, x float64) {
	s.AddFloat(g, x)
	s.allRests()[g].rounded = true
}

// split returns x as w + f/2^63, if that is exact.
func split(x float64) (w, f int64, ok bool) {
	w = int64(x)
	r := (x - float64(w)) * (1 << fractionBits)
	f = int64(r)
	return w, f, float64(f) == r && math.Abs(x) < 1<<63
}

// AddInts adds values[i] to groups[i], or to group 0 if groups is nil.
func (s *Sums) AddInts(groups []uint32, values []int64) {
	if groups == nil {
		s.AddIntsTo(0, values)
		return
	}
	sums := s.sums
	prefetch.Each(sums, groups)
	for i, g := range groups[:len(values)] {
		a := &sums[g]
		a.whole.add(values[i])
		a.count++
	}
}

// AddIntsTo adds values to group g.
func (s *Sums) AddIntsTo(g uint32, values []int64) {
	total := s.sums[g].whole
	for _, v := range values {
		total = total.plus(v)
	}
	s.sums[g].whole = total
	s.sums[g].count += uint64(len(values))
}

// AddFloats adds values[i] to groups[i], or to group 0 if groups is nil.
func (s *Sums) AddFloats(groups []uint32, values []float64) {
	sums, rests, g := s.sums, s.allRests(), uint32(0)
	for i, x := range values {
		if groups != nil {
			g = groups[i]
		}
		w, f, ok := split(x)
		if !ok {
			s.AddFloat(g, x)
			continue
		}
		a, b := &sums[g], &rests[g]
		a.whole.add(w)
		b.fraction.add(f)
		a.count++
		if !b.rounded {
			b.rounded = f != 0
		}
	}
}

// AddDecimals is AddFloats of float64(digits[i]) / divisor, where no digits are
// above 2^53 in size.
func (s *Sums) AddDecimals(groups []uint32, digits []int64, divisor float64) {
	if divisor > maxPlainDivisor {
		var batch [256]float64
		for len(digits) > 0 {
			values := batch[:min(len(batch), len(digits))]
			for i := range values {
				values[i] = float64(digits[i]) / divisor
			}
			s.AddFloats(groups, values)
			digits, groups = digits[len(values):], groups[min(len(values), len(groups)):]
		}
		return
	}
	sums, rests, g := s.sums, s.allRests()[:len(s.sums)], uint32(0)
	s.Prefetch(groups)
	for i, n := range digits {
		if i < len(groups) {
			g = groups[i]
		}
		x := float64(n) / divisor
		w := int64(x)
		f := int64((x - float64(w)) * (1 << fractionBits))
		a, b := &sums[g], &rests[g]
		a.whole.add(w)
		b.fraction.add(f)
		a.count++
		if !b.rounded && f != 0 {
			b.rounded = true
		}
	}
}

// AddDecimalsTo is AddDecimals for one group, whose sum can stay in registers.
func (s *Sums) AddDecimalsTo(g uint32, digits []int64, divisor float64) {
	if divisor > maxPlainDivisor {
		for _, n := range digits {
			s.AddFloat(g, float64(n)/divisor)
		}
		return
	}
	a, b := &s.sums[g], &s.allRests()[g]
	whole, fraction, some := a.whole, b.fraction, int64(0)
	for _, n := range digits {
		x := float64(n) / divisor
		w := int64(x)
		f := int64((x - float64(w)) * (1 << fractionBits))
		whole, fraction, some = whole.plus(w), fraction.plus(f), some|f
	}
	a.whole, a.count = whole, a.count+uint64(len(digits))
	b.fraction, b.rounded = fraction, b.rounded || some != 0
}

func (s *Sums) wideOf(a *rest) *wide {
	if a.wide == 0 {
		s.wides = append(s.wides, new(wide))
		a.wide = uint32(len(s.wides))
	}
	return s.wides[a.wide-1]
}

// Count is how many numbers went into group g.
func (s *Sums) Count(g uint32) uint64 { return s.sums[g].count }

// Whole reports whether all of group g's addends were integers: within int64, or such as value.IsLongInteger.
func (s *Sums) Whole(g uint32) bool { return int(g) >= len(s.rests) || !s.rests[g].rounded }

// Int returns the sum of a Whole group: as large, unless that is nil, and otherwise as small.
func (s *Sums) Int(g uint32) (small int64, large *big.Int) {
	if s.at(g).wide != 0 {
		return 0, s.Rat(g).Num()
	}
	w := s.sums[g].whole
	if w.fitsInt64() {
		return int64(w.lo), nil
	}
	return 0, w.big()
}

// Float returns group g's sum rounded once, to nearest and ties to even. It is
// infinite if float64 cannot hold it.
func (s *Sums) Float(g uint32) float64 {
	if w := s.sums[g].whole; s.Whole(g) && w.fitsInt64() && s.at(g).wide == 0 {
		return float64(int64(w.lo))
	}
	a := s.at(g)
	if a.wide == 0 {
		return roundFixed(a.whole, a.fraction)
	}
	total := s.total(&a)
	return total.float()
}

// Rat returns group g's sum.
func (s *Sums) Rat(g uint32) *big.Rat {
	a, one := s.at(g), big.NewInt(1)
	if a.wide == 0 {
		whole := a.whole.big()
		return new(big.Rat).SetFrac(whole.Add(whole.Lsh(whole, fractionBits), a.fraction.big()), one.Lsh(one, fractionBits))
	}
	total := s.total(&a)
	return new(big.Rat).SetFrac(total.big(), one.Lsh(one, wideScale))
}

// Mean returns group g's sum divided by Count, which must not be zero. It is
// finite even if the sum is not.
//
// Dividing the rounded sum can miss by more than a unit in the last place, and
// make the mean of three 0.1s greater than 0.1. So the quotient is corrected by
// what the two roundings lost.
func (s *Sums) Mean(g uint32) float64 {
	a := s.at(g)
	rounded, n := s.Float(g), float64(a.count)
	if math.IsInf(rounded, 0) {
		total, count := s.total(&a), new(big.Int).SetUint64(a.count)
		f, _ := new(big.Rat).SetFrac(total.big(), count.Lsh(count, wideScale)).Float64()
		return f
	}
	quotient := rounded / n
	return quotient + (math.FMA(-quotient, n, rounded)+s.excess(&a, rounded))/n
}

// excess returns the sum less x, rounded once.
func (s *Sums) excess(a *sum, x float64) float64 {
	if w, f, ok := split(-x); ok && a.wide == 0 {
		whole, fraction := a.whole, a.fraction
		whole.add(w)
		fraction.add(f)
		return roundFixed(whole, fraction)
	}
	total := s.total(a)
	total.addFloat(-x)
	return total.float()
}

// total returns all parts of a sum added up.
func (s *Sums) total(a *sum) (w wide) {
	if a.wide != 0 {
		w = *s.wides[a.wide-1]
	}
	w.addInt128(a.whole, wideScale)
	w.addInt128(a.fraction, wideScale-fractionBits)
	return w
}

// roundFixed rounds whole + fraction/2^63 to the nearest float64.
func roundFixed(whole, fraction int128) float64 {
	// Carry, leaving whole + low/2^64 as one 192-bit two's complement number.
	whole.add128(int128{fraction.lo>>63 | fraction.hi<<1, uint64(int64(fraction.hi) >> 63)})
	hi, mid, low := whole.hi, whole.lo, fraction.lo<<1
	sign := 1.0
	if int64(hi) < 0 {
		var borrow uint64
		low, borrow = bits.Sub64(0, low, 0)
		mid, borrow = bits.Sub64(0, mid, borrow)
		hi, _ = bits.Sub64(0, hi, borrow)
		sign = -1
	}
	return sign * round(hi, mid, low, 64)
}

// round returns the float64 nearest to (hi + mid/2^64 + low/2^128) * 2^exp, which
// must be a multiple of the smallest. Unless hi is zero, it matters only whether low is.
func round(hi, mid, low uint64, exp int) float64 {
	if hi|mid|low == 0 {
		return 0
	}
	for hi == 0 {
		hi, mid, low, exp = mid, low, 0, exp-64
	}
	// Keep the top 64 bits and let the last stand for all below it. The
	// conversion then rounds as if it saw them all.
	shift := bits.LeadingZeros64(hi)
	top := hi<<shift | mid>>(64-shift)
	if mid<<shift|low != 0 {
		top |= 1
	}
	return math.Ldexp(float64(top), exp-shift)
}

// The parts that an encoded sum has, besides its count and whole part.
const (
	hasFraction = 1 << iota
	hasWide
	hasLargeWhole
	partBits = iota
)

// Append encodes group g.
func (s *Sums) Append(dst []byte, g uint32) []byte {
	a := s.at(g)
	head := a.count << partBits
	if a.rounded {
		head |= hasFraction
	}
	if a.wide != 0 {
		head |= hasWide
	}
	if a.whole.fitsInt64() {
		dst = wire.AppendVarint(wire.AppendUvarint(dst, head), int64(a.whole.lo))
	} else {
		dst = a.whole.append(wire.AppendUvarint(dst, head|hasLargeWhole))
	}
	if a.rounded {
		dst = a.fraction.append(dst)
	}
	if a.wide != 0 {
		dst = s.wides[a.wide-1].append(dst)
	}
	return dst
}

// Merge adds a sum that Append wrote to group g.
func (s *Sums) Merge(g uint32, r *wire.Reader) {
	a := &s.sums[g]
	head := r.Uvarint()
	a.count += head >> partBits
	if head&hasLargeWhole == 0 {
		a.whole.add(r.Varint())
	} else {
		a.whole.add128(readInt128(r))
	}
	if head&hasFraction != 0 {
		b := &s.allRests()[g]
		b.rounded = true
		b.fraction.add128(readInt128(r))
	}
	if head&hasWide != 0 {
		s.wideOf(&s.allRests()[g]).merge(r)
	}
}

// AddSums adds group from[i] of other to groups[i].
func (s *Sums) AddSums(groups []uint32, other *Sums, from []uint32) {
	for i, g := range groups {
		a, more := &s.sums[g], &other.sums[from[i]]
		a.count += more.count
		a.whole.add128(more.whole)
	}
	if len(other.rests) == 0 {
		return
	}
	rests := s.allRests()
	for i, g := range groups {
		if int(from[i]) >= len(other.rests) {
			continue
		}
		b, more := &rests[g], &other.rests[from[i]]
		b.rounded = b.rounded || more.rounded
		b.fraction.add128(more.fraction)
		if more.wide != 0 {
			copied := *other.wides[more.wide-1] // Encoding changes it.
			s.wideOf(b).merge(wire.NewReader(copied.append(nil)))
		}
	}
}

// MergeAll is Merge for each of the groups in turn. It decodes a batch before
// it adds any, so that the cache misses of many groups overlap.
func (s *Sums) MergeAll(groups []uint32, r *wire.Reader) {
	var batch [64]smallSum
	for len(groups) > 0 {
		n := readSmallSums(batch[:min(len(batch), len(groups))], r)
		sums := s.sums
		for i, g := range groups[:n] {
			a := &sums[g]
			a.count += batch[i].count
			a.whole.add(batch[i].whole)
		}
		groups = groups[n:]
		if n < len(batch) && len(groups) > 0 {
			s.Merge(groups[0], r)
			groups = groups[1:]
		}
	}
}

// smallSum is a sum of whole numbers that fits an int64.
type smallSum struct {
	count uint64
	whole int64
}

// readSmallSums reads into dst until it meets any other sum, and returns how many it read.
func readSmallSums(dst []smallSum, r *wire.Reader) (n int) {
	ahead := *r
	data, at := ahead.Rest(), 0
	for ; n < len(dst); n++ {
		head, headBytes := uvarint(data[at:])
		if headBytes <= 0 || head&(1<<partBits-1) != 0 {
			break
		}
		zigzag, wholeBytes := uvarint(data[at+headBytes:])
		if wholeBytes <= 0 {
			break
		}
		dst[n], at = smallSum{head >> partBits, int64(zigzag>>1) ^ -int64(zigzag&1)}, at+headBytes+wholeBytes
	}
	r.Raw(at)
	return n
}

// uvarint is binary.Uvarint, with no branch on the length up to four bytes.
func uvarint(b []byte) (v uint64, n int) {
	if len(b) >= 4 {
		w := binary.LittleEndian.Uint32(b)
		if ends := ^w & 0x80808080; ends != 0 {
			w &= ends ^ (ends - 1)
			return uint64(w&0x7f | w>>1&(0x7f<<7) | w>>2&(0x7f<<14) | w>>3&(0x7f<<21)), bits.TrailingZeros32(ends)/8 + 1
		}
	}
	return binary.Uvarint(b)
}

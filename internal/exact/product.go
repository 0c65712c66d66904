package exact

import (
	"math"
	"math/big"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// Factor is an int64 or a finite float64, as sign * mantissa * 2^exponent.
type Factor struct {
	sign     int64
	mantissa uint64
	exponent int
}

// IntFactor returns n as a Factor.
func IntFactor(n int64) Factor {
	if n < 0 {
		return Factor{-1, -uint64(n), 0}
	}
	return Factor{1, uint64(n), 0}
}

// FloatFactor returns the finite x as a Factor.
func FloatFactor(x float64) Factor {
	b := math.Float64bits(x)
	mantissa, biased := b&(1<<52-1), int(b>>52&0x7ff)
	if biased > 0 { // not subnormal
		mantissa |= 1 << 52
		biased--
	}
	return Factor{int64(b)>>63 | 1, mantissa, biased - wideScale}
}

// NumberFactor returns an int64 as a Factor, and any other number as its nearest float64.
func NumberFactor(v value.Value) Factor {
	if v.Kind() == value.KindInt {
		return IntFactor(v.Int())
	}
	return FloatFactor(v.Float())
}

// productDigits is how many digits a product of two mantissas can touch.
const productDigits = 5

// maxProductDigit bounds the place of any digit of a ProductSum, on either side of the point.
const maxProductDigit = 2*wideScale/digitBits + 2*productDigits

// ProductSum adds up products of two numbers exactly, as variances and
// correlations need. It is a long integer times a power of two, and holds only
// the digits that its addends have reached. The zero value is zero.
type ProductSum struct {
	// digits[i] counts units of 2^(digitBits*(low+i)). Digits are signed and have
	// room to spare, so carries can wait.
	digits    []int64
	low       int32
	uncarried int32
}

// Add adds a times b. It returns the bytes by which the sum has grown.
func (p *ProductSum) Add(a, b Factor) (grown int) {
	hi, lo := bits.Mul64(a.mantissa, b.mantissa)
	if hi|lo == 0 {
		return 0
	}
	exponent, sign := a.exponent+b.exponent, a.sign*b.sign
	place, shift := exponent>>5, uint(exponent&(digitBits-1))
	grown = p.reach(place, place+productDigits)
	top := hi >> (64 - shift)
	hi, lo = hi<<shift|lo>>(64-shift), lo<<shift
	d := p.digits[place-int(p.low):][:productDigits]
	d[0] += sign * int64(uint32(lo))
	d[1] += sign * int64(lo>>digitBits)
	d[2] += sign * int64(uint32(hi))
	d[3] += sign * int64(hi>>digitBits)
	d[4] += sign * int64(top)
	return grown + p.added()
}

// AddTimes is Add, repeated n times. A negative n takes the product away.
func (p *ProductSum) AddTimes(a, b Factor, n int64) (grown int) {
	times := IntFactor(n)
	hi, lo := bits.Mul64(a.mantissa, times.mantissa)
	sign := a.sign * times.sign
	return p.Add(Factor{sign, lo, a.exponent}, b) + p.Add(Factor{sign, hi, a.exponent + 64}, b)
}

// reach makes room for the digits at the places from first up to end.
func (p *ProductSum) reach(first, end int) (grown int) {
	if p.digits == nil {
		p.low = int32(first)
	}
	below, above := max(0, int(p.low)-first), max(0, end-int(p.low)-len(p.digits))
	if below+above == 0 {
		return 0
	}
	p.digits = slices.Concat(make([]int64, below), p.digits, make([]int64, above))
	p.low -= int32(below)
	return 8 * (below + above)
}

func (p *ProductSum) added() (grown int) {
	p.uncarried++
	if p.uncarried < carryEvery {
		return 0
	}
	return p.carry()
}

// carry brings every digit within int32.
func (p *ProductSum) carry() (grown int) {
	var carried int64
	for i, digit := range p.digits {
		digit += carried
		p.digits[i] = int64(int32(digit))
		carried = (digit - p.digits[i]) >> digitBits
	}
	p.uncarried = 0
	if carried == 0 {
		return 0
	}
	p.digits = append(p.digits, carried)
	return 8
}

// ProductSumSize is the memory of a ProductSum before it has grown.
const ProductSumSize = int(unsafe.Sizeof(ProductSum{}))

// Rat returns the sum.
func (p *ProductSum) Rat() *big.Rat {
	var n, digit big.Int
	for _, d := range slices.Backward(p.digits) {
		n.Add(n.Lsh(&n, digitBits), digit.SetInt64(d))
	}
	if p.low >= 0 {
		return new(big.Rat).SetInt(n.Lsh(&n, uint(p.low)*digitBits))
	}
	return new(big.Rat).SetFrac(&n, new(big.Int).Lsh(big.NewInt(1), uint(-p.low)*digitBits))
}

// Append encodes the sum.
func (p *ProductSum) Append(dst []byte) []byte {
	carried := ProductSum{digits: slices.Clone(p.digits), low: p.low}
	carried.carry()
	digits := carried.digits
	for len(digits) > 0 && digits[len(digits)-1] == 0 {
		digits = digits[:len(digits)-1]
	}
	dst = wire.AppendUvarint(wire.AppendVarint(dst, int64(p.low)), len(digits))
	for _, digit := range digits {
		dst = wire.AppendVarint(dst, digit)
	}
	return dst
}

// Merge adds a sum that Append wrote. It returns the bytes by which this one has grown.
func (p *ProductSum) Merge(r *wire.Reader) (grown int) {
	low, n := r.Varint(), r.Count(1)
	if low < -maxProductDigit || low > maxProductDigit || int(low)+n > maxProductDigit {
		r.Fail()
		return 0
	}
	if n == 0 {
		return 0
	}
	grown = p.reach(int(low), int(low)+n)
	digits := p.digits[int32(low)-p.low:]
	for i := range n {
		digits[i] += int64(int32(r.Varint()))
	}
	return grown + p.added()
}

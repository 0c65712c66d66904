package numeric

import (
	"cmp"
	"encoding/binary"
	"math/bits"
)

type uint128 struct{ hi, lo uint64 }

// wordDigits is the exponent of the largest power of ten in a uint64.
const wordDigits = 19

// powers has every power of ten that fits.
var powers = func() (p [39]uint128) {
	p[0].lo = 1
	for i := 1; i < len(p); i++ {
		p[i], _ = p[i-1].mul(uint128{lo: 10})
	}
	return p
}()

func (a uint128) less(b uint128) bool { return a.hi < b.hi || a.hi == b.hi && a.lo < b.lo }

func (a uint128) cmp(b uint128) int {
	if a.hi != b.hi {
		return cmp.Compare(a.hi, b.hi)
	}
	return cmp.Compare(a.lo, b.lo)
}

func (a uint128) add(b uint128) (sum uint128, fits bool) {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	hi, carry := bits.Add64(a.hi, b.hi, carry)
	return uint128{hi, lo}, carry == 0
}

func (a uint128) sub(b uint128) uint128 {
	lo, borrow := bits.Sub64(a.lo, b.lo, 0)
	return uint128{a.hi - b.hi - borrow, lo}
}

func (a uint128) mul(b uint128) (product uint128, fits bool) {
	if b.hi != 0 {
		a, b = b, a
	}
	hi, lo := bits.Mul64(a.lo, b.lo)
	over, upper := bits.Mul64(a.hi, b.lo)
	hi, carry := bits.Add64(hi, upper, 0)
	return uint128{hi, lo}, b.hi|over|carry == 0
}

// shift multiplies by 10^n. Nothing fits if n is negative.
func (a uint128) shift(n int) (product uint128, fits bool) {
	if n == 0 || uint(n) >= uint(len(powers)) {
		return a, n == 0
	}
	return a.mul(powers[n])
}

func (a uint128) quoRem(b uint64) (q uint128, r uint64) {
	r = a.hi
	if r >= b {
		q.hi, r = r/b, r%b
	}
	q.lo, r = bits.Div64(r, a.lo, b)
	return q, r
}

// cut drops the last n digits, and reports whether they were all zero.
func (a uint128) cut(n int) (q uint128, exact bool) {
	exact = true
	for ; n > 0 && a != (uint128{}); n -= wordDigits {
		var r uint64
		a, r = a.quoRem(powers[min(n, wordDigits)].lo)
		exact = exact && r == 0
	}
	return a, exact
}

// digits is 0 for zero.
func (a uint128) digits() int {
	length := bits.Len64(a.lo)
	if a.hi != 0 {
		length = 64 + bits.Len64(a.hi)
	}
	n := length * 1233 >> 12 // log10(2) is about 1233 / 4096
	if a.less(powers[n]) {
		return n
	}
	return n + 1
}

func (a uint128) bytes() (b [16]byte) {
	binary.BigEndian.PutUint64(b[:], a.hi)
	binary.BigEndian.PutUint64(b[8:], a.lo)
	return b
}

func fromBytes(b [16]byte) uint128 {
	return uint128{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

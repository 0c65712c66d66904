// Package numeric is PostgreSQL's numeric: decimal arithmetic whose results have the same
// digits, and the same number of places, as there. It has no NaN and no infinity.
//
// It sets no limit on the size of a result. A caller that chains operations checks InRange after each.
package numeric

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
)

// Decimal is an integer, its coefficient, divided by ten to the power of its scale. So 1.5 and
// 1.50 are equal but not the same. It is immutable, and its zero value is 0.
type Decimal struct {
	// The coefficient's magnitude is in small if it fits, and only otherwise in large.
	small    uint128
	large    *big.Int
	scale    int32 // never negative
	negative bool  // never set for zero
}

// The limits of InRange. They bound the work of one operation, and give every number a finite float64.
const (
	MaxScale       = 2000
	MaxWholeDigits = 309
)

// New returns coefficient / 10^scale.
func New(coefficient int64, scale int) Decimal {
	magnitude := uint64(coefficient)
	if coefficient < 0 {
		magnitude = -magnitude
	}
	return Decimal{small: uint128{lo: magnitude}, scale: int32(scale), negative: coefficient < 0}
}

// FromWords is the inverse of Words.
func FromWords(hi, lo uint64, negative bool, scale int) Decimal {
	return Decimal{small: uint128{hi, lo}, scale: int32(scale), negative: negative && hi|lo != 0}
}

// FromBig is New for a coefficient of any size.
func FromBig(coefficient *big.Int, scale int) Decimal {
	negative := coefficient.Sign() < 0
	if coefficient.BitLen() > 128 {
		return Decimal{large: new(big.Int).Abs(coefficient), scale: int32(scale), negative: negative}
	}
	var b [16]byte
	coefficient.FillBytes(b[:])
	return Decimal{small: fromBytes(b), scale: int32(scale), negative: negative}
}

// FromRat returns r rounded to a scale.
func FromRat(r *big.Rat, scale int) Decimal {
	return FromBig(quoRounded(shifted(r.Num(), scale), r.Denom()), scale)
}

// Scale is the number of digits after the point.
func (d Decimal) Scale() int { return int(d.scale) }

// Words returns the magnitude of the coefficient, if 128 bits hold it.
func (d Decimal) Words() (hi, lo uint64, fits bool) { return d.small.hi, d.small.lo, d.large == nil }

// Coefficient returns d times 10^Scale, newly allocated.
func (d Decimal) Coefficient() *big.Int {
	n := new(big.Int)
	if d.large != nil {
		n.Set(d.large)
	} else {
		b := d.small.bytes()
		n.SetBytes(b[:])
	}
	if d.negative {
		n.Neg(n)
	}
	return n
}

// Rat returns d, newly allocated.
func (d Decimal) Rat() *big.Rat { return new(big.Rat).SetFrac(d.Coefficient(), bigPower(d.Scale())) }

// Sign returns -1, 0 or 1.
func (d Decimal) Sign() int {
	switch {
	case d.negative:
		return -1
	case d.large == nil && d.small == uint128{}:
		return 0
	}
	return 1
}

// Int64 returns d, if it is whole and fits.
func (d Decimal) Int64() (n int64, ok bool) {
	if d.large != nil {
		whole, rest := new(big.Int).QuoRem(d.Coefficient(), bigPower(d.Scale()), new(big.Int))
		return whole.Int64(), rest.Sign() == 0 && whole.IsInt64()
	}
	if d.small.lo != 0 && bits.TrailingZeros64(d.small.lo) < d.Scale() {
		return 0, false // A multiple of 10^scale is one of 2^scale, which spares most numbers the division.
	}
	whole, exact := d.small.cut(d.Scale())
	if d.negative {
		return -int64(whole.lo), exact && whole.hi == 0 && whole.lo <= 1<<63
	}
	return int64(whole.lo), exact && whole.hi == 0 && whole.lo < 1<<63
}

// InRange reports whether d has at most MaxScale places, and is no larger than a float64 can be.
func (d Decimal) InRange() bool { return d.scale <= MaxScale && (d.large == nil || d.isFinite()) }

func (d Decimal) isFinite() bool {
	return d.exponent() < MaxWholeDigits-1 || !math.IsInf(d.Float64(), 0)
}

// digits counts those of the coefficient.
func (d Decimal) digits() int {
	if d.large == nil {
		return d.small.digits()
	}
	n := int(float64(d.large.BitLen()) * (math.Ln2 / math.Ln10))
	if d.large.Cmp(bigPower(n)) < 0 {
		return n
	}
	return n + 1
}

// exponent is the power of ten of the first digit.
func (d Decimal) exponent() int { return d.digits() - 1 - d.Scale() }

// Cmp compares by value.
func (d Decimal) Cmp(e Decimal) int {
	if d.negative != e.negative {
		return cmp.Compare(d.Sign(), e.Sign())
	}
	a, b, fit := aligned(d, e)
	switch {
	case !fit:
		x, y := alignedBig(d, e)
		return x.Cmp(y)
	case d.negative:
		return b.cmp(a)
	}
	return a.cmp(b)
}

// aligned returns the magnitudes of both coefficients at the greater scale.
func aligned(d, e Decimal) (a, b uint128, fit bool) {
	a, b, fit = d.small, e.small, true
	if d.scale < e.scale {
		a, fit = a.shift(int(e.scale - d.scale))
	} else if d.scale > e.scale {
		b, fit = b.shift(int(d.scale - e.scale))
	}
	return a, b, fit && d.large == nil && e.large == nil
}

// alignedBig is aligned for any size, and keeps the signs.
func alignedBig(d, e Decimal) (a, b *big.Int) {
	scale := max(d.Scale(), e.Scale())
	return shifted(d.Coefficient(), scale-d.Scale()), shifted(e.Coefficient(), scale-e.Scale())
}

var bigPowers = func() (p [128]*big.Int) {
	p[0] = big.NewInt(1)
	for i := 1; i < len(p); i++ {
		p[i] = new(big.Int).Mul(p[i-1], big.NewInt(10))
	}
	return p
}()

// bigPower returns 10^n, which must not be changed.
func bigPower(n int) *big.Int {
	if n < len(bigPowers) {
		return bigPowers[n]
	}
	return new(big.Int).Exp(bigPowers[1], big.NewInt(int64(n)), nil)
}

// shifted returns a times 10^n.
func shifted(a *big.Int, n int) *big.Int { return new(big.Int).Mul(a, bigPower(n)) }

// quoRounded rounds a half away from zero.
func quoRounded(a, b *big.Int) *big.Int {
	q, r := new(big.Int).QuoRem(a, b, new(big.Int))
	if r.Lsh(r, 1).CmpAbs(b) >= 0 {
		q.Add(q, big.NewInt(int64(a.Sign()*b.Sign())))
	}
	return q
}

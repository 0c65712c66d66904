package numeric

import (
	"math/big"
	"math/bits"
)

// A result that can't be exact gets the places for at least significantDigits, up to maxChosenScale.
const (
	significantDigits = 16
	maxChosenScale    = 1000
)

// scaleFor returns the scale of such a result, given an estimate of its power of ten and the greatest scale of its operands.
func scaleFor(exponent, operandScale int) int {
	return min(max(significantDigits-exponent, operandScale), maxChosenScale)
}

// Neg returns -d.
func (d Decimal) Neg() Decimal {
	d.negative = d.Sign() > 0
	return d
}

// Add returns d + e, with the greater of their scales.
func (d Decimal) Add(e Decimal) Decimal {
	scale := max(d.Scale(), e.Scale())
	a, b, fits := aligned(d, e)
	negative := d.negative
	switch {
	case d.negative == e.negative:
		sum, sumFits := a.add(b)
		a, fits = sum, fits && sumFits
	case a.less(b):
		a, negative = b.sub(a), e.negative
	default:
		a = a.sub(b)
	}
	if fits {
		return FromWords(a.hi, a.lo, negative, scale)
	}
	x, y := alignedBig(d, e)
	return FromBig(x.Add(x, y), scale)
}

// Sub returns d - e, with the greater of their scales.
func (d Decimal) Sub(e Decimal) Decimal { return d.Add(e.Neg()) }

// Mul returns d times e, with the sum of their scales.
func (d Decimal) Mul(e Decimal) Decimal {
	scale := d.Scale() + e.Scale()
	if p, fits := d.small.mul(e.small); fits && d.large == nil && e.large == nil {
		return FromWords(p.hi, p.lo, d.negative != e.negative, scale)
	}
	x := d.Coefficient()
	return FromBig(x.Mul(x, e.Coefficient()), scale)
}

// Quo returns d / e, rounded. e must not be zero.
func (d Decimal) Quo(e Decimal) Decimal {
	dWeight, dFirst := d.leading()
	eWeight, eFirst := e.leading()
	if dFirst <= eFirst {
		dWeight--
	}
	scale := scaleFor(groupDigits*(dWeight-eWeight), max(d.Scale(), e.Scale()))
	a, fits := d.small.shift(scale + e.Scale() - d.Scale())
	if !fits || d.large != nil || e.large != nil || e.small.hi != 0 {
		return FromBig(quoRounded(shifted(d.Coefficient(), scale+e.Scale()), shifted(e.Coefficient(), d.Scale())), scale)
	}
	q, r := a.quoRem(e.small.lo)
	if r >= e.small.lo-r {
		q, _ = q.add(uint128{lo: 1}) // The divisor is at least 2, so there is room.
	}
	return FromWords(q.hi, q.lo, d.negative != e.negative, scale)
}

// PostgreSQL keeps digits in groups of four, counted from the point, and estimates the size of a result from the first group.
const groupDigits = 4

// leading returns the first group that is not zero, and its power of 10000.
func (d Decimal) leading() (weight int, group uint64) {
	digits := d.digits()
	if digits == 0 {
		return 0, 0
	}
	weight = (digits - 1 - d.Scale()) >> 2 // which, unlike a division, rounds down
	after := d.Scale() + groupDigits*weight
	switch {
	case after <= 0:
		return weight, d.small.lo * powers[-after].lo
	case d.large != nil:
		return weight, new(big.Int).Quo(d.large, bigPower(after)).Uint64()
	case d.small.hi == 0:
		return weight, d.small.lo / powers[after].lo
	}
	first, _ := d.small.cut(after)
	return weight, first.lo
}

// Rem returns what is left of d after a division that truncates, with the greater of their scales. e must not be zero.
func (d Decimal) Rem(e Decimal) Decimal {
	scale := max(d.Scale(), e.Scale())
	if a, b, fit := aligned(d, e); fit && b.hi == 0 {
		_, r := a.quoRem(b.lo)
		return FromWords(0, r, d.negative, scale)
	}
	x, y := alignedBig(d, e)
	return FromBig(x.Rem(x, y), scale)
}

// Rounding is a direction in which to round.
type Rounding uint8

// The directions.
const (
	Nearest Rounding = iota // A half goes away from zero.
	TowardZero
	Down
	Up
)

// Round returns d with just so many places. If that is negative, it rounds to tens, hundreds and so on.
func (d Decimal) Round(places int, how Rounding) Decimal {
	if places >= d.Scale() {
		return d.timesPower(places-d.Scale(), places)
	}
	dropped := d.Scale() - places
	if how == Nearest {
		d = d.Add(New(int64(5*d.Sign()), 0).timesPower(dropped-1, d.Scale()))
	}
	kept, exact := d.cut(dropped)
	if !exact && (how == Down && d.negative || how == Up && !d.negative) {
		kept = kept.Add(New(int64(d.Sign()), 0))
	}
	return kept.timesPower(max(-places, 0), max(places, 0))
}

// timesPower multiplies the coefficient by 10^n, and gives it a new scale.
func (d Decimal) timesPower(n, scale int) Decimal {
	if a, fits := d.small.shift(n); fits && d.large == nil {
		return FromWords(a.hi, a.lo, d.negative, scale)
	}
	return FromBig(shifted(d.Coefficient(), n), scale)
}

// cut returns the coefficient without its last n digits, and reports whether those were all zero.
func (d Decimal) cut(n int) (kept Decimal, exact bool) {
	if d.large == nil {
		q, exact := d.small.cut(n)
		return FromWords(q.hi, q.lo, d.negative, 0), exact
	}
	q, r := new(big.Int).QuoRem(d.Coefficient(), bigPower(n), new(big.Int))
	return FromBig(q, 0), r.Sign() == 0
}

// Trim returns d with the least scale that holds it.
func (d Decimal) Trim() Decimal {
	for step := 16; step > 0; step /= 2 {
		for step <= min(d.Scale(), bits.TrailingZeros64(d.small.lo)) {
			shorter, exact := d.cut(step)
			if !exact {
				break
			}
			shorter.scale = d.scale - int32(step)
			d = shorter
		}
	}
	return d
}

package numeric

import (
	"math"
	"math/big"
)

// These functions choose the scale that PostgreSQL does, from the same estimates of their
// results' sizes. They then work with guardBits to spare, and round once.
const guardBits = 64

// log10E has just PostgreSQL's digits, which decide the scale where an estimate is nearly whole.
const log10E = 0.434294481903252

var one = New(1, 0)

// Sqrt returns the square root of d, unless d is negative.
func (d Decimal) Sqrt() (root Decimal, ok bool) {
	if d.negative {
		return Decimal{}, false
	}
	weight, _ := d.leading()
	return d.SqrtTo(scaleFor(groupDigits*weight/2+1, d.Scale())), true
}

// SqrtTo is Sqrt with a given scale. d must not be negative.
func (d Decimal) SqrtTo(scale int) Decimal {
	square := d.Round(2*(scale+1), TowardZero).Coefficient()
	return FromBig(square.Sqrt(square), scale+1).Round(scale, Nearest)
}

// Exp returns e to the power of d, unless that is far out of range.
func (d Decimal) Exp() (power Decimal, ok bool) {
	return exponential(d.Float64()*log10E, d.Scale(), d.float)
}

// exponential returns e to the power of x. size is about the result's logarithm to base ten.
func exponential(size float64, operandScale int, x func(precision uint) *big.Float) (power Decimal, ok bool) {
	return exponentialTo(size, scaleFor(int(max(min(size, MaxScale), -MaxScale)), operandScale), x)
}

func exponentialTo(size float64, scale int, x func(precision uint) *big.Float) (power Decimal, ok bool) {
	switch {
	case size > MaxWholeDigits:
		return Decimal{}, false
	case size < float64(-scale-2):
		return New(0, scale), true
	}
	return fromBigFloat(exp(x(precisionFor(int(size)+scale))), scale), true
}

// Ln returns the natural logarithm of d, if d is positive.
func (d Decimal) Ln() (log Decimal, ok bool) {
	if d.Sign() <= 0 {
		return Decimal{}, false
	}
	return d.lnTo(scaleFor(d.exponentOfLn(), d.Scale())), true
}

func (d Decimal) lnTo(scale int) Decimal {
	return fromBigFloat(ln(d.float(precisionFor(scale))), scale)
}

// Log returns the logarithm of d to a base, if there is one.
func (d Decimal) Log(base Decimal) (log Decimal, ok bool) {
	if d.Sign() <= 0 || base.Sign() <= 0 || base.Cmp(one) == 0 {
		return Decimal{}, false
	}
	scale := scaleFor(d.exponentOfLn()-base.exponentOfLn(), max(d.Scale(), base.Scale()))
	precision := precisionFor(scale - 2*min(base.exponentOfLn(), 0)) // A small divisor magnifies both errors.
	quotient := ln(d.float(precision))
	return fromBigFloat(quotient.Quo(quotient, ln(base.float(precision))), scale), true
}

// exponentOfLn estimates the power of ten of the logarithm of d, which is positive.
func (d Decimal) exponentOfLn() int {
	switch {
	case d.Cmp(one) == 0:
		return 0
	case d.Cmp(New(9, 1)) >= 0 && d.Cmp(New(11, 1)) <= 0:
		return d.Sub(one).exponent()
	}
	weight, _ := d.leading()
	twoGroups := d.Round(groupDigits*(1-weight), TowardZero)
	return int(math.Log10(math.Abs(roughLn(twoGroups.float(guardBits)))))
}

// Pow returns d to the power of e, if that is a real number and not far out of range.
// For a whole e, the scale is that of PostgreSQL 15. Later versions choose it as for any other.
func (d Decimal) Pow(e Decimal) (power Decimal, ok bool) {
	n, isWhole := e.Int64()
	isWhole = isWhole && n == int64(int32(n))
	switch {
	case d.negative:
		power, ok = d.Neg().Pow(e)
		if e.Rem(New(2, 0)).Sign() != 0 {
			power = power.Neg()
		}
		return power, ok && e.Rem(one).Sign() == 0
	case d.Sign() == 0 && e.Sign() != 0:
		if !isWhole {
			d = Decimal{}
		}
		return New(0, scaleFor(0, d.Scale())), !e.negative
	case isWhole && int(max(n, -n))*max(d.Trim().digits(), d.Trim().Scale()) <= 2*MaxScale:
		return d.exactPow(n), true // Only this settles a result that lies on a half.
	}
	const roughDigits = 8
	roughScale := max(roughDigits-d.exponentOfLn(), 0)
	size := d.lnTo(roughScale).Mul(e).Round(roughScale, Nearest).Float64() * log10E
	log := func(precision uint) *big.Float {
		precision += precisionFor(e.exponent())
		x := ln(d.float(precision))
		return x.Mul(x, e.float(precision))
	}
	if isWhole {
		return exponentialTo(size, scaleFor(0, d.Scale()), log)
	}
	return exponential(size, max(d.Scale(), e.Scale()), log)
}

func (d Decimal) exactPow(n int64) Decimal {
	base, times, scale := d.Trim(), max(n, -n), scaleFor(0, d.Scale())
	above, below := new(big.Int).Exp(base.Coefficient(), big.NewInt(times), nil), bigPower(base.Scale()*int(times))
	if n < 0 {
		above, below = below, above
	}
	return FromBig(quoRounded(shifted(above, scale), below), scale)
}

func precisionFor(digits int) uint { return uint(max(digits, 0))*10/3 + guardBits }

func newFloat(precision uint) *big.Float { return new(big.Float).SetPrec(precision) }

func (d Decimal) float(precision uint) *big.Float {
	return newFloat(precision).Quo(new(big.Float).SetInt(d.Coefficient()), new(big.Float).SetInt(bigPower(d.Scale())))
}

func fromBigFloat(x *big.Float, scale int) Decimal {
	digits, _ := x.Mul(x, new(big.Float).SetInt(bigPower(scale+1))).Int(nil)
	return FromBig(digits, scale+1).Round(scale, Nearest)
}

// exp halves x until its Taylor series is short, sums that in fixed point, and squares the sum as often.
func exp(x *big.Float) *big.Float {
	const smallBits = 8
	halvings := max(x.MantExp(nil)+smallBits, 0)
	point := x.Prec() + uint(halvings)
	small, _ := new(big.Float).SetMantExp(x, int(x.Prec())).Int(nil)
	sum := new(big.Int).Lsh(bigPowers[0], point)
	term := new(big.Int).Set(small)
	var product, divisor, rest big.Int
	for k := int64(2); term.BitLen() > 1; k++ {
		sum.Add(sum, term)
		term.QuoRem(product.Rsh(product.Mul(term, small), point), divisor.SetInt64(k), &rest)
	}
	power, spare := newFloat(point).SetInt(sum), newFloat(point)
	power.SetMantExp(power, -int(point))
	for range halvings {
		power, spare = spare.Mul(power, power), power
	}
	return power
}

func roughLn(x *big.Float) float64 {
	var mantissa big.Float
	exponent := x.MantExp(&mantissa)
	m, _ := mantissa.Float64()
	return math.Log(2*m) + float64(exponent-1)*math.Ln2
}

// ln improves on roughLn by Halley's method, which triples the number of right bits at each step.
func ln(x *big.Float) *big.Float {
	const roughBits = 40
	y := newFloat(x.Prec()).SetFloat64(roughLn(x))
	for right := uint(roughBits); right < x.Prec(); right *= 3 {
		power := exp(y)
		step := newFloat(x.Prec()).Sub(x, power)
		step.Quo(step, power.Add(power, x))
		y.Add(y, step.SetMantExp(step, 1))
	}
	return y
}

package value

import (
	"math"
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
)

// A computed number has a form beside its value, because PostgreSQL goes on from 5, from 5.00 and from
// the double precision 5 in different ways. All three are Ints here, so code that wants only the
// value need not know. These are the bits of Value.tag above the kind.
const (
	wholeDouble = 1 << 8 // an Int that is a double precision
	negative    = 1 << 9 // a Numeric's sign
	scaleShift  = 16     // the scale of a Numeric, or of an Int that is a numeric
)

// Double is Float for a result that must go on as a double precision even if it is whole.
func Double(f float64) Value {
	v := Float(f)
	if v.Kind() == KindInt {
		v.tag |= wholeDouble
	}
	return v
}

// Numeric returns d with its scale: an Int if it is whole and within int64, and NULL if it is not InRange.
func Numeric(d numeric.Decimal) Value {
	if !d.InRange() {
		return Null
	}
	tag := uint32(d.Scale()) << scaleShift
	if n, isInt := d.Int64(); isInt {
		return Value{tag: tag | uint32(KindInt), n: n}
	}
	tag |= uint32(KindNumeric)
	if d.Sign() < 0 {
		tag |= negative
	}
	if hi, lo, fits := d.Words(); fits && hi <= math.MaxUint32 {
		return Value{tag: tag, months: int32(hi), n: int64(lo)}
	}
	return Value{tag: tag, s: string(d.Coefficient().Bytes())}
}

// Decimal returns a number of any kind as a numeric. A Float has the fewest digits that read back the same.
func (v Value) Decimal() numeric.Decimal {
	switch kind := v.Kind(); {
	case kind == KindInt && v.Scale() == 0:
		return numeric.New(v.n, 0)
	case kind == KindInt:
		return numeric.New(v.n, 0).Round(v.Scale(), numeric.Nearest)
	case kind == KindFloat:
		return numeric.FromFloat(v.Float(), 0)
	case kind == KindBig:
		return numeric.FromBig(v.Big(), 0)
	case v.s == "":
		return numeric.FromWords(uint64(uint32(v.months)), uint64(v.n), v.tag&negative != 0, v.Scale())
	}
	d := numeric.FromBig(new(big.Int).SetBytes([]byte(v.s)), v.Scale())
	if v.tag&negative != 0 {
		return d.Neg()
	}
	return d
}

// Scale returns how many places a numeric has, and 0 for anything else.
func (v Value) Scale() int { return int(v.tag >> scaleShift) }

// IsDouble reports whether v is a double precision.
func (v Value) IsDouble() bool { return v.Kind() == KindFloat || v.tag&wholeDouble != 0 }

// IsInteger reports whether v is an integer of any size, and not a whole number of another form.
func (v Value) IsInteger() bool { return v.tag == uint32(KindInt) || v.tag == uint32(KindBig) }

// IsNumeric reports whether v is a number that is neither of those.
func (v Value) IsNumeric() bool { return v.Kind() == KindNumeric || v.Scale() > 0 }

// IsZero reports whether v is the number 0, in any form.
func (v Value) IsZero() bool { return v.Kind() == KindInt && v.n == 0 }

// AsStored returns a whole double precision as the integer that an event would hold, and anything else as it is.
func (v Value) AsStored() Value {
	v.tag &^= wholeDouble
	return v
}

// Canonical returns the one Value that stands for all the numbers that Order finds equal to v.
func (v Value) Canonical() Value {
	const longest = 0x1p128 // Below this, an integer that a Float can hold is still written in full.
	switch v.Kind() {
	case KindInt:
		return Int(v.n)
	case KindFloat:
		if size := math.Abs(v.Float()); size >= 0x1p63 && size < longest {
			return Big(v.Rat().Num())
		}
	case KindBig:
		if f, accuracy := v.Big().Float64(); accuracy == big.Exact && math.Abs(f) >= longest {
			return Float(f)
		}
	case KindNumeric:
		d := v.Decimal().Trim()
		if d.Scale() == 0 {
			return Big(d.Coefficient()).Canonical()
		}
		if isWrittenAsFloat(d) {
			return Float(d.Float64())
		}
		return Numeric(d)
	}
	return v
}

// isWrittenAsFloat reports whether d, which is trimmed and not whole, is the Decimal of a Float.
func isWrittenAsFloat(d numeric.Decimal) bool {
	const always, never, normalScale = 1e15, 1e17, 300
	switch hi, lo, fits := d.Words(); {
	case !fits || hi != 0 || lo >= never:
		return false
	case lo < always && d.Scale() < normalScale:
		return true
	}
	return numeric.FromFloat(d.Float64(), 0).Cmp(d) == 0
}

// Package value defines the scalar that SQL computes with, how scalars
// compare and sort, and how they are written out.
package value

import (
	"math"
	"math/big"
	"strconv"
)

// Kind is a value's representation. Int, Float and Big are all numbers.
type Kind uint8

// The kinds. Their numbers appear in keys and encoded values, so they never change.
const (
	KindNull Kind = iota
	KindBool
	KindInt
	KindFloat
	KindBig
	KindString
	KindTime
	KindInterval
)

// Value is one scalar. The zero Value is NULL.
//
// The constructors keep values canonical: a whole number within int64 is
// always an Int, so 1 and 1.0, or 0 and -0, are the same Value, and a Float is
// always finite. Values can therefore be compared with == and used as map keys.
// The one exception is a Big, which may equal a Float; Bigs arise only from sums.
type Value struct {
	kind   Kind
	months int32  // Interval
	n      int64  // Bool, Int, Float bits, Time and Interval nanoseconds
	s      string // String; Big in decimal; an Interval's days in decimal, unless they are n / Day
}

// Null is SQL's NULL.
var Null Value

// Bool returns b as a value.
func Bool(b bool) Value {
	if b {
		return Value{kind: KindBool, n: 1}
	}
	return Value{kind: KindBool}
}

// Int returns n as a value.
func Int(n int64) Value { return Value{kind: KindInt, n: n} }

// Float returns the number f: an Int if it is whole and within int64, and NULL
// if it is not finite.
func Float(f float64) Value {
	if f >= -0x1p63 && f < 0x1p63 {
		if n := int64(f); float64(n) == f {
			return Int(n)
		}
	} else if f-f != 0 {
		return Null
	}
	return Value{kind: KindFloat, n: int64(math.Float64bits(f))}
}

// Big returns the integer n: an Int if it is within int64.
func Big(n *big.Int) Value {
	if n.IsInt64() {
		return Int(n.Int64())
	}
	return Value{kind: KindBig, s: n.String()}
}

// String returns s as a value.
func String(s string) Value { return Value{kind: KindString, s: s} }

// Time returns the instant that lies nanos after the Unix epoch.
func Time(nanos int64) Value { return Value{kind: KindTime, n: nanos} }

// Interval returns a span of calendar months plus nanoseconds, of which every
// 24 hours are written as a day.
func Interval(months int32, nanos int64) Value {
	return Value{kind: KindInterval, months: months, n: nanos}
}

// WithDays returns the Interval v with just so many days of it written as days,
// and the rest as hours. Arithmetic is in UTC, where '36 hours' is as long as
// '1 day 12 hours', but PostgreSQL writes them differently and extracts
// different parts from them. If the hours would overflow, days is ignored.
func (v Value) WithDays(days int64) Value {
	const most = math.MaxInt64/Day - 1
	v.s = ""
	extra := v.n/Day - days
	if extra != 0 && max(days, -days, extra, -extra) <= most && days != math.MinInt64 {
		v.s = strconv.FormatInt(days, 10)
	}
	return v
}

// Days returns how much of an Interval's Nanos is written as days.
func (v Value) Days() int64 {
	if v.s == "" {
		return v.n / Day
	}
	days, _ := strconv.ParseInt(v.s, 10, 64)
	return days
}

// Clock returns how much of an Interval's Nanos is written as hours, minutes and seconds.
func (v Value) Clock() int64 { return v.n - v.Days()*Day }

// Kind returns v's representation.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// IsNumber reports whether v is an Int, a Float or a Big.
func (v Value) IsNumber() bool { return v.kind >= KindInt && v.kind <= KindBig }

// Bool reports whether v is the boolean true.
func (v Value) Bool() bool { return v.kind == KindBool && v.n != 0 }

// Int returns an Int's value.
func (v Value) Int() int64 { return v.n }

// Float returns the float64 nearest to a number of any kind.
func (v Value) Float() float64 {
	switch v.kind {
	case KindFloat:
		return math.Float64frombits(uint64(v.n))
	case KindBig:
		return v.bigFloat()
	}
	return float64(v.n)
}

func (v Value) bigFloat() float64 {
	f, _ := v.Big().Float64()
	return f
}

// Big returns an Int's or a Big's value, newly allocated.
func (v Value) Big() *big.Int {
	if v.kind != KindBig {
		return big.NewInt(v.n)
	}
	n, _ := new(big.Int).SetString(v.s, 10)
	return n
}

// Rat returns the exact value of a number of any kind, newly allocated.
func (v Value) Rat() *big.Rat {
	if v.kind == KindFloat {
		return new(big.Rat).SetFloat64(v.Float())
	}
	return new(big.Rat).SetInt(v.Big())
}

// Str returns a String's value.
func (v Value) Str() string { return v.s }

// Nanos returns a Time's nanoseconds since the Unix epoch, or the part of an
// Interval that is not months.
func (v Value) Nanos() int64 { return v.n }

// Months returns an Interval's months.
func (v Value) Months() int32 { return v.months }

// Size returns the bytes of memory that v holds, its own included.
func (v Value) Size() int { return 32 + len(v.s) }

// Type is a value's type as users see it. Types are declared in the order in
// which they sort.
type Type uint8

// The types. TypeAny is the type of NULL, and of an expression whose type
// depends on the event.
const (
	TypeAny Type = iota
	TypeBool
	TypeNumber
	TypeString
	TypeTime
	TypeInterval
)

var typeOfKind = [8]Type{TypeAny, TypeBool, TypeNumber, TypeNumber, TypeNumber, TypeString, TypeTime, TypeInterval}

// Type returns v's type.
func (v Value) Type() Type { return typeOfKind[v.kind&7] }

// String returns the type's name.
func (t Type) String() string {
	return [...]string{"mixed", "boolean", "number", "string", "time", "interval"}[t]
}

// ColumnName returns the type's name in an answer's columns, where intervals
// are strings.
func (t Type) ColumnName() string {
	if t == TypeInterval {
		t = TypeString
	}
	return t.String()
}

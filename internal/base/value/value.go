// Package value defines the scalar that SQL computes with, how scalars
// compare and sort, and how they are written out.
package value

import (
	"math"
	"math/big"
	"strconv"
)

// Kind is a value's representation. Int, Float, Big and Numeric are all numbers.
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
	KindNumeric
)

// Value is one scalar. The zero Value is NULL.
//
// A whole number within int64 is always an Int, so an event's 1 and 1.0, or 0 and -0, are the
// same Value, and a Float is always finite. Events' values can therefore be compared with == and
// used as map keys. Computed numbers can once they are Canonical.
//
// It has only four fields, the most that the compiler keeps in registers.
type Value struct {
	tag    uint32 // the Kind, and a number's form
	months int32  // Interval; with n, a Numeric's coefficient of up to 96 bits
	n      int64  // Bool, Int, Float bits, Time and Interval nanoseconds
	s      string // String; Big in decimal; a longer coefficient's bytes; an Interval's days in decimal, unless they are n / Day
}

// Null is SQL's NULL.
var Null Value

// Bool returns b as a value.
func Bool(b bool) Value {
	if b {
		return Value{tag: uint32(KindBool), n: 1}
	}
	return Value{tag: uint32(KindBool)}
}

// Int returns n as a value.
func Int(n int64) Value { return Value{tag: uint32(KindInt), n: n} }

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
	return Value{tag: uint32(KindFloat), n: int64(math.Float64bits(f))}
}

// Big returns the integer n: an Int if it is within int64.
func Big(n *big.Int) Value {
	if n.IsInt64() {
		return Int(n.Int64())
	}
	return Value{tag: uint32(KindBig), s: n.String()}
}

// String returns s as a value.
func String(s string) Value { return Value{tag: uint32(KindString), s: s} }

// Time returns the instant that lies nanos after the Unix epoch.
func Time(nanos int64) Value { return Value{tag: uint32(KindTime), n: nanos} }

// Interval returns a span of calendar months plus nanoseconds, of which every
// 24 hours are written as a day.
func Interval(months int32, nanos int64) Value {
	return Value{tag: uint32(KindInterval), months: months, n: nanos}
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
func (v Value) Kind() Kind { return Kind(v.tag) }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.Kind() == KindNull }

// IsNumber reports whether v is a number of any kind.
func (v Value) IsNumber() bool { return v.Type() == TypeNumber }

// Bool reports whether v is the boolean true.
func (v Value) Bool() bool { return v.Kind() == KindBool && v.n != 0 }

// Int returns an Int's value.
func (v Value) Int() int64 { return v.n }

// Float returns the float64 nearest to a number of any kind.
func (v Value) Float() float64 {
	switch v.Kind() {
	case KindFloat:
		return math.Float64frombits(uint64(v.n))
	case KindBig, KindNumeric:
		return v.nearestFloat()
	}
	return float64(v.n)
}

func (v Value) nearestFloat() float64 { return v.Decimal().Float64() }

// Big returns an Int's or a Big's value, newly allocated.
func (v Value) Big() *big.Int {
	if v.Kind() != KindBig {
		return big.NewInt(v.n)
	}
	n, _ := new(big.Int).SetString(v.s, 10)
	return n
}

// Rat returns the exact value of a number of any kind, newly allocated.
func (v Value) Rat() *big.Rat {
	switch v.Kind() {
	case KindFloat:
		return new(big.Rat).SetFloat64(v.Float())
	case KindNumeric:
		return v.Decimal().Rat()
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

var typeOfKind = [16]Type{TypeAny, TypeBool, TypeNumber, TypeNumber, TypeNumber, TypeString, TypeTime, TypeInterval, TypeNumber}

// Type returns v's type.
func (v Value) Type() Type { return typeOfKind[v.Kind()&15] }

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

package sql

import (
	"math"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// parseExactly reads a number with all of its digits and places, or gives NULL.
func parseExactly(text string) value.Value {
	text = strings.TrimSpace(text)
	d, ok := numeric.Parse(text)
	switch {
	case !ok:
		return value.Null
	case strings.ContainsAny(text, ".eE"):
		return value.Numeric(d)
	}
	return integerOf(d)
}

// numberLiteral makes the constant that text spells, or returns nil. One of 2^53 or more
// keeps its text as its Name, since an event with that text may hold something else: see besideField.
func (b *builder) numberLiteral(text string) *Expr {
	e := Expr{Op: OpConst, Type: tNumber, Value: parseExactly(text)}
	if e.Value.IsNull() {
		return nil
	}
	if strings.ContainsAny(text, ".eE") {
		e.Declared.Kind = Numeric
	}
	if e.Value.Kind() == value.KindBig || e.Declared.Kind == Numeric && math.Abs(e.Value.Float()) >= largestExact {
		e.Name = text
	}
	return b.intern(e)
}

// isShortestFloat reports whether text is f with an exponent and just enough digits, as programs write a large float.
func isShortestFloat(text string, f float64) bool {
	mantissa, _, hasExponent := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	return hasExponent && strings.HasPrefix(strconv.FormatFloat(f, 'e', -1, 64), mantissa+"e")
}

// meetsField reports whether e is a long literal, and other may be a field's value.
func (e *Expr) meetsField(other *Expr) bool {
	return e.isConst() && e.Name != "" && other.Type == tAny && other.Declared.Kind == Undeclared && !other.isConst()
}

// isKeptAsDigits reports whether an event would hold the number v as a string.
func isKeptAsDigits(v value.Value) bool {
	return v.Kind() == value.KindBig && value.Order(v, value.Float(v.Float())) != 0
}

// besideField returns what an event with the text of a long literal holds, if that is compared with a field.
func (b *builder) besideField(e, other *Expr) *Expr {
	switch {
	case !e.meetsField(other):
	case isKeptAsDigits(e.Value):
		return b.quoted(e.Value.String())
	case e.Value.Kind() == value.KindBig || isShortestFloat(e.Name, e.Value.Float()):
		return b.constant(value.Float(e.Value.Float()))
	case isKeptAsDigits(e.Value.Canonical()):
		return b.quoted(e.Value.String()) // 12345678901234567890.0 must not match its neighbours either.
	}
	return e
}

// refuseOrderOfDigits fails if < or > would have to pass over the very values that are like the literal e.
func (b *builder) refuseOrderOfDigits(e, other *Expr) {
	if e.meetsField(other) && isKeptAsDigits(e.Value) {
		b.fail("events keep an integer as long as %s as a string of digits: to compare by size, write %s::numeric",
			abbreviate(e.String()), abbreviate(other.String()))
	}
}

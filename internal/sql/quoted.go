package sql

import (
	"regexp"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

var jsonNumber = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?$`)

// ReadAs returns what a quoted literal is beside a value of type t, which is
// boolean or number. It is NULL if the literal does not read as that type.
func ReadAs(text string, t value.Type) value.Value {
	switch {
	case t == tNumber && len(text) <= MaxLiteralBytes && jsonNumber.MatchString(text):
		return ParseNumber(text)
	case t == tBool && len(text) <= len("false"):
		switch strings.ToLower(text) {
		case "t", "true":
			return value.Bool(true)
		case "f", "false":
			return value.Bool(false)
		}
	}
	return value.Null
}

// ReadableTypes returns e's type, and for a quoted literal every other that it reads as.
func ReadableTypes(e *Expr) TypeSet {
	types := TypesOf(e.Type)
	for _, t := range [...]value.Type{tBool, tNumber} {
		if e.Quoted && !ReadAs(e.Value.Str(), t).IsNull() {
			types |= TypesOf(t)
		}
	}
	return types
}

// IsAmbiguous reports whether e is a quoted literal that reads as more than a string.
func (e *Expr) IsAmbiguous() bool { return e.Quoted && ReadableTypes(e) != TypesOf(tString) }

// Readings holds what an OpByType comes to for an operand of each type. Only the
// operator and the constants of a reading are used, never its Args[0].
type Readings [tInterval + 1]*Expr

// For returns the plain comparison that e, an OpByType, is wherever its operand
// has type t or is NULL. It reads the same slots and raises the same warning.
func (e *Expr) For(t value.Type) *Expr {
	reading := *e.Readings[t]
	reading.Args = append([]*Expr{e.Args[0]}, reading.Args[1:]...)
	reading.Slots, reading.Warn, reading.Lenient = e.Slots, e.Warn, e.Lenient
	return &reading
}

// compareByType computes an OpByType, given its operand's value.
func (e *Expr) compareByType(operand value.Value, w *Warnings) value.Value {
	var raised Warnings
	var result value.Value
	if reading := e.Readings[operand.Type()]; reading.Op == OpIn {
		result = reading.in(operand, &raised)
	} else {
		result = reading.apply(operand, reading.Args[1].Value, value.Null, &raised, nil)
	}
	*w |= e.Warn.When(raised&^numberAsText != 0) | (raised & numberAsText).When(!e.Lenient)
	return result
}

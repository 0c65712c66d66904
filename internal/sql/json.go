package sql

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

func (e *Expr) IsJSON() bool { return e.Declared.Kind == JSON || e.Declared.Kind == JSONB }

// WithinLimit passes on a value that a function has built, unless it is too long.
func WithinLimit(v value.Value) (value.Value, Problem) {
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, PastLimit
	}
	return v, NoProblem
}

// CanonicalAt checks any text, and returns the canonical form of what some keys lead to.
func CanonicalAt(text string, keys []string) (value.Value, Problem) {
	if len(text) > jsontext.MaxBytes {
		return value.Null, PastLimit
	}
	if !jsontext.Valid(text) {
		return value.Null, UnsuitableValue
	}
	text = jsontext.Trim(text)
	for _, key := range keys {
		text = jsontext.Member(text, key)
		if text == "" {
			return value.Null, NoProblem
		}
	}
	canonical, ok := jsontext.Canonical(text)
	if !ok {
		return value.Null, PastLimit
	}
	return value.String(canonical), NoProblem
}

// ScalarToJSON writes a value of no declared type.
func ScalarToJSON(v value.Value) string {
	switch v.Type() {
	case tAny:
		return "null"
	case tBool:
		return v.String()
	case tNumber:
		return v.Decimal().String()
	case tTime:
		return GoTime(v).Format(`"2006-01-02T15:04:05.999999999-07:00"`)
	}
	return jsontext.Quote(v.String())
}

// FieldToJSON is ScalarToJSON for a field, in which an array is kept as its text.
func FieldToJSON(v value.Value) (value.Value, Problem) {
	if v.Kind() == value.KindString && strings.HasPrefix(v.Str(), "[") {
		array, trouble := CanonicalAt(v.Str(), nil)
		if trouble != UnsuitableValue {
			return array, trouble
		}
	}
	if len(v.Str()) > jsontext.MaxBytes {
		return value.Null, PastLimit
	}
	return WithinLimit(value.String(ScalarToJSON(v)))
}

func (e *Expr) IsStructured() bool { return e.IsJSON() || e.Declared.Kind == Array }

package sql

import (
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// Caveat is a way in which a result may differ from PostgreSQL's. Mostly that is
// because it depends on a column's type, which a field does not have. A query
// is refused if one applies to any of its values, and a delete if one could.
type Caveat struct {
	Name string
	// Applies reports whether the difference can arise for a value, which may be compared with another.
	Applies func(v, other value.Value) bool
	// Sentence has a %s for the expression.
	Sentence string
	// OnlyWarns is set where the result is right: by a rule of the contract, or as the same value written otherwise.
	OnlyWarns bool
}

// Refuses reports whether a warning at s is a reason to refuse the answer.
func Refuses(s WarningSite) bool { return caveatAt(s) != "" && !s.(*Expr).Fn.Caveat.OnlyWarns }

// caveatAt returns the sentence for a warning that a caveat raised, or "".
func caveatAt(s WarningSite) string {
	e, isExpr := s.(*Expr)
	if !isExpr || e.Fn == nil || e.Fn.Caveat == nil {
		return ""
	}
	return fmt.Sprintf(e.Fn.Caveat.Sentence, Abbreviate(e.Args[0].String()))
}

// An event's array is kept as its JSON text. An operator for arrays reads that as
// an array, but one that takes any type, such as = or ||, takes it for a string.
// The checks here warn when that has happened.

// HoldsArray reports whether v is the text of a JSON array.
func HoldsArray(v value.Value) bool {
	text := v.Str()
	return v.Kind() == value.KindString && strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") && jsontext.Valid(text)
}

// MayHoldArray reports whether e passes on a field's values, of which nothing is known.
func (e *Expr) MayHoldArray() bool {
	return e.Type == tAny && e.Declared.Kind == Undeclared && !e.IsConst()
}

const ArrayAsStringAdvice = "an array is kept as its JSON text, and was taken for that string. Cast the field to text[] or to jsonb"

// HasSpellings reports whether e is of a type whose equal values may be written differently.
func (e *Expr) HasSpellings() bool { return e.IsStructured() || e.Type == tInterval }

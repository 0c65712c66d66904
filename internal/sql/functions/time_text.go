package functions

import (
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// InstantAsText is the one spelling of an instant.
func InstantAsText(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// InstantText gives a string that holds a time that spelling, and leaves any other value as it is.
var InstantText = &sql.Function{Params: takes(tAny), Result: tAny, Eval: func(v, _, _ value.Value) value.Value {
	if t, isTime := sql.TimeInString(v.Str()); isTime && v.Kind() == value.KindString {
		return value.String(InstantAsText(t))
	}
	return v
}}

// TimeOrder compares a string with a literal that names an instant: as times if the string holds one, and otherwise as text.
// Beside a date with no time of day, the literal stands for day.
func TimeOrder(instant, day time.Time) *sql.Function {
	return &sql.Function{Params: takes(tString, tString, tString), Result: tNumber,
		Eval: func(v, literal, _ value.Value) value.Value {
			switch t, isTime := sql.TimeInString(v.Str()); {
			case isTime && len(v.Str()) == len(time.DateOnly):
				return value.Int(int64(t.Compare(day)))
			case isTime:
				return value.Int(int64(t.Compare(instant)))
			}
			return value.Int(int64(strings.Compare(v.Str(), literal.Str())))
		},
		Check: func(v, _, _ value.Value) sql.Warnings {
			return sql.TimesAsStrings.When(OtherTimeForm.Applies(v, value.Null))
		}}
}

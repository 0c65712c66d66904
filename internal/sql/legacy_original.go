package sql

import (
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// These are the casts and functions whose results have changed since
// DialectOriginal, as they were then. Stored deletes depend on them.
func init() {
	originalFunctions["to_string"] = writing(tAny, originalText)
	originalFunctions["concat"] = concatenating(originalText)
	originalFunctions["to_interval"] = converting(tInterval, nil, func(v value.Value) value.Value {
		return fromText(v, tInterval, func(s string) value.Value { return readInterval(s, DialectOriginal) })
	})
	exactFunctions["to_interval"] = converting(tInterval, nil, func(v value.Value) value.Value {
		return fromText(v, tInterval, func(s string) value.Value { return readInterval(s, DialectExact) })
	})
	for _, unit := range []string{"day", "hour"} {
		current := intervalParts[unit]
		originalFunctions["extract_interval_"+unit] = &function{params: current.params, result: current.result,
			eval: func(v, b, c value.Value) value.Value { return current.eval(withWholeDays(v), b, c) }}
	}
}

// withWholeDays has every 24 hours of an interval written as a day.
func withWholeDays(v value.Value) value.Value { return value.Interval(v.Months(), v.Nanos()) }

// originalText writes times in RFC 3339, and intervals with whole days and no plus signs.
func originalText(v value.Value) string {
	if v.Kind() == value.KindInterval {
		return strings.ReplaceAll(withWholeDays(v).String(), "+", "")
	}
	return v.String()
}

// originalTimeCodes pairs to_char's codes with Go's layouts. A code comes before any that it starts with.
var originalTimeCodes = [][2]string{{"YYYY", "2006"}, {"YY", "06"}, {"MM", "01"}, {"Mon", "Jan"}, {"DDD", "002"}, {"DD", "02"}, {"Dy", "Mon"},
	{"HH24", "15"}, {"HH12", "03"}, {"HH", "03"}, {"MI", "04"}, {"SS", "05"}, {"MS", ".000"}, {"US", ".000000"}, {"AM", "PM"}, {"PM", "PM"}}

// originalToChar formats a time. It refuses letters that it has no code for, which
// PostgreSQL might give a meaning.
func (b *builder) originalToChar(t, format *Expr) *Expr {
	type piece struct{ text, layout string }
	var pieces []piece
	for rest := format.Value.Str(); rest != ""; {
		i := slices.IndexFunc(originalTimeCodes, func(code [2]string) bool { return strings.HasPrefix(rest, code[0]) })
		var next piece
		switch {
		case i >= 0 && !strings.HasPrefix(rest, "SSSS"):
			next.layout, rest = originalTimeCodes[i][1], rest[len(originalTimeCodes[i][0]):]
		case rest[0] == '"':
			next.text, rest, _ = strings.Cut(rest[1:], `"`)
		case rest[0] < unicode.MaxASCII && unicode.IsLetter(rune(rest[0])):
			b.fail("to_char does not support the code at %q; put plain text in double quotes", abbreviate(rest))
		default:
			next.text, rest = rest[:1], rest[1:]
		}
		pieces = append(pieces, next)
	}
	eval := func(t, _, _ value.Value) value.Value {
		var out strings.Builder
		for _, p := range pieces {
			out.WriteString(p.text)
			out.WriteString(strings.TrimPrefix(goTime(t).Format(p.layout), "."))
		}
		return value.String(out.String())
	}
	return b.call("to_char", &function{params: takes(tTime, tString), result: tString, eval: eval}, t, format)
}

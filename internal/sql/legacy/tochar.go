package legacy

import (
	"slices"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// originalTimeCodes pairs to_char's codes with Go's layouts. A code comes before any that it starts with.
var originalTimeCodes = [][2]string{{"YYYY", "2006"}, {"YY", "06"}, {"MM", "01"}, {"Mon", "Jan"}, {"DDD", "002"}, {"DD", "02"}, {"Dy", "Mon"},
	{"HH24", "15"}, {"HH12", "03"}, {"HH", "03"}, {"MI", "04"}, {"SS", "05"}, {"MS", ".000"}, {"US", ".000000"}, {"AM", "PM"}, {"PM", "PM"}}

// OriginalToChar returns to_char for one format. It refuses letters that it has no code for, which
// PostgreSQL might give a meaning.
func OriginalToChar(format string) (*sql.Function, error) {
	type fragment struct{ text, layout string }
	var fragments []fragment
	for rest := format; rest != ""; {
		i := slices.IndexFunc(originalTimeCodes, func(code [2]string) bool { return strings.HasPrefix(rest, code[0]) })
		var next fragment
		switch {
		case i >= 0 && !strings.HasPrefix(rest, "SSSS"):
			next.layout, rest = originalTimeCodes[i][1], rest[len(originalTimeCodes[i][0]):]
		case rest[0] == '"':
			next.text, rest, _ = strings.Cut(rest[1:], `"`)
		case rest[0] < unicode.MaxASCII && unicode.IsLetter(rune(rest[0])):
			return nil, sql.Errorf("to_char does not support the code at %q; put plain text in double quotes", sql.Abbreviate(rest))
		default:
			next.text, rest = rest[:1], rest[1:]
		}
		fragments = append(fragments, next)
	}
	eval := func(t, _, _ value.Value) value.Value {
		var out strings.Builder
		for _, p := range fragments {
			out.WriteString(p.text)
			out.WriteString(strings.TrimPrefix(sql.GoTime(t).Format(p.layout), "."))
		}
		return value.String(out.String())
	}
	return &sql.Function{Params: takes(tTime, tString), Result: tString, Eval: eval}, nil
}

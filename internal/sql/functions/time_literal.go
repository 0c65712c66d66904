package functions

import (
	"regexp"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A quoted literal may spell a time in more ways than a field's string may. Only
// queries take these: the strings that a stored delete reads as times must not change.

var RelativeDays = map[string]int{"yesterday": -1, "today": 0, "tomorrow": 1}

// DateLayouts have the month before the day, as PostgreSQL's default does.
var DateLayouts = []string{"2006-1-2", "2006/1/2", "20060102", "1/2/2006", "1-2-2006", "Jan 2 2006", "January 2 2006", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2006-Jan-2"}

var WrittenTime = regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]* )?(.*?)` +
	`(?:[ t](\d\d?:\d\d(?::\d\d(?:\.\d+)?)?|\d{6})(?: ?([ap])m)?( ?(?:[+-][\d:]+|[a-z][a-z/_]*))?)?$`)

// ISOClock is given "a" or "p" for a clock of twelve hours.
func ISOClock(text, half string) string {
	switch {
	case text == "":
		return "00:00"
	case !strings.Contains(text, ":"):
		text = text[:2] + ":" + text[2:4] + ":" + text[4:]
	}
	if half == "" {
		return text
	}
	hour, rest, _ := strings.Cut(text, ":")
	parsed, err := time.Parse("3pm", hour+half+"m")
	if err != nil {
		return ""
	}
	return parsed.Format("15:") + rest
}

// RoundSeconds takes a half away from zero, which for PostgreSQL's times is the year 2000.
func RoundSeconds(v, unit, _ value.Value) value.Value {
	const year2000 = 10957 * value.Day
	from := time.Duration(v.Clock())
	if v.Kind() == value.KindTime {
		from = time.Duration(v.Nanos() % value.Second)
		if v.Nanos() < year2000 && from > 0 {
			from -= time.Second
		}
	}
	change := from.Round(time.Duration(unit.Int())) - from
	return sql.TemporalArithmetic(sql.OpAdd, v, value.Interval(0, int64(change)))
}

// BinAnyWidth is date_bin(width, time, origin) where those differ from row to row.
var BinAnyWidth = &sql.Function{Params: takes(tTime, tInterval, tTime), Result: tTime, Declares: timestampLikeArgument,
	Eval: func(t, width, origin value.Value) value.Value {
		nanos := width.Nanos()
		if width.Months() != 0 || nanos <= 0 || nanos > MaxBucketWidth {
			return value.Null
		}
		return Bucket.Eval(t, width, value.Time((origin.Nanos()%nanos+nanos)%nanos))
	}}

// TruncAnyUnit is date_trunc(unit, time) where the unit differs from row to row.
var TruncAnyUnit = &sql.Function{Params: takes(tTime, tString), Result: tTime, Declares: timestampLikeArgument,
	Eval: func(t, written, _ value.Value) value.Value {
		const longestName = 16
		name := sql.UnitName(written.Str()[:min(len(written.Str()), longestName)])
		switch u := sql.Units[name]; {
		case u.Months != 0:
			return TruncMonths.Eval(t, value.Int(u.Months), value.Null)
		case name == "week":
			return Bucket.Eval(t, value.Interval(0, u.Nanos), value.Time(FirstMonday))
		case u.Nanos != 0:
			return Bucket.Eval(t, value.Interval(0, u.Nanos), value.Time(0))
		}
		return value.Null
	}}

package sql

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A quoted literal may spell a time in more ways than a field's string may. Only
// queries take these: the strings that a stored delete reads as times must not change.

var relativeDays = map[string]int{"yesterday": -1, "today": 0, "tomorrow": 1}

// dateLayouts have the month before the day, as PostgreSQL's default does.
var dateLayouts = []string{"2006-1-2", "2006/1/2", "20060102", "1/2/2006", "1-2-2006", "Jan 2 2006", "January 2 2006", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2006-Jan-2"}

var writtenTime = regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]* )?(.*?)` +
	`(?:[ t](\d\d?:\d\d(?::\d\d(?:\.\d+)?)?|\d{6})(?: ?([ap])m)?( ?(?:[+-][\d:]+|[a-z][a-z/_]*))?)?$`)

// isoTime returns a literal such as 'today' or 'March 21, 2026 10:00 PM' in a form
// that parseTime or cutZone reads. Any other text it returns as it is.
func (b *builder) isoTime(text string) string {
	const longest = 80
	if b.inDelete || len(text) > longest {
		return text
	}
	_, isISO := parseTime(text)
	if isISO {
		return text
	}
	spaced := strings.Join(strings.Fields(strings.ReplaceAll(text, ",", " ")), " ")
	if strings.EqualFold(spaced, "now") {
		return goTime(b.constantNow().Value).Format(time.RFC3339Nano)
	}
	parts := writtenTime.FindStringSubmatch(spaced)
	if parts == nil {
		return text
	}
	date, clock := b.isoDate(parts[1]), isoClock(parts[2], strings.ToLower(parts[3]))
	if date == "" || clock == "" {
		return text
	}
	return date + " " + clock + parts[4]
}

func (b *builder) isoDate(text string) string {
	days, isRelative := relativeDays[strings.ToLower(text)]
	if isRelative {
		b.useZone("a day such as 'today'", nil)
		return goTime(b.constantNow().Value).AddDate(0, 0, days).Format(time.DateOnly)
	}
	for _, layout := range dateLayouts {
		date, err := time.Parse(layout, text)
		if err == nil {
			return date.Format(time.DateOnly)
		}
	}
	return ""
}

// isoClock is given "a" or "p" for a clock of twelve hours.
func isoClock(text, half string) string {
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

// withPrecision rounds a time, a time of day or an interval to so many digits of a second.
func (b *builder) withPrecision(e *Expr, digits int64) *Expr {
	if digits < 0 || digits > 6 {
		b.fail("a time may be rounded to 0 to 6 digits")
	}
	f := &function{params: takes(e.Type, tNumber), result: e.Type, declares: likeArgument, eval: roundSeconds}
	return b.call("round_seconds", f, e, b.constant(value.Int(int64(math.Pow10(9-int(digits))))))
}

// roundSeconds takes a half away from zero, which for PostgreSQL's times is the year 2000.
func roundSeconds(v, unit, _ value.Value) value.Value {
	const year2000 = 10957 * value.Day
	from := time.Duration(v.Clock())
	if v.Kind() == value.KindTime {
		from = time.Duration(v.Nanos() % value.Second)
		if v.Nanos() < year2000 && from > 0 {
			from -= time.Second
		}
	}
	change := from.Round(time.Duration(unit.Int())) - from
	return temporalArithmetic(OpAdd, v, value.Interval(0, int64(change)))
}

// binAnyWidth is date_bin(width, time, origin) where those differ from row to row.
var binAnyWidth = &function{params: takes(tTime, tInterval, tTime), result: tTime, declares: timestampLikeArgument,
	eval: func(t, width, origin value.Value) value.Value {
		nanos := width.Nanos()
		if width.Months() != 0 || nanos <= 0 || nanos > maxBucketWidth {
			return value.Null
		}
		return bucket.eval(t, width, value.Time((origin.Nanos()%nanos+nanos)%nanos))
	}}

// truncAnyUnit is date_trunc(unit, time) where the unit differs from row to row.
var truncAnyUnit = &function{params: takes(tTime, tString), result: tTime, declares: timestampLikeArgument,
	eval: func(t, written, _ value.Value) value.Value {
		const longestName = 16
		name := unitName(written.Str()[:min(len(written.Str()), longestName)])
		switch u := units[name]; {
		case u.months != 0:
			return truncMonths.eval(t, value.Int(u.months), value.Null)
		case name == "week":
			return bucket.eval(t, value.Interval(0, u.nanos), value.Time(firstMonday))
		case u.nanos != 0:
			return bucket.eval(t, value.Interval(0, u.nanos), value.Time(0))
		}
		return value.Null
	}}

func init() {
	define("isfinite", 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		if args[0].clamped {
			t.fail("isfinite can't tell an infinite time from one that is out of range")
		}
		return t.choose([]*Expr{t.isNull(args[0])}, []*Expr{t.null(tAny), t.constant(value.Bool(true))})
	})
	define("overlaps", 4, 4, nil, func(t *translator, args []*Expr) *Expr {
		var starts, ends []*Expr
		for period := range slices.Chunk(args, 2) {
			from, to := t.only(period[0], tTime, "OVERLAPS"), period[1]
			if to.Type == tInterval {
				to = t.arithmetic(OpAdd, from, to)
			}
			to = t.only(to, tTime, "OVERLAPS")
			// A period with one end NULL starts at the other.
			starts = append(starts, t.extreme(false, []*Expr{from, to}))
			ends = append(ends, t.choose([]*Expr{t.not(t.isNull(t.compare(OpEq, from, to)))}, []*Expr{t.extreme(true, []*Expr{from, to}), t.null(tAny)}))
		}
		bothEnd := t.compare(OpEq, t.compare(OpEq, ends[0], ends[0]), t.compare(OpEq, ends[1], ends[1]))
		startsInside := func(later, earlier int) *Expr {
			inside := t.compare(OpLt, starts[later], ends[earlier])
			return t.logic(OpOr, inside, t.not(t.compare(OpEq, ends[later], ends[later])))
		}
		conditions := []*Expr{t.compare(OpGt, starts[0], starts[1]), t.compare(OpLt, starts[0], starts[1]), t.compare(OpEq, starts[0], starts[1])}
		return t.choose(conditions, []*Expr{startsInside(0, 1), startsInside(1, 0), bothEnd, t.null(tAny)})
	})
}

package bind

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// isoTime returns a literal such as 'today' or 'March 21, 2026 10:00 PM' in a form
// that ParseTime or CutZone reads. Any other text it returns as it is.
func (b *builder) isoTime(text string) string {
	const longest = 80
	if b.inDelete || len(text) > longest {
		return text
	}
	_, isISO := sql.ParseTime(text)
	if isISO {
		return text
	}
	spaced := strings.Join(strings.Fields(strings.ReplaceAll(text, ",", " ")), " ")
	if strings.EqualFold(spaced, "now") {
		return sql.GoTime(b.constantNow().Value).Format(time.RFC3339Nano)
	}
	parts := functions.WrittenTime.FindStringSubmatch(spaced)
	if parts == nil {
		return text
	}
	date, clock := b.isoDate(parts[1]), functions.ISOClock(parts[2], strings.ToLower(parts[3]))
	if date == "" || clock == "" {
		return text
	}
	return date + " " + clock + parts[4]
}

func (b *builder) isoDate(text string) string {
	days, isRelative := functions.RelativeDays[strings.ToLower(text)]
	if isRelative {
		b.useZone("a day such as 'today'", nil)
		return sql.GoTime(b.constantNow().Value).AddDate(0, 0, days).Format(time.DateOnly)
	}
	for _, layout := range functions.DateLayouts {
		date, err := time.Parse(layout, text)
		if err == nil {
			return date.Format(time.DateOnly)
		}
	}
	return ""
}

// withPrecision rounds a time, a time of day or an interval to so many digits of a second.
func (b *builder) withPrecision(e *sql.Expr, digits int64) *sql.Expr {
	if digits < 0 || digits > 6 {
		b.Fail("a time may be rounded to 0 to 6 digits")
	}
	f := &sql.Function{Params: takes(e.Type, tNumber), Result: e.Type, Declares: functions.LikeArgument, Eval: functions.RoundSeconds}
	return b.call("round_seconds", f, e, b.constant(value.Int(int64(math.Pow10(9-int(digits))))))
}

func init() {
	define("isfinite", 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		if args[0].Clamped {
			t.Fail("isfinite can't tell an infinite time from one that is out of range")
		}
		return t.choose([]*sql.Expr{t.isNull(args[0])}, []*sql.Expr{t.null(tAny), t.constant(value.Bool(true))})
	})
	define("overlaps", 4, 4, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		var starts, ends []*sql.Expr
		for period := range slices.Chunk(args, 2) {
			from, to := t.Only(period[0], tTime, "OVERLAPS"), period[1]
			if to.Type == tInterval {
				to = t.arithmetic(sql.OpAdd, from, to)
			}
			to = t.Only(to, tTime, "OVERLAPS")
			// A period with one end NULL starts at the other.
			starts = append(starts, t.extreme(false, []*sql.Expr{from, to}))
			ends = append(ends, t.choose([]*sql.Expr{t.not(t.isNull(t.compare(sql.OpEq, from, to)))}, []*sql.Expr{t.extreme(true, []*sql.Expr{from, to}), t.null(tAny)}))
		}
		bothEnd := t.compare(sql.OpEq, t.compare(sql.OpEq, ends[0], ends[0]), t.compare(sql.OpEq, ends[1], ends[1]))
		startsInside := func(later, earlier int) *sql.Expr {
			inside := t.compare(sql.OpLt, starts[later], ends[earlier])
			return t.logic(sql.OpOr, inside, t.not(t.compare(sql.OpEq, ends[later], ends[later])))
		}
		conditions := []*sql.Expr{t.compare(sql.OpGt, starts[0], starts[1]), t.compare(sql.OpLt, starts[0], starts[1]), t.compare(sql.OpEq, starts[0], starts[1])}
		return t.choose(conditions, []*sql.Expr{startsInside(0, 1), startsInside(1, 0), bothEnd, t.null(tAny)})
	})
}

func isUTC(zone string) bool {
	switch strings.ToLower(zone) {
	case "utc", "etc/utc", "gmt", "z", "+00", "+00:00":
		return true
	}
	return false
}

// asTime returns e for a place that calls for a time. If e may give strings, those
// in RFC 3339 form become times, and its other values NULL with a warning. A
// quoted literal is left to parseLiteral, which knows more forms.
func (b *builder) asTime(e *sql.Expr) *sql.Expr {
	if b.original || e.Quoted || e.IsNull() || e.Type != tAny && e.Type != tString {
		return e
	}
	b.expectTypes(e, sql.TypesOf(tTime))
	return b.call("as_time", functions.StringAsTime, e)
}

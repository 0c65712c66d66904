package sql

import (
	"math"
	"math/big"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/value"
)

// maxBucketWidth keeps Grid.Floor from overflowing.
const maxBucketWidth = 100 * 366 * value.Day

func fixedGrid(width int64) func(*Expr) Grid { return func(*Expr) Grid { return Grid{Width: width} } }

// bucket is date_bin(time, width, origin) with constant arguments, the origin
// reduced to a Grid's. Every way of asking for fixed buckets comes down to it.
var bucket = &function{params: takes(tTime, tInterval, tTime), result: tTime, rising: true,
	grid: func(e *Expr) Grid { return Grid{e.Args[1].Value.Nanos(), e.Args[2].Value.Nanos()} },
	eval: func(t, width, origin value.Value) value.Value {
		start := Grid{width.Nanos(), origin.Nanos()}.Floor(t.Nanos())
		if start > t.Nanos() {
			return value.Null // wrapped round
		}
		return value.Time(start)
	}}

// bucketNumber is floor(extract(epoch FROM time) / width). Computed in floats,
// that would put the last hundred nanoseconds of a bucket into the next one.
var bucketNumber = &function{params: takes(tTime, tInterval), result: tNumber, rising: true,
	grid: func(e *Expr) Grid { return Grid{Width: e.Args[1].Value.Nanos()} },
	eval: func(t, width, _ value.Value) value.Value {
		n := t.Nanos() / width.Nanos()
		if t.Nanos()%width.Nanos() < 0 {
			n--
		}
		return value.Int(n)
	}}

// truncMonths rounds a time down to a multiple of some months.
var truncMonths = &function{params: takes(tTime, tNumber), result: tTime, rising: true, grid: fixedGrid(value.Day),
	eval: func(t, months, _ value.Value) value.Value {
		year, month, _ := goTime(t).Date()
		n := year*12 + int(month) - 1
		n -= n % int(months.Int())
		return fromGoTime(time.Date(n/12, time.Month(n%12+1), 1, 0, 0, 0, 0, time.UTC))
	}}

var timeFunctions = map[string]*function{
	"to_timestamp": {params: takes(tNumber), result: tTime, eval: func(seconds, _, _ value.Value) value.Value {
		span := scaleInterval(OpMul, value.Interval(0, value.Second), seconds)
		if span.IsNull() {
			return span
		}
		return value.Time(span.Nanos())
	}},
}

func inSeconds(whole, nanos int64) value.Value {
	return value.Float(float64(whole+nanos/value.Second) + float64(nanos%value.Second)/value.Second)
}

// partOf makes the function that extracts a part that is constant for width nanoseconds.
func partOf(width int64, part func(time.Time) int) *function {
	return &function{params: takes(tTime), result: tNumber, grid: fixedGrid(width),
		eval: func(t, _, _ value.Value) value.Value { return value.Int(int64(part(goTime(t)))) }}
}

// secondsIn makes the function that gives the seconds of the minute in some unit.
func secondsIn(unit int64) *function {
	return &function{params: takes(tTime), result: tNumber, eval: func(t, _, _ value.Value) value.Value {
		return value.Float(float64(t.Nanos()-Grid{Width: value.Minute}.Floor(t.Nanos())) / float64(unit))
	}}
}

// timeParts are what extract takes from a time, by the unit's name.
var timeParts = map[string]*function{
	"epoch": {params: takes(tTime), result: tNumber, rising: true,
		eval: func(t, _, _ value.Value) value.Value { return inSeconds(0, t.Nanos()) }},
	"microsecond": secondsIn(1e3),
	"millisecond": secondsIn(1e6),
	"second":      secondsIn(value.Second),
	"minute":      partOf(value.Minute, time.Time.Minute),
	"hour":        partOf(value.Hour, time.Time.Hour),
	"day":         partOf(value.Day, time.Time.Day),
	"doy":         partOf(value.Day, time.Time.YearDay),
	"dow":         partOf(value.Day, func(t time.Time) int { return int(t.Weekday()) }),
	"isodow":      partOf(value.Day, func(t time.Time) int { return (int(t.Weekday())+6)%7 + 1 }),
	"week":        partOf(value.Day, func(t time.Time) int { _, week := t.ISOWeek(); return week }),
	"isoyear":     partOf(value.Day, func(t time.Time) int { year, _ := t.ISOWeek(); return year }),
	"month":       partOf(value.Day, func(t time.Time) int { return int(t.Month()) }),
	"quarter":     partOf(value.Day, func(t time.Time) int { return (int(t.Month()) + 2) / 3 }),
	"year":        partOf(value.Day, time.Time.Year),
	"decade":      partOf(value.Day, func(t time.Time) int { return t.Year() / 10 }),
}

func partOfInterval(part func(months, nanos int64) value.Value) *function {
	return &function{params: takes(tInterval), result: tNumber,
		eval: func(v, _, _ value.Value) value.Value { return part(int64(v.Months()), v.Nanos()) }}
}

// intervalParts are what extract takes from an interval.
var intervalParts = map[string]*function{
	"epoch": partOfInterval(func(months, nanos int64) value.Value {
		const day = 86400 // PostgreSQL's year has 365.25 of them, and its month 30
		return inSeconds(months/12*(365.25*day)+months%12*30*day, nanos)
	}),
	"millisecond": partOfInterval(func(_, nanos int64) value.Value { return value.Float(float64(nanos%value.Minute) / 1e6) }),
	"second":      partOfInterval(func(_, nanos int64) value.Value { return value.Float(float64(nanos%value.Minute) / 1e9) }),
	"minute":      partOfInterval(func(_, nanos int64) value.Value { return value.Int(nanos / value.Minute % 60) }),
	"hour":        partOfInterval(func(_, nanos int64) value.Value { return value.Int(nanos / value.Hour % 24) }),
	"day":         partOfInterval(func(_, nanos int64) value.Value { return value.Int(nanos / value.Day) }),
	"month":       partOfInterval(func(months, _ int64) value.Value { return value.Int(months % 12) }),
	"year":        partOfInterval(func(months, _ int64) value.Value { return value.Int(months / 12) }),
}

// unitArgument returns the unit that a constant such as 'minutes' names.
func (b *builder) unitArgument(function string, e *Expr) string {
	if !e.isText() {
		b.fail("%s needs a constant unit, such as 'minute'", function)
	}
	return unitName(e.Value.Str())
}

func (b *builder) extract(part, from *Expr) *Expr {
	name := b.unitArgument("extract", part)
	parts, prefix := timeParts, "extract_"
	if from.Type == tInterval {
		parts, prefix = intervalParts, "extract_interval_"
	}
	if parts[name] == nil {
		b.fail("extract does not support the unit %s here", abbreviate(part.String()))
	}
	return b.call(prefix+name, parts[name], from)
}

func (b *builder) dateTrunc(to, t *Expr) *Expr {
	name := b.unitArgument("date_trunc", to)
	switch u := units[name]; {
	case u.months != 0:
		return b.call("trunc_months", truncMonths, t, b.constant(value.Int(u.months)))
	case name == "week":
		return b.bucket(t, u.nanos, firstMonday)
	case u.nanos != 0:
		return b.bucket(t, u.nanos, 0)
	}
	b.fail("date_trunc does not support the unit %s", abbreviate(to.String()))
	return nil
}

// firstMonday is 1970-01-05. TimescaleDB's buckets start on another Monday, 2000-01-03.
const (
	firstMonday     = 4 * value.Day
	timescaleOrigin = 10959 * value.Day
)

// dateBin takes (width, time) and perhaps an origin.
func (b *builder) dateBin(name string, args []*Expr, defaultOrigin int64) *Expr {
	width, origin := b.coerce(args[0], tInterval, name), b.constant(value.Time(defaultOrigin))
	if len(args) > 2 {
		origin = b.usable(b.coerce(args[2], tTime, name))
	}
	switch {
	case !width.isConst() || !origin.isConst():
		b.fail("%s needs a constant width and origin", name)
	case width.isNull() || origin.isNull():
		return b.null(tTime)
	case width.Value.Months() != 0:
		b.fail("%s can't use months or years; use date_trunc", name)
	case width.Value.Nanos() <= 0 || width.Value.Nanos() > maxBucketWidth:
		b.fail("%s needs a width above zero and at most 100 years", name)
	}
	return b.bucket(args[1], width.Value.Nanos(), origin.Value.Nanos())
}

func (b *builder) bucket(t *Expr, width, origin int64) *Expr {
	origin = (origin%width + width) % width
	return b.call("date_bin", bucket, t, b.constant(value.Interval(0, width)), b.constant(value.Time(origin)))
}

// floor recognises buckets of seconds since the epoch, which is how Grafana groups by time.
func (b *builder) floor(x *Expr) *Expr {
	epoch, seconds := x, value.Int(1)
	if x.Op == OpDiv && x.Args[1].isConst() && x.Args[1].Value.IsNumber() {
		epoch, seconds = x.Args[0], x.Args[1].Value
	}
	if epoch.isCall("extract_epoch") {
		nanos := decimal(seconds)
		width := fromRat(nanos.Mul(nanos, big.NewRat(value.Second, 1)))
		if nanos.IsInt() && width.Kind() == value.KindInt && width.Int() > 0 && width.Int() <= maxBucketWidth {
			return b.call("epoch_bucket", bucketNumber, epoch.Args[0], b.constant(value.Interval(0, width.Int())))
		}
	}
	return b.call("floor", mathFunctions["floor"], x)
}

// inZone is AT TIME ZONE, which can only be UTC.
func (b *builder) inZone(zone, t *Expr) *Expr {
	if !zone.isText() || !isUTC(zone.Value.Str()) {
		b.fail("the time zone %s is not supported: all times are in UTC", abbreviate(zone.String()))
	}
	return b.only(t, tTime, "AT TIME ZONE")
}

// timeCodes pairs to_char's codes with Go's layouts. A code comes before any that it starts with.
var timeCodes = [][2]string{{"YYYY", "2006"}, {"YY", "06"}, {"MM", "01"}, {"Mon", "Jan"}, {"DDD", "002"}, {"DD", "02"}, {"Dy", "Mon"},
	{"HH24", "15"}, {"HH12", "03"}, {"HH", "03"}, {"MI", "04"}, {"SS", "05"}, {"MS", ".000"}, {"US", ".000000"}, {"AM", "PM"}, {"PM", "PM"}}

// toChar formats a time. It refuses letters that it has no code for, which
// PostgreSQL might give a meaning.
func (b *builder) toChar(t, format *Expr) *Expr {
	if !format.isText() || len(format.Value.Str()) > maxLiteralBytes {
		b.fail("to_char needs a short constant format")
	}
	type piece struct{ text, layout string }
	var pieces []piece
	for rest := format.Value.Str(); rest != ""; {
		i := slices.IndexFunc(timeCodes, func(code [2]string) bool { return strings.HasPrefix(rest, code[0]) })
		var next piece
		switch {
		case i >= 0 && !strings.HasPrefix(rest, "SSSS"):
			next.layout, rest = timeCodes[i][1], rest[len(timeCodes[i][0]):]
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

// clampedTime stands for a time too early or too late for int64. It compares
// with every event's time as the real one would.
func (b *builder) clampedTime(late bool) *Expr {
	limit := int64(math.MinInt64)
	if late {
		limit = math.MaxInt64
	}
	return b.intern(Expr{Op: OpConst, Type: tTime, Value: value.Time(limit), clamped: true})
}

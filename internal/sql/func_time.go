package sql

import (
	"math"
	"math/big"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// maxBucketWidth keeps Grid.Floor from overflowing.
const maxBucketWidth = 100 * 366 * value.Day

func fixedGrid(width int64) func(*Expr) Grid { return func(*Expr) Grid { return Grid{Width: width} } }

// bucket is date_bin(time, width, origin) with constant arguments, the origin
// reduced to a Grid's. Every way of asking for fixed buckets comes down to it.
var bucket = &function{params: takes(tTime, tInterval, tTime), result: tTime, declares: timestampLikeArgument, rising: true,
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
var bucketNumber = &function{params: takes(tTime, tInterval), result: tNumber, declares: always(numericType(0)), rising: true,
	grid: func(e *Expr) Grid { return Grid{Width: e.Args[1].Value.Nanos()} },
	eval: func(t, width, _ value.Value) value.Value {
		n := t.Nanos() / width.Nanos()
		if t.Nanos()%width.Nanos() < 0 {
			n--
		}
		return value.Int(n)
	}}

// truncMonths rounds a time down to a multiple of some months.
var truncMonths = &function{params: takes(tTime, tNumber), result: tTime, declares: timestampLikeArgument, rising: true, grid: fixedGrid(value.Day),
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

// inUTC is each part of a time's offset.
func inUTC(time.Time) int { return 0 }

// timeParts are what extract takes from a time, by the unit's name.
var timeParts = map[string]*function{
	"epoch": {params: takes(tTime), result: tNumber, rising: true,
		eval: func(t, _, _ value.Value) value.Value { return inSeconds(0, t.Nanos()) }},
	"microsecond":     secondsIn(1e3),
	"millisecond":     secondsIn(1e6),
	"second":          secondsIn(value.Second),
	"minute":          partOf(value.Minute, time.Time.Minute),
	"hour":            partOf(value.Hour, time.Time.Hour),
	"day":             partOf(value.Day, time.Time.Day),
	"doy":             partOf(value.Day, time.Time.YearDay),
	"dow":             partOf(value.Day, func(t time.Time) int { return int(t.Weekday()) }),
	"isodow":          partOf(value.Day, func(t time.Time) int { return (int(t.Weekday())+6)%7 + 1 }),
	"week":            partOf(value.Day, func(t time.Time) int { _, week := t.ISOWeek(); return week }),
	"isoyear":         partOf(value.Day, func(t time.Time) int { year, _ := t.ISOWeek(); return year }),
	"month":           partOf(value.Day, func(t time.Time) int { return int(t.Month()) }),
	"quarter":         partOf(value.Day, func(t time.Time) int { return (int(t.Month()) + 2) / 3 }),
	"year":            partOf(value.Day, time.Time.Year),
	"century":         partOf(value.Day, func(t time.Time) int { return (t.Year() + 99) / 100 }),
	"millennium":      partOf(value.Day, func(t time.Time) int { return (t.Year() + 999) / 1000 }),
	"timezone":        partOf(value.Day, inUTC),
	"timezone_hour":   partOf(value.Day, inUTC),
	"timezone_minute": partOf(value.Day, inUTC),
	"decade":          partOf(value.Day, func(t time.Time) int { return t.Year() / 10 }),
}

func partOfInterval(part func(span value.Value) value.Value) *function {
	return &function{params: takes(tInterval), result: tNumber,
		eval: func(v, _, _ value.Value) value.Value { return part(v) }}
}

// intervalParts are what extract takes from an interval.
var intervalParts = map[string]*function{
	"epoch": partOfInterval(func(v value.Value) value.Value {
		return inSeconds(secondsInMonths(v.Months()), v.Nanos())
	}),
	"microsecond": partOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e3) }),
	"millisecond": partOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e6) }),
	"second":      partOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e9) }),
	"minute":      partOfInterval(func(v value.Value) value.Value { return value.Int(v.Clock() / value.Minute % 60) }),
	"hour":        partOfInterval(func(v value.Value) value.Value { return value.Int(v.Clock() / value.Hour) }),
	"day":         partOfInterval(func(v value.Value) value.Value { return value.Int(v.Days()) }),
	"month":       partOfInterval(func(v value.Value) value.Value { return value.Int(int64(v.Months() % 12)) }),
	"year":        partOfInterval(func(v value.Value) value.Value { return value.Int(int64(v.Months() / 12)) }),
}

// scalesOfParts are the digits that extract gives after the point, for the parts that may have a fraction.
var scalesOfParts = map[string]int{"epoch": 6, "second": 6, "millisecond": 3, "microsecond": 0}

// unitArgument returns the unit that a constant such as 'minutes' names.
func (b *builder) unitArgument(function string, e *Expr) string {
	if !e.isText() {
		b.fail("%s needs a constant unit, such as 'minute'", function)
	}
	return unitName(e.Value.Str())
}

// exactPart is the function for one of scalesOfParts that gives a numeric. That has more places than in PostgreSQL only for nanoseconds.
func exactPart(name string, of value.Type, scale int) *function {
	places := map[string]int{"epoch": 9, "second": 9, "millisecond": 6, "microsecond": 3}[name]
	eval := func(v, _, _ value.Value) value.Value {
		nanos, seconds := v.Nanos(), int64(0)
		switch {
		case name == "epoch":
			seconds = secondsInMonths(v.Months())
		case of == tTime:
			nanos -= Grid{Width: value.Minute}.Floor(nanos)
		default:
			nanos = v.Clock() % value.Minute
		}
		kept := places
		for ; kept > scale && nanos%10 == 0; kept-- {
			nanos /= 10
		}
		return value.Numeric(numeric.New(nanos, kept).Add(numeric.New(seconds, 0)))
	}
	return &function{params: takes(of), result: tNumber, declares: alwaysNumeric, rising: name == "epoch" && of == tTime, eval: eval}
}

func secondsInMonths(months int32) int64 {
	const day = 86400 // PostgreSQL's year has 365.25 of them, and its month 30
	return int64(months)/12*(365.25*day) + int64(months)%12*30*day
}

func (b *builder) extract(part, from *Expr) *Expr { return b.extractWith(part, from, !b.floating) }

// extractWith rounds a fraction to float64, as date_part does, unless allDigits is set.
func (b *builder) extractWith(part, from *Expr, allDigits bool) *Expr {
	name := b.unitArgument("extract", part)
	parts, prefix := timeParts, "extract_"
	if from.Type == tInterval {
		parts, prefix = intervalParts, "extract_interval_"
	}
	if parts[name] == nil {
		b.fail("extract does not support the unit %s here", abbreviate(part.String()))
	}
	scale, mayHaveFraction := scalesOfParts[name]
	if from.Declared.Kind == Date {
		scale = 0
	}
	if mayHaveFraction && allDigits {
		return b.call(prefix+name, exactPart(name, parts[name].params[0], scale), from)
	}
	return b.declare(b.call(prefix+name, parts[name], from), numericType(scale))
}

func (b *builder) dateTrunc(to, t *Expr) *Expr {
	if !to.isConst() && t.Type != tInterval {
		b.noteTruncation(t, 0)
		return b.call("date_trunc_any", truncAnyUnit, t, to)
	}
	name := b.unitArgument("date_trunc", to)
	b.noteTruncation(t, units[name].nanos)
	switch u := units[name]; {
	case t.Type == tInterval && u != unit{} && name != "week":
		return b.call("trunc_interval", truncInterval, t, b.constant(value.Interval(int32(u.months), u.nanos)))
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
	if name == "time_bucket" && len(args) == 3 && args[2].isText() && zoneOf(args[2].Value) != nil {
		local := b.inZone(args[2], b.asInstant(b.only(args[1], tTime, name)))
		return b.inZone(args[2], b.dateBin(name, []*Expr{args[0], local}, defaultOrigin))
	}
	width, origin := b.coerce(args[0], tInterval, name), b.constant(value.Time(defaultOrigin))
	if len(args) > 2 {
		origin = args[2]
		if !b.earlier {
			origin = b.literalLikeTimestamp(origin, args[1])
		}
		origin = b.usable(b.coerce(origin, tTime, name))
	}
	if args[1].Declared.Kind == Date || len(args) > 2 && isWallClock(args[1]) != isWallClock(origin) {
		b.useZone(localAsInstant, nil)
	}
	switch {
	case !width.isConst() || !origin.isConst():
		return b.call("date_bin_any", binAnyWidth, args[1], width, origin)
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
			number := b.call("epoch_bucket", bucketNumber, epoch.Args[0], b.constant(value.Interval(0, width.Int())))
			return b.declare(number, b.declaredOfWhole(x))
		}
	}
	return b.call("floor", mathFunctions["floor"], x)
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

package functions

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// MaxBucketWidth keeps Grid.Floor from overflowing.
const MaxBucketWidth = 100 * 366 * value.Day

func FixedGrid(width int64) func(*sql.Expr) sql.Grid {
	return func(*sql.Expr) sql.Grid { return sql.Grid{Width: width} }
}

// Bucket is date_bin(time, width, origin) with constant arguments, the origin
// reduced to a Grid's. Every way of asking for fixed buckets comes down to it.
var Bucket = &sql.Function{Params: takes(tTime, tInterval, tTime), Result: tTime, Declares: timestampLikeArgument, Rising: true,
	Grid: func(e *sql.Expr) sql.Grid {
		return sql.Grid{Width: e.Args[1].Value.Nanos(), Origin: e.Args[2].Value.Nanos()}
	},
	Eval: func(t, width, origin value.Value) value.Value {
		start := sql.Grid{Width: width.Nanos(), Origin: origin.Nanos()}.Floor(t.Nanos())
		if start > t.Nanos() {
			return value.Null // wrapped round
		}
		return value.Time(start)
	}}

// BucketNumber is floor(extract(epoch FROM time) / width). Computed in floats,
// that would put the last hundred nanoseconds of a bucket into the next one.
var BucketNumber = &sql.Function{Params: takes(tTime, tInterval), Result: tNumber, Declares: sql.Always(sql.NumericType(0)), Rising: true,
	Grid: func(e *sql.Expr) sql.Grid { return sql.Grid{Width: e.Args[1].Value.Nanos()} },
	Eval: func(t, width, _ value.Value) value.Value {
		n := t.Nanos() / width.Nanos()
		if t.Nanos()%width.Nanos() < 0 {
			n--
		}
		return value.Int(n)
	}}

// ToMicrosecond cuts a time to whole microseconds.
var ToMicrosecond = &sql.Function{Params: takes(tTime), Result: tTime, Declares: LikeArgument, Rising: true,
	Eval: func(t, _, _ value.Value) value.Value {
		return Bucket.Eval(t, value.Interval(0, sql.Microsecond), value.Time(0))
	}}

// RoundedTimestamp is PostgreSQL's to_timestamp. It counts from 2000 as PostgreSQL does, so that it rounds alike.
var RoundedTimestamp = &sql.Function{Params: takes(tNumber), Result: tTime, Eval: func(seconds, _, _ value.Value) value.Value {
	const secondsTo2000 = 946684800
	micros := math.RoundToEven((seconds.Float() - secondsTo2000) * 1e6)
	if math.Abs(seconds.Float()) > 1e10 {
		return value.Null
	}
	nanos := sql.IntArithmetic(sql.OpMul, int64(micros)+secondsTo2000*1e6, sql.Microsecond)
	if nanos.IsNull() {
		return nanos
	}
	return value.Time(nanos.Int())
}}

// TimestampByType is RoundedTimestamp for a float, and for a numeric with digits past a nanosecond, which only a
// float or a rounded quotient has. Any other number of seconds is a time exactly.
var TimestampByType = &sql.Function{Params: takes(tNumber), Result: tTime, Eval: func(seconds, b, c value.Value) value.Value {
	isExact := seconds.Kind() == value.KindInt
	if !isExact && !seconds.IsDouble() {
		d := seconds.Decimal()
		isExact = d.Scale() <= 9 || d.Round(9, numeric.TowardZero).Cmp(d) == 0
	}
	if isExact {
		return Times["to_timestamp"].Eval(seconds, b, c)
	}
	return RoundedTimestamp.Eval(seconds, b, c)
}}

// TruncMonths rounds a time down to a multiple of some months.
var TruncMonths = &sql.Function{Params: takes(tTime, tNumber), Result: tTime, Declares: timestampLikeArgument, Rising: true, Grid: FixedGrid(value.Day),
	Eval: func(t, months, _ value.Value) value.Value {
		year, month, _ := sql.GoTime(t).Date()
		n := year*12 + int(month) - 1
		n -= n % int(months.Int())
		return sql.FromGoTime(time.Date(n/12, time.Month(n%12+1), 1, 0, 0, 0, 0, time.UTC))
	}}

var Times = map[string]*sql.Function{
	"to_timestamp": {Params: takes(tNumber), Result: tTime, Eval: func(seconds, _, _ value.Value) value.Value {
		span := sql.ScaleInterval(sql.OpMul, value.Interval(0, value.Second), seconds)
		if span.IsNull() {
			return span
		}
		return value.Time(span.Nanos())
	}},
	"make_date":        {Params: takes(tNumber, tNumber, tNumber), Result: tTime, Declares: sql.Always(sql.Declared{Kind: sql.Date}), Eval: makeDate},
	"make_time":        {Params: takes(tNumber, tNumber, tNumber), Result: tInterval, Declares: sql.Always(sql.Declared{Kind: sql.TimeOfDay}), Eval: makeTime},
	"justify_hours":    overIntervals(justifyHours),
	"justify_days":     overIntervals(justifyDays),
	"justify_interval": overIntervals(justifyInterval),
}

func inSeconds(whole, nanos int64) value.Value {
	return value.Float(float64(whole+nanos/value.Second) + float64(nanos%value.Second)/value.Second)
}

// partOf makes the function that extracts a part that is constant for width nanoseconds.
func partOf(width int64, part func(time.Time) int) *sql.Function {
	return &sql.Function{Params: takes(tTime), Result: tNumber, Grid: FixedGrid(width),
		Eval: func(t, _, _ value.Value) value.Value { return value.Int(int64(part(sql.GoTime(t)))) }}
}

// secondsIn makes the function that gives the seconds of the minute in some unit.
func secondsIn(unit int64) *sql.Function {
	return &sql.Function{Params: takes(tTime), Result: tNumber, Eval: func(t, _, _ value.Value) value.Value {
		return value.Float(float64(t.Nanos()-sql.Grid{Width: value.Minute}.Floor(t.Nanos())) / float64(unit))
	}}
}

// inUTC is each part of a time's offset.
func inUTC(time.Time) int { return 0 }

// TimeParts are what extract takes from a time, by the unit's name.
var TimeParts = map[string]*sql.Function{
	"epoch": {Params: takes(tTime), Result: tNumber, Rising: true,
		Eval: func(t, _, _ value.Value) value.Value { return inSeconds(0, t.Nanos()) }},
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

func PartOfInterval(part func(span value.Value) value.Value) *sql.Function {
	return &sql.Function{Params: takes(tInterval), Result: tNumber,
		Eval: func(v, _, _ value.Value) value.Value { return part(v) }}
}

// IntervalParts are what extract takes from an interval.
var IntervalParts = map[string]*sql.Function{
	"epoch": PartOfInterval(func(v value.Value) value.Value {
		return inSeconds(secondsInMonths(v.Months()), v.Nanos())
	}),
	"microsecond": PartOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e3) }),
	"millisecond": PartOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e6) }),
	"second":      PartOfInterval(func(v value.Value) value.Value { return value.Float(float64(v.Clock()%value.Minute) / 1e9) }),
	"minute":      PartOfInterval(func(v value.Value) value.Value { return value.Int(v.Clock() / value.Minute % 60) }),
	"hour":        PartOfInterval(func(v value.Value) value.Value { return value.Int(v.Clock() / value.Hour) }),
	"day":         PartOfInterval(func(v value.Value) value.Value { return value.Int(v.Days()) }),
	"month":       PartOfInterval(func(v value.Value) value.Value { return value.Int(int64(v.Months() % 12)) }),
	"year":        PartOfInterval(func(v value.Value) value.Value { return value.Int(int64(v.Months() / 12)) }),
}

// ExactPart is the function for one of ScalesOfParts that gives a numeric. That has more places than in PostgreSQL only for nanoseconds.
func ExactPart(name string, of value.Type, scale int) *sql.Function {
	places := map[string]int{"epoch": 9, "second": 9, "millisecond": 6, "microsecond": 3}[name]
	eval := func(v, _, _ value.Value) value.Value {
		nanos, seconds := v.Nanos(), int64(0)
		switch {
		case name == "epoch":
			seconds = secondsInMonths(v.Months())
		case of == tTime:
			nanos -= sql.Grid{Width: value.Minute}.Floor(nanos)
		default:
			nanos = v.Clock() % value.Minute
		}
		kept := places
		for ; kept > scale && nanos%10 == 0; kept-- {
			nanos /= 10
		}
		return value.Numeric(numeric.New(nanos, kept).Add(numeric.New(seconds, 0)))
	}
	return &sql.Function{Params: takes(of), Result: tNumber, Declares: alwaysNumeric, Rising: name == "epoch" && of == tTime, Eval: eval}
}

func secondsInMonths(months int32) int64 {
	const day = 86400 // PostgreSQL's year has 365.25 of them, and its month 30
	return int64(months)/12*(365.25*day) + int64(months)%12*30*day
}

// FirstMonday is 1970-01-05. TimescaleDB's buckets start on another Monday, 2000-01-03.
const (
	FirstMonday     = 4 * value.Day
	TimescaleOrigin = 10959 * value.Day
)

// Slope returns 1 if e is a function of the event's time that never falls, -1
// if it is one that never rises, and 0 if that is not known.
func Slope(e *sql.Expr) int {
	switch {
	case e.IsTime():
		return 1
	case e.Op == sql.OpCall && e.Fn.Rising:
		return Slope(e.Args[0])
	case (e.Op == sql.OpAdd || e.Op == sql.OpSub) && e.Temporal:
		// Adding months is not monotonic: late on January 30 lands after early on the 31st.
		switch left, right := e.Args[0], e.Args[1]; {
		case right.IsConst() && right.Value.Months() == 0:
			return Slope(left)
		case left.IsConst() && left.Value.Months() == 0 && e.Op == sql.OpAdd:
			return Slope(right)
		case left.IsConst() && left.Value.Months() == 0:
			return -Slope(right)
		}
	}
	return 0
}

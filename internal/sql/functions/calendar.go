package functions

import (
	"math"
	"strconv"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var DaysBetween = &sql.Function{Params: takes(tTime, tTime), Result: tNumber, Declares: AlwaysInteger,
	Eval: func(a, b, _ value.Value) value.Value { return value.Int(a.Nanos()/value.Day - b.Nanos()/value.Day) }}

var WholeNumber = &sql.Function{Params: takes(tNumber), Result: tNumber, Declares: AlwaysInteger,
	Eval: func(n, _, _ value.Value) value.Value {
		if n.Kind() != value.KindInt {
			return value.Null
		}
		return n
	}}

// ToTimeOfDay is a cast to time, which is kept as the interval since midnight.
var ToTimeOfDay = Converting(tInterval, sql.Always(sql.Declared{Kind: sql.TimeOfDay}), func(v value.Value) value.Value {
	if v.Kind() == value.KindString {
		t, ok := sql.ParseTime("1970-01-01 " + v.Str())
		if ok && t.UnixNano() == value.Day {
			return value.Interval(0, value.Day).WithDays(0) // 24:00
		}
		if ok {
			v = value.Time(wallClockOf("1970-01-01 " + v.Str()).UnixNano())
		} else {
			v = sql.FromText(v, tTime, sql.ParseInstant)
		}
	}
	if v.Kind() != value.KindTime && v.Kind() != value.KindInterval {
		return value.Null
	}
	return value.Interval(0, sinceMidnight(v))
})

// wallClockOf reads a time as PostgreSQL reads a date or a timestamp without
// time zone: it ignores any offset from UTC. s must be one that ParseTime reads.
func wallClockOf(s string) time.Time {
	t, _ := sql.ParseTime(sql.WithoutOffset(s))
	return t
}

// DropOffset leaves the date and the time of day that a string has, as written.
var DropOffset = &sql.Function{Params: takes(tAny), Result: tAny, Eval: func(v, _, _ value.Value) value.Value {
	if v.Kind() != value.KindString {
		return v
	}
	return value.String(sql.WithoutOffset(v.Str()))
}}

func overIntervals(f func(value.Value) value.Value) *sql.Function {
	return &sql.Function{Params: takes(tInterval), Result: tInterval, Eval: func(v, _, _ value.Value) value.Value { return f(v) }}
}

// intervalOfParts makes an interval from PostgreSQL's three parts.
func intervalOfParts(months, days, clock int64) value.Value {
	nanos := sql.IntArithmetic(sql.OpMul, days, value.Day)
	if !nanos.IsNull() {
		nanos = sql.IntArithmetic(sql.OpAdd, nanos.Int(), clock)
	}
	return sql.WithDays(sql.MakeInterval(months, nanos), days)
}

func justifyHours(v value.Value) value.Value { return value.Interval(v.Months(), v.Nanos()) }

func justifyDays(v value.Value) value.Value {
	days := int64(v.Months())*30 + v.Days()
	return intervalOfParts(days/30, days%30, v.Clock())
}

func justifyInterval(v value.Value) value.Value {
	days, clock := int64(v.Months())*30+v.Nanos()/value.Day, v.Nanos()%value.Day
	switch {
	case days > 0 && clock < 0:
		days, clock = days-1, clock+value.Day
	case days < 0 && clock > 0:
		days, clock = days+1, clock-value.Day
	}
	return intervalOfParts(days/30, days%30, clock)
}

// Age subtracts two times part by part, and borrows from the earlier one's month.
var Age = &sql.Function{Params: takes(tTime, tTime), Result: tInterval, Eval: func(a, b, _ value.Value) value.Value {
	sign := int64(1)
	if a.Nanos() < b.Nanos() {
		a, b, sign = b, a, -1
	}
	late, early := sql.GoTime(a), sql.GoTime(b)
	months := int64((late.Year()-early.Year())*12 + int(late.Month()-early.Month()))
	days := int64(late.Day() - early.Day())
	clock := sinceMidnight(a) - sinceMidnight(b)
	if clock < 0 {
		days, clock = days-1, clock+value.Day
	}
	if days < 0 {
		months, days = months-1, days+int64(sql.DaysInMonth(early.Year(), early.Month()))
	}
	return intervalOfParts(sign*months, sign*days, sign*clock)
}}

func sinceMidnight(t value.Value) int64 { return (t.Nanos()%value.Day + value.Day) % value.Day }

func isWholeWithin(v value.Value, least, most int) bool {
	return v.Kind() == value.KindInt && v.Int() >= int64(least) && v.Int() <= int64(most)
}

func makeDate(year, month, day value.Value) value.Value {
	y, m := int(year.Int()), time.Month(month.Int())
	if !isWholeWithin(year, 1, 9999) || !isWholeWithin(month, 1, 12) || !isWholeWithin(day, 1, sql.DaysInMonth(y, m)) {
		return value.Null
	}
	return sql.FromGoTime(time.Date(y, m, int(day.Int()), 0, 0, 0, 0, time.UTC))
}

func makeTime(hour, minute, seconds value.Value) value.Value {
	if !isWholeWithin(hour, 0, 23) || !isWholeWithin(minute, 0, 59) || seconds.Float() < 0 || seconds.Float() > 60 {
		return value.Null
	}
	nanos := sql.ScaleInterval(sql.OpMul, value.Interval(0, value.Second), seconds).Nanos()
	return value.Interval(0, hour.Int()*value.Hour+minute.Int()*value.Minute+nanos).WithDays(0)
}

// TruncInterval is date_trunc for an interval. unit is an interval of that length.
var TruncInterval = &sql.Function{Params: takes(tInterval, tInterval), Result: tInterval, Eval: func(v, unit, _ value.Value) value.Value {
	if unit.Months() != 0 {
		return value.Interval(v.Months()-v.Months()%unit.Months(), 0)
	}
	clock := v.Clock() - v.Clock()%unit.Nanos()
	if unit.Nanos() == value.Day {
		clock = 0
	}
	return intervalOfParts(int64(v.Months()), v.Days(), clock)
}}

// toMicroseconds rounds an interval as PostgreSQL does, so that a third of a second is 00:00:00.333333.
// It is for results whose inputs had no nanoseconds of their own.
func toMicroseconds(span value.Value) value.Value {
	if span.IsNull() {
		return span
	}
	pairs, rest := span.Clock()/2000, span.Clock()%2000
	micros := 2*pairs + int64(math.RoundToEven(float64(rest)/1000))
	return intervalOfParts(int64(span.Months()), span.Days(), micros*1000)
}

func scalingIntervals(op sql.Op) *sql.Function {
	return &sql.Function{Params: takes(tInterval, tNumber), Result: tInterval, Eval: func(span, by, _ value.Value) value.Value {
		if op == sql.OpMul && by.Kind() == value.KindInt {
			return sql.ScaleInterval(op, span, by)
		}
		if by.Kind() == value.KindNumeric {
			by = value.Float(by.Float()) // as PostgreSQL does
		}
		if op == sql.OpDiv && by.IsZero() {
			return value.Null
		}
		factor := sql.Decimal(by)
		if op == sql.OpDiv {
			factor.Inv(factor)
		}
		if span.Nanos()%1000 != 0 {
			return sql.ScaleBy(span, factor)
		}
		return toMicroseconds(sql.ScaleBy(span, factor))
	}}
}

var MultiplyInterval, DivideInterval = scalingIntervals(sql.OpMul), scalingIntervals(sql.OpDiv)

// FloatToPlaces rounds a float by its exact value, as PostgreSQL does for double precision.
func FloatToPlaces(v value.Value, places int) string {
	if v.Kind() != value.KindFloat {
		return DecimalToPlaces(v, places)
	}
	return strconv.FormatFloat(v.Float(), 'f', places, 64)
}

// DecimalToPlaces rounds a number as it is written, as PostgreSQL does for numeric.
func DecimalToPlaces(v value.Value, places int) string {
	return v.Decimal().Round(places, numeric.Nearest).String()
}

package sql

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/formatting"
)

func init() {
	define("age", 1, 2, takes(tTime, tTime), func(t *translator, args []*Expr) *Expr {
		if len(args) == 1 {
			args = []*Expr{t.asWallClock(t.currentTime(), Date), args[0]}
		}
		return t.call("age", age, t.literalLike(args[0], args[1]), t.literalLike(args[1], args[0]))
	})
	define("make_timestamp", 6, 6, takes(tNumber, tNumber, tNumber, tNumber, tNumber, tNumber), (*translator).makeTimestamp)
	define("make_timestamptz", 6, 7, takes(tNumber, tNumber, tNumber, tNumber, tNumber, tNumber, tString), func(t *translator, args []*Expr) *Expr {
		if len(args) == 6 {
			return t.asInstant(t.makeTimestamp(args))
		}
		name := args[6]
		if name.isText() && name.Value.Str() != "" && name.Value.Str()[0] <= '9' {
			t.fail("make_timestamptz takes a zone's name, not an offset")
		}
		return t.inZone(name, t.makeTimestamp(args))
	})
	define("to_timestamp", 1, 2, nil, func(t *translator, args []*Expr) *Expr {
		if len(args) == 1 {
			return t.call("to_timestamp", timeFunctions["to_timestamp"], args...)
		}
		t.useZone("to_timestamp of a string", nil)
		return t.readTime("read_timestamp", args[0], args[1], true)
	})
	define("to_date", 2, 2, twoStrings, func(t *translator, args []*Expr) *Expr {
		return t.withoutSessionZone(func() *Expr { return t.asWallClock(t.readTime("read_date", args[0], args[1], false), Date) })
	})
	timeFunctions["make_date"] = &function{params: takes(tNumber, tNumber, tNumber), result: tTime, declares: always(Declared{Kind: Date}), eval: makeDate}
	timeFunctions["make_time"] = &function{params: takes(tNumber, tNumber, tNumber), result: tInterval, declares: always(Declared{Kind: TimeOfDay}), eval: makeTime}
	timeFunctions["justify_hours"] = overIntervals(justifyHours)
	timeFunctions["justify_days"] = overIntervals(justifyDays)
	timeFunctions["justify_interval"] = overIntervals(justifyInterval)
}

func overIntervals(f func(value.Value) value.Value) *function {
	return &function{params: takes(tInterval), result: tInterval, eval: func(v, _, _ value.Value) value.Value { return f(v) }}
}

// intervalOfParts makes an interval from PostgreSQL's three parts.
func intervalOfParts(months, days, clock int64) value.Value {
	nanos := intArithmetic(OpMul, days, value.Day)
	if !nanos.IsNull() {
		nanos = intArithmetic(OpAdd, nanos.Int(), clock)
	}
	return withDays(makeInterval(months, nanos), days)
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

// age subtracts two times part by part, and borrows from the earlier one's month.
var age = &function{params: takes(tTime, tTime), result: tInterval, eval: func(a, b, _ value.Value) value.Value {
	sign := int64(1)
	if a.Nanos() < b.Nanos() {
		a, b, sign = b, a, -1
	}
	late, early := goTime(a), goTime(b)
	months := int64((late.Year()-early.Year())*12 + int(late.Month()-early.Month()))
	days := int64(late.Day() - early.Day())
	clock := sinceMidnight(a) - sinceMidnight(b)
	if clock < 0 {
		days, clock = days-1, clock+value.Day
	}
	if days < 0 {
		months, days = months-1, days+int64(daysInMonth(early.Year(), early.Month()))
	}
	return intervalOfParts(sign*months, sign*days, sign*clock)
}}

func sinceMidnight(t value.Value) int64 { return (t.Nanos()%value.Day + value.Day) % value.Day }

func daysInMonth(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

func isWholeWithin(v value.Value, least, most int) bool {
	return v.Kind() == value.KindInt && v.Int() >= int64(least) && v.Int() <= int64(most)
}

func makeDate(year, month, day value.Value) value.Value {
	y, m := int(year.Int()), time.Month(month.Int())
	if !isWholeWithin(year, 1, 9999) || !isWholeWithin(month, 1, 12) || !isWholeWithin(day, 1, daysInMonth(y, m)) {
		return value.Null
	}
	return fromGoTime(time.Date(y, m, int(day.Int()), 0, 0, 0, 0, time.UTC))
}

func makeTime(hour, minute, seconds value.Value) value.Value {
	if !isWholeWithin(hour, 0, 23) || !isWholeWithin(minute, 0, 59) || seconds.Float() < 0 || seconds.Float() > 60 {
		return value.Null
	}
	nanos := scaleInterval(OpMul, value.Interval(0, value.Second), seconds).Nanos()
	return value.Interval(0, hour.Int()*value.Hour+minute.Int()*value.Minute+nanos).WithDays(0)
}

func (t *translator) makeTimestamp(args []*Expr) *Expr {
	return t.arithmetic(OpAdd, t.scalar("make_date", args[:3]), t.scalar("make_time", args[3:6]))
}

// truncInterval is date_trunc for an interval. unit is an interval of that length.
var truncInterval = &function{params: takes(tInterval, tInterval), result: tInterval, eval: func(v, unit, _ value.Value) value.Value {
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

func scalingIntervals(op Op) *function {
	return &function{params: takes(tInterval, tNumber), result: tInterval, eval: func(span, by, _ value.Value) value.Value {
		if op == OpMul && by.Kind() == value.KindInt {
			return scaleInterval(op, span, by)
		}
		if by.Kind() == value.KindNumeric {
			by = value.Float(by.Float()) // as PostgreSQL does
		}
		if op == OpDiv && by.IsZero() {
			return value.Null
		}
		factor := decimal(by)
		if op == OpDiv {
			factor.Inv(factor)
		}
		if span.Nanos()%1000 != 0 {
			return scaleBy(span, factor)
		}
		return toMicroseconds(scaleBy(span, factor))
	}}
}

var multiplyInterval, divideInterval = scalingIntervals(OpMul), scalingIntervals(OpDiv)

// intervalArithmetic makes an interval times or divided by a number, or returns nil.
func (b *builder) intervalArithmetic(op Op, left, right *Expr) *Expr {
	if op == OpMul && right.Type == tInterval {
		left, right = right, left
	}
	switch {
	case left.Type != tInterval || !mayBeNumber(right):
		return nil
	case op == OpMul:
		return b.call("multiply_interval", multiplyInterval, left, b.beforeScaling(left, right, otherProduct))
	case op == OpDiv:
		return b.call("divide_interval", divideInterval, left, b.beforeScaling(left, b.unlessZero(right), otherQuotient))
	}
	return nil
}

func (b *builder) template(function string, e *Expr) string {
	if !e.isText() || len(e.Value.Str()) > maxLiteralBytes {
		b.fail("%s needs a short constant template", function)
	}
	return e.Value.Str()
}

// toChar formats a time or a number.
func (b *builder) toChar(e, template *Expr) *Expr {
	text := b.template("to_char", template)
	if b.original {
		return b.originalToChar(e, template)
	}
	// A field could be either, but no template is both.
	number, err := formatting.CompileNumber(text)
	if err == nil && mayBeNumber(e) {
		return b.numberToChar(e, template, number)
	}
	var compiled *formatting.Time
	if e.Type != tNumber {
		compiled, err = formatting.CompileTime(text)
	}
	if err != nil {
		b.fail("to_char: %v", err)
	}
	if e.Type == tInterval {
		return b.intervalToChar(e, template, compiled)
	}
	if upper := strings.ToUpper(text); e.Declared.Kind == Date && (strings.Contains(upper, "TZ") || strings.Contains(upper, "OF")) {
		b.useZone(localAsInstant, nil)
	}
	name, hasZone := "to_char", e.Declared.Kind != Timestamp
	if !hasZone {
		name = "local_to_char"
	}
	f := &function{params: takes(tTime, tString), result: tString,
		eval: func(t, _, _ value.Value) value.Value { return value.String(compiled.Format(goTime(t), hasZone)) }}
	if compiled.Step() != 0 {
		f.grid = fixedGrid(int64(compiled.Step()))
	}
	return b.call(name, f, e, template)
}

func (b *builder) intervalToChar(e, template *Expr, compiled *formatting.Time) *Expr {
	_, err := compiled.FormatInterval(0, 0)
	if err != nil {
		b.fail("to_char: %v", err)
	}
	eval := func(span, _, _ value.Value) value.Value {
		if span.Days() < 0 || span.Clock() < 0 {
			return value.Null // PostgreSQL would give each part a sign of its own.
		}
		text, _ := compiled.FormatInterval(int(span.Days()), time.Duration(span.Clock()))
		return value.String(text)
	}
	return b.call("interval_to_char", &function{params: takes(tInterval, tString), result: tString, eval: eval}, b.withQueryCaveat(e, negativeSpan), template)
}

func (b *builder) numberToChar(e, template *Expr, compiled *formatting.Number) *Expr {
	if b.floating {
		return b.floatingToChar(e, template, compiled)
	}
	places := compiled.Places()
	eval := func(v, _, _ value.Value) value.Value { return value.String(compiled.Format(floatToPlaces(v, places))) }
	e = b.warnOfWholes(e, lastDigitOfWholes, b.constant(value.Int(int64(places))))
	return b.call("number_to_char", &function{params: takes(tNumber, tString), result: tString, eval: eval}, e, template)
}

// floatToPlaces rounds a float by its exact value, as PostgreSQL does for double precision.
func floatToPlaces(v value.Value, places int) string {
	if v.Kind() != value.KindFloat {
		return decimalToPlaces(v, places)
	}
	return strconv.FormatFloat(v.Float(), 'f', places, 64)
}

// decimalToPlaces rounds a number as it is written, as PostgreSQL does for numeric.
func decimalToPlaces(v value.Value, places int) string {
	return v.Decimal().Round(places, numeric.Nearest).String()
}

// readTime is to_timestamp(text, template). Without applyOffset it gives the time as written.
func (b *builder) readTime(name string, text, template *Expr, applyOffset bool) *Expr {
	compiled, err := formatting.CompileTime(b.template("reading a time", template))
	if err == nil {
		err = compiled.CheckReadable()
	}
	if err != nil {
		b.fail("the template %s: %v", abbreviate(template.String()), err)
	}
	eval := func(s, _, _ value.Value) value.Value {
		t, offset, ok := compiled.Parse(s.Str())
		if !ok {
			return value.Null
		}
		if applyOffset {
			t = t.Add(-offset)
		}
		return fromGoTime(t)
	}
	text = b.withQueryCaveat(text, looseTemplate(compiled), template)
	return b.call(name, &function{params: twoStrings, result: tTime, eval: eval}, text, template)
}

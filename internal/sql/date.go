package sql

import (
	"regexp"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// dateArithmetic makes the operators that only dates and times of day have, or returns nil.
func (b *builder) dateArithmetic(op Op, left, right *Expr) *Expr {
	if op != OpAdd && op != OpSub {
		return nil
	}
	if op == OpSub {
		left, right = b.literalLike(left, right), b.literalLike(right, left)
	} else if right.Declared.Kind == Date || right.Declared.Kind == TimeOfDay && left.Type == tInterval {
		left, right = right, left
	}
	day := b.constant(value.Interval(0, value.Day))
	switch l, r := left.Declared.Kind, right.Declared.Kind; {
	case l == Date && r == Date && op == OpSub:
		return b.call("days_between", daysBetween, left, right)
	case l == Date && (right.Type == tNumber || right.Type == tAny && !right.temporal && !right.isText()):
		days := b.call("whole_number", wholeNumber, right)
		return b.declareAs(b.arithmetic(op, left, b.arithmetic(OpMul, day, days)), Date)
	case l == TimeOfDay && r != TimeOfDay && right.Type != tTime:
		return b.call("to_time_of_day", toTimeOfDay, b.arithmetic(op, left, right))
	}
	return nil
}

var daysBetween = &function{params: takes(tTime, tTime), result: tNumber, declares: alwaysInteger,
	eval: func(a, b, _ value.Value) value.Value { return value.Int(a.Nanos()/value.Day - b.Nanos()/value.Day) }}

var wholeNumber = &function{params: takes(tNumber), result: tNumber, declares: alwaysInteger,
	eval: func(n, _, _ value.Value) value.Value {
		if n.Kind() != value.KindInt {
			return value.Null
		}
		return n
	}}

// toTimeOfDay is a cast to time, which is kept as the interval since midnight.
var toTimeOfDay = converting(tInterval, always(Declared{Kind: TimeOfDay}), func(v value.Value) value.Value {
	if v.Kind() == value.KindString {
		t, ok := parseTime("1970-01-01 " + v.Str())
		if ok && t.UnixNano() == value.Day {
			return value.Interval(0, value.Day).WithDays(0) // 24:00
		}
		if ok {
			v = value.Time(wallClockOf("1970-01-01 " + v.Str()).UnixNano())
		} else {
			v = fromText(v, tTime, parseInstant)
		}
	}
	if v.Kind() != value.KindTime && v.Kind() != value.KindInterval {
		return value.Null
	}
	return value.Interval(0, sinceMidnight(v))
})

// asTimeOfDay casts e to time.
func (b *builder) asTimeOfDay(e *Expr) *Expr {
	b.noteLocalTimeOf(e)
	switch {
	case b.earlier:
	case e.isText() && !b.inDelete: // It may have a date, an offset, or AM or PM.
		for _, text := range []string{e.Value.Str(), "1970-01-01 " + e.Value.Str()} {
			local := withoutOffset(b.isoTime(text))
			_, isTime := parseTime(local)
			if isTime && strings.Contains(e.Value.Str(), ":") && !strings.Contains(local, " 24:") {
				return b.call("to_time_of_day", toTimeOfDay, b.constant(value.String(local)))
			}
		}
	case e.Type == tAny || e.Type == tString:
		e = b.call("without_offset", dropOffset, e)
	}
	return b.call("to_time_of_day", toTimeOfDay, e)
}

var offsetSuffix = regexp.MustCompile(`^(.*:\d\d(?:\.\d+)?|\d+-\d+-\d+) *[+-]\d\d?(?::?\d\d(?::00)?)?$`)

// wallClockOf reads a time as PostgreSQL reads a date or a timestamp without
// time zone: it ignores any offset from UTC. s must be one that parseTime reads.
func wallClockOf(s string) time.Time {
	t, _ := parseTime(withoutOffset(s))
	return t
}

func withoutOffset(s string) string {
	if len(s) > maxLiteralBytes || strings.HasSuffix(s, "Z") {
		return s
	}
	match := offsetSuffix.FindStringSubmatch(strings.TrimSpace(s))
	if match == nil {
		return s
	}
	return match[1]
}

// dropOffset leaves the date and the time of day that a string has, as written.
var dropOffset = &function{params: takes(tAny), result: tAny, eval: func(v, _, _ value.Value) value.Value {
	if v.Kind() != value.KindString {
		return v
	}
	return value.String(withoutOffset(v.Str()))
}}

// asWallClock casts e to a Date or a Timestamp.
func (b *builder) asWallClock(e *Expr, kind DeclaredKind) *Expr {
	b.noteLocalTimeOf(e)
	switch {
	case e.isText() && !b.original:
		text := b.isoTime(e.Value.Str())
		local, _, namesZone := cutZone(text)
		if !namesZone {
			local = withoutOffset(text)
		}
		e = b.withoutSessionZone(func() *Expr { return b.parseLiteral(local, tTime) })
	case e.Type != tTime && b.earlier:
		e = b.call("to_time", casts[tTime], e)
	case e.Type != tTime:
		e = b.call("to_time", casts[tTime], b.call("without_offset", dropOffset, e))
	}
	if kind == Date && !e.clamped {
		e = b.bucket(e, value.Day, 0)
	}
	return b.declareAs(e, kind)
}

// literalLike reads a quoted literal as a date, a timestamp or a time of day if other is one.
func (b *builder) literalLike(e, other *Expr) *Expr {
	if !e.isText() || other.Declared.Kind < Date {
		return e
	}
	text := e.Value.Str()
	if isWallClock(other) {
		text = b.isoTime(text)
	}
	_, isTime := parseTime(text)
	_, _, namesZone := cutZone(text)
	switch {
	case (isTime || namesZone) && isWallClock(other):
		return b.asWallClock(e, other.Declared.Kind)
	case other.Declared.Kind == TimeOfDay:
		clock := b.asTimeOfDay(e)
		if clock.isConst() {
			return clock
		}
	}
	return e
}

// literalLikeTimestamp is literalLike for the places where a literal beside a date is an instant.
func (b *builder) literalLikeTimestamp(e, other *Expr) *Expr {
	if other.Declared.Kind != Timestamp {
		return e
	}
	return b.literalLike(e, other)
}

package bind

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// dateArithmetic makes the operators that only dates and times of day have, or returns nil.
func (b *builder) dateArithmetic(op sql.Op, left, right *sql.Expr) *sql.Expr {
	if op != sql.OpAdd && op != sql.OpSub {
		return nil
	}
	if op == sql.OpSub {
		left, right = b.literalLike(left, right), b.literalLike(right, left)
	} else if right.Declared.Kind == sql.Date || right.Declared.Kind == sql.TimeOfDay && left.Type == tInterval {
		left, right = right, left
	}
	day := b.constant(value.Interval(0, value.Day))
	switch l, r := left.Declared.Kind, right.Declared.Kind; {
	case l == sql.Date && r == sql.Date && op == sql.OpSub:
		return b.call("days_between", functions.DaysBetween, left, right)
	case l == sql.Date && (right.Type == tNumber || right.Type == tAny && !right.Temporal && !isText(right)):
		days := b.call("whole_number", functions.WholeNumber, right)
		return b.DeclareAs(b.arithmetic(op, left, b.arithmetic(sql.OpMul, day, days)), sql.Date)
	case l == sql.TimeOfDay && r != sql.TimeOfDay && right.Type != tTime:
		return b.call("to_time_of_day", functions.ToTimeOfDay, b.arithmetic(op, left, right))
	}
	return nil
}

// asTimeOfDay casts e to time.
func (b *builder) asTimeOfDay(e *sql.Expr) *sql.Expr {
	b.noteLocalTimeOf(e)
	switch {
	case b.earlier:
	case isText(e) && !b.inDelete: // It may have a date, an offset, or AM or PM.
		for _, text := range []string{e.Value.Str(), "1970-01-01 " + e.Value.Str()} {
			local := sql.WithoutOffset(b.isoTime(text))
			_, isTime := sql.ParseTime(local)
			if isTime && strings.Contains(e.Value.Str(), ":") && !strings.Contains(local, " 24:") {
				return b.call("to_time_of_day", functions.ToTimeOfDay, b.constant(value.String(local)))
			}
		}
	case e.Type == tAny || e.Type == tString:
		e = b.call("without_offset", functions.DropOffset, e)
	}
	return b.call("to_time_of_day", functions.ToTimeOfDay, e)
}

// asWallClock casts e to a Date or a Timestamp.
func (b *builder) asWallClock(e *sql.Expr, kind sql.DeclaredKind) *sql.Expr {
	b.noteLocalTimeOf(e)
	switch {
	case isText(e) && !b.original:
		text := b.isoTime(e.Value.Str())
		local, _, namesZone := sql.CutZone(text)
		if !namesZone {
			local = sql.WithoutOffset(text)
		}
		e = b.withoutSessionZone(func() *sql.Expr { return b.parseLiteral(local, tTime) })
	case e.Type != tTime && b.earlier:
		e = b.call("to_time", functions.Casts[tTime], e)
	case e.Type != tTime:
		e = b.call("to_time", functions.Casts[tTime], b.call("without_offset", functions.DropOffset, e))
	}
	if kind == sql.Date && !e.Clamped {
		e = b.bucket(e, value.Day, 0)
	}
	return b.DeclareAs(e, kind)
}

// literalLike reads a quoted literal as a date, a timestamp or a time of day if other is one.
func (b *builder) literalLike(e, other *sql.Expr) *sql.Expr {
	if !isText(e) || other.Declared.Kind < sql.Date {
		return e
	}
	text := e.Value.Str()
	if isWallClock(other) {
		text = b.isoTime(text)
	}
	_, isTime := sql.ParseTime(text)
	_, _, namesZone := sql.CutZone(text)
	switch {
	case (isTime || namesZone) && isWallClock(other):
		return b.asWallClock(e, other.Declared.Kind)
	case isTimeOfDay(other):
		clock := b.asTimeOfDay(e)
		if clock.IsConst() {
			return clock
		}
	}
	return e
}

// literalBeside is literalLike for a value that is compared with other, or stands in for it. Beside a time of day it is no interval.
func (b *builder) literalBeside(e, other *sql.Expr) *sql.Expr {
	e = b.literalLike(e, other)
	if isText(e) && isTimeOfDay(other) {
		const refusal = "%s is not a valid time of day: write one like '09:00'"
		if !b.inDelete {
			b.Fail(refusal, sql.Abbreviate(e.String()))
		}
		b.misread = fmt.Sprintf(refusal, sql.Abbreviate(e.String()))
	}
	return e
}

func isTimeOfDay(e *sql.Expr) bool { return e.Declared.Kind == sql.TimeOfDay }

// timesOfDayAlike reads the text among the arguments of greatest or least as times of day, if another is one.
func (b *builder) timesOfDayAlike(args []*sql.Expr) []*sql.Expr {
	i := slices.IndexFunc(args, isTimeOfDay)
	if i < 0 {
		return args
	}
	return sql.Map(args, func(e *sql.Expr) *sql.Expr {
		clock := b.literalBeside(e, args[i])
		if !b.inDelete {
			return clock
		}
		if clock != e && clock.Value != sql.ParseInterval(e.Value.Str()) { // which is what every dialect reads here
			b.misread = fmt.Sprintf("in a delete, write the time of day %s without an offset", sql.Abbreviate(e.String()))
		}
		return e
	})
}

// literalLikeTimestamp is literalLike for the places where a literal beside a date is an instant.
func (b *builder) literalLikeTimestamp(e, other *sql.Expr) *sql.Expr {
	if other.Declared.Kind != sql.Timestamp {
		return e
	}
	return b.literalLike(e, other)
}

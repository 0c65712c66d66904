package bind

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// A quoted literal that reads as a time is one beside a field's string that holds a time.
// Beside any other string it is text. So is it beside what a cast or a function has made text.

func (b *builder) mayMeetTime(literal, other *sql.Expr) bool {
	return !b.textual && literal.Quoted && (other.OfField || other.Type == tAny && !other.IsConst() && !other.Temporal)
}

// timesForEquality returns the sides of an equality, with one spelling for each instant if one side is a quoted time.
func (b *builder) timesForEquality(left, right *sql.Expr) (*sql.Expr, *sql.Expr) {
	for _, side := range [][2]*sql.Expr{{left, right}, {right, left}} {
		if order := b.dayOrder(side[1], side[0], true); order != nil {
			return order, b.constant(value.Int(0))
		}
		text := side[0].Value.Str()
		if _, isTime := sql.TimeInString(text); isTime && b.mayMeetTime(side[0], side[1]) {
			b.noteZoneOfClock(text)
			return b.call("instant_text", functions.InstantText, left), b.call("instant_text", functions.InstantText, right)
		}
	}
	return left, right
}

// timeOrder compares a field with a quoted time, and gives -1, 0 or 1. It returns nil for other operands.
func (b *builder) timeOrder(e, literal *sql.Expr) *sql.Expr {
	if !b.mayMeetTime(literal, e) {
		return nil
	}
	if order := b.dayOrder(e, literal, false); order != nil {
		return order
	}
	instant, isTime := b.instantOf(literal.Value.Str())
	if !isTime {
		return nil
	}
	return b.call("time_order", functions.TimeOrder(instant, instant), e, literal, b.constant(value.String(functions.InstantAsText(instant))))
}

// dateWithOffset is how JDBC sends a date. Without the space it could be an hour of that day.
var dateWithOffset = regexp.MustCompile(`^(\d{4}-\d\d-\d\d) [+-][\d:]+$`)

// dayOrder is timeOrder for such a literal, under any operator. As in PostgreSQL, the offset counts beside a time, and not beside a date.
func (b *builder) dayOrder(e, literal *sql.Expr, forEquality bool) *sql.Expr {
	if !b.mayMeetTime(literal, e) {
		return nil
	}
	parts := dateWithOffset.FindStringSubmatch(literal.Value.Str())
	if parts == nil {
		return nil
	}
	instant, isTime := sql.ParseTime(parts[0])
	day, _ := sql.ParseTime(parts[1])
	switch {
	case !isTime:
	case !b.inDelete:
		return b.call("day_order", functions.TimeOrder(instant, day), e, literal, b.constant(value.String(functions.InstantAsText(instant))))
	case forEquality || !instant.Equal(day):
		b.misread = fmt.Sprintf("in a delete, write %s as a date without an offset, or with a time of day, or cast it to text", literal)
	}
	return nil
}

// instantOf reads a literal as a cast to timestamptz does, but in any year.
func (b *builder) instantOf(text string) (instant time.Time, isTime bool) {
	if b.inDelete && (&builder{Now: value.Time(0)}).isoTime(text) != text {
		b.Fail("in a delete, write the time %s like '2026-03-21T22:00:00Z', or cast it to text", sql.Literal(value.String(text)))
	}
	text = b.isoTime(text)
	instant, isTime = sql.ParseTime(text)
	if isTime {
		b.noteZoneOfClock(text)
		return instant, true
	}
	if _, _, namesZone := sql.CutZone(text); namesZone {
		read := b.parseLiteral(text, tTime)
		return sql.GoTime(read.Value), read.IsConst()
	}
	return instant, false
}

// noteZoneOfClock leaves out a bare date, which mostly meets other bare dates, where no zone matters.
func (b *builder) noteZoneOfClock(literal string) {
	if strings.Contains(literal, ":") && !sql.NamesInstant(literal) {
		b.useZone("a time without an offset", nil)
	}
}

package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Statements run in UTC, and PostgreSQL runs them in the session's time zone. A client may be unable
// to ask for UTC when it connects, as JDBC is. So the planner notes each place where PostgreSQL would
// consult that zone, and such a session's statement is refused if it has one.

// zoneUse is such a place.
type zoneUse struct {
	what string
	// sameIn, if set, reports whether a zone is sure to give the result that UTC gives.
	sameIn func(*zone.Zone) bool
}

func (b *builder) useZone(what string, sameIn func(*zone.Zone) bool) {
	if b.inDelete || b.zoneless || slices.ContainsFunc(b.zoneUses[max(0, len(b.zoneUses)-1):], func(u zoneUse) bool { return u.sameIn == nil }) {
		return // Nothing need be noted after a use that always refuses.
	}
	b.zoneUses = append(b.zoneUses, zoneUse{what, sameIn})
}

// withoutSessionZone builds what only passes through a timestamptz on its way to a local time.
func (b *builder) withoutSessionZone(build func() *Expr) *Expr {
	defer func(before bool) { b.zoneless = before }(b.zoneless)
	b.zoneless = true
	return build()
}

// ZoneRefusal returns an error if PostgreSQL could give other rows in a session of the named time zone. "" is UTC.
func (p *Plan) ZoneRefusal(name string) error {
	if name == "" {
		return nil
	}
	z := zoneOf(value.String(name))
	for _, use := range p.zoneUses {
		if use.sameIn == nil || z == nil || !use.sameIn(z) {
			return DependsOnZone(use.what, name)
		}
	}
	return nil
}

// ZoneRefusal is [Plan.ZoneRefusal] for the expressions that were checked or compiled.
func (c *RowCompiler) ZoneRefusal(name string) error {
	return (&Plan{zoneUses: c.t.zoneUses}).ZoneRefusal(name)
}

// DependsOnZone is the refusal of something whose meaning depends on the session's zone.
func DependsOnZone(what, name string) error {
	return errorf("%s depends on the session's time zone, %.63q, and statements run only in UTC here: run SET TIME ZONE 'UTC' first, "+
		"or name the zone with AT TIME ZONE, give each time its offset, and write intervals in hours", what, name)
}

// NamesInstant reports whether the text of a time says how far it is from UTC.
func NamesInstant(text string) bool {
	text = strings.ToLower(strings.TrimSpace(text))
	_, _, namesZone := cutZone(text)
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(text, suffix) }
	return namesZone || withoutOffset(text) != text || slices.ContainsFunc([]string{"z", "utc", "gmt", "epoch", "infinity", "now"}, hasSuffix)
}

// mayBeInstant reports whether e may be a timestamptz.
func mayBeInstant(e *Expr) bool {
	return (e.Type == tTime || e.Type == tAny && e.temporal) && !isWallClock(e) && !e.isNull()
}

// zonelessCalls take a timestamptz and consult no zone, or else note that where they are built. Any other call is taken to.
var zonelessCalls = []string{
	"extract_epoch", "epoch_bucket", "extract_second", "extract_millisecond", "extract_microsecond", "date_bin", "date_bin_any", "round_seconds",
	"to_local", "as_time", "greatest", "least", "not_distinct", "typeof", "sort_key", "entry",
}

// noteZoneOf is told of every operator, before its constants are folded.
func (b *builder) noteZoneOf(e *Expr) {
	i := slices.IndexFunc(e.Args, mayBeInstant)
	switch {
	case i < 0 || e.isCall("date_bin"):
	case e.Op == OpCall && !slices.Contains(zonelessCalls, e.Name) && !strings.HasPrefix(e.Name, "local_trunc_"):
		b.useZone("taking a timestamptz apart or writing it as text", nil)
	case e.Op == OpAdd || e.Op == OpSub:
		if span := e.Args[1-i]; span.Type == tInterval && !span.isClockSpan() || span.Type == tAny && span.temporal {
			b.useZone("adding days or months to a timestamptz", b.sameSumIn(e.Op, e.Args[i], span))
		}
		fallthrough
	default:
		b.noteMixedTimes(e.Args)
	}
}

func (b *builder) noteMixedTimes(exprs []*Expr) {
	// A field of strings may be a timestamptz column in PostgreSQL.
	mayBeZoned := func(e *Expr) bool { return mayBeInstant(e) || e.Op == OpSlot && e.Type == tAny }
	if slices.ContainsFunc(exprs, mayBeZoned) && slices.ContainsFunc(exprs, isWallClock) {
		b.useZone(localAsInstant, nil)
	}
}

const localAsInstant = "taking a date or a timestamp for a timestamptz"

// asInstant takes a time for a timestamptz.
func (b *builder) asInstant(e *Expr) *Expr {
	if isWallClock(e) {
		b.useZone(localAsInstant, nil)
	}
	return b.declareAs(e, Undeclared)
}

// noteLocalTimeOf is for a cast to date, timestamp or time. A field of strings may be a timestamptz column in PostgreSQL.
func (b *builder) noteLocalTimeOf(e *Expr) {
	mayBeField := !e.isConst() && (e.Type == tAny || e.Type == tString)
	if mayBeInstant(e) || mayBeField || e.isText() && strings.EqualFold(strings.TrimSpace(e.Value.Str()), "now") {
		b.useZone("the date or the local time of a timestamptz", nil)
	}
}

// isClockSpan reports whether e is an interval that never has days or months, whose lengths depend on the zone.
func (e *Expr) isClockSpan() bool {
	switch {
	case e.isConst():
		return e.isNull() || e.Type == tInterval && e.Value.Months() == 0 && e.Value.Days() == 0
	case e.Op == OpAdd || e.Op == OpSub:
		return e.Type == tInterval && e.Args[0].isClockSpan() && e.Args[1].isClockSpan()
	case e.Op == OpMul || e.isCall("multiply_interval") || e.isCall("divide_interval"):
		return slices.ContainsFunc(e.Args, (*Expr).isClockSpan)
	}
	return e.clockSpan
}

// sameSumIn is the sameIn of t op span. It is nil unless both are known while planning.
func (b *builder) sameSumIn(op Op, t, span *Expr) func(*zone.Zone) bool {
	at, by := t.Value, span.Value
	if t == b.nowSlot {
		at = b.now
	}
	if at.IsNull() || by.IsNull() {
		return nil
	}
	return func(z *zone.Zone) bool {
		// PostgreSQL adds the months and then the days, each by the local calendar.
		moved := at
		for _, part := range []value.Value{value.Interval(by.Months(), 0), value.Interval(0, by.Days()*value.Day)} {
			inUTC, local := temporalArithmetic(op, moved, part), temporalArithmetic(op, toLocal(z, moved), part)
			if inUTC.IsNull() || local.IsNull() || part != value.Interval(0, 0) && fromLocal(z, local) != inUTC {
				return false
			}
			moved = inUTC
		}
		return true
	}
}

// noteTruncation is for date_trunc without a zone. width is zero for months.
func (b *builder) noteTruncation(t *Expr, width int64) {
	switch {
	case t.Type == tInterval || t.Declared.Kind == Timestamp:
	case t.Declared.Kind == Date || width == 0 || width >= value.Day:
		b.useZone("date_trunc of a date or a timestamptz", nil)
	default:
		b.useZone("date_trunc of a timestamptz", func(z *zone.Zone) bool { return int64(z.Step)%width == 0 })
	}
}

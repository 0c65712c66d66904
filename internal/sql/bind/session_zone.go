package bind

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

func (b *builder) useZone(what string, sameIn func(*zone.Zone) bool) {
	if b.inDelete || b.zoneless || slices.ContainsFunc(b.ZoneUses[max(0, len(b.ZoneUses)-1):], func(u sql.ZoneUse) bool { return u.SameIn == nil }) {
		return // Nothing need be noted after a use that always refuses.
	}
	b.ZoneUses = append(b.ZoneUses, sql.ZoneUse{What: what, SameIn: sameIn})
}

// withoutSessionZone builds what only passes through a timestamptz on its way to a local time.
func (b *builder) withoutSessionZone(build func() *sql.Expr) *sql.Expr {
	defer func(before bool) { b.zoneless = before }(b.zoneless)
	b.zoneless = true
	return build()
}

// ZoneRefusal is [Plan.ZoneRefusal] for the expressions that were checked or compiled.
func (c *RowCompiler) ZoneRefusal(name string) error {
	return (&sql.Plan{ZoneUses: c.t.ZoneUses}).ZoneRefusal(name)
}

// mayBeInstant reports whether e may be a timestamptz.
func mayBeInstant(e *sql.Expr) bool {
	return (e.Type == tTime || e.Type == tAny && e.Temporal) && !isWallClock(e) && !e.IsNull()
}

// zonelessCalls take a timestamptz and consult no zone, or else note that where they are built. Any other call is taken to.
var zonelessCalls = []string{
	"extract_epoch", "epoch_bucket", "extract_second", "extract_millisecond", "extract_microsecond", "date_bin", "date_bin_any", "round_seconds",
	"to_local", "as_time", "greatest", "least", "not_distinct", "typeof", "sort_key", "entry",
	sql.ToMicrosecond, "local_bucket",
}

// noteZoneOf is told of every operator, before its constants are folded.
func (b *builder) noteZoneOf(e *sql.Expr) {
	i := slices.IndexFunc(e.Args, mayBeInstant)
	switch {
	case i < 0 || e.IsCall("date_bin"):
	case e.Op == sql.OpCall && !slices.Contains(zonelessCalls, e.Name) && !strings.HasPrefix(e.Name, "local_trunc_"):
		b.useZone("taking a timestamptz apart or writing it as text", nil)
	case e.Op == sql.OpAdd || e.Op == sql.OpSub:
		if span := e.Args[1-i]; span.Type == tInterval && !isClockSpan(span) || span.Type == tAny && span.Temporal {
			b.useZone("adding days or months to a timestamptz", b.sameSumIn(e.Op, e.Args[i], span))
		}
		fallthrough
	default:
		b.noteMixedTimes(e.Args)
	}
}

func (b *builder) noteMixedTimes(exprs []*sql.Expr) {
	// A field of strings may be a timestamptz column in PostgreSQL.
	mayBeZoned := func(e *sql.Expr) bool { return mayBeInstant(e) || e.Op == sql.OpSlot && e.Type == tAny }
	if slices.ContainsFunc(exprs, mayBeZoned) && slices.ContainsFunc(exprs, isWallClock) {
		b.useZone(localAsInstant, nil)
	}
}

const localAsInstant = "taking a date or a timestamp for a timestamptz"

// asInstant takes a time for a timestamptz.
func (b *builder) asInstant(e *sql.Expr) *sql.Expr {
	if isWallClock(e) {
		b.useZone(localAsInstant, nil)
	}
	return b.DeclareAs(e, sql.Undeclared)
}

// noteLocalTimeOf is for a cast to date, timestamp or time. A field of strings may be a timestamptz column in PostgreSQL.
func (b *builder) noteLocalTimeOf(e *sql.Expr) {
	mayBeField := !e.IsConst() && (e.Type == tAny || e.Type == tString)
	if mayBeInstant(e) || mayBeField || isText(e) && strings.EqualFold(strings.TrimSpace(e.Value.Str()), "now") {
		b.useZone("the date or the local time of a timestamptz", nil)
	}
}

// isClockSpan reports whether e is an interval that never has days or months, whose lengths depend on the zone.
func isClockSpan(e *sql.Expr) bool {
	switch {
	case e.IsConst():
		return e.IsNull() || e.Type == tInterval && e.Value.Months() == 0 && e.Value.Days() == 0
	case e.Op == sql.OpAdd || e.Op == sql.OpSub:
		return e.Type == tInterval && isClockSpan(e.Args[0]) && isClockSpan(e.Args[1])
	case e.Op == sql.OpMul || e.IsCall("multiply_interval") || e.IsCall("divide_interval"):
		return slices.ContainsFunc(e.Args, isClockSpan)
	}
	return e.ClockSpan
}

// sameSumIn is the sameIn of t op span. It is nil unless both are known while planning.
func (b *builder) sameSumIn(op sql.Op, t, span *sql.Expr) func(*zone.Zone) bool {
	at, by := t.Value, span.Value
	if t == b.nowSlot {
		at = b.Now
	}
	if at.IsNull() || by.IsNull() {
		return nil
	}
	return func(z *zone.Zone) bool {
		// PostgreSQL adds the months and then the days, each by the local calendar.
		moved := at
		for _, part := range []value.Value{value.Interval(by.Months(), 0), value.Interval(0, by.Days()*value.Day)} {
			inUTC, local := sql.TemporalArithmetic(op, moved, part), sql.TemporalArithmetic(op, functions.ToLocal(z, moved), part)
			if inUTC.IsNull() || local.IsNull() || part != value.Interval(0, 0) && functions.FromLocal(z, local) != inUTC {
				return false
			}
			moved = inUTC
		}
		return true
	}
}

// noteTruncation is for date_trunc without a zone. width is zero for months.
func (b *builder) noteTruncation(t *sql.Expr, width int64) {
	switch {
	case t.Type == tInterval || t.Declared.Kind == sql.Timestamp:
	case t.Declared.Kind == sql.Date || width == 0 || width >= value.Day:
		b.useZone("date_trunc of a date or a timestamptz", nil)
	default:
		b.useZone("date_trunc of a timestamptz", func(z *zone.Zone) bool { return int64(z.Step)%width == 0 })
	}
}

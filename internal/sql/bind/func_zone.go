package bind

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// constantZone returns the zone of a constant, or nil for any other expression.
func (b *builder) constantZone(e *sql.Expr) *zone.Zone {
	b.refuseInDelete("a time zone other than UTC")
	b.ReadsZones = true
	z := sql.ZoneOf(e.Value)
	if z == nil && e.IsConst() && !e.IsNull() {
		b.Fail("the time zone %s is not known; use a name such as 'Europe/Berlin'", sql.Abbreviate(e.String()))
	}
	return z
}

func namesUTC(e *sql.Expr) bool { return isText(e) && isUTC(e.Value.Str()) }

// inZone is AT TIME ZONE. It gives the local time of an instant, and the instant of a local time.
func (b *builder) inZone(name, t *sql.Expr) *sql.Expr {
	t = b.Only(t, tTime, "AT TIME ZONE")
	function, convert, result := "to_local", functions.ToLocal, sql.Timestamp
	if t.Declared.Kind == sql.Timestamp {
		function, convert, result = "from_local", functions.FromLocal, sql.Undeclared
	} else if t.Declared.Kind == sql.Date {
		b.useZone(localAsInstant, nil)
	}
	if !namesUTC(name) {
		t = b.call(function, functions.OverZone(b.constantZone(name), convert), t, name)
	}
	return b.DeclareAs(t, result)
}

// dateTruncInZone is date_trunc(unit, t, zone).
func (b *builder) dateTruncInZone(unit, t, name *sql.Expr) *sql.Expr {
	t = b.asInstant(b.Only(t, tTime, "date_trunc"))
	width := sql.Units[b.unitArgument("date_trunc", unit)].Nanos
	if width == 0 || width >= value.Day || namesUTC(name) {
		return b.inZone(name, b.dateTrunc(unit, b.inZone(name, t)))
	}
	// Within a day the offset is kept, so that the hour which clocks repeat stays two hours.
	z := b.constantZone(name)
	f := functions.OverZone(z, func(z *zone.Zone, t value.Value) value.Value {
		local := t.Nanos()%width + z.Offset(t.Nanos())
		return functions.Shifted(t, sql.Grid{Width: width}.Floor(local)-local)
	})
	if z != nil {
		f.Grid = functions.FixedGrid(sql.GCD(width, int64(z.Step)))
	}
	return b.call("local_trunc_"+strconv.FormatInt(width, 10), f, t, name)
}

// timeBucket is time_bucket, whose third argument, if any, is a zone or an origin.
func (b *builder) timeBucket(args []*sql.Expr) *sql.Expr {
	const name = "time_bucket"
	fromOrigin := func() *sql.Expr { return b.dateBin(name, args, functions.TimescaleOrigin) }
	if len(args) == 2 {
		return fromOrigin()
	}
	switch third := args[2]; {
	case isText(third) && sql.ZoneOf(third.Value) != nil:
		return b.bucketInZone(args[0], args[1], third)
	case b.beforeObjects || third.IsNull() || third.Temporal || third.Type != tAny && third.Type != tString:
		return fromOrigin()
	case !third.IsConst(): // Each event has its own, which may be either.
		isZone := b.call("is_zone", functions.IsZone, third)
		return b.choose([]*sql.Expr{isZone}, []*sql.Expr{b.bucketInZone(args[0], args[1], third), fromOrigin()})
	case strings.IndexFunc(third.Value.Str(), unicode.IsLetter) == 0 && b.isoTime(third.Value.Str()) == third.Value.Str():
		b.constantZone(third) // It is no time, so this refuses it as a zone.
	}
	return fromOrigin()
}

// bucketInZone is time_bucket(width, t, zone).
func (b *builder) bucketInZone(width, t, name *sql.Expr) *sql.Expr {
	t = b.asInstant(b.Only(t, tTime, "time_bucket"))
	if namesUTC(name) {
		return b.inZone(name, b.dateBin("time_bucket", []*sql.Expr{width, b.inZone(name, t)}, functions.TimescaleOrigin))
	}
	width = b.Coerce(width, tInterval, "time_bucket")
	z := b.constantZone(name)
	f := functions.LocalBucket(z)
	if width.IsConst() && !width.IsNull() {
		b.checkWidth("time_bucket", width.Value)
		if z != nil {
			f.Rising, f.Grid = true, functions.FixedGrid(sql.GCD(sql.GCD(width.Value.Nanos(), functions.TimescaleOrigin), int64(z.Step)))
		}
	}
	return b.call("local_bucket", f, t, width, name)
}

// timesOfLocalComparison bounds the times at which f op limit can be true, if f
// would be a rising function of the event's time but for a zone's offsets.
func (b *builder) timesOfLocalComparison(op sql.Op, f *sql.Expr, limit value.Value) sql.Range {
	const margin = int64(zone.MaxOffset)
	if f.IsCall("from_local") && f.Fn.Zone != nil {
		times := sql.AllTime
		if op == sql.OpEq || op == sql.OpGt || op == sql.OpGe {
			times = b.timesOfLocalComparison(sql.OpGe, f.Args[0], value.Time(functions.AddSaturating(limit.Nanos(), -margin)))
		}
		if op == sql.OpEq || op == sql.OpLt || op == sql.OpLe {
			times = times.Intersect(b.timesOfLocalComparison(sql.OpLe, f.Args[0], value.Time(functions.AddSaturating(limit.Nanos(), margin))))
		}
		return times
	}
	inUTC := functions.WithoutZone(f)
	if inUTC == nil {
		return sql.AllTime
	}
	local, _ := b.timesOfComparison(op, inUTC, limit)
	return sql.Range{Min: functions.AddSaturating(local.Min, -margin), Max: functions.AddSaturating(local.Max, margin)}
}

package sql

import (
	"math"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Every time is kept as nanoseconds in UTC. A local time is a Timestamp whose
// nanoseconds are what the zone's clocks show.

// zoneOf returns the zone that a name or an interval stands for, or nil.
func zoneOf(v value.Value) *zone.Zone {
	const longestName = 64
	switch {
	case v.Kind() == value.KindString && len(v.Str()) <= longestName:
		return zone.Load(v.Str())
	case v.Kind() == value.KindInterval && v.Months() == 0 && v.Days() == 0:
		return zone.Fixed(int(v.Nanos() / value.Second))
	}
	return nil
}

// constantZone returns the zone of a constant, or nil for any other expression.
func (b *builder) constantZone(e *Expr) *zone.Zone {
	b.refuseInDelete("a time zone other than UTC")
	b.readsZones = true
	z := zoneOf(e.Value)
	if z == nil && e.isConst() && !e.isNull() {
		b.fail("the time zone %s is not known; use a name such as 'Europe/Berlin'", abbreviate(e.String()))
	}
	return z
}

// cutZone splits a literal such as '2027-01-04 09:00 Europe/Berlin'.
func cutZone(text string) (local, name string, ok bool) {
	space := strings.LastIndexByte(text, ' ')
	local, name = text[:max(0, space)], text[space+1:]
	t, isTime := parseTime(local)
	isBare := isTime && withoutOffset(local) == local && !strings.ContainsAny(local, "zZ") && !fromGoTime(t).IsNull()
	return local, name, isBare && !strings.ContainsAny(name, "0123456789") && zoneOf(value.String(name)) != nil
}

func namesUTC(e *Expr) bool { return e.isText() && isUTC(e.Value.Str()) }

func shifted(t value.Value, nanos int64) value.Value {
	return temporalArithmetic(OpAdd, t, value.Interval(0, nanos))
}

func toLocal(z *zone.Zone, t value.Value) value.Value { return shifted(t, z.Offset(t.Nanos())) }
func fromLocal(z *zone.Zone, t value.Value) value.Value {
	return shifted(t, -z.OffsetOfLocal(t.Nanos()))
}

// inZone is AT TIME ZONE. It gives the local time of an instant, and the instant of a local time.
func (b *builder) inZone(name, t *Expr) *Expr {
	t = b.only(t, tTime, "AT TIME ZONE")
	function, convert, result := "to_local", toLocal, Timestamp
	if t.Declared.Kind == Timestamp {
		function, convert, result = "from_local", fromLocal, Undeclared
	} else if t.Declared.Kind == Date {
		b.useZone(localAsInstant, nil)
	}
	if !namesUTC(name) {
		t = b.call(function, overZone(b.constantZone(name), convert), t, name)
	}
	return b.declareAs(t, result)
}

// overZone makes a function of a time and a zone. constant is nil if each row names its own.
func overZone(constant *zone.Zone, convert func(*zone.Zone, value.Value) value.Value) *function {
	eval := func(t, name, _ value.Value) value.Value {
		z := constant
		if z == nil {
			z = zoneOf(name)
		}
		if z == nil {
			return value.Null
		}
		return convert(z, t)
	}
	return &function{params: takes(tTime, tAny), result: tTime, zone: constant, eval: eval}
}

// dateTruncInZone is date_trunc(unit, t, zone).
func (b *builder) dateTruncInZone(unit, t, name *Expr) *Expr {
	t = b.asInstant(b.only(t, tTime, "date_trunc"))
	width := units[b.unitArgument("date_trunc", unit)].nanos
	if width == 0 || width >= value.Day || namesUTC(name) {
		return b.inZone(name, b.dateTrunc(unit, b.inZone(name, t)))
	}
	// Within a day the offset is kept, so that the hour which clocks repeat stays two hours.
	z := b.constantZone(name)
	f := overZone(z, func(z *zone.Zone, t value.Value) value.Value {
		local := t.Nanos()%width + z.Offset(t.Nanos())
		return shifted(t, Grid{Width: width}.Floor(local)-local)
	})
	if z != nil {
		f.grid = fixedGrid(gcd(width, int64(z.Step)))
	}
	return b.call("local_trunc_"+strconv.FormatInt(width, 10), f, t, name)
}

// isLocalEventTime reports whether e is the event's time in a constant zone.
func (e *Expr) isLocalEventTime() bool {
	return e.isCall("to_local") && e.fn.zone != nil && e.Args[0].IsTime()
}

// localGrid returns a grid of UTC whose buckets each lie within one of a grid of local times.
func localGrid(local Grid, z *zone.Zone) Grid {
	return Grid{Width: gcd(gcd(local.Width, local.Origin), int64(z.Step))}
}

// timesOfLocalComparison bounds the times at which f op limit can be true, if f
// would be a rising function of the event's time but for a zone's offsets.
func (b *builder) timesOfLocalComparison(op Op, f *Expr, limit value.Value) Range {
	const margin = int64(zone.MaxOffset)
	if f.isCall("from_local") && f.fn.zone != nil {
		times := AllTime
		if op == OpEq || op == OpGt || op == OpGe {
			times = b.timesOfLocalComparison(OpGe, f.Args[0], value.Time(addSaturating(limit.Nanos(), -margin)))
		}
		if op == OpEq || op == OpLt || op == OpLe {
			times = times.Intersect(b.timesOfLocalComparison(OpLe, f.Args[0], value.Time(addSaturating(limit.Nanos(), margin))))
		}
		return times
	}
	inUTC := withoutZone(f)
	if inUTC == nil {
		return AllTime
	}
	local, _ := b.timesOfComparison(op, inUTC, limit)
	return Range{addSaturating(local.Min, -margin), addSaturating(local.Max, margin)}
}

// withoutZone returns f with the event's time in place of its local time, or nil if it is no rising function of that.
func withoutZone(f *Expr) *Expr {
	if f.isLocalEventTime() {
		return f.Args[0]
	}
	if f.Op != OpCall || !f.fn.rising {
		return nil
	}
	inner := withoutZone(f.Args[0])
	if inner == nil {
		return nil
	}
	copied := *f
	copied.Args = append([]*Expr{inner}, f.Args[1:]...)
	return &copied
}

func addSaturating(a, b int64) int64 {
	sum := intArithmetic(OpAdd, a, b)
	switch {
	case !sum.IsNull():
		return sum.Int()
	case b > 0:
		return math.MaxInt64
	}
	return math.MinInt64
}

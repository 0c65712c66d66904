package functions

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

func Shifted(t value.Value, nanos int64) value.Value {
	return sql.TemporalArithmetic(sql.OpAdd, t, value.Interval(0, nanos))
}

func ToLocal(z *zone.Zone, t value.Value) value.Value { return Shifted(t, z.Offset(t.Nanos())) }
func FromLocal(z *zone.Zone, t value.Value) value.Value {
	return Shifted(t, -z.OffsetOfLocal(t.Nanos()))
}

// OverZone makes a function of a time and a zone. constant is nil if each row names its own.
func OverZone(constant *zone.Zone, convert func(*zone.Zone, value.Value) value.Value) *sql.Function {
	eval := func(t, name, _ value.Value) value.Value {
		z := constant
		if z == nil {
			z = sql.ZoneOf(name)
		}
		if z == nil {
			return value.Null
		}
		return convert(z, t)
	}
	return &sql.Function{Params: takes(tTime, tAny), Result: tTime, Zone: constant, Eval: eval}
}

// IsZone reports whether a value names a time zone.
var IsZone = &sql.Function{Params: takes(tAny), Result: tBool,
	Eval: func(name, _, _ value.Value) value.Value { return value.Bool(sql.ZoneOf(name) != nil) }}

// IsBucketWidth reports whether time can be cut into buckets of an interval.
func IsBucketWidth(width value.Value) bool {
	return width.Months() == 0 && width.Nanos() > 0 && width.Nanos() <= MaxBucketWidth
}

// LocalBucket is time_bucket over a time, a width and a zone. constant is nil if each row names its own zone.
func LocalBucket(constant *zone.Zone) *sql.Function {
	return &sql.Function{Params: takes(tTime, tInterval, tAny), Result: tTime, Eval: func(t, width, name value.Value) value.Value {
		z := constant
		if z == nil {
			z = sql.ZoneOf(name)
		}
		if z == nil || !IsBucketWidth(width) {
			return value.Null
		}
		return localBucket(z, t, width)
	}}
}

// localBucket returns the latest instant, up to t, at which the local clock reached or skipped the start of a bucket.
// So no bucket starts after its events, and the hour that clocks repeat has buckets of its own. Days are not split for that.
func localBucket(z *zone.Zone, t, width value.Value) value.Value {
	origin := value.Time(TimescaleOrigin % width.Nanos())
	localStart := func(t value.Value) value.Value {
		if local := ToLocal(z, t); !local.IsNull() {
			return Bucket.Eval(local, width, origin)
		}
		return value.Null
	}
	for {
		local := localStart(t)
		if local.IsNull() {
			return local
		}
		start, changed := Shifted(local, -z.Offset(t.Nanos())), z.LastChange(t.Nanos())
		if start.IsNull() || start.Nanos() > changed {
			return start
		}
		before := value.Time(changed - 1)
		isRepeated := start.Nanos() == changed && width.Nanos()%value.Day != 0
		if isRepeated || localStart(before).Nanos() < local.Nanos() {
			return value.Time(changed)
		}
		t = before
	}
}

// WithoutZone returns f with the event's time in place of its local time, or nil if it is no rising function of that.
func WithoutZone(f *sql.Expr) *sql.Expr {
	if f.IsLocalEventTime() {
		return f.Args[0]
	}
	if f.Op != sql.OpCall || !f.Fn.Rising {
		return nil
	}
	inner := WithoutZone(f.Args[0])
	if inner == nil {
		return nil
	}
	copied := *f
	copied.Args = append([]*sql.Expr{inner}, f.Args[1:]...)
	return &copied
}

func AddSaturating(a, b int64) int64 {
	sum := sql.IntArithmetic(sql.OpAdd, a, b)
	switch {
	case !sum.IsNull():
		return sum.Int()
	case b > 0:
		return math.MaxInt64
	}
	return math.MinInt64
}

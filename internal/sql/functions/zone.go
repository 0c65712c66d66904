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

package sql

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// Grid cuts time into buckets that start at Origin plus a multiple of Width.
// Both are nanoseconds, and 0 <= Origin < Width.
type Grid struct{ Width, Origin int64 }

// Floor returns the start of the bucket that holds t.
func (g Grid) Floor(t int64) int64 {
	r := (t%g.Width - g.Origin) % g.Width
	if r < 0 {
		r += g.Width
	}
	return t - r
}

// Grid reports whether e reads only the event's time and has one value in each
// bucket of a grid, so that it need be evaluated only once per bucket, at any
// time in it. Neighbouring buckets may have the same value: the grid of
// date_trunc('month', time) is days.
func (e *Expr) Grid() (Grid, bool) {
	if e.Op == OpCall && e.Fn.Grid != nil && e.Args[0].IsTime() {
		return e.Fn.Grid(e), true
	}
	if e.Op == OpCall && e.Fn.Grid != nil && e.Args[0].IsLocalEventTime() {
		return localGrid(e.Fn.Grid(e), e.Args[0].Fn.Zone), true
	}
	var all Grid
	for _, arg := range e.Args {
		if arg.IsConst() {
			continue
		}
		g, ok := arg.Grid()
		if !ok {
			return Grid{}, false
		}
		if all.Width != 0 {
			// The coarsest grid that has the boundaries of both.
			g.Width = GCD(GCD(all.Width, g.Width), max(all.Origin, g.Origin)-min(all.Origin, g.Origin))
			g.Origin %= g.Width
		}
		all = g
	}
	return all, all.Width != 0
}

func GCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// IsLocalEventTime reports whether e is the event's time in a constant zone.
func (e *Expr) IsLocalEventTime() bool {
	return e.IsCall("to_local") && e.Fn.Zone != nil && e.Args[0].IsTime()
}

// localGrid returns a grid of UTC whose buckets each lie within one of a grid of local times.
func localGrid(local Grid, z *zone.Zone) Grid {
	return Grid{Width: GCD(GCD(local.Width, local.Origin), int64(z.Step))}
}

// Range is the times from Min to Max inclusive, in nanoseconds since the Unix epoch.
type Range struct{ Min, Max int64 }

// AllTime and NoTime are the widest Range and an empty one.
var (
	AllTime = Range{math.MinInt64, math.MaxInt64}
	NoTime  = Range{math.MaxInt64, math.MinInt64}
)

// Empty reports whether r holds no time.
func (r Range) Empty() bool { return r.Min > r.Max }

// Contains reports whether t is in r.
func (r Range) Contains(t int64) bool { return r.Min <= t && t <= r.Max }

// Covers reports whether every time from first to last is in r.
func (r Range) Covers(first, last int64) bool { return r.Min <= first && last <= r.Max }

// Overlaps reports whether any time from first to last is in r.
func (r Range) Overlaps(first, last int64) bool { return max(r.Min, first) <= min(r.Max, last) }

// Intersect returns the times that are in both r and s.
func (r Range) Intersect(s Range) Range { return Range{max(r.Min, s.Min), min(r.Max, s.Max)} }

// EventTimes are the times that an event can have: the years 1970 to 2261.
var EventTimes = Range{0, 106651*value.Day - 1}

// Microsecond is the precision of PostgreSQL's times, in nanoseconds.
const Microsecond = 1000

// ToMicrosecond names the call that cuts a time to that.
const ToMicrosecond = "to_microsecond"

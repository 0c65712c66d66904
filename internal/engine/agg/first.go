package agg

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// firstByTime is the minimum behind first(x, time) and last(x, time). Packing an
// entry costs far more than comparing times, so it passes on only the rows whose
// time is the best that their group has had.
type firstByTime struct {
	*feeder
	timeSlot []int
	sign     int64   // 1 if the earliest row wins, and -1 if the latest does
	best     []int64 // each group's least microsecond, times sign, among the rows that were scanned
}

func (a *firstByTime) Grow(n int) {
	a.feeder.Grow(n)
	for len(a.best) < n {
		a.best = append(a.best, math.MaxInt64)
	}
}

func (a *firstByTime) Reset() {
	a.feeder.Reset()
	a.best = a.best[:0]
}

func (a *firstByTime) Size() int { return a.feeder.Size() + 8*len(a.best) }

func (a *firstByTime) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	if !s.Load(a.timeSlot) {
		return
	}
	times, groups := s.IntsOf(s.Locate(s.Time, rows)), s.GroupsOf(groupOf, rows)
	for i, t := range times {
		best := &a.best[vector.GroupAt(groups, i)]
		*best = min(*best, a.sign*(t/sql.Microsecond))
	}
	candidates, n := s.Buffer(), 0
	for i, t := range times {
		candidates[n%vector.ChunkRows] = rows[i]
		n += vector.OneIf(a.sign*(t/sql.Microsecond) == a.best[vector.GroupAt(groups, i)])
	}
	if n > 0 {
		a.feeder.Add(s, candidates[:n], groupOf)
	}
}

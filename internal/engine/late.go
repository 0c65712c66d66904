package engine

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Late materialization: a * stands for hundreds of columns, so those are read for as few rows as may be.

// maxLateEvents is the most that a plan may need for a scan without its * to pay.
const maxLateEvents = 1 << 12

// WithoutStar returns s for a scan that only finds which events the plan keeps, if that is worth doing first.
func (s *Shared) WithoutStar() (*Shared, bool) {
	if !s.plan.Star || s.plan.Grouped || s.plan.Distinct || topk.RowsNeeded(s.plan) > maxLateEvents {
		return nil, false
	}
	plan := *s.plan
	plan.Star = false
	return s.For(&plan), true
}

// A finding is what a scan without the * has shown.
type finding struct {
	// last is nil if there were fewer events than the plan needs.
	last     *event
	warnings sql.Warnings
	// times are those of the events, ascending. It is nil if there was no such scan.
	times []int64
}

func (f *finding) rulesOut(time int64) bool {
	if f.times == nil {
		return false
	}
	_, found := slices.BinarySearch(f.times, time)
	return !found
}

// After takes a partial of WithoutStar, and returns s for a second scan of the same events. That one gives
// the whole result even if it leaves out all but the returned times, which ascend.
func (s *Shared) After(first *Partial) (second *Shared, times []int64) {
	e, second := first.state.(*events), s.For(s.plan)
	e.trim(true)
	second.found.warnings = first.warnings
	if e.hasThreshold {
		second.found.last = &event{order: e.threshold.order, time: e.threshold.time}
	}
	// Any event that was dropped, and that its other fields might have kept, ties with the last one in time too.
	for i := range e.kept {
		times = append(times, e.kept[i].time)
	}
	slices.Sort(times)
	second.found.times = times
	return second, times
}

// A Picker is Columns that can read a few rows for less than all.
type Picker interface {
	// Pick returns some ascending rows as a block of their own, or nil if that would not pay.
	Pick(rows []uint32) (*block.Block, error)
}

// starOf returns a block that has every field of some events. It may change their rows to those of that block.
func starOf(s *vector.Scanner, some []*event) (*block.Header, Columns) {
	picker, canPick := s.Columns.(Picker)
	if !canPick {
		return s.Header, s.Columns
	}
	slices.SortFunc(some, func(a, b *event) int { return a.row - b.row })
	rows := make([]uint32, len(some))
	for i, ev := range some {
		rows[i] = uint32(s.Rows.From + ev.row)
	}
	var picked *block.Block
	picked, s.Err = picker.Pick(rows)
	if picked == nil {
		return s.Header, s.Columns
	}
	for i, ev := range some {
		ev.row = i
	}
	return picked.Header, picked
}

package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
)

// Answers rest on the invariant of a pane (pane.go), which only a scan can check. The invariants here are what drafts rely on to keep it.

// Check returns the first invariant that a finished draft breaks. It looks at every pane of the changed views.
func (d *Draft) Check() error {
	if err := d.checkAfter(d.from); err != nil {
		return err
	}
	for i, r := range d.repairs {
		if r.deletes > d.deletes || i > 0 && r.deletes <= d.repairs[i-1].deletes {
			return fmt.Errorf("repair %d is of deletes %d, which is out of order in an epoch with %d", i, r.deletes, d.deletes)
		}
	}
	for v := range d.changed {
		c := d.views[v]
		if c == nil {
			continue
		}
		if !slices.IsSortedFunc(c.panes, func(a, b *pane) int { return cmp.Compare(a.times.Min, b.times.Min) }) {
			return errors.New("a view's panes are not in the order of their times")
		}
		for _, p := range c.panes {
			if err := p.checkIn(d.Epoch); err != nil {
				return fmt.Errorf("the pane from %d to %d: %w", p.times.Min, p.times.Max, err)
			}
		}
	}
	return nil
}

// checkAfter checks an epoch, given the state before it or nil.
func (e *Epoch) checkAfter(previous *State) error {
	if !slices.IsSortedFunc(e.snapshots, func(a, b scan.Snapshot) int { return cmp.Compare(a.Shard, b.Shard) }) {
		return errors.New("the snapshots are not in the order of their shards")
	}
	for key := range e.sources {
		if e.snapshots[e.IndexOf(key.shard)].Block(key.id) == nil {
			return fmt.Errorf("block %d of shard %d has outliers, but is not live", key.id, key.shard)
		}
	}
	if err := e.flow.check(); err != nil {
		return err
	}
	if previous == nil {
		return nil
	}
	if e.cutoff < previous.cutoff || e.deletes < previous.deletes {
		return errors.New("the cutoff or the count of deletes has gone back")
	}
	for _, was := range previous.snapshots {
		if i := e.IndexOf(was.Shard); i < 0 || e.snapshots[i].Position < was.Position {
			return fmt.Errorf("shard %d has gone back from %d, or left the epoch", was.Shard, was.Position)
		}
	}
	return nil
}

func (f *flow) check() error {
	next := f.cutoff + 1
	for i, s := range f.segments {
		open := s.times.Max > f.cutoff
		if s.times.Empty() || i > 0 && s.times.Min <= f.segments[i-1].times.Max || open && s.times.Min != next {
			return fmt.Errorf("the segment from %d to %d is out of place, with the cutoff at %d", s.times.Min, s.times.Max, f.cutoff)
		}
		next = max(next, s.times.Max+1)
	}
	if f.early.rowTable != nil && f.early.times.Min < next {
		return errors.New("the early rows' times are not past all segments")
	}
	end := f.lateRows
	for _, t := range slices.Backward(f.late) {
		if t.end() != end || t.span().Max > f.cutoff {
			return errors.New("late rows are out of order, or past the cutoff")
		}
		end = t.first
	}
	return nil
}

func (p *pane) checkIn(e *Epoch) error {
	switch {
	case p.times.Empty() || p.times.Max > e.cutoff:
		return fmt.Errorf("it is empty, or reaches past the cutoff at %d", e.cutoff)
	case p.times.Min < FloorOf(e.snapshots):
		return errors.New("it reaches below what has expired")
	case p.span.Empty() != (len(p.fragments) == 0) || !p.span.Empty() && !grid.Covers(p.times, p.span):
		return fmt.Errorf("its %d fragments are said to have rows from %d to %d", len(p.fragments), p.span.Min, p.span.Max)
	case p.bytes != sizeOf(p.fragments):
		return fmt.Errorf("it is charged for %d bytes, and holds %d", p.bytes, sizeOf(p.fragments))
	case !slices.IsSortedFunc(p.fragments, func(a, b *fragment) int { return cmp.Compare(a.deletes, b.deletes) }):
		return errors.New("its fragments are not in the order of the deletes that they have seen")
	case len(p.fragments) > 0 && p.fragments[len(p.fragments)-1].deletes > e.deletes:
		return errors.New("a fragment has seen deletes that the epoch has not")
	}
	return nil
}

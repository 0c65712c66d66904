package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
)

// consolidate merges the fragments of each pane that late rows have stopped coming to, until a deadline.
// A group that lies in one fragment is finished without reading it: its distinct values are
// counted already, and its percentile is one search. So the old buckets of a chart cost
// a refresh no more than their rows in the answer.
func (s *step) consolidate(d demand, deadline time.Time) error {
	x := d.extentIn(s.next.epoch)
	// It costs as much as several queries' merging, so the pane must have those still to come.
	if x.Min > 0 {
		x.Min = max(later(x.Min, minUses*d.stride), x.edgeUntil)
	}
	x.Max = min(x.Max, s.next.cutoff-s.sizes.quietPane)
	used, _ := cover(s.next.views[d.view].panes, x.Range, func(p *pane) bool { return covers(x.Range, p.times) })
	due := slices.DeleteFunc(used, func(p *pane) bool {
		return len(p.fragments) < 2 || p.addedAt > s.next.cutoff-s.sizes.quietPane || s.next.stale(p)
	})
	if len(due) == 0 {
		return nil
	}
	c := s.edit(d.view)
	return s.runAll([]viewTask{{d.view, func(ctx context.Context, sum *engine.Partial) error {
		for _, p := range due {
			merged, err := seal(ctx, sum, p.fragments, s.next.deletes)
			if err != nil {
				return err
			}
			next := *p
			next.setFragments(merged)
			c.panes[slices.Index(c.panes, p)] = &next
			s.counts.add(PaneConsolidated, 1)
			if time.Now().After(deadline) {
				break
			}
		}
		return nil
	}}}, 0)
}

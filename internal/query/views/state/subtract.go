package state

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// Subtract repairs about so many bytes of the panes whose deleted rows have been found. The views with the lowest rank go first.
func (d *Draft) Subtract(bytes int64, rank func(ViewID) int) error {
	// One view with many groups can take seconds, so its panes are shared out between tasks and drafts.
	const bytesPerTask, rowsPerByte = 1 << 19, 16
	var tasks []Task
	left := max(bytes, 1)
	for _, v := range slices.SortedFunc(maps.Keys(d.views), func(a, b ViewID) int { return rank(a) - rank(b) }) {
		c := d.views[v]
		for from, to := 0, 0; from < len(c.panes) && left > 0; from = to {
			var taken int64
			for ; to < len(c.panes) && taken < bytesPerTask; to++ {
				// A pane is repaired for its deletes in their order, since each repair merges the fragments before it.
				p := c.panes[to]
				first := slices.IndexFunc(d.repairs, func(r *repair) bool { return r.awaits(p) })
				if first >= 0 && d.repairs[first].removalFor(c, p) != nil {
					taken += p.bytes
				}
			}
			if taken == 0 {
				break
			}
			c, left = d.edit(v), left-taken
			own, panes := c, c.panes[from:to]
			tasks = append(tasks, Task{v, func(ctx context.Context,
				sum *engine.Partial) error {
				return d.repairEach(ctx, own, panes, sum)
			}})
		}
	}
	if err := d.RunTasks(tasks, rowsPerByte*(bytes-left)); err != nil {
		return err
	}
	for _, task := range tasks {
		d.spoil(task.View, func(p *pane) bool { return p == nil })
	}
	d.endRepairs()
	for i := 0; i < len(d.repairs) && left > 0; i++ {
		d.repairs[i] = new(*d.repairs[i])
		d.repairs[i].searches = 0
	}
	return nil
}

// repairEach replaces some of a view's panes, by nil if they are spoiled.
func (d *Draft) repairEach(ctx context.Context, c *contents, panes []*pane, sum *engine.Partial) (err error) {
	for i := 0; i < len(panes) && err == nil; i++ {
		was := panes[i]
		panes[i], err = d.repaired(ctx, c, c.shared, was, sum)
		if panes[i] != nil && !slices.Equal(panes[i].fragments, was.fragments) {
			d.Counts.Add(tally.PaneRepaired, 1)
		}
	}
	return err
}

// repaired returns a view's pane without the deleted rows that have been found, or nil if there is no telling what is left.
func (s *State) repaired(ctx context.Context, c *contents, shared *engine.Shared, p *pane, sum *engine.Partial) (*pane, error) {
	for _, r := range s.repairs {
		if !r.awaits(p) {
			continue
		}
		gone := r.removalFor(c, p)
		if gone == nil {
			break
		}
		rest, err := gone.subtractFrom(ctx, r.deletes, shared, p, sum)
		if rest == nil || err != nil {
			return nil, err
		}
		p = new(*rest)
		p.repaired = r.deletes
	}
	return p, nil
}

// subtractFrom returns a pane without the removed rows, or nil if there is no telling what is left.
// deletes is the repair's, and sum an empty partial of shared.
func (r *removal) subtractFrom(ctx context.Context, deletes uint64, shared *engine.Shared, p *pane, sum *engine.Partial) (*pane, error) {
	if r.spoils(p) {
		return nil, nil
	}
	if r.removed == nil {
		return p, nil
	}
	defer sum.Reset()
	if err := sum.Scan(ctx, BlockOf(r.removed), p.times); err != nil || sum.Empty() {
		return p, err
	}
	// Rows that came after the deletes may match them too, and must stay.
	older := 0
	for older < len(p.fragments) && p.fragments[older].deletes < deletes {
		older++
	}
	var left []*fragment
	whole, merged := p.fragments[0], p.fragments[:older]
	if older > 1 {
		// The rows may be in any fragment. Of a million groups, only those near the ones that lose rows are merged with the others.
		if untouched, touched, ok := shared.Split(whole.Encoded, sum); ok {
			left, merged = append(left, &fragment{untouched, deletes}), append([]*fragment{{Encoded: touched}}, merged[1:]...)
		}
		var err error
		sum.Reset()
		whole, err = sealBy(ctx, sum, merged, 0, sum.EncodeQuickly)
		if err == nil {
			err = sum.Scan(ctx, BlockOf(r.removed), p.times)
		}
		if err != nil {
			return nil, err
		}
	}
	rest, known := shared.Subtract(whole.Encoded, sum, r.everywhere, p.span)
	if !known {
		return nil, nil
	}
	next := *p
	next.history = p.history.With(tally.PaneRepaired)
	next.setFragments(slices.Concat(left, []*fragment{{rest, deletes}}, p.fragments[older:])...)
	return &next, nil
}

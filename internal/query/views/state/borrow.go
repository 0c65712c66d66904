package state

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A new view takes its first panes from another view of its set, if that has the same plan over another window,
// or a plan from which its own results follow: another percentile, or the exact form of its estimate.

// Borrow gives each view that has yet to try it the wanted panes that another can lend. It reports whether there were any.
func (d *Draft) Borrow(wants []Want) (some bool, err error) {
	const rowsPerByte = 32 // A query may be waiting, so even a little is worth sharing out.
	var tasks []Task
	var bytes int64
	borrowed := map[ViewID][]*pane{}
	for _, w := range wants {
		if d.views[w.View].triedBorrowing {
			continue
		}
		c := d.edit(w.View)
		c.triedBorrowing = true
		from, panes := d.bestLoan(w)
		borrowed[w.View] = panes
		for i := 0; i < len(panes) && from.Fingerprint() != c.shared.Fingerprint(); i++ {
			bytes += panes[i].bytes
			tasks = append(tasks, Task{w.View, func(ctx context.Context, sum *engine.Partial) (err error) {
				panes[i], err = d.derive(ctx, panes[i], from, sum)
				return err
			}})
		}
	}
	if err := d.RunTasks(tasks, rowsPerByte*bytes); err != nil {
		return false, err
	}
	for v, panes := range borrowed {
		c := d.edit(v)
		panes = slices.DeleteFunc(panes, func(p *pane) bool { return p == nil })
		c.panes, some = append(c.panes, panes...), some || len(panes) > 0
		c.sort()
		d.Counts.Add(tally.PaneBorrowed, len(panes))
	}
	return some, nil
}

// bestLoan returns the panes of the one lender that fills most of a view's holes, and their dictionaries.
func (d *Draft) bestLoan(w Want) (from *engine.Shared, best []*pane) {
	most, plan := 0.0, d.views[w.View].plan
	for v, c := range d.views {
		if v == w.View || len(c.panes) == 0 || !engine.Derivable(plan, c.plan) || d.Failed(v) {
			continue
		}
		var panes []*pane
		var seconds float64
		for _, hole := range w.Holes {
			used, _ := cover(c.panes, hole, func(p *pane) bool {
				return grid.Covers(hole, p.times) && !d.stale(p) && w.Accepts(d.describe(p))
			})
			for _, p := range used {
				panes, seconds = append(panes, p), seconds+grid.Seconds(p.times)
			}
		}
		if seconds > most {
			from, best, most = c.shared, panes, seconds
		}
	}
	return from, best
}

// derive returns a pane of sum's plan for one that was made with another, or nil if only a scan can tell.
func (d *Draft) derive(ctx context.Context, p *pane, from *engine.Shared, sum *engine.Partial) (*pane, error) {
	memory, release := d.Scratch()
	defer release()
	theirs := from.NewPartial(memory)
	defer theirs.Release()
	if mergeInto(ctx, theirs, p.fragments) != nil {
		return nil, ctx.Err()
	}
	err := sum.MergeDerived(theirs)
	if errors.Is(err, engine.ErrNotDerivable) {
		return nil, nil
	}
	own := &pane{share: p.share, span: sql.NoTime, added: p.added, history: p.history.With(tally.PaneBorrowed)}
	if err == nil {
		err = own.fill(ctx, sum, p.span, d.deletes)
	}
	return own, err
}

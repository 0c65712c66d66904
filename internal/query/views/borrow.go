package views

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A new view takes its first panes from another of its set, if that has the same plan over another window,
// or one from which its own results follow: another percentile, or the exact form of its estimate.

// hasLender reports whether an active view could give a plan all of its panes. It needs the set's lock.
func (set *viewSet) hasLender(plan *sql.Plan) bool {
	return set.maintainer != nil && slices.ContainsFunc(set.maintainer.active, func(v *view) bool {
		return !v.cold && v.matches(plan) && engine.Derivable(plan, v.plan)
	})
}

// borrow gives each view that has yet to try it the panes that another can lend, and reports whether there were any.
func (s *step) borrow(needs []*need) (some bool, err error) {
	var tasks []viewTask
	var bytes int64
	lenders, borrowed := s.present(), map[*view][]*pane{}
	for _, n := range needs {
		if s.next.views[n.view].triedBorrowing {
			continue
		}
		c := s.edit(n.view)
		c.triedBorrowing = true
		from, panes := s.bestLoan(n, lenders)
		borrowed[n.view] = panes
		for i := 0; i < len(panes) && from.Fingerprint() != c.shared.Fingerprint(); i++ {
			bytes += panes[i].bytes
			tasks = append(tasks, viewTask{n.view, func(ctx context.Context, sum *engine.Partial) (err error) {
				panes[i], err = s.derive(ctx, panes[i], from, sum)
				return err
			}})
		}
	}
	if err := s.runAll(tasks, 32*bytes); err != nil {
		return false, err
	}
	for v, panes := range borrowed {
		c := s.edit(v)
		panes = slices.DeleteFunc(panes, func(p *pane) bool { return p == nil })
		c.panes, some = append(c.panes, panes...), some || len(panes) > 0
		c.sort()
		s.counts.add(PaneBorrowed, len(panes))
	}
	return some, nil
}

// bestLoan returns the panes of one lender that fill most of a view's holes, and what they were made with.
func (s *step) bestLoan(n *need, lenders []demand) (from *engine.Shared, best []*pane) {
	most := 0.0
	for _, d := range lenders {
		if d.view == n.view || !engine.Derivable(n.plan, d.plan) {
			continue
		}
		c, edgeUntil := s.next.views[d.view], n.extentIn(s.next.epoch).edgeUntil
		var panes []*pane
		var seconds float64
		for _, hole := range n.holes {
			used, _ := cover(c.panes, hole, func(p *pane) bool {
				return covers(hole, p.times) && !s.next.stale(p) && !s.sizes.tooCoarse(p, extent{edgeUntil: edgeUntil})
			})
			for _, p := range used {
				panes, seconds = append(panes, p), seconds+secondsOf(p.times)
			}
		}
		if seconds > most {
			from, best, most = c.shared, panes, seconds
		}
	}
	return from, best
}

// derive returns a pane of sum's plan for one that was made with another, or nil if only a scan can tell.
func (s *step) derive(ctx context.Context, p *pane, from *engine.Shared, sum *engine.Partial) (*pane, error) {
	memory := s.job.Memory.Part()
	defer memory.Close()
	theirs := from.NewPartial(memory)
	defer theirs.Release()
	if mergeInto(ctx, theirs, p.fragments) != nil {
		return nil, ctx.Err()
	}
	err := sum.MergeDerived(theirs)
	if errors.Is(err, engine.ErrNotDerivable) {
		return nil, nil
	}
	own := &pane{share: p.share, span: sql.NoTime, added: p.added, history: p.history.with(PaneBorrowed)}
	if err == nil {
		err = own.fill(ctx, sum, p.span, s.next.deletes)
	}
	return own, err
}

package state

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file has the orders that rewrite a view's panes without changing what they add up to.

// RollUp carries out each view's rollups. It refuses one whose times the view's panes do not tile.
func (d *Draft) RollUp(orders map[ViewID][]meta.Rollup) error {
	var tasks []Task
	for v, rollups := range orders {
		c := d.edit(v)
		tasks = append(tasks, Task{v, func(ctx context.Context, sum *engine.Partial) (err error) {
			for i := 0; i < len(rollups) && err == nil; i++ {
				err = d.rollUp(ctx, c, rollups[i], sum)
			}
			return err
		}})
	}
	if len(tasks) == 0 {
		return nil
	}
	return d.RunTasks(tasks, 0)
}

func (d *Draft) rollUp(ctx context.Context, c *contents, r meta.Rollup, sum *engine.Partial) (err error) {
	first := sort.Search(len(c.panes), func(i int) bool { return c.panes[i].times.Min >= r.Times.Min })
	tiles, gaps := cover(c.panes[first:], r.Times, func(p *pane) bool { return grid.Covers(r.Times, p.times) && !d.stale(p) })
	if len(tiles) == 0 || len(gaps) > 0 {
		d.refuse()
		return nil
	}
	wide := tiles[0]
	if len(tiles) > 1 {
		wide, err = d.merged(ctx, r.Times, tiles, sum)
		if err != nil {
			return err
		}
		at := sort.Search(len(c.panes), func(i int) bool { return grid.Compare(c.panes[i].times, r.Times) > 0 })
		c.panes = slices.Insert(c.panes, at, wide)
		d.Counts.Add(tally.PaneRolledUp, 1)
	}
	if r.Replaces {
		c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool { return p != wide && grid.Covers(r.Times, p.times) })
	}
	return nil
}

// merged returns one pane for a rollup's tiles. Unless they all owe the same late rows, it has caught up.
func (d *Draft) merged(ctx context.Context, times sql.Range, tiles []*pane, sum *engine.Partial) (*pane, error) {
	wide, span := &pane{share: share{times, tiles[0].owesFrom}, span: sql.NoTime, added: math.MaxInt64}, sql.NoTime
	if slices.ContainsFunc(tiles, func(p *pane) bool { return p.owesFrom != wide.owesFrom }) {
		wide.owesFrom = d.lateRows
		for _, rows := range d.appendOwed(nil, sharesOf(tiles, times)) {
			if err := sum.Scan(ctx, rows.Block, rows.Within); err != nil {
				return nil, err
			}
			span = grid.Hull(span, rows.Within)
		}
	}
	for _, p := range tiles {
		if err := mergeInto(ctx, sum, p.fragments); err != nil {
			return nil, err
		}
		span, wide.history = grid.Hull(span, p.span), wide.history|p.history.With(tally.PaneRolledUp)
	}
	return wide, wide.fill(ctx, sum, span, d.deletes)
}

// Consolidate merges the fragments of a view's panes with the given times, for as long as more reports true.
// A query finishes a group that lies in one fragment without reading it: its distinct values are counted already, and
// its percentile is one search.
func (d *Draft) Consolidate(v ViewID, times []sql.Range, more func() bool) error {
	c := d.edit(v)
	return d.RunTasks([]Task{{v, func(ctx context.Context, sum *engine.Partial) error {
		for _, wanted := range times {
			i := slices.IndexFunc(c.panes, func(p *pane) bool { return p.times == wanted && len(p.fragments) > 1 && !d.stale(p) })
			if i < 0 {
				d.refuse()
				continue
			}
			next := *c.panes[i]
			merged, err := seal(ctx, sum, next.fragments, d.deletes)
			if err != nil {
				return err
			}
			next.setFragments(merged)
			c.panes[i] = &next
			d.Counts.Add(tally.PaneConsolidated, 1)
			if !more() {
				break
			}
		}
		return nil
	}}}, 0)
}

// A Conversion is a view's move to other dictionaries. A value can't be taken out of a dictionary, so the node replaces
// them from time to time, and the old ones go with their last view. Fragments are converted over
// several drafts, and all take their places at once.
type Conversion struct {
	to        *engine.Shared
	fragments map[*fragment]*fragment
}

// NewConversion returns nil if a view uses the node's current dictionaries.
func (d *Draft) NewConversion(v ViewID) *Conversion {
	c := d.views[v]
	if to := d.Share(c.plan); to.Fingerprint() != c.shared.Fingerprint() {
		return &Conversion{to, map[*fragment]*fragment{}}
	}
	return nil
}

// Convert goes on with a conversion for as long as more reports true. It reports whether the view has moved.
func (d *Draft) Convert(v ViewID, job *Conversion, more func() bool) (done bool, err error) {
	c := d.views[v]
	err = d.RunTasks([]Task{{v, func(ctx context.Context, sum *engine.Partial) error {
		for _, p := range c.panes {
			for _, old := range p.fragments {
				if job.fragments[old] != nil {
					continue
				}
				encoded, err := job.to.Convert(old.Encoded, sum)
				if err != nil {
					return err
				}
				job.fragments[old] = &fragment{encoded, old.deletes}
				if !more() || ctx.Err() != nil {
					return nil
				}
			}
		}
		done = true
		return nil
	}}}, 0)
	if err != nil || !done {
		return false, err
	}
	c = d.edit(v)
	for i, p := range c.panes {
		next, fragments := *p, make([]*fragment, len(p.fragments))
		for j, old := range p.fragments {
			fragments[j] = job.fragments[old]
		}
		next.history = p.history.With(tally.Converted)
		next.setFragments(fragments...)
		c.panes[i] = &next
	}
	c.shared = job.to
	d.Counts.Add(tally.Converted, 1)
	return true, nil
}

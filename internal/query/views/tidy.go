package views

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// tidyTime is about how long one step tidies.
	tidyTime = 50 * time.Millisecond
	// A rollup costs about two merges of its panes, and pays if it is then used minUses times.
	minUses = 8
	// One of manyTiles or more is made for half as many uses. It then saves little work, but takes it off the
	// query's path: a busy dataset's alert would otherwise merge hundreds of panes while its client waits.
	manyTiles = 20
	// Panes are rolled up past the width of their plan's buckets only while they are under maxBucketedBytes.
	maxBucketedBytes = 1 << 20
	// A view that has not moved to its new dictionaries within maxConversionTime is dropped,
	// since the old ones may hold deleted values.
	maxConversionTime = 20 * time.Minute
)

// tidy sees to the next few views whose turn it is.
func (s *step) tidy() error {
	demands := map[*view]demand{}
	for _, d := range s.present() {
		demands[d.view] = d
	}
	for deadline := time.Now().Add(tidyTime); len(s.untidy) > 0 && time.Now().Before(deadline); {
		d, present := demands[s.untidy[0]]
		done := true
		if present {
			err := s.rollUpAll([]demand{d})
			if err == nil && !s.failed[d.view] {
				err = s.consolidate(d, deadline)
			}
			if err == nil && !s.failed[d.view] {
				done, err = s.convert(d, deadline)
			}
			if err != nil {
				return err
			}
			s.lookAhead(d)
		}
		if done {
			s.untidy = s.untidy[1:]
		}
	}
	for v := range s.conversions {
		if s.next.views[v] == nil {
			delete(s.conversions, v)
		}
	}
	return nil
}

// lookAhead asks for a build if a view's next runs would find a hole.
func (s *step) lookAhead(d demand) {
	c, x := s.next.views[d.view], d.extentIn(s.next.epoch)
	for _, hole := range s.sizes.holesOf(c, x) {
		// There is always one at the window's start, which is the edge that queries scan.
		replacesCoarse := slices.ContainsFunc(c.panes, func(p *pane) bool { return p.times.Min > hole.Min && p.times.Min <= hole.Max })
		if hole.Min > x.Min || replacesCoarse {
			s.lacking = append(s.lacking, d.view)
			return
		}
	}
}

// A rollup is a wider pane to make of some that tile it, if there are several.
type rollup struct {
	times sql.Range
	tiles []*pane
	// replaces is set if the panes within it should go.
	replaces bool
}

func (s *step) rollUpAll(demands []demand) error {
	for _, width := range s.sizes.rollups {
		var tasks []viewTask
		for _, d := range demands {
			rollups := s.planRollups(d, width)
			if len(rollups) == 0 {
				continue
			}
			c := s.edit(d.view)
			tasks = append(tasks, viewTask{d.view, func(ctx context.Context, sum *engine.Partial) error {
				return s.rollUp(ctx, c, rollups, sum)
			}})
		}
		if len(tasks) == 0 {
			continue
		}
		if err := s.runAll(tasks, 0); err != nil {
			return err
		}
	}
	return nil
}

// bucketOf returns the width of the narrowest buckets of time that a plan groups by.
func bucketOf(plan *sql.Plan) int64 {
	width := int64(math.MaxInt64)
	for _, key := range plan.Keys {
		if grid, bucketed := key.Grid(); bucketed {
			width = min(width, grid.Width)
		}
	}
	return width
}

// keepFineUntil returns the time up to which a view keeps narrow panes, for its window's start to move through.
func (s *step) keepFineUntil(x extent) int64 {
	if x.Min > 0 && !s.pressed(s.set.dataset.Tenant) {
		return max(x.edgeUntil, later(x.Min, s.sizes.keepFine))
	}
	return x.edgeUntil
}

// planRollups finds the cells of a width that a view should have one pane for.
func (s *step) planRollups(d demand, width int64) (rollups []rollup) {
	x := d.extentIn(s.next.epoch)
	if x.Empty() || x.Max-x.Min < max(3*width, minUses/2*int64(d.period)) {
		return nil
	}
	fewestTiles := 2
	if x.Max-x.Min < minUses*int64(d.period) {
		fewestTiles = manyTiles
	}
	keepFineUntil := s.keepFineUntil(x)
	panes, bucket := s.next.views[d.view].panes, bucketOf(d.plan)
	for len(panes) > 0 {
		times := cellOf(panes[0].times.Min, width)
		var inside []*pane
		for ; len(panes) > 0 && panes[0].times.Min <= times.Max; panes = panes[1:] {
			if panes[0].times.Max <= times.Max {
				inside = append(inside, panes[0])
			}
		}
		if len(inside) < fewestTiles || times.Min <= x.edgeUntil {
			continue
		}
		tiles, gaps := cover(inside, times, func(p *pane) bool { return !s.next.stale(p) })
		r := rollup{times, tiles, times.Min > keepFineUntil}
		var bytes int64
		for _, p := range tiles {
			bytes += p.bytes
		}
		gains := width <= bucket || r.replaces && bytes <= maxBucketedBytes
		if len(gaps) == 0 && (len(tiles) == 1 && r.replaces || len(tiles) > 1 && gains) {
			rollups = append(rollups, r)
		}
	}
	return rollups
}

func (s *step) rollUp(ctx context.Context, c *contents, rollups []rollup, sum *engine.Partial) error {
	defer c.sort()
	for _, r := range rollups {
		wide := r.tiles[0]
		if len(r.tiles) > 1 {
			var err error
			wide, err = s.merged(ctx, r, sum)
			if err != nil {
				return err
			}
			c.panes = append(c.panes, wide)
			s.counts.add(PaneRolledUp, 1)
		}
		if r.replaces {
			c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool { return p != wide && covers(r.times, p.times) })
		}
	}
	return nil
}

// merged returns one pane for a rollup's tiles. Unless they all owe the same late rows, it has caught up.
func (s *step) merged(ctx context.Context, r rollup, sum *engine.Partial) (*pane, error) {
	wide, span := &pane{share: share{r.times, r.tiles[0].owesFrom}, span: sql.NoTime, added: math.MaxInt64}, sql.NoTime
	if slices.ContainsFunc(r.tiles, func(p *pane) bool { return p.owesFrom != wide.owesFrom }) {
		wide.owesFrom = s.next.lateRows
		for _, rows := range s.next.appendOwed(nil, sharesOf(r.tiles, r.times)) {
			if err := sum.Scan(ctx, rows.Block, rows.within); err != nil {
				return nil, err
			}
			span = hull(span, rows.within)
		}
	}
	for _, p := range r.tiles {
		if err := mergeInto(ctx, sum, p.fragments); err != nil {
			return nil, err
		}
		span, wide.history = hull(span, p.span), wide.history|p.history.with(PaneRolledUp)
	}
	return wide, wide.fill(ctx, sum, span, s.next.deletes)
}

// A conversion is a view's move to other dictionaries. A value can't be taken out of
// one, so the node replaces them from time to time, and the old ones go with their last
// view. Fragments are converted over several steps, and all take their places at once.
type conversion struct {
	to        *engine.Shared
	began     time.Time
	fragments map[*fragment]*fragment
}

// convert works until a deadline, and reports whether the view uses the node's dictionaries.
func (s *step) convert(d demand, deadline time.Time) (done bool, err error) {
	c, job := s.next.views[d.view], s.conversions[d.view]
	if job == nil {
		to := s.cfg.Scanner.Share(s.set.dataset, d.plan)
		if to.Fingerprint() == c.shared.Fingerprint() {
			return true, nil
		}
		job = &conversion{to, time.Now(), map[*fragment]*fragment{}}
		s.conversions[d.view] = job
	}
	err = s.runAll([]viewTask{{d.view, func(ctx context.Context, sum *engine.Partial) error {
		for _, p := range c.panes {
			for _, old := range p.fragments {
				if job.fragments[old] != nil {
					continue
				}
				encoded, err := job.to.Convert(old.Encoded, sum)
				if err != nil {
					return err
				}
				job.fragments[old] = (&fragment{encoded, old.deletes})
				if time.Now().After(deadline) || ctx.Err() != nil {
					return nil
				}
			}
		}
		done = true
		return nil
	}}}, 0)
	if time.Since(job.began) > maxConversionTime {
		s.failed[d.view] = true
	}
	if err != nil || !done {
		return s.failed[d.view], err
	}
	c = s.edit(d.view)
	for i, p := range c.panes {
		next, fragments := *p, make([]*fragment, len(p.fragments))
		for j, old := range p.fragments {
			fragments[j] = job.fragments[old]
		}
		next.history = p.history.with(Converted)
		next.setFragments(fragments...)
		c.panes[i] = &next
	}
	c.shared = job.to
	delete(s.conversions, d.view)
	s.counts.add(Converted, 1)
	return true, nil
}

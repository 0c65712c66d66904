package views

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A panel needs narrow panes only where its window starts. So a busy dataset's other minutes are swept: each gets one
// pane, from passes that go side by side and hold one block each. A pass over a shard's stable blocks is also just
// what a slice has, so its results are kept for that (remnant.go).

const (
	// sweepEffort is the rows times the views of one step, which is about a second of one processor.
	sweepEffort = 1 << 28
	// Fetching and decoding a row takes as long as decodingViews do over it.
	decodingViews = 8
	// sweepPause is how long builds are ordinary after a sweep has lacked memory.
	sweepPause = 10 * time.Second
)

var errSweepTooLarge = errors.New("the sweep's results do not fit in memory together")

// A pass takes some rows in one range of times through the views that get panes for it.
type pass struct {
	panes    []*newPane
	parts    []scan.Part
	portions []portion
	// stable is set if the parts are all that one shard's slice of the range would list.
	stable bool
	// results has a piece or nil for each pane.
	results []*piece
}

func (p *pass) rows() int64 {
	rows := rowsOfPortions(p.portions)
	for _, part := range p.parts {
		rows += part.Rows()
	}
	return rows
}

func (s *step) maySweep() bool { return !s.careful && time.Now().After(s.builder.sweepsFrom) }

// sweep builds the cells' panes. It returns errSweepTooLarge if ordinary builds must.
func (s *step) sweep(cells []cell, needs []*need) error {
	panes, _ := s.planPanes(cells, needs)
	passes := s.planPasses(panes)
	s.slot.Release()
	all, ctx := errgroup.WithContext(s.ctx)
	all.SetLimit(s.cfg.CPU.Slots())
	deadline := time.Now().Add(maxTasksTime)
	for _, p := range passes {
		s.effort.begun.Add(p.rows() * int64(len(p.panes)))
		s.rowsRead.Add(p.rows())
		all.Go(func() error { return guard.Run(func() error { return s.makePass(ctx, p, deadline) }) })
	}
	if err := cmp.Or(all.Wait(), s.slot.Acquire(s.ctx)); err != nil {
		return err
	}
	pieces, bytes := map[*newPane][]*piece{}, int64(0)
	for _, p := range passes {
		for i, result := range p.results {
			if result != nil {
				pieces[p.panes[i]], bytes = append(pieces[p.panes[i]], result), bytes+int64(result.Size())
				p.panes[i].span = p.panes[i].times
			}
		}
		s.noteRemnants(p)
	}
	var tasks []viewTask
	for _, p := range panes {
		p.history = p.history.with(PaneSwept)
		if len(pieces[p]) < 2 {
			p.setPieces(pieces[p]...)
			continue
		}
		tasks = append(tasks, viewTask{p.need.view, func(ctx context.Context, sum *engine.Partial) error {
			whole, err := seal(ctx, sum, pieces[p], s.next.deletes)
			if err == nil {
				p.setPieces(whole)
			}
			return err
		}})
	}
	if err := s.runAll(tasks, 32*bytes); err != nil {
		return err
	}
	s.counts.add(PaneSwept, len(panes))
	return s.addPanes(panes)
}

// planPasses gives each of the panes' rows to one pass. The largest come first.
func (s *step) planPasses(panes []*newPane) (passes []*pass) {
	type source struct {
		*recipe
		kept bool
	}
	readers, floor := map[source][]*newPane{}, floorOf(s.next.snapshots)
	for _, p := range panes {
		_, gaps := s.next.coverKept(p.times, s.next.views[p.need.view].needs, floor)
		from := source{p.from, len(gaps) == 0}
		readers[from] = append(readers[from], p)
	}
	for from, panes := range readers {
		times, rest := panes[0].times, []*pass{{panes: panes}}
		withRoom := func() *pass {
			if rest[len(rest)-1].rows() >= s.sizes.stepRows/2 {
				rest = append(rest, &pass{panes: panes})
			}
			return rest[len(rest)-1]
		}
		portions, parts := s.next.appendOutliers(nil, ranges{times}, s.next.snapshots), from.parts
		if from.kept {
			portions, parts = s.keptPortions(times, s.next.views[panes[0].need.view].needs), nil
		}
		stable := map[*scan.Snapshot]*pass{}
		for _, part := range parts {
			into := stable[part.Snapshot]
			if !s.sizes.isStable(part.Block, &part.Snapshot.Dataset) {
				into = withRoom()
			} else if into == nil {
				into = &pass{panes: panes, stable: true}
				stable[part.Snapshot] = into
			}
			into.parts = append(into.parts, part)
		}
		for _, rows := range portions {
			into := withRoom()
			into.portions = append(into.portions, rows)
		}
		passes = slices.AppendSeq(append(passes, rest...), maps.Values(stable))
	}
	slices.SortFunc(passes, func(a, b *pass) int { return cmp.Compare(b.rows(), a.rows()) })
	return passes
}

// keptPortions returns all of the epoch's rows in a range that the flow has whole, the late ones too.
func (s *step) keptPortions(times sql.Range, need fieldsNeeded) (portions []portion) {
	kept, _ := s.next.coverKept(times, need, floorOf(s.next.snapshots))
	shares := make([]share, len(kept))
	for i, k := range kept {
		portions, shares[i] = k.appendPortion(portions, k.times), k.share
	}
	return s.next.appendOwed(portions, shares)
}

func (s *step) makePass(ctx context.Context, p *pass, deadline time.Time) error {
	memory := s.cfg.Memory.Open(admit.Tenant(s.set.dataset.Tenant), admit.Upkeep, s.cfg.StepBytes)
	defer memory.Close()
	var fields []string
	sinks := make([]*sink, len(p.panes))
	for i, pane := range p.panes {
		v := pane.need.view
		sinks[i] = &sink{plan: pane.need.plan, sum: s.next.views[v].shared.NewPartial(memory)}
		defer sinks[i].sum.Release()
		sinks[i].do = func(ctx context.Context, work func(context.Context) error) error {
			began, err := time.Now(), errTooCostly
			if began.Before(deadline) {
				err = work(s.contextFor(ctx, v, deadline))
			}
			if errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy) {
				return errSweepTooLarge
			}
			sinks[i].failed = err != nil
			return s.blame(ctx, v, time.Since(began), err)
		}
		fields = appendStored(fields, pane.need.plan.Fields)
	}
	if err := s.pourParts(ctx, s.job, p.parts, fields, sinks); err != nil {
		return err
	}
	slot := s.job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	ctx = slot.Polite(ctx)
	for _, rows := range p.portions {
		if err := s.pour(ctx, rows, int64(rows.Only.Len()), sinks); err != nil {
			return err
		}
	}
	p.results = make([]*piece, len(sinks))
	for i, into := range sinks {
		if into.failed || into.sum.Empty() {
			continue
		}
		err := into.do(ctx, func(ctx context.Context) (err error) {
			p.results[i], err = seal(ctx, into.sum, nil, s.next.deletes)
			return cmp.Or(err, sql.Pause(ctx))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A sink is one plan's result, among those that the same rows go to.
type sink struct {
	plan *sql.Plan
	sum  *engine.Partial
	// do runs some work on the sum. It sets failed if that is at fault, and returns only an error that concerns all.
	do     func(context.Context, func(context.Context) error) error
	failed bool
}

// pourParts reads each block once for all of the sinks, and leaves nothing in the cache. The caller holds no processor.
func (m *Manager) pourParts(ctx context.Context, job *scan.Job, parts []scan.Part, fields []string, sinks []*sink) error {
	once := *job
	once.ReadOnce = true
	slices.Sort(fields)
	return m.cfg.Scanner.Each(ctx, &once, parts, slices.Compact(fields), func(ctx context.Context, i int, b engine.Block) error {
		return m.pour(ctx, portion{b, parts[i].Within}, parts[i].Rows(), sinks)
	})
}

// pour adds about so many rows to the sinks that have not failed.
func (m *Manager) pour(ctx context.Context, from portion, rows int64, sinks []*sink) (err error) {
	var cube *engine.Cube
	if m.mayPayForCube(rows) {
		plans := make([]*sql.Plan, len(sinks))
		for i, into := range sinks {
			plans[i] = into.plan
		}
		cube, err = engine.NewCube(ctx, plans, from.Block, from.within, m.cfg.Hurry)
	}
	for _, into := range sinks {
		if err != nil || into.failed {
			continue
		}
		err = cmp.Or(into.do(ctx, func(ctx context.Context) error {
			if cube.Answers(into.plan) {
				return into.sum.ScanCube(ctx, cube)
			}
			return into.sum.Scan(ctx, from.Block, from.within)
		}), sql.Pause(ctx))
	}
	return err
}

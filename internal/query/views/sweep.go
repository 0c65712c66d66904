package views

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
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
	// Text and patterns can make a step up to maxSweepCost times as long, and so as much smaller.
	maxSweepCost = 16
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
}

// A sweeper is a step's passes.
type sweeper struct {
	*step
	began  time.Time
	memory *budget.Account

	mu sync.Mutex
	// A pane's rows so far are in its fragments and its open results. A pass goes on with one of those unless it is to leave a
	// remnant, since encoding a result with many groups, and merging that, takes as long as making it.
	fragments map[*newPane][]*fragment
	open      map[*newPane][]*engine.Partial
	openBytes int64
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
	w := &sweeper{step: s, began: time.Now(), fragments: map[*newPane][]*fragment{}, open: map[*newPane][]*engine.Partial{}}
	w.memory = s.cfg.Memory.Open(admit.Tenant(s.set.dataset.Tenant), admit.Upkeep, s.cfg.StepBytes)
	defer w.memory.Close()
	all, ctx := errgroup.WithContext(s.ctx)
	all.SetLimit(s.cfg.CPU.Slots())
	var rows int64
	for _, p := range passes {
		rows += p.rows() * int64(len(p.panes))
		s.effort.begun.Add(p.rows() * int64(len(p.panes)))
		s.rowsRead.Add(p.rows())
		all.Go(func() error { return guard.Run(func() error { return w.makePass(ctx, p) }) })
	}
	if err := cmp.Or(all.Wait(), s.slot.Acquire(s.ctx)); err != nil {
		return err
	}
	err := together(s.ctx, s.job.CPU, s.slot, len(panes), s.helpersFor(rows), func(ctx context.Context, _, i int) error {
		return w.onView(ctx, panes[i].need.view, func(ctx context.Context) error { return w.finishPane(ctx, panes[i]) })
	})
	if err != nil {
		return err
	}
	s.counts.add(PaneSwept, len(panes))
	s.builder.sweepCost = min(max(s.job.CPU.Used().Seconds()*sweepEffort/float64(rows+decodingViews*s.rowsRead.Load()+1), 1), maxSweepCost)
	return s.addPanes(panes)
}

// planPasses gives each of the panes' rows to one pass. They are in the order of their times, and then the largest first.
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
		withCapacity := func() *pass {
			if rest[len(rest)-1].rows() >= s.sizes.stepRows/2 {
				rest = append(rest, &pass{panes: panes})
			}
			return rest[len(rest)-1]
		}
		portions, parts := s.next.appendOutliers(nil, ranges{times}, s.next.snapshots), from.parts
		if from.kept {
			portions, parts = s.keptPortions(times, s.next.views[panes[0].need.view].needs), nil
			s.counts.add(PaneSweptFromFlow, len(panes))
			for _, p := range panes {
				p.history = 1 << PaneSweptFromFlow
			}
		}
		stable := map[*scan.Snapshot]*pass{}
		for _, part := range parts {
			into := stable[part.Snapshot]
			if !s.sizes.isStable(part.Block, &part.Snapshot.Dataset) {
				into = withCapacity()
			} else if into == nil {
				into = &pass{panes: panes, stable: true}
				stable[part.Snapshot] = into
			}
			into.parts = append(into.parts, part)
		}
		for _, rows := range portions {
			into := withCapacity()
			into.portions = append(into.portions, rows)
		}
		passes = slices.AppendSeq(append(passes, rest...), maps.Values(stable))
	}
	slices.SortFunc(passes, func(a, b *pass) int {
		return cmp.Or(compareTimes(a.panes[0].times, b.panes[0].times), cmp.Compare(b.rows(), a.rows()))
	})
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

// onView runs some work, and has the view dropped if that fails by its fault.
func (w *sweeper) onView(ctx context.Context, v *view, work func(context.Context) error) error {
	began, err := time.Now(), errTooCostly
	if !w.isOverdue(w.began) {
		err = work(w.contextFor(ctx, v, w.began))
	}
	if errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy) {
		return errSweepTooLarge
	}
	return w.blame(ctx, v, time.Since(began), err)
}

func (w *sweeper) makePass(ctx context.Context, p *pass) error {
	var fields []string
	sinks, saved := make([]*sink, len(p.panes)), make([]bool, len(p.panes))
	for i, pane := range p.panes {
		saved[i] = w.leavesRemnant(p, pane.need)
		into := &sink{plan: pane.need.plan, sum: w.partialFor(pane, saved[i])}
		into.do = func(ctx context.Context, work func(context.Context) error) error {
			into.failed = true
			return w.onView(ctx, pane.need.view, func(ctx context.Context) error {
				err := work(ctx)
				into.failed = err != nil
				return err
			})
		}
		sinks[i], fields = into, appendStored(fields, into.plan.Fields)
	}
	if err := w.pourParts(ctx, w.job, p.parts, fields, sinks); err != nil {
		return err
	}
	slot := w.job.CPU.Slot()
	defer slot.Release()
	err := slot.Acquire(ctx)
	ctx = slot.Polite(ctx)
	for i := 0; i < len(p.portions) && err == nil; i++ {
		err = w.pour(ctx, p.portions[i], int64(p.portions[i].Only.Len()), sinks)
	}
	for i, into := range sinks {
		if err == nil && !into.failed && (saved[i] || !w.leaveOpen(p.panes[i], into.sum)) {
			err = into.do(ctx, func(ctx context.Context) error { return w.addFragment(ctx, p, p.panes[i], into.sum, saved[i]) })
		}
	}
	return err
}

func (w *sweeper) partialFor(p *newPane, empty bool) *engine.Partial {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := len(w.open[p]) - 1
	if last < 0 || empty || last == 0 && w.cfg.Hurry { // Small passes seldom overlap by themselves.
		return w.next.views[p.need.view].shared.NewPartial(w.memory)
	}
	sum := w.open[p][last]
	w.open[p], w.openBytes = w.open[p][:last], w.openBytes-int64(sum.Size())
	return sum
}

// leaveOpen reports false if there is no room for that.
func (w *sweeper) leaveOpen(p *newPane, sum *engine.Partial) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	fits := w.openBytes+int64(sum.Size()) <= w.memory.Limit()/4
	if fits {
		w.open[p], w.openBytes = append(w.open[p], sum), w.openBytes+int64(sum.Size())
	}
	return fits
}

func (w *sweeper) addFragment(ctx context.Context, of *pass, p *newPane, sum *engine.Partial, saved bool) (err error) {
	defer sum.Release()
	var result *fragment
	if !sum.Empty() {
		result, err = seal(ctx, sum, nil, w.next.deletes)
	}
	if err != nil {
		return err
	}
	w.mu.Lock()
	if result != nil {
		w.fragments[p] = append(w.fragments[p], result)
	}
	if saved {
		w.noteRemnant(of, p.need, result)
	}
	w.mu.Unlock()
	return sql.Pause(ctx)
}

// finishPane gives a pane one fragment for all of its results, once the passes have ended.
func (w *sweeper) finishPane(ctx context.Context, p *newPane) error {
	p.history = p.history.with(PaneSwept)
	fragments, open := w.fragments[p], slices.DeleteFunc(w.open[p], (*engine.Partial).Empty)
	if len(fragments)+len(open) == 0 {
		return nil
	}
	if len(open) > 1 {
		p.history = p.history.with(PaneSweptInParts)
		w.counts.add(PaneSweptInParts, 1)
	}
	if len(fragments) > 1 && len(open) == 0 {
		open = append(open, w.next.views[p.need.view].shared.NewPartial(w.memory))
	}
	if len(open) > 0 {
		defer open[0].Release()
		for _, other := range open[1:] {
			if err := cmp.Or(sql.Pause(ctx), open[0].Merge(other)); err != nil {
				return err
			}
			other.Release()
		}
		whole, err := seal(ctx, open[0], fragments, w.next.deletes)
		if err != nil {
			return err
		}
		fragments = []*fragment{whole}
	}
	p.span = p.times
	p.setFragments(fragments...)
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

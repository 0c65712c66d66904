package build

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A panel needs narrow panes only where its window starts. So a busy dataset's other minutes are swept: each gets one
// pane, from passes that go side by side and hold one block each. A pass over a shard's stable blocks makes just
// what a slice has, so its result is kept as a saved.Remnant.

// SweepLimits say how a sweep divides its work.
type SweepLimits struct {
	// Passes is how many run at once, and PassRows about how many rows each takes.
	Passes   int
	PassRows int64
	// IsStable picks the blocks that a slice would list. Only a pane that is a cell of RemnantWidth leaves remnants.
	IsStable     func(*shard.Block, *shard.Dataset) bool
	RemnantWidth int64
}

// Swept is what a sweep leaves besides its panes.
type Swept struct {
	Remnants []*saved.Remnant
	// Rows counts the rows that it read, and Work counts each of them once for each view.
	Rows, Work int64
}

// A pass takes some rows in one range of times through the views that get panes for it.
type pass struct {
	panes    []*pane
	parts    []scan.Part
	portions []state.Portion
	// stable is set if the parts are all that one shard's slice of the range would list.
	stable bool
}

func (p *pass) rows() int64 {
	rows := state.RowsOf(p.portions)
	for _, part := range p.parts {
		rows += part.Rows()
	}
	return rows
}

// A sweeper is one sweep's passes.
type sweeper struct {
	*Builder
	SweepLimits
	memory *budget.Account

	mu sync.Mutex
	// A pane's rows so far are in its sealed and its open results. A pass goes on with an open one unless it is to leave a
	// remnant, since encoding a result with many groups, and merging that, takes as long as making it.
	sealed    map[*pane][]engine.Encoded
	open      map[*pane][]*engine.Partial
	openBytes int64
	remnants  []*saved.Remnant
}

// Sweep builds panes from blocks and kept rows. An error of the memory budget means that their results did not fit together.
func (b *Builder) Sweep(ctx context.Context, orders []Order, limits SweepLimits) (swept Swept, err error) {
	panes := b.accept(orders)
	b.planRecipes(panes, nil)
	w := &sweeper{Builder: b, SweepLimits: limits, memory: b.OpenMemory(), sealed: map[*pane][]engine.Encoded{},
		open: map[*pane][]*engine.Partial{}}
	defer w.memory.Close()
	passes := w.planPasses(panes)
	b.Slot.Release()
	all, passing := errgroup.WithContext(ctx)
	all.SetLimit(max(limits.Passes, 1))
	for _, p := range passes {
		swept.Rows, swept.Work = swept.Rows+p.rows(), swept.Work+p.rows()*int64(len(p.panes))
		b.NoteWork(p.rows()*int64(len(p.panes)), p.rows())
		all.Go(func() error { return guard.Run(func() error { return w.makePass(passing, p) }) })
	}
	if err := cmp.Or(all.Wait(), b.Slot.Acquire(ctx)); err != nil {
		return Swept{}, err
	}
	err = b.Draft.Together(len(panes), swept.Work, func(ctx context.Context, i int) error {
		return b.OnView(ctx, panes[i].View, func(ctx context.Context) error { return w.finishPane(ctx, panes[i]) })
	})
	if err != nil {
		return Swept{}, err
	}
	b.insert(panes, tally.PaneSwept)
	swept.Remnants = w.remnants
	return swept, nil
}

// planPasses gives each of the panes' rows to one pass. The passes are in the order of their times, and then the largest first.
func (w *sweeper) planPasses(panes []*pane) (passes []*pass) {
	type source struct {
		*recipe
		kept bool
	}
	readers := map[source][]*pane{}
	for _, p := range panes {
		_, gaps := w.Draft.Kept(p.View, p.Times())
		from := source{p.from, len(gaps) == 0}
		readers[from] = append(readers[from], p)
	}
	for from, panes := range readers {
		times, rest := panes[0].Times(), []*pass{{panes: panes}}
		withRoom := func() *pass {
			if rest[len(rest)-1].rows() >= w.PassRows {
				rest = append(rest, &pass{panes: panes})
			}
			return rest[len(rest)-1]
		}
		portions, parts := w.Draft.Outliers(times), from.parts
		if from.kept {
			portions, parts = w.Draft.KeptRows(panes[0].View, times), nil
			w.Draft.Counts.Add(tally.PaneSweptFromFlow, len(panes))
			for _, p := range panes {
				p.Note(tally.PaneSweptFromFlow)
			}
		}
		stable := map[*scan.Snapshot]*pass{}
		for _, part := range parts {
			into := stable[part.Snapshot]
			if !w.IsStable(part.Block, &part.Snapshot.Dataset) {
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
	slices.SortFunc(passes, func(a, b *pass) int {
		return cmp.Or(grid.Compare(a.panes[0].Times(), b.panes[0].Times()), cmp.Compare(b.rows(), a.rows()))
	})
	return passes
}

func (w *sweeper) makePass(ctx context.Context, p *pass) error {
	var fields []string
	sinks, leaves := make([]*scan.Sink, len(p.panes)), make([]bool, len(p.panes))
	for i, pane := range p.panes {
		leaves[i] = w.leavesRemnant(p, pane.target)
		into := &scan.Sink{Plan: pane.target.Plan, Sum: w.partialFor(pane, leaves[i])}
		into.Do = func(ctx context.Context, work func(context.Context) error) error {
			into.Failed = true
			return w.OnView(ctx, pane.View, func(ctx context.Context) error {
				err := work(ctx)
				into.Failed = err != nil
				return err
			})
		}
		sinks[i], fields = into, meta.AppendStored(fields, into.Plan.Fields)
	}
	if err := w.Scanner.PourParts(ctx, w.Job, p.parts, fields, sinks); err != nil {
		return err
	}
	slot := w.Job.CPU.Slot()
	defer slot.Release()
	err := slot.Acquire(ctx)
	ctx = slot.Polite(ctx)
	if err == nil {
		err = w.Scanner.PourRows(ctx, w.memory, sql.Map(p.portions, func(p state.Portion) scan.Rows {
			return scan.Rows{Block: p.Block, Within: p.Within, Count: int64(p.Only.Len())}
		}), sinks)
	}
	for i, into := range sinks {
		if into.Shared {
			w.noteShared(p.panes[i])
		}
		if err == nil && !into.Failed && (leaves[i] || !w.leaveOpen(p.panes[i], into.Sum)) {
			err = into.Do(ctx, func(ctx context.Context) error { return w.seal(ctx, p, p.panes[i], into.Sum, leaves[i]) })
		}
	}
	return err
}

func (w *sweeper) noteShared(p *pane) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p.Note(tally.PaneShared)
	w.Draft.Counts.Add(tally.PaneShared, 1)
}

func (w *sweeper) partialFor(p *pane, empty bool) *engine.Partial {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := len(w.open[p]) - 1
	if last < 0 || empty || last == 0 && w.Draft.SmallCubes { // Small passes seldom overlap by themselves.
		return w.Draft.Shared(p.View).NewPartial(w.memory)
	}
	sum := w.open[p][last]
	w.open[p], w.openBytes = w.open[p][:last], w.openBytes-int64(sum.Size())
	return sum
}

// leaveOpen reports false if there is no room for that.
func (w *sweeper) leaveOpen(p *pane, sum *engine.Partial) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	fits := w.openBytes+int64(sum.Size()) <= w.memory.Limit()/4
	if fits {
		w.open[p], w.openBytes = append(w.open[p], sum), w.openBytes+int64(sum.Size())
	}
	return fits
}

func (w *sweeper) leavesRemnant(p *pass, t *Target) bool {
	times := p.panes[0].Times()
	return p.stable && t.RemnantBytes != nil && times == grid.Cell(times.Min, w.RemnantWidth) && w.Store.CanSave(w.Job.Dataset, t.Result)
}

// seal encodes a pass's result for a pane, and may keep it as a remnant too.
func (w *sweeper) seal(ctx context.Context, of *pass, p *pane, sum *engine.Partial, leavesRemnant bool) error {
	defer sum.Release()
	var result *engine.Encoded
	if !sum.Empty() {
		encoded, err := state.Seal(ctx, sum)
		if err != nil {
			return err
		}
		result = &encoded
	}
	w.mu.Lock()
	if result != nil {
		w.sealed[p] = append(w.sealed[p], *result)
	}
	if leavesRemnant {
		r := saved.NewRemnant(w.Draft.State, p.View, p.target.Result, p.Times(), of.parts, result)
		if r.Bytes() > p.target.RemnantBytes(of.rows()) {
			w.Store.StopSaving(w.Job.Dataset, p.target.Result)
		} else {
			w.remnants = append(w.remnants, r)
		}
	}
	w.mu.Unlock()
	return sql.Pause(ctx)
}

// finishPane gives a pane all of its results, once the passes have ended.
func (w *sweeper) finishPane(ctx context.Context, p *pane) error {
	p.Note(tally.PaneSwept)
	sealed, open := w.sealed[p], slices.DeleteFunc(w.open[p], (*engine.Partial).Empty)
	switch {
	case len(open) == 0 && len(sealed) == 0:
		return nil
	case len(open) == 0 && len(sealed) == 1:
		return p.FillWith(ctx, nil, sealed)
	case len(open) == 0:
		open = append(open, w.Draft.Shared(p.View).NewPartial(w.memory))
	case len(open) > 1:
		p.Note(tally.PaneSweptInParts)
		w.Draft.Counts.Add(tally.PaneSweptInParts, 1)
	}
	defer open[0].Release()
	for _, other := range open[1:] {
		if err := cmp.Or(sql.Pause(ctx), open[0].Merge(other)); err != nil {
			return err
		}
		other.Release()
	}
	return p.FillWith(ctx, open[0], sealed)
}

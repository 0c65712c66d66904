package views

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var (
	errTooCostly  = errors.New("the view's expressions take too long")
	errNoCapacity = errors.New("the view's new panes do not fit")
)

// setWork sums the work of a set's steps, in rows times the views that take them. Both counts only rise.
type setWork struct{ begun, ended atomic.Int64 }

// A demand is a copy of what a step needs to know of an active view.
type demand struct {
	policy.View
	id       state.ViewID
	of       *view
	plan     *sql.Plan
	spreader scan.Spreader
	turn     policy.Turn
	// build is the view's buildsWanted if a build is due, or else zero.
	build uint64
}

func (v *view) demand() demand {
	d := demand{View: v.View, id: v.id, of: v, plan: v.plan, spreader: v.spreader, turn: v.Turn()}
	if v.awaitsBuild() {
		d.build = v.buildsWanted
	}
	return d
}

// A step makes a draft of a set's next state, as a job of the dataset's tenant. It is the state.Runner and the build.Runner of that draft.
// A builder's step must leave the maintainer's private part alone.
type step struct {
	*maintainer
	from    *state.State // nil before the first advance
	draft   *state.Draft
	shards  []logtypes.Shard
	demands []demand
	// careful is as in policy.BuildPace.
	careful bool

	ctx        context.Context
	cancelStep context.CancelCauseFunc
	job        *scan.Job
	slot       *sched.Slot
	// tasksBegan is when the tasks under way did.
	tasksBegan time.Time
	panes      []meta.Pane // scratch

	// changed lists the views that the finished draft has changed.
	changed []state.ViewID
	// built has the views whose builds are done, and lacking those that now need one.
	built    map[state.ViewID]uint64
	lacking  []state.ViewID
	remnants []*saved.Remnant

	// work is the step's part of the set's. rowsRead counts the rows that it has set out to read, and grown its unpublished bytes.
	work, rowsRead, grown atomic.Int64

	mu       sync.Mutex
	byID     map[state.ViewID]*demand // made when first needed
	accounts map[state.ViewID]*viewAccount
	// logged is set once a view's failure has been.
	logged bool
}

// A viewAccount is what one view has cost a step. All but units need the step's lock.
type viewAccount struct {
	view   *view // nil if it is no longer active
	failed bool
	spent  time.Duration
	units  atomic.Int64
}

func (s *step) begin(ctx context.Context) {
	s.ctx, s.job = ctx, s.newJob(s.set.dataset, admit.Upkeep, policy.ReadTimeout(s.moment()))
	s.slot = s.job.CPU.Slot()
	s.draft = state.NewDraft(s.from, state.Tools{Runner: s, Counts: &s.counts, Share: s.set.share, SmallCubes: s.cfg.Hurry})
	s.built, s.accounts = map[state.ViewID]uint64{}, map[state.ViewID]*viewAccount{}
}

// share returns the node's dictionaries for a plan.
func (set *viewSet) share(plan *sql.Plan) *engine.Shared {
	return set.manager.cfg.Scanner.Share(set.dataset, plan)
}

// rankAsLong is for a step that queries wait for. If their windows are large, it takes one of upkeep's own slots from the
// start. Among short jobs, those of the tenant that has used most get no turn while others keep coming.
func (s *step) rankAsLong() {
	s.set.mu.Lock()
	large := slices.ContainsFunc(s.active, func(v *view) bool { return v.Scan >= policy.LargeScan })
	s.set.mu.Unlock()
	if large {
		s.job.CPU.Expect(policy.LongStep)
	}
}

// attempt does the work of a step that has begun, and ends its job. Under Hurry it checks all invariants of the draft.
func (s *step) attempt(work func() error) error {
	defer s.finish()
	return guard.Run(func() error {
		if err := work(); err != nil {
			return err
		}
		s.changed = s.draft.Finish()
		if s.cfg.Hurry {
			if broken := s.draft.Check(); broken != nil {
				panic(broken)
			}
		}
		return nil
	})
}

func (s *step) finish() {
	s.slot.Release()
	s.endJob(s.job)
	s.maintainer.work.ended.Add(s.work.Load())
	s.unpublished.add(s.set.dataset.Tenant, -s.grown.Load())
}

// siteOf describes an epoch to the policy.
func siteOf(snapshots []scan.Snapshot, cutoff int64) policy.Site {
	return policy.Site{Cutoff: cutoff, Floor: state.FloorOf(snapshots), Retention: snapshots[0].Settings.Retention}
}

func (s *step) site() policy.Site { return siteOf(s.draft.Snapshots(), s.draft.Cutoff()) }

// panesOf describes a view's panes in the draft, until the next call.
func (s *step) panesOf(id state.ViewID) []meta.Pane {
	s.panes = s.draft.AppendPanes(s.panes[:0], id)
	return s.panes
}

// demandOf returns nil for a view that is no longer active. The caller must hold s.mu, or have no task under way.
func (s *step) demandOf(id state.ViewID) *demand {
	if s.byID == nil {
		s.byID = make(map[state.ViewID]*demand, len(s.demands))
		for i := range s.demands {
			s.byID[s.demands[i].id] = &s.demands[i]
		}
	}
	return s.byID[id]
}

func (s *step) accountOf(id state.ViewID) *viewAccount {
	s.mu.Lock()
	defer s.mu.Unlock()
	account := s.accounts[id]
	if account == nil {
		account = new(viewAccount)
		if d := s.demandOf(id); d != nil {
			account.view = d.of
		}
		s.accounts[id] = account
	}
	return account
}

// Failed implements state.Runner.
func (s *step) Failed(id state.ViewID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accounts[id] != nil && s.accounts[id].failed
}

// failView has a view dropped. No task may be under way.
func (s *step) failView(id state.ViewID) { s.accountOf(id).failed = true }

// NoteWork implements build.Runner.
func (s *step) NoteWork(work, rows int64) {
	s.work.Add(work)
	s.maintainer.work.begun.Add(work)
	s.rowsRead.Add(rows)
}

// NoteParts implements build.Runner.
func (s *step) NoteParts(parts []scan.Part, views int) {
	var rows int64
	for _, p := range parts {
		rows += p.Rows()
	}
	s.NoteWork(int64(len(parts))*policy.RowsPerOpenedBlock+rows*int64(views), rows)
}

// NoteKeptRows implements state.Runner.
func (s *step) NoteKeptRows(rows int64) {
	s.NoteWork(rows/meta.KeptRowsPerRow, rows/meta.KeptRowsPerRow)
}

// Yield implements state.Runner.
func (s *step) Yield() error { return s.slot.Yield(s.ctx) }

// Scratch implements state.Runner.
func (s *step) Scratch() (engine.Budget, func()) {
	memory := s.job.Memory.Part()
	return memory, memory.Close
}

// OpenMemory implements build.Runner.
func (s *step) OpenMemory() *budget.Account {
	return s.cfg.Memory.Open(admit.Tenant(s.set.dataset.Tenant), admit.Upkeep, s.cfg.StepBytes)
}

// ReadBlocks implements state.Runner. The step holds no processor of its own meanwhile.
func (s *step) ReadBlocks(parts []scan.Part, fields []string, use func(scan.Part, engine.Block) error) error {
	if len(parts) == 0 {
		return nil
	}
	s.NoteParts(parts, len(fields))
	s.slot.Release()
	job := *s.job
	job.ReadOnce = parts[0].Within == sql.AllTime // From the next epoch on, queries take these blocks' rows from the flow.
	err := s.cfg.Scanner.Each(s.ctx, &job, parts, fields, func(_ context.Context, i int, b engine.Block) error { return use(parts[i], b) })
	if job.ReadOnce {
		s.cfg.Scanner.DropColumns(s.set.dataset, parts)
	}
	return cmp.Or(err, s.slot.Acquire(s.ctx))
}

// Together implements state.Runner.
func (s *step) Together(n int, rows int64, work func(ctx context.Context, i int) error) error {
	helpers := policy.Helpers(rows, s.cfg.CPU.Slots())
	return together(s.ctx, s.job.CPU, s.slot, n, helpers, func(ctx context.Context, _, i int) error { return work(ctx, i) })
}

// RunTasks implements state.Runner.
func (s *step) RunTasks(tasks []state.Task, rows int64) error {
	s.NoteWork(int64(len(tasks))*policy.RowsPerTask, 0)
	s.tasksBegan = time.Now()
	return s.Together(len(tasks), rows, func(ctx context.Context, i int) error {
		// Each task has an account of its own, so that only the view that is too large fails.
		memory := s.OpenMemory()
		defer memory.Close()
		sum := s.draft.Shared(tasks[i].View).NewPartial(memory)
		defer sum.Release()
		return s.runFor(ctx, tasks[i].View, false, func(ctx context.Context) error { return tasks[i].Run(ctx, sum) })
	})
}

// OnView implements build.Runner.
func (s *step) OnView(ctx context.Context, id state.ViewID, work func(context.Context) error) error {
	return s.runFor(ctx, id, true, work)
}

// runFor runs some work for a view. If that fails by the view's own fault, it has the view dropped and returns nil.
// With sharesMemory, running out of memory is not the view's own fault.
func (s *step) runFor(ctx context.Context, id state.ViewID, sharesMemory bool, work func(context.Context) error) error {
	account, began, err := s.accountOf(id), time.Now(), errTooCostly
	if !s.isOverdue() && (account.view == nil || !account.view.shed.Load()) {
		err = work(&taskContext{Context: ctx, step: s, account: account})
	}
	_, bug := errors.AsType[*guard.Panic](err)
	if bug || errors.Is(err, budget.ErrBusy) || sharesMemory && errors.Is(err, budget.ErrTooLarge) || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	account.spent += time.Since(began)
	if err != nil && !s.logged {
		s.logger.Info("a view was dropped", "dataset", s.set.dataset, "error", err)
	}
	account.failed, s.logged = account.failed || err != nil, s.logged || err != nil
	return nil
}

func (s *step) isOverdue() bool { return policy.AreOverdue(time.Since(s.tasksBegan), s.job.CPU.Used) }

// A taskContext is the sql.Pauser, the sql.WorkLimiter and the state.Charger of one task.
type taskContext struct {
	context.Context
	step       *step
	account    *viewAccount
	unreported int
}

func (c *taskContext) Pause() error { return sql.Pause(c.Context) }

func (c *taskContext) CountWork(units int) error {
	c.unreported += units
	if c.unreported < policy.UnitsPerReport {
		return nil
	}
	s, v := c.step, c.account.view
	s.NoteWork(int64(c.unreported)/policy.UnitsPerRow, 0)
	all := c.account.units.Add(int64(c.unreported))
	c.unreported = 0
	abandoned := v == nil || v.interest.abandoned()
	if abandoned && policy.IsWasted(all, s.rowsRead.Load(), s.job.CPU.Used()) || s.isOverdue() {
		return errTooCostly
	}
	return nil
}

func (c *taskContext) Charge(bytes int64) error {
	s, tenant := c.step, c.step.set.dataset.Tenant
	total, greedy := s.unpublished.add(tenant, bytes)
	if greedy && total > s.budget.Unpublished() {
		s.unpublished.add(tenant, -bytes)
		return errNoCapacity
	}
	s.grown.Add(bytes)
	return nil
}

package views

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// readTimeout is how long a step waits for a blob or the log. Queries may be waiting for the
	// step, and must have time left to try for themselves. On a node that is short of processors
	// they would do no better, and a step that gave up would leave each of them its work.
	readTimeout, contendedReadTimeout = time.Second, 8 * time.Second
	// bytesPerRow is a guess at what a row takes in memory while a step works on it.
	bytesPerRow = 256
	// longStep is more than the scheduler takes for a short job.
	longStep = 50 * time.Millisecond
)

// A step makes a set's next state from its current one. It runs as a job of the
// dataset's tenant, and so shares the processors as a query does, and memory as upkeep.
type step struct {
	*maintainer
	from    *state // nil before the first advance
	shards  []logtypes.Shard
	demands []demand
	// builder is nil unless the step is a build. It must then leave the maintainer's own fields alone.
	builder          *builder
	careful, warming bool

	ctx        context.Context
	cancelStep context.CancelCauseFunc
	job        *scan.Job
	slot       *sched.Slot

	times []int64 // scratch
	// flowBytes bounds an open segment, the late rows and the strays, each. Only an advance sets it.
	flowBytes int64

	next *state
	// changed has the views whose contents in next are the step's own, and may be changed.
	changed map[*view]bool
	// built has the views whose builds are done, and lacking those that now need one.
	built   map[*view]uint64
	lacking []*view
	// remnants are those that a sweep has left.
	remnants map[remnantKey]*remnant
	// effort takes the place of the maintainer's.
	effort struct{ begun tally }

	// rowsRead counts those that it has set out to read from blocks, or as many as its folds take as long as.
	rowsRead atomic.Int64
	// grown is the step's part of what is unpublished.
	grown atomic.Int64

	resultsMu sync.Mutex
	failed    map[*view]bool
	spent     map[*view]time.Duration
	work      map[*view]*atomic.Int64 // see costly.go
}

func (s *step) begin(ctx context.Context) {
	tenant := s.set.dataset.Tenant
	s.ctx, s.job = ctx, &scan.Job{
		Dataset: s.set.dataset, ReadTimeout: readTimeout,
		CPU: s.cfg.CPU.Begin(admit.Tenant(tenant), admit.Upkeep), Memory: s.cfg.Memory.Open(admit.Tenant(tenant), admit.Upkeep, s.cfg.StepBytes),
	}
	if s.cfg.Contended() {
		s.job.ReadTimeout = contendedReadTimeout
	}
	s.slot, s.effort.begun.all = s.job.CPU.Slot(), &s.maintainer.effort.begun
	s.next = &state{views: map[*view]*contents{}}
	if s.from != nil {
		s.next = &state{epoch: s.from.epoch, views: maps.Clone(s.from.views), repairs: s.from.repairs}
	}
	s.changed, s.built, s.failed = map[*view]bool{}, map[*view]uint64{}, map[*view]bool{}
	s.work, s.spent, s.remnants = map[*view]*atomic.Int64{}, map[*view]time.Duration{}, map[remnantKey]*remnant{}
}

// rankAsLong is for a step that queries wait for. If their windows are large, it takes one of upkeep's own slots from the
// start. Among short jobs, those of the tenant that has used most get no turn while others keep coming.
func (s *step) rankAsLong() {
	s.set.mu.Lock()
	large := slices.ContainsFunc(s.active, func(v *view) bool { return v.saving >= smallScan })
	s.set.mu.Unlock()
	if large {
		s.job.CPU.Expect(longStep)
	}
}

func (s *step) finish() {
	s.slot.Release()
	s.endJob(s.job)
	s.maintainer.effort.ended.Add(s.effort.begun.own.Load())
	s.unpublished.add(s.set.dataset.Tenant, -s.grown.Load())
}

// edit returns a view's contents in the next state, to be changed.
func (s *step) edit(v *view) *contents {
	if !s.changed[v] {
		s.next.views[v], s.changed[v] = s.next.views[v].clone(), true
	}
	return s.next.views[v]
}

// present returns the demands of the views that the next state has.
func (s *step) present() []demand {
	return slices.DeleteFunc(slices.Clone(s.demands), func(d demand) bool { return s.next.views[d.view] == nil })
}

// appendStored appends the stored fields that a plan's or a condition's are read from.
func appendStored(stored, fields []string) []string {
	for _, name := range fields {
		if derived, isDerived := sql.DerivedOf(name); isDerived {
			name = derived.Argument + "."
		}
		stored = append(stored, name)
	}
	return stored
}

func fieldsOf(demands []demand) (fields []string) {
	for _, d := range demands {
		fields = appendStored(fields, d.plan.Fields)
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// rowsAtOnce is how many rows the step should have in memory.
func (s *step) rowsAtOnce() int64 { return s.sizes.rowsIn(s.job.Memory.Limit()) }

func (z *sizes) rowsIn(memory int64) int64 { return min(z.stepRows, memory/bytesPerRow) }

// load reads some fields of the parts, and returns holding a processor.
func (s *step) load(parts []scan.Part, fields []string) (loaded []engine.Block, release func(), err error) {
	s.slot.Release()
	loaded, bytes, err := s.cfg.Scanner.Load(s.ctx, s.job, parts, fields)
	if err == nil {
		err = s.slot.Acquire(s.ctx)
	}
	return loaded, func() { _ = s.job.Memory.Grow(-bytes) }, err // Shrinking cannot fail.
}

// A viewTask is work on panes of one view that no other task touches.
type viewTask struct {
	view *view
	// run is given an empty partial of the view's.
	run func(ctx context.Context, sum *engine.Partial) error
}

// runAll runs tasks that go through so many rows in all, side by side if that pays. A
// task that fails by its own plan's fault has its view dropped, and the others go on.
func (s *step) runAll(tasks []viewTask, rows int64) error {
	const rowsPerTask = 256 // take as long as setting out on one
	s.effort.begun.Add(int64(len(tasks)) * rowsPerTask)
	began := time.Now()
	return together(s.ctx, s.job.CPU, s.slot, len(tasks), s.helpersFor(rows), func(ctx context.Context, _, i int) error {
		return s.run(ctx, began, tasks[i])
	})
}

// maxTasksTime is how long a step's tasks may take together. The views of those that are not done by
// then are dropped: they hold up the set's others, and the collection of blocks in all of its shards.
const maxTasksTime = 30 * time.Second

// isOverdue gives tasks longer if they have mostly waited for processors. Their views would only be built again, on a node that is short of those.
func (s *step) isOverdue(began time.Time) bool {
	took := time.Since(began)
	return took > maxTasksTime && (s.job.CPU.Used() > maxTasksTime/2 || took > maxLag)
}

func (s *step) run(ctx context.Context, allBegan time.Time, task viewTask) error {
	// Each has an account of its own, so that only the view that is too large fails.
	memory := s.cfg.Memory.Open(admit.Tenant(s.set.dataset.Tenant), admit.Upkeep, s.cfg.StepBytes)
	defer memory.Close()
	sum := s.next.views[task.view].shared.NewPartial(memory)
	defer sum.Release()
	began, err := time.Now(), errTooCostly
	if !s.isOverdue(allBegan) && !task.view.shed.Load() {
		err = task.run(s.contextFor(ctx, task.view, allBegan), sum)
	}
	return s.blame(ctx, task.view, time.Since(began), err)
}

// blame notes the time that some work on a view took. If that failed by the view's own fault it has the view dropped, and otherwise returns the error.
func (s *step) blame(ctx context.Context, v *view, took time.Duration, err error) error {
	_, bug := errors.AsType[*guard.Panic](err)
	if bug || errors.Is(err, budget.ErrBusy) || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	s.resultsMu.Lock()
	defer s.resultsMu.Unlock()
	s.spent[v] += took
	if err != nil && len(s.failed) == 0 {
		s.logger.Info("a view was dropped", "dataset", s.set.dataset, "error", err)
	}
	if err != nil {
		s.failed[v] = true
	}
	return nil
}

func (s *step) batchOf(parts []scan.Part) []scan.Part {
	return s.sizes.batchOf(parts, s.job.Memory.Limit())
}

// batchOf returns the first of some parts that should be together in so much memory.
func (z *sizes) batchOf(parts []scan.Part, memory int64) []scan.Part {
	var rows, bytes int64
	for i, p := range parts {
		rows, bytes = rows+p.Rows(), bytes+int64(p.Block.Bytes)*p.Rows()/int64(max(p.Block.Rows, 1))
		if i > 0 && (rows > z.rowsIn(memory) || bytes > memory/8) {
			return parts[:i]
		}
	}
	return parts
}

// Package views keeps the aggregations that repeat current along the log, as incrementally maintained
// materialized views. It owns every result that a node keeps. docs/internals/queries.md is the operator's description.
//
// A view is a plan's partial results by time, in panes. The views of one dataset's group of shards form a set. They share an
// epoch, which is a snapshot of each shard at which all of their panes are exact, and a flow, which is the recent and the late
// rows, decoded once and kept in memory. A query merges the panes in its window, and scans the rest.
//
// The work is divided so that only the first three packages can change an answer. test/layers enforces the bounds.
//
//	state   immutable panes and rows: advances them, subtracts deleted rows, and covers a window
//	build   makes the panes that it is ordered to
//	saved   writes and reads slices, from which any node builds the panes of long windows
//	policy  turns demand, costs, load and time into orders, and sees no row or result
//	views   runs goroutines, charges memory, publishes states and audits them; it has no tuning constants
//
// Each set has one goroutine that changes its state a step at a time (maintain.go), and two that build panes beside it (builder.go).
// Each step publishes an immutable state, so queries take no lock while they work (read.go).
package views

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Config is what a Manager needs.
type Config struct {
	Layout shard.Layout
	// Shards must show each effect that it replays to Manager.Applied.
	Shards *replay.Reader
	// Follow keeps shards followed for a while.
	Follow  func([]logtypes.Shard)
	Scanner *scan.Scanner
	// NewlyHidden is Scanner.NewlyHidden, and may have other nodes help.
	NewlyHidden func(context.Context, *scan.Job, []scan.Part, []string) ([]scan.Hidden, error)
	// Writer saves slices, and its store is where they are read from.
	Writer *writer.Client
	CPU    *sched.Scheduler
	// Used is told of the processor time that went on a tenant's views.
	Used func(shard.TenantID, time.Duration)
	// Memory is for steps under way, of which one may hold StepBytes.
	Memory    *budget.Pool
	StepBytes int64
	// KeepBytes bounds what views hold. Kept rows get what they leave of RowBytes. Lend is told how much all hold now.
	KeepBytes int64
	RowBytes  func() int64
	Lend      func(bytes int64)
	// Excess is how much memory the process should give up just now.
	Excess func() int64
	// Hurry shortens periods and makes panes small, so that small tests reach all paths.
	Hurry bool
	// Policy, if set, takes the place of the usual one. It is for tests.
	Policy policy.Policy
	// Now is the wall clock.
	Now func() time.Time
}

// Manager is a leaf's scanner. It is safe for concurrent use.
type Manager struct {
	cfg Config
	// policy gives the orders, and limits the sizes and periods.
	policy policy.Policy
	limits *policy.Limits
	budget policy.Budget
	logger *slog.Logger
	store  *saved.Store

	counts tally.Counts
	// busy and saving are in nanoseconds. maintained counts the active views.
	busy, saving, maintained atomic.Int64

	// backfills has room for each that may be under way. Their rows are not charged until an advance takes them in.
	backfills chan struct{}

	builds      buildQueue
	usage       usage
	unpublished unpublished
	audits      auditPace
	waiting     waiting
	notes       notes
	askers      *memo.Map[askedTable, asker]
	credits     *memo.Map[shard.DatasetID, policy.Credit]

	// open ends when Run does, which then waits for background.
	open       context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	// mu is taken before a set's.
	mu   sync.RWMutex
	sets map[setKey]*viewSet
	// grouping changes only under mu.
	grouping atomic.Pointer[place.Grouping]
}

type setKey struct {
	dataset shard.DatasetID
	anchor  logtypes.Shard
}

// New returns a manager, which the caller must Run.
func New(cfg Config, logger *slog.Logger) *Manager {
	m := &Manager{cfg: cfg, policy: cfg.Policy, limits: policy.Normal(), budget: policy.Budget(cfg.KeepBytes), logger: logger}
	if cfg.Hurry {
		m.limits = policy.Hurried()
	}
	if m.policy == nil {
		m.policy = m.limits
	}
	m.store = saved.NewStore(saved.Config{
		Writer: cfg.Writer, Scanner: cfg.Scanner, NewlyHidden: cfg.NewlyHidden,
		SearchRows: m.limits.SearchRows, DeletedRows: m.limits.DeletedRows, Counts: &m.counts, Logger: logger,
	})
	m.notes.pending, m.askers = map[note]bool{}, memo.New[askedTable, asker](policy.MaxTablesAsked)
	m.credits = memo.New[shard.DatasetID, policy.Credit](policy.MaxTablesAsked)
	m.sets = map[setKey]*viewSet{}
	m.grouping.Store(new(place.NewGrouping(1, cfg.Hurry)))
	slots := cfg.CPU.Slots()
	m.builds = buildQueue{free: policy.Builders(slots), waiting: map[*builder]time.Time{}, overlong: map[tenantLane]int{}}
	m.backfills = make(chan struct{}, policy.Builders(slots))
	m.waiting.places, m.waiting.rulePlaces = make(chan struct{}, policy.Scanners(slots)), make(chan struct{}, policy.Scanners(slots))
	m.unpublished.tenants = map[shard.TenantID]int64{}
	m.usage.tenants = map[shard.TenantID]*tenantUsage{}
	m.open, m.stop = context.WithCancel(context.Background())
	return m
}

// moment is the only place where views read the node's load.
func (m *Manager) moment() policy.Moment {
	at := policy.Moment{Now: time.Now(), Memory: float64(m.cfg.Excess()) / float64(m.budget)}
	switch cpu := m.cfg.CPU; {
	case cpu.Contended():
		at.CPU = policy.Starved
	case cpu.Strained():
		at.CPU = policy.Queueing
	case !cpu.HasTimeToSpare():
		at.CPU = policy.Busy
	}
	return at
}

// Anchor returns the first shard of the group that a dataset's shard is in.
func (m *Manager) Anchor(id shard.DatasetID, s logtypes.Shard) logtypes.Shard {
	layout := m.cfg.Layout
	first, _ := m.grouping.Load().Of(layout.Offset(id, s))
	return layout.Partition(id, first)
}

// SetNodes says how many query nodes there are. The views of each group that this changes are built again.
func (m *Manager) SetNodes(nodes int) {
	grouping := place.NewGrouping(nodes, m.cfg.Hurry)
	m.mu.Lock()
	defer m.mu.Unlock()
	if *m.grouping.Swap(&grouping) == grouping {
		return
	}
	// A set's records are found by its shards' anchor, so it would miss some from now on.
	m.dropSets(func(set *viewSet) bool {
		return slices.ContainsFunc(set.shards, func(s logtypes.Shard) bool { return m.Anchor(set.dataset, s) != set.anchor })
	})
}

// DropAll has every view built again, as on a node that takes over.
func (m *Manager) DropAll() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dropSets(func(*viewSet) bool { return true })
}

// dropSets needs m.mu.
func (m *Manager) dropSets(which func(*viewSet) bool) {
	for _, set := range m.sets {
		set.mu.Lock()
		if set.maintainer != nil && which(set) {
			set.dropAll()
		}
		set.mu.Unlock()
	}
}

// Run saves slices and forgets the queries that have stopped coming until ctx ends, and then drops all views.
func (m *Manager) Run(ctx context.Context) {
	m.background.Go(func() { m.saveSlices(ctx) })
	for beat.Sleep(ctx, m.limits.ForgetEvery) {
		m.forget(time.Now())
		m.freeCapacity() // A standby takes no steps, which otherwise see to this.
	}
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.background.Wait()
}

// spawn runs work in the background, and reports false if the manager has stopped.
// It needs m.mu, for reading at least.
func (m *Manager) spawn(work func(ctx context.Context)) bool {
	if m.open.Err() != nil {
		return false
	}
	m.background.Go(func() { work(m.open) })
	return true
}

func (m *Manager) allSets() []*viewSet {
	m.mu.RLock()
	defer m.mu.RUnlock()
	sets := make([]*viewSet, 0, len(m.sets))
	for _, set := range m.sets {
		sets = append(sets, set)
	}
	return sets
}

func (m *Manager) forget(now time.Time) {
	for _, set := range m.allSets() {
		m.mu.Lock()
		set.mu.Lock()
		if set.forget(now) {
			delete(m.sets, set.setKey)
		}
		set.mu.Unlock()
		m.mu.Unlock()
	}
}

// Applied must be shown each effect of each record, before any snapshot has that record.
func (m *Manager) Applied(s logtypes.Shard, c *shard.Catalog, e shard.Effect) {
	if e.Kind == shard.RowsUnchanged || e.Kind == shard.RowsExpired { // A query takes retention from its own snapshot.
		return
	}
	m.withMaintainer(e.Dataset, s, func(mt *maintainer) {
		switch {
		case e.Kind == shard.BlockAdded:
			mt.record(s, state.Change{Position: c.Position, Block: e.Block})
		case e.Kind == shard.RowsDeleted && e.Delete.Before == 0: // Views can't apply a delete that depends on a row's block.
			mt.record(s, state.Change{Position: c.Position, Delete: e.Delete})
		case e.Kind == shard.BlockSearched:
			mt.noteSearched(s, c, e.Block)
		default:
			mt.set.dropAll()
		}
	})
}

// withMaintainer calls f under the set's lock, if the shard has views that are maintained.
func (m *Manager) withMaintainer(id shard.DatasetID, s logtypes.Shard, f func(*maintainer)) {
	m.mu.RLock()
	set := m.sets[setKey{id, m.Anchor(id, s)}]
	m.mu.RUnlock()
	if set == nil {
		return
	}
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.maintainer != nil {
		f(set.maintainer)
	}
}

// groupsOf splits shards by their anchors. Each group is sorted.
func (m *Manager) groupsOf(id shard.DatasetID, shards []logtypes.Shard) map[setKey][]logtypes.Shard {
	groups := map[setKey][]logtypes.Shard{}
	for _, s := range slices.Sorted(slices.Values(shards)) {
		key := setKey{id, m.Anchor(id, s)}
		groups[key] = append(groups[key], s)
	}
	return groups
}

// newJob begins work of the manager's own. It counts as the tenant's, and shares the processors and the memory as a query does.
func (m *Manager) newJob(id shard.DatasetID, priority admit.Priority, readTimeout time.Duration) *scan.Job {
	tenant := admit.Tenant(id.Tenant)
	return &scan.Job{
		Dataset: id, ReadTimeout: readTimeout,
		CPU: m.cfg.CPU.Begin(tenant, priority), Memory: m.cfg.Memory.Open(tenant, priority, m.cfg.StepBytes),
	}
}

// endJob ends a job of the manager's own, and returns the processor time that it took.
func (m *Manager) endJob(job *scan.Job) time.Duration {
	job.Memory.Close()
	used := job.CPU.End()
	m.busy.Add(int64(used))
	m.cfg.Used(job.Dataset.Tenant, used)
	return used
}

// Count returns how often something has happened since the start.
func (m *Manager) Count(e tally.Event) int64 { return m.counts[e].Load() }

// Active returns how many views are being maintained.
func (m *Manager) Active() int64 { return m.maintained.Load() }

// Busy returns the time for which maintaining and auditing views has held processors.
func (m *Manager) Busy() time.Duration { return time.Duration(m.busy.Load()) }

// Saving returns the part of Busy that went on saving slices.
func (m *Manager) Saving() time.Duration { return time.Duration(m.saving.Load()) }

// LooksLikeAlert reports whether a query gets a view at first sight, whatever else comes.
func LooksLikeAlert(plan *sql.Plan) bool { return policy.LooksLikeAlert(plan) }

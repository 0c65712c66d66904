// Package views keeps the aggregations that repeat current along the log, as
// incrementally maintained materialized views. It owns every result that a node keeps.
//
// A view is a plan's partial results by time, in panes (pane.go). The views of one
// dataset's group of shards form a set (registry.go), and share an epoch: a snapshot
// of each shard, at which all of their panes are exact (epoch.go). They also share a
// flow: the recent and the late rows, decoded once and kept in memory (flow.go). A query
// merges the panes in its window, and scans the rest: from the flow if it has them, and
// otherwise from blocks, as it does those that have come since the epoch (read.go).
//
// One goroutine for each set changes its views, a step at a time (maintain.go). Each
// step publishes an immutable state, so readers take no lock while they work:
//
//	advance.go  takes the records since the epoch into the flow, and folds its rows into panes
//	repair.go   subtracts the rows that deletes have hidden
//	tidy.go     rolls panes up into wider ones, and moves them to new dictionaries
//
// Two more make the panes that views lack (builder.go), from the flow or from blocks: narrow ones
// by build.go, a busy dataset's minutes by sweep.go, and weeks by bulk.go.
//
// Long windows are also saved to the blob store in slices, from which any node builds its panes (slice.go).
//
// Compaction changes no pane. Which views exist, and when they are advanced, decides
// only what a query costs: whatever no pane covers is scanned. audit.go compares a
// sample with a plain scan all the same. docs/queries.md is the operator's view.
package views

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/memo"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Config is what a Manager needs.
type Config struct {
	Layout shard.Layout
	// Shards must show each record that it applies to Manager.Applied.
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
	// Excess is how much memory the process should give up just now. Contended reports
	// whether its processors have no time for what can be spared.
	Excess    func() int64
	Contended func() bool
	// Hurry shortens periods and makes panes small, so that small tests reach all paths.
	Hurry bool
	// Now is the wall clock.
	Now func() time.Time
}

// Manager is a leaf's scanner. It is safe for concurrent use.
type Manager struct {
	cfg         Config
	sizes       sizes
	logger      *slog.Logger
	counts      counts
	builds      buildQueue
	usage       usage
	audits      auditPace
	corrections correctionPace
	rush        rush
	unpublished unpublished
	// unusable has the saved results that are being done without, and until when.
	unusable *memo.Map[unusableKey, time.Time]
	// waiters counts the queries under way that have waited for a step, and scanning has a
	// place for each that may scan what a step will soon cover. The cluster's rules have theirs apart.
	waiters                 atomic.Int32
	scanning, rulesScanning chan struct{}
	// scanTook is for how many nanoseconds such a place has lately been held.
	scanTook atomic.Int64
	// backfills counts those under way.
	backfills atomic.Int32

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

// maxUnusable bounds Manager.unusable.
const maxUnusable = 1 << 16

type setKey struct {
	dataset shard.DatasetID
	anchor  logtypes.Shard
}

// New returns a manager, which the caller must Run.
func New(cfg Config, logger *slog.Logger) *Manager {
	m := &Manager{cfg: cfg, sizes: normalSizes, logger: logger, sets: map[setKey]*viewSet{}}
	if cfg.Hurry {
		m.sizes = hurriedSizes
	}
	m.grouping.Store(new(place.NewGrouping(1, cfg.Hurry)))
	m.unusable = memo.New[unusableKey, time.Time](maxUnusable)
	m.builds = buildQueue{free: max(cfg.CPU.Slots()/2, 2), waiting: map[*builder]time.Time{}, overlong: map[tenantLane]int{}}
	m.scanning = make(chan struct{}, max(cfg.CPU.Slots()/2, 1))
	m.rulesScanning = make(chan struct{}, cap(m.scanning))
	m.unpublished.tenants = map[shard.TenantID]int64{}
	m.usage.tenants = map[shard.TenantID]*tenantUsage{}
	m.open, m.stop = context.WithCancel(context.Background())
	return m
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
	for beat.Sleep(ctx, m.sizes.forgetEvery) {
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
			mt.record(s, change{position: c.Position, block: e.Block})
		case e.Kind == shard.RowsDeleted && e.Delete.Before == 0: // Views can't apply a delete that depends on a row's block.
			mt.record(s, change{position: c.Position, delete: e.Delete})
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

// An Event is something that happens to views, and is counted.
type Event int

// The events.
const (
	Served            Event = iota // a group of shards was read from a view
	ServedFromFlow                 // it had no view, and was read from kept rows
	Advanced                       // a set moved to a new epoch
	Backfilled                     // a segment was read from blocks
	CaughtUp                       // a view's panes took in the late rows
	PaneFolded                     // from a segment
	PaneFromCube                   // one of those, without reading its rows
	PaneBorrowed                   // from another view
	PaneBuilt                      // from blocks
	PaneSwept                      // a minute at once
	PaneSweptFromFlow              // one of those, from kept rows
	PaneSweptInParts               // one of those, by passes that went side by side
	PaneBuiltInBulk                // by a long scan
	PaneRepaired                   // by subtracting deleted rows
	PaneSpoiled                    // deleted rows could not be subtracted
	PaneRolledUp                   // from narrower ones
	PaneConsolidated               // its fragments were merged into one
	Converted                      // a view moved to new dictionaries
	Evicted                        // a view was dropped for lack of memory
	Shed                           // a view was dropped because it did not pay, on a node that is short of memory, or was one of a crowd
	Failed                         // a view was dropped because its plan failed or was too slow
	Reset                          // a set lost track of the log, and dropped its views
	Audited                        // a view agreed with a plain scan
	AuditMismatch                  // it did not, and was dropped
	SliceSaved                     // to the blob store
	SaveFailed                     // a slice was not saved
	RemnantSaved                   // a sweep's result spared a slice its scan
	SliceRead                      // a slice was fetched
	SliceServed                    // an answer had a pane that was built from one
	SliceRepaired                  // deleted rows were subtracted from a saved result
	SliceUnusable                  // a result could not be saved or used, and blocks took its place
	FetchedAhead                   // a block's rows, for an announced delete
	EdgeRead                       // the rows where some panels' next windows start
	IntakeCut                      // an advance had too much text to take in at once
	numEvents
)

// EventNames has a name for each Event.
var EventNames = [numEvents]string{
	"served", "served_from_flow", "advanced", "backfilled", "caught_up", "pane_folded", "pane_from_cube", "pane_borrowed",
	"pane_built", "pane_swept", "pane_swept_from_flow", "pane_swept_in_parts", "pane_built_in_bulk", "pane_repaired", "pane_spoiled", "pane_rolled_up", "pane_consolidated",
	"converted", "evicted", "shed", "failed", "reset", "audited", "audit_mismatch",
	"slice_saved", "save_failed", "remnant_saved", "slice_read", "slice_served", "slice_repaired", "slice_unusable", "fetched_ahead", "edge_read", "intake_cut",
}

type counts struct {
	events [numEvents]atomic.Int64
	busy   atomic.Int64
	saving atomic.Int64 // the part of busy
	active atomic.Int64
}

func (c *counts) add(e Event, n int) { c.events[e].Add(int64(n)) }

// endJob ends a job of the manager's own, and returns the processor time that it took.
func (m *Manager) endJob(job *scan.Job) time.Duration {
	job.Memory.Close()
	used := job.CPU.End()
	m.counts.busy.Add(int64(used))
	m.cfg.Used(job.Dataset.Tenant, used)
	return used
}

// Count returns how often something has happened since the start.
func (m *Manager) Count(e Event) int64 { return m.counts.events[e].Load() }

// Active returns how many views are being maintained.
func (m *Manager) Active() int64 { return m.counts.active.Load() }

// Busy returns the time for which maintaining and auditing views has held processors.
func (m *Manager) Busy() time.Duration { return time.Duration(m.counts.busy.Load()) }

// Saving returns the part of Busy that went on saving slices.
func (m *Manager) Saving() time.Duration { return time.Duration(m.counts.saving.Load()) }

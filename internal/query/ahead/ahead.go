// Package ahead notices the queries that repeat, and does their work before they
// are asked. As compaction writes each block, all of a dataset's repeating plans
// are run over it while its columns are in memory, on processors that queries do
// not want. A query then merges a few results and scans only the newest rows.
//
// It decides when work is done, never what an answer is: a scan checks all that
// it finds prepared against its own snapshot.
package ahead

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxHabits bounds the queries that are remembered for one tenant.
	maxHabits = 4096
	// habitBytes is about what one takes, besides its results.
	habitBytes      = 4 << 10
	smallShelfBytes = 512 << 10
)

// Config is what a Runner needs.
type Config struct {
	Scanner *scan.Scanner
	// Peek returns a shard's part of a dataset as far as it has been replayed, or
	// false if the shard is not followed.
	Peek func(shard.DatasetID, order.Shard) (scan.View, bool)
	CPU  *sched.Scheduler
	// Busy reports whether the processors have no time for standing by.
	Busy func() bool
	// Owns reports whether a shard that another node has served is soon to be this one's again.
	Owns func(order.Shard) bool
	// Memory is for work under way, of which one rehearsal may hold WorkBytes.
	Memory    *budget.Pool
	WorkBytes int64
	// Cache lends the room for what is kept, which is at most KeepBytes.
	Cache     *cache.Cache
	KeepBytes int64
}

// Runner is a leaf's scanner. It is safe for concurrent use.
type Runner struct {
	cfg    Config
	logger *slog.Logger
	wake   chan struct{}

	rehearsals, busy atomic.Int64

	mu       sync.Mutex
	datasets map[shard.DatasetID]*dataset
	tenants  map[shard.TenantID]*tenant
	habits   int
	bytes    int64
	rounds   int // under way
}

type tenant struct {
	habits, rounds int
	bytes          int64
}

// dataset is the habits of one dataset, and the shards that they were asked of here.
type dataset struct {
	id     shard.DatasetID
	tenant *tenant
	habits map[habitKey]*habit
	shards map[order.Shard]*watched
	// changes counts the times that a shard was seen to have changed.
	changes uint64
	looked  time.Time
	busy    bool // what Config.Busy said then
	// touching is about the longest that last preparations have lately taken.
	touching time.Duration
	// rehearsing is set while a round is under way.
	rehearsing bool
}

type watched struct {
	asked   time.Time
	version version
	changed uint64 // the dataset's count when version last changed
	succession
}

// habit is a query that repeats, or may.
type habit struct {
	rhythm
	shelf *shelf.Shelf
	bytes int64 // as charged
	rows  int64 // in the blocks of its last window
	// cost is the processor time of the last run and of preparing for it.
	cost, prepared time.Duration
	// caughtUp is the dataset's count of changes at the last rehearsal.
	caughtUp uint64
	// asking counts the runs under way.
	asking int
	// readyFor is the last run after which the final preparations were made.
	readyFor time.Time
	// failed stops work ahead until the query is answered again.
	failed bool
	// duties differ by shard: a node may serve one, and stand by for another.
	duties map[order.Shard]duty
	// told is when other nodes were last asked to stand by for this one.
	told time.Time
}

// duty is when a query last read a shard here, and when another node last said
// that it had read it there.
type duty struct {
	served, expected time.Time
	large            bool // as in Notice
}

// serves reports whether the query's next run is expected to read any shard here.
func (h *habit) serves(now time.Time) bool {
	for _, d := range h.duties {
		if h.recent(d.served, now) {
			return true
		}
	}
	return false
}

// New returns a runner, which the caller must Run.
func New(cfg Config, logger *slog.Logger) *Runner {
	return &Runner{
		cfg: cfg, logger: logger, wake: make(chan struct{}, 1),
		datasets: map[shard.DatasetID]*dataset{}, tenants: map[shard.TenantID]*tenant{},
	}
}

// Stats are sizes now, and counts since the start.
type Stats struct {
	Habits, Bytes, Rehearsals int64
	scan.Counts
	Busy time.Duration
}

// Stats returns the runner's figures.
func (r *Runner) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Stats{int64(r.habits), r.bytes, r.rehearsals.Load(), r.cfg.Scanner.Counts(), time.Duration(r.busy.Load())}
}

// Scan scans with what was prepared for the query, and expects it again.
func (r *Runner) Scan(ctx context.Context, job *scan.Job, views []scan.View) (scan.Result, error) {
	if !job.Plan.Grouped || job.NoResultCache {
		return r.cfg.Scanner.Scan(ctx, job, views)
	}
	began, helped := time.Now(), *job
	r.mu.Lock()
	d, h := r.habit(job.Dataset, job.Plan)
	if h != nil {
		h.asking++
		helped.Shelf, helped.Room = h.shelf, r.room(d.tenant, h)
		for i := range views {
			if w := d.watch(views[i].Shard, began); w.served(began) {
				d.inherit(w)
			}
			h.duties[views[i].Shard] = duty{served: began}
		}
	}
	r.mu.Unlock()
	if h == nil {
		return r.cfg.Scanner.Scan(ctx, job, views)
	}

	var result scan.Result
	err := errUnfinished
	defer func() {
		cost, rows := job.CPU.Used(), rowsIn(views, job.Plan.Range)
		r.mu.Lock()
		defer r.mu.Unlock()
		h.asking--
		h.observe(job.Plan, began)
		h.cost, h.prepared, h.rows = cost+h.prepared, 0, rows
		h.failed = err != nil || result.Partial == nil
		if result.Kept || err != nil {
			h.caughtUp = 0
		}
		r.charge(d.tenant, h, habitBytes+h.shelf.Size())
	}()
	result, err = r.cfg.Scanner.Scan(ctx, &helped, views)
	return result, err
}

var errUnfinished = errors.New("the scan panicked")

func rowsIn(views []scan.View, window sql.Range) (rows int64) {
	for i := range views {
		for _, b := range views[i].Blocks {
			if window.Overlaps(int64(b.MinTime), int64(b.MaxTime)) {
				rows += int64(b.Rows)
			}
		}
	}
	return rows
}

// habit finds or makes one, or returns nil if there is no room. r.mu is held.
func (r *Runner) habit(id shard.DatasetID, plan *sql.Plan) (*dataset, *habit) {
	d, t, key := r.datasets[id], r.tenants[id.Tenant], keyOf(plan)
	if d != nil && d.habits[key] != nil {
		return d, d.habits[key]
	}
	if t == nil {
		t = &tenant{}
	}
	if t.habits >= maxHabits || r.room(t, &habit{}) < habitBytes {
		return nil, nil
	}
	if r.tenants[id.Tenant] = t; d == nil {
		d = &dataset{id: id, tenant: t, habits: map[habitKey]*habit{}, shards: map[order.Shard]*watched{}}
		r.datasets[id] = d
	}
	h := &habit{shelf: &shelf.Shelf{}, failed: true, duties: map[order.Shard]duty{}, rhythm: rhythm{plan: plan, last: time.Now()}}
	for other, like := range d.habits { // The same query over another window has pieces in common.
		if other.fingerprint == key.fingerprint && like.shelf.Size() > h.shelf.Size() {
			h.shelf = like.shelf.Clone()
		}
	}
	d.habits[key] = h
	t.habits++
	r.habits++
	r.charge(t, h, habitBytes)
	select {
	case r.wake <- struct{}{}:
	default:
	}
	return d, h
}

func (d *dataset) watch(s order.Shard, now time.Time) *watched {
	if d.shards[s] == nil {
		d.shards[s] = &watched{}
	}
	d.shards[s].asked = now
	return d.shards[s]
}

// room returns how much more a habit may keep. The last quarter of the budget is
// only for small shelves, which save the most for their size, and for tenants
// who have less than an equal share. r.mu is held.
func (r *Runner) room(t *tenant, h *habit) int64 {
	share := r.cfg.KeepBytes / int64(max(len(r.tenants), 1))
	room := max(r.cfg.KeepBytes/4*3-r.bytes, min(max(share-t.bytes, smallShelfBytes-h.bytes), r.cfg.KeepBytes-r.bytes))
	if h.period == 0 { // It may never come again.
		room = min(room, max(max(r.cfg.KeepBytes/16, smallShelfBytes)-h.bytes, 0))
	}
	return room
}

// tight reports whether what is merely useful should make way for what is needed. r.mu is held.
func (r *Runner) tight() bool { return r.bytes > r.cfg.KeepBytes/8*5 }

// charge sets what a habit holds. r.mu is held.
func (r *Runner) charge(t *tenant, h *habit, bytes int64) {
	t.bytes += bytes - h.bytes
	r.bytes += bytes - h.bytes
	h.bytes = bytes
	r.cfg.Cache.Lend(r.bytes)
}

// Package retention is the role that keeps shards from growing: it applies
// retention, writes checkpoints, evicts readers that have stopped, trims logs
// and collects blobs. In a dataset's home shard it also finishes changes that
// others left undone, and scales the dataset with its load.
//
// It decides only when. Whether a step is safe is for replay to say, so any
// number may run, and one that wakes from a long pause does no harm.
package retention

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/balance"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	tick        = 200 * time.Millisecond
	maxChores   = 256
	choreLimit  = 30 * time.Second
	failureRest = time.Second
	// trailing is how far behind the time stamps must be for chores to rest.
	trailing = 2 * time.Second
	// DefaultPartitionRate is the events a second at which a partition splits.
	DefaultPartitionRate = 100_000
)

// timing is when work is done.
type timing struct {
	round      time.Duration // between a busy shard's checkpoints
	quietRound time.Duration // and between those of a shard with few records
	evict      time.Duration // how long a pin in the way may go unrenewed
	evictTails time.Duration // and one that is for tails
	grace      time.Duration // how long an upload has to be committed
	expire     time.Duration // least time between a dataset's retention deletes
	// expireShare, if set, makes that at least this fraction of the retention.
	expireShare time.Duration
	orphans     time.Duration // between searches for orphans
	recent      time.Duration // between searches for recent ones, if that is not often enough: see recent.go
	givenUp     time.Duration // between sweeps of the blobs that accepted losses gave up
	audit       time.Duration // between audits of one shard's blocks
	auditRest   time.Duration // before each audit
	shrink      time.Duration // how long load must stay low before a dataset shrinks
	deleteGap   time.Duration // between calls that delete a few blobs
	filed       uint32        // how many receipts have their checkpoint write a receipt file
}

var (
	defaultTiming = timing{
		round: 10 * time.Second, quietRound: time.Minute, evict: 30 * time.Second, evictTails: 6 * time.Minute, grace: 2 * time.Minute,
		expire: 20 * time.Second, expireShare: 300, orphans: 10 * time.Minute, recent: time.Minute, shrink: 30 * time.Minute,
		givenUp: time.Minute, audit: 20 * time.Second, auditRest: 250 * time.Millisecond, deleteGap: 500 * time.Millisecond, filed: 128,
	}
	hurryTiming = timing{
		round: time.Second, quietRound: 2 * time.Second, evict: 3 * time.Second, evictTails: 12 * time.Second, grace: 8 * time.Second,
		expire: time.Second, orphans: 3 * time.Second, shrink: 20 * time.Second,
		givenUp: 2 * time.Second, audit: 3 * time.Second, auditRest: 20 * time.Millisecond, deleteGap: 20 * time.Millisecond, filed: 16,
	}
)

// Config is what a retention worker needs.
type Config struct {
	Name    string
	Members []worker.Member
	Log     log.Log
	Blobs   blob.Store
	Layout  shard.Layout
	Hurry   bool
	// BlobNodes is about how many there are.
	BlobNodes int
	// MemoryBytes is the process's budget, 1 GiB by default.
	MemoryBytes int64
	// PartitionRate is the events a second at which a partition splits.
	PartitionRate float64
	// Dropped reports whether a tenant is known for certain to have been dropped.
	// Its data is then destroyed. Call TenantsChanged when the answers change.
	Dropped func(shard.TenantID) bool
	// HasLostDrop, if set with Dropped, reports whether a rollback has undone the drop for which a shard purged a tenant. FinishDrops makes it again.
	HasLostDrop func(_ shard.TenantID, purged logtypes.Time) bool
	FinishDrops func(_ context.Context, purged map[shard.TenantID]logtypes.Time) error
	Now         func() time.Time
	// Clock, if set, paces the work. Without it the last stamp does.
	Clock *clock.Clock
	// ClusterVersion is as in writer.Config.
	ClusterVersion func() version.Cluster
}

// Node is a retention worker.
type Node struct {
	cfg     Config
	timing  timing
	worker  *worker.Worker
	client  *dataset.Client
	logger  *slog.Logger
	running atomic.Bool
	// storeFull is set if the blob store had no room for the last checkpoint.
	storeFull atomic.Bool
	fullness  fullness
	givenUp   givenUp
	work      sync.WaitGroup
	// images bounds the memory of checkpoints in progress to imageBytes.
	images     *semaphore.Weighted
	imageBytes int64
	missing    missingBlocks
	deleter    deleter
	// auditRest belongs to auditBlocks.
	auditRest time.Duration

	checkpoints, collected, orphans, evictions, expiries, stripped prometheus.Counter
	checkpointBytes, receiptFiles                                  prometheus.Counter
	resizes                                                        *prometheus.CounterVec

	// homes, removals, resting and overdue belong to Run's goroutine.
	homes    map[shard.DatasetID]*home
	removals map[logtypes.Shard]removals
	// resting has chores whose pace the log does not record, and when each may run again.
	resting map[chore]logtypes.Time
	// overdue has the chores that this worker stands by for, and that have yet to show a result.
	overdue        map[chore]overdue
	thin, expiring thinQueue
	// offering is the one of those for which a shard is being looked at, if any.
	offering *thinQueue

	mu     sync.Mutex
	chores map[chore]bool // in progress
	// notBefore has the chores that ended while stamps trailed the time, and so would look due again at once.
	notBefore map[chore]time.Time
	// unstored has images that the blob store would not take. Trying those again
	// spares every reader a mark each round, on a state that meanwhile only grows.
	unstored map[logtypes.Shard]markedImage
	// trimmed is how far this worker has trimmed each log.
	trimmed map[logtypes.Shard]logtypes.Position
	// lastCollected has the last blob deleted in each shard whose log has yet to be told.
	lastCollected map[logtypes.Shard]shard.Garbage
	// uncollected has the shards whose last try at deleting garbage failed.
	uncollected map[logtypes.Shard]failedCollection
	// erasures has those that have begun. Each belongs to its shard's chore.
	erasures map[logtypes.Shard]*erasure
}

// chore is work that is not started twice at once.
type chore struct {
	what    string
	shard   logtypes.Shard
	dataset shard.DatasetID
}

// New returns a worker that has begun to replay its shards. Run it.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Node {
	cfg.PartitionRate = cmp.Or(cfg.PartitionRate, DefaultPartitionRate)
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(reg).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	n := &Node{
		cfg: cfg, timing: defaultTiming, logger: logger, thin: newThinQueue(), expiring: newThinQueue(),
		client:      dataset.New(writer.New(writer.Config{Log: cfg.Log, Blobs: cfg.Blobs, Layout: cfg.Layout, Now: cfg.Now, Clock: cfg.Clock, ClusterVersion: cfg.ClusterVersion})),
		checkpoints: counter("shardlog_checkpoints_total", "Checkpoints committed."),
		givenUp:     givenUp{wanted: make(chan struct{}, 1), shards: map[logtypes.Shard]heldBlobs{}},
		collected:   counter("shardlog_blobs_collected_total", "Blobs deleted, orphans included."),
		orphans:     counter("shardlog_orphans_collected_total", "Blobs deleted that no record had committed."),
		evictions:   counter("shardlog_readers_evicted_total", "Pins removed because their reader had stopped."),
		expiries:    counter("shardlog_retention_deletes_total", "Retention deletes committed."),
		stripped:    counter("shardlog_tombstones_stripped_total", "Deleted blocks with ids that were swapped for their marks."),
		resizes: promauto.With(reg).NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_autoscale_total", Help: "Changes of width that autoscaling asked for."}, []string{"direction"}),
		homes: map[shard.DatasetID]*home{}, removals: map[logtypes.Shard]removals{}, resting: map[chore]logtypes.Time{},
		overdue: map[chore]overdue{}, chores: map[chore]bool{}, unstored: map[logtypes.Shard]markedImage{},
		notBefore:     map[chore]time.Time{},
		trimmed:       map[logtypes.Shard]logtypes.Position{},
		lastCollected: map[logtypes.Shard]shard.Garbage{},
		uncollected:   map[logtypes.Shard]failedCollection{},
		erasures:      map[logtypes.Shard]*erasure{},
	}
	n.checkpointBytes = counter("shardlog_checkpoint_bytes_total", "Bytes stored in checkpoints and their receipt files.")
	n.receiptFiles = counter("shardlog_receipt_files_total", "Receipt files committed with checkpoints.")
	n.resizes.WithLabelValues("grow")
	n.resizes.WithLabelValues("shrink")
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlog_missing_blocks", Help: "Live blocks of which the last audits found too little in the whole blob store.",
	}, func() float64 {
		_, total := n.missing.snapshot()
		return float64(total.blocks)
	})
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlog_unreachable_blocks", Help: "Live blocks that the last audits could not read, while blob nodes were silent.",
	}, func() float64 {
		_, total := n.missing.snapshot()
		return float64(total.unreachable)
	})
	n.imageBytes = cmp.Or(cfg.MemoryBytes, 1<<30) / 4
	n.images = semaphore.NewWeighted(n.imageBytes)
	if cfg.Hurry {
		n.timing = hurryTiming
	}
	// Each call goes to all blob nodes twice, so with many of those it waits for more company.
	n.deleter.store, n.deleter.gap = cfg.Blobs, n.timing.deleteGap*time.Duration(min(1+cfg.BlobNodes/16, 5))
	n.worker = worker.New(replay.Config{
		Log: n.client.Clocked(), Blobs: cfg.Blobs, Layout: cfg.Layout, Name: cfg.Name, Hurry: cfg.Hurry, Logger: logger, Metrics: reg,
	}, cfg.Members, worker.Everything)
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlog_given_up_shards", Help: "Shards that keep the blocks which an accepted loss gave up.",
	}, func() float64 {
		_, kept, expiring := n.countHeld()
		return float64(len(kept) + len(expiring))
	})
	promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_live_slices", Help: "Saved slices, each a blob, in this worker's own shards."}, n.countSlices)
	return n
}

// SetMembers names all the retention workers.
func (n *Node) SetMembers(members []worker.Member) { n.worker.SetMembers(members) }

// TenantsChanged has the worker look for the data of dropped tenants.
func (n *Node) TenantsChanged() {
	for _, s := range n.worker.Reader.Following() {
		n.worker.LookAgain(s, n.timing.round)
	}
}

// Work reads the counters of the shards in which this worker's turn is first.
func (n *Node) Work() map[logtypes.Shard]balance.Work {
	work := map[logtypes.Shard]balance.Work{}
	for _, s := range n.worker.Reader.Following() {
		if v, ok := n.worker.View(s); ok && v.Changed != 0 && n.worker.Turn(s, v.Pins) == 0 {
			w := balance.Work{Records: v.Records, At: v.Time}
			for _, d := range v.Datasets {
				w.Events += d.RowsIngested
				if span := n.cfg.Layout.Span(d.Route.To); span > 1 {
					w.Wide = append(w.Wide, balance.Part{Events: d.RowsIngested, Offset: n.cfg.Layout.Offset(d.ID, s), Span: span})
				}
			}
			work[s] = w
		}
	}
	return work
}

// Ready reports whether the node is at work.
func (n *Node) Ready() error {
	if !n.running.Load() {
		return errors.New("not running")
	}
	return nil
}

// Problem reports what the blob store has lost or will not delete, or nil.
func (n *Node) Problem() error {
	if err := n.missingProblem(); err != nil {
		return err
	}
	return n.collectionProblem()
}

// Run works until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	defer n.worker.Reader.Close()
	defer n.work.Wait()
	n.running.Store(true)
	defer n.running.Store(false)
	n.work.Go(func() { n.searchForOrphans(ctx) })
	n.work.Go(func() { n.searchForRecentOrphans(ctx) })
	n.work.Go(func() { n.sweepGivenUp(ctx) })
	n.work.Go(func() { n.auditBlocks(ctx) })

	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var last logtypes.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case n.thin.wanted() <- struct{}{}:
			n.offer(ctx, &n.thin)
		case n.expiring.wanted() <- struct{}{}:
			n.offer(ctx, &n.expiring)
		case <-ticker.C:
			now := n.client.LogTime()
			if now < last.Add(-trailing) { // so what was noted by it would hold work up until that time
				clear(n.homes)
				clear(n.resting)
				clear(n.overdue)
			}
			last = now
			maps.DeleteFunc(n.resting, func(_ chore, until logtypes.Time) bool { return until < now })
			n.mu.Lock()
			maps.DeleteFunc(n.notBefore, func(_ chore, until time.Time) bool { return time.Until(until) < 0 })
			n.mu.Unlock()
			for _, view := range n.worker.Due() {
				n.look(ctx, view)
			}
		}
	}
}

// look starts whatever is due in a shard, and asks to see it again for the rest.
func (n *Node) look(ctx context.Context, v worker.View) {
	now, turn := n.client.LogTime(), n.worker.Turn(v.Shard, v.Pins)
	// A stand-by leaves a live worker ahead of it time to do the chore.
	due := func(at logtypes.Time) bool {
		if at == never {
			return false
		}
		wait := time.Duration(at-now) + time.Duration(turn)*2*n.timing.round
		if wait > 0 {
			n.worker.LookAgain(v.Shard, wait)
		}
		return wait <= 0
	}
	// Expiry goes by the witnessed time, which an operator may bring forward at any moment.
	unwitnessed := max(0, time.Duration(now-cmp.Or(n.cfg.Clock.Witnessed(), now)))
	expiryDue := func(at logtypes.Time) bool {
		if at >= never.Add(-unwitnessed) || !due(at) {
			return false
		}
		n.worker.LookAgain(v.Shard, n.timing.round)
		return due(at.Add(unwitnessed))
	}
	n.lookForLostDrops(ctx, v.Shard)
	for _, d := range v.Datasets {
		if n.cfg.Dropped != nil && n.cfg.Dropped(d.ID.Tenant) {
			delete(n.homes, d.ID)
			n.start(ctx, chore{"purge", v.Shard, d.ID}, func(ctx context.Context) error { return n.purge(ctx, v.Shard, d.ID) })
			continue
		}
		if at := n.timing.nextExpiry(&d.Dataset); expiryDue(at) {
			c, expire := chore{"expire", v.Shard, d.ID}, func(ctx context.Context) error { return n.expire(ctx, v.Shard, d.ID) }
			if turn > 0 || expiryDue(at.Add(expiryQueuesFor)) {
				n.start(ctx, c, expire)
			} else {
				n.startThin(ctx, &n.expiring, c, expire)
			}
		}
		n.lookForStragglers(ctx, v.Shard, d, now, unwitnessed, expiryDue)
		n.lookAtTombstones(ctx, v, d, now, due)
		if turn == 0 {
			n.joinTombstones(ctx, v, d)
		}
		n.lookAtLeftover(ctx, v.Shard, d, now)
		if d.Exists {
			n.lookAtHome(ctx, v, d, now, turn, due)
		}
	}

	// Rounds and collection are timed from the last Release, which a worker appends even if it can't
	// reach the blob store. So a stand-by counts from when the result was first due, not from the last try.
	dueByResult := func(c chore, wanted bool, result logtypes.Position, at logtypes.Time) bool {
		if !wanted || turn == 0 {
			delete(n.overdue, c)
			return due(at)
		}
		if o, ok := n.overdue[c]; ok && o.result == result {
			at = min(at, o.since)
		}
		n.overdue[c] = overdue{result, at}
		return due(at)
	}
	var checkpointed logtypes.Position
	if len(v.Checkpoints) > 0 {
		checkpointed = v.Checkpoints[len(v.Checkpoints)-1].At
	}
	upkeep, collect := chore{what: "upkeep", shard: v.Shard}, chore{what: "collect", shard: v.Shard}
	wanted := n.wantedFloor(v)
	if dueByResult(upkeep, needsCheckpoint(&v.Upkeep), checkpointed, n.timing.nextRound(v, wanted)) {
		round := func(ctx context.Context) error { return n.round(log.Unhurried(ctx), v) }
		if isQuiet(v, wanted) && !due(roundDeadline(v)) {
			n.startThin(ctx, &n.thin, upkeep, round)
		} else {
			n.start(ctx, upkeep, round)
		}
	}
	if first := firstCollectable(v); first == 0 {
		delete(n.overdue, collect)
		if turn == 0 && !n.isTrimmed(v) && due(v.Released.Add(n.timing.round)) { // Its round failed, and may have been the last.
			n.start(ctx, collect, func(ctx context.Context) error { return n.trim(log.Unhurried(ctx), v.Shard, v.Floor) })
		}
	} else if dueByResult(collect, true, first, v.Released) {
		n.start(ctx, collect, func(ctx context.Context) error { return n.collect(log.Unhurried(ctx), v) })
	}
	strip := chore{what: "strip", shard: v.Shard}
	if whole, since := wholeTombstones(v); whole == 0 {
		delete(n.overdue, strip)
	} else if dueByResult(strip, true, logtypes.Position(whole), max(since, v.Released)) {
		n.start(ctx, strip, func(ctx context.Context) error { return n.stripTombstones(ctx, v) })
	}
	erase := chore{what: "erase", shard: v.Shard}
	if through := erasable(v).through; through == 0 {
		delete(n.overdue, erase)
	} else if dueByResult(erase, true, through, v.Released) {
		n.start(ctx, erase, func(ctx context.Context) error { return n.finishErasure(ctx, erase, v) })
	}
}

// firstCollectable returns the position of something that a collection would remove, or zero.
func firstCollectable(v worker.View) logtypes.Position {
	if i := slices.IndexFunc(v.Garbage, func(g shard.Garbage) bool { return g.Removed <= v.Floor }); i >= 0 {
		return v.Garbage[i].Removed
	}
	return 0
}

// overdue says since when a chore has been due, with its result still at one position.
type overdue struct {
	result logtypes.Position
	since  logtypes.Time
}

// wantedFloor returns how far a shard's floor should rise without delay.
func (n *Node) wantedFloor(v worker.View) logtypes.Position {
	r := n.removals[v.Shard]
	bulk := r.note(v)
	n.removals[v.Shard] = r
	if n.storeFull.Load() {
		return v.Changed
	}
	return bulk
}

func (n *Node) start(ctx context.Context, c chore, do func(context.Context) error) (started bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.chores[c] {
		return false
	}
	if wait := time.Until(n.notBefore[c]); wait > 0 {
		n.worker.LookAgain(c.shard, wait)
		return false
	}
	// Thousands of shards can keep every place filled with routine, and a resize that is refused is not asked for again soon.
	most := maxChores
	if c.what == "resize" || c.what == "settle" {
		most *= 2
	} else if c.what == lookForADrop || c.what == "erase" || c.what == "strip" || c.what == "purge" { // these may all be waiting for one node that is down
		most /= 2
	}
	if len(n.chores) >= most {
		n.worker.LookAgain(c.shard, 0)
		return false
	}
	n.chores[c] = true
	if o, ok := n.overdue[c]; ok { // if this try fails too, the next has its turn again
		n.overdue[c] = overdue{o.result, n.client.LogTime()}
	}
	n.work.Go(func() {
		limited, cancel := context.WithTimeout(ctx, choreLimit)
		defer cancel()
		if err := do(limited); err != nil && ctx.Err() == nil {
			n.logger.Warn("a chore failed, and will be tried again", "chore", c.what, "shard", c.shard, "error", err)
			beat.Sleep(ctx, failureRest)
		}
		n.mu.Lock()
		delete(n.chores, c)
		if n.client.LogTime() > n.client.StampTime().Add(trailing) {
			n.notBefore[c] = time.Now().Add(n.timing.round)
		}
		n.mu.Unlock()
		n.worker.LookAgain(c.shard, 0)
	})
	return true
}

// append returns once the record has been replayed here, so that the next look
// at the shard sees it.
func (n *Node) append(ctx context.Context, s logtypes.Shard, r shard.Record) (applied bool, err error) {
	result, err := n.client.Append(ctx, s, r)
	if err == nil {
		err = n.worker.Reader.Await(ctx, s, result.Position)
	}
	return err == nil && result.Outcome == shard.Applied, err
}

func (n *Node) purge(ctx context.Context, s logtypes.Shard, id shard.DatasetID) error {
	// A sweep finds the dataset's given-up blobs by the name that these two have.
	if s == n.cfg.Layout.Home(id) || s == n.cfg.Layout.Directory(id.Tenant) {
		if left, err := n.stillGivenUp(ctx, s, []shard.DatasetID{id}, true); err != nil || len(left) > 0 {
			return n.restIfUnerased(chore{"purge", s, id}, cmp.Or(err, errUnerased))
		}
	}
	_, err := n.append(ctx, s, &shard.Purge{Dataset: id, Noted: true})
	return err
}

func (n *Node) expire(ctx context.Context, s logtypes.Shard, id shard.DatasetID) error {
	applied, err := n.append(ctx, s, &shard.Expire{Dataset: id, Witnessed: n.cfg.Clock.Witnessed(), KeepFields: true, UnlessUnreconciled: true})
	if applied {
		n.expiries.Inc()
	}
	return err
}

// SetCordoned has other workers do this one's shards, or ends that.
func (n *Node) SetCordoned(ctx context.Context, cordoned bool) { n.worker.SetCordoned(ctx, cordoned) }

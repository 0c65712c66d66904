// Package compactor is the role that merges small blocks into large ones and
// erases hidden rows. It learns what to do by replaying shards, and its work
// counts only if replay says so: any number may run, on any shards.
package compactor

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/replay/remotesearch"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	tick = 100 * time.Millisecond
	// workers is high because small jobs mostly wait on the network.
	workers = 64
	// maxErasing keeps a delete's jobs, of which weeks of history make thousands, from taking
	// all the workers from fresh blocks. Nor do they get more than half the processors.
	maxErasing = 4
	jobTimeout = 2 * time.Minute
	// restAfterFailure keeps a block that cannot be read from being tried in a loop.
	restAfterFailure = 3 * time.Second
	// restAfterLoss is how long a block with no good copy is left out of all jobs.
	restAfterLoss = 10 * time.Second
	// agePoll is how often a quiet shard's blocks are checked for having aged.
	agePoll = 10
)

// Config is what a compactor needs.
type Config struct {
	Name    string
	Members []worker.Member
	Log     log.Log
	Blobs   blob.Store
	Layout  shard.Layout
	// MemoryBytes bounds the jobs in progress, and half as much again their decoded text. A single larger one runs alone.
	MemoryBytes int64
	// Processors is how many merges run at once, GOMAXPROCS by default.
	Processors int
	// Helpers, if set, share the searches of long histories.
	Helpers *remotesearch.Client
	// Yield, if set, makes the calling thread nicer by some steps, for good.
	Yield func(steps int)
	// ClusterVersion is as in writer.Config.
	ClusterVersion func() version.Cluster
	Hurry          bool
	Now            func() time.Time
	// Clock, if set, paces the work. Without it the last stamp does.
	Clock *clock.Clock
}

// Node is a compactor.
type Node struct {
	cfg     Config
	policy  plan.Policy
	worker  *worker.Worker
	client  *writer.Client
	logger  *slog.Logger
	metrics metrics
	memory  *semaphore.Weighted
	// decoded is the memory for decoded text, which is known only once a job has its inputs.
	decoded *semaphore.Weighted
	cores   *sched.Scheduler
	running atomic.Bool
	// helpedRows is the size from which a shard's searches are helped.
	helpedRows uint64
	keys       chosenKeys
	buckets    knownBuckets
	keeper     *keeper
	criteria   *replay.Criteria

	mu sync.Mutex
	// waiting has each shard's due jobs. A new look at a shard replaces them, so
	// that a compactor which has fallen behind takes bigger jobs, not more.
	waiting map[logtypes.Shard][]job
	busy    map[blockKey]bool
	// erasing and searching count the jobs of those kinds in progress.
	erasing, searching, regrouping int
	// jobsOf counts each tenant's jobs in progress.
	jobsOf   map[shard.TenantID]int
	slow     slowQueue
	failures map[blockKey]*failure
	// fewValued has when each was found to be of no use to regroup by.
	fewValued map[datasetField]time.Time
}

type blockKey struct {
	shard logtypes.Shard
	id    shard.BlockID
}

// A streamKey is hashed for a plan.Policy's Phase.
type streamKey struct {
	shard   logtypes.Shard
	dataset shard.DatasetID
}

var phaseSeed = maphash.MakeSeed()

type job struct {
	plan.Job
	shard   logtypes.Shard
	dataset shard.DatasetID
	// start orders the jobs. Those that can wait are put back, but not for ever.
	start logtypes.Time
	// round is its place among its tenant's jobs.
	round int
	// searches is set if deletes apply to its blocks, and slow once it has the slow queue.
	searches, slow bool
	// helped is set for a search that query nodes should share.
	helped bool
}

// New returns a compactor that has begun to replay its shards. Run it.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Node {
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, 1<<30)
	n := &Node{
		cfg: cfg, policy: plan.Default, helpedRows: helpedRows, logger: logger,
		client:  writer.New(writer.Config{Log: cfg.Log, Blobs: cfg.Blobs, Layout: cfg.Layout, Now: cfg.Now, Clock: cfg.Clock, ClusterVersion: cfg.ClusterVersion}),
		memory:  semaphore.NewWeighted(cfg.MemoryBytes),
		decoded: semaphore.NewWeighted(cfg.MemoryBytes / 2),
		jobsOf:  map[shard.TenantID]int{}, failures: map[blockKey]*failure{}, slow: slowQueue{tenants: map[shard.TenantID]*slowTenant{}},
		cores:   sched.New(cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0)), time.Now),
		waiting: map[logtypes.Shard][]job{}, busy: map[blockKey]bool{},
	}
	n.cores.Burst = math.MaxInt64 // Merges give way to other roles by their niceness, so a tenant may have every processor.
	if cfg.Hurry {
		n.policy, n.helpedRows = plan.Hurry, hurriedHelpedRows
	}
	n.policy.JobBytes = cfg.MemoryBytes
	n.policy.Summaries.Shards = cfg.Layout.Shards
	n.keys.all, n.buckets.most = map[shard.DatasetID]keyChoice{}, int(cfg.MemoryBytes/16/knownBucketBytes)
	n.keeper, n.criteria = newKeeper(n), replay.NewCriteria(conditionBytes)
	n.metrics = newMetrics(reg, n.keeper.stock)
	n.worker = worker.New(replay.Config{
		Log: n.client.Clocked(), Blobs: cfg.Blobs, Layout: cfg.Layout, Name: cfg.Name, Hurry: cfg.Hurry, Logger: logger, Metrics: reg,
	}, cfg.Members, mayNeedWork)
	return n
}

// mayNeedWork is false for a dataset that has neither blocks nor anything that summaries go by, as after its drop.
func mayNeedWork(d *shard.Dataset) bool {
	return len(d.Blocks)+len(d.Summaries)+len(d.SummarySets)+len(d.Wishes())+len(d.Deletes) > 0 || d.Announcement != nil
}

// SetMembers names all the compactors.
func (n *Node) SetMembers(members []worker.Member) { n.worker.SetMembers(members) }

// SetOverrides names the shards that were moved between compactors.
func (n *Node) SetOverrides(o place.Overrides) { n.worker.SetOverrides(o) }

// Ready reports whether the node is at work.
func (n *Node) Ready() error {
	if !n.running.Load() {
		return errors.New("not running")
	}
	return nil
}

// Run works until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	var work sync.WaitGroup
	defer n.worker.Reader.Close()
	defer work.Wait()
	n.running.Store(true)
	defer n.running.Store(false)

	work.Go(func() { n.keeper.run(ctx, &work) })
	slots, freed := make(chan struct{}, workers), make(chan struct{}, 1)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var queue []job
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			for _, view := range n.worker.Due() {
				n.look(view)
				n.keeper.noteChange(view.Shard)
			}
			queue = n.queue()
		case <-freed:
		}
		for ; len(queue) > 0 && len(slots) < workers; queue = queue[1:] {
			j := queue[0]
			if !n.take(&j) {
				continue
			}
			slots <- struct{}{}
			work.Go(func() {
				n.finish(j, catchPanic(func() error { return n.do(ctx, j) }))
				<-slots
				select {
				case freed <- struct{}{}:
				default:
				}
			})
		}
	}
}

// look plans a shard's jobs.
func (n *Node) look(v worker.View) {
	// A stand-by leaves a live worker ahead of it time to do the job.
	turn := n.worker.Turn(v.Shard, v.Pins)
	now := n.client.LogTime().Add(-time.Duration(turn) * 3 * n.policy.Fresh)
	n.mu.Lock()
	defer n.mu.Unlock()
	failing := n.forgetFailures(v.Shard, func(id shard.DatasetID, b shard.BlockID) bool {
		return slices.ContainsFunc(v.Datasets, func(d worker.Dataset) bool { return d.ID == id && d.Block(b) != nil })
	})
	var due []job
	for _, d := range v.Datasets {
		if len(d.Blocks) == 0 {
			continue
		}
		policy := n.policy
		policy.EraseFirst, policy.Regroup.FieldOf = failing[d.ID], n.fieldsOfDeletes(d.ID)
		policy.Phase = maphash.Comparable(phaseSeed, streamKey{v.Shard, d.ID})
		helped := n.cfg.Helpers != nil && (len(d.Deletes) > 0 || d.Announcement != nil) && d.Rows() >= n.helpedRows
		for _, j := range policy.Jobs(&d.Dataset, now, func(id shard.BlockID) bool { return n.busy[blockKey{v.Shard, id}] }) {
			// A pass over a long history is overdue long before it ends, and a stand-by would only do the same blocks
			// again. No answer needs a search or a regrouping, so that can wait until the worker ahead has lost its pin.
			if (j.Kind == plan.Search || j.Kind == plan.Regroup) && turn > 0 {
				n.worker.LookAgain(v.Shard, n.policy.Fresh)
				continue
			}
			if j.Due > now {
				n.worker.LookAgain(v.Shard, time.Duration(j.Due-now))
				continue
			}
			due = append(due, job{
				Job: j, shard: v.Shard, dataset: d.ID, start: j.Due.Add(time.Duration(j.Kind) * n.policy.Fresh),
				helped:   j.Kind == plan.Search && helped,
				searches: j.Kind == plan.Search || slices.ContainsFunc(j.Inputs, func(b *shard.Block) bool { return len(d.DeletesFor(b)) > 0 }),
			})
		}
		if len(d.Blocks) > 1 {
			n.worker.LookAgain(v.Shard, agePoll*n.policy.Quiet)
		}
	}
	n.waiting[v.Shard] = due
	if len(due) == 0 {
		delete(n.waiting, v.Shard)
	}
}

// queue lists the waiting jobs, in the order in which to start them.
func (n *Node) queue() (jobs []job) {
	n.mu.Lock()
	defer n.mu.Unlock()
	debt := 0
	for _, waiting := range n.waiting {
		for _, j := range waiting {
			jobs, debt = append(jobs, j), debt+len(j.Inputs)
		}
	}
	n.metrics.debt.Set(float64(debt))
	sortRoundRobin(jobs, n.jobsOf)
	return jobs
}

// take marks a job as begun, unless it must go on waiting.
func (n *Node) take(j *job) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	tenant := j.dataset.Tenant
	// Memory is given in order of arrival, so a tenant with many jobs must queue here instead.
	if n.jobsOf[tenant] >= workers/2 {
		return false
	}
	j.slow = j.searches && n.slow.has(tenant)
	if j.slow && !n.slow.take(tenant) {
		return false
	}
	if j.Kind == plan.Erase && !j.slow {
		if n.erasing == min(maxErasing, (n.cores.Slots()+1)/2) {
			return false
		}
		n.erasing++
	}
	if j.Kind == plan.Regroup && !j.slow {
		if n.regrouping > 0 { // It may take half of the memory.
			return false
		}
		n.regrouping++
	}
	if j.Kind == plan.Search && !j.slow {
		most := n.cores.Slots()
		if j.helped {
			most = max(most, maxHelped)
		}
		if n.searching >= most {
			return false
		}
		n.searching++
	}
	n.jobsOf[tenant]++
	n.noteStart(*j)
	s := j.shard
	n.waiting[s] = slices.DeleteFunc(n.waiting[s], func(other job) bool { return other.Inputs[0] == j.Inputs[0] })
	if len(n.waiting[s]) == 0 {
		delete(n.waiting, s)
	}
	for _, b := range j.Inputs {
		n.busy[blockKey{s, b.ID}] = true
	}
	return true
}

func (n *Node) finish(j job, err error) {
	if needsReplanning(err) {
		err = nil
	}
	n.mu.Lock()
	switch {
	case j.slow:
		n.slow.taken = false
	case j.Kind == plan.Erase:
		n.erasing--
	case j.Kind == plan.Search:
		n.searching--
	case j.Kind == plan.Regroup:
		n.regrouping--
	}
	n.jobsOf[j.dataset.Tenant]--
	if n.jobsOf[j.dataset.Tenant] == 0 {
		delete(n.jobsOf, j.dataset.Tenant)
	}
	rest := restAfterFailure
	if lost, ok := errors.AsType[*lostBlocks](err); ok {
		for _, b := range j.Inputs {
			delete(n.busy, blockKey{j.shard, b.ID})
		}
		j.Inputs, rest = lost.blocks, restAfterLoss
		for _, b := range j.Inputs {
			n.busy[blockKey{j.shard, b.ID}] = true
		}
		defer n.worker.LookAgain(j.shard, 0)
	}
	n.noteOutcome(j, err)
	n.mu.Unlock()
	free := func() {
		n.mu.Lock()
		for _, b := range j.Inputs {
			delete(n.busy, blockKey{j.shard, b.ID})
		}
		n.mu.Unlock()
		n.worker.LookAgain(j.shard, 0)
	}
	if err == nil {
		free()
		return
	}
	if !errors.Is(err, context.Canceled) {
		n.metrics.compactions.WithLabelValues("error").Inc()
		n.logger.Warn("compaction failed, and will be tried again", "shard", j.shard, "dataset", j.dataset, "error", err)
	}
	time.AfterFunc(rest, free)
}

// SetCordoned has other workers do this one's shards, or ends that.
func (n *Node) SetCordoned(ctx context.Context, cordoned bool) { n.worker.SetCordoned(ctx, cordoned) }

// Package compactor is the role that merges small blocks into large ones and
// erases hidden rows. It learns what to do by replaying shards, and its work
// counts only if replay says so: any number may run, on any shards.
package compactor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/crew"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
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
	// agePoll is how often a quiet shard's blocks are checked for having aged.
	agePoll = 10
)

// Config is what a compactor needs.
type Config struct {
	Name    string
	Members []crew.Member
	Log     log.Log
	Blobs   blob.Store
	Layout  shard.Layout
	// MemoryBytes bounds the jobs in progress. A single larger one runs alone.
	MemoryBytes int64
	// Processors is how many merges run at once, GOMAXPROCS by default.
	Processors int
	// Yield, if set, lowers the calling thread's priority for good.
	Yield func()
	Hurry bool
	Now   func() time.Time
}

// Node is a compactor.
type Node struct {
	cfg     Config
	policy  plan.Policy
	crew    *crew.Crew
	client  *dataset.Client
	logger  *slog.Logger
	metrics metrics
	memory  *semaphore.Weighted
	cores   chan struct{}
	running atomic.Bool

	mu sync.Mutex
	// waiting has each shard's due jobs. A new look at a shard replaces them, so
	// that a compactor which has fallen behind takes bigger jobs, not more.
	waiting map[order.Shard][]job
	busy    map[blockKey]bool
	erasing int // jobs in progress
}

type blockKey struct {
	shard order.Shard
	id    shard.BlockID
}

type job struct {
	plan.Job
	shard   order.Shard
	dataset shard.DatasetID
	// start orders the jobs. Those that can wait are put back, but not for ever.
	start order.Time
}

// New returns a compactor that has begun to replay its shards. Run it.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Node {
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, 1<<30)
	n := &Node{
		cfg: cfg, policy: plan.Default, logger: logger,
		client:  dataset.New(dataset.Config{Log: cfg.Log, Blobs: cfg.Blobs, Layout: cfg.Layout, Now: cfg.Now}),
		memory:  semaphore.NewWeighted(cfg.MemoryBytes),
		cores:   make(chan struct{}, cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0))),
		waiting: map[order.Shard][]job{}, busy: map[blockKey]bool{},
	}
	if cfg.Hurry {
		n.policy = plan.Hurry
	}
	n.policy.JobBytes = cfg.MemoryBytes
	n.metrics = newMetrics(reg)
	n.crew = crew.New(replay.Config{
		Log: n.client.Clocked(), Blobs: cfg.Blobs, Layout: cfg.Layout, Name: cfg.Name, Hurry: cfg.Hurry, Logger: logger, Metrics: reg,
	}, cfg.Members)
	return n
}

// SetMembers names all the compactors.
func (n *Node) SetMembers(members []crew.Member) { n.crew.SetMembers(members) }

// SetOverrides names the shards that were moved between compactors.
func (n *Node) SetOverrides(o place.Overrides) { n.crew.SetOverrides(o) }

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
	defer n.crew.Reader.Close()
	defer work.Wait()
	n.running.Store(true)
	defer n.running.Store(false)

	slots, freed := make(chan struct{}, workers), make(chan struct{}, 1)
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var queue []job
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			for _, view := range n.crew.Due() {
				n.look(view)
			}
			queue = n.queue()
		case <-freed:
		}
		for ; len(queue) > 0 && len(slots) < workers; queue = queue[1:] {
			j := queue[0]
			if !n.take(j) {
				continue
			}
			slots <- struct{}{}
			work.Go(func() {
				n.finish(j, n.do(ctx, j))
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
func (n *Node) look(v crew.View) {
	// A stand-by leaves a live worker ahead of it time to do the job.
	now := n.client.LogTime().Add(-time.Duration(n.crew.Turn(v.Shard, v.Pins)) * 3 * n.policy.Fresh)
	n.mu.Lock()
	defer n.mu.Unlock()
	var due []job
	for _, d := range v.Datasets {
		for _, j := range n.policy.Jobs(&d.Dataset, now, func(id shard.BlockID) bool { return n.busy[blockKey{v.Shard, id}] }) {
			if j.Due > now {
				n.crew.LookAgain(v.Shard, time.Duration(j.Due-now))
				continue
			}
			due = append(due, job{j, v.Shard, d.ID, j.Due.Add(time.Duration(j.Kind) * n.policy.Fresh)})
		}
		if len(d.Blocks) > 1 {
			n.crew.LookAgain(v.Shard, agePoll*n.policy.Quiet)
		}
	}
	if n.waiting[v.Shard] = due; len(due) == 0 {
		delete(n.waiting, v.Shard)
	}
}

// queue lists the waiting jobs, the most overdue first.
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
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Compare(a.start, b.start) })
	return jobs
}

// take marks a job as begun, unless it must go on waiting.
func (n *Node) take(j job) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if j.Kind == plan.Erase {
		if n.erasing == min(maxErasing, (cap(n.cores)+1)/2) {
			return false
		}
		n.erasing++
	}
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
	if j.Kind == plan.Erase {
		n.mu.Lock()
		n.erasing--
		n.mu.Unlock()
	}
	free := func() {
		n.mu.Lock()
		for _, b := range j.Inputs {
			delete(n.busy, blockKey{j.shard, b.ID})
		}
		n.mu.Unlock()
		n.crew.LookAgain(j.shard, 0)
	}
	if err == nil {
		free()
		return
	}
	if !errors.Is(err, context.Canceled) {
		n.metrics.compactions.WithLabelValues("error").Inc()
		n.logger.Warn("compaction failed, and will be tried again", "shard", j.shard, "dataset", j.dataset, "error", err)
	}
	time.AfterFunc(restAfterFailure, free)
}

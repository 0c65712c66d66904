// Package ingest is the role that writes. A batch is received, perhaps passed to
// another node to join others for the same shard, parsed, and saved as one block.
// Its receipt rests on the log's verdict alone, so a node keeps nothing that has
// to survive it. Errors are of package fault.
package ingest

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/drain"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/stall"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/outlier"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// maxPlanners bounds the conditions of deletes that are planned at once, each in up to 20 MB.
const maxPlanners = 2

// Config describes an ingest node.
type Config struct {
	// Cordoned, if set, reports whether the node should gather no batches for others.
	Cordoned func() bool
	Name     string
	// Members are the ingest nodes, until SetMembers. Through Server and Peers they
	// pass batches to each other. Without those, a node saves all that it gets.
	Members []place.Node
	Server  *rpc.Server
	Peers   *rpc.Pool
	// PatientPeers, if set, is slower than Peers to give a node up. It is for batches that could then only fail.
	PatientPeers *rpc.Pool

	Log   log.Log
	Blobs blob.Store
	// Shards is the cluster's number of shards.
	Shards int
	// Limits returns a tenant's limits. Without it, all have the defaults.
	Limits func(shard.TenantID) quota.Limits
	// ClusterVersion is as in writer.Config.
	ClusterVersion func() version.Cluster
	// Loaded, if set, returns an error until Limits and ClusterVersion are known.
	Loaded func() error
	// KeyWindow is an hour by default.
	KeyWindow time.Duration

	// MemoryBytes is the process's budget, 1 GiB by default. Batches may take
	// half; the rest is the garbage collector's room. A batch that needs more than
	// that is served only while the node is nearly idle.
	MemoryBytes int64
	// MaxBatchBytes, if set, is the most memory that even such a batch may take.
	MaxBatchBytes int64
	// Ceiling, if set, is shared with the requests that are being converted into batches.
	Ceiling *memory.Ceiling
	// Processors is how many batches are parsed at once, GOMAXPROCS by default.
	Processors int
	// MaxBatches is about how many may be in progress, 5,000 by default. Keep it well
	// below the server's connections, or none is left on which to refuse the rest.
	MaxBatches int
	// Linger is the time between the ticks on which batches leave, 250 ms by default. If it is negative, each batch is a block.
	Linger time.Duration
	// SaveTimeout is how long the blob service and the log may take over a small
	// block before its senders are told to try again, 15 s by default.
	SaveTimeout time.Duration

	// RulesLate, if set, asks how late a surge makes alert rules, given whether a tenant is being slowed. Calls do not overlap.
	RulesLate func(ctx context.Context, slowing bool) time.Duration

	// CountEvents, if set, counts those of a dataset that a query would see.
	CountEvents func(context.Context, shard.DatasetID) (int64, error)

	// Search says when a delete waits for its rows to be found.
	Search dataset.SearchPolicy

	// Now is the wall clock behind times of arrival, time.Now by default.
	Now func() time.Time
	// Clock, if set, takes its place, and dates requests: see docs/internals/time.md.
	Clock *clock.Clock
}

// Tenant is who a call is for.
type Tenant struct {
	ID shard.TenantID
	// Datasets are those that the caller may write. Whoever reads a name from its request checks that.
	Datasets access.Datasets
	// TokenID says who calls, for the audit log. Only deletes, drops and changes of settings need it.
	TokenID string
}

// Encoding is how a body is compressed.
type Encoding uint8

// The encodings.
const (
	Identity Encoding = iota
	Gzip
	Zstd
	// Snappy is one block of that format, without framing.
	Snappy
)

// Request is one batch.
type Request struct {
	Dataset string
	// Key is the idempotency key, or empty.
	Key string
	// Offsets, if set, is the batch's place in the source of that name. It takes the place of Key.
	Source   string
	Offsets  *shard.Offsets
	Format   event.Format
	Encoding Encoding
	Body     io.Reader
	// Text, if set, is Body decompressed. It is read where it lies until Ingest returns.
	Text []byte
	// Length is the body's, if it is known and so above zero.
	Length int64
	// Interrupt, if set, makes reads of Body fail, also one that is blocked. It
	// must not block. It is how the node takes memory back from a slow sender,
	// and is never called once the node has finished with Body.
	Interrupt func()
	// ConversionBytes is what a shipper's request holds under Config.Ceiling meanwhile, Body included.
	// If it is set and Body is a large *bytes.Buffer, that is read where it lies until Ingest returns.
	ConversionBytes int
	// Prepaid is set if Prepay has charged the tenant's rates for it.
	Prepaid bool
	// Waiver is granted if it passes the rates only as a repeat.
	Waiver *Waiver
	// Selection, unless it is zero, is what the key's receipt keeps in place of a hash of Body.
	// It is for a key that is itself a hash of what Body was selected from.
	Selection uint64
	// LeftOutTime is the latest own time among the events without ids that the selection leaves out, if that is later than all that it has.
	LeftOutTime int64
	// KeyIsHash says that Key is a hash of the request that Body came from. Identity needs that.
	KeyIsHash bool
	// SliceKeys are those under which a smaller node saves that request, and InSlices is the selection of the receipt that says so.
	SliceKeys []string
	InSlices  uint64
	Identity  EventIdentity
	// lost is as in batch, and version is the one by which it has its ids.
	lost    map[shard.EventID]bool
	version version.Cluster
	// HasRoom is set while this node's ReserveRoom holds room for the batch.
	HasRoom bool
	// HomeOnly makes the batch fail, for a reason that may pass, if its key belongs to any shard but the dataset's home.
	HomeOnly bool
	// Replaces has the batch take the place of all the dataset's events. Origin is then as in shard.Replacement.
	Replaces bool
	Origin   string
	// Tally and Text must be set for a format of samples, which takes no Key. Tally is filled in by the time that Ingest returns.
	Tally *samples.Tally
}

// Receipt says where a batch was saved.
type Receipt struct {
	Events    int               `json:"events"`
	Shard     logtypes.Shard    `json:"shard"`
	Position  logtypes.Position `json:"position"`
	Duplicate bool              `json:"duplicate"`
	// leftOutRows has a 1 for each event that was left out as a repeat, and ends with the last.
	leftOutRows string
}

// HasSavedAll reports whether the try that got this receipt has itself saved all of its events.
func (r Receipt) HasSavedAll() bool { return r.Position != 0 && !r.Duplicate && r.leftOutRows == "" }

// HasSaved is HasSavedAll for one event.
func (r Receipt) HasSaved(row int) bool {
	return r.Position != 0 && !r.Duplicate && (row >= len(r.leftOutRows) || r.leftOutRows[row] == 0)
}

// Node is safe for concurrent use.
type Node struct {
	cfg            Config
	logger         *slog.Logger
	datasets       *dataset.Client
	memory         *memory.Budget
	processors     Processors
	rates          *quota.Rates
	lookups        lookups
	sampleDatasets sampleDatasets
	stalls         stall.Tracker[shard.DatasetID]
	overload       *overload
	congestion     limit.Limiter[shard.TenantID]
	surges         *surges
	backlog        backlog
	batcher        *batcher
	sequencer      sequencer
	metrics        *metrics
	gatherers      atomic.Pointer[place.Table]
	gathering      drain.Calls
	slowGatherers  *outlier.Detector
	shunned        sync.Map // from a gatherer's address to the time until which it is passed over
	heard          sync.Map // from a gatherer's address to when it last saved a batch for this node
	lastForward    atomic.Pointer[forwardTime]
	// peers are the other ingest nodes.
	peers atomic.Pointer[[]place.Node]
}

// maxShardFieldBytes is half of the largest checkpoint. A budget under 1 GiB lowers it to an eighth of
// itself, since every node that follows a shard holds the names, and a checkpoint is copied four times.
const maxShardFieldBytes = 128 << 20

// maxShardDeleteBytes is for the conditions that await erasure. With its reserve, and the
// field names, it leaves a checkpoint over 60 MiB for blocks. A budget under 768 MiB lowers it.
const maxShardDeleteBytes = 48 << 20

// filterShare is the part of its memory in which a node keeps filters of blocks' marks.
const filterShare = 8

// New returns a node that serves at once. A nil Registerer is allowed.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Node {
	cfg.KeyWindow = cmp.Or(cfg.KeyWindow, time.Hour)
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, 1<<30)
	cfg.Processors = cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0))
	cfg.MaxBatches = cmp.Or(cfg.MaxBatches, 5000)
	cfg.Linger = cmp.Or(cfg.Linger, defaultTick)
	cfg.SaveTimeout = cmp.Or(cfg.SaveTimeout, 15*time.Second)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.RulesLate == nil {
		cfg.RulesLate = func(context.Context, bool) time.Duration { return 0 }
	}
	if cfg.Limits == nil {
		cfg.Limits = func(shard.TenantID) quota.Limits { return quota.Limits{} }
	}
	rates := quota.NewRates(func(t quota.Tenant) quota.Limits { return cfg.Limits(shard.TenantID(t)) })
	planners := NewProcessors(min(max(cfg.Processors/4, 1), maxPlanners))
	var n *Node
	n = &Node{
		cfg: cfg, logger: logger,
		rates: rates, slowGatherers: outlier.New(slowForwardsToEject),
		datasets: dataset.New(writer.New(writer.Config{
			Log: cfg.Log, Blobs: cfg.Blobs, Layout: shard.Layout{Shards: uint32(cfg.Shards)}, ClusterVersion: cfg.ClusterVersion,
			KeyWindow: cfg.KeyWindow, Now: cfg.Now, Clock: cfg.Clock, Limits: cfg.Limits, Rates: rates,
			FilterBytes: cfg.MemoryBytes / filterShare, OnLookup: func() { n.metrics.lookups.Inc() },
			OnTombstone:     func(marks int) { n.metrics.tombstoneMatches.Add(float64(marks)) },
			ShardFieldBytes: min(cfg.MemoryBytes/8, maxShardFieldBytes),
			AcquirePlanner: func(ctx context.Context, t shard.TenantID) (func(), error) {
				done, err := planners.Acquire(ctx, t, maxWait)
				if err != nil {
					return nil, apierr.New(apierr.OverLimit, "too many of the tenant's deletes are waiting to be checked: send this one again shortly")
				}
				return done, nil
			},
		})),
		memory:     newBudget(cfg),
		overload:   newOverload(cfg.Processors, cfg.MaxBatches),
		surges:     newSurges(time.Now()),
		processors: NewProcessors(cfg.Processors),
	}
	n.datasets.Search = cmp.Or(cfg.Search, dataset.DefaultSearch)
	n.datasets.ShardDeleteBytes = min(cfg.MemoryBytes/16, maxShardDeleteBytes)
	n.batcher = newBatcher(cfg.Linger, n.saveGroup)
	n.batcher.entered = n.entered
	n.metrics = newMetrics(reg, n.memory)
	n.countCongestion(reg)
	n.SetMembers(cfg.Members)
	if cfg.Server != nil {
		cfg.Server.HandleBorrowing(methodForward, n.handleForward)
		cfg.Server.HandleBorrowing(methodForwardIdentified, n.handleForwardIdentified)
		cfg.Server.Handle(methodRates, n.handleRates)
		cfg.Server.Handle(methodReportUse, n.handleReportUse)
	}
	return n
}

func newBudget(cfg Config) *memory.Budget {
	total := int(cfg.MemoryBytes / 2)
	return memory.NewBudget(memory.Limits{
		Total: total, ForWork: min(cfg.Processors*maxWorkBytes, total/4), UsualWork: maxWorkBytes,
		// A body alone may take only half, since its buffer is copied as it grows.
		Request: int(cfg.MaxBatchBytes / 2), RequestWithWork: int(cfg.MaxBatchBytes), Ceiling: cfg.Ceiling,
	})
}

// Run forgets idle tenants and datasets, cuts off stalled senders and keeps pace
// with compaction, until ctx ends. Calls in progress are left to finish.
func (n *Node) Run(ctx context.Context) error {
	const period = time.Second
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { n.reportUse(ctx) })
	background.Go(func() { n.watchSurges(ctx) })
	if n.cfg.Clock != nil {
		background.Go(func() { n.sendHeartbeats(ctx) })
	}
	background.Go(func() {
		for beat.Sleep(ctx, period) {
			n.datasets.RenewSurveys(ctx)
		}
	})
	tick := time.NewTicker(period)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case now := <-tick.C:
			n.memory.InterruptStalled(now)
			n.batcher.sweep(now)
			n.sequencer.sweep(now)
			limited, cancel := context.WithTimeout(ctx, period)
			n.backlog.sample(limited, n.cfg.Log)
			cancel()
			share := n.backlog.share(n.overload.sweep(now) || n.surges.slowed.Load() > 0)
			n.processors.SetDutyCycle(share)
			n.metrics.share.Set(share)
		}
	}
}

// Ready is always nil: a node has nothing to load, and each call finds out for
// itself whether its shard can be reached.
func (n *Node) Ready() error { return nil }

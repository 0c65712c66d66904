// Package query is the query role. The node that a client asks coordinates: it
// plans the query, has each shard read by one node, and merges the replies.
// Every node is also a leaf for the others.
//
//	fanout        one whole reply per shard, despite failures
//	spread        a long scan, shared out between nodes by block
//	passes        a result that is too large for memory, a part at a time
//	leaf          fresh snapshots of shards, and the messages between nodes
//	views         the results of repeating queries, kept current along the log
//	scan          snapshots to a partial result: deletes and read-ahead
//	blockcache    blocks and what is derived from them
//	activity      running and slow queries, and processor time, by tenant
//	memo    a bounded map for what is cheap to lose
//
// docs/internals/queries.md is the operator's view.
package query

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
	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/drain"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/memo"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/activity"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/spread"
	"github.com/lanternwatch/shardlog/internal/query/views"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/replay/remotesearch"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	defaultMemoryBytes    = 2 << 30
	defaultCacheDiskBytes = 4 << 30

	// Percentages of the memory budget. The rest is for catalogs, buffers, and
	// the room that the garbage collector needs.
	cacheShare      = 48 // of which queries may take back lentShare
	keptShare       = 30 // the part of that for views
	rowShare        = 42 // and for them and their flows together
	lentShare       = 15
	dictionaryShare = 9
	borrowedShare   = 9 // what dictionaries may take from the cache besides
	workingShare    = 35
	statementShare  = 4
	planShare       = 2 // of composite statements, which mostly take a third of what they count for
	unsentShare     = 4 // for each tenant
	// Those shares are seldom all in use. So the cache and the flows' rows also get spareShare of a budget's part
	// over tightBytes, for as long as the heap has room. Giving that up is no sign of a shortage.
	spareShare, tightBytes = 14, 512 << 20

	// maxQueries bounds the queries that clients have under way on one node, and
	// maxQueueWait how long one waits for others of its tenant to finish.
	maxQueries   = 2048
	maxQueueWait = 1500 * time.Millisecond

	// maxMemoryWait is how long in all a query queues for memory on one node.
	maxMemoryWait = 15 * time.Second

	// Above hedgingLoad a node does not hedge against slow nodes, since the second
	// try would be cold and would slow all else.
	hedgingLoad = 0.8

	maxGuesses = 1 << 16

	hurryRowsPerNode = 16 << 10
)

// Member is a query node: its Name, Host and advertised rpc Addr.
type Member = place.Node

// Config describes a query node.
type Config struct {
	// Name and Host are this node's, as in Members.
	Name, Host string
	// Members are the query nodes to start from. See SetMembers.
	Members []Member
	// SharesMachine says that all query nodes run on the same processors.
	SharesMachine bool
	// Duty is that to start with. See ChangeDuty.
	Duty Duty
	// Shards is the cluster's number of shards.
	Shards int

	Log   log.Log
	Blobs blob.Store
	// Server gets the node's handlers, and Peers calls those of other nodes.
	// The caller runs and closes both.
	Server *rpc.Server
	Peers  *rpc.Pool

	// MemoryBytes is the process's budget, of which caches and queries take
	// fixed shares. The default is 2 GiB.
	MemoryBytes int64
	// CacheDir is a folder for the disk cache alone, which empties it at the
	// start. Nil means no disk cache.
	CacheDir disk.Dir
	// Dir, if set, keeps the tenants' processor time and their repeating queries across restarts.
	Dir disk.Dir
	// CacheDiskBytes is 4 GiB by default, and at most a sixteenth of the disk.
	CacheDiskBytes int64
	// Processors is how many goroutines scan at once, GOMAXPROCS by default.
	Processors int
	// Load tells how busy the node's processors are, from 0 to 1, counting other
	// processes too. Work that can be spared is left out when it is high. Nil means 0.
	Load func() float64
	// peerTimeout is fanout.Peers.ExtraTimeout, for tests that must know which node serves a shard.
	peerTimeout time.Duration
	// viewPolicy is views.Config.Policy, for tests.
	viewPolicy policy.Policy
	// CoreWait and HeapExcess are those of a pressure.Gauge. Nil means 0.
	CoreWait   func() float64
	HeapExcess func() int64

	// Hurry shortens upkeep and lowers thresholds, so that small tests reach all paths.
	Hurry bool
	// Now is the wall clock behind now(), time.Now by default.
	Now func() time.Time
	// Clock, if set, takes its place. No query is answered while that does not know the time.
	Clock *clock.Clock
	// HasLostDrop is as in replay.Config.
	HasLostDrop func(shard.TenantID, logtypes.Time) bool
}

// Node answers queries. It is safe for concurrent use, and every error from its
// methods is a *apierr.Error.
type Node struct {
	name    string
	layout  shard.Layout
	now     func() time.Time
	clock   *clock.Clock
	logger  *slog.Logger
	metrics *metrics
	stopped atomic.Bool

	pool     *rpc.Pool
	peers    *fanout.Peers
	datasets *writer.Client
	shards   *replay.Reader
	cache    *blockcache.Cache
	scanner  *scan.Scanner
	views    *views.Manager
	leaf     *leaf.Leaf
	// repeating is the queries that have views here, or on the node that this one stands by for.
	repeating *repeating
	// restarted is set if the node had such queries before it started.
	restarted atomic.Bool
	duty      duty
	// warming has a place for each dataset whose views are being built ahead of a handover.
	warming       chan struct{}
	maxWarmUp     time.Duration
	sharesMachine bool
	// opened ends once a node that has started knows where to send its clients' queries.
	opened      context.Context
	open        context.CancelFunc
	awaitOthers time.Duration
	// reads are those for other nodes.
	reads drain.Calls

	rates    *quota.Rates
	answered answeredTexts
	refused  *refusals
	lateness lateness
	limiter  limit.Limiter[lane]
	// warmGate is for queries that find gate full, and that views may answer at once.
	gate, warmGate *sched.Gate
	cpu            *sched.Scheduler
	memory         *budget.Pool
	outbox         *budget.Outbox
	members        atomic.Pointer[[]Member]
	// queries and tenantCPU are what tenants do here, and listings bounds the calls that ask for it.
	queries   *activity.Queries
	tenantCPU *activity.CPU
	listings  *sched.Gate
	// queryMemory is a query's limit unless its tenant has another.
	queryMemory int64
	// rowsPerNode is how much of a long scan it takes to call on another node.
	rowsPerNode int64
	// scansAlone is set if the others have no processors but this node's. They would only fetch its blocks again, and number their strings anew.
	scansAlone bool
	// firstInstalmentRows is about how many the first instalment of an answer has.
	firstInstalmentRows int64
	// locator, which may be nil, tells which blocks have a copy on host, or on another node's.
	locator blob.Locator
	host    string
	// These are for messages to standbys, id lookups, and scans passed to next owners.
	telling, learning, shadowing detached
	// releasing is for the messages that end holds and permits.
	releasing detached
	openHolds openHolds
	permits   permitKeeper

	statements *memo.Map[statementKey, keptStatement]
	plans      *memo.Map[statementKey, *relational.Kept]
	// These are guesses, which save time and decide nothing.
	spans       *memo.Map[shard.DatasetID, uint32]
	definitions *memo.Map[shard.DatasetID, *definitions]
	waits       *memo.Map[queryKind, time.Duration]
	costClasses *memo.Map[queryKind, sched.CostClass]
	unpruned    *memo.Map[queryKind, time.Time]
	fieldHints  *memo.Map[shard.DatasetID, fieldHints]
	spaced      *memo.Map[tenantText, *spacedQuery]
	allowances  *memo.Map[TenantID, *rate.Limiter]
	// splitKinds has when each kind of query last ran out of memory.
	splitKinds *memo.Map[queryKind, time.Time]
}

// New registers the node's handlers with cfg.Server. The caller must Run it.
func New(cfg Config, logger *slog.Logger, registry prometheus.Registerer) (*Node, error) {
	if cfg.Name == "" || cfg.Shards <= 0 || cfg.Log == nil || cfg.Blobs == nil || cfg.Server == nil || cfg.Peers == nil {
		return nil, errors.New("a query node needs a name, a shard count, a log, a blob store, a server and a pool")
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Load == nil {
		cfg.Load = func() float64 { return 0 }
	}
	if cfg.CoreWait == nil {
		cfg.CoreWait = func() float64 { return 0 }
	}
	if cfg.HeapExcess == nil {
		cfg.HeapExcess = func() int64 { return 0 }
	}
	memoryBytes := cmp.Or(cfg.MemoryBytes, defaultMemoryBytes)
	n := &Node{
		name: cfg.Name, layout: shard.Layout{Shards: uint32(cfg.Shards)}, now: cfg.Now, clock: cfg.Clock, logger: logger, pool: cfg.Peers,
		telling:     newDetached(maxTellings, tellTimeout),
		learning:    newDetached(maxLookups, lookupTimeout),
		shadowing:   newDetached(maxShadows, shadowTimeout),
		releasing:   newDetached(maxReleases, releaseTimeout),
		gate:        sched.NewGate(maxQueries, maxQueueWait),
		warmGate:    sched.NewGate(maxQueries, maxQueueWait),
		cpu:         sched.New(cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0)), time.Now),
		memory:      budget.NewPool(memoryBytes / 100 * workingShare),
		outbox:      budget.NewOutbox(memoryBytes / 100 * unsentShare),
		statements:  memo.New[statementKey, keptStatement](int(memoryBytes / 100 * statementShare)),
		plans:       memo.New[statementKey, *relational.Kept](int(memoryBytes / 100 * planShare)),
		definitions: memo.New[shard.DatasetID, *definitions](maxDefinitionBytes),
		spans:       memo.New[shard.DatasetID, uint32](maxGuesses),
		waits:       memo.New[queryKind, time.Duration](maxGuesses),
		costClasses: memo.New[queryKind, sched.CostClass](maxGuesses),
		fieldHints:  memo.New[shard.DatasetID, fieldHints](maxGuesses),
		unpruned:    memo.New[queryKind, time.Time](maxGuesses),
		spaced:      memo.New[tenantText, *spacedQuery](maxSpacedBytes),
		allowances:  memo.New[TenantID, *rate.Limiter](maxGuesses),
		splitKinds:  memo.New[queryKind, time.Time](maxGuesses),
		rowsPerNode: spread.DefaultRowsPerNode, firstInstalmentRows: firstRows,
	}
	n.host, n.repeating, n.refused = cfg.Host, newRepeating(cfg.Dir, cfg.Hurry), newRefusals()
	n.locator, _ = cfg.Blobs.(blob.Locator)
	n.warming, n.maxWarmUp = make(chan struct{}, max(n.cpu.Slots()/4, 1)), maxWarmUp
	n.duty.Duty, n.sharesMachine = cfg.Duty, cfg.SharesMachine
	n.scansAlone = cfg.SharesMachine && !cfg.Hurry
	n.duty.current, n.duty.outdate = context.WithCancel(context.Background())
	n.opened, n.open = context.WithCancel(context.Background())
	n.awaitOthers = awaitOthers
	if cfg.Hurry {
		n.firstInstalmentRows = hurryFirstRows
		n.rowsPerNode, n.maxWarmUp, n.awaitOthers = hurryRowsPerNode, hurriedMaxWarmUp, hurriedAwaitOthers
	}
	n.cpu.CoreWait, n.cpu.Load, n.rates = cfg.CoreWait, cfg.Load, quota.NewRates(nil)
	// When the heap is full, the cache and the flows' rows give way first, then large queries, and views last.
	spare := max(memoryBytes-tightBytes, 0) / 100 * spareShare
	excess := func() int64 { return max(cfg.HeapExcess()-spare, 0) }
	n.memory.Shortage = func() int64 { return max(excess()-memoryBytes/100*(cacheShare-keptShare), 0) }
	n.queryMemory = n.memory.Largest() * 2 / 3
	n.peers = fanout.NewPeers(cfg.Name, n.ping)
	n.queries, n.listings = activity.NewQueries(cfg.Name), sched.NewGate(maxQueries, maxQueueWait)
	var err error
	n.tenantCPU, err = activity.LoadCPU(cfg.Dir)
	if err != nil {
		logger.Warn("the tenants' processor time starts from zero", "error", err)
	}
	n.peers.ExtraTimeout, n.peers.CoreWait = cfg.peerTimeout, cfg.CoreWait
	n.peers.Busy = func() bool { return cfg.Load() > hedgingLoad || n.cpu.Contended() }
	n.cpu.Unhurried = func() bool { return n.peers.Cordon() != fanout.Serving } // Others serve its shards for as long as it takes.
	n.lateness.busy = n.peers.Busy
	n.datasets = writer.New(writer.Config{Log: cfg.Log, Blobs: cfg.Blobs, Layout: n.layout, Now: cfg.Now, Clock: cfg.Clock})
	reclaimed := func() int64 {
		return cfg.HeapExcess() + max(n.memory.Used()-memoryBytes/100*(workingShare-lentShare), 0) +
			max(n.scanner.DictionaryBytes()-memoryBytes/100*dictionaryShare, 0)
	}
	n.cache = blockcache.New(blockcache.Config{
		MemoryBytes: memoryBytes/100*cacheShare + spare, Dir: cfg.CacheDir, DiskBytes: cmp.Or(cfg.CacheDiskBytes, defaultCacheDiskBytes),
		Reclaimed: reclaimed,
	}, logger)
	n.scanner = scan.New(n.cache, cfg.Blobs, n.cpu.Slots(), memoryBytes/100*(dictionaryShare+borrowedShare), cfg.Hurry)
	n.shards = replay.New(replay.Config{
		Log: cfg.Log, Blobs: cfg.Blobs, Layout: n.layout, Name: cfg.Name, Hurry: cfg.Hurry, Logger: logger, Metrics: registry,
		HasLostDrop: cfg.HasLostDrop,
		Applied: func(s logtypes.Shard, c *shard.Catalog, e shard.Effect) {
			n.scanner.Applied(c, e)
			n.views.Applied(s, c, e)
		},
	})
	n.views = views.New(views.Config{
		Layout: n.layout, Shards: n.shards, Writer: n.datasets, Follow: func(shards []logtypes.Shard) { n.leaf.Follow(shards) }, Scanner: n.scanner,
		NewlyHidden: n.newlyHidden, CPU: n.cpu, Used: n.chargeCPU, Memory: n.memory, StepBytes: n.queryMemory / 2,
		KeepBytes: memoryBytes / 100 * keptShare, RowBytes: func() int64 { return memoryBytes/100*rowShare + spare - reclaimed() },
		Lend: n.cache.Lend, Excess: excess, Policy: cfg.viewPolicy,
		Hurry: cfg.Hurry, Now: cfg.Now,
	}, logger)
	n.scanner.Lost = n.views.DropSummary
	n.leaf = leaf.New(leaf.Config{
		Layout: n.layout, Log: cfg.Log, Shards: n.shards, Cache: n.cache,
		Scanner: n.views, Assigned: n.peers.Assigned, Hurry: cfg.Hurry,
	}, logger)
	n.SetMembers(cfg.Members)
	_, cordon, _ := n.duty.read()
	n.peers.SetCordon(cordon)
	if !cfg.Duty.Starting {
		n.open()
	}
	n.metrics = newMetrics(n, registry)
	cfg.Server.Handle(methodRead, n.handleRead)
	cfg.Server.Handle(methodStaged, n.handleStaged)
	cfg.Server.Handle(methodHelp, n.handleHelp)
	cfg.Server.Handle(methodHidden, n.handleHidden)
	cfg.Server.Handle(remotesearch.Method, n.handleSearch)
	cfg.Server.Handle(remotesearch.FilteredMethod, n.handleFiltered)
	cfg.Server.Handle(methodNumber, n.handleNumber)
	cfg.Server.Handle(methodShadow, n.handleShadow)
	cfg.Server.Handle(methodDryRun, n.handleDryRun)
	cfg.Server.Handle(methodRelease, n.handleRelease)
	cfg.Server.Handle(methodRenew, n.handleRenew)
	cfg.Server.Handle(methodLate, n.handleLate)
	cfg.Server.Handle(methodPermit, n.handlePermit)
	cfg.Server.Handle(methodActivity, n.handleActivity)
	cfg.Server.Handle(methodPing, n.handlePing)
	cfg.Server.Handle(methodRelieve, n.handleRelieve)
	cfg.Server.Handle(methodWarm, n.handleWarm)
	cfg.Server.Handle(methodRepeating, n.handleRepeating)
	cfg.Server.Handle(methodAnswered, n.handleAnswered)
	return n, nil
}

// Run does the node's upkeep until ctx ends, and then releases what it holds.
func (n *Node) Run(ctx context.Context) error {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { n.keepActivity(ctx) })
	keeping.Go(func() { n.keepRepeating(ctx) })
	keeping.Go(func() { n.keepHolds(ctx) })
	keeping.Go(func() { n.foreseeRefused(ctx) })
	keeping.Go(func() { n.keepCordon(ctx) })
	var maintaining sync.WaitGroup
	maintaining.Go(func() { n.views.Run(ctx) })
	n.leaf.Run(ctx)
	maintaining.Wait()
	n.stopped.Store(true)
	n.scanner.Close()
	n.shards.Close()
	n.cache.Close()
	return nil
}

// Ready returns nil if the node should be sent queries, or else why not.
func (n *Node) Ready() error {
	if n.stopped.Load() {
		return errors.New("the query node has stopped")
	}
	if n.Warming() {
		return ErrWarming
	}
	return nil
}

// SetMembers replaces the nodes that shards are assigned to. Those that are draining
// belong among them, and say themselves when they are done. A node that is left out still answers clients.
func (n *Node) SetMembers(members []Member) {
	n.members.Store(&members)
	n.peers.SetMembers(members)
	n.views.SetNodes(len(members))
	n.duty.change(func() { n.duty.member = slices.ContainsFunc(members, func(m Member) bool { return m.Name == n.name }) })
}

// SetOverrides names the shards that were moved between query nodes, or are being.
func (n *Node) SetOverrides(o place.Overrides) { n.peers.SetOverrides(o) }

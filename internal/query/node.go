// Package query is the query role. The node that a client asks coordinates: it
// plans the query, has each shard read by one node, and merges the replies.
// Every node is also a leaf for the others.
//
//	fanout  one whole reply per shard, despite failures
//	leaf    fresh snapshots of shards, and the messages between nodes
//	ahead   the work of repeating queries, done before they are asked
//	scan    snapshots to a partial result: deletes, read-ahead, cached results
//	shelf   a repeating query's kept results, and which of them a snapshot can use
//	cache   blocks and what is derived from them
//	sched   processors and admission, fairly between tenants
//	budget  the working memory of queries
//	memo    a bounded map for what is cheap to lose
//	guard   a panic as one query's error
//
// docs/queries.md is the operator's view.
package query

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/ahead"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/memo"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	defaultMemoryBytes       = 2 << 30
	defaultCacheDiskBytes    = 4 << 30
	defaultConcurrentQueries = 64

	// Percentages of the memory budget. The rest is for catalogs, buffers, and
	// the room that the garbage collector needs.
	cacheShare      = 48 // of which queries may take back lentShare
	keptShare       = 30 // the part of that for repeating queries' results
	lentShare       = 15
	dictionaryShare = 9
	borrowedShare   = 9 // what dictionaries may take from the cache besides
	workingShare    = 35
	statementShare  = 4
	unsentShare     = 4 // for each tenant

	// maxQueries bounds the queries that clients have under way on one node, and
	// maxQueueWait how long one waits for others of its tenant to finish.
	maxQueries   = 2048
	maxQueueWait = 2 * time.Second

	// maxMemoryWait is how long in all a query queues for memory on one node.
	maxMemoryWait = 15 * time.Second

	// Above standbyLoad a node does not stand by for others: waits are short only
	// while bursts find idle processors. Above hedgingLoad it does not race slow
	// nodes, since the second try would be cold and would slow all else.
	standbyLoad = 0.65
	hedgingLoad = 0.8

	maxGuesses = 1 << 16
)

// Member is a query node: its Name, Host and advertised rpc Addr.
type Member = place.Node

// Config describes a query node.
type Config struct {
	// Name is this node's, as in Members.
	Name string
	// Members are the query nodes to start from. See SetMembers.
	Members []Member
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
	// CacheDiskBytes is 4 GiB by default.
	CacheDiskBytes int64
	// Processors is how many goroutines scan at once, GOMAXPROCS by default.
	Processors int
	// Load tells how busy the node's processors are, from 0 to 1, counting other
	// processes too. Work that can be spared is left out when it is high. Nil means 0.
	Load func() float64

	// Hurry shortens upkeep and lowers thresholds, so that small tests reach all paths.
	Hurry bool
	// Now is the wall clock behind now(), time.Now by default.
	Now func() time.Time
}

// Node answers queries. It is safe for concurrent use, and every error from its
// methods is a *fault.Error.
type Node struct {
	name    string
	layout  shard.Layout
	now     func() time.Time
	logger  *slog.Logger
	metrics *metrics
	stopped atomic.Bool

	pool     *rpc.Pool
	peers    *fanout.Peers
	datasets *dataset.Client
	shards   *replay.Reader
	cache    *cache.Cache
	scanner  *scan.Scanner
	ahead    *ahead.Runner
	leaf     *leaf.Leaf

	gate   *sched.Gate
	cpu    *sched.Scheduler
	memory *budget.Pool
	outbox *budget.Outbox
	// queryMemory is a query's limit unless its tenant has another.
	queryMemory int64
	// These are for messages to standbys, lessons, and scans passed to heirs.
	telling, learning, shadowing detached

	statements *memo.Map[statementKey, *sql.Statement]
	// These are guesses, which save time and decide nothing.
	spans      *memo.Map[shard.DatasetID, uint32]
	waits      *memo.Map[queryKind, time.Duration]
	reputes    *memo.Map[queryKind, sched.Repute]
	unabridged *memo.Map[queryKind, time.Time]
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
	memoryBytes := cmp.Or(cfg.MemoryBytes, defaultMemoryBytes)
	n := &Node{
		name: cfg.Name, layout: shard.Layout{Shards: uint32(cfg.Shards)}, now: cfg.Now, logger: logger, pool: cfg.Peers,
		telling:    newDetached(maxTellings, tellTimeout),
		learning:   newDetached(maxLessons, lessonTimeout),
		shadowing:  newDetached(maxShadows, shadowTimeout),
		gate:       sched.NewGate(maxQueries, maxQueueWait),
		cpu:        sched.New(cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0)), time.Now),
		memory:     budget.NewPool(memoryBytes / 100 * workingShare),
		outbox:     budget.NewOutbox(memoryBytes / 100 * unsentShare),
		statements: memo.New[statementKey, *sql.Statement](int(memoryBytes / 100 * statementShare)),
		spans:      memo.New[shard.DatasetID, uint32](maxGuesses),
		waits:      memo.New[queryKind, time.Duration](maxGuesses),
		reputes:    memo.New[queryKind, sched.Repute](maxGuesses),
		unabridged: memo.New[queryKind, time.Time](maxGuesses),
	}
	n.queryMemory = n.memory.Largest() * 2 / 3
	n.peers = fanout.NewPeers(cfg.Name, n.ping)
	n.peers.SetMembers(cfg.Members)
	n.peers.Busy = func() bool { return cfg.Load() > hedgingLoad }
	n.datasets = dataset.New(dataset.Config{Log: cfg.Log, Blobs: cfg.Blobs, Layout: n.layout, Now: cfg.Now})
	n.cache = cache.New(cache.Config{
		MemoryBytes: memoryBytes / 100 * cacheShare, Dir: cfg.CacheDir, DiskBytes: cmp.Or(cfg.CacheDiskBytes, defaultCacheDiskBytes),
		Reclaimed: func() int64 {
			return max(n.memory.Used()-memoryBytes/100*(workingShare-lentShare), 0) +
				max(n.scanner.DictionaryBytes()-memoryBytes/100*dictionaryShare, 0)
		},
	}, logger)
	n.scanner = scan.New(n.cache, cfg.Blobs, n.cpu.Slots(), memoryBytes/100*(dictionaryShare+borrowedShare), cfg.Hurry, logger)
	n.shards = replay.New(replay.Config{
		Log: cfg.Log, Blobs: cfg.Blobs, Layout: n.layout, Name: cfg.Name, Hurry: cfg.Hurry, Logger: logger, Metrics: registry,
		Applied: func(s order.Shard, c *shard.Catalog, r shard.Record) {
			n.scanner.Applied(r)
			n.scanner.NoteHeir(s, c, r)
		},
	})
	n.ahead = ahead.New(ahead.Config{
		Scanner: n.scanner, Peek: n.peek, Owns: n.peers.Owns, Busy: func() bool { return cfg.Load() > standbyLoad },
		CPU: n.cpu, Memory: n.memory, WorkBytes: n.queryMemory / 2, Cache: n.cache, KeepBytes: memoryBytes / 100 * keptShare,
	}, logger)
	n.leaf = leaf.New(leaf.Config{
		Layout: n.layout, Log: cfg.Log, Shards: n.shards, Cache: n.cache,
		Scanner: n.ahead, Assigned: n.peers.Assigned, Hurry: cfg.Hurry,
	}, logger)
	n.metrics = newMetrics(n, registry)
	cfg.Server.Handle(methodRead, n.handleRead)
	cfg.Server.Handle(methodNumber, n.handleNumber)
	cfg.Server.Handle(methodShadow, n.handleShadow)
	cfg.Server.Handle(methodPing, n.handlePing)
	return n, nil
}

func (n *Node) peek(id shard.DatasetID, s order.Shard) (v scan.View, followed bool) {
	followed = n.shards.Peek(s, func(c *shard.Catalog) { v = scan.View{Shard: s, Position: c.Position, Dataset: c.Dataset(id)} })
	return v, followed
}

// Run does the node's upkeep until ctx ends, and then releases what it holds.
func (n *Node) Run(ctx context.Context) error {
	var rehearsals sync.WaitGroup
	rehearsals.Go(func() { n.ahead.Run(ctx) })
	n.leaf.Run(ctx)
	rehearsals.Wait()
	n.stopped.Store(true)
	n.scanner.Close()
	n.shards.Close()
	n.cache.Close()
	return nil
}

// Ready returns nil if the node should be sent queries, or else why not. A node
// loads nothing before it is asked, so it is ready from the start.
func (n *Node) Ready() error {
	if n.stopped.Load() {
		return errors.New("the query node has stopped")
	}
	return nil
}

// SetMembers replaces the nodes that shards are assigned to. Leave out those
// that are draining. A node that is left out still answers.
func (n *Node) SetMembers(members []Member) { n.peers.SetMembers(members) }

// SetOverrides names the shards that were moved between query nodes, or are being.
func (n *Node) SetOverrides(o place.Overrides) { n.peers.SetOverrides(o) }

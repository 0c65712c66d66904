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
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Config describes an ingest node.
type Config struct {
	Name string
	// Members are the ingest nodes, until SetMembers. Through Server and Peers they
	// pass batches to each other. Without those, a node saves all that it gets.
	Members []place.Node
	Server  *rpc.Server
	Peers   *rpc.Pool

	Log   log.Log
	Blobs blob.Store
	// Shards is the cluster's number of shards.
	Shards int
	// KeyWindow is an hour by default.
	KeyWindow time.Duration

	// MemoryBytes is the process's budget, 1 GiB by default. Batches may take
	// half; the rest is the garbage collector's room. A batch that needs more than
	// that is served only while the node is nearly idle.
	MemoryBytes int64
	// Processors is how many batches are parsed at once, GOMAXPROCS by default.
	Processors int
	// MaxBatches is about how many may be in progress, 5,000 by default. Keep it well
	// below the server's connections, or none is left on which to refuse the rest.
	MaxBatches int
	// JoinWait is the longest that a batch waits for others to share its block,
	// 150 ms by default. If it is negative, each batch is a block.
	JoinWait time.Duration
	// SaveTimeout is how long the blob service and the log may take over a small
	// block before its senders are told to try again, 15 s by default.
	SaveTimeout time.Duration

	// Now is the wall clock behind times of arrival, time.Now by default.
	Now func() time.Time
}

// Tenant is who a call is for.
type Tenant struct {
	ID shard.TenantID
	// EventsPerSecond limits what this node accepts. Zero is no limit.
	EventsPerSecond int64
}

// Encoding is how a body is compressed.
type Encoding uint8

// The encodings.
const (
	Identity Encoding = iota
	Gzip
	Zstd
)

// Request is one batch.
type Request struct {
	Dataset string
	// Key is the idempotency key, or empty.
	Key      string
	Format   event.Format
	Encoding Encoding
	Body     io.Reader
	// Length is the body's, if it is known and so above zero.
	Length int64
	// Interrupt, if set, makes reads of Body fail, also one that is blocked. It
	// must not block. It is how the node takes memory back from a slow sender,
	// and is never called once the node has finished with Body.
	Interrupt func()
}

// Receipt says where a batch was saved.
type Receipt struct {
	Events    int            `json:"events"`
	Shard     order.Shard    `json:"shard"`
	Position  order.Position `json:"position"`
	Duplicate bool           `json:"duplicate"`
}

// Node is safe for concurrent use.
type Node struct {
	cfg       Config
	logger    *slog.Logger
	datasets  *dataset.Client
	memory    *memory
	turns     *turns
	rates     rates
	overload  *overload
	backlog   backlog
	joiner    *joiner
	metrics   *metrics
	gatherers atomic.Pointer[place.Table]
}

// New returns a node that serves at once. A nil Registerer is allowed.
func New(cfg Config, logger *slog.Logger, reg prometheus.Registerer) *Node {
	cfg.KeyWindow = cmp.Or(cfg.KeyWindow, time.Hour)
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, 1<<30)
	cfg.Processors = cmp.Or(cfg.Processors, runtime.GOMAXPROCS(0))
	cfg.MaxBatches = cmp.Or(cfg.MaxBatches, 5000)
	cfg.JoinWait = cmp.Or(cfg.JoinWait, 150*time.Millisecond)
	cfg.SaveTimeout = cmp.Or(cfg.SaveTimeout, 15*time.Second)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	n := &Node{
		cfg: cfg, logger: logger,
		datasets: dataset.New(dataset.Config{
			Log: cfg.Log, Blobs: cfg.Blobs, Layout: shard.Layout{Shards: uint32(cfg.Shards)},
			KeyWindow: cfg.KeyWindow, Now: cfg.Now,
		}),
		memory:   newMemory(int(cfg.MemoryBytes/2), cfg.Processors),
		overload: newOverload(cfg.Processors, cfg.MaxBatches),
		turns:    newTurns(cfg.Processors),
	}
	n.joiner = newJoiner(cfg.JoinWait, n.saveGroup)
	n.metrics = newMetrics(reg, n.memory)
	n.SetMembers(cfg.Members)
	if cfg.Server != nil {
		cfg.Server.HandleBorrowing(methodForward, n.handleForward)
	}
	return n
}

// Run forgets idle tenants and datasets, cuts off stalled senders and keeps pace
// with compaction, until ctx ends. Calls in progress are left to finish.
func (n *Node) Run(ctx context.Context) error {
	const period = time.Second
	tick := time.NewTicker(period)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case now := <-tick.C:
			n.memory.sweep(now)
			n.rates.sweep(now)
			n.joiner.sweep(now)
			limited, cancel := context.WithTimeout(ctx, period)
			n.backlog.sample(limited, n.cfg.Log)
			cancel()
			share := n.backlog.share(n.overload.sweep(now))
			n.turns.setShare(share)
			n.metrics.share.Set(share)
		}
	}
}

// Ready is always nil: a node has nothing to load, and each call finds out for
// itself whether its shard can be reached.
func (n *Node) Ready() error { return nil }

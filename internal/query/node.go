// Package query is the query role.
package query

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/query/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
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

	Hurry bool
	// Now is the wall clock behind now(), time.Now by default.
	Now func() time.Time
}

// Node answers queries. It is safe for concurrent use, and every error from its
// methods is a *fault.Error.
type Node struct{}

// New registers the node's handlers with cfg.Server. The caller must Run it.
func New(cfg Config, logger *slog.Logger, metrics prometheus.Registerer) (*Node, error) {
	return &Node{}, nil
}

// Run does the node's upkeep until ctx ends, and then releases what it holds.
func (n *Node) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Ready returns nil if the node should be sent queries, or else why not.
func (n *Node) Ready() error { return nil }

// SetMembers replaces the nodes that shards are assigned to. Leave out those
// that are draining. A node that is left out still answers.
func (n *Node) SetMembers(members []Member) {}

// Query runs a query, and gives it up when ctx ends.
func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (*Answer, error) {
	return nil, fault.New(fault.Unavailable, "queries are not built yet")
}

// Describe reports on a dataset, as freshly as a query would.
func (n *Node) Describe(ctx context.Context, tenant Tenant, dataset string) (*Description, error) {
	return nil, fault.New(fault.Unavailable, "queries are not built yet")
}

// Datasets returns the names of the tenant's datasets, sorted.
func (n *Node) Datasets(ctx context.Context, tenant Tenant) ([]string, error) {
	return nil, fault.New(fault.Unavailable, "queries are not built yet")
}

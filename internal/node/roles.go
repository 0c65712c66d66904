package node

import (
	"context"
	"net"
	"path/filepath"
	"time"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/api/otlp"
	"github.com/lanternwatch/shardlog/internal/api/pgwire"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/compactor"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/retention"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

var roles = map[cluster.Role]func(*node) error{
	cluster.Log:       (*node).beLog,
	cluster.Blob:      (*node).beBlob,
	cluster.Ingest:    (*node).beIngest,
	cluster.Query:     (*node).beQuery,
	cluster.Compactor: (*node).beCompactor,
	cluster.Retention: (*node).beRetention,
}

type part interface {
	Run(context.Context) error
	Ready() error
}

func (n *node) add(p part) {
	n.tasks = append(n.tasks, p.Run)
	n.checks = append(n.checks, p.Ready)
}

// servePeers is for roles whose nodes call each other.
func (n *node) servePeers() (*rpc.Server, *rpc.Pool, error) {
	listener, err := n.listenRPC()
	if err != nil {
		return nil, nil, err
	}
	server, pool := rpc.NewServer(n.rpc(), n.logger), rpc.NewPool(n.rpc())
	n.tasks = append(n.tasks, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	n.closers = append(n.closers, pool.Close)
	return server, pool, nil
}

func (n *node) beIngest() error {
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	n.spareCollections()
	cfg := ingest.Config{
		Name: n.self.Name, Members: ingestMembers.founders(n.file),
		Log: n.log, Blobs: blobs, Shards: n.file.Shards, KeyWindow: time.Duration(n.file.KeyWindow),
		MemoryBytes: n.memory, MaxBatches: api.ConnectionLimit(n.memory) / 2, Processors: coresForWork(), Now: n.now,
	}
	if n.self.RPC != "" {
		if cfg.Server, cfg.Peers, err = n.servePeers(); err != nil {
			return err
		}
	}
	role := ingest.New(cfg, n.logger, n.metrics)
	n.add(role)
	ingestMembers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Ingest, role.SetOverrides)
	role.SetCompactors(compactorNames.founders(n.file))
	compactorNames.watch(n, role.SetCompactors)
	n.checks = append(n.checks, n.view.Ready) // without it no token can be checked
	n.api.Writes, n.api.OTLP = role, otlp.NewReceiver(role, n.memory/4)
	return nil
}

func (n *node) beQuery() error {
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	server, peers, err := n.servePeers()
	if err != nil {
		return err
	}
	cacheDir, err := disk.OpenDir(filepath.Join(n.self.Dir, "cache"))
	if err != nil {
		n.logger.Warn("going on without a disk cache", "error", err)
	}
	n.collectOften()
	takeShortTurns()
	role, err := query.New(query.Config{
		Name: n.self.Name, Members: queryMembers.founders(n.file), Shards: n.file.Shards,
		Log: n.log, Blobs: blobs, Server: server, Peers: peers,
		Processors: coresForQueries(), MemoryBytes: n.memory, CacheDir: cacheDir, Load: new(loadMeter).Load, Hurry: n.file.Hurry, Now: n.now,
	}, n.logger, n.metrics)
	if err != nil {
		return err
	}
	n.add(role)
	n.checks = append(n.checks, n.view.Ready)
	queryMembers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Query, role.SetOverrides)
	n.reportBusy()
	n.api.Reads = role
	return n.servePostgres(role)
}

func (n *node) servePostgres(reads pgwire.Reads) error {
	if n.self.Postgres == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.self.Postgres)
	if err != nil {
		return err
	}
	server := pgwire.New(pgwire.Config{
		TLS:   n.tls.Public(),
		Reads: reads, Authorize: api.AuthorizeReader(n.view)}, n.logger, n.metrics)
	n.tasks = append(n.tasks, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return nil
}

func (n *node) beCompactor() error {
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	n.spareCollections()
	role := compactor.New(compactor.Config{
		Processors: coresForWork(), Yield: yieldThread,
		Name: n.self.Name, Members: compactorMembers.founders(n.file), Log: n.log, Blobs: blobs, Layout: n.layout(),
		MemoryBytes: n.memory / 2, // the other half is for shard state, and for garbage
		Hurry:       n.file.Hurry, Now: n.now,
	}, n.logger, n.metrics)
	n.add(role)
	compactorMembers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Compactor, role.SetOverrides)
	return nil
}

func (n *node) beRetention() error {
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	role := retention.New(retention.Config{
		Name: n.self.Name, Members: retentionMembers.founders(n.file), Log: n.log, Blobs: blobs, Layout: n.layout(),
		Dropped: n.view.Dropped, PartitionRate: n.file.PartitionRate, Hurry: n.file.Hurry, Now: n.now,
	}, n.logger, n.metrics)
	n.add(role)
	retentionMembers.watch(n, role.SetMembers)
	n.watchers.Drops = append(n.watchers.Drops, role.TenantsChanged)
	n.balance(role)
	return nil
}

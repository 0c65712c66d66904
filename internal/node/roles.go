package node

import (
	"cmp"
	"context"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/api"
	"github.com/lanternwatch/shardlog/internal/base/elastic"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/compactor"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/export"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/gateway/pgwire"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/replay/remotesearch"
	"github.com/lanternwatch/shardlog/internal/retention"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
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
	n.preferHugePages(smallHeapBytes)
	batchBytes := n.largestBatchBytes()
	n.ceiling = n.newCeiling()
	withinBudget := n.limitsWithinBudget(n.memory)
	limits := func(tenant shard.TenantID) quota.Limits { return withinBudget(n.view.Limits(tenant)) }
	cfg := ingest.Config{
		Name: n.self.Name, Members: ingestMembers.founders(n.file), Cordoned: n.gathersNothing(), ClusterVersion: n.view.ClusterVersion, Loaded: n.view.Ready,
		Log: n.log, Blobs: blobs, Shards: n.file.Shards, Limits: limits, KeyWindow: time.Duration(n.file.KeyWindow),
		MemoryBytes: n.memory, MaxBatchBytes: batchBytes, Ceiling: n.ceiling,
		MaxBatches: httpserver.IngestConnections(n.memory) * 2 / 3, Processors: coresForWork(), Now: n.clock.Estimate, Clock: n.clock,
	}
	if n.file.Hurry {
		cfg.Search = dataset.HurriedSearch
	}
	if n.self.RPC != "" {
		cfg.Server, cfg.Peers, err = n.servePeers()
		if err != nil {
			return err
		}
		patient := n.rpc()
		patient.DeadAfter = ingest.GathererTimeout
		cfg.PatientPeers = rpc.NewPool(patient)
		n.closers = append(n.closers, cfg.PatientPeers.Close)
	}
	n.tasks = append(n.tasks, elastic.Run, n.gauge.Run)
	queryNodes := rpc.NewPool(n.rpc())
	n.closers = append(n.closers, queryNodes.Close)
	lateness := query.NewLatenessPoller(queryNodes, n.self.Host, queryMembers.founders(n.file))
	queryMembers.watch(n, lateness.SetMembers)
	cfg.RulesLate = lateness.RulesLate
	dryRuns := query.NewDryRunner(queryNodes, queryMembers.founders(n.file))
	queryMembers.watch(n, dryRuns.SetMembers)
	cfg.CountEvents = func(ctx context.Context, id shard.DatasetID) (int64, error) {
		matches, err := dryRuns.DryRun(ctx, query.DryRun{Tenant: query.Tenant{ID: id.Tenant, Limits: n.view.Limits(id.Tenant)}, Dataset: id.Name, Where: "true"})
		return matches.Matched, err
	}
	role := ingest.New(cfg, n.logger, n.metrics)
	n.add(role)
	n.handovers = append(n.handovers, role.Leave)
	n.watchFitness(func(context.Context, bool) { n.setLogImpaired(n.impaired.Load()) })
	ingestMembers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Ingest, role.SetOverrides)
	role.SetCompactors(compactorNames.founders(n.file))
	compactorNames.watch(n, role.SetCompactors)
	n.checks = append(n.checks, n.view.Ready, n.clock.Ready) // without them no token can be checked, and no request dated
	n.watchContact(func(bool) {})
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		control.NewAdmin(n.view, n.file.Replicas).SendHeartbeats(ctx)
		return nil
	})
	n.api.DryRuns, n.api.Shedder = dryRuns, role
	n.api.Shards = dataset.New(writer.New(writer.Config{Log: n.anyHistory, Blobs: blobs, Layout: n.layout(), Now: n.clock.Estimate, Clock: n.clock}))
	n.api.Reconciler = &rollback.Cluster{Log: n.anyHistory, Blobs: blobs, Layout: n.layout(), KeyWindow: cfg.KeyWindow, Clock: n.clock}
	repairs := operator.Config{Cluster: n.file, View: n.view, Nodes: n.api.Nodes, Witness: n.api.Witness, Reconciler: n.api.Reconciler}
	n.tasks = append(n.tasks, operator.New(repairs, control.NewAdmin(n.view, n.file.Replicas)).ReadmitTenants)
	n.api.Alerts = n.alertStore(queryNodes)
	n.watchQueryNodes(role, cfg.Server, queryNodes)
	n.api.Alerts.Charge = func(t control.Tenant) error {
		return role.TakeDefinitionChange(context.Background(), ingest.Tenant{ID: t.ID}, n.layout().Directory(t.ID))
	}
	n.api.Writes, n.api.Intake = role, intake.New(role, n.memory/4, cfg.Ceiling, n.metrics)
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
	} else {
		cacheDir = n.diskWatch.Wrap(cacheDir)
	}
	n.dependOn(hungDisk(n.diskWatch.OldestRead, cacheHungAfter)) // No query waits for a write.
	n.collectOften(heapGoal{})
	n.preferHugePages(n.memory)
	n.tasks = append(n.tasks, n.gauge.Run)
	takeShortTimeSlices()
	role, err := query.New(query.Config{
		Name: n.self.Name, Host: n.self.Host, Members: queryServers.founders(n.file), Duty: query.Duty{Starting: true}, Shards: n.file.Shards,
		Log: n.log, Blobs: blobs, Server: server, Peers: peers, SharesMachine: !n.spansMachines(),
		Processors: coresForQueries(), MemoryBytes: n.memory - restingBytes/2, Dir: n.dir, CacheDir: cacheDir,
		HasLostDrop: n.view.HasLostDrop,
		Load:        new(loadMeter).Load, CoreWait: n.gauge.CoreWait, HeapExcess: n.gauge.HeapExcess, Hurry: n.file.Hurry, Now: n.clock.Estimate, Clock: n.clock,
	}, n.logger, n.metrics)
	if err != nil {
		return err
	}
	n.checks = append(n.checks, n.view.Ready, n.clock.Ready)
	n.add(role)
	n.watchContact(func(away bool) { role.ChangeDuty(func(d *query.Duty) { d.CutOff = away }) })
	queryServers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Query, role.SetOverrides)
	n.assignDuty(role)
	n.reportBusy()
	n.api.Reads = role
	n.api.Exports = &export.Exporter{
		Log: n.log, Blobs: blobs, Layout: n.layout(), Queries: role, MemoryBytes: n.memory, Hurry: n.file.Hurry, Logger: n.logger,
		HasLostDrop: n.view.HasLostDrop,
	}
	n.evaluateAlerts(role, server, peers)
	return n.servePostgres(role)
}

// assignDuty tells a query node when to serve its shards.
func (n *node) assignDuty(role *query.Node) {
	n.warming, n.handovers = role.Warming, append(n.handovers, role.Leave)
	n.watchFitness(func(_ context.Context, unfit bool) {
		yielding := unfit && n.robbed.Load() && !n.impaired.Load()
		role.ChangeDuty(func(d *query.Duty) { d.Slow, d.Yielding = unfit && !yielding, yielding })
	})
	var version atomic.Uint64
	n.watchers.Lists = append(n.watchers.Lists, func(list control.MemberList) {
		table, _ := n.view.Placement().Table(cluster.Query)
		role.SetOverrides(table.Overrides()) // before it works out which shards to warm for
		draining := slices.ContainsFunc(list.Members, func(m control.Member) bool { return m.Name == n.self.Name && m.Status == control.Draining })
		role.ChangeDuty(func(d *query.Duty) { d.Starting, d.Draining = false, draining })
		version.Store(uint64(list.Version))
	})
	n.api.Detail = func() any {
		detail := map[string]any{"members_version": version.Load()}
		if (role.HandingOver() || role.Warming()) && !n.yielding() {
			detail["unsafe"] = "its shards' views are being built on the node that is to serve them"
		}
		return detail
	}
}

// cordonWorker has a worker give its shards up while it is slow or impaired, and when it stops.
func (n *node) cordonWorker(set func(ctx context.Context, cordoned bool)) {
	const timeout = 2 * time.Second
	limited := func(ctx context.Context, cordoned bool) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		set(ctx, cordoned)
	}
	n.handovers = append(n.handovers, func(ctx context.Context) { limited(ctx, true) })
	n.watchFitness(limited)
}

func (n *node) servePostgres(reads *query.Node) error {
	if n.self.Postgres == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.self.Postgres)
	if err != nil {
		return err
	}
	server := pgwire.New(pgwire.Config{
		TLS:       n.tls.Public(),
		HeldBytes: int(n.memory / 16),
		Reads:     reads, Plan: reads.Plan, Authorize: api.AuthorizeReader(n.view), Unverified: reads.CountUnverified}, n.logger, n.metrics)
	n.handovers = append(n.handovers, server.Drain)
	n.tasks = append(n.tasks, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return nil
}

// searchHelpTimeout is how long a compactor waits for a query node's part of a search.
const searchHelpTimeout, hurriedSearchHelpTimeout = 5 * time.Second, 250 * time.Millisecond

func (n *node) beCompactor() error {
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	n.collectOften(heapGoal{inWaves: true})
	n.tasks = append(n.tasks, n.gauge.Run)
	peers, timeout := rpc.NewPool(n.rpc()), searchHelpTimeout
	n.closers = append(n.closers, peers.Close)
	if n.file.Hurry {
		timeout = hurriedSearchHelpTimeout
	}
	helpers := remotesearch.NewClient(peers, blobs, timeout)
	helpers.SetMembers(queryMembers.founders(n.file))
	queryMembers.watch(n, helpers.SetMembers)
	role := compactor.New(compactor.Config{
		Helpers:    helpers,
		Processors: coresForWork(), Yield: yieldThread,
		Name: n.self.Name, Members: compactorMembers.founders(n.file), Log: n.log, Blobs: blobs, Layout: n.layout(),
		MemoryBytes: n.memory / 2, // the other half is for shard state, and for garbage
		Hurry:       n.file.Hurry, Now: n.clock.Estimate, Clock: n.clock,
		ClusterVersion: n.view.ClusterVersion,
	}, n.logger, n.metrics)
	n.add(role)
	n.problems = append(n.problems, role.Problem)
	n.cordonWorker(role.SetCordoned)
	compactorMembers.watch(n, role.SetMembers)
	n.watchOverrides(cluster.Compactor, role.SetOverrides)
	return nil
}

func (n *node) beRetention() error {
	n.spareCollections()
	blobs, err := n.connectBlobs()
	if err != nil {
		return err
	}
	role := retention.New(retention.Config{
		Name: n.self.Name, Members: retentionMembers.founders(n.file), Log: n.log, Blobs: blobs, Layout: n.layout(),
		BlobNodes: len(blobMembers.listed(n.file)), MemoryBytes: n.memory, Dropped: n.view.Dropped, ClusterVersion: n.view.ClusterVersion,
		HasLostDrop: n.view.HasLostDrop, FinishDrops: control.NewAdmin(n.view, n.file.Replicas).GiveUpTenants,
		PartitionRate: n.file.PartitionRate, Hurry: n.file.Hurry, Now: n.clock.Estimate, Clock: n.clock,
	}, n.logger, n.metrics)
	n.add(role)
	n.problems = append(n.problems, role.Problem)
	n.api.Warning = func() string { return cmp.Or(role.Warning(), n.timeWarning(), n.fenceWarning()) }
	n.cordonWorker(role.SetCordoned)
	retentionMembers.watch(n, role.SetMembers)
	n.watchers.Drops = append(n.watchers.Drops, role.TenantsChanged)
	n.balance(role)
	return nil
}

package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/elastic"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobhealth"
	"github.com/lanternwatch/shardlog/internal/blob/blobs3"
	"github.com/lanternwatch/shardlog/internal/blob/blobserver"
	"github.com/lanternwatch/shardlog/internal/blob/fence"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/highwater"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// followRest is how far behind a log a node may stay while nothing there waits for it.
const followRest, hurriedFollowRest = time.Second, 250 * time.Millisecond

// keepPositionsEvery is how far a node's record of the logs' positions may be behind after a power cut.
const keepPositionsEvery = 2 * time.Second

// Format prepares a founding storage node's empty folder, once in a cluster's
// life. Starting a node never does, so a wiped disk can't pass for a new one.
func Format(file *cluster.File, n cluster.Node) error {
	if !n.Role.Stores() || n.Joins {
		return nil
	}
	dir, err := EmptyDir(n)
	if err != nil {
		return err
	}
	if n.Role == cluster.Log {
		return logserver.Format(dir, logCluster(file), n.Name)
	}
	return blobserver.Format(dir, file.ID, n.Name)
}

// EmptyDir opens a node's folder, which must be empty or missing.
func EmptyDir(n cluster.Node) (disk.Dir, error) {
	dir, err := disk.OpenDir(n.Dir)
	if err != nil {
		return nil, err
	}
	names, err := dir.List()
	if err == nil && len(names) > 0 {
		err = fmt.Errorf("%s is not empty, so it was not formatted", n.Dir)
	}
	return dir, err
}

func (n *node) rpc() rpc.Config {
	return rpc.Config{
		Cluster: n.file.ID, Secret: n.file.Secret, TLS: n.tls.Peer(), Dial: n.dial, CoreWait: n.gauge.CoreWait,
		Name: n.self.Name, Settings: n.file.FixedSettings(), Versions: n.versions, Mismatch: n.otherBuilds.noteMismatch,
	}
}

func (n *node) listenRPC() (net.Listener, error) {
	return net.Listen("tcp", cmp.Or(n.self.RPCListen, n.self.RPC))
}

func (n *node) layout() shard.Layout { return shard.Layout{Shards: uint32(n.file.Shards)} }

func logCluster(file *cluster.File) log.Cluster {
	return log.Cluster{ID: file.ID, Shards: file.Shards, Replicas: file.Replicas, Founders: logMembers.founders(file)}
}

// connectLog is for every role, since all of them follow the control log.
func (n *node) connectLog() {
	cfg := logclient.Config{Cluster: logCluster(n.file), RPC: n.rpc(), Rest: followRest, Crowd: len(n.file.Nodes)}
	cfg.ControlApart = !n.self.Role.Stores() // They check tokens, or follow thousands of shards. A late answer has them borrow the whole state.
	if n.file.Hurry {
		cfg.Rest = hurriedFollowRest
	}
	client := logclient.New(cfg, n.logger, n.metrics)
	n.closers, n.setLogImpaired = append(n.closers, func() { client.Close() }), client.SetImpaired
	// The founders may all be gone by now, so look for the control log on later nodes too.
	client.SetMembers(logMembers.listed(n.file))
	logMembers.watch(n, client.SetMembers)
	n.watchers.Version = append(n.watchers.Version, func(active version.Cluster) {
		if active >= version.V4 {
			client.UseWitnesses()
		}
	})
	n.clock = clock.New(n.now, client.Time)
	if !n.self.Role.Stores() {
		n.tasks = append(n.tasks, n.clock.Run)
	}
	var logs log.Log = client
	// A storage node acknowledges nothing to users, and its folder holds only its own data.
	// A command such as backup has no folder.
	if n.dir != nil && !n.self.Role.Stores() {
		guarded := highwater.Open(client, n.dir, cfg.Cluster, n.logger)
		n.tasks = append(n.tasks, guarded.Run, func(ctx context.Context) error { return guarded.KeepPositions(ctx, keepPositionsEvery) })
		logs, n.api.Witness = guarded, guarded
	}
	n.anyHistory = logs
	n.log = log.WatchHistory(logs, n.file.Shards, func(shard logtypes.Shard) {
		n.stop(fmt.Errorf("log %d: %w", shard, errHistoryChanged))
	})
	n.view = control.NewView(logs, n.file.Founders(), n.logger)
	if !n.self.Role.Stores() {
		n.view.Clock = n.clock
	}
	n.view.FoundedAt = n.file.ClusterVersion
	n.keepVersion()
	n.view.Witness, n.view.Stretch = &n.clock.Witness, cfg.RPC.Stretch
	n.view.TakeAddressesFrom(func() []cluster.Member { return membersOf(n.rereadFile()) })
	// The control log may have moved to nodes that were added while this one was away.
	n.watchers.OutOfTouch = append(n.watchers.OutOfTouch, func() {
		client.SetMembers(slices.Concat(logMembers.pick(n.view.Members()), logMembers.listed(n.rereadFile())))
	})
}

// rereadFile returns the cluster file as it is now, for its list of nodes, or else as it was at the start.
func (n *node) rereadFile() *cluster.File {
	if file, err := n.reloader.Load(n.filePath); err == nil && file.ID == n.file.ID {
		return file
	}
	return n.file
}

func membersOf(file *cluster.File) (members []cluster.Member) {
	for _, n := range file.Nodes {
		if !n.Retired {
			members = append(members, n.Member)
		}
	}
	return members
}

// lenders returns the nodes that may have the control state: those of the file, and any others that the view knows.
func (n *node) lenders() []cluster.Member {
	lenders := membersOf(n.rereadFile())
	for _, m := range n.view.Members() {
		i := slices.IndexFunc(lenders, func(l cluster.Member) bool { return l.Name == m.Name })
		if i < 0 && m.Status != control.Removed {
			lenders = append(lenders, m.Member)
		}
	}
	return lenders
}

// besideEveryBlobNode reports whether each blob node shares its host with a node of the role.
func (n *node) besideEveryBlobNode(role cluster.Role) bool {
	hosts := map[string]bool{}
	for _, other := range n.file.Nodes {
		hosts[other.Host] = hosts[other.Host] || other.Role == role
	}
	return !slices.ContainsFunc(blobMembers.listed(n.file), func(m blob.Member) bool { return !hosts[m.Host] })
}

// backgroundHedgeAfter keeps a busy worker from blaming blob nodes for its own
// delays, and so reading everything twice.
const backgroundHedgeAfter = 500 * time.Millisecond

// externalProbeEvery is how often a store that has no nodes of ours is checked.
const externalProbeEvery, hurriedExternalProbeEvery = 15 * time.Second, 2 * time.Second

// connectBlobs makes the store's health a part of the node's, and puts the store behind its fence.
func (n *node) connectBlobs() (blob.Store, error) {
	store, err := n.openBlobs()
	if err != nil {
		return nil, err
	}
	cfg := blobhealth.Config{Writes: n.self.Role != cluster.Query}
	if n.file.BlobStore != "" {
		cfg.ProbeEvery = externalProbeEvery
		if n.file.Hurry {
			cfg.ProbeEvery = hurriedExternalProbeEvery
		}
	}
	monitor := blobhealth.New(store, cfg)
	n.add(monitor)
	n.dependOn(monitor.Problem)
	if !cfg.Writes {
		return monitor, nil
	}
	claims := fence.Config{Store: store, Log: control.NewAdmin(n.view, n.file.Replicas).Owner(), Period: fence.ClaimEvery, Now: n.clock.Estimate}
	if n.file.Hurry {
		claims.Period = time.Second
	}
	guard := fence.New(claims)
	n.add(guard)
	n.fenceWarning = guard.Warning
	n.problems = append(n.problems, guard.Problem)
	return fence.Store{Monitor: monitor, Fence: guard, Collects: n.self.Role == cluster.Retention}, nil
}

func (n *node) openBlobs() (blob.Claimable, error) {
	if n.file.BlobStore != "" {
		store, err := url.Parse(n.file.BlobStore)
		if err != nil {
			return nil, err
		}
		// A cluster collects every blob that its logs do not name, so no two may share a prefix.
		return blobs3.Open(store.JoinPath(n.file.ID).String())
	}
	cfg := blobclient.Config{RPC: n.rpc(), Members: blobMembers.founders(n.file), Replicas: n.file.Replicas}
	cfg.Host, cfg.WriteNearby, cfg.LateBytes = n.self.Host, n.besideEveryBlobNode(n.self.Role), min(n.memory/8, 128<<20)
	if n.view != nil {
		cfg.IsCurrent, cfg.Zone = n.view.IsCurrent, n.zone
	}
	if n.self.Role != cluster.Query {
		cfg.HedgeAfter = backgroundHedgeAfter
	}
	if (n.self.Role == cluster.Ingest || n.self.Role == cluster.Compactor) && n.besideEveryBlobNode(cluster.Query) {
		cfg.ReadOn = n.queryHosts()
	}
	client, err := blobclient.New(cfg, n.logger, n.metrics)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, func() { client.Close() })
	blobMembers.watchVersions(n, client.SetMembers)
	return client, nil
}

func (n *node) beLog() error {
	logserver.UseFewThreads()
	n.spareCollections()
	n.preferHugePages(smallHeapBytes)
	n.tasks = append(n.tasks, elastic.Run)
	takeShortTimeSlices()
	listener, err := n.listenRPC()
	if err != nil {
		return err
	}
	ledger := shard.NewLedger(n.memory)
	server, err := logserver.New(logserver.Config{
		Name: n.self.Name, Cluster: logCluster(n.file), RPC: n.rpc(), Listener: listener, Dir: n.dir,
		MemberList: logMembers.listed(n.file), Clock: n.now, Hurry: n.file.Hurry, AskClients: n.askWitnesses,
		OneMachine: shareAnAddress(n.file, cluster.Log), FolderVersion: n.folder.recordedVersion,
		Machine: func(id logtypes.Shard) log.Machine {
			if id == logtypes.Control {
				return control.NewMachine()
			}
			return ledger.NewMachine(n.layout(), id)
		},
	}, n.logger, n.metrics)
	if err != nil {
		return err
	}
	n.add(server)
	n.handovers = append(n.handovers, server.Leave)
	n.watchSlowness(func(_ context.Context, slow bool) { server.SetCordoned(slow) })
	n.problems = append(n.problems, server.Problem)
	n.watchDisk()
	n.carryTime(stampsAttribute, server.Reached, server.NoteReached)
	n.carryTime(keptAttribute, server.Kept, server.NoteKept)
	n.witnessTime()
	n.shareLedger(ledger)
	n.api.Warning = func() string { return cmp.Or(server.Warning(), n.diskWarning()) }
	logMembers.watchVersions(n, server.SetMembers)
	n.api.LogNode, n.api.Detail = server, func() any { return server.Status() }
	return nil
}

// shareLedgerEvery is how often a log node asks the others for their room.
const shareLedgerEvery = 3 * time.Second

// shareLedger holds the shards that this log node orders to the room that the others have.
func (n *node) shareLedger(ledger *shard.Ledger) {
	n.api.Spare = ledger.Spare
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		for beat.Next(ctx, shareLedgerEvery) {
			var peers []cluster.Member
			for _, m := range n.view.Members() {
				if m.Role == cluster.Log && m.Status == control.Active && m.Name != n.self.Name {
					peers = append(peers, m.Member)
				}
			}
			var spare []int64
			for _, c := range n.api.Nodes.Conditions(ctx, peers, n.file.AdminToken) {
				if c.Spare != nil {
					spare = append(spare, *c.Spare)
				}
			}
			ledger.NotePeers(spare)
		}
		return nil
	})
}

// shareAnAddress reports whether all nodes of a role are reached at one, as those of `up` are.
func shareAnAddress(file *cluster.File, role cluster.Role) bool {
	addresses := map[string]bool{}
	for _, m := range membersOf(file) {
		if address, _, _ := net.SplitHostPort(m.RPC); m.Role == role {
			addresses[address] = true
		}
	}
	return len(addresses) == 1
}

// witnessStartsWithin is how long a log node waits for a silent witness, which after a power cut is starting too.
const witnessStartsWithin = 3 * time.Second

// askWitnesses returns how far each log has gone, according to the nodes that store nothing, and what those log nodes have of it.
func (n *node) askWitnesses(logNodes []string) (map[logtypes.Shard]logtypes.Position, []recovery.Survey) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessStartsWithin)
	defer cancel()
	var witnesses, surveyed []cluster.Member
	for _, m := range n.lenders() {
		if !m.Role.Stores() {
			witnesses = append(witnesses, m)
		} else if slices.Contains(logNodes, m.Name) {
			surveyed = append(surveyed, m)
		}
	}
	seen := n.api.Nodes.AwaitSeen(ctx, witnesses, n.file.AdminToken)
	// The surveys come second, or a log that moved on between the two would seem to be on old disks.
	// Only a log that has been seen can have gone back, and a new fleet's nodes would spend their time on each other's whole surveys.
	n.seenLogs = slices.AppendSeq(n.seenLogs, maps.Keys(seen))
	slices.Sort(n.seenLogs)
	n.seenLogs = slices.Compact(n.seenLogs)
	return seen, n.api.Nodes.SurveyOf(context.Background(), n.seenLogs, surveyed, n.file.AdminToken)
}

// These attributes of a log node's folder say when its machine booted, by the stamps, by those that are known not to trail, and by the witnessed time.
const (
	stampsAttribute    = "user.shardlog.booted"
	keptAttribute      = "user.shardlog.kept"
	witnessedAttribute = "user.shardlog.witnessed"
)

// witnessTime has a log node keep the time by which events expire: see control/time.go.
func (n *node) witnessTime() {
	period := control.WitnessEvery
	if n.file.Hurry {
		period = time.Second
	}
	n.carryTime(witnessedAttribute, n.clock.Witness.Now, n.clock.Witness.Note)
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		control.NewAdmin(n.view, n.file.Replicas).RecordTime(ctx, period, n.clock.Ask)
		return nil
	})
}

func (n *node) timeWarning() string {
	gap := n.clock.Unwitnessed()
	if gap == 0 {
		return ""
	}
	return fmt.Sprintf("events expire %v late: %s. If it is now %s, run 'shardlog recover --confirm-time'",
		gap, clock.WhyUnwitnessed, n.clock.Estimate().Format(time.RFC3339))
}

// carryTime carries a time over a restart of the process, or a sleep of the machine: see uptime_linux.go.
func (n *node) carryTime(attribute string, now func() logtypes.Time, note func(logtypes.Time)) {
	note(recallReached(n.self.Dir, attribute, n.file.ID))
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		for beat.Next(ctx, time.Second) {
			recalled, reached := recallReached(n.self.Dir, attribute, n.file.ID), now()
			if recalled > reached.Add(time.Second) {
				note(recalled)
			} else if reached > recalled.Add(time.Second) {
				noteReached(n.self.Dir, attribute, n.file.ID, reached)
			}
		}
		return nil
	})
}

func (n *node) beBlob() error {
	n.tasks = append(n.tasks, elastic.Run)
	takeShortTimeSlices()
	listener, err := n.listenRPC()
	if err != nil {
		return err
	}
	calls := n.rpc()
	calls.HeldBytes = n.memory / 3
	rpc.KeepBuffers(int(min(n.memory/8, 128<<20)))
	server, err := blobserver.New(blobserver.Config{
		Name: n.self.Name, Addr: rpc.Address(n.self.Name, n.self.RPC), Dir: n.dir, Listener: listener, RPC: calls,
		Members: blobMembers.founders(n.file), Replicas: n.file.Replicas, Hurry: n.file.Hurry,
		Coding: *cmp.Or(n.file.ErasureCoding, new(true)), Now: n.now, MemoryBytes: n.memory, OwnsProcess: true, Load: new(loadMeter).Load,
	}, n.logger, n.metrics)
	if err != nil {
		return err
	}
	n.tasks = append(n.tasks, server.Run)
	n.checks = append(n.checks, func() error {
		// On a full disk it can't fetch what it lacks. That makes it degraded, not still
		// starting, or the cluster could not come up for the drop that would make room.
		if server.Problem() != nil {
			return nil
		}
		return server.Ready()
	})
	n.problems = append(n.problems, server.Problem)
	n.watchDisk()
	n.watchers.Lists = append(n.watchers.Lists, func(list control.MemberList) { server.VoidDeletes(list.DeletesFrom) })
	blobMembers.watchVersions(n, server.SetMembers)
	n.api.Detail = func() any { return server.FreshStatus() }
	return nil
}

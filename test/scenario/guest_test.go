package scenario

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/compactor"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/test/harness"
)

var quiet = slog.New(slog.DiscardHandler)

// guest joins the cluster from the test's own process, over real sockets. A
// signal cannot stop a node between two chosen steps, and a guest's gate can.
type guest struct {
	*ledger
	log    log.Log
	blobs  blob.Store
	layout shard.Layout
	tenant shard.TenantID
}

func (l *ledger) join() *guest {
	command := l.Nodes[0].Command
	file, err := cluster.Load(command[slices.Index(command, "--cluster")+1])
	if !l.ok(err) {
		l.FailNow()
	}
	logs, blobs := log.Cluster{Shards: file.Shards, Replicas: file.Replicas}, blobclient.Config{Replicas: file.Replicas}
	blobs.RPC = rpc.Config{Cluster: file.ID, Secret: file.Secret, Settings: file.FixedSettings()}
	for _, n := range file.Nodes {
		switch n.Role {
		case cluster.Log:
			logs.Founders = append(logs.Founders, log.Member{Name: n.Name, Host: n.Host, Addr: n.RPC})
		case cluster.Blob:
			blobs.Members = append(blobs.Members, blob.Member{Name: n.Name, Host: n.Host, Addr: n.RPC})
		}
	}
	logClient := logclient.New(logclient.Config{Cluster: logs, RPC: blobs.RPC}, quiet, prometheus.NewRegistry())
	blobClient, err := blobclient.New(blobs, quiet, prometheus.NewRegistry())
	if !l.ok(err) {
		l.FailNow()
	}
	l.Cleanup(func() { logClient.Close(); blobClient.Close() })

	view := control.NewView(logClient, file.Founders(), quiet)
	l.background(func(ctx context.Context) { view.Run(ctx, control.Watchers{}) })
	harness.Eventually(l.T, "the control log", func() error { return view.Sync(l.Context()) })
	tenant, _ := view.Tenant("tenant")
	return &guest{l, logClient, blobClient, shard.Layout{Shards: uint32(file.Shards)}, tenant.ID}
}

func (l *ledger) background(run func(context.Context)) {
	var work sync.WaitGroup
	work.Go(func() { run(l.Context()) })
	l.Cleanup(work.Wait)
}

// gate holds the first record of type R just before it is appended, as a pause
// would: it ignores deadlines, and then goes ahead.
type gate[R shard.Record] struct {
	log.Log
	test     context.Context
	used     atomic.Bool
	held     chan R
	opened   chan struct{}
	verdicts chan shard.Verdict
}

func newGate[R shard.Record](g *guest) *gate[R] {
	return &gate[R]{Log: g.log, test: g.Context(), held: make(chan R, 1), opened: make(chan struct{}), verdicts: make(chan shard.Verdict, 1)}
}

func (g *gate[R]) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	decoded, _ := shard.Decode(record)
	r, gated := decoded.(R)
	switch {
	case !gated && g.used.Load():
		g.wait() // a paused node does not move its pin either
	case gated && g.used.CompareAndSwap(false, true):
		g.held <- r
		g.wait()
		a, err := g.Log.Append(g.test, s, record)
		verdict, _ := shard.DecodeVerdict(a.Verdict)
		g.verdicts <- verdict
		return a, err
	}
	return g.Log.Append(ctx, s, record)
}

func (g *gate[R]) wait() {
	select {
	case <-g.opened:
	case <-g.test.Done():
	}
}

// open lets the record through, and returns its verdict.
func (g *gate[R]) open() shard.Verdict {
	close(g.opened)
	return <-g.verdicts
}

// compactor starts one that believes it is alone, and returns once it has
// uploaded the outputs of its first compaction.
func (g *guest) compactor(name string) (*gate[*shard.Compaction], *shard.Compaction) {
	gate := newGate[*shard.Compaction](g)
	n := compactor.New(compactor.Config{
		Name: name, Members: []worker.Member{{Name: name}}, Log: gate, Blobs: g.blobs, Layout: g.layout, Hurry: true,
	}, quiet, nil)
	g.background(func(ctx context.Context) { _ = n.Run(ctx) })
	select {
	case r := <-gate.held:
		return gate, r
	case <-time.After(harness.Patience):
		g.Fatal("no compaction began")
		return nil, nil
	}
}

// ingester returns a function that saves one event in a record of its own.
func (g *guest) ingester(through log.Log) func(time.Time) {
	n := ingest.New(ingest.Config{Log: through, Blobs: g.blobs, Shards: int(g.layout.Shards), Linger: -1, SaveTimeout: harness.Patience}, quiet, nil)
	g.background(func(ctx context.Context) { _ = n.Run(ctx) })
	return func(at time.Time) {
		b, body := newBatch(1, func() time.Time { return at })
		r, err := n.Ingest(g.Context(), ingest.Tenant{ID: g.tenant}, ingest.Request{Dataset: name, Format: event.NDJSON, Body: bytes.NewReader(body)})
		b.receipt = (client.Receipt{Shard: int(r.Shard), Position: uint64(r.Position)})
		if g.ok(err) {
			g.saved(b)
		}
	}
}

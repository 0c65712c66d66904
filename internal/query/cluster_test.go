package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// inVirtualTime is simtime.Test for a test that is not parallel. Importing that package
// would leave all of this one's tests a single thread under the race detector.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

var tenant = Tenant{ID: 7}

// cluster is query nodes on real sockets, over a log and a blob store in memory.
// The test plays ingest and compactor for one dataset.
type cluster struct {
	testing.TB
	layout shard.Layout
	id     shard.DatasetID
	log    *logtest.Log
	blobs  *blobtest.Store
	writer *writer.Client
	reader *replay.Reader
	nodes  []*Node
	// unplug stops a node's server, as if its process had died.
	unplug []func()
	// scanOnly has expect bypass views.
	scanOnly bool
	// widen, if set, gives each event more fields, and erasers has the meaning of each delete on those.
	widen   func(event, map[string]any)
	erasers map[string]func(event) bool
}

func newCluster(t testing.TB, nodes, shards int, tweaks ...func(*Config)) *cluster {
	return newAdjustedCluster(t, nodes, shards, func(*Node) {}, tweaks...)
}

// newAdjustedCluster lets a test change each node before it runs.
func newAdjustedCluster(t testing.TB, nodes, shards int, adjust func(*Node), tweaks ...func(*Config)) *cluster {
	c := &cluster{TB: t, layout: shard.Layout{Shards: uint32(shards)}, blobs: blobtest.NewStore()}
	c.id = shard.DatasetID{Tenant: tenant.ID, Name: "d"}
	c.log = logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(c.layout, s) })
	c.writer = writer.New(writer.Config{Log: c.log, Blobs: c.blobs, Layout: c.layout, KeyWindow: time.Hour, Now: time.Now})
	c.reader = replay.New(replay.Config{Log: c.log, Blobs: c.blobs, Layout: c.layout, Name: "test"})
	t.Cleanup(c.reader.Close)

	var members []Member
	var listeners []net.Listener
	for i := range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		listeners = append(listeners, l)
		members = append(members, Member{Name: fmt.Sprint("query-", i), Host: fmt.Sprint(i), Addr: l.Addr().String()})
	}
	logger, transport := slog.New(slog.DiscardHandler), rpc.Config{Cluster: "test", Secret: "secret"}
	for i, m := range members {
		cfg := Config{
			Name: m.Name, Members: members, Shards: shards, Log: c.log, Blobs: c.blobs, Hurry: true,
			Server: rpc.NewServer(transport, logger), Peers: rpc.NewPool(transport),
		}
		for _, tweak := range tweaks {
			tweak(&cfg)
		}
		n, err := New(cfg, logger, prometheus.NewRegistry())
		c.must(err)
		adjust(n)
		var running sync.WaitGroup
		serving, stop := context.WithCancel(t.Context())
		plug := &pluggedListener{Listener: listeners[i]}
		unplug := func() {
			stop()
			plug.pull()
		}
		running.Go(func() { _ = cfg.Server.Serve(serving, plug) })
		running.Go(func() { _ = n.Run(t.Context()) })
		t.Cleanup(func() { cfg.Peers.Close(); running.Wait() })
		c.nodes, c.unplug = append(c.nodes, n), append(c.unplug, unplug)
	}
	return c
}

// withoutHedging has the nodes pass over only a node that has failed. On a busy machine any
// request can look slow, and any node silent.
func withoutHedging(cfg *Config) {
	cfg.Load, cfg.peerTimeout = func() float64 { return 1 }, time.Hour
}

// pluggedListener can cut its connections at once. A server that is told to stop may answer a few more calls.
type pluggedListener struct {
	net.Listener
	mu     sync.Mutex
	conns  []net.Conn
	pulled bool
}

func (l *pluggedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pulled {
		_ = conn.Close()
	}
	l.conns = append(l.conns, conn)
	return conn, nil
}

func (l *pluggedListener) pull() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pulled = true
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) resize(width shard.Width) error {
	standing, err := dataset.New(c.writer).Configure(c.Context(), c.id, dataset.Change{Partitions: &width})
	if err != nil {
		return err
	}
	return dataset.New(c.writer).Narrow(c.Context(), c.id, standing)
}

// event has the fields k and v.
type event struct{ time, k, v int64 }

func events(n int, first int64) []event {
	list := make([]event, n)
	for i := range list {
		list[i] = event{first + int64(i), int64(i % 10), int64(i)}
	}
	return list
}

func encode(list []event) ([]byte, shard.Upload, error) { return new(cluster).encode(list) }

func (c *cluster) encode(list []event) ([]byte, shard.Upload, error) {
	rows := make([]block.Row, len(list))
	for i, e := range list {
		rows[i] = block.Row{Time: e.time, Fields: map[string]any{"k": e.k, "v": e.v}}
		if c.widen != nil {
			c.widen(e, rows[i].Fields)
		}
	}
	return encodeRows(rows)
}

func encodeRows(rows []block.Row) ([]byte, shard.Upload, error) {
	data, err := block.Build(rows, block.Fast)
	if err != nil {
		return nil, shard.Upload{}, err
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		return nil, shard.Upload{}, err
	}
	headerBytes, err := block.HeaderBytes(data)
	return data, shard.Upload{
		Rows: uint32(len(rows)), Bytes: uint32(len(data)), HeaderBytes: uint32(headerBytes),
		MinTime: logtypes.Time(header.MinTime), MaxTime: logtypes.Time(header.MaxTime),
	}, err
}

type receipt struct {
	shard    logtypes.Shard
	position logtypes.Position
}

func (c *cluster) trySend(list []event) (receipt, error) {
	data, upload, err := c.encode(list)
	for key := shard.KeyOf(fmt.Sprint(rand.Uint64())); err == nil; {
		var to logtypes.Shard
		var saved writer.Saved
		to, err = c.writer.Route(c.Context(), c.id, key)
		if err != nil {
			break
		}
		saved, err = c.writer.Save(c.Context(), c.id, to, writer.Block{
			Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: key}},
			Fields: []shard.Field{{Name: "k", Types: shard.Number}, {Name: "v", Types: shard.Number}},
		})
		if saved.Position != 0 {
			return receipt{to, saved.Position}, nil
		}
	}
	return receipt{}, err
}

func (c *cluster) send(list []event) receipt {
	c.Helper()
	r, err := c.trySend(list)
	c.must(err)
	return r
}

// deleteKey deletes the events with that k.
func (c *cluster) deleteKey(k int64) (map[logtypes.Shard]logtypes.Position, error) {
	return dataset.New(c.writer).Delete(c.Context(), c.id, dataset.Deletion{Where: fmt.Sprint("k = ", k), Force: true})
}

func (c *cluster) snapshot(s logtypes.Shard) *replay.Snapshot {
	c.Helper()
	snap, err := c.reader.Fresh(c.Context(), s, c.id)
	c.must(err)
	snap.Release()
	return snap
}

// compact merges all of a shard's blocks, and returns the names of the old ones.
func (c *cluster) compact(s logtypes.Shard) (replaced []string, err error) {
	return c.compactInto(s, 1)
}

func (c *cluster) compactInto(s logtypes.Shard, blocks int) (replaced []string, err error) {
	ctx := context.WithoutCancel(c.Context())
	snap, err := c.reader.Fresh(ctx, s, c.id)
	if err != nil || len(snap.Blocks) == 0 {
		return nil, err
	}
	defer snap.Release()
	record := &shard.Compaction{Dataset: c.id, Stamp: snap.Position}
	var kept []event
	for _, b := range snap.Blocks {
		visible, err := c.visible(ctx, &snap.Dataset, s, b)
		if err != nil {
			return nil, err
		}
		kept, record.Inputs, replaced = append(kept, visible...), append(record.Inputs, b.ID), append(replaced, b.Blob.Name(s))
	}
	for part := range slices.Chunk(kept, max(1, (len(kept)+blocks-1)/blocks)) {
		data, upload, err := c.encode(part)
		id, naming := c.writer.NewBlob(ctx, s, 0)
		upload.Blob, upload.Level = id, 1
		err = errors.Join(err, naming, c.blobs.Put(ctx, upload.Blob.Name(s), data))
		if err != nil {
			return nil, err
		}
		record.Outputs = append(record.Outputs, upload)
	}
	if result, err := c.writer.Append(ctx, s, record); err != nil || result.Outcome != shard.Applied {
		return nil, err
	}
	return replaced, nil
}

func (c *cluster) visible(ctx context.Context, d *shard.Dataset, s logtypes.Shard, b *shard.Block) (list []event, err error) {
	data, err := c.blobs.Get(ctx, b.Blob.Name(s), 0, int64(b.Bytes))
	if err != nil {
		return nil, err
	}
	opened, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	rows, err := opened.ReadRows()
	for _, r := range rows {
		e := event{r.Time, r.Fields["k"].(int64), r.Fields["v"].(int64)}
		deleted := slices.ContainsFunc(d.DeletesFor(b), func(p shard.Predicate) bool {
			return p.Where == fmt.Sprint("k = ", e.k) || c.erasers[p.Where] != nil && c.erasers[p.Where](e)
		})
		if !deleted && !(d.ExpiredIn(b) && e.time < int64(d.Expiry.Before)) {
			list = append(list, e)
		}
	}
	return list, err
}

func (c *cluster) try(req Request) (*Answer, error) {
	return c.nodes[0].Query(c.Context(), tenant, req)
}

// expect checks the rows that the first node answers with.
func (c *cluster) expect(text, rows string) *Answer {
	c.Helper()
	a, err := c.try(Request{SQL: text, NoResultCache: c.scanOnly})
	c.must(err)
	if got := fmt.Sprint(a.Rows); got != rows {
		c.Errorf("%s gave %s, want %s", text, got, rows)
	}
	return a
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	c.within(20*time.Second, what, holds)
}

func (c *cluster) within(limit time.Duration, what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("never: ", what)
		}
	}
}

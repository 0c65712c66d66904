package logserver_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var credentials = rpc.Config{Cluster: "test", Secret: "the test cluster's secret"}

// cluster is servers on real sockets and fake disks, with a client that
// remembers what was acknowledged.
type cluster struct {
	t      *testing.T
	ctx    context.Context
	spec   log.Cluster
	nodes  []*node
	client *logclient.Client
	// dial, if set, is how nodes reach each other.
	dial func(ctx context.Context, addr string) (net.Conn, error)

	mu    sync.Mutex
	acked map[logtypes.Shard][]logtypes.Entry
}

type node struct {
	log.Member
	listener net.Listener // held while the node is down too, so that nobody takes its port
	dir      *disk.Fake
	skew     time.Duration
	server   *logserver.Server
	stop     func() error // nil while it is down
}

func newDisk() *disk.Fake { return disk.NewFake(rand.New(rand.NewPCG(rand.Uint64(), 0))) }

// hollowReserve gives the reserve no bytes. Zeroing
// them is so slow under the race detector that it holds up the node's writes.
type hollowReserve struct{ *disk.Fake }

func (d hollowReserve) Create(name string) (disk.File, error) {
	f, err := d.Fake.Create(name)
	if err == nil && strings.EqualFold(name, "reserve") {
		f = hollowFile{f}
	}
	return f, err
}

type hollowFile struct{ disk.File }

func (hollowFile) Reserve(int64) error  { return nil }
func (hollowFile) Truncate(int64) error { return nil }

func logger() *slog.Logger {
	if os.Getenv("SHARDLOG_TEST_LOGS") != "" {
		return slog.Default()
	}
	return slog.New(slog.DiscardHandler)
}

func newCluster(t *testing.T, nodes, replicas, shards int, prepare ...func(*cluster)) *cluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, spec: log.Cluster{Shards: shards, Replicas: replicas}, acked: map[logtypes.Shard][]logtypes.Entry{}}
	for range nodes {
		c.spec.Founders = append(c.spec.Founders, c.addNode().Member)
	}
	for _, f := range prepare {
		f(c)
	}
	for _, n := range c.nodes {
		c.must(logserver.Format(n.dir, c.spec, n.Name))
		c.start(n)
	}
	c.client = logclient.New(logclient.Config{Cluster: c.spec, RPC: credentials}, logger(), nil)
	c.client.UseWitnesses()
	t.Cleanup(func() { c.client.Close() })
	c.awaitReady(c.nodes...)
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) addNode() *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	name := fmt.Sprintf("log-%d", len(c.nodes)+1)
	n := &node{Member: log.Member{Name: name, Addr: listener.Addr().String(), Host: name}, listener: listener, dir: newDisk()}
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(func() {
		c.crash(n)
		listener.Close()
	})
	return n
}

// start runs the node. While it is down its port takes connections and answers nothing, like a paused process.
func (c *cluster) start(n *node) {
	file, err := n.listener.(*net.TCPListener).File()
	c.must(err)
	defer file.Close()
	listener, err := net.FileListener(file)
	c.must(err)
	calls := credentials
	calls.Dial = c.dial
	n.server, err = logserver.New(logserver.Config{
		Name: n.Name, Cluster: c.spec, RPC: calls, Listener: listener, Dir: hollowReserve{n.dir}, Machine: logtest.NewChain,
		Hurry: true, Clock: func() time.Time { return time.Now().Add(n.skew) },
	}, logger().With("node", n.Name), prometheus.NewRegistry())
	c.must(err)
	n.server.SetMembers(c.spec.Founders, 0)
	ctx, cancel := context.WithCancel(c.ctx)
	server, result := n.server, make(chan error, 1)
	go func() { result <- server.Run(ctx) }()
	n.stop = func() error {
		cancel()
		return <-result
	}
}

func (c *cluster) crash(nodes ...*node) {
	for _, n := range nodes {
		if n.stop != nil {
			c.must(n.stop())
			n.stop, n.dir = nil, n.dir.Crash()
		}
	}
}

func (c *cluster) await(what string, check func() error) {
	c.t.Helper()
	for err := check(); err != nil; err = check() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("waiting for %s: %v", what, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *cluster) awaitReady(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.await(n.Name+" to be ready", n.server.Ready)
	}
}

func (c *cluster) shards() []logtypes.Shard {
	shards := []logtypes.Shard{logtypes.Control}
	for s := range c.spec.Shards {
		shards = append(shards, logtypes.Shard(s))
	}
	return shards
}

// write appends that many records of that size to every log.
func (c *cluster) write(count, bytes int) {
	var writers sync.WaitGroup
	for _, shard := range c.shards() {
		for range count {
			writers.Go(func() {
				record := fmt.Appendf(nil, "%0*d", bytes, rand.Uint64())
				a, err := c.client.Append(c.ctx, shard, record)
				if err != nil {
					c.t.Error(err)
					return
				}
				c.mu.Lock()
				defer c.mu.Unlock()
				c.acked[shard] = append(c.acked[shard], logtypes.Entry{Position: a.Position, Time: a.Time, Record: record, Verdict: a.Verdict})
			})
		}
	}
	writers.Wait()
}

// verify reads every log, and finds in it all that was acknowledged and not trimmed.
func (c *cluster) verify() {
	c.t.Helper()
	for _, shard := range c.shards() {
		committed, err := c.client.Committed(c.ctx, shard)
		c.must(err)
		found := map[logtypes.Position]logtypes.Entry{}
		var trimmed logtypes.Position
		for after := trimmed; after < committed; {
			page, err := c.client.Read(c.ctx, shard, after, 100<<10)
			if gap, ok := errors.AsType[*log.GapError](err); ok {
				trimmed, after = gap.Trimmed, gap.Trimmed
				continue
			}
			c.must(err)
			for _, e := range page.Entries {
				found[e.Position] = e
			}
			after = page.Through
		}
		for _, want := range c.acked[shard] {
			got := found[want.Position]
			same := got.Time == want.Time && slices.Equal(got.Record, want.Record) && slices.Equal(got.Verdict, want.Verdict)
			if want.Position > trimmed && !same {
				c.t.Fatalf("shard %d has lost position %d", shard, want.Position)
			}
		}
	}
}

// refuses checks that no log answers for a while.
func (c *cluster) refuses() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	var askers sync.WaitGroup
	for _, shard := range c.shards() {
		askers.Go(func() {
			if pos, err := c.client.Committed(ctx, shard); !errors.Is(err, log.ErrUnavailable) {
				c.t.Errorf("shard %d answered %d, %v", shard, pos, err)
			}
		})
	}
	askers.Wait()
}

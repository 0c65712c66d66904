package blobserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

func TestMain(m *testing.M) {
	if spec := os.Getenv(nodeVariable); spec != "" {
		fmt.Fprintln(os.Stderr, "blob node ended:", runNode(spec))
		os.Exit(1)
	}
	goleak.VerifyTestMain(m)
}

var (
	quiet    = slog.New(slog.DiscardHandler)
	testPace = Pace{CompareEvery: 200 * time.Millisecond, EraseAfter: time.Second, RebuildAfter: time.Hour}
)

// cluster is real servers and sockets in this process, on fake disks. A member's
// address is its name, which dial resolves, so a restart needs no fixed port.
type cluster struct {
	t        *testing.T
	replicas int
	pace     Pace
	members  []blob.Member
	version  logtypes.Position
	client   *blobclient.Client
	// cut has the pairs of names of which the first can make no new connection to the second.
	cut sync.Map

	mu    sync.Mutex
	nodes []*testNode
}

type testNode struct {
	*Server
	name   string
	dir    *disk.Fake
	addr   string // guarded by cluster.mu; empty while stopped
	stop   func()
	paused atomic.Pointer[chan struct{}]
	// unopenable has the names of files that fail to open, as with a bad inode.
	unopenable sync.Map
}

type testDir struct {
	*disk.Fake
	node *testNode
}

func (n *testNode) folder() disk.Dir { return testDir{n.dir, n} }

func (d testDir) Open(name string) (disk.File, error) {
	if _, bad := d.node.unopenable.Load(name); bad {
		return nil, errors.New("structure needs cleaning")
	}
	return d.Fake.Open(name)
}

func newCluster(t *testing.T, nodes, replicas int, pace Pace) *cluster {
	t.Parallel()
	c := &cluster{t: t, replicas: replicas, pace: pace}
	for range nodes {
		n := c.newNode()
		if err := Format(n.dir, "test", n.name); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.client = c.newClient()
	t.Cleanup(func() {
		for _, n := range c.nodes {
			c.resume(n)
			n.stop()
		}
	})
	c.awaitReady(c.nodes...)
	return c
}

func emptyDisk() *disk.Fake { return disk.NewFake(rand.New(rand.NewPCG(7, 7))) }

func (c *cluster) newNode() *testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &testNode{name: fmt.Sprintf("blob-%d", len(c.nodes)), dir: emptyDisk()}
	c.nodes, c.members = append(c.nodes, n), append(c.members, blob.Member{Name: n.name, Addr: n.name})
	return n
}

func (c *cluster) rpcConfig() rpc.Config { return c.rpcConfigOf("") }

func (c *cluster) rpcConfigOf(caller string) rpc.Config {
	return rpc.Config{Cluster: "test", Secret: "hush", Dial: func(ctx context.Context, name string) (net.Conn, error) {
		c.mu.Lock()
		addr := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == name })].addr
		c.mu.Unlock()
		if _, cut := c.cut.Load([2]string{caller, name}); cut || addr == "" {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
}

func (c *cluster) newClient() *blobclient.Client {
	client, err := blobclient.New(blobclient.Config{RPC: c.rpcConfig(), Members: c.members, Replicas: c.replicas}, quiet, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) start(n *testNode) {
	c.startFrom(n, c.members)
	n.SetMembers(c.members, c.version)
}

// startFrom starts a node that knows only the founders, as while the control log is out.
func (c *cluster) startFrom(n *testNode, founders []blob.Member) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	server, err := New(Config{
		Name: n.name, Addr: n.name, Dir: n.folder(), Listener: pausableListener{l, n}, RPC: c.rpcConfigOf(n.name),
		Members: founders, Replicas: c.replicas, Hurry: true, Pace: c.pace, Coding: c.pace.CodeAfter > 0,
	}, quiet, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- server.Run(ctx) }()
	n.Server, n.stop = server, sync.OnceFunc(func() {
		c.setAddr(n, "")
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("%s: %v", n.name, err)
		}
	})
	c.setAddr(n, l.Addr().String())
}

func (c *cluster) setAddr(n *testNode, addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.addr = addr
}

// cutPower stops the nodes at once, leaving each disk as a power cut might.
func (c *cluster) cutPower(nodes ...*testNode) {
	var images []*disk.Fake
	for _, n := range nodes {
		n.dir.SetHook(func(disk.Op, string) error { return errors.New("no power") })
	}
	for _, n := range nodes {
		n.stop()
		images = append(images, n.dir.Crash())
	}
	for i, n := range nodes {
		n.dir = images[i]
	}
}

// pause makes a node deaf, with its connections open, as SIGSTOP would.
func (c *cluster) pause(n *testNode) { n.paused.Store(new(make(chan struct{}))) }

func (c *cluster) resume(n *testNode) {
	if gate := n.paused.Swap(nil); gate != nil {
		close(*gate)
	}
}

type pausableListener struct {
	net.Listener
	node *testNode
}

func (l pausableListener) Accept() (net.Conn, error) {
	nc, err := l.Listener.Accept()
	return pausableConn{nc, l.node}, err
}

type pausableConn struct {
	net.Conn
	node *testNode
}

func (c pausableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if gate := c.node.paused.Load(); gate != nil {
		<-*gate
	}
	return n, err
}

func (c *cluster) announce() { c.announceTo(c.nodes...) }

func (c *cluster) announceTo(nodes ...*testNode) {
	c.version++
	for _, n := range nodes {
		n.SetMembers(c.members, c.version)
	}
	c.client.SetMembers(c.members, c.version)
}

func (c *cluster) eventually(what string, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func (c *cluster) awaitReady(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.eventually(n.name+" ready", n.Ready)
	}
}

// objects is names and their sizes; blobtest.Content gives their bytes.
type objects map[string]int

func (c *cluster) fill(prefix string, count int) objects {
	c.t.Helper()
	all := objects{}
	var puts sync.WaitGroup
	for i := range count {
		name, size := fmt.Sprintf("%s/%04d", prefix, i), 100+i*997%20_000
		if i%100 == 99 {
			size += 1 << 20
		}
		all[name] = size
		puts.Go(func() {
			if err := c.client.Put(c.t.Context(), name, blobtest.Content(name, size)); err != nil {
				c.t.Errorf("put: %v", err)
			}
		})
	}
	puts.Wait()
	return all
}

func (c *cluster) readAll(store blob.Store, all objects) {
	c.t.Helper()
	for name, size := range all {
		if got, err := store.Get(c.t.Context(), name, 0, blob.ToEnd); err != nil || !bytes.Equal(got, blobtest.Content(name, size)) {
			c.t.Fatalf("get %s: %d of %d bytes, %v", name, len(got), size, err)
		}
	}
}

// awaitCopies waits until the objects are intact on just the nodes that should
// hold them while the given nodes are lost, and the status says so.
func (c *cluster) awaitCopies(all objects, lost ...*testNode) {
	c.t.Helper()
	m := placement.New(c.members, c.replicas)
	isLost := func(i placement.Node) bool {
		return slices.ContainsFunc(lost, func(n *testNode) bool { return n.name == m.Members[i].Name })
	}
	for _, n := range c.nodes {
		self, member := m.Find(n.name)
		if !member || isLost(self) {
			continue
		}
		for name, size := range all {
			want := slices.Contains(m.Choose(placement.GroupOf(name), isLost), self)
			c.eventually(name+" on "+n.name, func() error {
				r, err := n.volume.Read(name, 0, blob.ToEnd)
				if want && err == nil && bytes.Equal(r.Data, blobtest.Content(name, size)) || !want && errors.Is(err, blob.ErrNotFound) {
					return nil
				}
				return fmt.Errorf("wanted there: %v; read: %v", want, err)
			})
		}
		c.eventually(n.name+" settled", func() error {
			if s := n.Status(); s.ShortOfCopies+s.Damaged+s.Misplaced > 0 {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
}

package logserver_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logclient"
	"github.com/lanternwatch/shardlog/internal/log/logserver"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

func TestCalls(t *testing.T) {
	c := newCluster(t, 3, 3, 2)
	a, err := c.client.Append(c.ctx, 1, []byte("a"))
	c.must(err)
	chain := logtest.Chain(0).Then(a.Position, a.Time, []byte("a"))
	if logtest.ParseChain(a.Verdict) != chain {
		t.Errorf("verdict is %x", a.Verdict)
	}
	if answer, pos, err := c.client.Inspect(c.ctx, 1, nil); err != nil || pos < a.Position || logtest.ParseChain(answer) != chain {
		t.Errorf("Inspect = %x, %d, %v", answer, pos, err)
	}
	for name, err := range map[string]error{
		"a record that the machine refuses": second(c.client.Append(c.ctx, 1, nil)),
		"an oversized record":               second(c.client.Append(c.ctx, 1, make([]byte, log.MaxRecordBytes+1))),
		"a shard that does not exist":       second(c.client.Committed(c.ctx, 2)),
	} {
		if !errors.Is(err, log.ErrRefused) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	c.must(second(c.client.Append(c.ctx, 1, make([]byte, log.MaxRecordBytes))))

	c.must(c.client.Trim(c.ctx, 1, a.Position))
	followed := make(chan error, 1)
	defer c.client.Follow(1, 0, func(_ log.Page, err error) { followed <- err })()
	for _, err := range []error{second(c.client.Read(c.ctx, 1, a.Position-1, 1)), <-followed} {
		if gap, ok := errors.AsType[*log.GapError](err); !ok || gap.Trimmed != a.Position {
			t.Errorf("reading below the trim point: got %v", err)
		}
	}
}

func TestCloseEndsCalls(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.crash(c.nodes[0])
	time.AfterFunc(100*time.Millisecond, func() { c.client.Close() })
	for range 2 {
		if _, err := c.client.Committed(c.ctx, 0); !errors.Is(err, rpc.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

// The rest is far longer than the test, so only other calls can end it.
func TestARestingSubscriptionCatchesUpWithWhatItsClientLearns(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	reader := logclient.New(logclient.Config{Cluster: c.spec, RPC: credentials, Rest: 1000 * time.Hour}, logger(), nil)
	defer reader.Close()
	var pages, through atomic.Uint64
	defer reader.Follow(0, 0, func(page log.Page, _ error) {
		pages.Add(1)
		through.Store(uint64(page.Through))
	})()
	reaches := func(pos logtypes.Position) {
		c.await("the subscription", func() error { return expect(through.Load() >= uint64(pos), "at %d of %d", through.Load(), pos) })
	}
	for _, size := range []int{1, 100 << 10} { // the larger fill several pages
		before := pages.Load()
		for range 50 {
			c.must(second(c.client.Append(c.ctx, 0, make([]byte, size))))
		}
		if n := pages.Load() - before; n > 2 {
			t.Errorf("%d pages came while nobody waited for them", n)
		}
		committed, err := reader.Committed(c.ctx, 0)
		c.must(err)
		reaches(committed)
	}
	own, err := reader.Append(c.ctx, 0, []byte("a"))
	c.must(err)
	reaches(own.Position)
}

func TestARestingSubscriptionLeavesASilentNode(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	var muted atomic.Int64 // connections up to this number hear nothing
	var dials atomic.Int64
	transport := credentials
	transport.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return mutable{conn, dials.Add(1), &muted}, err
	}
	reader := logclient.New(logclient.Config{Cluster: c.spec, RPC: transport, Rest: 250 * time.Millisecond}, logger(), nil)
	defer reader.Close()
	var through atomic.Uint64
	defer reader.Follow(0, 0, func(page log.Page, _ error) { through.Store(uint64(page.Through)) })()
	for range 2 {
		a, err := c.client.Append(c.ctx, 0, []byte("a"))
		c.must(err)
		c.await("the subscription", func() error { return expect(through.Load() >= uint64(a.Position), "at %d", through.Load()) })
		time.Sleep(time.Second) // so that it is most likely waiting at the sequencer again
		muted.Store(dials.Load())
	}
}

// mutable is a connection that can stop hearing, without being closed.
type mutable struct {
	net.Conn
	number int64
	muted  *atomic.Int64
}

func (m mutable) Read(p []byte) (int, error) {
	for {
		if n, err := m.Conn.Read(p); err != nil || m.number > m.muted.Load() {
			return n, err
		}
	}
}

func TestFollowRidesOutFailures(t *testing.T) {
	c := newCluster(t, 3, 3, 200)
	reached := map[logtypes.Shard]logtypes.Position{}
	for _, shard := range c.shards() {
		var chain logtest.Chain
		defer c.client.Follow(shard, 0, func(page log.Page, err error) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if err != nil || page.After != reached[shard] {
				t.Errorf("shard %d at %d: got a page after %d, %v", shard, reached[shard], page.After, err)
			}
			for _, e := range page.Entries {
				chain = chain.Then(e.Position, e.Time, e.Record)
				if chain != logtest.ParseChain(e.Verdict) {
					t.Errorf("shard %d: wrong verdict at %d", shard, e.Position)
				}
			}
			reached[shard] = page.Through
		})()
	}
	for _, n := range c.nodes {
		c.crash(n)
		c.write(2, 30)
		c.start(n)
		c.awaitReady(n)
	}
	for _, shard := range c.shards() {
		committed, err := c.client.Committed(c.ctx, shard)
		c.must(err)
		c.await("a follower", func() error {
			c.mu.Lock()
			defer c.mu.Unlock()
			return expect(reached[shard] >= committed, "shard %d is at %d of %d", shard, reached[shard], committed)
		})
	}
	c.verify()
}

func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func TestPowerCut(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			c := newCluster(t, max(3, replicas), replicas, 8)
			for range 2 {
				c.write(40, 10_000)
				c.crash(c.nodes...)
				for _, n := range c.nodes {
					c.start(n)
				}
				c.verify()
			}
		})
	}
}

func TestOneDiskIsRepaired(t *testing.T) {
	for name, spoil := range map[string]func(now, old *disk.Fake) *disk.Fake{
		"wiped":       func(_, _ *disk.Fake) *disk.Fake { return newDisk() },
		"rolled back": func(_, old *disk.Fake) *disk.Fake { return old },
		"damaged":     func(now, _ *disk.Fake) *disk.Fake { return flipBits(now) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 8)
			for _, n := range c.nodes { // in turn, so that each original copy is lost
				old := n.dir.Clone()
				c.write(30, 10_000)
				c.must(c.client.Trim(c.ctx, 0, c.acked[0][0].Position))
				c.crash(n)
				n.dir = spoil(n.dir, old)
				c.start(n)
				c.awaitRepaired(n)
			}
			c.verify()
		})
	}
}

func (c *cluster) awaitRepaired(n *node) {
	c.await("repair", func() error {
		status := n.server.Status()
		return expect(status.Replicas == len(c.shards()) && status.Waiting == 0, "%+v", status)
	})
}

// flipBits damages every file at many places.
func flipBits(dir *disk.Fake) *disk.Fake {
	names, _ := dir.List()
	for _, name := range names {
		flipBitsIn(dir, name)
	}
	return dir
}

func flipBitsIn(dir *disk.Fake, name string) (flipped bool) {
	for bit := int64(100); dir.FlipBit(name, bit); bit += 40_001 {
		flipped = true
	}
	return flipped
}

func TestDamageIsFoundWhileRunning(t *testing.T) {
	c := newCluster(t, 3, 3, 2)
	c.write(50, 10_000)
	n := c.nodes[0]
	var damaged []string
	c.await("the scrubber", func() error {
		names, _ := n.dir.List()
		if slices.ContainsFunc(damaged, func(name string) bool { return slices.Contains(names, name) }) {
			return fmt.Errorf("of %v, %v were damaged: %+v", names, damaged, n.server.Status().Counters)
		}
		counters := n.server.Status().Counters
		if counters.Damage == 0 { // at first, and if a routine rewrite has replaced the files without reading the damage
			damaged = slices.DeleteFunc(names, func(name string) bool { return !flipBitsIn(n.dir, name) })
		}
		return expect(counters.Damage > 0 && counters.Rewrites > 0, "%+v", counters)
	})
	c.verify()
}

func TestLostMajorityWaitsForAnOperator(t *testing.T) {
	for name, spoil := range map[string]func(*disk.Fake) *disk.Fake{
		"wiped":   func(*disk.Fake) *disk.Fake { return newDisk() },
		"damaged": flipBits,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 4)
			c.crash(c.nodes[2])
			c.write(5, 10_000) // so the survivor has it all
			c.start(c.nodes[2])
			c.awaitReady(c.nodes...)
			for _, n := range c.nodes[1:] {
				c.crash(n)
				n.dir = spoil(n.dir)
			}
			c.start(c.nodes[1])
			c.start(c.nodes[2])
			c.refuses()
			c.await("an explanation", func() error {
				why := c.nodes[1].server.Status().Why
				return expect(strings.Contains(why, "shardlog recover"), "it says %q", why)
			})
			c.recover(false)
			c.refuses()
			c.recover(true)
			// The entries are trimmed, so the state has to show that it covers every record.
			for shard, acked := range c.acked {
				last := slices.MaxFunc(acked, func(a, b logtypes.Entry) int { return cmp.Compare(a.Position, b.Position) })
				state, _, err := c.client.Inspect(c.ctx, shard, nil)
				c.must(err)
				if logtest.ParseChain(state) != logtest.ParseChain(last.Verdict) {
					t.Errorf("shard %d has lost records", shard)
				}
			}
			c.write(1, 10)
			c.verify()
		})
	}
}

// The client has read records that are then given up, and has heard nothing since.
func TestARecordMadeBeforeAnAcceptedLossIsRefusedAfterIt(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	var noticed atomic.Int32
	watch := func() log.Log {
		l := log.WatchHistory(c.client, 1, func(logtypes.Shard) { noticed.Add(1) })
		c.must(second(l.Append(c.ctx, 0, []byte("before"))))
		return l
	}
	compactor, collector := watch(), watch()
	for _, n := range c.nodes[1:] {
		c.crash(n)
		n.dir = newDisk()
		c.start(n)
	}
	c.await("the log to go on", func() error {
		c.recover(true)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		pos, err := c.client.Committed(ctx, 0)
		return expect(err == nil && pos.History() > 0, "it is at %d: %v", pos, err)
	})

	before, _, err := c.client.Inspect(c.ctx, 0, nil)
	c.must(err)
	for range 2 { // before it has noticed, and after
		if _, err := compactor.Append(c.ctx, 0, []byte("late")); !errors.Is(err, log.ErrUnavailable) {
			t.Errorf("an append got %v", err)
		}
	}
	if after, _, err := c.client.Inspect(c.ctx, 0, nil); err != nil || !slices.Equal(before, after) {
		t.Errorf("the log has taken a record that was made in another history (%v)", err)
	}
	if err := collector.Trim(c.ctx, 0, 1); !errors.Is(err, log.ErrUnavailable) {
		t.Errorf("a trim got %v", err)
	}
	if noticed.Load() != 2 {
		t.Errorf("%d of the two have noticed", noticed.Load())
	}
}

// recover plays an operator who vouches for every disk.
func (c *cluster) recover(acceptLoss bool) {
	var surveys []recovery.Survey
	for _, n := range c.nodes {
		surveys = append(surveys, n.server.Survey())
	}
	orders := recovery.NewPlan(surveys, c.spec.Shards, c.spec.Replicas, recovery.Seen{}, time.Now()).Orders(true, acceptLoss)
	for _, n := range c.nodes {
		if o, ok := orders[n.Name]; ok {
			c.must(n.server.Recover(o))
		}
	}
}

// A and B commit a record, B is rolled back, and A is gone, so B can reach only C.
func TestOldDiskCannotHideARecord(t *testing.T) {
	cl := newCluster(t, 3, 3, 4)
	a, b, c := cl.nodes[0], cl.nodes[1], cl.nodes[2]
	cl.crash(c)
	old := b.dir.Clone()
	cl.write(1, 10)
	cl.crash(a, b)
	b.dir = old
	cl.start(b)
	cl.start(c)
	cl.refuses()
	cl.start(a)
	cl.verify()
}

func TestDeadNodeIsReplaced(t *testing.T) {
	c := newCluster(t, 4, 3, 16)
	c.write(3, 100)
	c.crash(c.nodes[0])
	for _, n := range c.nodes[1:] {
		c.awaitRepaired(n)
	}
	c.awaitMemberChanges(c.nodes[1:])
	c.crash(c.nodes[1])
	c.write(1, 100)
	c.verify()
}

// awaitMemberChanges waits until no log has more or fewer voters than it should.
func (c *cluster) awaitMemberChanges(nodes []*node) {
	c.await("changes of voters", func() error {
		for _, n := range nodes {
			if status := n.server.Status(); status.Moving+status.Leaderless > 0 {
				return fmt.Errorf("%s: %+v", n.Name, status)
			}
		}
		return nil
	})
}

func TestAllFoundersAreDrainedUnderLoad(t *testing.T) {
	c := newCluster(t, 3, 3, 16)
	var members []log.Member
	for range 3 {
		c.start(c.addNode())
	}
	for i, n := range c.nodes {
		n.Draining = i < 3
		members = append(members, n.Member)
	}
	for _, n := range c.nodes {
		n.server.SetMembers(members, 1)
	}
	for _, n := range c.nodes[:3] { // the client is never told, and goes by hints
		c.await("the drain", func() error {
			c.write(1, 100)
			status := n.server.Status()
			return expect(status.Replicas == 0, "%+v", status)
		})
	}
	c.write(1, 100)
	c.crash(c.nodes[:3]...)
	c.verify()
}

func TestSpaceIsGivenBack(t *testing.T) {
	c := newCluster(t, 3, 3, 2)
	c.write(100, 10_000)
	for _, shard := range c.shards() {
		// An append that is resent may be ordered twice, so the log's length is not known.
		last, err := c.client.Committed(c.ctx, shard)
		c.must(err)
		c.must(c.client.Trim(c.ctx, shard, last-6))
	}
	for _, n := range c.nodes {
		c.await("space", func() error { return expect(n.dir.Used() < 600_000, "%d bytes are used", n.dir.Used()) })
	}
	c.crash(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.verify()
}

func TestFullDisks(t *testing.T) {
	c := newCluster(t, 3, 3, 2)
	c.write(3, 100)
	for _, n := range c.nodes {
		n.dir.SetCapacity(n.dir.Used())
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if _, err := c.client.Append(ctx, 0, make([]byte, 1000)); !errors.Is(err, log.ErrUnavailable) {
		t.Errorf("append to full disks: got %v", err)
	}
	for _, n := range c.nodes {
		n.dir.SetCapacity(1 << 40)
	}
	c.write(3, 100)
	c.verify()
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	n := c.nodes[0]
	n.dir.SetHook(func(op disk.Op, _ string) error { return expect(op != disk.OpSync, "%w", syscall.EIO) })
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := c.client.Append(ctx, 0, []byte("a")); err == nil {
		t.Error("acknowledged without an fsync")
	}
	if err := n.stop(); err == nil {
		t.Error("the node carried on")
	}
	n.stop = nil
}

func TestOneWrongClockDoesNotMoveStamps(t *testing.T) {
	for _, skew := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			c := newCluster(t, 3, 3, 16, func(c *cluster) { c.nodes[0].skew = skew })
			c.write(1, 10)
			for _, entries := range c.acked {
				if off := time.Since(entries[0].Time.Std()); off < 0 || off > time.Hour {
					t.Errorf("a stamp is %v behind", off)
				}
			}
		})
	}
}

func TestStrangersAndBadFramesChangeNothing(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	before, err := c.client.Committed(c.ctx, 0)
	c.must(err)

	stranger := logclient.New(logclient.Config{Cluster: c.spec, RPC: rpc.Config{Cluster: "test", Secret: "a wrong guess at the secret"}}, logger(), nil)
	defer stranger.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := stranger.Append(ctx, 0, []byte("a")); err == nil {
		t.Error("a stranger appended")
	}

	conn, err := rpc.Dial(c.ctx, credentials, c.nodes[0].Addr, protocol.Service)
	c.must(err)
	defer conn.Close()
	valid := protocol.Request{ID: 1, Op: protocol.OpAppend, Payload: []byte("a")}
	c.must(conn.Send(valid.Append(nil), []byte("\x01\xffgarbage")))
	if _, err := conn.Recv(); err == nil {
		t.Error("a garbled frame was answered")
	}
	if after, err := c.client.Committed(c.ctx, 0); err != nil || after != before {
		t.Errorf("the log went from %d to %d, %v", before, after, err)
	}
	if logserver.Format(c.nodes[0].dir, c.spec, c.nodes[0].Name) == nil {
		t.Error("formatted a disk twice")
	}
}

func TestALogNodeThatOnlyItsPeersCanReachIsUsedThroughThem(t *testing.T) {
	c := newCluster(t, 3, 3, 16)
	cutOff := credentials
	cutOff.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == c.nodes[0].Addr {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	c.await("sequencers on the first node", func() error { return expect(c.nodes[0].server.Status().Sequencers > 0, "it has none") })
	c.client.Close()
	c.client = logclient.New(logclient.Config{Cluster: c.spec, RPC: cutOff}, logger(), nil)
	c.write(3, 100)
	c.verify()
}

package blobserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

func counterValue(c prometheus.Counter) float64 {
	var m dto.Metric
	c.Write(&m)
	return m.GetCounter().GetValue()
}

func TestContract(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {3, 3}, {8, 5}} {
		t.Run(fmt.Sprintf("%d copies on %d nodes", size[1], size[0]), func(t *testing.T) {
			blobtest.Contract(t, newCluster(t, size[0], size[1], testPace).client)
		})
	}
}

// The object was acknowledged by two nodes. One is down, one has forgotten, and
// the third never knew: neither of the two that answer proves anything.
func TestForgetfulNodeIsNotBelieved(t *testing.T) {
	for _, wipe := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", wipe), func(t *testing.T) {
			c := newCluster(t, 3, 3, testPace)
			down, forgetful, absent := c.nodes[0], c.nodes[1], c.nodes[2]
			old := forgetful.dir.Clone()
			absent.dir.SetHook(failing(disk.OpWrite))
			all := c.fill("a", 1)
			down.stop()
			forgetful.stop()
			forgetful.dir = old
			if wipe {
				forgetful.dir = emptyDisk()
			}
			c.start(forgetful)
			c.awaitReady(forgetful)
			client := c.newClient()
			if _, err := client.Get(t.Context(), "a/0000", 0, blob.ToEnd); !errors.Is(err, blob.ErrUnavailable) {
				t.Errorf("get: %v", err)
			}
			if page, err := client.List(t.Context(), "", "", 10); err != nil || !page.Incomplete {
				t.Errorf("list: %+v, %v", page, err)
			}
			absent.dir.SetHook(nil)
			c.start(down)
			c.awaitCopies(all)
			c.eventually("absence is believed again", func() error {
				if _, err := client.Get(t.Context(), "never", 0, 1); !errors.Is(err, blob.ErrNotFound) {
					return fmt.Errorf("get: %v", err)
				}
				return nil
			})
		})
	}
}

func TestWipedClusterNeverLooksEmpty(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	c.fill("a", 1)
	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		n.dir = emptyDisk()
		c.start(n)
	}
	c.awaitReady(c.nodes...)
	time.Sleep(5 * repairTick)
	if _, err := c.newClient().Get(t.Context(), "a/0000", 0, 1); !errors.Is(err, blob.ErrUnavailable) {
		t.Errorf("get: %v", err)
	}
}

// LED2.
func TestAnotherClientLearnsThatALargeBlobFoundNoRoom(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	c.awaitCopies(c.fill("a", 1))
	other := c.newClient()
	for _, n := range c.nodes {
		n.dir.SetCapacity(n.dir.Used() + 1<<20)
	}
	if other.IsFull(t.Context()) {
		t.Error("the store is full before it has refused anything")
	}
	if err := c.client.Put(t.Context(), "large", make([]byte, 1<<20)); !errors.Is(err, blob.ErrFull) {
		t.Fatal(err)
	}
	c.eventually("the refusal shows", func() error {
		if !other.IsFull(t.Context()) {
			return errors.New("the store is not full")
		}
		return nil
	})
}

func TestClearErrors(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 10)
	c.awaitCopies(all)
	expect := func(what string, err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", what, err, want)
		}
	}
	for _, n := range c.nodes[:2] {
		n.dir.SetCapacity(n.dir.Used())
	}
	expect("two full disks", c.client.Put(t.Context(), "full", []byte("x")), blob.ErrFull)
	for _, n := range c.nodes[:2] {
		n.dir.SetHook(failing(disk.OpSync))
		n.dir.SetCapacity(1 << 30)
	}
	expect("two failed fsyncs", c.client.Put(t.Context(), "unsynced", []byte("x")), blob.ErrUnavailable)

	stranger := c.rpcConfig()
	stranger.Secret = "guess"
	outsider, _ := blobclient.New(blobclient.Config{RPC: stranger, Members: c.members, Replicas: 3}, quiet, nil)
	defer outsider.Close()
	expect("a stranger", outsider.Delete(t.Context(), slices.Collect(maps.Keys(all))), blob.ErrUnavailable)

	pool := rpc.NewPool(c.rpcConfig())
	defer pool.Close()
	raw := func(m protocol.Put) error {
		reply := must(pool.Call(t.Context(), c.nodes[2].name, protocol.MethodPut, protocol.Puts{m}.Encode()...))
		return must(protocol.DecodeResults(reply, 1))[0]
	}
	expect("an escaping name", raw(protocol.Put{Name: "../x", Object: checksum.Seal("../x", nil)}), blob.ErrInvalid)
	expect("bad checksums", raw(protocol.Put{Name: "x", Object: checksum.Seal("y", []byte("x"))}), blob.ErrDamaged)
	c.readAll(c.client, all)

	for _, n := range c.nodes {
		n.dir.SetHook(failing(disk.OpRead))
	}
	_, err := c.client.Get(t.Context(), "a/0000", 0, 1)
	expect("three failing disks", err, blob.ErrUnavailable)

	for _, n := range c.nodes {
		n.dir.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpRead {
				return io.EOF
			}
			return nil
		})
	}
	_, err = c.client.Get(t.Context(), "a/0000", 0, 1)
	expect("three bad copies", err, blob.ErrDamaged)
}

func TestAnotherClustersFolderIsRefused(t *testing.T) {
	dir := emptyDisk()
	if err := Format(dir, "other", "a"); err != nil {
		t.Fatal(err)
	}
	cfg := Config{Name: "a", Dir: dir, RPC: rpc.Config{Cluster: "test"}, Members: []blob.Member{{Name: "a", Addr: "a"}}, Replicas: 1}
	if _, err := New(cfg, quiet, nil); err == nil {
		t.Error("it was accepted")
	}
}

func TestOtherBytesLoseToTheMajority(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 1)
	c.awaitCopies(all)
	n := c.nodes[0]
	c.eventually("planted", func() error {
		n.volume.Drop(n.volume.List("", "", 1))
		return n.volume.Put("a/0000", checksum.Seal("a/0000", []byte("other")))
	})
	c.awaitCopies(all)
}

func TestConflictingPutIsTakenBack(t *testing.T) {
	pace := testPace
	pace.CompareEvery = time.Hour // so that repair doesn't do it
	c := newCluster(t, 3, 3, pace)
	for _, n := range c.nodes[1:] {
		n.volume.Put("a", checksum.Seal("a", []byte("first")))
	}
	if err := c.client.Put(t.Context(), "a", []byte("second")); !errors.Is(err, blob.ErrConflict) {
		t.Errorf("put: %v", err)
	}
	if e, ok := c.nodes[0].volume.Stat("a"); ok {
		t.Errorf("left behind: %+v", e)
	}
}

func TestDeletesReachANodeThatMissedThem(t *testing.T) {
	for _, forget := range []bool{false, true} {
		t.Run(fmt.Sprint("forgotten ", forget), func(t *testing.T) {
			c := newCluster(t, 3, 3, testPace)
			all := c.fill("a", 200)
			c.awaitCopies(all)
			c.cutPower(c.nodes[0])
			if err := c.client.Delete(t.Context(), slices.Collect(maps.Keys(all))); err != nil {
				t.Fatal(err)
			}
			if forget {
				for _, n := range c.nodes[1:] {
					n.stop()
					n.dir.Remove(deletesFile)
					c.start(n)
				}
			}
			c.start(c.nodes[0])
			c.awaitReady(c.nodes...)
			back, _, err := blobtest.ListAll(t.Context(), c.newClient(), "", 100)
			if err != nil || !forget && len(back) > 0 {
				t.Fatalf("%d came back; %v", len(back), err)
			}
			if err := c.newClient().Delete(t.Context(), back); err != nil { // once must do
				t.Fatal(err)
			}
			for _, n := range c.nodes {
				c.eventually(n.name+" empty", func() error {
					if files, _ := n.dir.List(); len(files) > 1 {
						return fmt.Errorf("%v", files)
					}
					return nil
				})
			}
		})
	}
}

func TestStatusCountsObjectsShortOfCopies(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	await := func(want int) {
		t.Helper()
		c.eventually("short of copies", func() error {
			registry := prometheus.NewPedanticRegistry()
			registry.MustRegister(collector{c.nodes[0].Server})
			families, err := registry.Gather()
			for _, f := range families {
				if f.GetName() == "shardlog_blob_objects_short_of_copies" && int(f.Metric[0].GetGauge().GetValue()) == want {
					return nil
				}
			}
			return fmt.Errorf("want %d: %+v, %v", want, c.nodes[0].Status(), err)
		})
	}
	c.awaitCopies(c.fill("a", 30))
	c.nodes[1].dir.SetCapacity(0)
	c.fill("b", 20)
	await(20)
	c.nodes[1].stop()
	await(50)
	c.nodes[1].dir = emptyDisk()
	c.start(c.nodes[1])
	await(0)
}

func TestRepairKeepsToItsRate(t *testing.T) {
	pace := testPace
	pace.RepairBytesPerSecond = 200_000
	c := newCluster(t, 3, 3, pace)
	c.fill("a", 50)
	c.client.Close() // or third copies that are still on their way would pass for repair
	n := c.nodes[0]
	n.stop()
	n.dir = emptyDisk()
	began := time.Now()
	c.start(n)
	c.awaitReady(n)
	if got, allowed := float64(n.Status().Bytes), (time.Since(began).Seconds()+0.1)*200_000; got < 400_000 || got > allowed {
		t.Errorf("fetched %.0f bytes where %.0f were allowed", got, allowed)
	}
}

func TestHungNodeHoldsBoundedMemory(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	registry := prometheus.NewRegistry()
	cfg := c.rpcConfig()
	cfg.DeadAfter = time.Hour // as if it still answered pings
	client, _ := blobclient.New(blobclient.Config{RPC: cfg, Members: c.members, Replicas: 3}, quiet, registry)
	defer client.Close()
	c.pause(c.nodes[0])
	const puts, size = 20, 8 << 20
	data := make([]byte, size)
	for range puts {
		if err := client.Put(context.Background(), "big", data); err != nil {
			t.Fatal(err)
		}
	}
	families, _ := registry.Gather()
	abandoned := families[slices.IndexFunc(families, func(f *dto.MetricFamily) bool {
		return f.GetName() == "shardlog_blob_client_abandoned_copies_total"
	})].Metric[0].GetCounter().GetValue()
	if held := (puts - int(abandoned)) * size; held > 128<<20 {
		t.Errorf("%d bytes are held for the paused node", held)
	}
	client.Close()
	c.resume(c.nodes[0])
	c.eventually("third copy", func() error {
		_, err := c.nodes[0].volume.Read("big", 0, 1)
		return err
	})
}

// No peer has the object, so no comparison of good copies ever brings it up.
func TestDamagedCopyOfADeletedObjectGoes(t *testing.T) {
	for _, forget := range []bool{false, true} {
		t.Run(fmt.Sprint("forgotten ", forget), func(t *testing.T) {
			c := newCluster(t, 3, 3, testPace)
			c.awaitCopies(c.fill("a", 1))
			n := c.nodes[0]
			n.stop()
			if err := c.client.Delete(t.Context(), []string{"a/0000"}); err != nil {
				t.Fatal(err)
			}
			for _, name := range must(n.dir.List()) {
				n.dir.FlipBit(name, 8*100)
			}
			if forget {
				for _, other := range c.nodes[1:] {
					other.stop()
					other.dir.Remove(deletesFile)
					c.start(other)
				}
			}
			c.start(n)
			if forget {
				// Nothing shows that this is not the last copy of a live object. It must be
				// listed, so that the search for orphans finds it, and one delete must do.
				c.awaitReady(n)
				names, _, err := blobtest.ListAll(t.Context(), c.newClient(), "", 100)
				if err == nil {
					err = c.newClient().Delete(t.Context(), names)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			c.eventually("gone", func() error {
				if s := n.Status(); s.Objects > 0 || n.volume.DamageFound() == 0 {
					return fmt.Errorf("%+v", s)
				}
				return nil
			})
		})
	}
}

func TestLostObjectStaysDamaged(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	c.awaitCopies(c.fill("a", 1))
	for _, n := range c.nodes {
		for _, name := range must(n.dir.List()) {
			n.dir.FlipBit(name, 8*100)
		}
	}
	for range 10 {
		if _, err := c.client.Get(t.Context(), "a/0000", 0, 1); !errors.Is(err, blob.ErrDamaged) {
			t.Fatal(err)
		}
		time.Sleep(testPace.CompareEvery)
	}
}

func TestStrayIsDroppedOnlyWhenThatIsSafe(t *testing.T) {
	pace := testPace
	pace.CompareEvery = time.Hour // the test hands off by itself
	c := newCluster(t, 6, 3, pace)
	believe := func(nodes []*testNode, drainingFrom int) {
		members := slices.Clone(c.members)
		for i := range 3 {
			members[drainingFrom+i].Draining = true
		}
		for _, n := range nodes {
			n.SetMembers(members, c.version)
		}
	}
	n := c.nodes[0]
	if err := n.volume.Put("a", checksum.Seal("a", []byte("x"))); err != nil {
		t.Fatal(err)
	}
	stays := func(r *assignment) bool {
		n.place(t.Context(), r, []protocol.Entry{{Name: "a", Size: 1, Sum: checksum.Seal("a", []byte("x")).Sum()}})
		_, ok := n.volume.Stat("a")
		return ok
	}

	believe(c.nodes[:3], 0)
	believe(c.nodes[3:], 3)
	old := n.peers.assignment.Load()
	if !stays(old) {
		t.Fatal("dropped on the word of nodes that mean to drop it too")
	}
	believe(c.nodes, 3)
	believe(c.nodes, 0)
	if !stays(old) {
		t.Fatal("dropped though this node meant to keep it after it began to ask")
	}
	if stays(n.peers.assignment.Load()) {
		t.Fatal("kept though all agree")
	}
	if n.Status().InSync {
		t.Error("certain of what it lacks right after moving a copy")
	}
}

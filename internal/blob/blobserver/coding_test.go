package blobserver

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

var (
	codingPace        = Pace{CompareEvery: 300 * time.Millisecond, EraseAfter: time.Hour, RebuildAfter: time.Hour, CodeAfter: time.Hour, CodeFromBytes: 1000}
	sixThree, fourTwo = stripe.Scheme{Data: 6, Parity: 3}, stripe.Scheme{Data: 4, Parity: 2}
	threeThree        = stripe.Scheme{Data: 3, Parity: 3}
)

// fillCold puts objects whose names say that they are decades old.
func (c *cluster) fillCold(era shard.Era, count int) objects {
	c.t.Helper()
	all := objects{}
	for i := range count {
		name := shard.BlobID{Era: era, Unique: [12]byte{10: byte(era), 11: byte(i)}}.Name(1)
		all[name] = 1000 + i*7919%60_000
		if err := c.client.Put(c.t.Context(), name, blobtest.Content(name, all[name])); err != nil {
			c.t.Fatal(err)
		}
	}
	return all
}

// awaitCoded waits until the nodes that run hold just their own intact fragments, and say that none is missing.
func (c *cluster) awaitCoded(all objects, scheme stripe.Scheme, lost ...*testNode) {
	c.t.Helper()
	m := placement.New(c.members, c.replicas)
	isLost := func(i placement.Node) bool {
		return slices.ContainsFunc(lost, func(n *testNode) bool { return n.name == m.Members[i].Name })
	}
	for _, n := range c.nodes {
		self, _ := m.Find(n.name)
		if slices.Contains(lost, n) {
			continue
		}
		for name := range all {
			index := slices.Index(m.ChooseStripe(placement.GroupOf(name), scheme, isLost), self)
			c.eventually(name+" on "+n.name, func() error {
				parts := n.volume.Parts(name)
				if len(parts) == 1 {
					if f, _ := stripe.Parse(parts[0].Name); f.Scheme == scheme && f.Index == index {
						_, err := n.volume.Read(parts[0].Name, 0, blob.ToEnd)
						return err
					}
				}
				if len(parts) > 0 || index >= 0 {
					return fmt.Errorf("has %v, want fragment %d of %v", parts, index, scheme)
				}
				return nil
			})
		}
		c.eventually(n.name+" converged", func() error {
			if s := n.Status(); s.ShortOfCopies+s.Damaged+s.Misplaced > 0 {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
}

func (c *cluster) readRange(store blob.Store, name string, size int, rng *rand.Rand) {
	offset := rng.IntN(size + 1)
	length := rng.IntN(size - offset + 1)
	got, err := store.Get(c.t.Context(), name, int64(offset), int64(length))
	if err != nil || !bytes.Equal(got, blobtest.Content(name, size)[offset:][:length]) {
		c.t.Errorf("get %d bytes at %d of %s: %d bytes, %v", length, offset, name, len(got), err)
	}
}

// keepReading has every read succeed until stop is called.
func (c *cluster) keepReading(all objects) (stop func()) {
	var stopped atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for rng := rand.New(rand.NewPCG(45, 4)); !stopped.Load() && !c.t.Failed(); {
			for name, size := range all {
				c.readRange(c.client, name, size, rng)
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	return func() { stopped.Store(true); reader.Wait() }
}

// awaitRounds waits until each node has been through two whole rounds.
func (c *cluster) awaitRounds(nodes ...*testNode) {
	for range 2 {
		c.awaitRound(nodes...)
	}
}

func (c *cluster) awaitRound(nodes ...*testNode) {
	since := time.Now()
	for _, n := range nodes {
		c.eventually("a round on "+n.name, func() error {
			if r := n.coder.last.Load(); r == nil || r.began.Before(since) {
				return errors.New("none yet")
			}
			return nil
		})
	}
}

func (c *cluster) calls(method string) (sum int) {
	for _, n := range c.nodes {
		sum += int(counterValue(n.metrics.calls.WithLabelValues(method, "ok")))
	}
	return sum
}

func TestCodedBlobsOutliveThreeHosts(t *testing.T) {
	c, scheme := newCluster(t, 10, 3, codingPace), sixThree
	all, rng := c.fillCold(1, 30), rand.New(rand.NewPCG(45, 1))
	c.awaitCoded(all, scheme)

	victims := c.nodes[:scheme.Parity]
	c.cutPower(victims...)
	reader := c.newClient()
	c.readAll(reader, all)
	for name, size := range all {
		c.readRange(reader, name, size, rng)
	}
	for _, n := range victims {
		n.dir = emptyDisk()
		c.start(n)
	}
	c.awaitCoded(all, scheme)
	rebuilders := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool {
		return counterValue(n.metrics.suppliedParts.WithLabelValues("rebuilt")) == 0
	})
	if len(rebuilders) < scheme.Data {
		t.Errorf("only %d nodes took part in the repair", len(rebuilders))
	}

	for _, n := range c.nodes[scheme.Parity:][:scheme.Parity] { // nobody reads these, so the scrub must find them
		for range 20 {
			flipBits(n.dir, rng)
		}
		c.eventually("damage found", func() error {
			if n.volume.Stats().DamagedFragments == 0 {
				return errors.New("none yet")
			}
			return nil
		})
	}
	c.awaitCoded(all, scheme)

	wiped := c.nodes[len(c.nodes)-1]
	had := wiped.Status().Fragments
	wiped.stop()
	wiped.dir = emptyDisk()
	c.start(wiped)
	c.awaitReady(wiped)
	if has := wiped.Status().Fragments; !maps.Equal(has, had) {
		t.Errorf("a wiped node is ready with fragments %v of %v", has, had)
	}
	c.readAll(reader, all)
}

func TestNoCopyIsDroppedUntilEveryFragmentIsSynced(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	failing := c.nodes[3]
	failing.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			return errors.New("input/output error")
		}
		return nil
	})
	all, m := c.fillCold(2, 20), placement.New(c.members, 3)
	stuck := maps.Clone(all)
	maps.DeleteFunc(stuck, func(name string, _ int) bool {
		g := placement.GroupOf(name)
		return !slices.Contains(m.Stripe(g, fourTwo), 3) || slices.Contains(m.Homes(g), 3)
	})
	c.eventually("coding begun", func() error {
		for name := range stuck {
			if slices.ContainsFunc(c.nodes, func(n *testNode) bool { _, ok := n.fragmentOf(name); return ok }) {
				return nil
			}
		}
		return errors.New("no fragment yet")
	})
	c.awaitRounds(c.nodes...)
	for name := range stuck {
		c.eventually("copies of "+name, func() error {
			if copies := copiesOn(c.nodes, name); copies < 3 {
				return fmt.Errorf("%d, and a fragment is not synced", copies)
			}
			return nil
		})
	}

	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.awaitCoded(all, fourTwo)
	c.cutPower(c.nodes...)
	for _, n := range c.nodes[2:] {
		c.start(n)
	}
	c.readAll(c.newClient(), all)
}

func TestARangeIsReadFromItsFragmentAlone(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	name, size := shard.BlobID{Era: 3}.Name(1), 4<<20+3
	content := blobtest.Content(name, size)
	young, small := shard.BlobID{Era: shard.Era(time.Now().Unix())}.Name(1), shard.BlobID{Era: 4}.Name(1)
	for name, size := range (objects{name: size, young: 5000, small: 999}) {
		if err := c.client.Put(t.Context(), name, blobtest.Content(name, size)); err != nil {
			t.Fatal(err)
		}
	}
	c.awaitCoded(objects{name: size}, fourTwo)
	c.awaitRounds(c.nodes...)
	c.awaitCopies(objects{young: 5000, small: 999})

	reader := must(blobclient.New(blobclient.Config{RPC: c.rpcConfig(), Members: c.members, Replicas: 3, HedgeAfter: time.Hour}, quiet, nil))
	defer reader.Close()
	c.readAll(reader, objects{name: size})
	for _, r := range []struct{ offset, length, calls int }{{5, 1000, 1}, {size - 1, 1, 1}, {1 << 20, 2, 2}, {0, size, 4}, {size, 0, 0}} {
		// A node that is slow to answer a ping is passed over, and then all is not well.
		c.eventually(fmt.Sprint(r), func() error {
			before := c.calls(protocol.MethodGet)
			if got, err := reader.Get(t.Context(), name, int64(r.offset), int64(r.length)); err != nil || !bytes.Equal(got, content[r.offset:][:r.length]) {
				t.Fatalf("%v: %d bytes, %v", r, len(got), err)
			}
			if calls := c.calls(protocol.MethodGet) - before; calls != r.calls {
				return fmt.Errorf("%d calls", calls)
			}
			return nil
		})
	}
	if _, err := reader.Get(t.Context(), name, int64(size), 1); !errors.Is(err, blob.ErrInvalid) {
		t.Errorf("a read of the zeros past the end: %v", err)
	}
	if err := c.client.Put(t.Context(), name, []byte("other bytes")); !errors.Is(err, blob.ErrConflict) {
		t.Errorf("other bytes under a coded name: %v", err)
	}

	// One loss too many is an error, but never "not found".
	for _, n := range placement.New(c.members, 3).Stripe(placement.GroupOf(name), fourTwo)[:3] {
		c.nodes[n].stop()
	}
	if _, err := c.newClient().Get(t.Context(), name, 0, 10); !errors.Is(err, blob.ErrUnavailable) {
		t.Errorf("with three of six fragments away: %v", err)
	}
}

func TestCodedBlobsAreListedDeletedAndErased(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(5, 20)
	old := c.nodes[1].dir.Clone()
	c.awaitCoded(all, fourTwo)
	c.nodes[1].stop()
	c.nodes[1].dir = old
	c.start(c.nodes[1])
	c.awaitCoded(all, fourTwo)

	names := slices.Sorted(maps.Keys(all))
	awaitListed := func(want []string) {
		c.eventually("listed", func() error {
			var listed []string
			for after, more := "", true; more; {
				page, err := c.client.List(t.Context(), shard.BlobPrefixOf(1), after, 3)
				if err != nil || page.Partial {
					return fmt.Errorf("a partial page: %v", err)
				}
				listed, more = append(listed, page.Names...), page.More
				if more {
					after = listed[len(listed)-1]
				}
			}
			if !slices.Equal(listed, want) {
				return fmt.Errorf("%v", listed)
			}
			return nil
		})
	}
	onDisk := func() (found int) {
		for _, n := range c.nodes {
			dir := n.dir.Clone()
			for _, file := range must(dir.List()) {
				f := must(dir.Open(file))
				b := make([]byte, must(f.Size()))
				_, _ = f.ReadAt(b, 0)
				for name, size := range all {
					found += bytes.Count(b, blobtest.Content(name, size)[size-64:])
				}
			}
		}
		return found
	}
	awaitListed(names)
	if found := onDisk(); found < len(all) {
		t.Fatalf("the search finds only %d objects", found)
	}

	c.nodes[0].stop()
	if err := c.client.Delete(t.Context(), names); err != nil {
		t.Fatal(err)
	}
	c.start(c.nodes[0])
	awaitListed(nil)
	c.eventually("erased", func() error { return c.client.Erase(t.Context(), shard.BlobPrefixOf(1)) })
	if found := onDisk(); found > 0 {
		t.Errorf("%d parts of deleted objects are on the disks", found)
	}
	c.eventually("not found", func() error {
		if _, err := c.client.Get(t.Context(), names[0], 0, 1); !errors.Is(err, blob.ErrNotFound) {
			return fmt.Errorf("get: %v", err)
		}
		return nil
	})
}

func TestCodingFollowsTheHostsUnderReads(t *testing.T) {
	c := newCluster(t, 6, 3, codingPace)
	all := c.fillCold(6, 16)
	defer c.keepReading(all)()
	c.awaitCopies(all)
	if calls, coding := c.calls(protocol.MethodSlots), c.nodes[0].Status().Coding; calls > 0 || coding != "none" {
		t.Errorf("six hosts made %d calls about fragments, and code by %q", calls, coding)
	}
	grow := func(hosts int) {
		for len(c.nodes) < hosts {
			c.start(c.newNode())
		}
		c.announce()
	}
	drain := func(hosts int) {
		for i := range hosts {
			c.members[i].Draining = true
		}
		c.announce()
	}
	grow(7)
	c.awaitCoded(all, fourTwo)
	grow(10)
	c.awaitCoded(all, sixThree)
	drain(1)
	c.awaitCoded(all, sixThree)
	drain(3)
	c.awaitCoded(all, fourTwo)
	drain(5)
	c.awaitCopies(all)
	for i, n := range c.nodes {
		c.eventually(n.name, func() error {
			if s := n.Status(); len(s.Fragments) > 0 || s.Drained != (i < 5) {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
}

func TestCodedBlobsOutliveAZoneAndAreKeptUpWithCodingOff(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(7, 20)
	c.awaitCoded(all, fourTwo)
	c.pace.CodeAfter, c.pace.RebuildAfter = 0, time.Second
	for _, n := range c.nodes {
		n.stop()
		c.start(n)
	}
	for i := range c.members {
		c.members[i].Zone = fmt.Sprint("zone-", i%3)
	}
	c.announce()
	c.awaitCoded(all, threeThree)
	later := c.fillCold(8, 3)
	c.awaitRounds(c.nodes...)
	c.awaitCopies(later)

	c.nodes[0].stop()
	c.awaitCoded(all, threeThree, c.nodes[0])
	c.nodes[3].stop()
	c.nodes[6].stop()
	c.readAll(c.newClient(), all)
	c.eventually("the loss reported", func() error {
		if s := c.nodes[1].Status(); s.ShortOfCopies < len(all) || s.Unsafe == "" {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
}

// Races seldom reach these guards, so each is forced.
func TestAPartIsDroppedOnlyOnTheWordOfAWholeStripe(t *testing.T) {
	c := newCluster(t, 7, 3, Pace{CompareEvery: time.Hour})
	name := slices.Collect(maps.Keys(c.fillCold(9, 1)))[0]
	c.eventually("three copies", func() error {
		if copies := copiesOn(c.nodes, name); copies < 3 {
			return fmt.Errorf("%d", copies)
		}
		return nil
	})
	for _, n := range c.nodes {
		n.coder.inUse.Store(true) // without waking its rounds
	}
	home := c.nodes[placement.New(c.members, 3).Homes(placement.GroupOf(name))[0]]
	r := home.newRound()
	survey := func() []*census { return r.survey(t.Context(), []string{name}) }
	stays := func(why string, found []*census) {
		r.conclude(found)
		if _, ok := home.volume.Stat(name); !ok {
			t.Fatal("the copy was dropped although", why)
		}
	}
	plan := survey()[0]
	last := slices.IndexFunc(plan.goal, func(p placed) bool { return !r.isSelf(p.node) })
	peer := c.nodes[plan.goal[last].node]
	other := *plan
	other.layout.Sum++
	if r.recode(t.Context(), &other, []int{last}) == nil {
		t.Error("a fragment was made of bytes that are not the writer's")
	}
	if err := r.recode(t.Context(), plan, []int{0, 1, 2, 3, 4, 5}); err != nil {
		t.Fatal(err)
	}
	peer.volume.Drop([]volume.Entry{peer.volume.Parts(name)[len(peer.volume.Parts(name))-1]})
	stays("a fragment is missing", survey())
	if err := r.recode(t.Context(), plan, []int{last}); err != nil {
		t.Fatal(err)
	}

	peer.standing.set(protocol.Members{Version: 1, List: c.members})
	stays("a node goes by another list", survey())
	peer.standing.set(protocol.Members{List: c.members})

	real := peer.peers.assignment.Load()
	peer.peers.assignment.Store(newAssignment(real.Map, true, peer.name, func(n placement.Node) bool { return n == real.self }))
	stays("a node means to pass its fragment on", survey())
	peer.peers.assignment.Store(real)

	found := survey()
	home.peers.assignment.Store(newAssignment(r.Map, true, home.name, r.lost))
	stays("its own assignment has changed", found)
	home.peers.assignment.Store(r.assignment)

	r.conclude(survey())
	if _, ok := home.volume.Stat(name); ok {
		t.Error("the copy stays beside a whole stripe")
	}

	peer.volume.Delete([]string{name})
	late := plan.goal[last].name
	if err := peer.store(protocol.Put{Name: late, Object: checksum.Seal(late, []byte{1})}); !errors.Is(err, volume.ErrDeleted) {
		t.Errorf("a fragment that came after its object's delete: %v", err)
	}
}

func TestCodingStopsBeforeTheIndexOutgrowsMemory(t *testing.T) {
	var members []blob.Member
	for i := range 7 {
		members = append(members, blob.Member{Name: fmt.Sprint(i), Addr: "unused"})
	}
	s := must(New(Config{
		Name: "0", Dir: emptyDisk(), Members: members, Replicas: 3, Coding: true, Pace: codingPace, MemoryBytes: 3 * 2 * partMemoryBytes,
	}, quiet, nil))
	s.SetMembers(members, 0)
	s.coder.filled.Store(true)
	s.pace.CompareEvery = time.Hour // so that one search goes through all groups
	for i, want := range []string{"1 to code, 4+2", "0 to code, none"} {
		name := shard.BlobID{Era: shard.Era(1 + i)}.Name(1)
		if err := s.volume.Put(name, checksum.Seal(name, make([]byte, 1000))); err != nil {
			t.Fatal(err)
		}
		r := s.newRound()
		r.findCold(t.Context())
		if got := fmt.Sprintf("%d to code, %s", len(r.queue), s.Status().Coding); got != want {
			t.Errorf("with %d copies: %s, want %s", 1+i, got, want)
		}
	}
}

package blobserver

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// hostsWith returns the most nodes that have different parts of one form of an object, and how many a read of that needs.
// It looks at the volumes, and shares no code with the repair that it checks.
func hostsWith(nodes []*testNode, object string) (hosts, needed int) {
	needed = 1
	for _, scheme := range append([]stripe.Scheme{{}}, stripe.Schemes[:]...) {
		holders, parts := map[string]bool{}, map[string]bool{}
		for _, n := range nodes {
			for _, p := range n.volume.Parts(object) {
				if f, _ := stripe.Parse(p.Name); f.Scheme == scheme && !p.Damaged {
					holders[n.name], parts[p.Name] = true, true
				}
			}
		}
		count := len(holders)
		if scheme.Data > 0 {
			count = min(count, len(parts))
		}
		if count-max(scheme.Data, 1) > hosts-needed {
			hosts, needed = count, max(scheme.Data, 1)
		}
	}
	return hosts, needed
}

func canLose(nodes []*testNode, all objects, spare int) error {
	for name := range all {
		if hosts, needed := hostsWith(nodes, name); hosts-needed < spare {
			return fmt.Errorf("%s is on %d nodes, and needs %d", name, hosts, needed)
		}
	}
	return nil
}

func (c *cluster) replaceDisk(n *testNode) {
	n.stop()
	n.dir = emptyDisk()
	c.start(n)
}

func fillDisk(n *testNode) { n.dir.SetCapacity(0) }

// hangRounds has a node answer every call and supply nothing, as when its round waits for a write to a frozen disk.
func (c *cluster) hangRounds(n *testNode) (thaw func()) {
	return must(n.fetcher.memory.enter(c.t.Context(), 1<<40))
}

func TestDisksCanBeReplacedInTurnWhileAnotherFormIsOutOfReach(t *testing.T) {
	t.Parallel()
	join := func(c *cluster) { c.start(c.newNode()) }
	for what, test := range map[string]struct {
		hosts  int
		spoil  func(*testNode)
		change func(*cluster)
	}{
		"a stronger scheme on full disks":    {9, fillDisk, join},
		"a stronger scheme on failing disks": {9, func(n *testNode) { n.dir.SetHook(failing(disk.OpWrite)) }, join},
		"other seats":                        {7, fillDisk, join},
		"copies":                             {7, fillDisk, func(c *cluster) { c.members[5].Draining, c.members[6].Draining = true, true }},
	} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, test.hosts, 3, codingPace)
			all := c.fillCold(1, 24)
			c.awaitCoded(all, fourTwo)
			for _, n := range c.nodes {
				test.spoil(n)
			}
			test.change(c)
			c.announce()
			for _, n := range c.nodes[:4] {
				c.replaceDisk(n)
				c.awaitReady(n)
			}
			// Nothing is given more time, and any two hosts must still be spare.
			c.cutPower(c.nodes[4:6]...)
			c.readAll(c.newClient(), all)
		})
	}
}

func TestOneSickPeerHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	for what, sicken := range map[string]func(c *cluster, sick, wiped *testNode) (heal func()){
		"its round hangs": func(c *cluster, sick, _ *testNode) func() {
			return c.hangRounds(sick)
		},
		"its link is cut": func(c *cluster, sick, wiped *testNode) func() {
			c.cut.Store([2]string{sick.name, wiped.name}, true)
			return c.cut.Clear
		},
	} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, 7, 3, codingPace)
			all := c.fillCold(1, 40)
			c.awaitCoded(all, fourTwo)
			sick, wiped := c.nodes[4], c.nodes[5]
			defer sicken(c, sick, wiped)()
			c.replaceDisk(wiped)
			c.awaitReady(wiped)
			if err := canLose(c.nodes, all, 2); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestDeletesDoNotPassForAStalledPeersProgress(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 200)
	maps.Copy(all, c.fillCold(2, 200))
	maps.Copy(all, c.fillCold(3, 200))
	c.awaitCoded(all, fourTwo)
	sick, wiped := c.nodes[6], c.nodes[5]
	defer c.hangRounds(sick)()
	c.replaceDisk(wiped)
	// The sick node owes about 100 repairs. After each round, every node sees one of those objects go.
	for deleted := 0; deleted < 70; {
		c.awaitRound(c.nodes[:6]...)
		short := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return canLose(c.nodes, objects{name: 0}, 2) == nil })
		if len(short) == 0 {
			c.awaitReady(wiped)
			return
		}
		var doomed []string
		for _, n := range c.nodes {
			holds := func(name string) bool { return len(n.volume.Parts(name)) > 0 }
			if i := slices.IndexFunc(short, holds); i >= 0 && !slices.ContainsFunc(doomed, holds) {
				doomed = append(doomed, short[i])
				delete(all, short[i])
			}
		}
		for _, n := range c.nodes {
			n.volume.Delete(doomed)
		}
		deleted += len(doomed)
	}
	t.Errorf("nobody stood in: %v", canLose(c.nodes, all, 2))
}

func TestANodeGetsReadyBesideAPeerWhoseWritesHang(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	hung, restarted, thawed := c.nodes[0], c.nodes[1], make(chan struct{})
	defer close(thawed)
	hung.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpWrite {
			<-thawed
		}
		return nil
	})
	c.fill("a", 5)
	restarted.stop()
	c.start(restarted)
	c.awaitReady(restarted)
	if s := restarted.Status(); s.Objects != 5 || s.Unsafe == "" {
		t.Errorf("while a peer lacks all five copies: %+v", s)
	}
}

func TestAnAddedHostFreesRoomOnFullOnes(t *testing.T) {
	c := newCluster(t, 9, 3, codingPace)
	all := c.fillCold(1, 100)
	c.awaitCoded(all, fourTwo)
	var before []int64
	for _, n := range c.nodes {
		fillDisk(n)
		before = append(before, n.Status().Bytes)
	}
	c.start(c.newNode())
	c.announce()
	for i, had := range before {
		c.eventually("room on "+c.nodes[i].name, func() error {
			if has := c.nodes[i].Status().Bytes; has >= had {
				return fmt.Errorf("it had %d bytes, and has %d", had, has)
			}
			return nil
		})
	}
	c.readAll(c.client, all)
}

func TestRemovingHostsLeavesRoomForNewObjects(t *testing.T) { removeHostsDownTo(t, 5) }

func TestObjectsWithNoSpareFragmentLeaveRoomForNewOnes(t *testing.T) { removeHostsDownTo(t, 4) }

func removeHostsDownTo(t *testing.T, hosts int) {
	c := newCluster(t, 7, 3, codingPace)
	// The fragments are stored as such, since the room of dropped copies may or may not be reclaimed.
	all, m := objects{}, placement.New(c.members, 3)
	for _, n := range c.nodes {
		n.stop()
		c.startFrom(n, c.members) // which repairs nothing meanwhile
	}
	for i := range 200 {
		name, size := fmt.Sprintf("coded/%04d", i), 1000+i*7919%60_000
		if seats := slices.Sorted(slices.Values(m.Stripe(placement.GroupOf(name), fourTwo))); int(seats[fourTwo.Data-1]) >= hosts {
			continue // it would be lost
		}
		content := blobtest.Content(name, size)
		layout := stripe.Layout{Scheme: fourTwo, Size: uint32(size), Sum: checksum.Seal(name, content).Sum()}
		for index, data := range must(fourTwo.Encode(content)) {
			part, n := stripe.Fragment{Object: name, Layout: layout, Index: index}.Name(), m.Stripe(placement.GroupOf(name), fourTwo)[index]
			if err := c.nodes[n].volume.Restore(part, checksum.Seal(part, data)); err != nil {
				t.Fatal(err)
			}
		}
		all[name] = size
	}
	for _, n := range c.nodes {
		n.stop()
		c.start(n)
	}
	c.awaitReady(c.nodes...)
	c.awaitCoded(all, fourTwo)
	left := c.nodes[:hosts]
	for _, n := range left { // three copies would take at least 2.8 times what each has
		n.dir.SetCapacity(n.dir.Used() + n.Status().Bytes*3/2)
	}
	c.cutPower(c.nodes[hosts:]...)
	c.members = slices.Clone(c.members[:hosts])
	c.announceTo(left...)
	for range 3 {
		c.awaitRounds(left...)
	}
	for _, n := range left {
		if err := n.Problem(); err != nil {
			t.Fatal(n.name, err)
		}
	}
	if err := c.client.Put(t.Context(), "new", blobtest.Content("new", 50_000)); err != nil {
		t.Fatal(err)
	}
	c.eventually("a fragment on each host", func() error { return canLose(left, all, hosts-fourTwo.Data) })
	for _, n := range left {
		n.dir.SetCapacity(1 << 40)
	}
	c.awaitCopies(all)
}

func TestCodedBlobsOutliveAZoneAndAHost(t *testing.T) {
	c := newCluster(t, 9, 3, codingPace)
	all := c.fillCold(1, 20)
	c.awaitCoded(all, fourTwo)
	for i := range c.members {
		c.members[i].Zone = fmt.Sprint("zone-", i/3)
	}
	c.announce()
	c.awaitCoded(all, threeThree)
	c.cutPower(c.nodes[5:]...)
	c.readAll(c.newClient(), all)

	c.start(c.nodes[5])
	c.members = slices.Clone(c.members[:6])
	c.announceTo(c.nodes[:6]...)
	c.awaitCoded(all, threeThree, c.nodes[6:]...)
}

// An old disk may have a fragment that has since moved to a peer, and lack the one that took its place.
func TestAFragmentThatAPeerHasTooDoesNotMakeANodeReady(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 24)
	c.awaitCoded(all, fourTwo)
	old, peers := c.nodes[0], c.nodes[1:]
	var thaws []func()
	for _, n := range c.nodes {
		thaws = append(thaws, c.hangRounds(n))
	}
	for name := range all {
		if own := old.volume.Parts(name); len(own) > 0 {
			old.volume.Drop(own)
			peer := peers[slices.IndexFunc(peers, func(n *testNode) bool { return len(n.volume.Parts(name)) > 0 })]
			theirs := peer.volume.Parts(name)[0].Name
			if err := old.volume.Restore(theirs, must(peer.volume.ReadOnce(theirs, 0, blob.ToEnd)).Span); err != nil {
				t.Fatal(err)
			}
		}
	}
	old.stop()
	for _, n := range peers {
		fillDisk(n)
	}
	for _, thaw := range thaws {
		thaw()
	}
	c.start(old)
	c.awaitReady(old)
	if err := canLose(c.nodes, all, 2); err != nil {
		t.Fatalf("%s is ready, but %v", old.name, err)
	}
}

// STR2.
func TestRemovingAZoneLeavesRoomOnDisksThatWereNearlyFull(t *testing.T) {
	t.Parallel()
	for what, pace := range map[string]Pace{"fragments": codingPace, "copies": testPace} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t, 9, 3, pace)
			for i := range c.members {
				c.members[i].Zone = fmt.Sprint("zone-", i/3)
			}
			for _, n := range c.nodes {
				n.stop()
				c.startFrom(n, c.members) // which repairs nothing meanwhile
			}
			all, m := objects{}, placement.New(c.members, 3)
			for i := range 150 {
				name, size := fmt.Sprintf("a/%04d", i), 60_000
				content, nodes := blobtest.Content(name, size), m.Homes(placement.GroupOf(name))
				if what == "fragments" {
					nodes = m.Stripe(placement.GroupOf(name), threeThree)
				}
				layout := stripe.Layout{Scheme: threeThree, Size: uint32(size), Sum: checksum.Seal(name, content).Sum()}
				fragments := must(threeThree.Encode(content))
				for index, n := range nodes {
					part, data := name, content
					if what == "fragments" {
						part, data = stripe.Fragment{Object: name, Layout: layout, Index: index}.Name(), fragments[index]
					}
					if err := c.nodes[n].volume.Restore(part, checksum.Seal(part, data)); err != nil {
						t.Fatal(err)
					}
				}
				all[name] = size
			}
			for _, n := range c.nodes {
				n.stop()
				c.startFrom(n, c.members)
			}
			c.announce()
			c.awaitReady(c.nodes...)
			left := c.nodes[:6]
			for _, n := range left {
				if err := n.volume.Upkeep(t.Context()); err != nil {
					t.Fatal(err)
				}
				n.dir.SetCapacity((n.dir.Used() + n.Status().Bytes/3) * 8 / 7) // three quarters full, beside the reserve
			}
			c.cutPower(c.nodes[6:]...)
			for hosts := 8; hosts >= 6; hosts-- {
				c.members = slices.Clone(c.members[:hosts])
				c.announceTo(left...)
				if what == "fragments" {
					c.awaitRounds(left...)
				}
			}
			compared := c.calls(protocol.MethodCompare)
			c.eventually("repair comes to rest", func() error {
				if c.calls(protocol.MethodCompare) < compared+600 {
					return errors.New("too few comparisons")
				}
				return nil
			})
			for _, n := range left {
				if err := n.Problem(); err != nil {
					t.Fatal(n.name, err)
				}
			}
			c.eventually("the status says why", func() error {
				if why := left[0].Status().Unsafe; !strings.Contains(why, "room") {
					return fmt.Errorf("it says %q", why)
				}
				return nil
			})
			maps.Copy(all, c.fill("new", 10))
			left[0].stop()
			c.start(left[0])
			c.awaitReady(left[0])
			if err := canLose(left, all, 1); err != nil {
				t.Error(err)
			}
			for _, n := range left {
				n.dir.SetCapacity(1 << 40)
			}
			c.eventually("repair goes on once there is room", func() error { return canLose(left, all, 2) })
		})
	}
}

// KN48.
func TestRepairDoesNotWaitForALongMove(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 250)
	c.awaitCoded(all, fourTwo)
	leaver, others := c.nodes[6], c.nodes[:6]
	for _, n := range others { // so that all falls to the node which has its fragments to move
		defer c.hangRounds(n)()
	}
	leaver.stop()
	c.pace.RepairBytesPerSecond = 10 * leastCostBytes
	c.start(leaver)
	c.awaitReady(leaver)
	c.members[6].Draining = true
	c.announce()
	c.awaitRound(leaver)
	if moved := counterValue(leaver.metrics.suppliedParts.WithLabelValues("moved")); moved == 0 || int(moved) > len(all)*3/4 {
		t.Errorf("it moved %.0f fragments before it looked for repairs again", moved)
	}
}

// KN48.
func TestAFragmentThatMovedDuringASurveyIsNotCountedAsMissing(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 1)
	c.awaitCoded(all, fourTwo)
	names := slices.Collect(maps.Keys(all))
	r := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return len(n.volume.Parts(names[0])) == 0 })].newRound()
	torn := &census{object: names[0], parts: r.survey(t.Context(), names)[0].parts[1:]}
	r.takeStock(torn)
	r.aim(torn, r.newRoom(t.Context()))
	r.supplyAll(t.Context(), []*census{torn})
	if !torn.short || r.short.Load() != 0 {
		t.Errorf("the survey found it short: %v; the round counts %d", torn.short, r.short.Load())
	}
}

// KN48.
func TestAnotherHostStandsInForAFullOnesFragments(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 24)
	c.awaitCoded(all, fourTwo)
	full := c.nodes[6]
	full.stop()
	full.dir = emptyDisk()
	fillDisk(full)
	c.start(full)
	c.eventually("six fragments on the others", func() error { return canLose(c.nodes[:6], all, 2) })
}

func TestRemovingOneOfFourZonesLeavesRoom(t *testing.T) {
	isolate.ExpectFailure(t, "STR2", isolate.Limits{}, func(t *testing.T) {
		c := newCluster(t, 4, 3, testPace)
		for i := range c.members {
			c.members[i].Zone = fmt.Sprint("zone-", i)
		}
		c.announce()
		c.awaitCopies(c.fill("a", 200))
		left := c.nodes[:3]
		for _, n := range left {
			if err := n.volume.Upkeep(t.Context()); err != nil {
				t.Skip(err)
			}
			for room := int64(0); room == 0 || n.volume.CheckCapacity() != nil; room += 4 << 10 {
				n.dir.SetCapacity(n.dir.Used() + room)
			}
		}
		c.cutPower(c.nodes[3])
		c.members = slices.Clone(c.members[:3])
		c.announceTo(left...)
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(repairTick) {
			for _, n := range left {
				if err := n.volume.CheckCapacity(); err != nil {
					t.Fatalf("repair has filled %s: %v", n.name, err)
				}
			}
		}
	})
}

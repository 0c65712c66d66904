package blobserver

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Each test here runs under load, and ends by reading back every acknowledged
// object and finding a full set of intact copies of it.

func (c *cluster) verify(l *load, lost ...*testNode) {
	c.t.Helper()
	acked := l.stop()
	c.readAll(c.newClient(), acked)
	c.awaitCopies(acked, lost...)
}

func TestPowerCutsOfAllNodes(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	l := startLoad(t, c.client, false)
	for range 4 {
		c.cutPower(c.nodes...)
		for _, n := range c.nodes {
			c.start(n)
		}
		l.advance()
	}
	c.verify(l)
}

func flipBits(dir *disk.Fake, rng *rand.Rand) {
	files, _ := dir.List()
	for _, name := range files {
		if f, err := dir.Open(name); err == nil {
			size, _ := f.Size()
			for range 1 + size/100_000 {
				dir.FlipBit(name, rng.Int64N(size*8+1))
			}
		}
	}
}

// The next node is spoiled as soon as the last says that it is ready.
func TestEachDiskIsSpoiledInTurn(t *testing.T) {
	for what, spoil := range map[string]func(now, old *disk.Fake) *disk.Fake{
		"wiped":       func(_, _ *disk.Fake) *disk.Fake { return emptyDisk() },
		"rolled back": func(_, old *disk.Fake) *disk.Fake { return old },
		"bits flipped": func(now, _ *disk.Fake) *disk.Fake {
			flipBits(now, rand.New(rand.NewPCG(5, 0)))
			return now
		},
	} {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(what, nodes), func(t *testing.T) {
				c := newCluster(t, nodes, 3, testPace)
				l := startLoad(t, c.client, false)
				var old []*disk.Fake
				for _, n := range c.nodes {
					old = append(old, n.dir.Clone())
				}
				l.advance()
				for i, n := range c.nodes {
					if i%2 == 0 {
						c.cutPower(n)
					}
					n.stop()
					n.dir = spoil(n.dir, old[i])
					c.start(n)
					c.awaitReady(n)
				}
				l.advance()
				c.verify(l)
			})
		}
	}
}

func TestScrubFindsDamageThatNoOneReads(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	unread := c.fill("unread", 200)
	l := startLoad(t, c.client, true)
	rng := rand.New(rand.NewPCG(6, 0))
	for _, n := range c.nodes {
		passes := counterValue(n.metrics.scrubPasses)
		flipBits(n.dir, rng)
		c.eventually("scrubbed and repaired", func() error {
			if counterValue(n.metrics.scrubPasses) < passes+2 || n.volume.DamageFound() == 0 || n.Status().Damaged > 0 {
				return fmt.Errorf("%+v", n.Status())
			}
			return nil
		})
	}
	c.verify(l)
	c.awaitCopies(unread)
}

// No call may fail while only one node is out of order.
func TestServiceGoesOnWithoutOneNode(t *testing.T) {
	for what, fault := range map[string]func(*cluster, *testNode) (undo func()){
		"dead": func(c *cluster, n *testNode) func() {
			c.cutPower(n)
			return func() { c.start(n) }
		},
		"paused": func(c *cluster, n *testNode) func() {
			c.pause(n)
			return func() { c.resume(n) }
		},
		"disk full": func(_ *cluster, n *testNode) func() {
			n.dir.SetCapacity(n.dir.Used())
			return func() { n.dir.SetCapacity(1 << 40) }
		},
		"disk hangs": func(_ *cluster, n *testNode) func() {
			gate := make(chan struct{})
			n.dir.SetHook(func(disk.Op, string) error { <-gate; return nil })
			return func() { close(gate) }
		},
		"fsync fails": func(_ *cluster, n *testNode) func() {
			n.dir.SetHook(failing(disk.OpSync))
			return func() { n.dir.SetHook(nil) }
		},
	} {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(what, nodes), func(t *testing.T) {
				c := newCluster(t, nodes, 3, testPace)
				l := startLoad(t, c.client, true)
				func() {
					defer fault(c, c.nodes[1])()
					l.advance()
					l.advance()
				}()
				l.advance()
				c.verify(l)
			})
		}
	}
}

func failing(bad disk.Op) func(disk.Op, string) error {
	return func(op disk.Op, _ string) error {
		if op == bad {
			return errors.New("input/output error")
		}
		return nil
	}
}

func TestCopiesOfDeadNodesAreRebuilt(t *testing.T) {
	pace := testPace
	pace.RebuildAfter = time.Second
	c := newCluster(t, 5, 3, pace)
	l := startLoad(t, c.client, false)
	for i := range 2 {
		c.cutPower(c.nodes[i])
		l.advance()
		c.awaitCopies(l.stop(), c.nodes[:i+1]...)
		l.restart(fmt.Sprint("after", i))
	}
	for _, n := range c.nodes[:2] {
		n.dir = emptyDisk()
		c.start(n)
	}
	l.advance()
	c.verify(l)
}

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	before, founders := c.fill("before", 200), slices.Clone(c.members)
	stale := c.newClient()
	l := startLoad(t, c.client, true)
	joiners := []*testNode{c.newNode(), c.newNode(), c.newNode()}
	for _, n := range joiners {
		c.start(n)
	}
	for i := range founders {
		c.members[i].Draining = true
	}
	c.announce()
	for _, n := range c.nodes[:3] {
		c.eventually(n.name+" drained", func() error {
			if s := n.Status(); !s.Drained {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
	c.readAll(stale, before) // by referral
	if page, err := stale.List(t.Context(), "", "", 10); err != nil || !page.Incomplete {
		t.Errorf("a client that knows only the drained nodes lists %+v, %v", page, err)
	}
	c.members = c.members[3:]
	c.announce()
	for _, n := range c.nodes[:3] {
		n.stop()
	}
	l.advance()
	c.verify(l)
	c.awaitCopies(before)
}

// Two sets of nodes each believe that the other should hold everything.
func TestNodesThatDisagreeDropNothing(t *testing.T) {
	c := newCluster(t, 6, 3, testPace)
	l := startLoad(t, c.client, true)
	for round := range 6 {
		for i, n := range c.nodes {
			members := slices.Clone(c.members)
			for j := range members {
				members[j].Draining = (j/3 == i/3) == (round%3 != 1 || i%2 == 0)
			}
			n.SetMembers(members, c.version)
		}
		l.advance()
	}
	c.announce()
	c.verify(l)
}

// A node starts from the founders, and hears of later changes a moment after. What
// it could compare by then says nothing about the groups that turn out to be its own.
func TestReadyIsNotWonOnTheFoundingList(t *testing.T) {
	c := newCluster(t, 4, 3, Pace{CompareEvery: time.Hour, RebuildAfter: time.Hour})
	founders, wiped := c.members, c.nodes[0]
	c.members = founders[:3]
	c.announce()
	c.nodes[3].stop()
	wiped.stop()
	all := c.fill("a", 50)

	time.Sleep(5 * repairTick) // for the visits that the change set off, which would fill it
	wiped.dir = emptyDisk()
	c.startFrom(wiped, founders)
	time.Sleep(5 * repairTick)
	if wiped.Ready() == nil {
		t.Error("ready on the founding list")
	}
	for _, peer := range c.nodes[1:3] {
		c.pause(peer)
	}
	wiped.SetMembers(founders[:3], c.version)
	if s := wiped.Status(); s.Objects < len(all) && (s.Why == "" || s.InSync) {
		t.Errorf("with %d objects to hold: %+v", len(all), s)
	}
	for _, peer := range c.nodes[1:3] {
		c.resume(peer)
	}
	c.awaitReady(wiped)
	if s := wiped.Status(); s.Objects != len(all) {
		t.Errorf("ready with %d of %d objects", s.Objects, len(all))
	}
}

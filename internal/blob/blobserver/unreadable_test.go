package blobserver

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// await waits until a node's status is as wanted.
func (c *cluster) await(n *testNode, what string, wanted func(Status) bool) {
	c.t.Helper()
	c.eventually(n.name+" "+what, func() error {
		if s := n.Status(); !wanted(s) {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
}

// dataFiles names a node's segments and large objects.
func (n *testNode) dataFiles() []string {
	return slices.DeleteFunc(must(n.dir.List()), func(name string) bool {
		return !strings.HasSuffix(name, ".seg") && !strings.HasSuffix(name, ".obj")
	})
}

// One node missed the puts, one loses its disk, and the third fails to read for a while.
func TestPassingReadErrorsCostNoCopy(t *testing.T) {
	pace := testPace
	pace.ScrubEvery = time.Hour // the flags must not wait for the next pass
	c := newCluster(t, 3, 3, pace)
	last, wiped, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	absent.stop()
	all := c.fill("a", 5)
	wiped.stop()
	wiped.dir = emptyDisk()
	last.dir.SetHook(failing(disk.OpRead))
	for name := range all {
		last.volume.Verify(name)
	}
	c.start(wiped)
	c.start(absent)
	for _, n := range c.nodes[1:] {
		c.await(n, "in sync", func(s Status) bool { return s.InSync })
	}
	c.await(last, "has met its peers", func(s Status) bool { return len(s.Unreachable) == 0 })
	r := last.peers.assignment.Load()
	last.place(t.Context(), r, last.selectEntries(volume.Copies, &r.mine, "", "", 100))
	if s := last.Status(); s.Objects != len(all) {
		t.Fatalf("the last copies were dropped: %+v", s)
	}
	last.dir.SetHook(nil)
	c.awaitCopies(all)
}

func TestCopiesThatCannotBeOpenedAreReplaced(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 100)
	c.awaitCopies(all)
	for _, n := range c.nodes {
		for _, name := range n.dataFiles() {
			n.unopenable.Store(name, true)
		}
		c.await(n, "repaired", func(s Status) bool { return n.volume.DamageFound() >= int64(len(all)) && s.Damaged == 0 })
		if n.volume.Stats().DiskErrors == 0 {
			t.Error("no disk error was counted")
		}
	}
	c.readAll(c.newClient(), all)
}

// Every node starts while its reads fail, so none can give the others anything.
func TestFilesSkippedAtStartAreReadLater(t *testing.T) {
	pace := testPace
	pace.RebuildAfter = time.Nanosecond // so that only its peers' trouble keeps a node from discarding them
	c := newCluster(t, 3, 3, pace)
	all, doomed := c.fill("a", 100), c.fill("b", 10)
	c.awaitCopies(all)
	c.awaitCopies(doomed)
	for _, n := range c.nodes {
		n.stop()
	}
	var tries [3]atomic.Int64
	for i, n := range c.nodes {
		n.dir.SetHook(func(op disk.Op, name string) error {
			if op == disk.OpRead && strings.HasSuffix(name, ".obj") {
				tries[i].Add(1)
			}
			return failing(disk.OpRead)(op, name)
		})
		c.start(n)
	}
	c.awaitReady(c.nodes...)
	for i, n := range c.nodes {
		if s := n.Status(); s.InSync {
			t.Fatalf("sure of what it lacks, with files unread: %+v", s)
		}
		goal := tries[i].Load() + 2
		c.await(n, "tried again", func(Status) bool { return tries[i].Load() >= goal })
		n.volume.Delete(slices.Collect(maps.Keys(doomed)))
	}
	for _, n := range c.nodes {
		n.dir.SetHook(nil)
	}
	c.awaitCopies(all)
	for _, n := range c.nodes {
		c.await(n, "whole", func(s Status) bool { return s.InSync && s.Objects == len(all) })
	}
}

func TestAFileThatStaysUnreadableIsRemovedOnceReplaced(t *testing.T) {
	pace := testPace
	pace.RebuildAfter = 50 * time.Millisecond
	c := newCluster(t, 3, 3, pace)
	all := c.fill("a", 100)
	c.awaitCopies(all)
	n := c.nodes[0]
	n.stop()
	bad := n.dataFiles()
	for _, name := range bad {
		n.unopenable.Store(name, true)
	}
	c.start(n)
	c.await(n, "in sync", func(s Status) bool { return s.InSync })
	if left := n.dataFiles(); slices.ContainsFunc(bad, func(name string) bool { return slices.Contains(left, name) }) {
		t.Errorf("of %v, some are among %v", bad, left)
	}
	c.awaitCopies(all)
}

func TestAPeerWhoseDiskHangsDoesNotHoldUpARefill(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.fill("a", 50)
	c.awaitCopies(all)
	wiped, hung, sound := c.nodes[0], c.nodes[1], c.nodes[2]
	wiped.stop()
	sound.stop()
	gate := make(chan struct{})
	defer close(gate)
	hung.dir.SetHook(func(disk.Op, string) error { <-gate; return nil })
	wiped.dir = emptyDisk()
	c.startFrom(wiped, c.members)
	wiped.fetcher.timeout = 3 * time.Second
	wiped.SetMembers(c.members, c.version)
	c.await(wiped, "has given up on the hung disk", func(Status) bool { return wiped.fetcher.source(hung.name).hungAt.Load() != nil })
	c.start(sound)
	c.await(wiped, "refilled", func(s Status) bool { return s.Objects == len(all) && s.Why == "" })
}

// The only copies are ones that could not be read, so no comparison has shown the others to lack them.
func TestCopiesThatReadAgainAreNotSafeUntilPeersHaveThem(t *testing.T) {
	for what, restart := range map[string]bool{"flagged": false, "skipped at start": true} {
		t.Run(what, func(t *testing.T) {
			pace := onlyWhenAsked
			pace.ScrubEvery = time.Hour
			c := newCluster(t, 3, 3, pace)
			last, others := c.nodes[0], c.nodes[1:]
			all := c.fill("a", 5)
			c.eventually("copied", func() error {
				last.hurry()
				if s := last.Status(); s.Objects < len(all) {
					return fmt.Errorf("%+v", s)
				}
				return nil
			})
			for _, n := range others {
				n.stop()
				n.dir = emptyDisk()
			}
			for _, name := range last.dataFiles() {
				last.unopenable.Store(name, true)
			}
			if restart {
				last.stop()
				c.start(last)
			}
			read := func() {
				last.volume.LoadUnreadable(t.Context())
				for name := range all {
					last.volume.Verify(name)
				}
			}
			read()
			for _, n := range others {
				c.start(n)
			}
			c.awaitReady(c.nodes...)
			since := time.Now()
			c.eventually("compared", func() error { last.hurry(); return last.peers.unconverged(since) })

			gate := make(chan struct{})
			open := sync.OnceFunc(func() { close(gate) })
			defer open()
			for _, n := range others {
				n.dir.SetHook(func(op disk.Op, _ string) error {
					if op == disk.OpSync {
						<-gate
					}
					return nil
				})
			}
			last.unopenable.Clear()
			read()
			if s := last.Status(); s.Unsafe == "" {
				t.Errorf("safe, with the only copies: %+v", s)
			}
			open()
			c.eventually("safe", func() error {
				if s := last.FreshStatus(); s.Unsafe != "" {
					return fmt.Errorf("%+v", s)
				}
				return nil
			})
			for name := range all {
				if copies := copiesOn(c.nodes, name); copies != 3 {
					t.Errorf("safe, and %s has %d copies", name, copies)
				}
			}
		})
	}
}

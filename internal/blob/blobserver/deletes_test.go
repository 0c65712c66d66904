package blobserver

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

func TestVoidedDeletesTakeNoCopy(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all, survivor, others := c.fill("a", 20), c.nodes[0], c.nodes[1:]
	names := slices.Collect(maps.Keys(all))
	deleteWithoutSurvivor := func() {
		c.awaitCopies(all)
		survivor.stop()
		if err := c.newClient().Delete(t.Context(), names); err != nil {
			t.Fatal(err)
		}
		for _, n := range others {
			c.eventually(n.name+" holds the deletes", func() error {
				if !slices.Contains(must(n.dir.List()), deletesFile) {
					return errors.New("not yet")
				}
				return nil
			})
			n.stop()
		}
	}
	deleteWithoutSurvivor()

	old := c.version
	c.announceTo()
	hear := func(n *testNode) {
		n.VoidDeletes(c.version)
		n.SetMembers(c.members, c.version)
	}
	c.startFrom(survivor, c.members)
	hear(survivor)
	if _, err := survivor.handleDelete(t.Context(), protocol.Delete{Version: old, Names: names}.Encode()); !errors.Is(err, protocol.ErrOldList) {
		t.Errorf("a delete that was held up got %v", err)
	}
	var entries []protocol.Entry
	for _, name := range names {
		e, _ := survivor.volume.Stat(name)
		entries = append(entries, protocol.Entry(e))
	}
	for _, n := range others { // they return, and at first have the old list
		c.startFrom(n, c.members)
		n.SetMembers(c.members, old)
	}
	c.awaitReady(survivor)
	r := survivor.peers.assignment.Load()
	peer, _ := r.Find(others[0].name)
	survivor.offer(t.Context(), r, peer, entries)
	if left := survivor.volume.Stats().Copies; int(left) != len(all) {
		t.Fatalf("%d of the %d last copies are left", left, len(all))
	}
	for _, n := range others {
		hear(n)
		if n.volume.Deleted(names[0]) {
			t.Fatalf("%s remembers a voided delete", n.name)
		}
	}

	// They take the copies back, and hold later deletes across a restart as ever.
	deleteWithoutSurvivor()
	for _, n := range others {
		c.startFrom(n, c.members)
		hear(n)
		if !n.volume.Deleted(names[0]) {
			t.Errorf("%s has forgotten a later delete", n.name)
		}
	}
}

func TestAVoidedDeleteHidesNoCodedObject(t *testing.T) {
	c := newCluster(t, 7, 3, codingPace)
	all := c.fillCold(1, 1)
	c.awaitCoded(all, fourTwo)
	name := slices.Collect(maps.Keys(all))[0]
	stale := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return len(n.volume.Parts(name)) == 0 })]
	// Hosts join, so that the fragments have to be looked for. One node misses that list, and remembers a delete from before it.
	for _, n := range c.nodes {
		defer c.hangRounds(n)()
	}
	for range 14 {
		n := c.newNode()
		c.startFrom(n, c.members)
		defer c.hangRounds(n)()
	}
	c.announceTo(slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == stale })...)
	stale.volume.Delete([]string{name})
	c.readAll(c.client, all)
}

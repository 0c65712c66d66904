package blobserver

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

// killAndSpoil stops the nodes before any table lists an object, and then damages a different chunk of each one's copy.
func (c *cluster) killAndSpoil(name string, size int, nodes ...*testNode) {
	c.cutPower(nodes...)
	for i, n := range nodes {
		for _, file := range must(n.dir.List()) {
			if strings.HasSuffix(file, ".toc") { // a slow run may have had time for one
				_ = n.dir.Remove(file)
			}
		}
		c.spoil(n, blobtest.Content(name, size)[i*30_000:][:64])
	}
}

func (c *cluster) putOne(name string, size int) objects {
	if err := c.client.Put(c.t.Context(), name, blobtest.Content(name, size)); err != nil {
		c.t.Fatal(err)
	}
	return objects{name: size}
}

// OPN1.
func TestCopiesThatAreAllDamagedBeforeTheyAreListedOutliveKills(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.putOne("a", 100_000)
	c.awaitCopies(all)
	c.killAndSpoil("a", all["a"], c.nodes...)
	for range 2 {
		for _, n := range c.nodes {
			c.startFrom(n, c.members) // which repairs nothing meanwhile
			if err := n.volume.Upkeep(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		c.readAll(c.newClient(), all)
		c.cutPower(c.nodes...)
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.awaitCopies(all)
}

func TestRepairReplacesATornWrite(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all, torn := c.putOne("a", 100_000), c.nodes[0]
	c.awaitCopies(all)
	c.killAndSpoil("a", all["a"], torn)
	c.start(torn)
	c.awaitCopies(all)
	if found := torn.volume.DamageFound(); found > 0 {
		t.Errorf("it reports %d damaged copies", found)
	}
}

func TestAWriteThatWasTornOnEveryNodeRaisesNoAlarm(t *testing.T) {
	c := newCluster(t, 3, 3, testPace)
	all := c.putOne("a", 100_000)
	c.awaitCopies(all)
	for _, n := range c.nodes {
		c.killAndSpoil("a", all["a"], n) // in the same chunk, so that nothing can mend it
	}
	for range 2 {
		for _, n := range c.nodes {
			c.start(n)
		}
		for _, n := range c.nodes {
			c.eventually(n.name+" sound", func() error {
				if s := n.Status(); s.Unsafe != "" || !s.InSync || !n.peers.allSound() {
					return fmt.Errorf("%+v", s)
				}
				return n.volume.Upkeep(t.Context())
			})
			if s := n.Status(); s.Objects != 1 || s.Damaged+s.ShortOfCopies > 0 || n.volume.DamageFound() > 0 || n.Problem() != nil {
				t.Errorf("%s: %+v, %v", n.name, s, n.Problem())
			}
		}
		c.cutPower(c.nodes...)
	}
	for _, n := range c.nodes {
		c.start(n)
	}
	c.awaitReady(c.nodes...)
	c.members[0].Draining = true
	c.announce()
	c.eventually("a drain says what it waits for", func() error {
		if s := c.nodes[0].Status(); s.Drained || !strings.Contains(s.Unsafe, "may have torn") {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
	c.members[0].Draining = false
	c.announce()
	client := c.newClient()
	client.SetMembers(c.members, c.version)
	if page, err := client.List(t.Context(), "", "", 10); err != nil || len(page.Names) != 1 {
		t.Fatalf("the search for orphans would find %v: %v", page.Names, err)
	}
	if err := client.Delete(t.Context(), []string{"a"}); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.nodes {
		c.eventually("it leaves "+n.name, func() error {
			if s := n.Status(); s.Objects > 0 || s.DeadBytes > 0 {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
	if _, err := client.Get(t.Context(), "a", 0, blob.ToEnd); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("once it is deleted: %v", err)
	}
}

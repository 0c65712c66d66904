package blobserver

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobclient"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

// giveZones puts each two nodes in a zone.
func (c *cluster) giveZones() {
	for i := range c.members {
		c.members[i].Zone = fmt.Sprint("zone-", i/2)
	}
	c.announce()
}

func TestBlobsMoveIntoZonesUnderLoadAndAreReadThere(t *testing.T) {
	c := newCluster(t, 6, 3, testPace)
	old, l := c.fill("old", 60), startLoad(t, c.client, true)
	c.giveZones()
	l.advance()
	c.verify(l)
	c.awaitCopies(old)
	for name := range old {
		for zone := range 3 {
			if copies := copiesOn(c.nodes[2*zone:][:2], name); copies != 1 {
				t.Fatalf("%s has %d copies in zone %d", name, copies, zone)
			}
		}
	}

	const never = 1 << 50
	reader := must(blobclient.New(blobclient.Config{
		RPC: c.rpcConfig(), Members: c.members, Replicas: 3, Zone: func() string { return "zone-1" }, HedgeAfter: never,
	}, quiet, nil))
	defer reader.Close()
	served := func() (gets float64) {
		for _, n := range c.nodes[2:4] {
			gets += counterValue(n.metrics.calls.WithLabelValues(protocol.MethodGet, "ok"))
		}
		return gets
	}
	before := served()
	c.readAll(reader, old)
	if gets := int(served() - before); gets < len(old) {
		t.Errorf("the reader's zone served %d of %d objects", gets, len(old))
	}
}

func TestOneZoneMayBeLostButOneAloneAcknowledgesNothing(t *testing.T) {
	c := newCluster(t, 6, 3, testPace)
	c.giveZones()
	c.eventually("in sync", func() error {
		for _, n := range c.nodes {
			if !n.Status().InSync {
				return errors.New(n.name)
			}
		}
		return nil
	})
	c.cutPower(c.nodes[:2]...)
	all := c.fill("two-zones", 40)
	c.eventually("absence is proved", func() error {
		if _, err := c.client.Get(t.Context(), "never-put", 0, blob.ToEnd); !errors.Is(err, blob.ErrNotFound) {
			return fmt.Errorf("got %v", err)
		}
		if page, err := c.client.List(t.Context(), "", "", 1000); err != nil || page.Incomplete || !page.Partial || len(page.Names) != len(all) {
			return fmt.Errorf("listed %+v, %v", page, err)
		}
		return nil
	})

	c.cutPower(c.nodes[2])
	c.readAll(c.client, all)
	for name := range c.fill("with-a-spare", 40) {
		if copiesOn(c.nodes[3:4], name) != 1 || copiesOn(c.nodes[4:], name) < 1 {
			t.Fatalf("%s was acknowledged, and is not in both zones", name)
		}
	}

	c.cutPower(c.nodes[3])
	if err := c.client.Put(t.Context(), "one-zone", []byte("x")); !errors.Is(err, blob.ErrUnavailable) {
		t.Errorf("a put to one zone gave %v", err)
	}
	if _, err := c.client.Get(t.Context(), "never-put", 0, blob.ToEnd); !errors.Is(err, blob.ErrUnavailable) {
		t.Errorf("a search in one zone gave %v", err)
	}
}

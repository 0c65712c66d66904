package blobserver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/blobhealth"
)

// DUR2: a query node that could call only its own host's blob node took the store for readable.
func TestAStoreOfWhichFewNodesAnswerCannotBeRead(t *testing.T) {
	c := newCluster(t, 4, 3, testPace)
	for _, n := range c.nodes[2:] {
		n.stop()
	}
	if page, err := c.client.List(t.Context(), "", "", 1); err != nil || page.Few {
		t.Errorf("half of the nodes give %+v, %v", page, err)
	}
	c.nodes[1].stop()
	monitor := blobhealth.New(c.client, blobhealth.Config{ProbeEvery: time.Second})
	go monitor.Run(t.Context())
	c.eventually("the store is probed", monitor.Ready)
	if monitor.Problem() == nil {
		t.Error("one node of four passes for the store")
	}
}

// FLT2: the host that is away has most of the nodes, and only one copy of each object.
func TestAStoreCanBeReadWithoutItsLargestHost(t *testing.T) {
	c := newCluster(t, 7, 3, testPace)
	c.members = slices.Clone(c.members)
	for i := range c.members {
		c.members[i].Host = fmt.Sprint("host-", min(i, 2))
	}
	for _, n := range c.nodes[2:] {
		n.stop()
	}
	if page, err := c.newClient().List(t.Context(), "", "", 1); err != nil || page.Few {
		t.Errorf("two hosts of three give %+v, %v", page, err)
	}
}

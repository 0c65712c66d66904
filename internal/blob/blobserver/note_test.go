package blobserver

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
)

func (c *cluster) cutPowerAndRestart() {
	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
}

// CM8.
func TestALateUploadIsToldOfAfterAPowerCut(t *testing.T) {
	c := newCluster(t, 1, 1, testPace)
	c.fillCold(9000, 1)
	c.fillCold(7, 1)
	c.fillCold(9001, 1)
	for range 2 {
		c.cutPowerAndRestart()
		if page, err := c.newClient().List(t.Context(), "", "", 1); page.OldestArrival != 7 {
			t.Fatalf("the oldest arrival is %d, %v", page.OldestArrival, err)
		}
	}
}

// A7.
func TestTheLatestClaimsOutlastAPowerCutOnAFullDisk(t *testing.T) {
	c := newCluster(t, 1, 1, testPace)
	var made blob.Claims
	for i := range 2 * blob.KeptClaims {
		made = slices.Insert(made, 0, blob.Claim{Time: logtypes.Time(1 + i), Run: ^uint64(i)})
		if err := c.client.AddClaim(t.Context(), made[0], nil); err != nil {
			t.Fatal(err)
		}
		c.nodes[0].dir.SetCapacity(c.nodes[0].dir.Used())
	}
	c.cutPowerAndRestart()
	if kept, err := c.newClient().Claims(t.Context()); !slices.Equal(kept, made[:blob.KeptClaims]) {
		t.Errorf("it has %v, %v", kept, err)
	}
}

package fanout

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/place"
)

const cordonShards = 200

// cordoned is a node with a cordon, and a coordinator. Hosts have two nodes each, so Away and Out differ.
type cordoned struct {
	node, coordinator *Peers
	members           []place.Node
	declined          atomic.Int64
}

func newCordoned(cordon Cordon) *cordoned {
	c := &cordoned{node: NewPeers("q1", nil)}
	c.coordinator = NewPeers("q5", func(_ context.Context, addr string) error { return c.answer(addr) })
	for i := range 6 {
		c.members = append(c.members, place.Node{Name: fmt.Sprint("q", i), Addr: fmt.Sprint("q", i), Host: fmt.Sprint(i / 2)})
	}
	c.node.SetMembers(c.members)
	c.coordinator.SetMembers(c.members)
	c.node.SetCordon(cordon)
	return c
}

func (c *cordoned) answer(addr string) error {
	if cordon := c.node.Cordon(); addr == "q1" && cordon != Serving {
		return cordon
	}
	return nil
}

// servers returns who serves each shard.
func (c *cordoned) servers(t *testing.T) []string {
	var shards []logtypes.Shard
	for s := range logtypes.Shard(cordonShards) {
		shards = append(shards, s)
	}
	result, err := Gather(t.Context(), c.coordinator, Query[Try]{Ask: func(_ context.Context, try Try) (Try, []logtypes.Shard, error) {
		err := c.answer(try.Node.Addr)
		if err != nil {
			c.declined.Add(1)
		}
		return try, nil, err
	}}, shards)
	if err != nil || len(result.Missing) > 0 {
		t.Fatal(result.Missing, err)
	}
	servers := make([]string, cordonShards)
	for _, try := range result.Replies {
		for _, s := range try.Shards {
			servers[s] += try.Node.Name
		}
	}
	return servers
}

func firstChoices(members []place.Node) (names []string) {
	table := place.NewTable(members)
	for s := range logtypes.Shard(cordonShards) {
		names = append(names, table.Rank(s)[0].Name)
	}
	return names
}

func TestACordonedNodesShardsGoToTheStandInsThatItWarms(t *testing.T) {
	for _, cordon := range []Cordon{Away, Out} {
		simtime.Test(t, func(t *testing.T) {
			c := newCordoned(Serving)
			want := firstChoices(c.members)
			for _, standIn := range c.node.StandIns(cordonShards, cordon) {
				for _, s := range standIn.Shards {
					want[s] = standIn.Node.Name
				}
			}
			c.node.SetCordon(cordon)
			if got := c.servers(t); !slices.Equal(got, want) || slices.Contains(got, "q1") {
				t.Errorf("under cordon %d the shards go to %v, and not %v", uint8(cordon), got, want)
			}
			if asIfRemoved := slices.Equal(want, firstChoices(slices.Delete(c.members, 1, 2))); asIfRemoved != (cordon == Out) {
				t.Errorf("under cordon %d, the shards are where a removal puts them: %v", uint8(cordon), asIfRemoved)
			}
		})
	}
}

func TestACordonCostsOneTryAndIsNoticedToEnd(t *testing.T) {
	for _, cordon := range []Cordon{Away, Out} {
		for _, idle := range []bool{false, true} {
			simtime.Test(t, func(t *testing.T) {
				c := newCordoned(cordon)
				keepAsking := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
						c.servers(t)
					}
				}
				keepAsking(10 * time.Second)
				if c.declined.Load() != 1 || c.coordinator.Counts() != (Counts{}) {
					t.Errorf("%d tries were declined; %+v", c.declined.Load(), c.coordinator.Counts())
				}
				c.node.SetCordon(Serving)
				if idle {
					time.Sleep(CordonLag)
				} else {
					keepAsking(2 * cordonPingEvery)
				}
				if !slices.Equal(c.servers(t), firstChoices(c.members)) {
					t.Error("it has not got its shards back")
				}
			})
		}
	}
}

func TestAReturningNodeWarmsForAShardThatIsOnItsWay(t *testing.T) {
	c := newCordoned(Away)
	const moving = 7
	c.node.SetOverrides(place.Overrides{moving: {First: "0", Next: "0/q1"}})
	if !slices.ContainsFunc(c.node.StandIns(cordonShards, Away), func(t Try) bool { return slices.Contains(t.Shards, moving) }) {
		t.Error("it asks nobody for that shard's queries")
	}
}

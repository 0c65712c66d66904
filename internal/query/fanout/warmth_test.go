package fanout

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/bubble"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
)

func TestARestartedNodeIsToldOfQueriesBeforeItIsAskedThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		members := []place.Node{{Name: "a", Addr: "a"}, {Name: "b", Addr: "b"}}
		ranked, shards := place.NewTable(members).Rank(0), []order.Shard{0}
		first, second := ranked[0], ranked[1]
		var standIn *Peers
		standIn = NewPeers(second.Name, func(_ context.Context, addr string) error { standIn.NoteAge(addr, time.Second); return nil })
		restarted := NewPeers(first.Name, nil)
		standIn.SetMembers(members)
		restarted.SetMembers(members)
		expect := func(want *place.Node, by ...*Peers) {
			t.Helper()
			for _, p := range by {
				if got := (&gather[int]{peers: p, table: p.table.Load()}).choose(0, history{}); got.Name != want.Name {
					t.Errorf("%s asks %s", p.self.Name, got.Name)
				}
			}
		}
		expect(first, standIn, restarted)
		standIn.failed(first)
		expect(second, standIn)
		time.Sleep(time.Second)
		if told := standIn.Standbys(shards); len(told) != 1 || told[0].Node.Name != first.Name {
			t.Errorf("told: %v", told)
		}
		restarted.NoteStandIn(shards)
		expect(second, standIn, restarted)
		time.Sleep(warmUp)
		expect(first, standIn, restarted)
	})
}

package fanout

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/place"
)

func TestARestartedNodeIsToldOfQueriesBeforeItIsAskedThem(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		members := []place.Node{{Name: "a", Addr: "a"}, {Name: "b", Addr: "b"}}
		ranked, shards := place.NewTable(members).Rank(0), []logtypes.Shard{0}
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
		if told := standIn.Standbys(shards, nil); len(told) != 1 || told[0].Node.Name != first.Name {
			t.Errorf("told: %v", told)
		}
		restarted.NoteStandIn(shards[0])
		expect(second, standIn, restarted)
		time.Sleep(warmUp)
		expect(first, standIn, restarted)
	})
}

func TestNodesThatRestartTogetherKeepTheirShards(t *testing.T) {
	for uptime, keeps := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		simtime.Test(t, func(t *testing.T) {
			members := []place.Node{{Name: "a", Addr: "a"}, {Name: "b", Addr: "b"}}
			ranked := place.NewTable(members).Rank(0)
			var p *Peers
			p = NewPeers(ranked[1].Name, func(_ context.Context, addr string) error { p.NoteAge(addr, time.Second); return nil })
			p.SetMembers(members)
			p.NoteRestart()
			time.Sleep(uptime)
			choice := func() *place.Node { return (&gather[int]{peers: p, table: p.table.Load()}).choose(0, history{}) }
			p.failed(ranked[0])
			choice() // which pings it
			time.Sleep(time.Second)
			if got := choice(); (got.Name == ranked[0].Name) != keeps {
				t.Errorf("after %v up, it asks %s", uptime, got.Name)
			}
		})
	}
}

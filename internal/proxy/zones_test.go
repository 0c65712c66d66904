package proxy

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

func TestCallsStayInTheZoneWhileItCanTakeThem(t *testing.T) {
	var members []cluster.Member
	for i, zone := range "xxyyzz" {
		members = append(members, cluster.Member{Name: fmt.Sprint("ingest-", i), Role: cluster.Ingest, Host: fmt.Sprint(i), Zone: string(zone)})
	}
	p := New(members, nil, nil, slog.New(slog.DiscardHandler)).On("0", nil)
	p.SetMembers(members)
	pool := p.pool(cluster.Ingest)
	for _, c := range []struct {
		health   health
		inFlight int
		leave    bool
	}{{ready, 0, false}, {ready, spillAt, false}, {silent, 0, true}, {ready, spillAt, true}} {
		for _, b := range pool.near {
			b.set(c.health)
			for range c.inFlight {
				b.inFlight.Add(1)
			}
		}
		left := false
		for range 200 {
			left = left || pool.pick(nil).member.Host > "1"
		}
		if left != c.leave {
			t.Errorf("%+v: some left the zone: %v", c, left)
		}
	}
}

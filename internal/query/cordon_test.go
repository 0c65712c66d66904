package query

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/fanout"
)

func TestANodeThatWasCutOffHasNobodyBuildViews(t *testing.T) {
	c := newCluster(t, 3, 4, withoutHedging)
	c.send(events(1000, 0))
	n := c.nodes[0]
	n.ChangeDuty(func(d *Duty) { d.CutOff = true })
	c.eventually("it is cordoned", func() bool { return n.peers.Cordon() != fanout.Serving })
	for range 3 {
		a, err := n.Query(t.Context(), tenant, Request{SQL: "SELECT sum(k) FROM d", ForAlert: true})
		if err != nil || fmt.Sprint(a.Rows) != "[[4500]]" {
			t.Fatalf("it answered %+v, %v", a, err)
		}
		a.Release()
	}
	for _, other := range c.nodes {
		if other.views.Active() > 0 {
			t.Errorf("%s has a view", other.name)
		}
	}
}

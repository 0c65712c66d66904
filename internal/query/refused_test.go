package query

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func TestAnAlertThatWasRefusedGetsItsViewOnItsOwnNode(t *testing.T) {
	t.Parallel()
	c, limited := newCluster(t, 2, 1, withoutHedging), tenant
	limited.Limits[quota.ConcurrentQueries] = 1
	owner := c.send(events(100, time.Now().UnixNano())).shard
	for i, n := range c.nodes {
		c.must(n.gate.Enter(t.Context(), admit.Tenant(tenant.ID), admit.Repeating, 1))
		// The panel is noted first, and must get no view.
		for _, window := range []string{"1 hour", "5 minutes"} {
			text := "SELECT " + []string{"sum(k)", "sum(v)"}[i] + " FROM d WHERE time > now() - interval '" + window + "'"
			if _, err := n.Query(t.Context(), limited, Request{SQL: text}); !apierr.Is(err, apierr.OverLimit) {
				t.Fatalf("%s got: %v", text, err)
			}
		}
	}
	first, other := c.nodes[0], c.nodes[1]
	if !first.peers.IsFirst(owner) {
		first, other = other, first
	}
	c.eventually("both alerts have views", func() bool { return first.views.Active() >= 2 })
	if first.views.Active() != 2 || other.views.Active() != 0 {
		t.Errorf("the shard's node has %d views, and the other %d", first.views.Active(), other.views.Active())
	}
}

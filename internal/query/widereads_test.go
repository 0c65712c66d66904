package query

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// LIM4
func TestABusyNodeRefusesWideQueriesPastTheirTenantsAllowance(t *testing.T) {
	var idle atomic.Bool
	c := newCluster(t, 1, spacedShards, polling, func(cfg *Config) {
		cfg.Load = func() float64 { return map[bool]float64{false: 1}[idle.Load()] }
	})
	c.must(c.resize(spacedShards))
	n, wide := c.nodes[0], Request{SQL: "SELECT count(*) FROM d", Timeout: MaxTimeout}
	ask := func(req Request) {
		t.Helper()
		_, err := c.try(req)
		c.must(err)
	}
	ask(wide) // It learns the width.
	ask(wide)
	allowance, _ := n.allowances.Get(tenant.ID)
	for range 1000 { // hours' worth
		allowance.ReserveN(time.Now(), allowance.Burst())
	}

	polled := n.leaf.Polled()
	_, err := c.try(wide)
	wantCode(t, err, apierr.OverLimit)
	if n.leaf.Polled() != polled {
		t.Error("the query was refused only after it had read its shards")
	}
	ask(Request{SQL: wide.SQL, Timeout: MaxTimeout, ForAlert: true})
	ask(Request{SQL: "SELECT 1"})
	idle.Store(true)
	ask(wide)
}

package query

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func TestAWarmQueryPassesThoseThatWaitForBuilds(t *testing.T) {
	const warm, cold = "SELECT sum(k) AS s FROM d", "SELECT sum(v) FROM d"
	id, places := admit.Tenant(tenant.ID), int(tenant.Limits.Get(quota.ConcurrentQueries))
	requests := []Request{{SQL: warm}, {SQL: warm, ForAlert: true}, {SQL: "SELECT max(s) FROM (" + warm + ") AS inside", ForAlert: true}}
	for name, clog := range map[string]func(*cluster, *Node){
		"they hold every place": func(c *cluster, n *Node) {
			for range places {
				c.must(n.gate.Enter(t.Context(), id, admit.Repeating, places))
				c.must(n.gate.Enter(t.Context(), id, admit.Alert, places))
			}
		},
		"one has timed out": func(_ *cluster, n *Node) {
			n.limiter.NoteStarved(lane{tenant: tenant.ID}, leastQueries, time.Second)
			for admitted := true; admitted; {
				_, admitted = n.limiter.Enter(t.Context(), lane{tenant: tenant.ID}, leastQueries)
			}
		},
		"they have piled up": func(c *cluster, n *Node) {
			for range places {
				n.cpu.Begin(id, admit.New).Stall()
			}
			c.eventually("the tenant is swamped", func() bool { return n.cpu.Swamped(id, admit.New) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 4, withoutHedging, func(cfg *Config) { cfg.Hurry = false })
			c.send(events(1000, 0))
			c.eventually("the view is warm", func() bool {
				a, err := c.try(Request{SQL: warm})
				c.must(err)
				return a.Stats.BlocksCached > 0
			})
			for _, n := range c.nodes {
				clog(c, n)
			}
			for _, n := range c.nodes {
				for _, req := range requests {
					for _, other := range c.nodes { // as after a restart
						other.answered[textKeyOf(tenant.ID, warm)>>48].Store(0)
					}
					a, err := n.Query(t.Context(), tenant, req)
					if err != nil || fmt.Sprint(a.Rows) != "[[4500]]" {
						t.Fatalf("%+v got %+v, %v", req, a, err)
					}
					a.Release()
				}
			}
			if name == "one has timed out" {
				return // That limit lapses by itself.
			}
			var others sync.WaitGroup
			for _, n := range c.nodes {
				for _, other := range []string{cold, "SELECT k FROM d LIMIT 1", "SELECT 1"} {
					others.Go(func() {
						if _, err := n.Query(t.Context(), tenant, Request{SQL: other}); !apierr.Is(err, apierr.OverLimit) {
							t.Errorf("%s got: %v", other, err)
						}
					})
				}
			}
			others.Wait()
		})
	}
}

// K8
func TestAQueryThatWouldTimeOutInTheQueueIsRefused(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.Processors = 1 })
	c.send(events(1000, 0))
	n, id := c.nodes[0], admit.Tenant(tenant.ID)
	slot, err := n.cpu.Acquire(t.Context(), id, 0)
	c.must(err)
	var ahead sync.WaitGroup
	for range 8 {
		ahead.Go(func() {
			if slot, err := n.cpu.Acquire(t.Context(), id, 0); err == nil {
				slot.Release()
			}
		})
	}
	c.eventually("the queue stands", func() bool { return n.cpu.TooLate(id, admit.New, timeout) })
	if _, err := n.Query(t.Context(), tenant, Request{SQL: "SELECT sum(k) FROM d", Timeout: timeout}); !apierr.Is(err, apierr.OverLimit) {
		t.Errorf("it got %v", err)
	}
	slot.Release()
	ahead.Wait()
	c.expect("SELECT sum(k) FROM d", "[[4500]]")
}

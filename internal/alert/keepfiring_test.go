package alert

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func TestKeepFiringForCountsOnWhenARuleMoves(t *testing.T) {
	const keeping = `{"sql": "SELECT 2", "every": "2s", "for": "0s", "keep_firing_for": "40s"}`
	withCluster(t, 2, 1, func(c *simCluster) {
		id, ranked := c.addRule()
		c.append(id, &rules.PutRule{Rule: id, Seen: 1 << 20, TenantName: "t", Definition: keeping, Addresses: everyKind})
		c.fire("a", "b")
		c.wantOpen(2*pollIdleEvery, "a b")
		c.fire()
		c.wantOpen(10*time.Second, "a b")
		c.fire("b") // Its time starts again.
		c.wantOpen(10*time.Second, "a b")
		c.fire()
		c.wantOpen(5*time.Second, "a b")
		ranked[0].destroy()
		c.wantOpen(14*time.Second, "a b")
		c.wantOpen(7*time.Second, "b")
		c.wantOpen(13*time.Second, "b")
		c.wantOpen(7*time.Second, "")
		c.audience.wantUnheard(c.t, "unknown")
	})
}

func TestKeepFiringForStartsAgainAfterAnEditOrAGap(t *testing.T) {
	const keeping = `{"sql": "SELECT 2", "every": "2s", "for": "0s", "keep_firing_for": "60s"}`
	for name, interrupt := range map[string]func(*simCluster, rules.ID){
		"an edit": func(c *simCluster, id rules.ID) {
			time.Sleep(30 * time.Second)
			c.append(id, &rules.PutRule{Rule: id, Seen: 1 << 20, TenantName: "t", Definition: keeping + " ", Addresses: everyKind})
		},
		"a gap": func(c *simCluster, _ rules.ID) {
			c.setQueriesHanging(true)
			time.Sleep(30 * time.Second)
			c.setQueriesHanging(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, 1, func(c *simCluster) {
				id, _ := c.addRule()
				c.append(id, &rules.PutRule{Rule: id, Seen: 1 << 20, TenantName: "t", Definition: keeping, Addresses: everyKind})
				c.fire("a")
				c.wantOpen(2*pollIdleEvery, "a")
				c.fire()
				c.wantOpen(5*time.Second, "a")
				interrupt(c, id)
				c.wantOpen(55*time.Second, "a")
				c.wantOpen(20*time.Second, "")
			})
		})
	}
}

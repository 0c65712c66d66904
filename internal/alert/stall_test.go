package alert

import (
	"sync/atomic"
	"testing"
	"time"
)

// The evaluator goes on answering heartbeats, as it does when its disk hangs.
func TestAStandbyTakesOverFromAStuckEvaluator(t *testing.T) {
	for name, fault := range map[string]func(*simNode) *atomic.Bool{
		"log":     func(n *simNode) *atomic.Bool { return &n.logHangs },
		"queries": func(n *simNode) *atomic.Bool { return &n.queriesHang },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 4, 1, func(c *simCluster) {
				_, ranked := c.addRule()
				fault(ranked[0]).Store(true)
				c.fire("a")
				c.wantOpen(5*time.Second, "a")
				c.fire("b")
				c.wantOpen(2*time.Minute, "b")

				fault(ranked[0]).Store(false)
				c.fire("c")
				c.wantOpen(5*time.Second, "c")
				if !ranked[0].evaluates() || ranked[1].evaluates() {
					c.t.Error("the first node has not taken its rules back")
				}
				c.audience.wantUnheard(c.t, "unknown")
			})
		})
	}
}

func TestRulesMoveOnlyOnceIfNoNodeGetsAnAnswer(t *testing.T) {
	withCluster(t, 4, 1, func(c *simCluster) {
		_, ranked := c.addRule()
		for _, n := range ranked {
			n.queriesHang.Store(true)
		}
		c.wantOpen(minUnknownAfter+2*time.Second, "unknown")
		if !ranked[1].evaluates() || ranked[2].evaluates() {
			c.t.Error("the second node does not have the rules")
		}
	})
}

func TestAStuckEvaluatorWithNoStandbyGivesNotice(t *testing.T) {
	withCluster(t, 1, 1, func(c *simCluster) {
		_, ranked := c.addRule()
		ranked[0].logHangs.Store(true)
		c.wantOpen(minUnknownAfter+7*time.Second, "unknown")
	})
}

package alert

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
)

// KN15. The node that is cut off is the evaluator, or a reserve that takes all others for dead.
func TestAFalseNoticeIsResolvedThoughItsNodeIsLost(t *testing.T) {
	for _, reader := range []int{0, 5} {
		withCluster(t, 8, 1, func(c *simCluster) {
			_, ranked := c.addRule()
			lost := c.nodes[ranked[0].cfg.Peers.readers(0)[reader].Name]
			lost.cut()
			for i := range 18 { // the rule's state moves on meanwhile
				c.fire([]string{"a", "b"}[i%2])
				time.Sleep(5 * time.Second)
			}
			c.wantOpen(0, "b unknown", notify.PagerDuty)
			lost.destroy()
			c.wantOpen(2*time.Minute, "b", notify.PagerDuty)
		})
	}
}

// KN15.
func TestBlindResolvesSpareATrueOutage(t *testing.T) {
	for _, outageFirst := range []bool{false, true} {
		withCluster(t, 2, 1, func(c *simCluster) {
			_, ranked := c.addRule()
			c.setQueriesHanging(outageFirst)
			time.Sleep(20 * time.Second)
			ranked[1].destroy()
			time.Sleep(20 * time.Second)
			c.setQueriesHanging(true)
			c.wantOpen(resolvesLast+time.Minute, "unknown")
		})
	}
}

// KN15. The node goes on reading the log after its peers have lost it, so it sees the name that follows the skipped one.
func TestAFalseNoticeIsResolvedThoughItsNodeWasApartFirst(t *testing.T) {
	withCluster(t, 3, 1, func(c *simCluster) {
		_, ranked := c.addRule()
		lost := ranked[1]
		lost.setApart()
		time.Sleep(time.Minute)
		lost.cut()
		c.wantOpen(90*time.Second, "unknown", notify.PagerDuty)
		lost.destroy()
		c.wantOpen(blindResolveEvery+resolvesLast, "", notify.PagerDuty)
	})
}

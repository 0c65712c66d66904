package alert

import (
	"testing"
	"time"
)

func (c *simCluster) startWatchdogs() (watchdogs []*simNode) {
	for _, m := range simIngestNodes {
		watchdogs = append(watchdogs, c.start(m.Name, func(cfg *Config) {
			cfg.Watchdogs, cfg.Queries, cfg.Dir = NewPeers(cfg.Peers.pool, simIngestNodes), nil, nil
		}))
	}
	return watchdogs
}

// KN39.
func TestAnIngestNodeSaysOnceThatNoQueryNodeRuns(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		watchdogs := c.startWatchdogs()
		c.fire("a")
		_, ranked := c.addRule()
		if asked := watchdogs[0].questions.Load() + watchdogs[1].questions.Load(); asked > 0 {
			c.t.Errorf("they asked the log %d questions while query nodes ran", asked)
		}
		for _, n := range ranked {
			n.destroy()
		}
		c.wantOpen(minUnknownAfter+7*time.Second, "a unknown")
		c.audience.wantHooked(c.t, "firing a, unknown")
	})
}

// KN39.
func TestAnIngestNodeThatReachesNoQueryNodeRaisesNoFalseAlarm(t *testing.T) {
	withCluster(t, 2, 1, func(c *simCluster) {
		watchdogs := c.startWatchdogs()
		c.addRule()
		for _, n := range watchdogs {
			n.setApart()
		}
		time.Sleep(5 * time.Minute)
		c.audience.wantHooked(c.t, "")
	})
}

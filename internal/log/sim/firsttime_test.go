package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

func TestANewClusterDoesNotTakeItsTimeFromOneSlowClock(t *testing.T) {
	w := &world{rng: rand.New(rand.NewPCG(1, 0)), tuning: core.DefaultTuning(true)}
	w.cluster, w.weather = log.Cluster{Shards: 1, Replicas: 3}, weather{latency: 5 * ms, diskLatency: 10 * ms}
	err := w.catch(func() {
		w.populate(3, 3)
		s := script{w, w.hosts[0], w.hosts[1], w.hosts[2]}
		s.a.skew = -5 * time.Hour
		s.boot(s.a)
		s.boot(s.b)
		s.runFor(2 * time.Second)
		s.boot(s.c)
		s.askAll(s.logs, 5*time.Second)
		for _, o := range s.logs {
			if behind := time.Duration(startTime.Add(s.now) - o.records[len(o.records)-1].Time); behind > time.Minute {
				o.failf("has a stamp that is %v behind", behind)
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
}

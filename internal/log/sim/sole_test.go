package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

// A log's only voter needs no other vote, but a power cut must not free its own for that epoch.
func TestASoleVoterNeverLeadsOneEpochTwice(t *testing.T) {
	for seed := range uint64(24) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(true)}
		w.cluster, w.weather = log.Cluster{Shards: 1, Replicas: 1}, weather{latency: 5 * ms, diskLatency: 50 * ms}
		err := w.catch(func() {
			w.populate(1, 1)
			h := w.hosts[0]
			w.boot(h)
			var led uint64
			for range 5 {
				for giveUp := w.now + 10*time.Second; !h.process.LogStatus(0).Sequencer; w.runFor(ms / 10) {
					if w.now > giveUp {
						w.oracle(0).failf("nobody leads")
					}
				}
				epoch := h.process.LogStatus(0).Epoch
				if epoch <= led {
					w.oracle(0).failf("epoch %d is led again after a power cut", epoch)
				}
				led = epoch
				w.stop(h, true)
				w.start(h)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// A swamp is a cluster in which some disks take between least and most for each fsync.
type swamp struct {
	name                  string
	replicas, hosts, slow int
	least, most           time.Duration
}

var swamps = []swamp{
	{"0.4s", 3, 3, 3, 400 * ms, 400 * ms},
	{"1.5s", 3, 3, 3, 1500 * ms, 1500 * ms},
	{"3s", 3, 3, 3, 3 * time.Second, 3 * time.Second},
	{"10s", 3, 3, 3, 10 * time.Second, 10 * time.Second},
	{"erratic", 3, 3, 3, 400 * ms, 5 * time.Second},
	{"very erratic", 3, 3, 3, 0, 10 * time.Second},
	{"two of three", 3, 3, 2, 3 * time.Second, 5 * time.Second},
	{"one of three", 3, 3, 1, 3 * time.Second, 5 * time.Second},
	{"five replicas", 5, 5, 5, 400 * ms, 5 * time.Second},
	{"three of seven nodes", 3, 7, 3, 400 * ms, 5 * time.Second},
	{"one replica", 1, 1, 1, 3 * time.Second, 5 * time.Second},
}

// fsyncs is the time for that many of the slowest, with some for the fixed timers.
func (c swamp) fsyncs(count time.Duration) time.Duration { return count*c.most + 10*time.Second }

// play runs a script on a cluster whose disks have only just become slow, so that no node knows it yet.
func (c swamp) play(t *testing.T, play func(s script)) {
	t.Run(c.name, func(t *testing.T) {
		t.Parallel()
		for seed := range envNumber(t, "SHARDLOG_SIM_SWAMP_SEEDS", 2) {
			w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(seed%2 == 1)}
			w.cluster, w.weather = log.Cluster{Shards: 5, Replicas: c.replicas}, weather{latency: ms, diskLatency: 2 * ms}
			err := w.catch(func() {
				w.populate(c.hosts, c.hosts)
				for _, h := range w.hosts {
					w.boot(h)
				}
				w.reportDelays(w.ageOfWrite)
				s := script{world: w}
				s.runFor(10 * time.Second)
				s.expectService(true, time.Second)
				for _, h := range w.hosts[:c.slow] {
					h.diskLag, h.diskJitter = c.least, c.most-c.least
				}
				play(s)
			})
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	})
}

// ageOfWrite is about what the server would report as its delay.
func (w *world) ageOfWrite(h *host) time.Duration {
	if h.process.writing == nil {
		return 0
	}
	return w.now - h.process.writeBegan
}

// awaitAppends has every log acknowledge a new record, and answer a read. It keeps all the logs busy meanwhile.
func (s script) awaitAppends(within time.Duration, when string) {
	waiting := map[*oracle]bool{}
	for _, o := range s.logs {
		waiting[o] = true
	}
	for began := s.now; len(waiting) > 0; s.runFor(400 * ms) {
		if s.now-began > within {
			s.failf("%d logs have not served in the %v %s", len(waiting), within, when)
		}
		for _, o := range s.logs {
			h := o.sequencer
			if h == nil {
				continue
			}
			s.call(h, o, protocol.Request{Op: protocol.OpAppend}, func(p *protocol.Reply) {
				if p.Status != protocol.StatusOK {
					return
				}
				s.call(h, o, protocol.Request{Op: protocol.OpCommitted}, func(p *protocol.Reply) {
					if p.Status == protocol.StatusOK {
						delete(waiting, o)
					}
				})
			})
		}
	}
}

func (s script) elections() (count uint64) {
	for _, h := range s.hosts {
		count += h.process.Status().Counters.Elections
	}
	return count
}

func TestLogsOutliveASequencerOnSlowDisks(t *testing.T) {
	for _, c := range swamps {
		c.play(t, func(s script) {
			for range 2 { // first idle, and then under load
				victim := s.logs[0].sequencer
				s.stop(victim, true)
				if c.replicas > 1 {
					s.awaitAppends(c.fsyncs(16), "since a sequencer was killed")
				}
				s.start(victim)
				s.awaitAppends(c.fsyncs(12), "since it was started")
				for began := s.now; victim.process.Status().Waiting > 0; s.askAll(s.logs, 500*ms) {
					if s.now-began > c.fsyncs(16) {
						s.failf("%s has not recovered: %s", victim.name, victim.process.Status().Why)
					}
				}
			}
		})
	}
}

func TestLogsOutliveARestartOfAllOnSlowDisks(t *testing.T) {
	for _, c := range swamps {
		c.play(t, func(s script) {
			for range 2 {
				s.stopAll(s.hosts...)
				for _, h := range s.hosts {
					s.start(h)
				}
				s.awaitAppends(c.fsyncs(16), "since all nodes were started")
			}
		})
	}
}

// Each election costs several fsyncs of service, so leadership must not go round among nodes that are slow alike.
func TestSequencersStayPutOnSlowDisks(t *testing.T) {
	for _, c := range swamps {
		c.play(t, func(s script) {
			s.askAll(s.logs, c.fsyncs(16))
			before := s.elections()
			for range 6 {
				s.awaitAppends(c.fsyncs(4), "of steady work")
				s.runFor(s.upTo(2 * c.most))
			}
			if count := s.elections() - before; count > uint64(len(s.logs)) {
				s.failf("%d logs had %d elections without a fault", len(s.logs), count)
			}
		})
	}
}

// Patience with slow disks must not become patience with one that hangs.
func TestSequencersLeaveAHungDiskAmongSlowOnes(t *testing.T) {
	for _, c := range swamps {
		if c.replicas == 1 {
			continue
		}
		c.play(t, func(s script) {
			s.awaitAppends(c.fsyncs(12), "since the disks became slow")
			s.logs[0].sequencer.slowUntil = s.now + time.Hour
			s.askAll(s.logs, c.fsyncs(6))
			s.awaitAppends(c.fsyncs(16), "since a disk hung")
		})
	}
}

func TestABusyNodeIsDrainedOnSlowDisks(t *testing.T) {
	for _, c := range []swamp{
		{"0.7s", 3, 4, 4, 700 * ms, 700 * ms}, {"5s", 3, 4, 4, 5 * time.Second, 5 * time.Second}, {"erratic", 3, 4, 4, 400 * ms, 5 * time.Second},
	} {
		c.play(t, func(s script) {
			s.list("aBCD")
			for began := s.now; s.hosts[0].process.Status().Replicas > 0; s.askAll(s.logs, 500*ms) {
				if s.now-began > c.fsyncs(60) {
					s.failf("A still has %d replicas", s.hosts[0].process.Status().Replicas)
				}
			}
			s.awaitAppends(c.fsyncs(12), "since A was drained")
		})
	}
}

// TestSeedsWithSwampedDisks is TestSeeds with any of the disks slow for a while, to show that their pace bears on no promise.
func TestSeedsWithSwampedDisks(t *testing.T) {
	runWorlds(t, (*world).build, envNumber(t, "SHARDLOG_SIM_SWAMPED_WORLDS", 60), swampAtRandom)
}

func TestReplicasAreSoundSoonAfterSwampedDisks(t *testing.T) {
	if _, err := simulateWorld((*world).build, 7000599, nil, swampAtRandom); err != nil {
		t.Fatal(err)
	}
}

// That seed's cause, which a change to the protocol can't reshuffle: every batch of a long rewrite has a copied chunk.
func TestAReplicaStaysSoundWhileItsChunksAreCopied(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.tuning.ChunkBytes, s.tuning.CacheBytes = 1, 500
		for _, h := range s.hosts {
			s.restartOn(h, h.dir)
			s.runFor(2 * time.Second)
		}
		s.askAll(s.logs, time.Minute)
		s.runFor(30 * time.Second)

		p := s.a.process
		s.a.diskLag = 50 * ms
		p.OnDamage(p.Extents()[len(p.Extents())-1])
		var unsound, rewriting time.Duration
		for ; p.Status().Rewriting; s.runFor(10 * ms) {
			rewriting += 10 * ms
			if !p.LogStatus(0).Sound {
				unsound += 10 * ms
			}
		}
		if rewriting < 3*time.Second || unsound > 500*ms { // for its checkpoint
			s.failf("an idle replica was not sound for %v of a rewrite of %v", unsound, rewriting)
		}
	})
}

// The disks were slow for their last batch, and have been fast and idle since. Then a campaign's requests are lost.
func TestAnIdleNodeDoesNotKeepThePaceOfADiskThatIsFastAgain(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.runFor(10 * time.Second)
		o := s.oracle(0)
		for _, h := range s.hosts {
			h.diskLag = 20 * time.Second
		}
		s.call(o.sequencer, o, protocol.Request{Op: protocol.OpAppend}, nil)
		s.runFor(5 * time.Minute)
		for _, h := range s.hosts {
			h.diskLag = 0
		}
		s.runFor(30 * time.Second)

		epoch := o.epoch
		s.die(o.sequencer, false)
		campaigns := func(h *host) bool { return h.process != nil && h.process.LogStatus(o.shard).Epoch > epoch }
		for !slices.ContainsFunc(s.hosts, campaigns) {
			s.runFor(ms / 10)
		}
		s.weather.loss = 1
		s.runFor(100 * ms)
		s.weather.loss = 0
		s.runFor(3 * time.Second) // without an append to another log, which would show the disks' pace
		if o.epoch == epoch {
			s.failf("the log has no sequencer 3 s after a campaign's requests were lost")
		}
	})
}

func swampAtRandom(w *world) {
	swamp := func(w *world) {
		which, jitter := w.rng.Uint32()|w.rng.Uint32(), pick(w, 0, 500*ms, 2*time.Second, 5*time.Second)
		for _, h := range w.hosts {
			h.diskJitter = jitter * time.Duration(which>>h.index&1)
		}
	}
	w.weather.faults = append(w.weather.faults, swamp, swamp)
	w.weather.longer, w.weather.faultGap = 20*time.Second, 2*w.weather.faultGap
}

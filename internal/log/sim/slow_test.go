package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// reportDelays has every running node report a delay at each interval, for good.
func (w *world) reportDelays(delayOf func(*host) time.Duration) {
	for _, h := range w.hosts {
		if p := h.process; p != nil {
			w.input(p, 0, func() { p.ReportDelay(delayOf(h)) })
		}
	}
	w.after(core.DelayInterval, func() { w.reportDelays(delayOf) })
}

// TestSeedsWithSlowNodes is TestSeeds with nodes that call themselves slow at any time, truly or not.
func TestSeedsWithSlowNodes(t *testing.T) {
	runSeeds(t, func(w *world) {
		var slow uint32
		w.weather.faults = append(w.weather.faults, func(w *world) { slow = w.rng.Uint32() & w.rng.Uint32() })
		slow = 1 << w.rng.IntN(len(w.hosts))
		w.reportDelays(func(h *host) time.Duration {
			if slow>>h.index&1 == 1 && !w.healed {
				return time.Second
			}
			return ms
		})
	})
}

// With production's timers, and a disk or a network that really is slow. The victim's clock is wrong too.
func TestSequencersLeaveASlowNodeAndComeBack(t *testing.T) {
	t.Run("disk", func(t *testing.T) { testSlowNode(t, 100*ms, 0) })
	t.Run("network", func(t *testing.T) { testSlowNode(t, 0, 100*ms) })
}

func testSlowNode(t *testing.T, diskLag, networkLag time.Duration) {
	for seed := range uint64(10) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(false)}
		w.cluster.Shards, w.cluster.Replicas, w.weather = 12, 3, weather{latency: ms, diskLatency: 2 * ms}
		err := w.catch(func() {
			w.populate(3, 3)
			for _, h := range w.hosts {
				w.boot(h)
			}
			s, delays := script{world: w}, []time.Duration{ms, ms, ms}
			w.reportDelays(func(h *host) time.Duration { return delays[h.index] })
			s.runFor(10 * time.Second)
			victim := w.logs[0].sequencer
			orders := func() int { return victim.process.Status().Sequencers }
			expectOrders := func(want int, when string) {
				if got := orders(); got != want {
					w.failf("%s orders %d logs %s, and not %d", victim.name, got, when, want)
				}
			}
			share := orders()
			victim.skew = -time.Hour

			delays[victim.index] = time.Second
			s.runFor(time.Second)
			delays[victim.index] = ms
			s.runFor(5 * time.Second)
			expectOrders(share, "after a hiccup")

			delays = slices.Repeat([]time.Duration{200 * ms}, 3)
			s.runFor(10 * time.Second)
			expectOrders(share, "while all are slow")

			delays = []time.Duration{ms, ms, ms}
			delays[victim.index], victim.diskLag, victim.networkLag = max(diskLag, ms), diskLag, networkLag
			s.askAll(w.logs, 4*time.Second)
			expectOrders(0, "4 s after it became slow")
			s.expectService(true, time.Second)

			delays[victim.index], victim.diskLag, victim.networkLag = ms, 0, 0
			s.runFor(20 * time.Second)
			expectOrders(0, "soon after it was slow")
			s.runFor(20 * time.Second)
			expectOrders(share, "long after it was slow")
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// While thousands of tenants are made, whichever node orders the control log is late.
func TestABusyControlLogMovesNoLogs(t *testing.T) {
	w := &world{rng: rand.New(rand.NewPCG(1, 0)), tuning: core.DefaultTuning(false)}
	w.cluster.Shards, w.cluster.Replicas, w.weather = 12, 3, weather{latency: ms, diskLatency: 2 * ms}
	err := w.catch(func() {
		w.populate(3, 3)
		for _, h := range w.hosts {
			w.boot(h)
		}
		s, control := script{world: w}, w.logs[0]
		s.runFor(10 * time.Second)
		before := s.elections()
		w.reportDelays(func(h *host) time.Duration {
			if h == control.sequencer {
				return 200 * ms
			}
			return ms
		})
		for range 500 {
			s.call(control.sequencer, control, protocol.Request{Op: protocol.OpAppend}, nil)
			s.runFor(10 * ms)
		}
		if more := s.elections() - before; more > 0 {
			w.failf("there were %d elections", more)
		}
		s.runFor(4 * time.Second)
		if s.elections() == before {
			w.failf("a node that is late beside a quiet control log has kept its logs")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// withManyLogs runs a script on three nodes that have yet to boot.
func withManyLogs(t *testing.T, shards int, run func(script)) {
	w := &world{rng: rand.New(rand.NewPCG(1, 0)), tuning: core.DefaultTuning(false)}
	w.cluster.Shards, w.cluster.Replicas, w.weather = shards, 3, weather{latency: ms, diskLatency: 2 * ms}
	if err := w.catch(func() { w.populate(3, 3); run(script{world: w}) }); err != nil {
		t.Error(err)
	}
}

func (s script) expectOnlyFirstElections() {
	s.runFor(time.Minute)
	if s.elections() != uint64(len(s.logs)) {
		s.failf("%d logs had %d elections", len(s.logs), s.elections())
	}
}

// Founding many logs makes some nodes late, which is no reason to hold all of their elections again.
func TestANodeThatIsLateWhileItFoundsLogsKeepsThem(t *testing.T) {
	withManyLogs(t, 100, func(s script) {
		late := s.hosts[0]
		delays := map[*host]time.Duration{late: time.Second}
		s.reportDelays(func(h *host) time.Duration { return max(delays[h], ms) })
		for _, h := range s.hosts {
			s.boot(h)
			s.runFor(2 * time.Second)
		}
		clear(delays)
		s.expectOnlyFirstElections()
		delays[late] = time.Second
		s.runFor(4 * time.Second)
		if n := late.process.Status().Sequencers; n > 0 {
			s.failf("it still orders %d logs, though it is late without that cause", n)
		}
	})
}

// A founder may be silent for seconds under the others' probes. If they passed it over, it would later take its logs from them.
func TestAFounderThatFallsSilentIsWaitedFor(t *testing.T) {
	withManyLogs(t, 100, func(s script) {
		for _, h := range s.hosts {
			s.boot(h)
		}
		s.runFor(150 * ms) // The first elections are about to begin.
		s.hosts[0].pausedUntil = s.now + 3*time.Second
		s.expectOnlyFirstElections()
	})
}

// A node that is handed many logs is late for their elections, and must not hand all of its own on.
func TestANodeThatIsLateForElectionsKeepsItsLogs(t *testing.T) {
	withManyLogs(t, 300, func(s script) {
		for _, h := range s.hosts {
			s.boot(h)
		}
		s.runFor(10 * time.Second)
		late, leaving := s.hosts[0].process, s.hosts[1].process
		report := func(times int) {
			for range times {
				s.input(late, 0, func() { late.ReportDelay(time.Second) })
				s.runFor(core.DelayInterval)
			}
		}
		report(3)
		s.input(leaving, 0, func() { leaving.SetCordoned(true) })
		s.runFor(core.DelayInterval)
		report(3)
		if late.Status().Sequencers == 0 {
			s.failf("it has handed its logs on")
		}
	})
}

// Every fsync takes seconds, as on a disk that others have swamped. That may cost time, but not all service.
func TestLogsElectASequencerOnVerySlowDisks(t *testing.T) {
	for _, hurry := range []bool{false, true} {
		for seed := range uint64(3) {
			w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(hurry)}
			w.cluster.Shards, w.cluster.Replicas, w.weather = 12, 3, weather{latency: ms, diskLatency: 2 * ms}
			err := w.catch(func() {
				w.populate(3, 3)
				for _, h := range w.hosts {
					h.diskLag = 3 * time.Second
					w.boot(h)
				}
				s := script{world: w}
				s.runFor(2 * time.Minute)
				for _, h := range w.hosts {
					if n := h.process.Status().Leaderless; n > 0 {
						w.failf("%s has %d logs without a sequencer after two minutes", h.name, n)
					}
				}
			})
			if err != nil {
				t.Errorf("seed %d, hurry %v: %v", seed, hurry, err)
			}
		}
	}
}

func TestANewClusterHasOneElectionForEachLog(t *testing.T) { electOnceForEachLog(t, 40) }

// ELC1: a slow disk outlasts the favourite's campaign, and the others must not take that for its end.
func TestANewClusterOnSlowDisksHasOneElectionForEachLog(t *testing.T) { electOnceForEachLog(t, 150) }

// A node that is busy reads late, as one behind a slow link does. The others must not send it the same again meanwhile.
func TestFoundersThatReadLateAreNotSentMore(t *testing.T) {
	found := func(lag time.Duration) (sent int) {
		w := &world{rng: rand.New(rand.NewPCG(1, 0)), tuning: core.DefaultTuning(false)}
		w.cluster.Shards, w.cluster.Replicas, w.weather = 200, 3, weather{latency: ms, diskLatency: 2 * ms}
		err := w.catch(func() {
			w.populate(10, 10)
			for _, h := range w.hosts {
				const heartbeatBytes = 400
				h.networkLag, h.tap = lag, func(_ *host, frame []byte) { sent += max(len(frame)-heartbeatBytes, 0) }
				w.boot(h)
			}
			w.runFor(12 * time.Second)
			for _, h := range w.hosts {
				if s := h.process.Status(); s.Waiting > 0 {
					w.failf("%s has not recovered: %s", h.name, s.Why)
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		return sent
	}
	if prompt, late := found(0), found(500*ms); late > 2*prompt {
		t.Errorf("the founders sent %d bytes, and %d if they read late", prompt, late)
	}
}

func electOnceForEachLog(t *testing.T, mostLagMillis int) {
	for seed := range uint64(5) {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), tuning: core.DefaultTuning(false)}
		w.cluster.Shards, w.cluster.Replicas, w.weather = 40, 3, weather{latency: ms, diskLatency: 2 * ms}
		err := w.catch(func() {
			w.populate(4, 4)
			s := script{world: w}
			for _, h := range w.hosts {
				h.diskLag = time.Duration(w.rng.IntN(mostLagMillis)) * ms
				w.boot(h)
				s.runFor(700 * ms)
			}
			s.runFor(20 * time.Second)
			var elections int
			for _, h := range w.hosts {
				elections += int(h.process.Status().Counters.Elections)
			}
			if elections != w.cluster.Shards+1 {
				w.failf("%d logs had %d elections", w.cluster.Shards+1, elections)
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

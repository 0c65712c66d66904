package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// restartBesideAnAbsentNode aims at pledges. One node dies or is cut off, perhaps
// just after it has committed with one other alone. Those that are left then
// restart in turn, on any disk, while the first comes and goes.
func (w *world) restartBesideAnAbsentNode() {
	absent := w.victim()
	for _, h := range w.hosts {
		h.backups = append(h.backups, h.dir.Clone())
	}
	w.cutOff(w.anyHost())
	steps := []func(){
		func() { w.restart(w.anyHost(), w.chance(0.5)) },
		func() { w.cutOff(absent) },
		func() { w.cutOff(w.anyHost()) },
		w.rollBack, w.rollBack, w.wipe, w.cutOneWay,
		func() { // only a copy from while a pledge stood recovers by it unaided
			h := w.anyHost()
			backup := h.dir.Clone()
			w.unlessHealed(w.upTo(time.Second), func() { w.restore(h, backup) })
		},
	}
	at := w.upTo(2 * time.Second)
	w.unlessHealed(at, func() {
		w.cutOff(absent)
		if w.chance(0.3) {
			w.stop(absent, true)
		}
	})
	for range 6 {
		at += w.upTo(pick(w, 50*ms, 1500*ms))
		w.unlessHealed(at, pick(w, steps...))
	}
	w.after(at+w.outage(), func() { w.start(absent) })
}

// TestSeedsWithAnAbsentNode is TestSeeds with that fault as every other one.
func TestSeedsWithAnAbsentNode(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.weather.faultGap *= 4
		w.weather.faults = append(w.weather.faults, slices.Repeat([]func(*world){(*world).restartBesideAnAbsentNode}, len(w.weather.faults))...)
	})
}

// inEveryRole plays a script on three nodes, with each of them in each part.
func inEveryRole(t *testing.T, play func(s script)) {
	for seed := range uint64(24) {
		playScript(t, seed, 3, 3, func(s script) {
			order := s.rng.Perm(3)
			s.a, s.b, s.c = s.hosts[order[0]], s.hosts[order[1]], s.hosts[order[2]]
			s.expectService(true, 3*time.Second)
			play(s)
		})
	}
}

// die stops h for good, with no word to its peers unless they find its port closed.
func (s script) die(h *host, portClosed bool) {
	s.split(func(other *host) bool { return other == h })
	s.count(h.process)
	h.process, h.dir = nil, h.dir.Crash()
	if portClosed {
		s.refuseForGood(h)
	}
}

func (s script) refuseForGood(h *host) {
	if h.process != nil {
		return
	}
	for _, other := range s.hosts {
		if p := other.process; p != nil {
			s.input(p, 0, func() { p.Unreachable(h.id, true) })
		}
	}
	s.after(100*ms, func() { s.refuseForGood(h) })
}

func (s script) restartOn(h *host, dir *disk.Fake) {
	s.stop(h, false)
	h.dir = dir
	s.start(h)
}

// insist vouches for the running nodes, whatever a plan would say.
func (s script) insist() {
	running := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.process == nil })
	orders := recovery.Orders{Vouch: true}
	for _, h := range running {
		orders.Answering = append(orders.Answering, h.name)
	}
	for _, h := range running {
		orders.Incarnation = h.process.Survey().Incarnation
		s.must(h.process.Recover(orders))
	}
}

// loseDisk restarts h on a copy from before its pledge, or else on an empty disk. An operator then has it
// recover by any pledge that A holds. Without a pledge, to vouch for the copy would only be a lie.
func (s script) loseDisk(h *host, old *disk.Fake) {
	empty := s.chance(0.5)
	if empty {
		old = s.emptyDisk()
	}
	s.restartOn(h, old)
	s.runFor(time.Second)
	if empty || s.a.process.Status().HeldPledges == len(s.logs) {
		s.insist()
	}
}

// A disk that does not name the holder of the pledge takes one command, which loses nothing.
func TestANodeRestartsWhileAnotherIsDead(t *testing.T) {
	for _, name := range []string{"own", "rewritten", "copied since the pledge", "old", "empty"} {
		t.Run(name+" disk", func(t *testing.T) {
			inEveryRole(t, func(s script) {
				old := map[*host]*disk.Fake{s.a: s.a.dir.Clone(), s.b: s.b.dir.Clone()}
				portClosed := s.chance(0.5)
				s.die(s.c, portClosed)
				for _, h := range []*host{s.b, s.a, s.b} {
					if !portClosed {
						s.runFor(time.Duration(s.tuning.GoneAfter)*core.TickInterval + 3*time.Second)
					}
					s.expectService(true, 3*time.Second)
					var dir *disk.Fake
					switch name {
					case "rewritten":
						extents := h.process.Extents()
						h.process.OnDamage(extents[len(extents)-1])
						s.runFor(5 * time.Second)
					case "copied since the pledge":
						dir = h.dir.Clone()
						s.expectService(true, time.Second)
					case "old":
						dir = old[h].Clone()
					case "empty":
						dir = s.emptyDisk()
					}
					s.stop(h, true)
					s.restartOn(h, cmp.Or(dir, h.dir))
					if name == "old" || name == "empty" {
						s.runFor(2 * time.Second)
						s.expectService(false, 5*time.Second)
						s.expectNeed(recovery.NeedsVouching)
						s.vouch()
					}
					s.expectService(true, 5*time.Second)
				}
				s.finish()
			})
		})
	}
}

// Promise 133 says "on any disk". Keeping it would bring back NJ2, which loses data.
func TestAnEmptyDiskResumesAloneWhileAnotherIsDead(t *testing.T) {
	isolate.ExpectFailure(t, "RD2", isolate.Limits{}, func(t *testing.T) {
		inEveryRole(t, func(s script) {
			s.die(s.c, true)
			s.expectService(true, 3*time.Second)
			s.restartOn(s.b, s.emptyDisk())
			s.expectService(true, 5*time.Second)
			s.finish()
		})
	})
}

// A keeps the pledge, and does not ask for it again. B's new disk must come to name A all the same.
func TestAPledgeIsStoredAgainOnANewDisk(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.die(s.c, true)
		s.expectService(true, 3*time.Second)
		s.restartOn(s.b, s.emptyDisk())
		s.runFor(5 * time.Second)
		s.vouch()
		s.expectService(true, 5*time.Second)
		s.restartOn(s.b, s.b.dir)
		s.expectService(true, 5*time.Second)
		s.finish()
	})
}

// B keeps its pledge through runs that never get to give one.
func TestANodeRestartsAgainAndAgainWhileAnotherIsDead(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.die(s.c, true)
		s.runFor(500 * ms)
		for range 10 {
			s.restartOn(s.b, s.b.dir)
			s.askAll(s.logs, 0)
			s.runFor(s.upTo(300 * ms))
		}
		s.expectService(true, 5*time.Second)
		s.finish()
	})
}

// commitWithoutA cuts A off, and gives B and C the chance to commit. Its peers do not take A for gone.
func (s script) commitWithoutA() {
	s.split(func(h *host) bool { return h == s.a })
	s.askAll(s.logs, 4*time.Second)
}

// B and C committed records that A lacks. A pledge says so, and B's old disk waits for C.
func TestAPledgeCoversWhatCameBeforeIt(t *testing.T) {
	inEveryRole(t, func(s script) {
		old := s.b.dir.Clone()
		s.commitWithoutA()
		s.a.slowUntil = s.now + 500*ms
		s.die(s.c, true)
		s.runFor(s.upTo(time.Second)) // often long enough to pledge, but not for A to catch up
		s.loseDisk(s.b, old)
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	})
}

// A has released B, which then commits with C. The pledge must not be offered again, even to an operator.
func TestAPledgeThatWasReleasedIsNotOffered(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.split(func(h *host) bool { return h == s.c })
		s.askAll(s.logs, 12*time.Second)
		old := s.b.dir.Clone()
		s.a.cut[s.c.index], s.c.cut[s.a.index] = false, false // so that only A hears from C
		s.askAll(s.logs, 3*time.Second)
		s.commitWithoutA()
		s.die(s.c, true)
		s.loseDisk(s.b, old)
		s.askAll(s.logs, 5*time.Second)
		s.finish()
	})
}

// C returns just as A is cut off, so nothing releases B. Were B to go on with C, A's pledge would be false.
func TestAPledgeIsKeptWhenTheAbsentNodeReturns(t *testing.T) {
	for name, restarts := range map[string]bool{"by the run that gave it": false, "by a later run": true} {
		t.Run(name, func(t *testing.T) {
			inEveryRole(t, func(s script) {
				s.split(func(h *host) bool { return h == s.c })
				s.askAll(s.logs, 15*time.Second)
				if restarts {
					s.restartOn(s.b, s.b.dir)
					s.askAll(s.logs, 2*time.Second)
				}
				old := s.b.dir.Clone()
				s.commitWithoutA()
				s.die(s.c, true)
				s.restartOn(s.b, old)
				s.expectService(true, 10*time.Second)
				s.finish()
			})
		})
	}
}

// A's earlier run had a clock that was ahead, and so the higher incarnation. A late frame from it looks like a restart.
func TestAPledgeOutlastsNewsOfARestart(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.a.skew = time.Hour
		s.restartOn(s.a, s.a.dir)
		s.runFor(time.Second)
		late := s.a.lastFrame
		s.stopAll(s.hosts...)
		s.a.skew = 0
		for _, h := range s.hosts {
			s.start(h)
		}
		s.expectService(true, 3*time.Second)
		s.split(func(h *host) bool { return h == s.c })
		s.askAll(s.logs, 15*time.Second)

		old := s.b.dir.Clone()
		s.split(func(h *host) bool { return h == s.a })
		s.must(s.b.process.Receive(s.a.id, late))
		s.commitWithoutA()
		s.die(s.c, true)
		s.restartOn(s.b, old)
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	})
}

// C is still the sequencer, and reaches B's new run before A's report does.
func TestARestartedNodeAcknowledgesNothingToTheAbsentOne(t *testing.T) {
	t.Run("and may be released", func(t *testing.T) { restartBesideTheAbsentSequencer(t, true) })
	t.Run("and stays bound", func(t *testing.T) { restartBesideTheAbsentSequencer(t, false) })
}

func restartBesideTheAbsentSequencer(t *testing.T, mayAskForRelease bool) {
	inEveryRole(t, func(s script) {
		o := s.oracle(0)
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == o.sequencer })
		s.a, s.b, s.c = others[0], others[1], o.sequencer
		old := s.b.dir.Clone()

		// A is cut off as soon as it holds the pledges, which is usually before any election.
		s.split(func(h *host) bool { return h == s.c })
		s.a.process.Unreachable(s.c.id, true)
		s.b.process.Unreachable(s.c.id, true)
		for s.a.process.Status().HeldPledges < len(s.logs) {
			s.runFor(ms)
		}
		s.split(func(h *host) bool { return h == s.a })
		s.restartOn(s.b, s.b.dir)
		s.call(s.c, o, protocol.Request{Op: protocol.OpAppend}, nil)
		s.runFor(500 * ms)

		// B has stored that record. Now it hears from A too, and so comes to count.
		s.a.cut[s.b.index], s.b.cut[s.a.index] = false, false
		if !mayAskForRelease {
			s.b.tap = func(*host, []byte) { s.b.cut[s.a.index] = s.b.process.Survey().Pledges > 0 }
		}
		s.runFor(500 * ms)
		s.b.tap = nil
		s.die(s.c, true)
		s.loseDisk(s.b, old)
		s.askAll(s.logs, 5*time.Second)
		s.finish()
	})
}

func TestAnOperatorFreesANodeWhoseHolderIsDead(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.split(func(h *host) bool { return h == s.c })
		s.askAll(s.logs, 15*time.Second)
		s.die(s.a, true)
		s.runFor(2 * time.Second)
		s.expectService(false, 5*time.Second)
		s.expectNeed(recovery.NeedsVouching)
		s.vouch()
		s.expectService(true, 5*time.Second)
		s.finish()
	})
}

// C stays cut off from A, but is back in touch with B. They are a majority, and must not depend on A for as long as that lasts.
func TestAPledgeEndsOnceItsGiverReachesTheAbsentNode(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.split(func(h *host) bool { return h == s.c })
		s.askAll(s.logs, 15*time.Second)
		s.b.cut[s.c.index], s.c.cut[s.b.index] = false, false
		s.askAll(s.logs, 3*time.Second)
		s.die(s.a, true)
		s.expectService(true, 5*time.Second)
		s.finish()
	})
}

// A rolling restart goes on as soon as each node is ready. C's host is dead, so it refuses no connection.
func TestNodesRestartInQuickSuccessionWhileAnotherIsSilent(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.die(s.c, false)
		s.askAll(s.logs, 15*time.Second)
		for _, h := range []*host{s.b, s.a, s.b} {
			s.restartOn(h, h.dir)
			s.expectService(true, 3*time.Second)
		}
		s.finish()
	})
}

// intercept cuts a link for as long as during runs, and returns the frames that were meant for it.
func (s script) intercept(from, to *host, during func()) (frames [][]byte) {
	from.cut[to.index] = true
	from.tap = func(dest *host, frame []byte) {
		if dest == to {
			frames = append(frames, frame)
		}
	}
	during()
	from.cut[to.index], from.tap = false, nil
	return frames
}

func (s script) deliver(from, to *host, frames [][]byte) {
	for _, frame := range frames {
		s.must(to.process.Receive(from.id, frame))
	}
}

// B's answer leaves under a raised incarnation, since B has just heard of an earlier run whose clock
// was ahead. So it outranks B's next run, which A has not bound, and must not become a pledge.
func TestAPledgeFromARunThatHasEndedIsNotHeld(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.b.skew = time.Hour
		s.restartOn(s.b, s.b.dir)
		s.runFor(time.Second)
		news := [][]byte{s.c.lastFrame}
		s.stopAll(s.hosts...)
		s.b.skew = 0
		for _, h := range s.hosts {
			s.start(h)
		}
		s.expectService(true, 3*time.Second)
		s.runFor(time.Second)
		old := s.b.dir.Clone()

		s.split(func(h *host) bool { return h == s.c })
		s.runFor(20 * ms)
		request := s.intercept(s.a, s.b, func() {
			s.a.process.Unreachable(s.c.id, true)
			s.a.process.Flush()
		})
		answer := s.intercept(s.b, s.a, func() {
			s.b.process.Unreachable(s.c.id, false)
			s.deliver(s.a, s.b, request)
			s.deliver(s.c, s.b, news)
			s.b.process.Flush()
			s.count(s.b.process)
			s.b.process = nil
		})

		// B's next run hears from both others, and A still does not hear from C.
		s.b.cut[s.c.index], s.c.cut[s.b.index] = false, false
		s.start(s.b)
		s.runFor(time.Second)
		s.split(func(h *host) bool { return h == s.a })
		s.runFor(20 * ms)
		s.deliver(s.b, s.a, answer)
		s.commitWithoutA()
		s.die(s.c, true)
		s.loseDisk(s.b, old)
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// In all of these the oracle fails at a stamp that is ahead of the true time.

// askTime asks every node. It fails at a wrong answer, and reports whether any came.
func (s script) askTime() (known bool) {
	for _, h := range s.hosts {
		for _, o := range s.logs {
			s.callForTime(h, o, func() { known = true })
		}
	}
	s.runFor(500 * ms)
	return known
}

func (w *world) callForTime(h *host, o *oracle, answered func()) {
	sent := startTime.Add(w.now)
	w.call(h, o, protocol.Request{Op: protocol.OpTime}, func(p *protocol.Reply) {
		if p.Status != protocol.StatusOK {
			return
		}
		if p.Time < sent.Add(-2*time.Second) || p.Time > startTime.Add(w.now+2*time.Second) {
			w.failf("%s gives a time that is off by %v", h.name, time.Duration(p.Time-sent))
		}
		answered()
	})
}

func (s script) expectStampsToTrailBy(least, most time.Duration) {
	s.expectService(true, 3*time.Second)
	for _, o := range s.logs {
		if trail := time.Duration(startTime.Add(s.now) - o.records[len(o.records)-1].Time); trail < least || trail > most {
			o.failf("stamps trail by %v", trail)
		}
	}
}

func TestSeedsAgreeOnTheRightTimeOrNone(t *testing.T) {
	for seed := range uint64(40) {
		_, err := simulate(seed, nil, func(w *world) {
			var ask func()
			ask = func() {
				if !w.healed {
					w.callForTime(w.anyHost(), pick(w, w.logs...), func() {})
					w.after(w.upTo(100*ms), ask)
				}
			}
			w.after(time.Second, ask)
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// L3. One clock is wrong at a time, for longer than a leap is doubted.
func TestAnOldReadingOfAWrongClockMakesNoMajority(t *testing.T) {
	for seed := range uint64(6) {
		playScript(t, seed, 3, 3, func(s script) {
			a, b, c := s.hosts[seed%3], s.hosts[(seed+1)%3], s.hosts[(seed+2)%3]
			b.skew = 30 * time.Second
			s.expectService(true, 3*time.Second)
			s.die(b, false)
			s.runFor(3 * time.Second)
			a.skew, c.skew = 0, 30*time.Second
			s.expectService(true, 90*time.Second)
			if s.askTime() {
				s.failf("two clocks that differ give an agreed time")
			}
		})
	}
}

// K3.
func TestStampsDoNotFollowClocksThatLeapForMinutes(t *testing.T) {
	for seed := range uint64(4) {
		playScript(t, seed, 3, 3, func(s script) {
			s.expectService(true, 3*time.Second)
			for _, skew := range []time.Duration{365 * 24 * time.Hour, -time.Hour, 0} {
				if seed%2 == 0 {
					s.stopAll(s.hosts...)
				}
				for _, h := range s.hosts[seed/2:] {
					h.skew = skew
				}
				for _, h := range s.hosts {
					s.start(h)
				}
				s.expectService(true, time.Minute)
			}
			s.expectStampsToTrailBy(0, 70*time.Second) // a restart can't carry on the minute for which they stood
			if !s.askTime() {
				s.failf("the time is unknown")
			}
		})
	}
}

func TestStampsCatchUpAfterTheClusterWasSwitchedOff(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.expectService(true, 3*time.Second)
		s.stopAll(s.hosts...)
		s.runFor(time.Hour)
		for _, h := range s.hosts {
			s.start(h)
		}
		s.expectStampsToTrailBy(time.Hour, 2*time.Hour)
		if !s.askTime() {
			s.failf("the time is unknown")
		}
		s.runFor(10*time.Minute + 5*time.Second)
		s.expectStampsToTrailBy(0, 2*time.Second)
	})
}

// K3. To the nodes this is the history above, so the stamps must follow in the end: but only then, and no further than the clocks.
// That no event or key goes early for it is tested in retention and shard.
func TestStampsFollowAMajorityThatStaysWrongOnlyAfterTenMinutes(t *testing.T) {
	playScript(t, 1, 3, 3, script.bootAnHourAhead)
	// Nodes that share a machine follow without a restart too, since it may have been suspended.
	playScript(t, 1, 3, 3, func(s script) {
		s.stopAll(s.hosts...)
		s.oneMachine = true
		for _, h := range s.hosts {
			s.start(h)
		}
		s.runFor(3 * time.Minute) // the clocks settle
		s.expectService(true, 3*time.Second)
		s.leapAnHour()
	})
}

func (s script) bootAnHourAhead() {
	s.expectService(true, 3*time.Second)
	s.stopAll(s.hosts...)
	s.leapAnHour()
}

func (s script) leapAnHour() {
	for _, h := range s.hosts {
		h.skew = time.Hour
		s.start(h)
	}
	s.runFor(10*time.Minute - 4*time.Second)
	s.expectService(true, 3*time.Second)
	s.allowedLead = time.Hour
	s.runFor(time.Minute)
	s.expectStampsToTrailBy(-time.Hour, 2*time.Second-time.Hour)
}

func TestNoWrongTimeIsAgreedAfterEveryMachineBootsWithIt(t *testing.T) {
	isolate.ExpectFailure(t, "K3", isolate.Limits{}, func(t *testing.T) {
		playScript(t, 1, 3, 3, func(s script) {
			s.bootAnHourAhead()
			s.askTime()
		})
	})
}

func TestNoWrongTimeIsAgreedAfterAnEarlyOrASmallStep(t *testing.T) {
	for name, c := range map[string]struct{ uptime, step time.Duration }{"early": {time.Minute, time.Hour}, "small": {3 * time.Minute, 50 * time.Second}, "one machine": {3 * time.Minute, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			var agreed bool
			playScript(t, 1, 3, 3, func(s script) {
				s.expectService(true, 3*time.Second)
				s.stopAll(s.hosts...)
				s.oneMachine = name == "one machine"
				s.runFor(time.Hour)
				for _, h := range s.hosts {
					s.start(h)
				}
				s.runFor(c.uptime)
				s.a.skew, s.b.skew, s.c.skew = c.step, c.step, c.step
				s.runFor(3 * time.Second)
				for _, h := range s.hosts {
					s.call(h, s.oracle(0), protocol.Request{Op: protocol.OpTime}, func(p *protocol.Reply) {
						agreed = agreed || p.Status == protocol.StatusOK && p.Time > startTime.Add(s.now+c.step/2)
					})
				}
				s.runFor(time.Second)
			})
			isolate.ExpectFailure(t, "K3", isolate.Limits{}, func(t *testing.T) {
				if agreed {
					t.Error("the wrong time is agreed")
				}
			})
		})
	}
}

func TestTheTimeIsKnownOnceClocksThatTheStampsFollowedAreSetRight(t *testing.T) {
	isolate.ExpectFailure(t, "KN34", isolate.Limits{}, func(t *testing.T) {
		playScript(t, 1, 3, 3, func(s script) {
			s.bootAnHourAhead()
			s.a.skew, s.b.skew, s.c.skew = 0, 0, 0
			s.expectTime()
		})
	})
}

func (s script) expectTime() {
	s.runFor(3 * time.Second)
	if !s.askTime() {
		s.failf("the time is unknown")
	}
}

// K3, KN34. One node that has run through the leap is enough, and the rest know it from that one when it restarts in its turn.
func TestALeapThatAnyNodeRanThroughIsNotFollowed(t *testing.T) {
	for rebooted := range 3 {
		playScript(t, uint64(rebooted), 3, 3, func(s script) {
			s.expectService(true, 3*time.Second)
			s.stopAll(s.hosts[:rebooted]...)
			for _, h := range s.hosts {
				h.skew = time.Hour
				s.start(h)
			}
			s.expectService(true, 5*time.Second)
			s.askTime()
			s.stopAll(s.c)
			s.start(s.c)
			s.runFor(11 * time.Minute)
			s.askTime()
			s.expectStampsToTrailBy(0, 2*time.Second)

			s.a.skew, s.b.skew, s.c.skew = 0, 0, 0
			s.expectTime()
		})
	}
}

func TestClocksThatWerePutRightAreFollowedOnAnOperatorsWord(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.stopAll(s.hosts...)
		s.runFor(time.Hour)
		for _, h := range s.hosts {
			h.skew = -time.Hour
			s.start(h)
		}
		s.runFor(3 * time.Minute)
		s.a.skew, s.b.skew, s.c.skew = 0, 0, 0
		s.runFor(3 * time.Second)
		if s.askTime() {
			s.failf("the leap was followed")
		}
		s.must(s.a.process.Recover(recovery.Orders{Incarnation: s.a.process.Survey().Incarnation, Time: startTime.Add(s.now), ConfirmTime: true}))
		s.expectTime()
		s.expectStampsToTrailBy(0, 2*time.Second)
	})
}

// A machine without a battery boots at the time when it stopped.
func TestClocksThatAreSetSoonAfterABootNeedNoOperator(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.expectService(true, 3*time.Second)
		s.stopAll(s.hosts...)
		s.runFor(time.Hour)
		for _, h := range s.hosts {
			h.skew = -time.Hour
			s.start(h)
		}
		s.runFor(time.Minute)
		s.a.skew, s.b.skew, s.c.skew = 0, 0, 0
		s.expectTime()
	})
}

// Clocks that are behind a stamp are wrong, or that stamp is.
func TestNoTimeIsAgreedBelowTheStamps(t *testing.T) {
	playScript(t, 1, 3, 3, func(s script) {
		s.expectService(true, 3*time.Second)
		s.a.skew, s.b.skew, s.c.skew = -time.Hour, -time.Hour, -time.Hour
		s.runFor(3 * time.Second)
		if s.askTime() {
			s.failf("a time is agreed")
		}
	})
}

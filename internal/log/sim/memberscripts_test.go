package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (s script) voters(o *oracle) (names string) {
	voters := o.sequencer.process.LogStatus(o.shard).Voters
	for _, h := range s.hosts {
		if slices.Contains(voters, h.id) {
			names += h.name
		}
	}
	return names
}

func (s script) expectVoters(want string) {
	for _, o := range s.logs {
		if got := s.voters(o); got != want {
			o.failf("has the voters %s, and not %s", got, want)
		}
	}
}

// unsafe returns why the named nodes think that no other should be taken away.
func (s script) unsafe(names string) (why string) {
	for _, name := range names {
		why += s.hosts[name-'A'].process.Status().Unsafe
	}
	return why
}

func someSeeds(t *testing.T, sites string, play func(s script)) {
	for seed := range uint64(4) {
		playScriptOnSites(t, seed, 3, len(sites), sites, play)
	}
}

// Of the log's replicas only one loses a disk. The sequencer merely loses power.
func TestAMoveThatTheSequencerHasNotSyncedIsNotUndone(t *testing.T) {
	someSeeds(t, "abcd", func(s script) {
		s.askAll(s.logs, 5*time.Second)
		s.runFor(time.Second)
		o := s.oracle(0)
		logs := []*oracle{o}
		sequencer, newcomer := o.sequencer, s.hosts[3]
		staying, leaving := s.hosts[(sequencer.index+1)%3], s.hosts[(sequencer.index+2)%3]
		backup := staying.dir.Clone()

		sequencer.slowUntil = s.now + time.Hour
		s.list(sequencer.name + staying.name + strings.ToLower(leaving.name) + newcomer.name)
		s.askAll(logs, 8*time.Second)
		if !leaving.process.LogStatus(o.shard).Uninitialized {
			return // it has rightly been kept
		}

		s.listWithheld = true
		s.cutOff(newcomer)
		s.stop(sequencer, true)
		s.stop(staying, false)
		s.stop(leaving, false)
		sequencer.slowUntil, staying.dir, leaving.dir = 0, backup, s.emptyDisk()
		for _, h := range s.hosts {
			s.start(h)
		}
		s.askAll(logs, 10*time.Second)
	})
}

func TestAReplacedNodeThatThawsDoesNotVoteWithItsOldLog(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.askAll(s.logs, 2*time.Second)
		s.replaceFor(s.b, 10*time.Second, func() bool {
			s.cutOff(s.a)
			return true
		})
		s.askAll(s.logs, 4*time.Second)
		s.cutOff(s.c)
		s.askAll(s.logs, 16*time.Second)
		s.finish()
	})
}

// Once all have restarted, nobody can tell the replacement that the frozen process has a higher incarnation.
func TestAReplacedNodeThatThawsIsNotTakenForTheLaterRun(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.askAll(s.logs, 2*time.Second)
		if s.chance(0.5) { // so that it has outbid some run, only not its replacement
			s.stop(s.b, false)
			s.start(s.b)
			s.askAll(s.logs, 4*time.Second)
		}
		s.stop(s.a, true)
		s.stop(s.c, true)
		s.b.skew = -time.Hour
		s.replaceFor(s.b, 10*time.Second, func() bool {
			s.cutOff(s.a)
			return true
		})
		s.start(s.a)
		s.start(s.c)
		s.askAll(s.logs, 4*time.Second)
		s.cutOff(s.c)
		s.askAll(s.logs, 16*time.Second)
		s.finish()
	})
}

// The checks are in checkVoters.
func TestNoLogHasAMajorityOnOneHost(t *testing.T) {
	for _, members := range []string{"ABCDE", "aBCDE"} {
		t.Run("while a host is down, with "+members, func(t *testing.T) {
			someSeeds(t, "abcab", func(s script) {
				s.stop(s.c, true)
				s.runFor(2 * time.Second)
				s.list(members)
				s.askAll(s.logs, 20*time.Second)
				s.expectVoters("ABC")
				if s.unsafe("AB") == "" {
					s.failf("nobody says that the logs are short")
				}
				s.finish()
			})
		})
	}
	t.Run("when the host with two is lost in the middle of a swap", func(t *testing.T) {
		someSeeds(t, "abca", func(s script) {
			o := s.oracle(0)
			s.askAll(s.logs, 2*time.Second)
			s.list("aBCD")
			for len(s.voters(o)) < 4 {
				s.runFor(ms)
			}
			s.runFor(s.upTo(20 * ms))
			for _, h := range s.site("a") {
				s.stop(h, true)
				h.dir = s.emptyDisk()
			}
			s.finish()
		})
	})
	t.Run("when a third voter dies for good in the middle of a swap", func(t *testing.T) {
		someSeeds(t, "abcad", func(s script) {
			o := s.oracle(0)
			s.list("aBCD")
			for len(s.voters(o)) < 4 {
				s.runFor(ms)
			}
			s.stop(s.c, true)
			s.askAll(s.logs, 10*time.Second)
			s.list("aBDE")
			s.askAll(s.logs, 20*time.Second)
			s.expectVoters("BDE")
		})
	})
}

func TestLogsDoNotMoveBackToRemovedFounders(t *testing.T) {
	someSeeds(t, "abcdef", func(s script) {
		s.list("abcDEF")
		s.askAll(s.logs, 20*time.Second)
		for _, h := range s.hosts[:3] { // so that their own word is no help
			h.listWithheld = true
			s.input(h.process, 0, func() { h.process.SetMembers(s.cluster.Founders, 0) })
			h.drained = true
		}
		s.list("DEF")
		s.memberList = s.memberList[3:]
		for _, h := range s.hosts[3:] {
			h.listWithheld = true
			s.stop(h, false)
			s.start(h)
			s.askAll(s.logs, 3*time.Second)
		}
		s.askAll(s.logs, 20*time.Second)
		s.expectVoters("DEF")
	})
}

func TestAnOldListMovesNoLogToARemovedNode(t *testing.T) {
	// A, B and C would move the logs to D, which is cut off until it has been removed.
	removeD := func(s script, hearing string) {
		d := s.hosts[3]
		s.cutOff(d)
		s.list("aBCD")
		s.runFor(2 * time.Second)
		for _, h := range s.hosts {
			h.listWithheld = !strings.Contains(hearing, h.name)
		}
		s.list("ABCE")
		s.runFor(2 * time.Second)
		d.drained = true
	}
	t.Run("which alone knows that", func(t *testing.T) {
		someSeeds(t, "abcde", func(s script) {
			removeD(s, "")
			s.stop(s.hosts[3], false)
			s.start(s.hosts[3]) // and so has no list at all, and no later version to tell of
			s.mendNetwork()
			s.askAll(s.logs, 15*time.Second)
			s.expectVoters("ABC")
		})
	})
	t.Run("which does not know that", func(t *testing.T) {
		someSeeds(t, "abcde", func(s script) {
			removeD(s, "E")
			s.mendNetwork()
			s.askAll(s.logs, 15*time.Second)
			s.expectVoters("ABC")
		})
	})
}

func TestAJoinedNodeOnAnEmptyDiskIsNotReadyWithoutTheList(t *testing.T) {
	someSeeds(t, "abcd", func(s script) {
		d := s.hosts[3]
		s.list("aBCD")
		s.askAll(s.logs, 10*time.Second)
		s.stop(d, false)
		s.cutOff(d)
		d.dir, d.listWithheld = s.emptyDisk(), true
		s.start(d)
		s.runFor(10 * time.Second)
		if d.process.Status().Why == "" {
			s.failf("D says that it is ready")
		}
	})
}

func TestLogsAreUnsafeUntilARemovedVoterIsReplaced(t *testing.T) {
	someSeeds(t, "abcd", func(s script) {
		s.askAll(s.logs, 5*time.Second)
		s.stop(s.a, false)
		s.list("BCD")
		s.runFor(time.Second)
		for end := s.now + 30*time.Second; s.unsafe("BCD") != ""; s.runFor(ms) {
			if s.now > end {
				s.failf("%s", s.unsafe("BCD"))
			}
		}
		s.expectVoters("BCD")
	})
}

func TestTransfersOfLeadershipAreNotCalledUnsafe(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.askAll(s.logs, 5*time.Second)
		o := s.oracle(0)
		favourite := o.sequencer
		s.stop(favourite, false)
		s.runFor(2 * time.Second)
		s.start(favourite)
		s.runFor(1500 * ms)
		before := o.epoch
		for end := s.now + 10*time.Second; s.now < end; s.runFor(2 * ms) {
			if why := s.unsafe("ABC"); why != "" {
				s.failf("%s", why)
			}
		}
		if o.epoch == before || o.sequencer != favourite {
			o.failf("did not change hands")
		}
	})
}

func TestAnIdleSequencerFindsOutThatItsLogHasMoved(t *testing.T) {
	someSeeds(t, "abcd", func(s script) {
		s.askAll(s.logs, 5*time.Second)
		s.runFor(5 * time.Second)
		o := s.oracle(0)
		old := o.sequencer
		old.pausedUntil, old.listWithheld = s.now+20*time.Second, true
		s.split(func(h *host) bool { return h == old }) // what is sent to a frozen host is lost
		s.list(strings.ReplaceAll("ABCD", old.name, ""))
		s.runFor(19 * time.Second)
		s.mendNetwork()
		s.runFor(20 * time.Second)
		if old.process.LogStatus(o.shard).Sequencer {
			o.failf("%s still takes itself for the sequencer", old.name)
		}
	})
}

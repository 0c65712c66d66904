package sim

import (
	"slices"
	"testing"
	"time"
)

// replaceBAndC moves the logs to the given members while A is away, and then stops B and C for good.
func (s script) replaceBAndC(members string) {
	s.list("AbcDEF")
	s.askAll(s.logs, 30*time.Second)
	s.expectVoters("DEF")
	for _, h := range []*host{s.b, s.c} {
		s.stop(h, false)
	}
	s.list(members)
	s.runFor(2 * time.Second)
}

// expectConverged checks that A is ready, and holds just the logs of which it is a voter.
func (s script) expectConverged() {
	s.runFor(30 * time.Second)
	if status := s.a.process.Status(); status.Leaderless+status.Waiting+status.Unconverged > 0 {
		s.failf("A has %+v", status)
	}
	for _, o := range s.logs {
		voter := slices.Contains(o.sequencer.process.LogStatus(o.shard).Voters, s.a.id)
		if status := s.a.process.LogStatus(o.shard); status.Sound != voter || status.Uninitialized == voter {
			o.failf("has the voters %s, and A has %+v", s.voters(o), status)
		}
	}
}

// NP12: none of the voters that A knows of is left to tell it where its logs have gone.
func TestANodeThatMissedTheReplacementOfAllItsPeersFindsItsLogs(t *testing.T) {
	absences := map[string]func(s script){
		"cut off": func(s script) { s.cutOff(s.a) },
		"paused": func(s script) {
			s.cutOff(s.a) // what is sent to a frozen host is lost
			s.a.pausedUntil = s.now + 32*time.Second
		},
		"restarted": func(s script) {
			s.cutOff(s.a)
			s.stop(s.a, false)
			s.start(s.a)
		},
		"pledged to B": func(s script) {
			s.cutOff(s.c)
			s.askAll(s.logs, 15*time.Second)
			if s.b.process.Status().HeldPledges != len(s.logs) {
				s.failf("B holds no pledges")
			}
			s.mendNetwork()
			s.b.cut[s.a.index] = true // so that A releases B, and B's release is lost
			s.runFor(3 * time.Second)
			s.cutOff(s.a)
		},
	}
	for name, leave := range absences {
		// With "ADEf", every log belongs on A again. With "abcDEF", B and C are dead, and still members.
		for _, members := range []string{"ADEF", "aDEF", "ADEf", "abcDEF"} {
			t.Run(name+" "+members, func(t *testing.T) {
				someSeeds(t, "abcdef", func(s script) {
					s.askAll(s.logs, 5*time.Second)
					leave(s)
					s.replaceBAndC(members)
					s.mendNetwork()
					s.expectConverged()
				})
			})
		}
	}
}

// That its voters are no members does not show that a log has moved: A may have the last copy.
func TestAReplicaWhosePeersWereRemovedKeepsItsRecords(t *testing.T) {
	someSeeds(t, "abcdef", func(s script) {
		s.askAll(s.logs, 5*time.Second)
		s.runFor(time.Second)
		s.stop(s.b, false)
		s.stop(s.c, false)
		s.list("aDEF")
		s.runFor(time.Minute)
		for _, o := range s.logs {
			if status := s.a.process.LogStatus(o.shard); !status.Sound || status.Last < o.committed {
				o.failf("is at %d, and A has %+v", o.committed, status)
			}
		}
	})
}

// The wide search begins after 3 s at the earliest, and would hide it if a replica ignored its former peers' word.
func TestOldVotersPointToTheNewOnes(t *testing.T) {
	someSeeds(t, "abcdef", func(s script) {
		s.moveBehindC("abcDEF")
		s.mendNetwork()
		s.runFor(2900 * ms)
		for _, o := range s.logs {
			if status := s.c.process.LogStatus(o.shard); !status.Uninitialized {
				o.failf("has left C, which has %+v", status)
			}
		}
	})
}

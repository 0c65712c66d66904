package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// These are the open bugs in which a log waits, or goes back, though it should not. Each has its page in journal/bugs.

func expectFailure(t *testing.T, bug, sites string, play func(s script)) {
	isolate.ExpectFailure(t, bug, isolate.Limits{}, func(t *testing.T) { playScriptOnSites(t, 1, 3, len(sites), sites, play) })
}

func TestTwoOfThreeResumeAloneAfterAPowerCut(t *testing.T) {
	expectFailure(t, "O3", "abc", func(s script) {
		s.expectService(true, 3*time.Second)
		s.stopAll(s.b, s.c)
		s.start(s.b)
		s.expectService(true, 20*time.Second)
	})
}

func TestALogOutlivesTheHolderOfAPledge(t *testing.T) {
	expectFailure(t, "KN32", "abc", func(s script) {
		s.expectService(true, 3*time.Second)
		s.stopAll(s.c)
		s.expectService(true, 15*time.Second)
		s.stopAll(s.a)
		s.start(s.c)
		s.expectService(true, 20*time.Second)
	})
}

// resumesAfter reports whether the first log takes a record after some faults. Whatever else goes wrong fails the test.
func resumesAfter(t *testing.T, sites string, faults func(s script)) (resumes bool) {
	playScriptOnSites(t, 1, 3, len(sites), sites, func(s script) {
		faults(s)
		s.runFor(time.Second)
		before := s.oracle(0).returned
		s.askAll(s.logs, 20*time.Second)
		resumes = s.oracle(0).returned > before
	})
	return resumes
}

func TestVotersRestartBesideTwoOtherDeadNodes(t *testing.T) {
	resumesBeside := func(dead int) bool {
		return resumesAfter(t, "abcde", func(s script) {
			s.list("ABCDE")
			s.expectService(true, 15*time.Second)
			voters := s.voters(s.oracle(0))
			s.stopAll(s.hosts...)
			for i, h := range s.hosts {
				if strings.ContainsRune(voters, rune('A'+i)) || dead == 0 {
					s.start(h)
				} else {
					dead--
				}
			}
		})
	}
	if !resumesBeside(1) {
		t.Fatal("the log waits beside one dead node")
	}
	resumes := resumesBeside(2)
	isolate.ExpectFailure(t, "KN32", isolate.Limits{}, func(t *testing.T) {
		if !resumes {
			t.Error("the log waits")
		}
	})
}

func TestAVoterRestartsWhileADeadOneIsReplaced(t *testing.T) {
	var stuck []time.Duration
	for delay := time.Duration(0); delay < 60*ms; delay += 4 * ms {
		resumes := resumesAfter(t, "abcd", func(s script) {
			s.list("ABC")
			s.expectService(true, 3*time.Second)
			s.stopAll(s.c)
			s.expectService(true, 15*time.Second)
			s.list("ABD")
			s.awaitChanges(1)
			s.runFor(delay)
			s.stopAll(s.b)
			s.start(s.b)
		})
		if !resumes {
			stuck = append(stuck, delay)
		}
	}
	isolate.ExpectFailure(t, "KN32", isolate.Limits{}, func(t *testing.T) {
		if len(stuck) > 0 {
			t.Errorf("the log waits if the restart comes after %v", stuck)
		}
	})
}

func TestALogOutlivesOneMoreHostBesideALostZone(t *testing.T) {
	expectFailure(t, "KN33", "abcdef", func(s script) {
		s.loseAZoneAndTheSequencer()
		s.expectService(true, 20*time.Second)
	})
}

// copyDisksAndGoOn returns copies of every disk, which lack what the logs have acknowledged since, and leaves the hosts off.
func (s script) copyDisksAndGoOn() (copies []*disk.Fake) {
	s.expectService(true, 3*time.Second)
	for _, h := range s.hosts {
		copies = append(copies, h.dir.Clone())
	}
	s.expectService(true, 3*time.Second)
	s.stopAll(s.hosts...)
	return copies
}

func TestDisksThatAreAllRolledBackServeNothingThoughNoClientTellsThem(t *testing.T) {
	expectFailure(t, "KN16", "abc", func(s script) {
		for i, dir := range s.copyDisksAndGoOn() {
			s.restartOn(s.hosts[i], dir)
		}
		s.expectService(false, 5*time.Second)
	})
}

func TestDisksThatAreAllFormattedAgainServeNothingThoughNoClientTellsThem(t *testing.T) {
	expectFailure(t, "NR7", "abc", func(s script) {
		s.copyDisksAndGoOn()
		for _, h := range s.hosts {
			h.dir = s.emptyDisk()
			s.boot(h)
		}
		s.expectService(false, 5*time.Second)
	})
}

func TestAFalseVouchServesNothingThoughNoClientRefutesIt(t *testing.T) {
	expectFailure(t, "W6", "abc", func(s script) {
		for i, dir := range s.copyDisksAndGoOn()[:2] {
			s.restartOn(s.hosts[i], dir)
		}
		s.runFor(3 * time.Second)
		s.vouch()
		s.expectService(false, 5*time.Second)
	})
}

package sim

import (
	"testing"
	"time"
)

// The replacement has outbid the first process, but the nodes that knew so have restarted since,
// and have gone on with the first. So its old bid must not let the replacement in with its old log.
func TestTwoProcessesOfOneNameThatAreFrozenInTurnLoseNothing(t *testing.T) {
	for name, thaw := range map[string]func(s script){
		"it speaks first": func(s script) {
			s.cutOff(s.a)
			s.c.cut[s.b.index] = true
		},
		"it hears of the restarts first": func(s script) {
			s.cutOff(s.a)
			s.b.cut[s.c.index] = true
		},
		"a node that has just started passes on its bid": func(s script) {
			s.cutOff(s.c)
			s.stop(s.a, false)
			s.start(s.a)
			s.runFor(time.Second)
			s.cutOff(s.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			someSeeds(t, "abc", func(s script) {
				freezeInTurn(s)
				thaw(s)
				s.runFor(time.Second)
				s.cutOff(s.a)
				s.askAll(s.logs, 10*time.Second)
				s.finish()
			})
		})
	}
}

// freezeInTurn ends as B's replacement thaws. It lacks what A and the first process have committed, and so does C.
func freezeInTurn(s script) {
	s.askAll(s.logs, 2*time.Second)
	began := s.now
	until := func(d time.Duration) time.Duration { return began + d - s.now }
	var other *process
	otherDir := s.emptyDisk()
	swapFor := func(d time.Duration) {
		s.b.process.frozenUntil = s.now + d + ms
		s.b.process, other = other, s.b.process
		s.b.dir, otherDir = otherDir, s.b.dir
	}

	swapFor(until(10 * time.Second))
	s.start(s.b)
	s.askAll(s.logs, 5*time.Second)
	s.runFor(until(10 * time.Second))

	s.stop(s.a, true)
	s.stop(s.c, true)
	swapFor(until(30 * time.Second))
	s.runFor(time.Second)
	s.start(s.a)
	s.start(s.c)
	s.askAll(s.logs, 6*time.Second)
	s.cutOff(s.c)
	s.askAll(s.logs, 6*time.Second)
	s.runFor(until(30 * time.Second))

	swapFor(time.Hour)
}

// With C away, B's replacement recovers by B's pledge, so A alone ever hears of it. A then restarts, and
// releases the thawed process from that pledge without telling it what the replacement acknowledged.
func TestAThawedProcessIsNotReleasedFromAPledgeWithItsOldLog(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.askAll(s.logs, 2*time.Second)
		s.cutOff(s.c)
		s.askAll(s.logs, 10*time.Second)
		s.replaceFor(s.b, 10*time.Second, func() bool {
			s.stop(s.a, true)
			return true
		})
		s.askAll(s.logs, 11*time.Second)
		s.mendNetwork()
		s.a.cut[s.c.index], s.c.cut[s.a.index] = true, true
		s.start(s.a)
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	})
}

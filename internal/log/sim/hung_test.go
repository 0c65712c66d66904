package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/recovery"
)

// hang has no write to h's disk end for ten minutes, and waits until that counts as its absence.
func (s script) hang(h *host) {
	h.slowUntil = s.now + 10*time.Minute
	s.askAll(s.logs, 12*time.Second)
	s.expectService(true, 3*time.Second)
}

// DUR1: the hung node went on echoing heartbeats, so nobody pledged, and the restarted one waited for its report.
func TestANodeRestartsWhileAnothersDiskHangs(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.hang(s.c)
		for _, h := range []*host{s.b, s.a} {
			s.restartOn(h, h.dir)
			s.expectService(true, 5*time.Second)
		}
	})
}

func TestPledgesEndWithTheHangOfADisk(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.c.slowUntil = s.now + 15*time.Second
		s.askAll(s.logs, 14*time.Second)
		if s.a.process.Status().HeldPledges != len(s.logs) {
			s.failf("no pledge was given")
		}
		s.askAll(s.logs, 5*time.Second)
		s.die(s.a, true)
		s.expectService(true, 5*time.Second)
	})
}

func TestANodeWhoseDiskHangsIsReplaced(t *testing.T) {
	for seed := range uint64(5) {
		playScript(t, seed, 3, 4, func(s script) {
			s.list("ABCD")
			s.expectService(true, 15*time.Second)
			hung := s.oracle(0).sequencer
			s.hang(hung)
			s.expectService(true, 5*time.Second)
			s.expectVoters(string(slices.DeleteFunc([]byte("ABCD"), func(name byte) bool { return name == hung.name[0] })))
		})
	}
}

// With no pledge the log waits, as it would beside a dead node. The operator must be told so, and to stop the node first.
func TestARecoveryPlanDoesNotCountOnADiskThatHangs(t *testing.T) {
	inEveryRole(t, func(s script) {
		s.c.slowUntil = s.now + 10*time.Minute
		s.askAll(s.logs, 3*time.Second)
		s.restartOn(s.b, s.b.dir)
		s.askAll(s.logs, 10*time.Second)
		s.expectNeed(recovery.NeedsVouching)
		if running := s.plan().Running; !slices.Equal(running, []string{s.c.name}) {
			s.failf("the plan takes %v for running", running)
		}
		s.die(s.c, true)
		s.runFor(time.Second)
		s.vouch()
		s.expectService(true, 5*time.Second)
	})
}

// TestSeedsWithAHungDisk is TestSeedsWithAnAbsentNode, where the absent node is there but its disk is not.
func TestSeedsWithAHungDisk(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.weather.faultGap *= 4
		w.weather.faults = append(w.weather.faults, slices.Repeat([]func(*world){(*world).restartBesideAHungDisk}, len(w.weather.faults))...)
	})
}

func (w *world) restartBesideAHungDisk() {
	w.victim().slowUntil = w.now + 3*time.Second + w.upTo(6*time.Second)
	for _, h := range w.hosts {
		h.backups = append(h.backups, h.dir.Clone())
	}
	restart := func() { w.restart(w.anyHost(), w.chance(0.5)) }
	for at, steps := 2*time.Second, 0; steps < 4; steps++ {
		at += w.upTo(1500 * ms)
		w.unlessHealed(at, pick(w, restart, restart, w.rollBack, w.wipe, w.cutOneWay))
	}
}

//go:build linux

package nemesis

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
)

// These are the histories of docs/internals/time.md: tries that take effect late, and clocks that are wrong.

// victim picks an ingest node, unless there is no other to repeat its calls on.
func (s *strike) victim() []*node {
	nodes := s.role("ingest")
	if len(nodes) < 2 {
		s.err = errors.New("this fault needs two ingest nodes")
		return nil
	}
	return s.aim(nodes[0])
}

func (s *strike) awaitReady(nodes ...*node) {
	for _, n := range nodes {
		_ = until(time.Now().Add(20*time.Second), func() error { _, err := s.status(n.Member); return err }) // judged after the healing
	}
}

func (s *strike) lateTries() func() bool {
	victim := s.victim()
	bit := victim != nil && s.clients.RepeatHeldCalls(s.rng.Uint64(), victim[0].Name, func() func() bool { return s.pause(victim) })
	return func() bool { return bit }
}

func (s *strike) killInADrop() func() bool {
	victim := s.victim()
	bit := victim != nil && s.clients.CutDropsShort(victim[0].Name, func() {
		_ = victim[0].process.Kill() // at once, since stop reads its counters first
		<-victim[0].exited
	})
	return func() bool { s.startAll(victim); return bit }
}

// pauseWithBacklog pauses an ingest node while thousands of tries wait to be accepted.
// A young one is paused as soon as it listens, before it can have noticed anything.
func (s *strike) pauseWithBacklog(young bool) func() bool {
	victim := s.victim()
	if victim == nil {
		return func() bool { return false }
	}
	if young {
		s.stop(syscall.SIGKILL, victim...)
		s.startAll(victim)
		s.err = until(time.Now().Add(20*time.Second), func() error { _, err := s.get(victim[0].Member, "/v1/node"); return err })
	}
	wake := s.pause(victim)
	check := s.clients.FillBacklog(victim[0].Name)
	return func() bool { return wake() && check() }
}

// watchingTimes adds checks of stamps and of times of arrival to a fault.
func watchingTimes(inject func(*strike) func() bool) func(*strike) func() bool {
	return func(s *strike) func() bool {
		stop := s.clients.WatchTimes()
		heal := inject(s)
		return func() bool {
			bit := heal()
			s.awaitReady(s.nodes...)
			time.Sleep(s.hold)
			return stop() && bit
		}
	}
}

// skewAcrossRestarts restarts the workers and an ingest node just before a wrong clock beside a dead log node is healed.
func (s *strike) skewAcrossRestarts() func() bool {
	heal := s.skewBesideDeadLog()
	return func() bool {
		s.kill(s.aim(slices.Concat(s.role("compactor"), s.role("retention"), s.role("ingest")[:1])...))()
		return heal()
	}
}

// moveSkew gives one wrong time to two log nodes in turn, while the third is cut off from the first. If that
// still counted the first's old readings, it would find a majority for a time that only one node ever has.
func (s *strike) moveSkew() func() bool {
	logs, offset := s.aim(s.role("log")[:3]...), time.Duration(oneOf(s.rng, -5, 5, 5))*time.Hour
	restart := func(n *node, offset time.Duration) {
		s.stop(syscall.SIGKILL, n)
		n.offset = offset
		s.start(n)
	}
	restart(logs[0], offset)
	s.awaitReady(logs[0])
	time.Sleep(s.hold)
	ends := members([]*node{logs[0], logs[2]})
	reconnect := s.net.add(&trouble{cut: true, affects: func(from, to int) bool { return ends[from] && ends[to] }})
	restart(logs[0], 0)
	restart(logs[1], offset)
	return func() bool {
		bit := reconnect()
		time.Sleep(s.hold)
		restart(logs[1], 0)
		return bit
	}
}

// stepClocks sets the clocks of running nodes forward, back, and right. It needs a build that follows
// a file beside its cluster file, as TestPromisesWhenClocksStep makes one, and does not bite in any other.
func (s *strike) stepClocks(nodes []*node, offsets ...time.Duration) func() bool {
	bit := true
	set := func(offset time.Duration) {
		for _, n := range nodes {
			s.err = errors.Join(s.err, os.WriteFile(n.Dir+".json.step", []byte(offset.String()), 0o600))
		}
		for _, n := range nodes {
			bit = bit && until(time.Now().Add(10*time.Second), func() error {
				if taken, _ := os.ReadFile(n.Dir + ".json.stepped"); string(taken) != offset.String() {
					return errors.New("not yet")
				}
				return nil
			}) == nil
		}
	}
	for _, offset := range offsets {
		set(offset)
		time.Sleep(s.hold)
	}
	return func() bool { set(0); return bit }
}

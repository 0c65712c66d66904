package sim

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// spoil has h give wrong verdicts from the next record on. No writer or reader may get one (KN17).
func (s script) spoil(o *oracle, h *host) {
	s.runFor(time.Second)
	o.spoiling = h
	h, end := o.sequencer, o.committed
	s.call(h, o, protocol.Request{Op: protocol.OpFollow, Position: end, MaxBytes: 1 << 10}, nil)
	s.call(h, o, protocol.Request{Op: protocol.OpAppend}, nil)
	for range 50 {
		s.call(h, o, protocol.Request{Op: protocol.OpRead, Position: end, MaxBytes: 1 << 10}, nil)
		s.runFor(ms)
	}
}

// giveEachTheLog has the whole log read from every replica in turn.
func (s script) giveEachTheLog() {
	for _, members := range []string{"ABC", "Abc", "aBc", "abC"} {
		s.list(members)
		s.askAll(s.logs, 10*time.Second)
		s.finish()
	}
}

// withOddReplica plays a script for each part that the odd one can have. The spare
// replica is a follower, and sound.
func withOddReplica(t *testing.T, play func(s script, o *oracle, odd, spare *host)) {
	for name, offset := range map[string]int{"sequencer": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				playScript(t, seed, 3, 3, func(s script) {
					s.askAll(s.logs, 5*time.Second)
					s.runFor(time.Second)
					o := s.oracle(0)
					play(s, o, s.hosts[(o.sequencer.index+offset)%3], s.hosts[(o.sequencer.index+2)%3])
					s.giveEachTheLog()
				})
			}
		})
	}
}

func TestAReplicaWithOtherVerdictsIsRebuilt(t *testing.T) {
	withOddReplica(t, func(s script, o *oracle, odd, _ *host) {
		s.spoil(o, odd)
		before := o.returned
		s.askAll(s.logs, 3*time.Second)
		if o.returned == before || o.spoiling != nil {
			o.failf("has stopped, or was never spoiled")
		}
		for _, h := range s.hosts {
			s.stop(h, true)
			s.start(h)
		}
	})
}

// The sequencer and the one follower that it reaches can't tell which of them is right.
func TestALogWaitsForAMajorityOfEqualVerdicts(t *testing.T) {
	withOddReplica(t, func(s script, o *oracle, odd, spare *host) {
		s.cutOff(spare)
		s.spoil(o, odd)
		s.runFor(time.Second)
		before := o.committed
		s.askAll([]*oracle{o}, 3*time.Second)
		if o.committed != before {
			o.failf("went on from %d to %d", before, o.committed)
		}
		s.mendNetwork()
		s.runFor(5 * time.Second)
	})
}

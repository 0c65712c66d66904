package sim

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// deaf is a client whose replies nobody checks.
type deaf struct{}

func (deaf) Send([]byte)  {}
func (deaf) Backlog() int { return 0 }

// spoil has h give wrong verdicts from the next record on. If h is the sequencer,
// nothing can stop the first of them, so the client of that one does not look.
func (s script) spoil(o *oracle, h *host) {
	s.runFor(time.Second)
	o.spoiling = h
	p, q := o.sequencer.process, protocol.Request{Op: protocol.OpAppend, Shard: o.shard, Payload: []byte("x")}
	s.input(p, 0, func() { s.must(p.Serve(core.NewSession(deaf{}), q.Append(nil))) })
	s.runFor(50 * ms)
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

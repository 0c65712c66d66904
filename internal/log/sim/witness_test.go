package sim

import (
	"os"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// askWitnesses lets a read be answered provisionally. It asks every node, voter or not, and some of them much later.
func (w *world) askWitnesses(read *call) {
	read.Provisional = true
	for _, h := range w.hosts {
		if h.process == nil {
			continue
		}
		w.requests++
		k := &call{Request: protocol.Request{ID: w.requests, Op: protocol.OpWitness, Shard: read.Shard}, oracle: read.oracle}
		k.then = func(p *protocol.Reply) {
			if t, ok := protocol.ParseTestimony(p); ok {
				read.heard = append(read.heard, t)
			}
			if read.asserted != nil {
				read.take(read.asserted)
			}
		}
		w.submit(h.process, k, w.upTo(pick(w, ms, ms, 100*ms)))
	}
}

func TestSeedsWithWitnesses(t *testing.T) { runSeeds(t, func(w *world) { w.asksWitnesses = true }) }

// witnessesEverywhere has every other test of the package ask witnesses too.
var witnessesEverywhere = os.Getenv("SHARDLOG_SIM_WITNESSES") != ""

// A sequencer and a follower wake together, and agree on the epoch. But the follower has been replaced meanwhile,
// which the sequencer had heard before its pause, and the replacement has gone on with the third.
func TestAWitnessThatWasReplacedIsNotBelieved(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.asksWitnesses = true
		s.askAll(s.logs, 5*time.Second)
		if s.witnessedReads == 0 {
			s.failf("no witness has borne a read out")
		}
		o := s.oracle(0)
		logs, sequencer, wakeAt := []*oracle{o}, o.sequencer, s.now+12*time.Second
		witness := s.hosts[(sequencer.index+1)%3]
		s.replaceFor(witness, wakeAt-s.now, func() bool {
			s.cutOff(sequencer)
			for _, h := range s.hosts {
				h.cut[witness.index], witness.cut[h.index] = true, true
			}
			return true
		})
		s.askAll(logs, 5*time.Second)
		s.cutOff(sequencer)
		sequencer.pausedUntil = wakeAt
		s.askAll(logs, 6*time.Second)
		s.runFor(wakeAt - s.now)
		s.askAll(logs, 3*time.Second)
		s.finish()
	})
}

// A sequencer has pledged while the third voter was paused, so its replacement, on a copy of its disk,
// recovers without that one. Both then wake, and agree on the epoch and on every incarnation.
func TestAWitnessThatAPledgeLeavesOutIsNotBelieved(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.asksWitnesses = true
		s.askAll(s.logs, 5*time.Second)
		o := s.oracle(0)
		logs, sequencer, wakeAt := []*oracle{o}, o.sequencer, s.now+25*time.Second
		holder, absent := s.hosts[(sequencer.index+1)%3], s.hosts[(sequencer.index+2)%3]
		s.cutOff(absent)
		absent.pausedUntil = wakeAt
		s.askAll(logs, 12*time.Second)
		copied := sequencer.dir.Clone()
		s.replaceFor(sequencer, wakeAt-s.now, func() bool {
			s.cutOff(holder)
			return true
		})
		s.stop(sequencer, false)
		sequencer.dir = copied
		s.start(sequencer)
		returned := o.returned
		s.askAll(logs, 12*time.Second)
		if o.returned == returned {
			s.failf("the replacement has not recovered")
		}
		s.runFor(wakeAt - s.now)
		s.askAll(logs, 3*time.Second)
		s.finish()
	})
}

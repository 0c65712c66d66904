package sim

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// The random faults reach this moment only once in thousands of seeds.
func TestASnapshotArrivesWhileAStateIsBeingWrittenInParts(t *testing.T) {
	for seed := range uint64(5) {
		playScript(t, seed, 3, 3, func(s script) {
			s.tuning.ChunkBytes = 4 // so that every state is large
			for _, h := range s.hosts {
				s.restart(h, false)
			}
			s.askAll(s.logs, 10*time.Second)
			o := s.oracle(0)
			behind := s.hosts[(o.sequencer.index+1)%3]
			s.cutOff(behind)
			s.askAll(s.logs, 3*time.Second)
			for _, o := range s.logs {
				o.trimAsked = o.returned
				s.call(o.sequencer, o, protocol.Request{Op: protocol.OpTrim, Position: o.returned}, nil)
			}
			s.runFor(3 * time.Second)

			behind.onFreeze = func() { // the encoding takes five seconds, and the snapshots come meanwhile
				behind.onFreeze, behind.diskLag = nil, 5*time.Second
				s.after(0, func() { behind.diskLag = 0 })
				s.mendNetwork()
			}
			rewrites := behind.process.Status().Counters.Rewrites
			behind.process.OnDamage(behind.process.Extents()[0])
			for end := s.now + time.Minute; s.now < end && behind.process.Status().Counters.Rewrites == rewrites; {
				s.runFor(10 * ms)
			}
			s.runFor(100 * ms) // for its last batch
			s.stop(behind, true)
			s.finish()
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// This is figure 8 of the Raft paper, which the random faults reach only once in thousands of seeds.
func TestAnEarlierEpochsEntryCommitsOnlyWithTheSeal(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.tuning.ChunkBytes, s.tuning.WindowBytes = 1, 1<<10 // so that a long tail takes many round trips
		for _, h := range s.hosts {
			s.restartOn(h, h.dir)
			s.runFor(2 * time.Second)
		}
		s.askAll(s.logs, 10*time.Second)
		s.runFor(time.Second)
		o := s.oracle(0)
		isolate := func(h *host) { s.split(func(other *host) bool { return other == h }) }
		await := func(what string, happened func() bool) {
			for end := s.now + 6*time.Second; !happened(); s.runFor(ms / 10) {
				if s.now > end {
					s.failf("the script has not reached %s", what)
				}
			}
		}

		// The first sequencer is left with a long tail, and the second with a seal, that nobody else has.
		first := o.sequencer
		isolate(first)
		for range 200 {
			s.call(first, o, protocol.Request{Op: protocol.OpAppend}, nil)
		}
		for _, h := range s.hosts {
			h.tap = func(*host, []byte) {
				if h != first && h == o.sequencer {
					isolate(h)
				}
			}
		}
		await("a second sequencer", func() bool { return o.sequencer != first })
		second, committed := o.sequencer, o.committed
		s.runFor(100 * ms)
		for _, h := range s.hosts {
			h.tap = nil
		}
		isolate(second)

		// The first is elected again, and lasts until it commits. The second must then be unable to replace that.
		await("a commit", func() bool { return o.committed > committed })
		isolate(first)
		s.askAll(s.logs, 5*time.Second)
		s.finish()
	})
}

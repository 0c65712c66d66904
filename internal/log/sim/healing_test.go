package sim

import (
	"testing"
	"time"
)

// In each of these histories a log waits, since more than a minority of its voters is missing or has yet to recover.
// It must go on by itself soon after any one missing node has started. The oracle checks that it has lost nothing.

const resumesWithin = 5 * time.Second

func TestALogThatWaitsResumesOnceAMissingNodeStarts(t *testing.T) {
	for name, test := range map[string]struct {
		sites string
		// stop leaves the first log waiting, and returns the node to start.
		stop func(s script) *host
	}{
		"KN32, a restart before any pledge": {"abc", func(s script) *host {
			s.stopAll(s.b, s.c)
			s.start(s.b)
			return s.c
		}},
		"KN32, the holder of a pledge is lost": {"abc", func(s script) *host {
			s.stopAll(s.c)
			s.expectService(true, 15*time.Second)
			s.stopAll(s.a)
			s.start(s.c)
			return s.a
		}},
		"KN33, the last host returns": {"abcdef", func(s script) *host { return s.loseAZoneAndTheSequencer() }},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				playScriptOnSites(t, seed, 3, len(test.sites), test.sites, func(s script) {
					s.expectService(true, 3*time.Second)
					missing := test.stop(s)
					s.runFor(time.Second)
					before := s.oracle(0).returned
					s.askAll(s.logs, 30*time.Second)
					if s.oracle(0).returned > before {
						s.failf("the log did not wait")
					}
					s.start(missing)
					s.expectService(true, resumesWithin)
				})
			}
		})
	}
}

func (s script) loseAZoneAndTheSequencer() *host {
	s.listInZones("ABCDEF", "xyzxyz")
	s.expectService(true, 15*time.Second)
	s.stopAll(s.a, s.hosts[3])
	s.expectService(true, time.Minute)
	sequencer := s.oracle(0).sequencer
	s.stopAll(sequencer)
	return sequencer
}

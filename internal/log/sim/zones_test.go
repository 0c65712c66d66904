package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

// These worlds are those with changing members, but whole zones fail too.
func TestSeedsWithZones(t *testing.T) {
	runWorlds(t, (*world).buildZoned, envNumber(t, "SHARDLOG_SIM_ZONE_SEEDS", 60))
}

func (w *world) buildZoned() {
	replicas := pick(w, 3, 3, 3, 5)
	w.zones = pick(w, "xyzxyz", "xyzxyx", "xyzxyzx", "xyzwxy")
	w.sites = "abcdefg"[:len(w.zones)]
	w.cluster = log.Cluster{Shards: 1, Replicas: replicas}
	w.openChanging((*world).stopZone, (*world).cutOffZone, (*world).stopZone)
}

// checkZones allows a zone one voter more than a minority, while one there replaces another.
func (o *oracle) checkZones(s core.LogStatus) {
	inZone, replicas := map[rune]int{}, o.w.cluster.Replicas
	for i, zone := range o.w.zones {
		if slices.Contains(s.Voters, o.w.hosts[i].id) {
			inZone[zone]++
		}
		if inZone[zone] > min(len(s.Voters)/2, replicas/2+1) {
			o.failf("has %d of its %d voters in zone %c", inZone[zone], len(s.Voters), zone)
		}
	}
}

func (w *world) stopZone() {
	zone, outage := w.zones[w.anyHost().index], w.upTo(12*time.Second)
	for _, h := range w.hosts {
		if w.zones[h.index] == zone {
			w.stop(h, true)
			w.after(outage, func() { w.start(h) })
		}
	}
}

func (w *world) cutOffZone() {
	zone := w.zones[w.anyHost().index]
	w.split(func(h *host) bool { return w.zones[h.index] == zone })
}

// listInZones is list, with a letter for each host's zone.
func (s script) listInZones(names, zones string) {
	s.list(names)
	for i, m := range s.members { // before any node has heard of them
		s.members[i].Zone = string(zones[m.Name[0]-'A'])
	}
}

func TestLogsMoveIntoZonesAndThenOutliveEach(t *testing.T) {
	for _, zones := range []string{"xxyyzz", "xxxyzz"} {
		for _, lost := range []byte("xyz") {
			someSeeds(t, "abcdef", func(s script) {
				s.listInZones("ABCDEF", zones)
				s.expectService(true, 15*time.Second)
				if why := s.unsafe("ABCDEF"); why != "" {
					s.failf("%s", why)
				}
				s.zones = zones
				var left []*host
				for _, h := range s.hosts {
					if zones[h.index] == lost {
						s.stop(h, true)
					} else {
						left = append(left, h)
					}
				}
				s.expectService(true, 4*time.Second)
				s.runFor(12 * time.Second) // by when spares would have stood in, and pledges are made
				for _, h := range left {
					s.stop(h, false)
					s.start(h)
					s.expectService(true, 4*time.Second)
				}
				s.finish()
			})
		}
	}
}

func TestAVoterThatDiesDuringASwapIsReplacedFromItsZone(t *testing.T) {
	someSeeds(t, "abcde", func(s script) {
		s.zones = "xyzxz"
		s.listInZones("aBCD", s.zones)
		for len(s.voters(s.oracle(0))) < 4 {
			s.runFor(ms)
		}
		s.stop(s.c, true)
		s.askAll(s.logs, 10*time.Second)
		if !strings.Contains(s.voters(s.oracle(0)), "C") {
			s.failf("C has left before it was replaced")
		}
		s.listInZones("aBCDE", s.zones)
		s.askAll(s.logs, 20*time.Second)
		s.expectVoters("BDE")
	})
}

func TestALogOutlivesItsZoneAtAnyMomentOfAMoveWithinIt(t *testing.T) {
	for _, after := range []time.Duration{0, ms, 3 * ms, 10 * ms, 30 * ms, 100 * ms, time.Second} {
		for _, drains := range []bool{true, false} {
			someSeeds(t, "abcde", func(s script) {
				s.zones = "xyzxw"
				if drains {
					s.listInZones("aBCD", s.zones)
				} else {
					s.listInZones("ABC", s.zones)
					s.expectService(true, 4*time.Second)
					s.stop(s.a, true)
					s.listInZones("BCD", s.zones)
				}
				for !strings.Contains(s.voters(s.oracle(0)), "D") {
					s.runFor(ms)
				}
				s.runFor(after)
				s.stopAll(s.a, s.hosts[3])
				s.expectService(true, 4*time.Second)

				s.listInZones("BCE", s.zones)
				s.askAll(s.logs, 20*time.Second)
				s.expectVoters("BCE")
			})
		}
	}
}

// FXB4. The zone is lost just as some log's voters change for the nth time.
func TestFiveReplicasOutliveAZoneInWhichTwoAreReplaced(t *testing.T) {
	for name, members := range map[string]string{"drained": "abCDEFG", "dead": "CDEFG", "one of each": "bCDEFG"} {
		t.Run(name, func(t *testing.T) {
			for nth := range 8 {
				playScriptOnSites(t, uint64(nth), 5, 7, "abcdefg", func(s script) {
					s.zones = "xxyyzxx"
					s.listInZones("ABCDE", s.zones)
					s.expectService(true, 4*time.Second)
					s.stopAll(s.hosts[:7-len(members)]...)
					s.listInZones(members, s.zones)
					s.awaitChanges(1 + nth)
					s.runFor(5 * ms)
					s.stopAll(s.a, s.b, s.hosts[5], s.hosts[6])
					s.expectService(true, 6*time.Second)
				})
			}
		})
	}
}

// awaitChanges runs until the logs have begun that many changes of voters between them.
func (s script) awaitChanges(changes int) {
	begun := map[[2]uint64]bool{}
	for deadline := s.now + time.Minute; len(begun) < changes; s.runFor(ms / 2) {
		for _, o := range s.logs {
			if p := o.sequencer.process; p != nil && !p.LogStatus(o.shard).Converged {
				begun[[2]uint64{uint64(o.shard), uint64(p.LogStatus(o.shard).Last)}] = true
			}
		}
		if s.now > deadline {
			s.failf("the voters changed only %d times", len(begun))
		}
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
)

// thawWithAPledge freezes and replaces the holder of a pledge while the third voter is away. That one returns,
// which ends the pledge, and commits with the replacement while the giver is down. The giver then starts
// again, and reaches only the first process, which has thawed and still holds the pledge.
func thawWithAPledge(s script, absent, holder, giver *host, meanwhile func(time.Duration), beforeRestart func()) {
	s.askAll(s.logs, 2*time.Second)
	s.cutOff(absent)
	s.askAll(s.logs, 10*time.Second)
	s.runFor(2 * time.Second)
	s.replaceFor(holder, 20*time.Second, func() bool {
		s.cutOff(absent)
		return true
	})
	meanwhile(5 * time.Second)
	s.mendNetwork()
	meanwhile(5 * time.Second)
	s.stop(giver, true)
	s.askAll(s.logs, 11*time.Second)
	beforeRestart()
	s.start(giver)
	s.askAll(s.logs, 10*time.Second)
	s.finish()
}

func TestAPledgeThatAThawedProcessStillHoldsRecoversNobody(t *testing.T) {
	for _, roles := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, idle := range []bool{false, true} {
			t.Run(fmt.Sprint(roles, " idle ", idle), func(t *testing.T) {
				someSeeds(t, "abc", func(s script) {
					meanwhile := func(d time.Duration) { s.askAll(s.logs, d) }
					if idle {
						meanwhile = s.runFor
					}
					thawWithAPledge(s, s.hosts[roles[0]], s.hosts[roles[1]], s.hosts[roles[2]], meanwhile, func() {})
				})
			})
		}
	}
}

// The holder freezes in a campaign that nobody has heard of, so the giver and the replacement use that same epoch.
func TestAPledgeIsRefutedByAnEpochThatItsHolderNeverWon(t *testing.T) {
	var frozenInACampaign int
	for _, roles := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		t.Run(fmt.Sprint(roles), func(t *testing.T) {
			someSeeds(t, "abc", func(s script) {
				absent, holder, giver, o := s.hosts[roles[0]], s.hosts[roles[1]], s.hosts[roles[2]], s.oracle(0)
				s.askAll(s.logs, 2*time.Second)
				s.cutOff(absent)
				s.askAll(s.logs, 12*time.Second)
				s.tuning.SteadyAfter = core.DefaultTuning(false).SteadyAfter // an early transfer would begin a further epoch
				before := o.epoch
				s.stop(giver, false)
				s.start(giver)
				for end := s.now + 10*time.Second; s.now < end; s.runFor(ms / 10) {
					if holder.process.LogStatus(o.shard).Epoch > max(before, giver.process.LogStatus(o.shard).Epoch) {
						frozenInACampaign++
						break
					}
				}
				s.replaceFor(holder, 20*time.Second, func() bool {
					s.cutOff(absent)
					return true
				})
				s.askAll(s.logs, 5*time.Second)
				s.mendNetwork()
				s.askAll(s.logs, 1500*ms)
				s.stop(giver, true)
				s.askAll(s.logs, 15*time.Second)
				s.start(giver)
				s.askAll(s.logs, 10*time.Second)
				s.finish()
			})
		})
	}
	if frozenInACampaign == 0 {
		t.Error("no holder was frozen in a campaign")
	}
}

func TestAPledgeThatAThawedProcessStillHoldsRecoversNoEmptyDisk(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		thawWithAPledge(s, s.a, s.b, s.c, func(d time.Duration) { s.askAll(s.logs, d) }, func() { s.c.dir = s.emptyDisk() })
	})
}

func TestAPledgeThatAThawedProcessStillHoldsRecoversNoDiskFromBeforeIt(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.askAll(s.logs, time.Second)
		old := s.c.dir.Clone()
		thawWithAPledge(s, s.a, s.b, s.c, func(d time.Duration) { s.askAll(s.logs, d) }, func() { s.c.dir = old })
	})
}

// The giver goes down as soon as the replacement has its report, so its disk has no entry from after that.
// No disk but the replaced node's is lost.
func TestAPledgeThatAThawedProcessStillHoldsDoesNotOutliveTheGiversReport(t *testing.T) {
	// Only some seeds reach the state in which the report matters.
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stopTheGiverAfterItsReport(t, seed)
		})
	}
}

func stopTheGiverAfterItsReport(t *testing.T, seed uint64) {
	for delay := time.Duration(0); delay < 400*ms; delay += 25 * ms {
		playScriptOnSites(t, seed, 3, 3, "abc", func(s script) {
			s.askAll(s.logs, 5*time.Second)
			s.runFor(time.Second)
			holder := s.oracle(0).sequencer
			absent, giver := s.hosts[(holder.index+1)%3], s.hosts[(holder.index+2)%3]
			s.cutOff(absent)
			s.runFor(10 * time.Second) // idle, so that the absent one has all that the replacement must catch up with
			copied := holder.dir.Clone()
			s.replaceFor(holder, 10*time.Second, func() bool {
				s.cutOff(absent)
				return true
			})
			s.restartOn(holder, copied)
			s.mendNetwork()
			s.runFor(delay)
			s.stop(giver, true)
			s.askAll(s.logs, 11*time.Second)
			s.start(giver)
			s.askAll(s.logs, 10*time.Second)
			s.finish()
		})
	}
}

func TestAPlanDoesNotVouchForAThawedHolderThatLacksWhatAClientHasSeen(t *testing.T) {
	someSeeds(t, "abc", func(s script) {
		s.witnessed = true
		thawWithAPledge(s, s.a, s.b, s.c, func(d time.Duration) { s.askAll(s.logs, d) }, func() {
			s.stop(s.a, false)
			s.c.dir = s.emptyDisk()
			s.after(7*time.Second, func() {
				if plan := s.plan(); !plan.Outdated || len(plan.Orders(true, false)) > 0 {
					s.failf("the plan would vouch: %+v", plan.Waiting)
				}
			})
		})
	})
}

// replaceBesideAnAbsentNode replaces a frozen process while pledges may stand. The others keep their disks, and restart at any moment.
func (w *world) replaceBesideAnAbsentNode() {
	order := w.rng.Perm(len(w.hosts))
	absent, holder, giver := w.hosts[order[0]], w.hosts[order[1]], w.hosts[order[2]]
	w.cutOff(absent)
	lead, frozen := w.upTo(time.Second), w.upTo(4*time.Second)
	w.calmUntil = w.now + lead + frozen + 2*time.Second
	w.unlessHealed(lead, func() {
		if holder.process == nil || !w.mayLoseForEachLog(holder) {
			return
		}
		copied := holder.dir.Clone()
		w.replaceFor(holder, frozen, func() bool {
			if w.healed || !w.mayLoseForEachLog(holder) {
				return false
			}
			w.cutOff(pick(w, absent, absent, giver))
			w.restart(pick(w, giver, giver, absent), true)
			return true
		})
		if w.chance(0.7) {
			script{world: w}.restartOn(holder, copied)
		}
		w.unlessHealed(w.upTo(pick(w, 0, frozen)), w.mendNetwork)
		w.unlessHealed(w.upTo(pick(w, 300*ms, frozen)), func() {
			w.stop(giver, true)
			w.after(w.upTo(2*frozen), func() { w.start(giver) })
		})
	})
}

func TestSeedsWithAReplacedHolder(t *testing.T) {
	runWorlds(t, func(w *world) {
		w.cluster = log.Cluster{Shards: 1, Replicas: 3}
		w.drawTuning()
		w.drawWeather()
		w.weather.mayOverwhelm, w.weather.longer = false, 10*time.Second
		w.weather.faults = append(w.weather.faults, slices.Repeat([]func(*world){(*world).replaceBesideAnAbsentNode}, len(w.weather.faults))...)
		w.open(3, pick(w, 0, 0, 1))
	}, envNumber(t, "SHARDLOG_SIM_REPLACEMENTS", 200))
}

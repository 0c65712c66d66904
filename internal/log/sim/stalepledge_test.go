package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/test/isolate"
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

// Only the giver's own disk can refute the pledge.
func TestAPledgeThatAThawedProcessStillHoldsRecoversNoEmptyDisk(t *testing.T) {
	isolate.ExpectFailure(t, "NJ2", isolate.Limits{}, func(t *testing.T) {
		someSeeds(t, "abc", func(s script) {
			thawWithAPledge(s, s.a, s.b, s.c, func(d time.Duration) { s.askAll(s.logs, d) }, func() { s.c.dir = s.emptyDisk() })
		})
	})
}

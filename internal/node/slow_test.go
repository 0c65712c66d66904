package node

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/operator"
)

// simulate runs hosts for so many seconds, and returns how often their verdicts changed, and the most that were slow at once.
// stalled is the share of the time that a host loses.
func simulate(hosts []slowness, seconds int, stalled func(second, host int) float64) (changes, mostSlow int) {
	start := time.Now()
	for second := range seconds {
		slow := 0
		for i := range hosts {
			well := 0
			for j := range hosts {
				if j != i && !hosts[j].slow && stalled(second, j) < wellShare {
					well++
				}
			}
			was, share := hosts[i].slow, stalled(second, i)
			hosts[i].judge(start.Add(time.Duration(second)*time.Second), share, share, well, len(hosts)-1)
			if hosts[i].slow != was {
				changes++
			}
			if hosts[i].slow {
				slow++
			}
		}
		mostSlow = max(mostSlow, slow)
	}
	return changes, mostSlow
}

func TestWhichHostsGiveUpTheirWork(t *testing.T) {
	for name, c := range map[string]struct {
		stalls            func(hosts []slowness, second, host int) bool
		changes, mostSlow int
	}{
		"one is slow for a while":     {func(_ []slowness, second, host int) bool { return host == 0 && second < 100 }, 2, 1},
		"one is slow on and off":      {func(_ []slowness, second, host int) bool { return host == 0 && second%8 < 2 }, 1, 1},
		"all are busy":                {func([]slowness, int, int) bool { return true }, 0, 0},
		"two are busy":                {func(_ []slowness, _, host int) bool { return host < 2 }, 0, 0},
		"its work would slow another": {func(hosts []slowness, _, host int) bool { return host == 0 || host == 1 && hosts[0].slow }, 1, 1},
		"the others become as slow":   {func(_ []slowness, second, host int) bool { return host == 0 || second > 100 }, 2, 1},
		// Its probations are of 10, 20, 40, 80, 160 and 320 s.
		"one is slow only while it works": {func(hosts []slowness, _, host int) bool { return host == 0 && !hosts[0].slow }, 11, 1},
		"its work would slow all others":  {func(hosts []slowness, _, host int) bool { return host == 0 || hosts[0].slow }, 2, 1},
	} {
		hosts := make([]slowness, 3)
		changes, mostSlow := simulate(hosts, 600, func(second, host int) float64 {
			if c.stalls(hosts, second, host) {
				return 0.8
			}
			return 0
		})
		if changes != c.changes || mostSlow != c.mostSlow {
			t.Errorf("%s: %d changes, and %d slow at once", name, changes, mostSlow)
		}
	}
}

func TestAHostWhoseProcessorsAreStolenYieldsToPeersWithRoom(t *testing.T) {
	peers := func(boot string, load, stolen float64) []operator.Condition {
		return slices.Repeat([]operator.Condition{{Ready: true, Machine: &operator.Machine{Boot: boot, Load: load, Stolen: stolen}}}, comparedPeers)
	}
	well := peers("other", 0.5, 0.1)
	var s slowness
	now := time.Now()
	for _, step := range []struct {
		what            string
		seconds         int
		stalled, stolen float64
		peers           []operator.Condition
		slow, robbed    bool
	}{
		{"a little is stolen", 5, 0, 0.4, well, false, false},
		{"much is stolen from all", 5, 0, 0.6, peers("other", 0.5, 0.4), false, false},
		{"the others are full", 5, 0, 0.6, peers("other", 0.9, 0), false, false},
		{"the others are under its kernel", 5, 0, 0.6, peers("own", 0.5, 0), false, false},
		{"the others are of an earlier build", 5, 0, 0.6, []operator.Condition{{Ready: true}}, false, false},
		{"the others have little room", 5, 0, 0.6, peers("other", 0.7, 0), false, false},
		{"much is stolen from it alone", 1, 0, 0.6, well, true, true},
		{"somewhat less is", 60, 0, 0.35, peers("other", 0.7, 0), true, true},
		{"none is, briefly", 9, 0, 0, well, true, true},
		{"none is for its probation", 1, 0, 0, well, false, false},
		{"it relapses", 1, 0, 0.6, well, true, true},
		{"it stalls too", 1, 0.8, 0.6, well, true, false},
		{"it has got well", 20, 0, 0, well, false, false},
		{"it relapses again", 1, 0, 0.6, well, true, true},
		{"the others fill up", 4, 0, 0.6, peers("other", 0.9, 0), false, false},
	} {
		for range step.seconds {
			now = now.Add(time.Second)
			s.weigh(now, step.stalled, step.stalled, &operator.Machine{Boot: "own", Load: 0.8, Stolen: step.stolen}, step.peers)
		}
		if s.slow != step.slow || s.robbed != step.robbed {
			t.Fatalf("when %s, slow is %v and robbed %v", step.what, s.slow, s.robbed)
		}
	}
}

package node

import (
	"testing"
	"time"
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

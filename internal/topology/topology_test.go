package topology

import (
	"fmt"
	"strings"
	"testing"
)

// sitesIn makes a host for each letter, in that zone, or in none for a dot.
func sitesIn(zones string) (sites []Site) {
	for i, zone := range strings.Split(zones, "") {
		sites = append(sites, Site{fmt.Sprint("host-", i), strings.Trim(zone, ".")})
	}
	return sites
}

func TestCopiesAreSpreadAsFarAsTheZonesAllow(t *testing.T) {
	for _, c := range []struct {
		zones    string
		copies   int
		want     string
		survives bool
	}{
		{"xxyyzz", 3, "xyz", true}, {"xxxyyyzzz", 5, "xxyyz", true}, {"xxxyzw", 5, "xxyzw", true},
		{"xxxyyy", 3, "xxy", false}, {"xxxxyz", 5, "xxxyz", false}, {"xxxx", 3, "xxx", false},
		{"....", 3, "...", false}, {"xyz", 1, "x", false}, {"xx..", 3, "x..", true},
	} {
		sites := sitesIn(c.zones)
		rule := NewRule(c.copies, append(sites, sites...))
		var chosen []int
		var got string
		for node := range 2 * len(sites) { // two on each host
			if len(chosen) < c.copies && Conflict(rule, node, chosen, func(n int) Site { return sites[n/2] }) == Apart {
				chosen, got = append(chosen, node), got+string(c.zones[node/2])
			}
		}
		if got != c.want || rule.SurvivesAZone() != c.survives {
			t.Errorf("%+v: got %s, %v", c, got, rule.SurvivesAZone())
		}
	}
}

package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// hostsIn has a host for each letter, which is its zone, or none for a dot. The first host has two nodes.
func hostsIn(zones string) (members []blob.Member) {
	for i, zone := range zones[:1] + zones {
		m := blob.Member{Name: fmt.Sprint("node-", i), Host: fmt.Sprint("host-", max(i, 1))}
		if zone != '.' {
			m.Zone = string(zone)
		}
		members = append(members, m)
	}
	return members
}

func TestStripesOutliveAZoneOrTheirParityInHosts(t *testing.T) {
	for zones, want := range map[string]string{
		"......": "0+0", ".......": "4+2", ".........": "4+2", "..........": "6+3", "aaaaaaaaaa": "6+3", "aaaaabbbbb": "0+0",
		"aaabbbc": "0+0", "aaabbcc": "4+2", "aaaabbbbcc": "4+2", "aaaabbbccc": "6+3", "aaaaaaaabbbcd.": "6+3",
	} {
		m := New(hostsIn(zones), 3)
		// The schemes for zones are begun where they fit, but objects may still be stored in the others.
		var s stripe.Scheme
		if i := slices.IndexFunc(stripe.Schemes[:], func(s stripe.Scheme) bool { return !s.ForZones() && m.Fits(s) && m.stripings()[s].spare }); i >= 0 {
			s = stripe.Schemes[i]
		}
		if s.String() != want {
			t.Errorf("%s: %v, want %s", zones, s, want)
		}
		for g := Group(0); g < Groups; g += 13 {
			nodes, inHost, inZone := m.ChooseStripe(g, s, func(n Node) bool { return g>>n&3 == 0 }), map[string]int{}, map[string]int{}
			for _, n := range nodes {
				inHost[m.Members[n].Host]++
				inZone[m.Members[n].Zone]++
			}
			if len(inHost) != s.Width() || len(inZone) > 1 && max(inZone["a"], inZone["b"], inZone["c"]) > s.Parity {
				t.Fatalf("%s: group %d is on %v, in %v", zones, g, inHost, inZone)
			}
		}
	}
	for _, replicas := range []int{1, 5} {
		if s := New(hostsIn(".........."), replicas).Scheme(); s != (stripe.Scheme{}) {
			t.Errorf("%d copies are replaced by %v", replicas, s)
		}
	}
}

func TestStripesOutliveAZoneAndAHost(t *testing.T) {
	for zones, want := range map[string]string{
		".......": "4+2", "abcdefg": "4+2", "aabbcc": "0+0", "aaaabbbb": "0+0", "aaabbbc": "0+0",
		"aaabbcc": "3+3", "aaabbbccc": "3+3", "aabbccdd": "3+3", "aaaabbbccc": "5+4", "aaaaaaaabbbcd.": "5+4",
	} {
		m := New(hostsIn(zones), 3)
		s := m.Scheme()
		if s.String() != want {
			t.Errorf("%s: %v, want %s", zones, s, want)
		}
		for g := Group(0); g < Groups; g += 13 {
			inZone := map[string]int{}
			for _, n := range m.ChooseStripe(g, s, func(n Node) bool { return g>>n&3 == 0 }) {
				inZone[m.Members[n].Zone]++
			}
			if s.Data > 0 && max(inZone["a"], inZone["b"], inZone["c"])+1 > s.Parity {
				t.Fatalf("%s: group %d is in %v", zones, g, inZone)
			}
		}
	}
	if s := New(hostsIn("aaabbb"), 3).Scheme(stripe.Scheme{Data: 4, Parity: 2}); s.String() != "3+3" {
		t.Errorf("once a zone is removed, coded objects are to be %v", s)
	}
}

func TestStoredStripesStayWhereTheyAre(t *testing.T) {
	m, grown := New(hostsIn("abcabcabcabc"), 3), New(hostsIn("abcabcabcabca"), 3)
	lines := map[bool][]string{}
	for _, s := range stripe.Schemes {
		moved := 0
		for g := range Group(Groups) {
			for i, n := range m.Stripe(g, s) {
				if m.Members[n].Name != grown.Members[grown.Stripe(g, s)[i]].Name {
					moved++
				}
			}
		}
		lines[s.ForZones()] = append(lines[s.ForZones()], fmt.Sprintf("%v: group 7 is on %v, and one more node moves %d of %d slots", s, m.Stripe(7, s), moved, Groups*s.Width()))
	}
	fixture.Lines(t, "stripes.txt", lines[false])
	fixture.Lines(t, "stripes-v3.txt", lines[true])
}

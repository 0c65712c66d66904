// Package topology has the rules that logs, blobs and query nodes are all placed by:
// how nodes are ranked, and which of them may hold copies of one thing.
package topology

import "slices"

// Site is where a node runs. A host, or a whole zone, may fail at once.
type Site struct {
	Host string
	// Zone is empty for a host that has been given none, and so fails by itself.
	Zone string
}

// Distance says what two sites have in common.
type Distance int

// The distances, nearest first.
const (
	SameHost Distance = iota
	SameZone
	Apart
)

// To returns the distance to another site.
func (s Site) To(other Site) Distance {
	switch {
	case s.Host == other.Host && s.Host != "":
		return SameHost
	case s.Zone == other.Zone && s.Zone != "":
		return SameZone
	}
	return Apart
}

// Rule says where the copies of one log or blob may be: each on a host of its own, and few in a zone.
type Rule struct {
	Copies int
	// perZone is the most copies in one zone, or zero for any number.
	perZone int
}

// NewRule returns the rule that leaves each zone a minority of the copies, or else as few as the sites allow.
//
// The sites are those of all members that take copies, dead or alive. So the rule stands while a zone
// is away, and things stay a copy short: a second copy in one zone would be a majority that it could lose.
func NewRule(copies int, sites []Site) Rule {
	hosts := Hosts(sites)
	zoned := slices.ContainsFunc(hosts, func(s Site) bool { return s.Zone != "" })
	for perZone := max(copies/2, 1); zoned && perZone < copies; perZone++ {
		if r := (Rule{copies, perZone}); r.MostOn(hosts) == copies {
			return r
		}
	}
	return Rule{Copies: copies}
}

// Hosts returns the first site of each host.
func Hosts(sites []Site) []Site {
	hosts, seen := make([]Site, 0, len(sites)), map[string]bool{}
	for _, s := range sites {
		if !seen[s.Host] {
			seen[s.Host], hosts = true, append(hosts, s)
		}
	}
	return hosts
}

// ForFragments returns the rule for the fragments of a code that can spare some. If the copies that they
// replace outlast a zone, so must they, even if that leaves them without enough places: see MostOn.
func (r Rule) ForFragments(fragments, spare int) Rule {
	if r.perZone == 0 {
		return Rule{Copies: fragments}
	}
	return Rule{fragments, spare}
}

// Majority is how many copies make a write durable.
func (r Rule) Majority() int { return r.Copies/2 + 1 }

// HeedsZones reports whether the rule limits the copies in a zone.
func (r Rule) HeedsZones() bool { return r.perZone > 0 }

// SurvivesAZone reports whether every zone is kept to a minority. Any majority is then in two zones or more.
func (r Rule) SurvivesAZone() bool { return r.perZone > 0 && r.perZone < r.Majority() }

// MostOn returns how many copies of one thing the nodes at these sites can have between them, or more.
func (r Rule) MostOn(sites []Site) (copies int) {
	inZone := map[string]int{}
	for _, s := range sites {
		inZone[s.Zone]++
		if s.Zone == "" || r.perZone == 0 || inZone[s.Zone] <= r.perZone {
			copies++
		}
	}
	return min(copies, r.Copies)
}

// Conflict says what keeps n from having a copy as well as the other holders: one on its
// host, or too many in its zone. It returns Apart if nothing does.
func Conflict[N comparable](r Rule, n N, holders []N, siteOf func(N) Site) Distance {
	site, inZone := siteOf(n), 1
	for _, holder := range holders {
		switch d := site.To(siteOf(holder)); {
		case holder == n:
		case d == SameHost:
			return SameHost
		case d == SameZone:
			inZone++
		}
	}
	if r.perZone > 0 && inZone > r.perZone {
		return SameZone
	}
	return Apart
}

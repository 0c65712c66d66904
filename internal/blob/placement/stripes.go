package placement

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// GroupSlot is where fragments belong: one node should have all of these.
type GroupSlot struct {
	Group Group
	stripe.Slot
}

// SlotOf returns where a fragment belongs.
func SlotOf(f stripe.Fragment) GroupSlot {
	return GroupSlot{GroupOf(f.Object), stripe.Slot{Scheme: f.Scheme, Index: f.Index}}
}

// striping places the fragments of one scheme. A group's nodes are worked out when they are first asked for.
type striping struct {
	rule  topology.Rule
	spare bool
	nodes [Groups]atomic.Pointer[[]Node]
}

// newStripings has an entry for each scheme that fits on these sites.
func newStripings(copies topology.Rule, sites []topology.Site) map[stripe.Scheme]*striping {
	hosts, all := topology.Hosts(sites), map[stripe.Scheme]*striping{}
	sharesZones := slices.ContainsFunc(hosts, func(a topology.Site) bool {
		return slices.ContainsFunc(hosts, func(b topology.Site) bool { return a.To(b) == topology.SameZone })
	})
	for _, s := range stripe.Schemes {
		perZone, spare := s.Parity, len(hosts) > s.Width()
		switch {
		case !s.ForZones():
		case !sharesZones || !copies.HeedsZones():
			continue
		case copies.SurvivesAZone():
			perZone--
		default: // In two zones, copies are safer. This is for what was coded while there was a third.
			spare = false
		}
		// One copy takes less room than fragments do, and five survive more.
		if rule := copies.ForFragments(s.Width(), perZone); copies.Copies == 3 && rule.MostOn(hosts) == s.Width() {
			all[s] = &striping{rule: rule, spare: spare}
		}
	}
	return all
}

// Fits reports whether each fragment of a scheme can have a host, with no more in a zone than can be rebuilt.
func (m *Map) Fits(s stripe.Scheme) bool { return m.stripings()[s] != nil }

// Scheme returns the strongest one that fits with a host to spare, or that just fits and is among those that an
// object has already. So replacing a host codes nothing twice. A coded object also takes a narrowest one that just fits,
// before it goes back to copies. It is zero if there is none.
func (m *Map) Scheme(has ...stripe.Scheme) stripe.Scheme {
	narrowest := stripe.Schemes[len(stripe.Schemes)-1].Width()
	for _, s := range stripe.Schemes {
		if !m.Fits(s) {
			continue
		}
		begins := m.stripings()[s].spare || len(has) > 0 && s.Width() == narrowest
		if slices.Contains(has, s) || begins {
			return s
		}
	}
	return stripe.Scheme{}
}

// Stripe returns the node for each fragment of a group's objects, or nil if the scheme does not fit. The group's
// homes are among them, so one that is asked for a copy can tell the reader more. The caller must not change the slice.
func (m *Map) Stripe(g Group, s stripe.Scheme) []Node {
	striping := m.stripings()[s]
	if striping == nil {
		return nil
	}
	if known := striping.nodes[g].Load(); known != nil {
		return *known
	}
	var chosen []Node
	for _, n := range slices.Concat(m.homes[g], m.ranked(g)) {
		if len(chosen) < s.Width() && !m.Members[n].Draining && !m.crowds(striping.rule, n, chosen) {
			chosen = append(chosen, n)
		}
	}
	nodes := m.seat(g, chosen)
	striping.nodes[g].Store(&nodes)
	return nodes
}

// ChooseStripe is Stripe with stand-ins for the nodes that are lost. One for which the rule allows none stays.
func (m *Map) ChooseStripe(g Group, s stripe.Scheme, lost func(Node) bool) []Node {
	nodes := m.Stripe(g, s)
	if !slices.ContainsFunc(nodes, lost) {
		return nodes
	}
	nodes, ranked := slices.Clone(nodes), m.ranked(g)
	for i := range nodes {
		others := slices.Concat(nodes[:i], nodes[i+1:])
		for _, n := range ranked {
			if lost(nodes[i]) && !lost(n) && !m.Members[n].Draining && !m.crowds(m.stripings()[s].rule, n, others) {
				nodes[i] = n
			}
		}
	}
	return nodes
}

// SharesHost reports whether n is on the host of any of the others.
func (m *Map) SharesHost(n Node, others []Node) bool { return m.crowds(topology.Rule{}, n, others) }

// SharesZone reports whether two nodes are on different hosts of one zone.
func (m *Map) SharesZone(a, b Node) bool {
	return m.Members[a].Site().To(m.Members[b].Site()) == topology.SameZone
}

// Refuge returns a node for a part that can't have its proper place: on a host
// without any of the others, and in the zone with the fewest. Skip may reject it.
func (m *Map) Refuge(g Group, others []Node, skip func(Node) bool) (Node, bool) {
	free := slices.DeleteFunc(m.ranked(g), func(n Node) bool { return m.Members[n].Draining || skip(n) || m.SharesHost(n, others) })
	if len(free) == 0 {
		return 0, false
	}
	neighbours := func(n Node) (count int) {
		for _, other := range others {
			if m.SharesZone(n, other) {
				count++
			}
		}
		return count
	}
	return slices.MinFunc(free, func(a, b Node) int { return neighbours(a) - neighbours(b) }), true
}

// ranked returns all nodes, the group's best first.
func (m *Map) ranked(g Group) []Node {
	nodes := make([]Node, len(m.Members))
	for i := range nodes {
		nodes[i] = Node(i)
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(m.score(g, b), m.score(g, a)) })
	return nodes
}

// seat gives each node an index, the best pairs first. In the order of their rank, one
// new node would shift half of the others. Changing this moves every fragment in every cluster.
func (m *Map) seat(g Group, chosen []Node) []Node {
	type pair struct {
		node  Node
		index int
		score uint64
	}
	var pairs []pair
	for _, n := range chosen {
		for i := range chosen {
			pairs = append(pairs, pair{n, i, topology.Score(m.score(g, n), uint64(i))})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(b.score, a.score) })
	nodes := slices.Repeat([]Node{-1}, len(chosen))
	for _, p := range pairs {
		if nodes[p.index] < 0 && !slices.Contains(nodes, p.node) {
			nodes[p.index] = p.node
		}
	}
	return nodes
}

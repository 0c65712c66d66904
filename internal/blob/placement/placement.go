// Package placement decides which blob nodes keep an object. It is a pure
// function of the member list, so nodes and clients agree without talking. An old
// list is made harmless by the nodes, which refuse what is aimed by one.
package placement

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Groups is how many sets objects fall into. A group is placed and compared as
// a whole, so this bounds the pairs of nodes that ever need to talk, whatever
// the size of the fleet.
const Groups = 4096

// Group is a set of objects that are kept on the same nodes.
type Group uint16

// GroupOf returns the group of a name. One that ends in a random id takes its group
// from the last digits, so that its writer can choose (see blob.Advisor). A fragment is in its object's.
func GroupOf(name string) Group {
	const idChars, groupChars = 24, 3
	name = stripe.ObjectOf(name)
	if n := len(name); n > idChars && name[n-idChars-1] == '/' {
		if g, err := strconv.ParseUint(name[n-groupChars:], 16, 16); err == nil {
			return Group(g)
		}
	}
	return Group(xxh3.HashString(name) % Groups)
}

// Set is a set of groups.
type Set [Groups / 8]byte

// Add puts g in the set.
func (s *Set) Add(g Group) { s[g/8] |= 1 << (g % 8) }

// Remove takes g out of the set.
func (s *Set) Remove(g Group) { s[g/8] &^= 1 << (g % 8) }

// Has reports whether g is in the set.
func (s *Set) Has(g Group) bool { return s[g/8]&(1<<(g%8)) != 0 }

// Empty reports whether the set has no groups.
func (s *Set) Empty() bool { return *s == Set{} }

// All yields the groups in order.
func (s *Set) All() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for i, set := range s {
			for ; set != 0; set &= set - 1 {
				if !yield(Group(8*i + bits.TrailingZeros8(set))) {
					return
				}
			}
		}
	}
}

// Node is an index into one Map's members.
type Node int

// Map is the placement for one member list. It is immutable.
type Map struct {
	// Members is sorted by name.
	Members  []blob.Member
	Replicas int
	// Fingerprint is the same for two lists with the same names, and the same Zoning.
	Fingerprint uint64
	Rule        topology.Rule

	seeds     []uint64
	homes     [Groups][]Node
	stripings func() map[stripe.Scheme]*striping
}

// Check reports whether a service can start with these members.
func Check(members []blob.Member, replicas int) error {
	names, hosts := map[string]bool{}, map[string]bool{}
	for _, m := range members {
		if m.Name == "" || m.Addr == "" || names[m.Name] {
			return fmt.Errorf("blob node %q needs an address and a name of its own", m.Name)
		}
		names[m.Name], hosts[cmp.Or(m.Host, m.Name)] = true, true
	}
	if replicas < 1 || len(hosts) < replicas {
		return fmt.Errorf("%d copies of each blob cannot be kept on %d hosts", replicas, len(hosts))
	}
	return nil
}

// New places every group by rendezvous hashing, except that a node that already
// has a tenth more than its share is passed over while others have room.
func New(members []blob.Member, replicas int) *Map {
	m := &Map{Members: sorted(members), Replicas: replicas}
	var active []topology.Site
	for _, member := range m.Members {
		seed := xxh3.HashString(member.Name)
		m.seeds = append(m.seeds, seed)
		m.Fingerprint += seed
		if !member.Draining {
			active = append(active, member.Site())
		}
	}
	m.Rule = topology.NewRule(replicas, active)
	m.stripings = sync.OnceValue(func() map[stripe.Scheme]*striping { return newStripings(m.Rule, active) })
	for i := range m.Members {
		if zone := m.Zoning(Node(i)); zone != "" {
			m.Fingerprint += xxh3.HashStringSeed(zone, m.seeds[i])
		}
	}
	limit := Groups*replicas*11/(10*max(len(active), 1)) + 1
	load := make([]int, len(m.Members))
	for g := range Group(Groups) {
		homes := m.extend(nil, g, replicas, func(n Node) bool { return load[n] >= limit || m.Members[n].Draining })
		m.homes[g] = slices.Clip(m.extend(homes, g, replicas, nil))
		for _, n := range m.homes[g] {
			load[n]++
		}
	}
	return m
}

func sorted(members []blob.Member) []blob.Member {
	members = slices.Clone(members)
	for i := range members {
		members[i].Host = cmp.Or(members[i].Host, members[i].Name)
	}
	slices.SortFunc(members, func(a, b blob.Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

// With returns the map for a new list, which is m itself if nothing changed.
// An empty list is taken for a mistake and ignored.
func (m *Map) With(members []blob.Member) *Map {
	if len(members) == 0 || slices.Equal(sorted(members), m.Members) {
		return m
	}
	return New(members, m.Replicas)
}

// Majority is how many copies make a put durable.
func (m *Map) Majority() int { return m.Rule.Majority() }

// Zoning returns a node's zone, if no zone may have a majority.
func (m *Map) Zoning(n Node) string {
	if !m.Rule.SurvivesAZone() {
		return ""
	}
	return m.Members[n].Zone
}

// Rezones reports whether an object that was put by old may have a majority in one of m's zones.
func (m *Map) Rezones(old *Map) bool {
	for i, member := range m.Members {
		if was, ok := old.Find(member.Name); ok && m.Rule.SurvivesAZone() && old.Zoning(was) != m.Zoning(Node(i)) {
			return true
		}
	}
	return false
}

// Find returns the member with the given name.
func (m *Map) Find(name string) (Node, bool) {
	i, ok := slices.BinarySearchFunc(m.Members, name, func(a blob.Member, name string) int { return cmp.Compare(a.Name, name) })
	return Node(i), ok
}

// Homes returns the nodes that keep a group when all is well. The caller must
// not change the slice.
func (m *Map) Homes(g Group) []Node { return m.homes[g] }

// FirstAsked returns the index in Homes of the one that readers try first, unless another is nearer to them.
func (m *Map) FirstAsked(g Group) int { return int(g) % len(m.homes[g]) }

// Choose returns up to Replicas nodes that keep to the rule: the group's homes,
// with stand-ins for those that skip rejects. The caller must not change the slice.
func (m *Map) Choose(g Group, skip func(Node) bool) []Node {
	if !slices.ContainsFunc(m.homes[g], skip) {
		return m.homes[g]
	}
	return m.extend(slices.DeleteFunc(slices.Clone(m.homes[g]), skip), g, m.Replicas, skip)
}

// StandIn returns the group's best node that skip, which may be nil, accepts
// and that does not crowd those chosen. Draining nodes come last.
func (m *Map) StandIn(g Group, chosen []Node, skip func(Node) bool) (Node, bool) {
	best, bestScore := Node(-1), uint64(0)
	for i := range m.Members {
		n := Node(i)
		if score := m.score(g, n); score > bestScore && !m.Crowds(n, chosen) && (skip == nil || !skip(n)) {
			best, bestScore = n, score
		}
	}
	return best, best >= 0
}

func (m *Map) extend(chosen []Node, g Group, count int, skip func(Node) bool) []Node {
	for len(chosen) < count {
		n, ok := m.StandIn(g, chosen, skip)
		if !ok {
			break
		}
		chosen = append(chosen, n)
	}
	return chosen
}

// Crowds reports whether n is among the others, or the rule forbids it a copy beside theirs.
func (m *Map) Crowds(n Node, others []Node) bool { return m.crowds(m.Rule, n, others) }

func (m *Map) crowds(rule topology.Rule, n Node, others []Node) bool {
	siteOf := func(n Node) topology.Site { return m.Members[n].Site() }
	return slices.Contains(others, n) || topology.Conflict(rule, n, others, siteOf) != topology.Apart
}

// score is never 0. Changing it moves every object in every cluster.
func (m *Map) score(g Group, n Node) uint64 {
	x := topology.Score(m.seeds[n], uint64(g))>>1 | 1
	if !m.Members[n].Draining {
		x |= 1 << 63
	}
	return x
}

package stripe

import (
	"cmp"
	"slices"
)

// Stock is the intact parts of one object, and their hosts. It alone says whether an object
// can be read and what more it can lose, for readers, repair, readiness and audits alike.
type Stock struct{ parts []stocked }

type stocked struct {
	host string
	// Both are zero for a copy.
	layout Layout
	index  int
}

// Add notes that a host has an intact copy or fragment of that name.
func (s *Stock) Add(host, part string) {
	f, _ := Parse(part)
	s.parts = append(s.parts, stocked{host, f.Layout, f.Index})
}

// Readable reports whether the parts give the whole object.
func (s *Stock) Readable() bool {
	_, spare := s.Best()
	return spare >= 0
}

// Best returns the form in which the object can lose the most hosts, whichever they are, and how many.
// That form is zero for copies. If the object can't be read, spare is minus the number of parts that it would take.
func (s *Stock) Best() (form Layout, spare int) {
	spare = -1
	var seen []Layout
	for _, p := range s.parts {
		if slices.Contains(seen, p.layout) {
			continue
		}
		// Ties go the same way in whatever order the parts were added.
		if its := s.spare(p.layout); seen == nil || cmp.Or(its-spare, form.Parity-p.layout.Parity, form.Data-p.layout.Data) > 0 {
			form, spare = p.layout, its
		}
		seen = append(seen, p.layout)
	}
	return form, spare
}

func (s *Stock) spare(form Layout) int {
	hosts := s.spread(form)
	if !form.Valid() {
		return hosts - 1
	}
	var indexes []int
	for _, p := range s.parts {
		if p.layout == form && !slices.Contains(indexes, p.index) {
			indexes = append(indexes, p.index)
		}
	}
	return min(len(indexes), max(hosts, form.Data)) - form.Data
}

// Hosts returns the hosts of the copies or, by index, a different host for as many of a form's fragments as can have one.
// The others have "": they are missing, or would be lost together with another. The hosts that were added first are preferred.
func (s *Stock) Hosts(form Layout) []string {
	hosts := make([]string, form.Width())
	if !form.Valid() {
		for _, p := range s.parts {
			if !p.layout.Valid() && !slices.Contains(hosts, p.host) {
				hosts = append(hosts, p.host)
			}
		}
		return hosts
	}
	// This is a bipartite matching, by augmenting paths. A host that is matched stays so.
	tried := make([]bool, len(hosts))
	var match func(host string) bool
	match = func(host string) bool {
		for _, p := range s.parts {
			if p.layout != form || p.host != host || tried[p.index] {
				continue
			}
			tried[p.index] = true
			if other := hosts[p.index]; other == "" || match(other) {
				hosts[p.index] = host
				return true
			}
		}
		return false
	}
	for _, p := range s.parts {
		if p.layout == form && !slices.Contains(hosts, p.host) {
			clear(tried)
			match(p.host)
		}
	}
	return hosts
}

// Needs reports whether a form would be on fewer hosts without that one. It would not if another has the same fragment, and no other.
func (s *Stock) Needs(host string, form Layout) bool {
	rest := Stock{slices.DeleteFunc(slices.Clone(s.parts), func(p stocked) bool { return p.host == host })}
	return rest.spread(form) < s.spread(form)
}

// spread counts a form's Hosts.
func (s *Stock) spread(form Layout) int {
	return len(slices.DeleteFunc(s.Hosts(form), func(host string) bool { return host == "" }))
}

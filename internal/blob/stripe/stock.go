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
	hosts := len(slices.DeleteFunc(s.Hosts(form), func(host string) bool { return host == "" }))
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
// The others have "": they are missing, or would be lost together with another.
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
	// This is a bipartite matching, by augmenting paths.
	var tried []string
	var match func(index int) bool
	match = func(index int) bool {
		for _, p := range s.parts {
			if p.layout != form || p.index != index || slices.Contains(tried, p.host) {
				continue
			}
			tried = append(tried, p.host)
			if other := slices.Index(hosts, p.host); other < 0 || match(other) {
				hosts[index] = p.host
				return true
			}
		}
		return false
	}
	for index := range hosts {
		tried = tried[:0]
		match(index)
	}
	return hosts
}

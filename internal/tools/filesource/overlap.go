package filesource

import (
	"bytes"
	"slices"

	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// bannerEvents is more than a program writes in a row, without a time, in every one of its logs.
const bannerEvents = 100

// isBanner reports whether so many first events without times are too few to make a file a copy.
func isBanner(shared, events uint64) bool { return shared < bannerEvents && 2*shared < events }

// places says where a file first has a run. One that it has more often than fits is commonplace, and proves little.
type places struct {
	count int
	ends  [3]uint64
	leads [3]uint16
}

func (p *places) isCommonplace() bool { return p.count > len(p.ends) }

func (p *places) first() []uint64 { return p.ends[:min(p.count, len(p.ends))] }

// A search looks for other files' landmarks at every place among a file's unsent events.
type search struct {
	roller
	// from counts the events before those.
	from   uint64
	found  map[run]*places
	scales []uint8
	// isText says that the file is plain lines, in which a date need not be an event's time.
	isText bool
}

func newSearch(from uint64) *search { return &search{from: from, found: map[run]*places{}} }

func (s *search) lookFor(marks []landmark) {
	all := make([]places, len(marks))
	for i, m := range marks {
		s.found[m.run] = &all[i]
		if !slices.Contains(s.scales, m.scale) {
			s.scales = append(s.scales, m.scale)
		}
	}
}

func (s *search) add(e eventfile.Event) {
	s.roller.add(e)
	if s.events == 1 {
		s.isText = s.names == 0 && !bytes.HasPrefix(e.Raw, []byte("{"))
	}
	for _, scale := range s.scales {
		if s.events < s.from+1<<scale {
			continue
		}
		if p := s.found[s.runTo(s.events, scale)]; p != nil {
			if p.count < len(p.ends) {
				p.ends[p.count], p.leads[p.count] = s.events, s.leadTo(s.events)
			}
			p.count++
		}
	}
}

// repeats reports whether the unsent events have some of another file's, beyond what unrelated logs have in common.
func (s *search) repeats(marks []landmark) bool {
	return s.hasAll(marks) || s.hasMuchOf(marks) || slices.ContainsFunc(s.shifts(marks), func(shift int64) bool {
		return s.hasStretch(marks, shift, 2) || s.linesUp(marks, shift)
	})
}

// repeatsItself is repeats for the landmarks of the file's own saved events. A log may well say the same few things twice in a second.
func (s *search) repeatsItself(marks []landmark) bool {
	return len(marks) > 1 && s.hasAll(marks) ||
		slices.ContainsFunc(s.shifts(marks), func(shift int64) bool { return s.hasStretch(marks, shift, 4) })
}

// hasAll reports whether the unsent events have all of a file that is not monotonous, however often.
func (s *search) hasAll(marks []landmark) bool {
	var t stretch
	for _, m := range marks {
		t.add(m)
	}
	if t.telling == 0 || 2*t.telling <= t.all && marks[len(marks)-1].strength == dull {
		return false
	}
	last := marks[len(marks)-1]
	return slices.ContainsFunc(s.found[last.run].first(), func(end uint64) bool {
		return end >= s.from+last.end && !slices.ContainsFunc(marks, func(m landmark) bool {
			p, place := s.found[m.run], m.end+end-last.end
			return !slices.Contains(p.first(), place) && (!p.isCommonplace() || place < slices.Max(p.first()))
		})
	})
}

// placesOf returns those that say something of a landmark's file.
func (s *search) placesOf(m landmark) []uint64 {
	if p := s.found[m.run]; m.strength == dated || !p.isCommonplace() {
		return p.first()
	}
	return nil
}

// shifts returns the distances by which landmarks lie further on in this file than in their own.
func (s *search) shifts(marks []landmark) (all []int64) {
	for _, m := range marks {
		for _, end := range s.placesOf(m) {
			all = append(all, int64(end-m.end))
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (s *search) has(m landmark, shift int64) bool {
	return slices.Contains(s.placesOf(m), m.end+uint64(shift))
}

// hasLead is for a landmark that the file has. It reports whether the events before that are the same too.
func (s *search) hasLead(m landmark, shift int64) bool {
	p := s.found[m.run]
	return m.strength != dated || m.lead == 0 || m.lead == p.leads[slices.Index(p.first(), m.end+uint64(shift))]
}

// reaches reports whether a landmark, so shifted, lies among the unsent events.
func (s *search) reaches(m landmark, shift int64) bool {
	end := int64(m.end) + shift
	return end >= int64(s.from+m.events()) && end <= int64(s.events)
}

// A stretch is landmarks that were found at one shift.
type stretch struct {
	// telling counts those that are not dull. They span the events from start to end.
	all, telling, dated int
	start, end          uint64
}

func (t *stretch) add(m landmark) {
	t.all++
	if m.strength == dull {
		return
	}
	if t.telling == 0 {
		t.start = m.end - m.events()
	}
	t.telling, t.end = t.telling+1, m.end
	if m.strength == dated {
		t.dated++
	}
}

// hasStretch looks for a piece of the other file, whatever surrounds it: so many landmarks in a row, which
// are dated or span more events than a banner has. A piece of a file that is dated throughout has a time.
func (s *search) hasStretch(marks []landmark, shift int64, enough int) bool {
	var t stretch
	for _, m := range marks {
		has := s.has(m, shift)
		if has && !s.hasLead(m, shift) || !has && !s.found[m.run].isCommonplace() {
			t = stretch{}
		}
		if !has {
			continue
		}
		t.add(m)
		mayBeBanner := t.end < 1<<leadScale || s.isText && t.end < bannerEvents
		if t.dated >= enough && 2*t.dated > t.all && !mayBeBanner ||
			t.telling >= enough && t.end-t.start >= bannerEvents && (t.dated > 0 || !isDatedThroughout(marks)) {
			return true
		}
	}
	return false
}

func isDatedThroughout(marks []landmark) bool {
	var end, events uint64
	for _, m := range marks {
		if m.strength == dated {
			events += m.end - end
		}
		end = m.end
	}
	return 4*events > 3*end
}

// linesUp reports whether one file lies within the other or ends as that begins, with no landmark against it. That takes less proof than a piece does.
func (s *search) linesUp(marks []landmark, shift int64) bool {
	var t stretch
	for _, m := range marks {
		if s.has(m, shift) {
			t.add(m)
		} else if s.reaches(m, shift) && !s.found[m.run].isCommonplace() {
			return false
		}
	}
	last := marks[len(marks)-1]
	switch {
	case shift >= int64(s.from) && s.has(last, shift) && (t.telling > 0 || 2*t.all > len(marks)):
		return true
	case t.dated > 1 && 2*t.dated > t.all && (s.has(last, shift) || s.from == 0 && !s.isText):
		return true
	case shift > int64(s.from) || int64(last.end)+shift < int64(s.events) || t.telling == 0:
		return false
	case s.from > 0: // a growing log is sent a few lines at a time, and those may be just a banner
		return false
	}
	isInTheMiddle := t.start >= bannerEvents && t.end+bannerEvents <= last.end
	return 2*t.dated > t.all || isInTheMiddle || 2*(t.end-t.start) > s.events
}

// hasMuchOf reports whether half of either file is in the other, in any order. Each landmark stands for the events since the one before it.
func (s *search) hasMuchOf(marks []landmark) bool {
	var t stretch
	var end, shared, sharedDated uint64
	onlyAtStart, missed := true, false
	for _, m := range marks {
		switch p := s.found[m.run]; {
		case p.count == 0:
			missed = true
		case m.strength == dated:
			sharedDated += m.end - end
			fallthrough
		case m.strength == varied && !p.isCommonplace():
			t.add(m)
			shared, onlyAtStart = shared+m.end-end, !missed
		}
		end = m.end
	}
	enough := 2
	if s.from > 0 { // a growing log tries its luck at every run
		enough = 4
	}
	if onlyAtStart && shared <= fewEvents {
		return false
	}
	return t.dated > 0 && 2*sharedDated >= end || t.dated >= enough && 2*t.dated > t.all && 2*sharedDated >= s.events-s.from ||
		!onlyAtStart && t.telling > 2 && 2*shared >= end
}

// otherTimes counts the other file's dated landmarks, or is zero if the unsent events have any of them.
func (s *search) otherTimes(marks []landmark) (n int) {
	for _, m := range marks {
		if m.strength != dated {
			continue
		} else if s.found[m.run].count > 0 {
			return 0
		}
		n++
	}
	return n
}

// departsFrom reports whether the file is surely not the start of another.
func (s *search) departsFrom(marks []landmark) bool {
	return slices.ContainsFunc(marks, func(m landmark) bool {
		return s.reaches(m, 0) && !s.has(m, 0) && !s.found[m.run].isCommonplace()
	})
}

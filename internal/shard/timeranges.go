package shard

import (
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

// TimeRange is the event times from First through Last.
type TimeRange struct{ First, Last int64 }

// TimeRanges is a set of event times, as ascending ranges that do not overlap. It keeps to a number of ranges by
// joining the nearest two. So it has every time that was added, and may have others.
type TimeRanges []TimeRange

// MaxTimeRanges bounds a TimeRanges that is stored.
const MaxTimeRanges = 64

// reaching returns the index of the first range that ends at or after t.
func (s TimeRanges) reaching(t int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= t })
}

// Meets reports whether the set has any time of r.
func (s TimeRanges) Meets(r TimeRange) bool {
	i := s.reaching(r.First)
	return i < len(s) && s[i].First <= r.Last
}

// Has reports whether the set has a time.
func (s TimeRanges) Has(t int64) bool { return s.Meets(TimeRange{t, t}) }

// Add puts r in the set, and leaves at most so many ranges. It changes the slice in place.
func (s *TimeRanges) Add(r TimeRange, most int) {
	all := *s
	from := all.reaching(r.First)
	to := from
	for ; to < len(all) && all[to].First <= r.Last; to++ {
		r = TimeRange{min(r.First, all[to].First), max(r.Last, all[to].Last)}
	}
	all = slices.Replace(all, from, to, r)
	gapAfter := func(i int) uint64 { return uint64(all[i+1].First - all[i].Last) }
	for len(all) > most {
		nearest := 0
		for i := range len(all) - 1 {
			if gapAfter(i) < gapAfter(nearest) {
				nearest = i
			}
		}
		all[nearest].Last = all[nearest+1].Last
		all = slices.Delete(all, nearest+1, nearest+2)
	}
	*s = all
}

// AddAll puts another set in this one, and leaves at most MaxTimeRanges.
func (s *TimeRanges) AddAll(other TimeRanges) {
	for _, r := range other {
		s.Add(r, MaxTimeRanges)
	}
}

func (s *TimeRanges) code(c *codec.Codec) {
	codec.List(c, (*[]TimeRange)(s), func(c *codec.Codec, r *TimeRange) {
		codec.Signed(c, &r.First)
		codec.Signed(c, &r.Last)
	})
	c.Require(len(*s) <= MaxTimeRanges)
	for i, r := range *s {
		c.Require(r.First <= r.Last && (i == 0 || (*s)[i-1].Last < r.First))
	}
}

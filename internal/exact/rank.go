package exact

import (
	"math"
	"math/rand/v2"
	"slices"
)

// candidates is the part of a run, or of a pile's loose keys, that may still
// hold the rank being sought.
type candidates struct {
	run    *run
	narrow []int32
	broad  []int64
	lo, hi int
	// below and upTo are where the last pivot cut it.
	below, upTo int
	pile        int
}

func (c *candidates) key(i int) int64 {
	switch {
	case c.run != nil:
		return c.run.key(i)
	case c.narrow != nil:
		return int64(c.narrow[i])
	}
	return c.broad[i]
}

// values counts the values in the entries from lo up to end.
func (c *candidates) values(end int) uint64 {
	if c.run != nil {
		return c.run.before(end) - c.run.before(c.lo)
	}
	return uint64(end - c.lo)
}

// cut returns the end of the entries from lo on whose keys are within limit,
// moving loose ones to the front.
func (c *candidates) cut(lo int, limit keyLimit) int {
	switch {
	case limit.none || lo == c.hi:
		return lo
	case c.narrow != nil:
		return lo + partition(c.narrow[lo:c.hi], limit.key)
	case c.broad != nil:
		return lo + partition(c.broad[lo:c.hi], limit.key)
	case c.run.key(lo) > limit.key:
		return lo
	}
	return c.run.after(limit.key, lo+1, c.hi)
}

//go:noinline
func partition[K looseKey](keys []K, limit int64) (end int) {
	for i, k := range keys {
		keys[i], keys[end] = keys[end], k
		within := 0
		if int64(k) <= limit {
			within = 1
		}
		end += within
	}
	return end
}

// keyLimit admits the keys up to key, or none.
type keyLimit struct {
	key  int64
	none bool
}

// limits returns which of a scale's keys are below n, and which are up to n.
func (s Scale) limits(n Number) [2]keyLimit {
	below, anyBelow := s.lastKey(n, -1)
	upTo, anyUpTo := s.lastKey(n, 0)
	return [2]keyLimit{{below, !anyBelow}, {upTo, !anyUpTo}}
}

// At returns the number that would be at index rank, which must be below Count,
// if group g were sorted. It is quickselect over all runs at once: a pivot costs
// a binary search in each, so the time hardly depends on their length.
func (b *Bags) At(g uint32, rank uint64) Number { return b.near(g, rank, 0) }

// near is At for any index that is within slack of rank.
func (b *Bags) near(g uint32, rank, slack uint64) Number {
	piles := b.piles(make([]*pile, 0, 4), g)
	live := allCandidates(piles)
	limits := make([][2]keyLimit, len(piles))
	random := rand.NewPCG(rank, 0)
	for round := 1; ; round++ {
		// Aiming does well on most data, and drawing keeps the worst case rare.
		from, key := pickPivot(live, random, rank, round%4 != 0)
		pivot := piles[from].scale.number(key)
		if len(piles) == 1 {
			limits[0] = [2]keyLimit{{key - 1, key == math.MinInt64}, {key: key}}
		} else {
			for i, p := range piles {
				limits[i] = p.scale.limits(pivot)
			}
		}
		var below, upTo uint64
		for i := range live {
			c := &live[i]
			c.below = c.cut(c.lo, limits[c.pile][0])
			c.upTo = c.cut(c.below, limits[c.pile][1])
			below, upTo = below+c.values(c.below), upTo+c.values(c.upTo)
		}
		if below <= rank+slack && rank < upTo+slack {
			return pivot
		}
		kept := live[:0]
		for _, c := range live {
			if rank < below {
				c.hi = c.below
			} else {
				c.lo = c.upTo
			}
			if c.lo < c.hi {
				kept = append(kept, c)
			}
		}
		if live = kept; len(live) == 0 {
			return pivot // Only counts forged to wrap around can lead here.
		}
		if rank >= below {
			rank -= upTo
		}
	}
}

func allCandidates(piles []*pile) []candidates {
	all := make([]candidates, 0, len(piles[0].runs)+len(piles[0].pages)+1)
	for i, p := range piles {
		if len(p.narrow) > 0 {
			all = append(all, candidates{narrow: p.narrow, hi: len(p.narrow), pile: i})
		}
		for _, page := range p.pages {
			all = append(all, candidates{narrow: page, hi: len(page), pile: i})
		}
		if len(p.broad) > 0 {
			all = append(all, candidates{broad: p.broad, hi: len(p.broad), pile: i})
		}
		for j := range p.runs {
			all = append(all, candidates{run: &p.runs[j], hi: p.runs[j].entries, pile: i})
		}
	}
	return all
}

// pickPivot draws one of the remaining entries or, if aim is set, one that is
// likely to be just on the roomier side of rank, so that the cut drops the most.
func pickPivot(live []candidates, random *rand.PCG, rank uint64, aim bool) (pile int, key int64) {
	entries, values := 0, uint64(0)
	for i := range live {
		entries += live[i].hi - live[i].lo
		values += live[i].values(live[i].hi)
	}
	at, i := int(random.Uint64()%uint64(entries)), 0
	for ; at >= live[i].hi-live[i].lo; i++ {
		at -= live[i].hi - live[i].lo
	}
	c, share := &live[i], min(float64(rank)/float64(values|1), 1)
	switch n := c.hi - c.lo; {
	case !aim:
	case c.run != nil:
		at = min(int((0.05+0.9*share)*float64(n)), n-1)
	case n >= 256:
		var sample [32]int64
		for i := range sample {
			sample[i] = c.key(c.lo + int(random.Uint64()%uint64(n)))
		}
		slices.Sort(sample[:])
		return c.pile, sample[2+int(share*float64(len(sample)-5))]
	}
	return c.pile, c.key(c.lo + at)
}

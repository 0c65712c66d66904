package exact

import "math"

// candidates is the part of a run, or of a pile's loose keys, that may still
// hold the rank being sought.
type candidates struct {
	run    *run
	loose  []int64
	lo, hi int
	// below and upTo are where the last pivot cut it.
	below, upTo int
	pile        int
}

func (c *candidates) key(i int) int64 {
	if c.run != nil {
		return c.run.key(i)
	}
	return c.loose[i]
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
	case limit.none:
		return lo
	case c.run != nil:
		return c.run.after(limit.key, lo, c.hi)
	}
	keys, end := c.loose[lo:c.hi], 0
	for i, k := range keys {
		keys[i], keys[end] = keys[end], k
		if k <= limit.key {
			end++
		}
	}
	return lo + end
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
func (b *Bags) At(g uint32, rank uint64) Number {
	piles := b.piles(make([]*pile, 0, 4), g)
	live := allCandidates(piles)
	limits := make([][2]keyLimit, len(piles))
	random := rank
	for {
		random = random*6364136223846793005 + 1442695040888963407
		from, key := pickPivot(live, random>>16)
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
		if below <= rank && rank < upTo {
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
	all := make([]candidates, 0, len(piles[0].runs)+1)
	for i, p := range piles {
		if len(p.loose) > 0 {
			all = append(all, candidates{loose: p.loose, hi: len(p.loose), pile: i})
		}
		for j := range p.runs {
			all = append(all, candidates{run: &p.runs[j], hi: p.runs[j].entries, pile: i})
		}
	}
	return all
}

// pickPivot draws one of the remaining entries.
func pickPivot(live []candidates, random uint64) (pile int, key int64) {
	entries := 0
	for i := range live {
		entries += live[i].hi - live[i].lo
	}
	at, i := int(random%uint64(entries)), 0
	for ; at >= live[i].hi-live[i].lo; i++ {
		at -= live[i].hi - live[i].lo
	}
	return live[i].pile, live[i].key(live[i].lo + at)
}

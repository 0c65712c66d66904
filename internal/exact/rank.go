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
	lo, hi int // places among the keys, or ranks in the run
	// below and upTo are where the last pivot cut it.
	below, upTo int
	pile        int
	// Each of its values counts 1<<shift times.
	shift int
}

// weigh returns how many some of its values count for.
func (c *candidates) weigh(values int) uint64 { return uint64(values) << c.shift }

func (c *candidates) len() int { return c.hi - c.lo }

func (c *candidates) key(u *unpacked, i int) int64 {
	switch {
	case c.run != nil:
		return c.run.at(u, uint64(i))
	case c.narrow != nil:
		return int64(c.narrow[i])
	}
	return c.broad[i]
}

// cut sets below and upTo to the ends of the values within two limits, the lower
// first. It moves loose ones to the front.
func (c *candidates) cut(u *unpacked, limits [2]keyLimit) {
	if c.run != nil {
		ranks := c.run.ranksOf(u, limits)
		c.below, c.upTo = min(max(int(ranks[0]), c.lo), c.hi), min(max(int(ranks[1]), c.lo), c.hi)
		return
	}
	c.below = c.cutLoose(c.lo, limits[0])
	c.upTo = c.cutLoose(c.below, limits[1])
}

func (c *candidates) cutLoose(lo int, limit keyLimit) int {
	switch {
	case limit.none:
		return lo
	case c.narrow != nil:
		return lo + partition(c.narrow[lo:c.hi], limit.key)
	}
	return lo + partition(c.broad[lo:c.hi], limit.key)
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

// limitsOfKey is limits for the number that a key of another scale stands for.
func (s Scale) limitsOfKey(of Scale, key int64) [2]keyLimit {
	// Only large decimals share a number with their neighbours.
	if size := max(key, -(key + 1)); s == of && (s == Integers || size < 1<<50 || s == Floats && size < maxFloatKey-1) {
		return [2]keyLimit{{key - 1, key == math.MinInt64}, {key: key}}
	}
	return s.limits(of.number(key))
}

// At returns the number that would be at index rank, which must be below Count,
// if group g were sorted. It is quickselect over all runs at once: a pivot costs
// a binary search in each, so the time hardly depends on their length.
func (b *Bags) At(g uint32, rank uint64) Number { return b.near(g, rank, 0) }

// near is At for any index that is within slack of rank.
func (b *Bags) near(g uint32, rank, slack uint64) Number {
	piles := b.piles(make([]*pile, 0, 4), g)
	live := allCandidates(piles)
	if slack == 0 {
		rank = trimRuns(live, rank)
		if c := &live[0]; len(live) == 1 && c.run != nil {
			return piles[0].scale.number(c.key(b.unpacked(), c.lo))
		}
	}
	return quickselect(b.unpacked(), piles, live, rank, slack)
}

// WeightedAt is At for a group of several bags together, where each number of bags[i] counts 1<<i times. Some may be nil.
func WeightedAt(bags []*Bags, g uint32, rank uint64) Number {
	var piles []*pile
	var live []candidates
	var scratch *unpacked
	for shift, b := range bags {
		if b == nil || b.Count(g) == 0 {
			continue
		}
		first := len(piles)
		piles, scratch = b.piles(piles, g), b.unpacked()
		for _, c := range allCandidates(piles[first:]) {
			c.pile, c.shift = first+c.pile, shift
			live = append(live, c)
		}
	}
	return quickselect(scratch, piles, live, rank, 0)
}

func quickselect(u *unpacked, piles []*pile, live []candidates, rank, slack uint64) Number {
	limits := make([][2]keyLimit, len(piles))
	random := rand.NewPCG(rank, 0)
	for round := 1; ; round++ {
		// Aiming does well on most data, and drawing keeps the worst case rare.
		from, key := pickPivot(u, live, random, rank, round%4 != 0)
		pivot := piles[from].scale.number(key)
		for i, p := range piles {
			limits[i] = p.scale.limitsOfKey(piles[from].scale, key)
		}
		var below, upTo uint64
		for i := range live {
			c := &live[i]
			c.cut(u, limits[c.pile])
			below, upTo = below+c.weigh(c.below-c.lo), upTo+c.weigh(c.upTo-c.lo)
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
		live = kept
		if len(live) == 0 {
			return pivot // Only counts forged to wrap around can lead here.
		}
		if rank >= below {
			rank -= upTo
		}
	}
}

// trimRuns drops the ends of runs that cannot hold a rank, and returns the rank among what is left. A
// value's rank among all is at least its rank in its run, and at most that plus all values outside the run.
// So of a large run with a few late values beside it, hardly more than those few is left.
func trimRuns(live []candidates, rank uint64) uint64 {
	var total uint64
	for i := range live {
		total += uint64(live[i].len())
	}
	for i := range live {
		c := &live[i]
		if c.run == nil || rank >= total {
			continue
		}
		length := uint64(c.len())
		first, end := rank-min(rank, total-length), min(length, rank+1)
		c.lo, c.hi = c.lo+int(first), c.lo+int(end)
		rank, total = rank-first, total-length+end-first
	}
	return rank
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
			all = append(all, candidates{run: &p.runs[j], lo: int(p.runs[j].from), hi: int(p.runs[j].to), pile: i})
		}
	}
	return all
}

// pickPivot draws one of the remaining values or, if aim is set, one that is
// likely to be just on the roomier side of rank, so that the cut drops the most.
func pickPivot(u *unpacked, live []candidates, random *rand.PCG, rank uint64, aim bool) (pile int, key int64) {
	var values uint64
	for i := range live {
		values += live[i].weigh(live[i].len())
	}
	drawn, i := random.Uint64()%max(values, 1)&math.MaxInt, 0
	for ; drawn >= live[i].weigh(live[i].len()); i++ {
		drawn -= live[i].weigh(live[i].len())
	}
	c, share := &live[i], min(float64(rank)/float64(values|1), 1)
	at := int(drawn >> c.shift)
	switch n := c.len(); {
	case !aim:
	case c.run != nil:
		// The run's values are a sample of all that remain, as good as its size allows.
		margin := min(2*math.Sqrt((share*(1-share)+1/float64(n))/float64(n))+0.001, 0.1)
		at = min(max(int((share+math.Copysign(margin, 0.5-share))*float64(n)), 0), n-1)
	case n >= 256:
		var sample [32]int64
		for i := range sample {
			sample[i] = c.key(u, c.lo+int(random.Uint64()%uint64(n)))
		}
		slices.Sort(sample[:])
		return c.pile, sample[2+int(share*float64(len(sample)-5))]
	}
	return c.pile, c.key(u, c.lo+at)
}

package exact

import (
	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/base/prefetch"
)

// This file adds up a batch of small numbers in plain 64-bit words, and each group's total to its sum.

const (
	vectorLanes = 16
	// MaxSmall bounds the numbers, and the digits, that AddSmallInts and AddSmallDecimals take. None is negative.
	MaxSmall = 1<<38 - 1
	// A word holds the sum of tallyRows of them, and above that their count.
	tallyRows, countShift = 2048, 50
	// With more than tallyGroups, or fewer than tallyGain rows for each, the totals cost more than they save.
	tallyGroups, tallyGain = 256, 4
)

type tallies struct {
	// Rows take turns between two of each, so that a common group's additions do not all wait for each other.
	ints              [tallyGroups][2]uint64
	decimals          [tallyGroups][2]decimalTally
	wholes, fractions [tallyRows]int64
}

// A decimalTally has the fractions' sum as its low 64 bits and the sum of their high halves.
type decimalTally struct{ whole, low, high, _ uint64 }

var spareTallies pool.Of[tallies] // with no sums in them

func (s *Sums) worthTallies(rows int) bool {
	return len(s.sums) <= tallyGroups && rows >= max(tallyGain*len(s.sums), 2*vectorLanes) && rows <= tallyRows
}

func (a *wholePart) addTally(tally uint64) {
	a.whole.add(int64(tally % (1 << countShift)))
	a.count += tally >> countShift
}

// AddSmallInts is AddInts for values from 0 to MaxSmall, and groups that are not nil.
func (s *Sums) AddSmallInts(groups []uint32, values []int64) {
	if !s.worthTallies(len(values)) {
		s.AddInts(groups, values)
		return
	}
	t := spareTallies.Get()
	tallyInts(&t.ints, groups, values)
	for g := range s.sums {
		s.sums[g].addTally(t.ints[g][0] + t.ints[g][1])
	}
	clear(t.ints[:len(s.sums)])
	spareTallies.Put(t)
}

//go:noinline
func tallyInts(to *[tallyGroups][2]uint64, groups []uint32, values []int64) {
	for i, g := range groups[:len(values)] {
		to[g%tallyGroups][i%2] += uint64(values[i]) + 1<<countShift
	}
}

// AddSmallDecimals is AddDecimals for digits from 0 to MaxSmall. If groups is nil, they all go to group sole.
func (s *Sums) AddSmallDecimals(groups []uint32, sole uint32, digits []int64, divisor float64) {
	n := len(digits) / vectorLanes * vectorLanes
	if !hasVectors || divisor > maxPlainDivisor || n > tallyRows {
		n = 0
	}
	if groups == nil {
		s.AddDecimalsTo(sole, digits[n:], divisor)
	} else {
		s.AddDecimals(groups[n:], digits[n:], divisor)
	}
	if n == 0 {
		return
	}
	t := spareTallies.Get()
	splitVectors(&t.wholes[0], &t.fractions[0], &digits[0], n/vectorLanes, divisor)
	switch {
	case groups == nil:
		s.addDecimalTally(sole, totalOf(t.wholes[:n], t.fractions[:n]))
	case !s.worthTallies(n):
		s.AddInts(groups[:n], t.wholes[:n])
		addFractions(s.allRests(), groups[:n], t.fractions[:n])
	default:
		t.tallyDecimals(groups[:n])
		for g := range s.sums {
			a, b := &t.decimals[g][0], &t.decimals[g][1]
			s.addDecimalTally(uint32(g), decimalTally{whole: a.whole + b.whole, low: a.low + b.low, high: a.high + b.high})
		}
		clear(t.decimals[:len(s.sums)])
	}
	spareTallies.Put(t)
}

//go:noinline
func addFractions(rests []rest, groups []uint32, fractions []int64) {
	prefetch.Each(rests, groups)
	for i, g := range groups[:len(fractions)] {
		b, f := &rests[g], fractions[i]
		b.fraction.add128(int128{lo: uint64(f)})
		b.rounded = b.rounded || f != 0
	}
}

//go:noinline
func totalOf(wholes, fractions []int64) decimalTally {
	var whole, low, high uint64
	for i, f := range fractions[:len(wholes)] {
		whole, low, high = whole+uint64(wholes[i]), low+uint64(f), high+uint64(f)>>32
	}
	return decimalTally{whole: whole + uint64(len(wholes))<<countShift, low: low, high: high}
}

//go:noinline
func (t *tallies) tallyDecimals(groups []uint32) {
	for i, g := range groups[:min(len(groups), tallyRows)] {
		to, f := &t.decimals[g%tallyGroups][i%2], uint64(t.fractions[i])
		to.whole, to.low, to.high = to.whole+uint64(t.wholes[i])+1<<countShift, to.low+f, to.high+f>>32
	}
}

func (s *Sums) addDecimalTally(g uint32, t decimalTally) {
	s.sums[g].addTally(t.whole)
	b := &s.allRests()[g]
	b.fraction.add128(int128{lo: t.high << 32, hi: t.high >> 32})
	b.fraction.add(int64(t.low - t.high<<32)) // the sum of the low halves
	b.rounded = b.rounded || t.low|t.high != 0
}

package engine

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// This file divides a block's rows by the filters of a shared scan that they pass.

// A stratum's number fits in a byte. Filters that have nothing to do with each other would double the
// strata each, so one may add only strataPerPlan for each of its plans.
const maxStrata, strataPerPlan = 1 << 8, 2

// A stratum is the rows that pass the same filters. Stratum 0 passes none, and also has the rows that the scan leaves out.
type stratum struct {
	passes []*selected
	rows   RowSet
	count  int
}

// scratch is what the work on one block needs for each row.
type scratch struct {
	strata    []stratum
	stratumOf []uint8
	// The rest are for one family at a time.
	groupOf []uint32
	wanted  RowSet
	stateOf vector.PerRow
}

var sharingScratches pool.Of[scratch]

// divide makes the strata of as many of the filters as it can, and returns those.
//
// Those of the most plans go first, and among them the widest. If each lies within
// the last, or apart from all others, its rows are then all in the first or second stratum that is tried.
func (w *sharing) divide(filters []*selected) (used []*selected) {
	w.strata = w.strata[:0]
	rest := w.newStratum(nil, w.rows)
	for i := range rest.rows {
		rest.rows[i] = ^uint64(0)
	}
	rest.count++ // It never runs out, so it stays the stratum of no filter.
	var passing [maxStrata]int
	for _, f := range slices.SortedFunc(slices.Values(filters), func(a, b *selected) int {
		return cmp.Or(min(b.wanted, minFamily)-min(a.wanted, minFamily), b.count-a.count)
	}) {
		n, splits := len(w.strata), 0
		clear(passing[:n])
		for tried, left := 0, f.count; left > 0; tried++ {
			at := [...]int{n - 1, 0, n - tried}[min(tried, 2)]
			passing[at] = countBoth(w.strata[at].rows, f.rows)
			left, splits = left-passing[at], splits+vector.OneIf(passing[at] > 0 && passing[at] < w.strata[at].count)
		}
		if splits > strataPerPlan*f.wanted && !w.hurry || n+splits > maxStrata {
			continue
		}
		for at, rows := range passing[:n] {
			w.split(at, f, rows)
		}
		used = append(used, f)
	}
	w.stratumOf = agg.Extend(w.stratumOf[:0], w.rows+vector.ChunkRows)
	for number := 1; number < len(w.strata); number++ {
		for i, word := range w.strata[number].rows {
			for ; word != 0; word &= word - 1 {
				w.stratumOf[64*i+bits.TrailingZeros64(word)] = uint8(number)
			}
		}
	}
	return used
}

// split is for a stratum of which so many rows pass a filter.
func (w *sharing) split(at int, f *selected, passing int) {
	switch passing {
	case 0:
	case w.strata[at].count:
		w.strata[at].passes = append(w.strata[at].passes, f)
	default:
		inside := w.newStratum(append(slices.Clone(w.strata[at].passes), f), passing)
		outside := &w.strata[at]
		for i, word := range f.rows[:len(outside.rows)] {
			inside.rows[i], outside.rows[i] = outside.rows[i]&word, outside.rows[i]&^word
		}
		outside.count -= passing
	}
}

func (w *sharing) newStratum(passes []*selected, count int) *stratum {
	w.strata = slices.Grow(w.strata, 1)[:len(w.strata)+1]
	b := &w.strata[len(w.strata)-1]
	*b = stratum{passes, w.emptied(b.rows), count}
	return b
}

func countBoth(a, b RowSet) (n int) {
	for i, word := range b[:len(a)] {
		n += bits.OnesCount64(a[i] & word)
	}
	return n
}

// unite sets w.wanted to the rows that pass any of some members' filters, and counts them.
func (w *sharing) unite(members []*member) int {
	w.wanted = w.emptied(w.wanted)
	var done []*selected
	for _, m := range members {
		if slices.Contains(done, m.filter) {
			continue
		}
		done = append(done, m.filter)
		for i, word := range m.filter.rows[:len(w.wanted)] {
			w.wanted[i] |= word
		}
	}
	return w.wanted.Count()
}

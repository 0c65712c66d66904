package agg

import (
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Sort is slices.SortFunc, but ends with the query. If Err is set afterwards, the order means nothing.
func Sort[T any](e *Env, items []T, compare func(a, b T) int) {
	const pauseEvery = 1 << 16
	compared := 0
	slices.SortFunc(items, func(a, b T) int {
		compared++
		if compared%pauseEvery == 0 && e.Err == nil && e.Meter != nil {
			e.Fail(e.Meter.Pause())
		}
		if e.Err != nil {
			return 0
		}
		return compare(a, b)
	})
}

// ascending is some numbers in order, which need not be in memory.
type ascending struct {
	count uint64
	at    func(index uint64) value.Value
}

// with returns the numbers of both. Finding one takes a binary search.
func (a ascending) with(b ascending) ascending {
	return ascending{a.count + b.count, func(index uint64) value.Value {
		least, most := index-min(index, b.count), min(index, a.count) // of a's that come before it
		i := least + uint64(sort.Search(int(most-least), func(more int) bool {
			i := least + uint64(more)
			return value.OrderForms(a.at(i), b.at(index-i-1)) >= 0
		}))
		if j := index - i; i == a.count || j < b.count && value.OrderForms(b.at(j), a.at(i)) < 0 {
			return b.at(j)
		}
		return a.at(i)
	}}
}

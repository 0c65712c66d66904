package agg

import "github.com/lanternwatch/shardlog/internal/base/prefetch"

// AddStates adds group from[i] of other to group to[i] of a, and only reads other. Both must be counts, both
// sums or averages, or both the same extreme. Except for counts, other must have had only numbers, or only times.
func AddStates(a, other Aggregator, to, from []uint32) {
	switch a := stateOf(a).(type) {
	case *counter:
		counts := stateOf(other).(*counter).Counts
		for i, g := range to {
			a.Counts[g] += counts[from[i]]
		}
	case *summer:
		theirs := stateOf(other).(*summer)
		a.sums.AddSums(to, &theirs.sums, from)
		for i := 0; i < len(to) && len(theirs.decimals.sums) > 0; i++ {
			if sum := theirs.decimals.of(from[i]); sum.count > 0 {
				a.decimals.add(to[i], sum.total, sum.count)
			}
		}
	case *extreme:
		theirs := stateOf(other).(*extreme)
		for i, g := range to {
			if theirs.threshold[from[i]] >= a.threshold[g] && !theirs.best[from[i]].IsNull() {
				a.addRows(g, theirs.best[from[i]], theirs.tiesOf(from[i]))
			}
		}
		a.merged = true
	default:
		panic("engine: the aggregate's states can't be added")
	}
}

// Prefetch has the states of some groups fetched from memory together, if they are counts or sums.
func Prefetch(a Aggregator, groups []uint32) {
	switch a := stateOf(a).(type) {
	case *counter:
		prefetch.Each(a.Counts, groups)
	case *summer:
		a.sums.Prefetch(groups)
	}
}

// stateOf returns nil unless the aggregate is a count of rows or is fed values.
func stateOf(a Aggregator) collector {
	switch a := a.(type) {
	case *RowCounter:
		return &a.counter
	case *feeder:
		return a.collector
	}
	return nil
}

package agg

// AddStates adds group from[i] of other to group to[i] of a, and only reads other. Both must be counts, both
// sums or averages, or both the same extreme. Except for counts, other must have had a field's numbers and nothing else.
func AddStates(a, other Aggregator, to, from []uint32) {
	switch a := stateOf(a).(type) {
	case *counter:
		counts := stateOf(other).(*counter).Counts
		for i, g := range to {
			a.Counts[g] += counts[from[i]]
		}
	case *summer:
		a.sums.AddSums(to, &stateOf(other).(*summer).sums, from)
	case *extreme:
		theirs := stateOf(other).(*extreme)
		for i, g := range to {
			if theirs.threshold[from[i]] >= a.threshold[g] && !theirs.best[from[i]].IsNull() {
				a.addValue(g, theirs.best[from[i]])
			}
		}
	default:
		panic("engine: the aggregate's states can't be added")
	}
}

func stateOf(a Aggregator) collector {
	if rows, counts := a.(*RowCounter); counts {
		return &rows.counter
	}
	return a.(*feeder).collector
}

package sql

import "slices"

// WindowStart returns the earliest time that the plan asks about, and false if it has no lower bound on time.
// Where WHERE has none, the bounds in an aggregate's FILTER or a CASE count, as in count(*) FILTER (WHERE time > x).
func (p *Plan) WindowStart() (start int64, bounded bool) {
	if p.Range.Empty() {
		return 0, false
	}
	if p.Range.Min > EventTimes.Min {
		return p.Range.Min, true
	}
	if len(p.InnerStarts) == 0 {
		return 0, false
	}
	return slices.Min(p.InnerStarts), true
}

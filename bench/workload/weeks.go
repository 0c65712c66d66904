package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// LongPanels is how many panels of a LongDashboard cover all history.
const LongPanels = 3

// Over returns the query as the standard load asks it over so many rows.
func (q Query) Over(rows float64) Query {
	if rows > ApproxPast {
		return q.Approximate()
	}
	return q
}

// Summarizable reports whether small exact tables could serve the query, so that reports can tell those queries from the rest.
// It goes by the query alone, and not by what the system did. Such a table is keyed by the five few-valued fields that
// all events have. It may have one thing more: another field with listed values, or a sketch.
func (q Query) Summarizable() bool {
	named := []*Field{q.By}
	for _, c := range q.Where {
		if c.Op != Equal && c.Op != In {
			return false
		}
		named = append(named, c.Field)
	}
	more := map[*Field]bool{}
	for _, a := range q.Aggregates {
		switch {
		case a.Approx:
			more[nil] = true
		case a.Func == Distinct:
			named = append(named, a.Field)
		case a.Func == Percentile || a.Func == Interpolated:
			return false
		}
	}
	for _, f := range named {
		if slices.Contains([]*Field{nil, Level, Shape, Region, Status, Service}, f) {
			continue
		}
		if f.Kind != KindChoice {
			return false
		}
		more[f] = true
	}
	return len(more) <= 1
}

// LongDashboard is NewDashboard with exactly LongPanels panels over all history.
func (t *Tenant) LongDashboard(rng *rand.Rand) Dashboard {
	return Dashboard{Panels: t.panels(rng, rng.IntN(5), func(*rand.Rand) int { return 5 * LongPanels }), Period: refresh * time.Second}
}

// FixedLongPanels returns LongPanels queries over all history, which summaries either could or could not serve.
// They are the same in every run, so that their costs can be compared between histories.
func FixedLongPanels(summarizable bool) []Query {
	count, sum := Aggregate{Func: Count}, Aggregate{Func: Sum, Field: Bytes}
	if summarizable {
		return []Query{
			{Kind: "count", Aggregates: []Aggregate{count}, Bucket: time.Hour, By: Region},
			{Kind: "sum", Aggregates: []Aggregate{sum}, By: Host, Top: 10, Where: []Condition{{Field: Service, Op: Equal, Value: 1}}},
			{Kind: "approx percentile", Aggregates: []Aggregate{{Func: Percentile, Field: Duration, P: 0.99, Approx: true}}, By: Level},
		}
	}
	return []Query{
		{Kind: "top", Aggregates: []Aggregate{count}, By: User, Top: 10, Where: []Condition{{Field: Service, Op: Equal, Value: 2}}},
		{Kind: "sum", Aggregates: []Aggregate{sum}, Bucket: time.Hour, Where: []Condition{{Field: Duration, Op: AtLeast, Value: 12_345}}},
		{Kind: "approx distinct", Aggregates: []Aggregate{{Func: Distinct, Field: User, Approx: true}}, By: shapes[0][2]},
	}
}

// ErasureBefore returns the condition of a delete that takes two fifths of the events before a time.
// Blocks that lose so much are rewritten at once, as all blocks are when their erasure falls due.
func ErasureBefore(t time.Time) Condition {
	rng := rand.New(rand.NewPCG(1, 1))
	durations := make([]Code, 1000)
	for i := range durations {
		durations[i] = Duration.spread.of(rng.Uint64())
	}
	slices.Sort(durations)
	return Condition{Field: Duration, Op: AtLeast, Value: durations[len(durations)*3/5], Before: t.UnixMilli()}
}

package model

import (
	"time"

	w "github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// A Watch is a query that comes again and again at a steady pace, as its window
// slides. That is when a cluster reuses the most of its earlier work.
type Watch struct {
	Every time.Duration
	// Span is the window's length, or zero for all history.
	Span time.Duration
	// Step, if set, has the window's ends written out, at multiples of it. Otherwise they come from now().
	Step time.Duration

	query w.Query
}

// At returns the query that is due at a time.
func (x Watch) At(rule int, now history.Time) *history.Query {
	if x.Step == 0 {
		return &history.Query{Rule: rule, Window: x.Span}
	}
	to := now.Milli() - now.Milli()%x.Step.Milliseconds()
	return &history.Query{Rule: rule, From: to - x.Span.Milliseconds(), To: to}
}

func rulesOf(watches []Watch) (rules []w.Query) {
	for _, x := range watches {
		rules = append(rules, x.query)
	}
	return rules
}

var watches = newWatches()

// newWatches has windows that are shorter and longer than retention. Some of its queries
// differ only in the window or the ranking, so that one could be given another's result.
func newWatches() []Watch {
	const s, ms = time.Second, time.Millisecond
	var (
		failed = w.Condition{Field: w.Status, Op: w.AtLeast, Value: 500}
		slow   = w.Condition{Field: w.Duration, Op: w.AtLeast, Value: 60_000}

		count    = w.Aggregate{Func: w.Count}
		floatSum = w.Aggregate{Func: w.Sum, Field: w.Duration}
		signed   = w.Aggregate{Func: w.Sum, Field: w.Bytes, Less: 3000}
		least    = w.Aggregate{Func: w.Min, Field: w.Bytes}
		most     = w.Aggregate{Func: w.Max, Field: w.Duration}
		users    = w.Aggregate{Func: w.Distinct, Field: w.User}
		p99      = w.Aggregate{Func: w.Percentile, Field: w.Duration, P: 0.99}
		median   = w.Aggregate{Func: w.Percentile, Field: w.Duration, P: 0.5}
		between  = w.Aggregate{Func: w.Interpolated, Field: w.Duration, P: 0.75}
	)
	of := func(all ...w.Aggregate) []w.Aggregate { return all }
	only := func(a w.Aggregate, c w.Condition) w.Aggregate { a.Filter = c; return a }
	last := func(d time.Duration, a w.Aggregate) w.Aggregate { a.Recent = d; return a }
	return []Watch{
		{1 * s, 12 * s, 0, w.Query{By: w.User, Top: 10, Aggregates: of(count)}},
		{2 * s, 60 * s, ms, w.Query{By: w.User, Top: 10, Aggregates: of(count)}},
		{5 * s, 0, 0, w.Query{By: w.User, Top: 50, Skip: 100, Aggregates: of(count)}}, // many ties
		{2 * s, 30 * s, 0, w.Query{By: w.User, Top: 10, UpToNow: true, Aggregates: of(floatSum, count, most)}},
		{3 * s, 30 * s, ms, w.Query{By: w.User, Top: 10, Aggregates: of(signed)}},
		{5 * s, 60 * s, 0, w.Query{By: w.User, Top: 10, Ascending: true, MinEvents: 3, Aggregates: of(floatSum)}},
		{3 * s, 300 * s, 0, w.Query{By: w.User, Top: 5, Aggregates: of(most, least)}},
		{5 * s, 30 * s, 0, w.Query{By: w.User, Top: 20, MinEvents: 5, Aggregates: of(only(floatSum, slow), only(count, failed))}}, // NULLs lead
		{3 * s, 30 * s, 5 * s, w.Query{By: w.Host, Top: 10, Aggregates: of(count, p99)}},                                          // a close race
		{5 * s, 60 * s, ms, w.Query{By: w.Host, Top: 10, Aggregates: of(users)}},
		{5 * s, 30 * s, 0, w.Query{Bucket: 10 * s, By: w.User, Top: 10, Aggregates: of(only(count, slow))}},

		{1 * s, 20 * s, 0, w.Query{Aggregates: of(users)}},
		{3 * s, 300 * s, ms, w.Query{By: w.Region, Aggregates: of(users, only(users, failed))}},
		{5 * s, 60 * s, 10 * s, w.Query{Bucket: 10 * s, Aggregates: of(users)}},

		{1 * s, 20 * s, ms, w.Query{Aggregates: of(p99)}},
		{5 * s, 0, 0, w.Query{Aggregates: of(median, p99, between)}},
		{2 * s, 30 * s, 0, w.Query{By: w.Service, UpToNow: true, Aggregates: of(median, only(p99, failed))}},
		{3 * s, 60 * s, ms, w.Query{Bucket: 5 * s, By: w.Level, Aggregates: of(p99)}},

		{2 * s, 60 * s, 0, w.Query{By: w.Service, Aggregates: of(floatSum, w.Aggregate{Func: w.Avg, Field: w.Duration}, least, most)}},
		{2 * s, 30 * s, ms, w.Query{Bucket: 5 * s, Aggregates: of(count, floatSum, least, most, w.Aggregate{Func: w.Ratio, Filter: failed})}},
		{5 * s, 0, 0, w.Query{Bucket: 60 * s, Where: []w.Condition{slow}, Aggregates: of(floatSum, only(most, failed))}},
		{3 * s, 60 * s, 0, w.Query{By: w.Region, Aggregates: of(users, p99)}.Approximate()},

		{1 * s, 60 * s, 0, w.Query{Aggregates: of(count, only(count, failed), last(10*s, count), last(10*s, only(count, failed)))}}, // a burn rate
		{3 * s, 40 * s, 0, w.Query{By: w.Region, Aggregates: of(last(5*s, users), last(20*s, p99), last(20*s, most), floatSum)}},
	}
}

// crowdWatches differ only in their filters, of which some lie within each other, some overlap and some are apart.
func crowdWatches() (all []Watch) {
	atLeast := func(duration w.Code) w.Condition {
		return w.Condition{Field: w.Duration, Op: w.AtLeast, Value: duration}
	}
	service := func(number w.Code) w.Condition { return w.Condition{Field: w.Service, Op: w.Equal, Value: number} }
	aggregates := []w.Aggregate{
		{Func: w.Count}, {Func: w.Avg, Field: w.Duration}, {Func: w.Ratio, Filter: w.Condition{Field: w.Status, Op: w.AtLeast, Value: 500}},
		{Func: w.Distinct, Field: w.User}, {Func: w.Percentile, Field: w.Duration, P: 0.9}, {Func: w.Max, Field: w.Bytes},
	}
	for i, filter := range []w.Condition{atLeast(5000), atLeast(20_000), atLeast(60_000), service(0), service(1)} {
		q := w.Query{Bucket: 5 * time.Second, By: w.Level, Where: []w.Condition{filter}, Aggregates: aggregates[i%2 : 5+i%2]}
		all = append(all, Watch{3 * time.Second, 40 * time.Second, 0, q})
	}
	return all
}

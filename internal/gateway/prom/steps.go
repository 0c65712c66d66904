package prom

import (
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// A panel asks for the same steps again and again, and a few new ones. Each step of most range queries depends only on the samples
// near it. So the steps of the last answer are used again up to the first one whose blocks have changed in any way, and the
// answer is still exactly that of its own snapshot (journal/promql-steps.md).

type stepsKey struct {
	tenant         query.TenantID
	dataset, expr  string
	step, lookback time.Duration
	// phase is what the steps' times have over a multiple of the step.
	phase int64
	// limits are here so that a query which they now refuse is evaluated.
	limits [3]int64
}

// keptSteps is a range query's answer up to its last step. It is immutable.
type keptSteps struct {
	outcome
	last  int64
	basis *query.Basis
	// notesVary says that its warnings or infos were not those of the answer before, or that its series have labels which are dropped along with a name.
	notesVary bool
}

// runSteps is run for a range query.
func (e *Engine) runSteps(s *snapshot, tenant query.Tenant, req Request, use func(outcome) error) error {
	expr, err := language.ParseExpr(req.Expr)
	// The engine takes a range of one step for an instant, so none is kept, and none is evaluated as a part.
	if err != nil || req.NoCache || req.DropsNamesLate || req.Step%time.Millisecond != 0 || req.End.Sub(req.Time) < req.Step {
		return e.run(s, req, use)
	}
	selectors := selectorsOf(expr)
	if selectors == nil {
		return e.run(s, req, use)
	}
	first, step := req.Time.UnixMilli(), req.Step.Milliseconds()
	last := first + (req.End.UnixMilli()-first)/step*step
	least, greatest := promql.FindMinMaxTime(&parser.EvalStmt{Expr: expr, Start: req.Time, End: time.UnixMilli(last), Interval: req.Step, LookbackDelta: req.Lookback})
	next := &keptSteps{last: last, basis: s.reader.Basis(selectors, least, greatest)}
	key := stepsKey{tenant.ID, req.Dataset, req.Expr, req.Step, req.Lookback, first % step,
		[3]int64{tenant.Limits.Get(quota.QuerySeries), tenant.Limits.Get(quota.QuerySamples), tenant.Limits.Get(quota.QueryMemoryBytes)}}

	cache, from := e.steps.current(), first
	old, _ := cache.Get(key)
	if old != nil && !old.notesVary {
		// A step reads up to ahead of its own time. The last two are always evaluated, for their warnings.
		ahead := greatest - last
		if end := min(max(next.basis.SameBefore(old.basis), least)-ahead, old.last+1, last-step); end > first {
			from = first + (end-first+step-1)/step*step
		}
	}
	bytes := 0
	keep := func(o outcome) (err error) {
		var earlier promql.Matrix
		if from > first {
			earlier = old.value.(promql.Matrix)
		}
		o.value, bytes, err = join(s.reader, earlier, first, from, o.value.(promql.Matrix))
		next.outcome = o
		return err
	}
	rest := req
	rest.Time = time.UnixMilli(from)
	err = e.run(s, rest, keep)
	// Nothing says which steps a warning is about.
	next.notesVary = s.hasMetadata || old != nil && !(slices.Equal(next.warnings, old.warnings) && slices.Equal(next.infos, old.infos))
	if err == nil && from > first && next.notesVary {
		from = first
		err = e.run(s, req, keep)
	}
	if err != nil {
		return err
	}
	e.reusedSteps.Add((from - first) / step)
	cache.Put(key, next, bytes+next.basis.Size()+2*len(req.Expr)+bytesPerSeries)
	return use(next.outcome)
}

// join returns, in memory of its own, the points of earlier from first up to but not including end, and all those of later.
// All three are sorted by their labels.
func join(r *query.SampleReader, earlier promql.Matrix, first, end int64, later promql.Matrix) (joined promql.Matrix, bytes int, err error) {
	for _, m := range []promql.Matrix{earlier, later} {
		for _, s := range m {
			bytes += bytesPerSeries/4 + int(s.Metric.ByteSize()) + bytesPerPoint*len(s.Floats)
		}
	}
	if err := r.Charge(int64(bytes)); err != nil {
		return nil, 0, err
	}
	joined = make(promql.Matrix, 0, max(len(earlier), len(later)))
	for len(earlier) > 0 || len(later) > 0 {
		order := len(later) - len(earlier)
		if len(earlier) > 0 && len(later) > 0 {
			order = labels.Compare(earlier[0].Metric, later[0].Metric)
		}
		var s promql.Series
		var before, after []promql.FPoint
		if order <= 0 {
			s.Metric, before, earlier = earlier[0].Metric, earlier[0].Floats, earlier[1:]
			before = before[sort.Search(len(before), func(i int) bool { return before[i].T >= first }):]
			before = before[:sort.Search(len(before), func(i int) bool { return before[i].T >= end })]
		}
		if order >= 0 {
			s.Metric, after, later = later[0].Metric, later[0].Floats, later[1:]
		}
		s.Floats = slices.Concat(before, after)
		if len(s.Floats) > 0 {
			joined = append(joined, s)
		}
	}
	return joined, bytes, nil
}

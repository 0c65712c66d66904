package prom

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/zeebo/xxh3"
)

// A selected series is charged with room for all its steps. That covers any operation that gives at most one series for each that it takes, at
// the same steps and with no more labels. Each other operation is watched here, and pays for what it is about to make.

// bytesPerWindowPoint is what the engine's buffers, and a function that sorts, take for a sample in a window.
const bytesPerWindowPoint = 64

// isSmall reports whether a bound on memory may be charged as it is, to save watching for the truth.
func (s *snapshot) isSmall(bytes float64) bool {
	return bytes <= float64(min(8<<20, s.reader.MemoryLimit()/32))
}

// extent bounds an expression's series, and the sum of their longest labels' values. Both are infinite if they are not known.
type extent struct{ series, text float64 }

var unknown = extent{math.Inf(1), math.Inf(1)}

// watch prepares a node that is evaluated at so many steps. All selectors have been read, and nothing has been evaluated.
func (s *snapshot) watch(node parser.Node, steps int64) extent {
	switch n := node.(type) {
	case *parser.VectorSelector:
		return s.watchSelector(n)
	case *parser.MatrixSelector: // A function's is not visited, so this is the answer.
		if set := setOf(n.VectorSelector); set != nil {
			set.isKept = true
		}
		return unknown
	case *parser.SubqueryExpr:
		return s.watch(n.Expr, s.cost.subquerySteps[n])
	case *parser.StepInvariantExpr:
		e := s.watch(n.Expr, 1)
		if steps > 1 && n.Type() == parser.ValueTypeVector {
			observe(&n.Expr, func(v promql.Vector, _ int64) { s.mustTake(int64(len(v)) * steps * bytesPerPoint) })
		}
		return e
	case *parser.Call:
		return s.watchCall(n, steps)
	}
	var e extent
	for child := range parser.ChildrenIter(node) {
		e = e.plus(s.watch(child, steps))
	}
	switch n := node.(type) {
	case *parser.AggregateExpr:
		return s.watchAggregation(n, e, steps)
	case *parser.BinaryExpr:
		// Series that match on all their labels have about the same.
		if m := n.VectorMatching; m != nil && !n.Op.IsSetOperator() && (m.On || len(m.MatchingLabels) > 0) {
			s.watchJoin(n, steps)
			return unknown
		}
	}
	return e
}

func (e extent) plus(other extent) extent {
	return extent{e.series + other.series, e.text + other.text}
}

// setOf returns nil if the selector has failed.
func setOf(selector parser.Expr) *seriesSet {
	set, _ := selector.(*parser.VectorSelector).UnexpandedSeriesSet.(*seriesSet)
	return set
}

func (s *snapshot) watchSelector(selector *parser.VectorSelector) extent {
	e, set := extent{series: 1}, setOf(selector) // absent makes one of its matchers.
	for _, m := range selector.LabelMatchers {
		e.text += float64(len(m.Value))
	}
	if set == nil {
		return e
	}
	set.isSmoothed = selector.Smoothed
	for i := 0; i < len(set.all) && s.cost.setsLabels; i++ {
		longest := 0
		set.all[i].labels.Range(func(l labels.Label) { longest = max(longest, len(l.Value)) })
		e.text += float64(longest)
	}
	e.series += float64(len(set.all))
	return e
}

func (s *snapshot) watchCall(call *parser.Call, steps int64) extent {
	e := extent{series: 1}
	for _, arg := range call.Args {
		switch arg := arg.(type) {
		case *parser.MatrixSelector:
			e = e.plus(s.watchSelector(arg.VectorSelector.(*parser.VectorSelector)))
			if set := setOf(arg.VectorSelector); set != nil {
				set.isSmoothed = false
				s.watchWindows(call, steps-set.steps)
			}
		case *parser.SubqueryExpr:
			e = e.plus(s.watch(arg, steps))
			s.watchWindows(call, steps-s.cost.subquerySteps[arg])
		default:
			e = e.plus(s.watch(arg, steps))
		}
	}
	switch call.Func.Name {
	case "label_replace", "label_join":
		return s.watchRelabeling(call, e)
	case "sort_by_label", "sort_by_label_desc":
		s.watchSort(call)
	case "info":
		s.watchInfo(call, steps)
		return unknown
	case "histogram_quantiles":
		const label, firstRank = 1, 2
		made := s.newMaking(textOf(call.Args[label]), false, []string{labels.BucketLabel}, steps)
		before(call, func(vectors []promql.Vector, _ promql.Matrix, _ int64) {
			for _, sample := range vectors[0] {
				for _, rank := range vectors[firstRank:] {
					made.note(sample.Metric, rank[0].F)
				}
			}
		})
		return unknown
	}
	return e
}

// watchWindows is for a function of windows, whose series may have more steps than they have paid for.
// The engine itself takes all of a series' windows at a stretch.
func (s *snapshot) watchWindows(call *parser.Call, unpaidSteps int64) {
	const workPerWindow = 16
	var series labels.Labels
	before(call, func(_ []promql.Vector, window promql.Matrix, _ int64) {
		points := len(window[0].Floats)
		must(s.spend(workPerWindow + points))
		if points > s.longestWindow {
			s.mustTake(int64(points-s.longestWindow) * bytesPerWindowPoint)
			s.longestWindow = points
		}
		if unpaidSteps > 0 && !labels.Equal(series, window[0].Metric) {
			s.mustTake(unpaidSteps * bytesPerPoint)
			series = window[0].Metric
		}
	})
}

// watchSort takes turns between comparisons, each of which the engine makes by sorting a pair.
func (s *snapshot) watchSort(call *parser.Call) {
	sort, pair := unwatched[call.Func.Name], []promql.Vector{make(promql.Vector, 2)}
	replace(call, func(vectors []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		slices.SortFunc(vectors[0], func(a, b promql.Sample) int {
			must(s.pause())
			pair[0][0], pair[0][1] = promql.Sample{Metric: b.Metric, F: 1}, promql.Sample{Metric: a.Metric, F: -1}
			sorted, _ := sort(pair, nil, args, h)
			return int(sorted[0].F)
		})
		return vectors[0], nil
	})
}

func (s *snapshot) watchAggregation(a *parser.AggregateExpr, e extent, steps int64) extent {
	switch a.Op {
	case parser.COUNT_VALUES:
		made := s.newMaking(textOf(a.Param), !a.Without, a.Grouping, steps)
		observe(&a.Expr, func(v promql.Vector, _ int64) {
			for _, sample := range v {
				made.note(sample.Metric, sample.F)
			}
		})
		return unknown
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK:
		if a.Without || len(a.Grouping) > 0 {
			s.watchHeaps(a, e.series)
		}
	}
	return e
}

// watchHeaps is for an aggregation that makes room for k series in each of its groups.
func (s *snapshot) watchHeaps(a *parser.AggregateExpr, mostSeries float64) {
	k := math.Inf(1)
	if number, isNumber := a.Param.(*parser.NumberLiteral); isNumber && !math.IsNaN(number.Val) {
		k = max(number.Val, 1)
	}
	bytesFor := func(groups, series float64) float64 {
		return groups * min(k, series) * float64(unsafe.Sizeof(promql.Sample{}))
	}
	// A few for each series are within what those have paid.
	if bytesFor(1, mostSeries) <= bytesPerSeries {
		return
	}
	if bytes := bytesFor(mostSeries, mostSeries); s.isSmall(bytes) {
		_ = s.take(int64(bytes)) // The engine asks for the failure next.
		return
	}
	if math.IsInf(k, 1) { // The engine evaluates all of it first.
		k = 1
		observe(&a.Param, func(v promql.Vector, _ int64) {
			if v[0].F > k {
				k = v[0].F
			}
		})
	}
	grouping, groups, series, paid := newSignature(!a.Without, a.Grouping), map[uint64]bool{}, map[uint64]bool{}, int64(0)
	observe(&a.Expr, func(v promql.Vector, _ int64) {
		for _, sample := range v {
			if hash := sample.Metric.Hash(); !series[hash] {
				group, _ := grouping.of(sample.Metric)
				series[hash], groups[group] = true, true
			}
		}
		bytes := int64(bytesFor(float64(len(groups)), float64(len(series))))
		s.mustTake(bytes - paid)
		paid = bytes
	})
}

// signature picks the labels by which series are grouped or matched.
type signature struct {
	only  bool
	names []string
	text  []byte
}

// newSignature picks only some labels, or all but those and the metric's name.
func newSignature(only bool, names []string) *signature {
	names = slices.Clone(names)
	if !only {
		names = append(names, model.MetricNameLabel)
	}
	slices.Sort(names)
	return &signature{only: only, names: names}
}

func (g *signature) of(l labels.Labels) (hash uint64, size int) {
	if g.only {
		g.text = l.BytesWithLabels(g.text, g.names...)
	} else {
		g.text = l.BytesWithoutLabels(g.text, g.names...)
	}
	return xxh3.Hash(g.text), len(g.text)
}

// making is for an operation that makes a series of each number in each group.
type making struct {
	s          *snapshot
	grouping   *signature
	labelBytes int
	steps      int64
	made       map[[2]uint64]bool
}

func (s *snapshot) newMaking(label string, only bool, names []string, steps int64) *making {
	const usualNumberBytes = 24
	return &making{s, newSignature(only, names), len(label) + usualNumberBytes, steps, map[[2]uint64]bool{}}
}

func (m *making) note(l labels.Labels, number float64) {
	group, size := m.grouping.of(l)
	if key := [2]uint64{group, math.Float64bits(number)}; !m.made[key] {
		m.s.mustTake(bytesOfSeries(size+m.labelBytes, m.steps))
		m.made[key] = true
	}
}

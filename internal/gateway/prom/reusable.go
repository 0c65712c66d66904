package prom

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/query/series"
)

// Steps are reused only for expressions that are known here to give the same at a step, whatever range that is in. The engine
// goes by the whole range in the order of a computed vector's series, and where it checks that series stay distinct without their names.

// stepwiseFunctions are functions of a step's time and of their arguments at that step. They drop the metric's name, and nameKeeping are the same but for that.
var (
	stepwiseFunctions = strings.Fields(`abs absent acos acosh asin asinh atan atanh ceil clamp clamp_max clamp_min cos cosh deg exp floor ln log10 log2
		pi rad round scalar sgn sin sinh sqrt tan tanh vector time timestamp day_of_month day_of_week day_of_year days_in_month hour minute month year
		histogram_fraction histogram_quantile histogram_quantiles changes delta deriv double_exponential_smoothing idelta increase irate predict_linear
		rate resets absent_over_time avg_over_time count_over_time mad_over_time max_over_time min_over_time present_over_time quantile_over_time
		stddev_over_time stdvar_over_time sum_over_time ts_of_first_over_time ts_of_last_over_time ts_of_max_over_time ts_of_min_over_time`)
	nameKeeping = strings.Fields(`first_over_time last_over_time label_join label_replace sort sort_desc sort_by_label sort_by_label_desc`)
)

// selectorsOf returns none unless the expression's steps may be reused.
func selectorsOf(expr parser.Expr) (selectors []series.Selector) {
	isReusable := true
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if n, isSelector := node.(*parser.VectorSelector); isSelector {
			selectors = append(selectors, selectorOf(n.LabelMatchers, 0, 0))
		}
		isReusable = isReusable && isStepwise(node)
		return nil
	})
	if !isReusable {
		return nil
	}
	return selectors
}

func isStepwise(node parser.Node) bool {
	switch n := node.(type) {
	case nil, *parser.NumberLiteral, *parser.StringLiteral, *parser.ParenExpr, *parser.UnaryExpr, *parser.BinaryExpr:
		return true
	case *parser.VectorSelector:
		return n.Timestamp == nil && n.StartOrEnd == 0 && n.OriginalOffsetExpr == nil
	case *parser.MatrixSelector:
		return n.RangeExpr == nil
	case *parser.SubqueryExpr:
		return n.Timestamp == nil && n.StartOrEnd == 0 && n.OriginalOffsetExpr == nil && n.RangeExpr == nil && n.StepExpr == nil
	case *parser.Call:
		window := windowOf(n)
		_, isOfSubquery := window.(*parser.SubqueryExpr) // Its series may be waiting to lose their names.
		return slices.Contains(nameKeeping, n.Func.Name) && (!isOfSubquery || hasOneName(window)) ||
			slices.Contains(stepwiseFunctions, n.Func.Name) && (window == nil || hasOneName(window))
	case *parser.AggregateExpr:
		switch n.Op {
		case parser.SUM, parser.AVG, parser.COUNT, parser.MIN, parser.MAX, parser.GROUP, parser.QUANTILE, parser.COUNT_VALUES, parser.LIMIT_RATIO:
			return true
		case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.STDDEV, parser.STDVAR:
			return isInOrder(n.Expr)
		}
	}
	return false
}

// windowOf returns nil unless the call has an argument with a range.
func windowOf(call *parser.Call) parser.Expr {
	if i := slices.IndexFunc(call.Args, func(arg parser.Expr) bool { return arg.Type() == parser.ValueTypeMatrix }); i >= 0 {
		return call.Args[i]
	}
	return nil
}

// isInOrder reports whether an expression has a selector's series, in the order of their labels.
func isInOrder(expr parser.Expr) bool {
	switch e := expr.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return true
	case *parser.ParenExpr:
		return isInOrder(e.Expr)
	case *parser.Call:
		return isInOrder(windowOf(e))
	}
	return false
}

// hasOneName reports whether all of an expression's series are sure to have the same metric's name, or none.
func hasOneName(expr parser.Expr) bool {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return slices.ContainsFunc(e.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual })
	case *parser.MatrixSelector:
		return hasOneName(e.VectorSelector)
	case *parser.SubqueryExpr:
		return hasOneName(e.Expr)
	case *parser.ParenExpr:
		return hasOneName(e.Expr)
	case *parser.Call:
		return slices.Contains(stepwiseFunctions, e.Func.Name)
	case *parser.AggregateExpr:
		return !e.Op.IsAggregatorWithParam() && (e.Without || !slices.Contains(e.Grouping, model.MetricNameLabel))
	case *parser.BinaryExpr:
		isArithmetic := slices.Contains([]parser.ItemType{parser.ADD, parser.SUB, parser.MUL, parser.DIV}, e.Op)
		return isArithmetic && (e.VectorMatching == nil || !slices.Contains(e.VectorMatching.Include, model.MetricNameLabel))
	}
	return false
}

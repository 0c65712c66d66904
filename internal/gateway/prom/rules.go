package prom

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/query"
)

// CheckRule refuses an expression that no alert rule can have.
func CheckRule(text string) error {
	expr, err := Parse(text)
	if err != nil {
		return err
	}
	return checkRuleType(expr.Type())
}

func checkRuleType(kind parser.ValueType) error {
	if kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		return apierr.New(apierr.BadQuery, "a rule needs an instant vector or a scalar, and this is a %s", parser.DocumentedType(kind))
	}
	return nil
}

// MetricsOf returns the metrics that an expression selects by name.
func MetricsOf(text string) (names []string) {
	expr, err := Parse(text)
	if err != nil {
		return nil
	}
	for _, m := range slices.Concat(parser.ExtractSelectors(expr)...) {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			names = append(names, m.Value)
		}
	}
	return names
}

// quotedText matches a label's value, as the engine's errors quote it.
var quotedText = regexp.MustCompile(`"(\\.|[^"\\])*"`)

// AnswerRule is an alert.PromQL.
func (e *Engine) AnswerRule(ctx context.Context, tenant query.Tenant, text string, at time.Time, how query.SampleRequest) (*query.Answer, error) {
	result, err := e.Instant(ctx, tenant, Request{SampleRequest: how, Expr: text, Time: at})
	if errors.Is(err, ErrExecution) {
		return nil, apierr.New(apierr.BadQuery, "%s", quotedText.ReplaceAllString(apierr.From(err).Message, `"…"`))
	} else if err != nil {
		return nil, err
	}
	if err := checkRuleType(result.Value.Type()); err != nil {
		return nil, err
	}
	answer := result.Reading.Answer
	answer.Warnings = result.Warnings
	if !result.Reading.Exists && how.Dataset != samples.DefaultDataset {
		answer.Warnings = append(answer.Warnings, fmt.Sprintf("there is no dataset %q, so the rule finds no samples", how.Dataset))
	}
	switch v := result.Value.(type) {
	case promql.Scalar:
		answer.Rows = append(answer.Rows, alert.SeriesRow(labels.EmptyLabels(), v.V))
	case promql.Vector:
		for _, sample := range v {
			answer.Rows = append(answer.Rows, alert.SeriesRow(sample.Metric, sample.F))
		}
	}
	return answer, nil
}

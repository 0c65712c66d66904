package alert

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/duration"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/event/samples"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A rule in PromQL differs from one in SQL only in how its answer is got, and how a row of that gives labels and values.

// PromQL evaluates an expression at a time. Each row of its answer is a SeriesRow, and it has no Columns.
// Its errors are recorded, and erasure does not reach those, so they must name no label's value.
type PromQL func(ctx context.Context, tenant query.Tenant, text string, at time.Time, how query.SampleRequest) (*query.Answer, error)

// promQuery is the query of a rule in PromQL.
type promQuery struct {
	text, dataset string
	offset        time.Duration
	// isOffsetGiven is false for DefaultQueryOffset.
	isOffsetGiven bool
}

// DefaultQueryOffset is for a rule in PromQL that gives none. Remote write holds a sample for 5 s, and a scrape may take 10 s.
const DefaultQueryOffset = 15 * time.Second

// QueryOffset reads a rule's "query_offset".
func QueryOffset(written string) (time.Duration, error) {
	if written == "" {
		return DefaultQueryOffset, nil
	}
	return duration.Parse(written)
}

func (s *schedule) isPromQL() bool { return s.promql.text != "" }

// takePromQL checks the keys that go with PromQL in a definition as it was written, and puts them in the normalized one.
func (d *Definition) takePromQL(written Definition, name string) error {
	offset, err := QueryOffset(written.QueryOffset)
	switch {
	case written.PromQL == "" && (written.Dataset != "" || written.QueryOffset != ""):
		return apierr.New(apierr.BadRequest, `only a rule with "promql" has "dataset" and "query_offset"`)
	case written.PromQL == "":
		return nil
	case written.SQL != "":
		return apierr.New(apierr.BadRequest, `a rule has either "sql" or "promql"`)
	case err != nil || offset < 0 || offset > maxDuration:
		return apierr.New(apierr.BadRequest, `"query_offset" must be a duration from "0s" to "366d"`)
	}
	d.PromQL, d.Dataset = written.PromQL, cmp.Or(written.Dataset, samples.DefaultDataset)
	if written.QueryOffset != "" {
		d.QueryOffset = duration.Format(offset)
	}
	d.Labels = maps.Clone(d.Labels)
	delete(d.Labels, rules.OwnerLabel)
	if d.Labels[rules.RuleLabel] != "" {
		d.Labels[rules.OwnerLabel] = name
	}
	return writer.CheckName(d.Dataset)
}

// earliestAsked returns the now() of the last answer that an earlier build may have recorded. That had no default offset, so
// an answer for an earlier time would undo its changes.
func (r *runner) earliestAsked(rule *rules.Rule, now logtypes.Time) logtypes.Time {
	if rule.Now != r.ownNow && !r.directory.evaluator.isAtV5() {
		r.othersNow = rule.Now
	}
	r.othersNow = unlessMisdated(r.othersNow, now)
	return r.othersNow
}

func (e *Evaluator) querySeries(ctx context.Context, tenant query.Tenant, q promQuery, at round, timeout time.Duration) (*query.Answer, error) {
	how := query.SampleRequest{Dataset: q.dataset, Timeout: timeout, ForAlert: true, Round: at.id}
	if !q.isOffsetGiven {
		q.offset = min(q.offset, max(0, time.Duration(at.now-at.notBefore)))
	}
	asked := at.now.Std().Add(-q.offset)
	answer, err := e.cfg.PromQL(ctx, tenant, q.text, asked, how)
	if err == nil && !q.isOffsetGiven && answer.Windows[q.dataset].ReachesExpired() {
		// The default offset gives way, or a window as long as the retention would lack events just after each expiry.
		w := answer.Windows[q.dataset]
		answer.Release()
		asked = asked.Add(min(q.offset, w.ExpiredBefore.Sub(w.Start)+time.Millisecond))
		answer, err = e.cfg.PromQL(ctx, tenant, q.text, asked, how)
	}
	if err != nil {
		return nil, err
	}
	// The rule's window counts from now, with an offset that it gives. PromQL counts milliseconds, and leaves out a window's first.
	if q.isOffsetGiven {
		asked = at.now.Std()
	}
	answer.Now = asked.Truncate(time.Millisecond).Add(time.Millisecond)
	return answer, nil
}

// SeriesRow returns the row for a series: its value as text, and then each label's name and value.
// Series differ in their labels, so a table of them all could be far larger.
func SeriesRow(series labels.Labels, v float64) []value.Value {
	number := strconv.FormatFloat(v, 'f', -1, 64)
	if !math.IsNaN(v) && !math.IsInf(v, 0) {
		number = string(encode(v))
	}
	row := append(make([]value.Value, 0, 1+2*series.Len()), value.String(number))
	series.Range(func(l labels.Label) { row = append(row, value.String(l.Name), value.String(l.Value)) })
	return row
}

// splitSeries is split for a SeriesRow. As in Prometheus, the metric's name is no label of the alert.
func splitSeries(row []value.Value) (labels map[string]string, valuesJSON string) {
	labels = map[string]string{}
	for label := range slices.Chunk(row[1:], 2) {
		labels[label[0].String()] = label[1].String()
	}
	valuesJSON = notify.SeriesValues(row[0].String(), labels[notify.MetricName])
	delete(labels, notify.MetricName)
	return labels, valuesJSON
}

// seriesColumns lists the labels that any of some series have.
func seriesColumns(rows [][]value.Value) (columns []Column) {
	names := map[string]bool{}
	for _, row := range rows {
		for label := range slices.Chunk(row[1:], 2) {
			names[label[0].String()] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		columns = append(columns, Column{Name: name, Key: true})
	}
	return columns
}

// quotedAndOwn returns those of a series's labels that the rule has too, and that its annotations may quote. As in Prometheus, those see the series's.
func (s *schedule) quotedAndOwn(series map[string]string) (quoted []template.Pair) {
	for i := 0; i < len(s.quotedLabels) && s.keepsHidden.Load(); i++ {
		if name := s.quotedLabels[i]; series[name] != "" {
			quoted = append(quoted, template.Pair{Name: name, Text: series[name]})
		}
	}
	return quoted
}

// ownAlertMetrics are those that Prometheus makes of its alerts.
var ownAlertMetrics = []string{"ALERTS", "ALERTS_FOR_STATE"}

// checkAlertMetrics refuses a rule that reads one of those, unless a Prometheus has sent it.
func (e *Evaluator) checkAlertMetrics(ctx context.Context, tenant query.Tenant, q promQuery, now time.Time) error {
	for _, name := range ownAlertMetrics {
		if !strings.Contains(q.text, name) || !slices.Contains(e.cfg.MetricsOf(q.text), name) {
			continue
		}
		isAbsentFor := func(span string) bool {
			answer, err := e.cfg.PromQL(ctx, tenant, "absent_over_time("+name+"["+span+"])", now, query.SampleRequest{Dataset: q.dataset})
			defer answer.Release()
			return err == nil && len(answer.Rows) > 0
		}
		if isAbsentFor("1h") && isAbsentFor("10y") {
			return apierr.New(apierr.BadQuery, "the rule reads %s, and the dataset %q has no such series, since Shardlog makes none of its own alerts: "+
				"write the other rule's expression in its place", name, q.dataset)
		}
	}
	return nil
}

package judge

import "github.com/lanternwatch/shardlog/test/check/history"

// requireSummaries shows that answers came from summaries. Those answers are judged like any others.
func (v *Verdict) requireSummaries() {
	for path, suits := range map[string]func(*dataset, *history.Query) bool{
		"an expiring dataset":     func(d *dataset, _ *history.Query) bool { return d.Expires },
		"a repartitioned dataset": func(d *dataset, _ *history.Query) bool { return d.Resizes && d.Standard != nil },
		"held-up producers":       func(d *dataset, _ *history.Query) bool { return d.Watches != nil },
		"derived fields":          func(_ *dataset, q *history.Query) bool { return q.Measure == history.Derived },
		"weights":                 func(_ *dataset, q *history.Query) bool { return q.Measure == history.Weights },
	} {
		v.require("summaries served "+path, countOf(v.ops, func(op *history.Op) bool {
			return op.Kind == history.Explain && op.Message == history.FromSummaries && suits(v.datasets[op.Dataset], op.Query)
		}))
	}
	for path, counter := range map[string]string{
		"an answer came from summaries":       "query_summary_answers_total",
		"summaries were merged":               "summaries_total:merged",
		"a delete's rows were saved":          "compaction_removed_rows_total",
		"removed rows were subtracted":        "query_summaries_removed_rows_total",
		"a node compared summaries to a scan": "query_view_events_total:summary_audited",
	} {
		v.require(path, int(v.counters()[counter]))
	}
}

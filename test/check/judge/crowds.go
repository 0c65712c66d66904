package judge

import "github.com/lanternwatch/shardlog/test/check/history"

// requireCrowds shows that views shared their scans, and that answers came in instalments. All those answers are judged like any others.
func (v *Verdict) requireCrowds() {
	v.require("views shared their states", int(v.counters()["query_view_events_total:pane_shared"]))
	for path, instalment := range map[string]int{"an instalment came": 1, "an answer came after its instalments": history.WholeAfterInstalments} {
		v.require(path, countOf(v.ops, func(op *history.Op) bool {
			return op.Answer != nil && op.Query != nil && op.Query.Instalment == instalment
		}))
	}
}

package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

// RP2. An earlier build may have stored a rule that PUT now refuses.
func TestAStoredRuleWhoseKeysAreInDoubtHasNoAlerts(t *testing.T) {
	s := &schedule{sql: "SELECT DISTINCT ON (2) * FROM d"}
	r := &runner{schedule: s}
	for range 2 { // The second time, the keys are those that were kept.
		if _, err := r.columns(s, &query.Answer{Rows: [][]value.Value{{}}}); err == nil {
			t.Error("its answer was taken")
		}
	}
}

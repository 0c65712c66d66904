package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query"
)

// RP2. An earlier build may have stored a rule that PUT now refuses.
func TestAStoredRuleWhoseKeysAreInDoubtHasNoAlerts(t *testing.T) {
	s := &schedule{sql: "SELECT DISTINCT ON (2) * FROM d"}
	for range 2 { // The second time, the keys are those that were kept.
		if _, err := s.observe(&query.Answer{Rows: [][]value.Value{{}}}, nil, 1); err == nil {
			t.Error("its answer was taken")
		}
	}
}

package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// AUD6.
func TestFullDisksTakeTheRemovalOfADefinitionButNoNewOne(t *testing.T) {
	rule := rules.ID{Tenant: 1, Name: "x"}
	for change, want := range map[rules.Record]logtypes.Purpose{
		&rules.PutRule{Rule: rule}:                                                logtypes.Removes,
		&rules.PutRule{Rule: rule, Definition: "{}"}:                              logtypes.Adds,
		&rules.PutDashboard{Tenant: 1, Name: "x"}:                                 logtypes.Removes,
		&rules.PutDashboard{Tenant: 1, Name: "x", Document: "{}"}:                 logtypes.Adds,
		&rules.PutSilence{Tenant: 1, Silence: rules.Silence{Name: "x"}}:           logtypes.Removes,
		&rules.PutSilence{Tenant: 1, Silence: rules.Silence{Name: "x", Until: 1}}: logtypes.Adds,
	} {
		if got := new(Machine).Purpose(Encode(&RuleRecord{Change: change})); got != want {
			t.Errorf("%T%+[1]v has the purpose %d, not %d", change, got, want)
		}
	}
}

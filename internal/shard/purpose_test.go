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

// CAP1.
func TestFullDisksTakeAChangeOfSettingsUnlessItLengthensDefinitions(t *testing.T) {
	h := newStoredHistory(t)
	h.layout.Shards = 1
	change := func(dataset string, version uint64, derived string) *Configure {
		r := &Configure{Dataset: DatasetID{7, dataset}, Settings: DefaultSettings, Width: 1}
		r.Settings.Version, r.Settings.Definitions.Derived = version, derived
		return r
	}
	h.add(0, Applied, change("d", 1, `{"x":"1"}`))
	for r, want := range map[*Configure]logtypes.Purpose{
		change("d", 2, `{"x":"1"}`):   logtypes.Removes,
		change("d", 2, ""):            logtypes.Removes,
		change("d", 2, `{"x":"1+1"}`): logtypes.Adds,
		change("new", 1, `{"x":"1"}`): logtypes.Adds,
	} {
		if got := h.machines[0].Purpose(Encode(r)); got != want {
			t.Errorf("%+v has the purpose %d, not %d", r, got, want)
		}
	}
}

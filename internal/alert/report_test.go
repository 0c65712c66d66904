package alert

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
)

func TestAListOfRulesSaysWhichAlertsItHadNoRoomFor(t *testing.T) {
	large := Report{State: stateFiring, Alerts: []AlertReport{{Labels: make([]byte, maxListBytes/2)}}}
	for name, wantOmitted := range map[string]int{"": 1, "one": 0} {
		capacity := capacityFor(rules.ID{Name: name})
		first, second := capacity.fit(large), capacity.fit(large)
		if len(first.Alerts) != 1 || second.AlertsOmitted != wantOmitted || len(second.Alerts) != 1-wantOmitted || second.State != stateFiring {
			t.Errorf("rule %q: %d alerts, then %d with %d omitted", name, len(first.Alerts), len(second.Alerts), second.AlertsOmitted)
		}
	}
}

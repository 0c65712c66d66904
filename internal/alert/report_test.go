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

// REC4. The second alert began later, and the log has the first one's values from before that.
func TestAReportHasNoValuesFromBeforeItsPositions(t *testing.T) {
	rule := &rules.Rule{Definition: plainRule, Now: 2, Alerts: []rules.Alert{
		{Labels: labelsOf("a"), Values: `{"n":1}`, Since: 1, Firing: true}, {Labels: labelsOf("b"), Values: `{"n":2}`, Since: 2, Firing: true},
	}}
	if report := newReport(rule, nil, ""); report.State != stateUnknown || string(report.Alerts[0].Values) != "{}" || string(report.Alerts[1].Values) != `{"n":2}` {
		t.Errorf("without an answer: %s", encode(report))
	}
	latest := &wholeAnswer{now: 3, alerts: []rules.Alert{{Labels: labelsOf("a"), Values: `{"n":9}`}, rule.Alerts[1]}}
	if report := newReport(rule, latest, ""); report.State != stateFiring || string(report.Alerts[0].Values) != `{"n":9}` {
		t.Errorf("with one: %s", encode(report))
	}
}

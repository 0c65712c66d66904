package judge

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// KN58. The fault lasts for the first 20 s.
func TestAFaultExcusesOnlyTheNoticesThatItCanCause(t *testing.T) {
	second := func(n int) history.Time { return history.Time(1e18).Add(time.Duration(n) * time.Second) }
	for _, test := range []struct {
		fault             string
		answered, noticed int
		excused           bool
	}{
		{"kill", -1, 15, true},
		{"kill", 14, 15, false},
		{"kill", 16, 15, true},
		{"cut-minority", 14, 15, true},
		{"cut-minority", -1, 55, true},
		{"cut-minority", 25, 35, true},
		{"cut-minority", 25, 55, false},
		{"cut-minority", -1, 65, false},
	} {
		fault := &history.Op{Kind: history.Fault, Sent: second(0), Returned: second(20), Fault: &history.FaultInfo{Kind: test.fault}}
		report := &history.Op{Sent: second(test.answered), Returned: second(test.answered),
			Alerting: &history.Alerting{Report: &history.Report{State: "ok", EvaluatedAt: second(test.answered).Time()}}}
		j := alertJudge{Verdict: &Verdict{ops: []*history.Op{fault, report}}, ids: map[string]ruleChange{}}
		j.checkNotice(&history.Op{Sent: second(test.noticed + 5), Alerting: new(history.Alerting)}, history.Change{Rule: history.InstantRule, Now: second(test.noticed).Time()})
		if (len(j.Violations) == 0) != test.excused {
			t.Errorf("%+v gave %v", test, j.Violations)
		}
	}
}

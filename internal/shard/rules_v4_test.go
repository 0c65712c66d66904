package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func (h ruleHistory) evaluationAtV4(fire, gone string) *rules.Evaluation {
	e := h.evaluation(fire, gone)
	e.NextOutage, e.WithStarts = h.read().Rule.UpcomingOutage(), true
	return e
}

func TestStoredHistoryOfRulesAtVersion4(t *testing.T) {
	pager := rules.Address{Type: rules.PagerDuty, RoutingKey: "k"}
	h := newRuleHistory(t, hook)
	h.add(h.shard, Applied, h.evaluationAtV4("a b", ""))
	unknown := h.evaluationAtV4("", "")
	unknown.Error, unknown.Positions, unknown.Outage = "why", nil, unknown.NextOutage
	unknown.NextOutage++
	h.add(h.shard, Applied, unknown)
	h.add(h.shard, Stale, &rules.SkipOutage{Rule: h.id, Name: unknown.Outage})
	h.add(h.shard, Applied, &rules.SkipOutage{Rule: h.id, Name: unknown.NextOutage})
	h.add(h.shard, Stale, &rules.RollCall{Rule: h.id, IsAnswer: true})
	h.add(h.shard, Applied, &rules.RollCall{Rule: h.id})
	h.add(h.shard, Applied, &rules.PutRule{Rule: h.id, Seen: h.last, Definition: "v2", Addresses: []rules.Address{hook, pager}, TellsTargets: true})

	// The new target is told once of the stretch that the other knows.
	unknown.Version, unknown.NextOutage = h.last, unknown.NextOutage+1
	h.add(h.shard, Applied, unknown)
	unknown.Version = h.last
	h.add(h.shard, Stale, unknown)
	unverified := h.evaluationAtV4("", "b")
	unverified.Erasure, unverified.Unverified, unverified.Positions = true, true, nil
	h.add(h.shard, Applied, unverified)
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: pager, Seq: 5, Unresolved: []rules.DedupKey{{1}, {2}}})
	h.add(h.shard, Applied, &Mark{})
	h.pinState("rules-v4", h.shard)

	h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
	h.add(h.shard, Stale, h.evaluationAtV4("a", ""))
	h.wantChanges("1 firing a, 2 firing b, 3 unknown, 4 unknown, 5 resolved b, 6 known, 7 firing a")

	h.put(Applied, "")
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: pager, Seq: 8})
	h.add(h.shard, Applied, &rules.PurgeTenant{Tenant: 7, KeepsEnds: true})
	h.add(h.shard, Applied, &rules.ResolvesTaken{Rule: h.id, Address: pager, Keys: []rules.DedupKey{{1}}})
	if q := h.read(); len(q.Rule.Targets) != 1 || len(q.Rule.Targets[0].Resolves) != 1 || len(q.Changes) > 0 {
		t.Errorf("the purge has left %+v, with %+v", q.Rule, q.Changes)
	}
	h.add(h.shard, Applied, &rules.ResolvesTaken{Rule: h.id, Address: pager, Keys: []rules.DedupKey{{2}}})
	if rule := h.read().Rule; rule != nil {
		t.Errorf("the rule has left %+v behind", rule)
	}
	fixture.Lines(t, "rules-v4.history", h.lines)
}

// KN21. Whichever record comes first in the new history, it does not hide the rollback.
func TestARollbackLeavesWhatFiresUntold(t *testing.T) {
	for name, first := range map[string]func(h ruleHistory) any{
		"an edit": func(h ruleHistory) any {
			return &rules.PutRule{Rule: h.id, Seen: h.last, Definition: "v2", Addresses: []rules.Address{hook}, TellsTargets: true}
		},
		"a delivery":    func(h ruleHistory) any { return &rules.Delivered{Rule: h.id, Address: hook, Seq: 1} },
		"another alert": func(h ruleHistory) any { return h.evaluationAtV4("b", "") },
		"a skip":        func(h ruleHistory) any { return &rules.SkipOutage{Rule: h.id, Name: h.read().Rule.UpcomingOutage()} },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRuleHistory(t, hook)
			h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
			h.last = logtypes.StartOfHistory(1)
			h.add(h.shard, Applied, first(h))
			h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
			h.add(h.shard, Stale, h.evaluationAtV4("a", ""))
			sets := h.read().Changes
			if last := sets[len(sets)-1].Changes[0]; last.For != rules.Everyone || last.Start != sets[0].Now {
				t.Errorf("the last change is %+v", last)
			}
		})
	}
}

func TestStoredHistoryOfALapse(t *testing.T) {
	h := newRuleHistory(t, hook)
	wantLapse := func(want rules.Lapse) {
		t.Helper()
		if alerts := h.read().Rule.Alerts; alerts[0].Lapse != want || alerts[1].Lapse != (rules.Lapse{}) {
			t.Errorf("the alerts are %+v, want the first with %+v", alerts, want)
		}
	}
	h.add(h.shard, Applied, h.evaluationAtV4("a b", ""))
	keeping := h.evaluationAtV4("", "")
	keeping.Kept = []rules.Alert{{Labels: h.read().Rule.Alerts[0].Labels, Lapse: rules.Lapse{Since: 5, LastSeen: 3}}}
	h.add(h.shard, Applied, keeping)
	wantLapse(rules.Lapse{Since: 5, LastSeen: 3})
	h.add(h.shard, Applied, &Mark{})
	h.pinState("rules-lapse", h.shard)

	h.put(Applied, "v2")
	wantLapse(rules.Lapse{LastSeen: 3})
	h.add(h.shard, Applied, h.evaluationAtV4("", ""))
	wantLapse(rules.Lapse{})
	fixture.Lines(t, "rules-lapse.history", h.lines)
}

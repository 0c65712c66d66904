package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// PGR6. One target is new, and the other returns while it awaits the alert's end.
func TestStoredHistoryOfRulesAtVersion5(t *testing.T) {
	pager := rules.Address{Type: rules.PagerDuty, RoutingKey: "k"}
	h := newRuleHistory(t, hook)
	h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
	for i, addresses := range [][]rules.Address{nil, {hook, pager}} {
		definition := "v" + string(rune('2'+i))
		h.add(h.shard, Applied, &rules.PutRule{Rule: h.id, Seen: h.last, Definition: definition, Addresses: addresses, KeepsEnds: true, TellsTargets: true, MarksEnds: true})
	}
	end := h.evaluationAtV4("", "a")
	end.MarksEnds = true
	h.add(h.shard, Applied, end)
	h.pinState("rules-v5", h.shard)
	q := h.read()
	for _, target := range q.Rule.Targets {
		if gets := target.Gets(2, q.Changes[1].Changes[0]); gets != (target.Address == hook) {
			t.Errorf("%+v gets the end: %v", target, gets)
		}
	}
	fixture.Lines(t, "rules-v5.history", h.lines)
}

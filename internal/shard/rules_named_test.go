package shard

import (
	"reflect"
	"testing"

	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfNamedTargets(t *testing.T) {
	signed := rules.Address{Type: rules.Webhook, URL: "http://b", Headers: `{"Authorization":"x"}`}
	h := newRuleHistory(t, hook)
	putTarget := func(name string, address rules.Address) *rules.PutTarget {
		return &rules.PutTarget{Tenant: 7, Name: name, Seen: h.last, Address: address}
	}
	putRule := func(definition string, names ...string) *rules.PutRule {
		return &rules.PutRule{Rule: h.id, Seen: h.last, Definition: definition, Addresses: []rules.Address{hook}, Named: names, KeepsEnds: true, TellsTargets: true}
	}

	// Of a rule that lists a target and the delete of that, the second is void, whatever each had read.
	h.add(h.shard, Stale, putRule("v2", "oncall"))
	first := putTarget("oncall", otherHook)
	h.add(h.shard, Applied, first)
	listing := putRule("v2", "oncall")
	h.add(h.shard, Applied, putTarget("oncall", rules.Address{}))
	h.add(h.shard, Stale, listing)
	h.add(h.shard, Stale, first)
	h.add(h.shard, Applied, putTarget("oncall", otherHook))
	deleting := putTarget("oncall", rules.Address{})
	h.add(h.shard, Applied, listing)
	h.add(h.shard, Stale, deleting)

	// A change voids an evaluation that did not see it, and marks what fires for the new address.
	h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
	earlier := h.evaluationAtV4("b", "")
	h.add(h.shard, Applied, putTarget("oncall", signed))
	h.add(h.shard, Stale, earlier)
	h.add(h.shard, Applied, &Mark{})
	h.pinState("rules-named", h.shard)
	restored := NewMachine(h.layout, h.shard)
	if err := restored.Restore(h.machines[h.shard].Snapshot(nil)); err != nil || ruleBytes(restored) != ruleBytes(h.machines[h.shard]) {
		t.Errorf("a replica that starts from a snapshot counts other bytes (%v)", err)
	}
	again := &rules.AskRule{ID: h.id}
	restored.rules.Answer(again)
	if want := []rules.Listing{{Address: hook}, {Name: "oncall", Address: signed}}; !reflect.DeepEqual(again.Rule.Listed, want) {
		t.Errorf("the restored rule lists %v", again.Rule.Listed)
	}
	h.add(h.shard, Applied, h.evaluationAtV4("a", ""))
	h.wantChanges("1 firing a, 2 firing a")

	// The rule's own address stays when a name that had it moves on.
	h.add(h.shard, Applied, putTarget("oncall", hook))
	h.add(h.shard, Applied, putTarget("oncall", otherHook))
	for _, target := range h.read().Rule.Targets {
		if target.Removed != (target.Address == signed) || target.Removed && len(target.Awaited) != 1 {
			t.Errorf("the rule has the target %+v", target)
		}
	}

	h.put(Applied, "")
	h.add(h.shard, Applied, putTarget("oncall", rules.Address{}))
	h.add(h.shard, Applied, putTarget("other", signed))
	h.add(h.shard, Applied, &rules.PurgeTenant{Tenant: 7})
	if !h.machines[h.shard].rules.IsEmpty() {
		t.Error("the purge has left something")
	}
	fixture.Lines(t, "rules-named.history", h.lines)
}

package shard

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// ruleHistory is a history of one rule.
type ruleHistory struct {
	*storedHistory
	id    rules.ID
	shard logtypes.Shard
}

var hook, otherHook = rules.Address{Type: "webhook", URL: "http://a"}, rules.Address{Type: "webhook", URL: "http://b"}

func newRuleHistory(t *testing.T, addresses ...rules.Address) ruleHistory {
	h := ruleHistory{storedHistory: newStoredHistory(t), id: rules.ID{Tenant: 7, Name: "errors"}}
	h.shard = h.layout.Directory(7)
	h.put(Applied, "v1", addresses...)
	return h
}

// add takes a record of the shard's or of the rules'.
func (h ruleHistory) add(s logtypes.Shard, want Outcome, record any) {
	h.t.Helper()
	h.storedHistory.add(s, want, wrapped(record).(Record))
}

func ruleBytes(m *Machine) uint64 { return uint64(maps.Collect(m.rules.Sizes)[7].Rules) }

func (h ruleHistory) put(want Outcome, definition string, addresses ...rules.Address) *rules.PutRule {
	h.t.Helper()
	r := &rules.PutRule{Rule: h.id, TenantName: "acme", Seen: h.last, Definition: definition, Addresses: addresses, Load: 60}
	h.add(h.shard, want, r)
	return r
}

func (h ruleHistory) read() *rules.AskRule {
	q := &rules.AskRule{ID: h.id, Limit: 1 << 20}
	h.machines[h.shard].rules.Answer(q)
	return q
}

// evaluation is one at the rule's present version, which fires some alerts and resolves others.
func (h ruleHistory) evaluation(fire, gone string) *rules.Evaluation {
	e := &rules.Evaluation{Rule: h.id, Version: h.read().Rule.Version, Now: h.now, Deadline: h.now.Add(10 * time.Second),
		Positions: []rules.ShardPosition{{Shard: 1, Position: h.last}}, MaxBytes: 1 << 20}
	for _, labels := range strings.Fields(fire) {
		e.Set = append(e.Set, rules.Alert{Labels: labels, Values: "{}", Since: h.now, Firing: true})
	}
	if gone != "" {
		e.Gone = strings.Fields(gone)
	}
	return e
}

func (h ruleHistory) wantChanges(want string) {
	h.t.Helper()
	var got []string
	for _, set := range h.read().Changes {
		for i, c := range set.Changes {
			got = append(got, strings.TrimSpace(fmt.Sprint(set.First+uint64(i), " ", c.State, " ", c.Labels)))
		}
	}
	if strings.Join(got, ", ") != want {
		h.t.Fatalf("the changes are %q, want %q", strings.Join(got, ", "), want)
	}
}

func TestStoredHistoryOfRules(t *testing.T) {
	h := newRuleHistory(t, hook)

	// Two nodes evaluate one version. The first counts, once.
	first, second := h.evaluation("a", ""), h.evaluation("a b", "")
	h.add(h.shard, Applied, first)
	h.add(h.shard, Stale, first)
	h.add(h.shard, Stale, second)
	// Nothing can make an alert fire twice, or a position go back.
	h.add(h.shard, Stale, h.evaluation("a", ""))
	back := h.evaluation("", "a")
	back.Positions = []rules.ShardPosition{{Shard: 0, Position: 99}, {Shard: 1, Position: 0}}
	h.add(h.shard, Stale, back)
	// A writer that was paused is too late, though nobody else has written.
	late := h.evaluation("", "a")
	h.now = h.now.Add(time.Minute)
	h.add(h.shard, Stale, late)
	tooLarge := h.evaluation("b", "")
	tooLarge.MaxBytes = 100
	h.add(h.shard, OverQuota, tooLarge)

	unknown := &rules.Evaluation{Rule: h.id, Version: h.read().Rule.Version, Now: h.now, Deadline: h.now.Add(time.Minute), Error: "why", Labels: "own", Annotations: "notes"}
	h.add(h.shard, Applied, unknown)
	unknown.Version = h.last
	h.add(h.shard, Stale, unknown)
	// A new definition keeps the alerts and voids evaluations of the old one. A late copy can't bring that back.
	ofOld := h.evaluation("", "a")
	v2 := h.put(Applied, "v2", otherHook)
	h.add(h.shard, Stale, ofOld)
	h.put(Applied, "v3", otherHook)
	h.add(h.shard, Stale, v2)
	h.add(h.shard, Applied, h.evaluation("b", "a"))
	h.wantChanges("1 firing a, 2 unknown own, 3 known own, 4 resolved a, 5 firing b")
	if rule := h.read().Rule; rule.Owed(rule.Targets[0]) != 2 || rule.Targets[1].Delivered != 2 {
		t.Errorf("the targets are %+v", rule.Targets)
	}

	dashboard := &rules.PutDashboard{Tenant: 7, Name: "main", Seen: h.last, Document: "{}"}
	h.add(h.shard, Applied, dashboard)
	h.add(h.shard, Applied, &Mark{})
	h.pinState("rules", h.shard)

	// A deleted rule stays until it is delivered, and its namesake counts on from it.
	h.put(Applied, "")
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 2})
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: otherHook, Seq: 5})
	h.add(h.shard, Stale, &rules.Delivered{Rule: h.id, Address: otherHook, Seq: 4})
	h.wantChanges("6 resolved b")
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: otherHook, Seq: 6})
	if q := h.read(); q.Rule != nil || q.Usage != (rules.Usage{}) || ruleBytes(h.machines[h.shard]) != 0 {
		t.Errorf("the rule has left %+v behind", q)
	}
	h.add(h.shard, Stale, v2)
	h.put(Applied, "v4")
	h.add(h.shard, Applied, h.evaluation("a", ""))
	h.wantChanges("7 firing a")

	h.add(h.shard, Applied, &rules.PutDashboard{Tenant: 7, Name: "main", Seen: h.last})
	h.add(h.shard, Stale, dashboard)
	h.add(h.shard, Applied, &rules.PurgeTenant{Tenant: 7})
	h.add(h.shard, Stale, &rules.PurgeTenant{Tenant: 7})
	fixture.Lines(t, "rules.history", h.lines)
}

func TestADeadTargetCannotFillTheShard(t *testing.T) {
	h := newRuleHistory(t, hook, otherHook)
	const limit = 100 << 10
	for i := range 2000 {
		e := h.evaluation("a", "")
		if i%2 == 1 {
			e = h.evaluation("", "a")
		}
		e.MaxBytes = limit
		h.add(h.shard, Applied, e)
		h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: uint64(i + 1)})
	}
	if bytes, kept := ruleBytes(h.machines[h.shard]), len(h.read().Changes); bytes > limit || kept <= 2*rules.HistoryLength {
		t.Errorf("%d changes are kept in %d bytes", kept, bytes)
	}
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: otherHook, Seq: 2000})
	if changes := h.read().Changes; len(changes) != rules.HistoryLength || changes[0].First != 1901 {
		t.Errorf("%d changes are kept, from %d", len(changes), changes[0].First)
	}
	restored := NewMachine(h.layout, h.shard)
	if err := restored.Restore(h.machines[h.shard].Snapshot(nil)); err != nil || ruleBytes(restored) != ruleBytes(h.machines[h.shard]) {
		t.Errorf("a replica that starts from a snapshot counts other bytes, and would give other verdicts (%v)", err)
	}
}

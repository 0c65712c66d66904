package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfWatches(t *testing.T) {
	h := newRuleHistory(t, hook, otherHook)
	until := h.now.Add(time.Hour)
	h.add(h.shard, Applied, &rules.Watch{Rule: h.id, Address: hook, Until: until})
	h.add(h.shard, Applied, &rules.Watch{Rule: h.id, Address: hook, Until: until - 1})
	h.add(h.shard, Applied, h.evaluation("a", ""))
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 1})

	// A target that is only watched holds nothing back, and is as new if it returns.
	h.put(Applied, "v2", otherHook)
	h.add(h.shard, Applied, h.evaluation("b", "a"))
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: otherHook, Seq: 3})
	if rule := h.read().Rule; rule.TakenByAll() != 3 || !rule.Targets[0].OnlyOwedRepeats() {
		t.Errorf("the targets are %+v", rule.Targets)
	}
	h.put(Applied, "v3", hook)
	if targets := h.read().Rule.Targets; len(targets) != 1 || targets[0].Delivered != 3 || targets[0].RepeatUntil != until {
		t.Errorf("the targets are %+v", targets)
	}

	// A deleted rule keeps the address, which counts against the quota, and no labels.
	h.put(Applied, "")
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 4})
	h.wantChanges("")
	if q := h.read(); q.Rule == nil || len(q.Rule.Alerts) > 0 || q.Usage != (rules.Usage{}) || q.StateBytes == 0 {
		t.Errorf("the deleted rule is %+v", q)
	}
	h.add(h.shard, Applied, &Mark{})
	h.pinState("watches", h.shard)
	h.add(h.shard, Stale, &rules.Watch{Rule: h.id, Address: hook, Until: until - 1, Release: true})
	h.add(h.shard, Stale, &rules.Watch{Rule: h.id, Address: otherHook, Until: until})
	h.add(h.shard, Applied, &rules.Watch{Rule: h.id, Address: hook, Until: until, Release: true})
	h.add(h.shard, Stale, &rules.Watch{Rule: h.id, Address: hook, Until: until})
	if q := h.read(); q.Rule != nil || q.StateBytes != 0 {
		t.Errorf("the rule has left %+v behind", q)
	}
	fixture.Lines(t, "watches.history", h.lines)
}

func TestWatchedTargetsDoNotPushOutOneThatIsOwedChanges(t *testing.T) {
	h := newRuleHistory(t, hook)
	h.add(h.shard, Applied, h.evaluation("a", ""))
	const maxTargets = 64
	for i := range 2 * maxTargets {
		address := rules.Address{Type: "alertmanager", URL: fmt.Sprint("http://", i)}
		h.put(Applied, address.URL, address)
		h.add(h.shard, Applied, &rules.Watch{Rule: h.id, Address: address, Until: h.now.Add(time.Hour)})
	}
	if targets := h.read().Rule.Targets; len(targets) != maxTargets || targets[0].Address != hook {
		t.Errorf("the targets are %+v", targets)
	}
}

func (h ruleHistory) wantEnds(address rules.Address, want string) {
	h.t.Helper()
	q := &rules.AskEnds{ID: h.id, Address: address}
	h.machines[h.shard].rules.Answer(q)
	var got []string
	for _, e := range q.Ends {
		got = append(got, fmt.Sprintf("%d %v %s after %v", e.Seq, e.State, e.Labels, time.Duration(e.Now-e.Start)))
	}
	if strings.Join(got, ", ") != want {
		h.t.Fatalf("%s is owed %q, want %q", address.URL, got, want)
	}
}

func TestStoredHistoryOfEnds(t *testing.T) {
	h := newRuleHistory(t, hook, otherHook)
	evaluate := func(fire, gone string) {
		e := h.evaluation(fire, gone)
		e.WithStarts = true
		h.add(h.shard, Applied, e)
	}
	take := func(address rules.Address, seq uint64) (until logtypes.Time) {
		h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: address, Seq: seq, RepeatFor: time.Hour, Now: h.now})
		return h.now.Add(time.Hour)
	}
	evaluate("a b", "")
	evaluate("", "a b")
	evaluate("a", "")
	h.add(h.shard, Applied, &rules.Evaluation{Rule: h.id, Version: h.last, Now: h.now, Deadline: h.now.Add(time.Minute), Error: "down", Labels: "a"})
	evaluate("", "a")
	h.wantEnds(hook, "")

	// An alert's latest end stands for its earlier ones, also for a target that is behind.
	first := take(hook, 8)
	h.wantEnds(hook, "4 resolved b after 1s, 7 known a after 1s, 8 resolved a after 2s")
	take(otherHook, 3)
	h.wantEnds(otherHook, "8 resolved a after 2s")
	h.add(h.shard, Applied, &rules.ForgetEnds{Rule: h.id, Now: first - 1})
	h.wantEnds(hook, "4 resolved b after 1s, 7 known a after 1s, 8 resolved a after 2s")
	h.add(h.shard, Applied, &rules.ForgetEnds{Rule: h.id, Now: first})
	h.wantEnds(hook, "")
	h.wantEnds(otherHook, "8 resolved a after 2s")

	// A deleted rule keeps only its ends, which count against the quota.
	evaluate("c", "")
	h.add(h.shard, Applied, &rules.PutRule{Rule: h.id, TenantName: "acme", Seen: h.last, WithStarts: true})
	take(hook, 10)
	h.add(h.shard, Applied, &Mark{})
	h.pinState("ends", h.shard)
	last := take(otherHook, 10)
	h.wantChanges("")
	h.wantEnds(hook, "10 resolved c after 2s")
	h.add(h.shard, Applied, &rules.ForgetEnds{Rule: h.id, Now: last})
	h.add(h.shard, Stale, &rules.ForgetEnds{Rule: h.id, Now: last})
	if q := h.read(); q.Rule != nil || q.StateBytes != 0 {
		t.Errorf("the rule has left %+v behind", q)
	}
	fixture.Lines(t, "ends.history", h.lines)
}

func TestStoredHistoryOfAwaitedEnds(t *testing.T) {
	h := newRuleHistory(t, hook)
	evaluate := func(fire, gone string, muted bool) {
		t.Helper()
		e := h.evaluation(fire, gone)
		e.WithStarts, e.KeepUndelivered, e.CapsBacklogs, e.Muted = true, true, true, muted
		h.add(h.shard, Applied, e)
	}
	evaluate("a", "", false)
	evaluate("b", "", true)
	unknown := h.evaluation("", "")
	unknown.Error, unknown.Positions, unknown.Outage = "broken", nil, 1<<63
	h.add(h.shard, Applied, unknown)
	h.add(h.shard, Applied, &rules.PutRule{Rule: h.id, Seen: h.last, Definition: "v2", KeepsEnds: true})
	evaluate("c", "b", false)
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 4})
	evaluate("", "a", false)
	h.wantChanges("1 firing a, 2 firing b, 3 unknown, 4 known, 5 resolved b, 6 firing c, 7 resolved a")
	q := h.read()
	if target := q.Rule.Targets[0]; target.Delivered != 6 || q.Rule.Undelivered(target) != 1 || q.Changes[3].Changes[0].Outage != unknown.Outage {
		t.Errorf("got %+v with %+v", target, q.Changes)
	}
	fixture.Lines(t, "awaited-ends.history", h.lines)
}

// KN21.
func TestASnapshotKeepsThatARuleIsUntold(t *testing.T) {
	h := newRuleHistory(t, hook)
	for _, record := range []*rules.ForgetEnds{{Rule: h.id, Untold: true}, {Rule: h.id}, {Rule: h.id, Retold: true}} {
		h.add(h.shard, Applied, record)
		m := h.machines[h.shard]
		if err := m.Restore(m.Snapshot(nil)); err != nil || h.read().Rule.Untold == record.Retold {
			t.Errorf("after %+v the rule is %+v: %v", record, h.read().Rule, err)
		}
	}
}

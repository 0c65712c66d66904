package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfWatches(t *testing.T) {
	h := newRuleHistory(t, hook, otherHook)
	until := h.now.Add(time.Hour)
	h.add(h.shard, Applied, &Watch{Rule: h.id, Address: hook, Until: until})
	h.add(h.shard, Applied, &Watch{Rule: h.id, Address: hook, Until: until - 1})
	h.add(h.shard, Applied, h.evaluation("a", ""))
	h.add(h.shard, Applied, &Delivered{h.id, hook, 1})

	// A target that is only watched holds nothing back, and is as new if it returns.
	h.put(Applied, "v2", otherHook)
	h.add(h.shard, Applied, h.evaluation("b", "a"))
	h.add(h.shard, Applied, &Delivered{h.id, otherHook, 3})
	if rule := h.read().Rule; rule.TakenByAll() != 3 || !rule.Targets[0].OnlyWatched() {
		t.Errorf("the targets are %+v", rule.Targets)
	}
	h.put(Applied, "v3", hook)
	if targets := h.read().Rule.Targets; len(targets) != 1 || targets[0].Delivered != 3 || targets[0].WatchUntil != until {
		t.Errorf("the targets are %+v", targets)
	}

	// A deleted rule keeps the address, which counts against the quota, and no labels.
	h.put(Applied, "")
	h.add(h.shard, Applied, &Delivered{h.id, hook, 4})
	h.wantChanges("")
	if q := h.read(); q.Rule == nil || len(q.Rule.Alerts) > 0 || q.Usage != (RuleUsage{}) || q.StateBytes == 0 {
		t.Errorf("the deleted rule is %+v", q)
	}
	h.add(h.shard, Applied, &Mark{})
	h.pinState("watches", h.shard)
	h.add(h.shard, Stale, &Watch{Rule: h.id, Address: hook, Until: until - 1, Release: true})
	h.add(h.shard, Stale, &Watch{Rule: h.id, Address: otherHook, Until: until})
	h.add(h.shard, Applied, &Watch{Rule: h.id, Address: hook, Until: until, Release: true})
	h.add(h.shard, Stale, &Watch{Rule: h.id, Address: hook, Until: until})
	if q := h.read(); q.Rule != nil || q.StateBytes != 0 {
		t.Errorf("the rule has left %+v behind", q)
	}
	fixture.Lines(t, "watches.history", h.lines)
}

func TestWatchedTargetsDoNotPushOutOneThatIsOwedChanges(t *testing.T) {
	h := newRuleHistory(t, hook)
	h.add(h.shard, Applied, h.evaluation("a", ""))
	for i := range 2 * maxTargets {
		address := Address{"alertmanager", fmt.Sprint("http://", i)}
		h.put(Applied, address.URL, address)
		h.add(h.shard, Applied, &Watch{Rule: h.id, Address: address, Until: h.now.Add(time.Hour)})
	}
	if targets := h.read().Rule.Targets; len(targets) != maxTargets || targets[0].Address != hook {
		t.Errorf("the targets are %+v", targets)
	}
}

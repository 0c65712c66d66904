package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfAnAuditTrail(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	configure := &Configure{Dataset: id, Settings: Settings{Version: 1, Retention: time.Hour, Requested: 1, EraseWithin: time.Hour}, Width: 1, Caller: "a"}
	h.add(home, Applied, configure)
	h.add(home, Stale, configure)
	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 2, Requested: 1, EraseWithin: time.Hour}, Width: 1})
	erase := &Delete{Dataset: id, Where: "n = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}, Caller: "b"}
	h.add(home, Applied, erase)
	h.add(home, Applied, erase)
	h.add(home, Applied, &Delete{Dataset: id, Where: "true", Covers: Always, Key: KeyOf("drop"), KeyWindow: window, ForgetFields: true, Caller: "c"})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "audit.history", h.lines)
	h.pinState("audit", home)

	machine := h.machines[home]
	entries := func(q AskAudit) (text string, total uint64) {
		q.answer(machine)
		for _, e := range q.Entries {
			text += fmt.Sprint(e.Caller, e.Action, " ")
		}
		return text, q.Total
	}
	if got, _ := entries(AskAudit{Limit: 10}); got != "a1 b0 c2 " {
		t.Errorf("the entries are %s", got)
	}
	if got, _ := entries(AskAudit{Tenant: 8, Limit: 10}); got != "" {
		t.Errorf("another tenant's entries are %s", got)
	}

	// A flood of deletes pushes out only deletes.
	for i := range maxAuditedDeletes {
		h.add(home, Applied, &Delete{Dataset: id, Where: "n = 2", Key: KeyOf(fmt.Sprint(i)), KeyWindow: window, Meaning: Meaning{Dialect: 1}, Caller: "d"})
	}
	if got, total := entries(AskAudit{Limit: 1000}); got[:9] != "a1 c2 d0 " || total != maxAuditedDeletes+3 {
		t.Errorf("there have been %d entries, and the first are %.9s", total, got)
	}
	times := AskDeleteTimes{Dataset: id}
	times.answer(machine)
	if len(times.Times) != maxAuditedDeletes || !times.Truncated || times.EraseWithin != time.Hour {
		t.Errorf("got %d times, %v, %v", len(times.Times), times.Truncated, times.EraseWithin)
	}
	h.add(home, Applied, &Purge{Dataset: id})
	if got, _ := entries(AskAudit{Limit: 10}); got != "" {
		t.Errorf("a dropped tenant's entries are %s", got)
	}
}

func TestStoredHistoryOfErasedLabels(t *testing.T) {
	h := newRuleHistory(t, hook)
	for _, step := range [][2]string{{"kept secret", ""}, {"", "secret"}} {
		e := h.evaluation(step[0], step[1])
		e.KeepUndelivered = true
		h.add(h.shard, Applied, e)
	}
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 2})
	erase := &rules.EraseLabels{Rule: h.id, Changes: []rules.ErasedChange{{Seq: 0, Labels: "x"}, {Seq: 2, Labels: "x"}, {Seq: 3, Labels: "x"}, {Seq: 4, Labels: "x"}}, Within: time.Hour}
	h.add(h.shard, Applied, erase)
	h.wantChanges("1 firing kept, 2 firing x, 3 resolved secret")
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: 3})
	h.add(h.shard, Applied, erase)
	h.wantChanges("1 firing kept, 2 firing x, 3 resolved x")
	machine := h.machines[h.shard]
	through, within := machine.Obsolete()
	if through != h.last || within != time.Hour/10 || bytes.Contains(machine.Snapshot(nil), []byte("secret")) {
		t.Errorf("the log is obsolete through %d of %d within %v, with the state %q", through, h.last, within, machine.Snapshot(nil))
	}
	h.add(h.shard, Stale, &rules.EraseLabels{Rule: rules.ID{Tenant: 8}, Within: time.Hour})
	h.add(h.shard, Applied, &Mark{})
	fixture.Lines(t, "labels.history", h.lines)
	h.pinState("labels", h.shard)

	restored := NewMachine(h.layout, h.shard)
	err := restored.Restore(machine.Snapshot(nil))
	if err != nil || ruleBytes(restored) != ruleBytes(machine) {
		t.Errorf("a replica that starts from a snapshot counts other bytes, and would give other verdicts (%v)", err)
	}
}

func TestUndeliveredChangesAreBoundedAndKept(t *testing.T) {
	h := newRuleHistory(t, hook)
	const limit = 100 << 10
	evaluate := func(fire, gone string) Outcome {
		e := h.evaluation(fire, gone)
		e.MaxBytes, e.KeepUndelivered = limit, true
		h.last++
		stored, _ := h.machines[h.shard].Apply(h.last, h.now, Encode(&RuleRecord{Change: e}))
		verdict, _ := DecodeVerdict(stored)
		return verdict.Outcome
	}
	for evaluate("a", "") == Applied {
		if evaluate("", "a") != Applied || h.read().StateBytes > limit {
			t.Fatalf("at %d bytes, an alert cannot resolve or the limit is passed", h.read().StateBytes)
		}
	}
	h.add(h.shard, Applied, &rules.Evaluation{Rule: h.id, Version: h.read().Rule.Version, Now: h.now, Deadline: h.now.Add(time.Minute), Error: "full"})
	if evaluate("", "") != OverQuota {
		t.Error("the rule can turn known and unknown without end")
	}
	full := h.read()
	if full.Changes[0].First != 1 || full.Rule.Seq < 2*rules.HistoryLength {
		t.Errorf("of %d changes, those from %d are kept", full.Rule.Seq, full.Changes[0].First)
	}

	h.id.Name = "other"
	h.put(Applied, "v1", otherHook)
	if evaluate("a", "") != Applied {
		t.Error("a dead receiver has silenced another rule")
	}
	h.id = full.Rule.ID
	h.add(h.shard, Applied, &rules.Delivered{Rule: h.id, Address: hook, Seq: full.Rule.Seq})
	if evaluate("a", "") != Applied {
		t.Error("the rule stays refused after its backlog was taken")
	}
}

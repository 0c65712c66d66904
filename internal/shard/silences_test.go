package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfSilences(t *testing.T) {
	const a, b = `{"host":"a"}`, `{"host":"b"}`
	pager := rules.Address{Type: rules.PagerDuty, RoutingKey: "key"}
	h := newRuleHistory(t, pager)
	silence := func(want Outcome, seen logtypes.Position, until logtypes.Time, match map[string]string) {
		t.Helper()
		put := &rules.PutSilence{Tenant: 7, Silence: rules.Silence{Name: "s", Match: match, Until: until}, Seen: seen, Now: h.now}
		h.storedHistory.add(h.shard, want, &RuleRecord{Change: put, Caller: "token"})
	}
	evaluate := func(want Outcome, fire, gone string) {
		t.Helper()
		e := h.evaluation(fire, gone)
		e.WithStarts, e.WithValues = true, true
		h.add(h.shard, want, e)
	}
	fail := func(want Outcome, noticed bool) {
		t.Helper()
		h.add(h.shard, want, &rules.Evaluation{Rule: h.id, Version: h.read().Rule.Version, Now: h.now, Deadline: h.now.Add(time.Minute), Error: "why", Noticed: noticed})
	}
	all := map[string]string{rules.RuleLabel: "errors"}

	evaluate(Applied, a, "")
	before := h.last
	silence(Applied, before, h.now.Add(time.Hour), all)
	evaluate(Stale, a, "")
	since := h.now
	evaluate(Applied, b, a)
	evaluate(Applied, b, "") // too early to count
	fail(Applied, false)
	fail(Stale, false)
	h.add(h.shard, Applied, &Mark{})
	h.pinState("silences", h.shard)

	silence(Applied, h.last, 0, nil)
	silence(Stale, before, h.now.Add(time.Hour), all)
	fail(Applied, false)
	fail(Stale, false)
	evaluate(Applied, b, "")
	evaluate(Stale, b, "")
	silence(Applied, h.last, h.now.Add(time.Hour), all)
	fail(Applied, true)
	evaluate(Applied, a, "")
	h.put(Applied, "")

	got := ""
	for _, set := range h.read().Changes {
		for _, c := range set.Changes {
			got += fmt.Sprint(" ", c.State, map[string]string{a: ":a", b: ":b"}[c.Labels], map[bool]string{true: "-"}[c.Silenced], map[bool]string{true: "+"}[c.Released])
			if c.State == rules.Firing && c.Released && c.Start != since {
				t.Errorf("the alert that fired at %v is sent with the start %v", since, c.Start)
			}
		}
	}
	if want := " firing:a resolved:a firing:b- unknown- unknown+ known firing:b+ unknown known firing:a- resolved:a- resolved:b"; got != want {
		t.Errorf("the changes are\n%s, want\n%s", got, want)
	}

	h.put(Applied, "paused", pager)
	pending := h.evaluation(a, "")
	pending.Set[0].Firing = false
	h.add(h.shard, Applied, pending)
	h.add(h.shard, Applied, &rules.PutRule{Rule: h.id, Seen: h.last, Definition: "resumed", Resumed: h.now.Add(time.Second)})
	if alert := h.read().Rule.Alerts[0]; alert.Since != h.now {
		t.Errorf("the pending alert has waited since %v, and the rule resumed at %v", alert.Since, h.now)
	}
	fixture.Lines(t, "silences.history", h.lines)
}

package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// sameXXH3 returns two texts that collide.
func sameXXH3(t *testing.T) (one, other string) {
	x := strings.Repeat
	text := func(a, b string) string {
		return x("x", 136) + a + "xxxBtad" + x("x", 120) + b + "xxx98tZ" + x("x", 178)
	}
	one, other = text("0", "1"), text("1", "0")
	if idempotency.ContentOf([]byte(one)).Earlier != idempotency.ContentOf([]byte(other)).Earlier {
		t.Fatal("they do not collide")
	}
	return one, other
}

// RA2.
func TestChosenFieldNamesDoNotCountAsOne(t *testing.T) {
	if one, other := sameXXH3(t); (Field{Name: one}).Hash() == (Field{Name: other}).Hash() {
		t.Error("two names have one hash")
	}
}

// S9. This history has receipts and calls with whole hashes beside those of an earlier build, in
// a snapshot, a checkpoint's trailer, a handover and a restored cluster.
func TestStoredHistoryOfWholeHashes(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	// The first 64 bits of their SHA-256 are the same.
	const body, otherBody = `{"id":"6df45325f0f21dec"}`, `{"id":"39b07ea48469cb3a"}`
	oldKey, newKey := keyIn(1), keyIn(3)
	data := func(key Key, body string) *Data {
		content := idempotency.ContentOf([]byte(body))
		batch := Batch{Key: key, Keyed: true, Content: content.Hash, Tail: content.Tail}
		return &Data{Dataset: id, Batches: []Batch{batch}, Block: h.upload(byte(h.last), 0, 0), KeyWindow: window}
	}
	erase := func(key, where string, whole bool) *Delete {
		return &Delete{Dataset: id, Where: where, Key: KeyOf(key), KeyWindow: window, Meaning: Meaning{Dialect: 3}, WholeHash: whole}
	}
	call := func(key, content string) Call {
		return NewCall(h.dated(0), id.Tenant, "dataset", id.Name, key, content)
	}
	wantRepeat := func(v Verdict) {
		t.Helper()
		if v.First == 0 && (len(v.Conflicts) != 1 || v.Conflicts[0].Clash != Duplicate) {
			t.Errorf("a repeat got %+v", v)
		}
	}
	wantReused := func(v Verdict) {
		t.Helper()
		if v.Conflicts[0].Clash != Reused {
			t.Errorf("other content got %+v", v)
		}
	}
	asked, otherAsked := sameXXH3(t)

	oldData, oldCall := data(oldKey, body), call("old", asked)
	oldData.Batches[0].Tail, oldCall.Hash = Tail{}, idempotency.CallHash{}
	h.add(home, Applied, oldData)
	h.add(home, Applied, data(newKey, body))
	h.add(home, Applied, erase("old", body, false))
	h.add(home, Applied, erase("new", body, true))
	h.add(home, Applied, &NoteCall{Call: oldCall})
	h.add(home, Applied, &NoteCall{Call: call("new", asked)})
	h.add(home, Applied, &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: "{}"}, Call: call("dashboard", "{}")})
	h.add(home, Applied, &RuleRecord{Change: &rules.PutRule{Rule: rules.ID{Tenant: 7, Name: "r"}, Seen: h.last, Definition: "{}"}, Call: call("rule", "{}")})
	h.add(home, Applied, &Mark{})
	h.pinState("whole-hashes", home)
	receipts := slices.Collect(h.machines[home].memories[id].batches.All())

	q := AskRecentKeys{Through: h.last}
	q.answer(h.machines[home])
	if keys := keysIn(fixture.File(t, "whole-hashes.trailer", func() []byte { return q.Trailer }))[id].receipts; !slices.Equal(keys, receipts) {
		t.Errorf("the trailer has %+v", keys)
	}
	snapshot, restored := h.machines[home].Freeze()(nil), NewMachine(h.layout, home)
	if err := restored.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	all := []*Machine{NewMachine(h.layout, 0), NewMachine(h.layout, 1), NewMachine(h.layout, 2), NewMachine(h.layout, 3)}
	all[home] = restored
	RestoreCluster(all, 1, time.Hour)
	if r, _ := restored.memories[id].batches.Find(newKey); r.Tail != receipts[1].Tail {
		t.Errorf("a restored cluster has %+v", r)
	}

	if err := h.machines[home].Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	wantRepeat(h.add(home, KeyConflict, data(newKey, body)))
	wantReused(h.add(home, KeyConflict, data(newKey, otherBody)))
	for _, key := range []string{"old", "new"} {
		wantRepeat(h.add(home, Applied, erase(key, body, true)))
		wantRepeat(h.add(home, Applied, &NoteCall{Call: call(key, asked)}))
	}
	wantReused(h.add(home, KeyConflict, erase("new", otherBody, true)))
	wantReused(h.add(home, KeyConflict, &NoteCall{Call: call("new", otherAsked)}))
	for content, want := range map[string]bool{asked: true, otherAsked: false} {
		var q AskCall
		if err := codec.Decode(codec.Encode(nil, (&AskCall{Call: call("new", content)}).ask), q.ask); err != nil {
			t.Fatal(err)
		}
		q.answer(h.machines[home])
		if q.Succeeded != want {
			t.Errorf("a question about a call was answered %t", q.Succeeded)
		}
	}

	settings := Settings{Version: 1, Requested: 2}
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 2, Call: call("wider", "2")})
	adopt := Adopt{Dataset: id, Settings: settings, Route: Route{Change: 1, From: 1, To: 2}}
	h.add(second, Applied, &Open{Adopt: adopt, Giver: home, Receipts: receipts, Last: true})
	wantRepeat(h.add(second, KeyConflict, data(newKey, body)))
	wantReused(h.add(second, KeyConflict, data(newKey, otherBody)))
	h.add(second, Applied, &Mark{})
	fixture.Lines(t, "whole-hashes.history", h.lines)
}

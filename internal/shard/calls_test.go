package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// dated returns the date of a request that arrived so long ago.
func (h *storedHistory) dated(ago time.Duration) idempotency.Date {
	return idempotency.Date{Earliest: h.now.Add(-ago - time.Second), Latest: h.now.Add(-ago), Life: time.Minute}
}

// This history has dated batches and calls, a giver's stamp, and a drop that anyone may finish.
func TestStoredHistoryOfLateTries(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	call := func(ago time.Duration, key, content string) Call {
		call := NewCall(h.dated(ago), id.Tenant, "dataset", id.Name, key, content)
		call.Hash = idempotency.CallHash{} // as the build of this history made it
		return call
	}
	data := func(n byte, key Key, ago time.Duration) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: key, Keyed: true, Date: h.dated(ago)}}, Block: h.upload(n, 0, 0), KeyWindow: window}
	}
	h.add(home, NoDataset, &NoteCall{Call: call(0, "absent", "drop"), Missing: true})
	h.add(home, Applied, data(1, keyIn(0), 0))
	if v := h.add(home, KeyConflict, data(2, keyIn(2), 2*time.Minute)); v.Conflicts[0].Clash != Outlived {
		t.Errorf("a late batch has %+v", v.Conflicts)
	}
	settings := Settings{Version: 1, Retention: time.Hour, Requested: 2}
	h.add(home, Late, &Configure{Dataset: id, Settings: settings, Width: 2, Call: call(10*time.Second, "", "")})
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 2, Call: call(0, "put", "1h")})
	h.add(home, KeyConflict, &NoteCall{Call: call(0, "put", "2h")})

	// The giver's stamp is ahead of the taker's, and may have forgotten the key by then.
	adopt := Adopt{Dataset: id, Settings: settings, Route: Route{Change: 1, From: 1, To: 2}}
	h.add(second, Applied, &Open{Adopt: adopt, Giver: home, Last: true, Reached: h.now.Add(time.Minute)})
	h.add(second, KeyConflict, data(3, keyIn(1), 10*time.Second))
	h.add(home, Applied, &Converge{Dataset: id, Version: 1})
	h.add(home, Applied, &Expire{Dataset: id, KeepFields: true})
	h.add(home, Applied, &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: "{}"}, Call: NewCall(h.dated(0), 7, "dashboard", "d", "", "")})
	h.add(home, Late, &RuleRecord{Change: &rules.PutRule{Rule: rules.ID{Tenant: 7, Name: "r"}, Seen: h.last, Definition: "{}"}, Call: NewCall(h.dated(time.Hour), 7, "rule", "r", "", "")})
	h.add(home, Late, &Delete{Dataset: id, Where: "true", Key: KeyOf("late"), KeyWindow: window, Call: NewCall(h.dated(time.Hour), 7, "delete", "", "", "")})

	settings.Version, settings.LastDrop, settings.Dropping, settings.DroppedBy = 2, 2, true, "token"
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 1, Call: call(0, "drop", "drop")})
	h.add(home, Applied, &Converge{Dataset: id, Version: 2})
	all := &Delete{Dataset: id, Where: "true", Covers: Always, Key: KeyOf("drop"), ForgetFields: true, DropVersion: 2}
	h.add(home, Applied, all)
	h.add(home, Stale, &Expire{Dataset: id, KeepFields: true})
	h.add(home, Applied, &Mark{})
	h.pinState("late", home)
	h.add(home, Applied, &Drop{Dataset: id, Version: 2})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "late.history", h.lines)
}

// This history has calls that get past a misdated arrival, deletes without keys, and copies of a delete after a drop.
func TestStoredHistoryOfOvertakenCalls(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Home(id), h.layout.Partition(id, 1)
	for kind, record := range []func(Call) Record{
		func(call Call) Record { return &NoteCall{Call: call} },
		func(call Call) Record {
			return &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1}, Width: 1, Call: call}
		},
		func(call Call) Record {
			return &Delete{Dataset: id, Where: "true", Key: KeyOf("k"), KeyWindow: window, Call: call}
		},
		func(call Call) Record {
			return &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: "{}"}, Call: call}
		},
		func(call Call) Record {
			return &RuleRecord{Change: &rules.PutRule{Rule: rules.ID{Tenant: 7, Name: "r"}, Seen: h.last, Definition: "{}"}, Call: call}
		},
	} {
		h.add(home, Applied, &NoteCall{Call: NewCall(h.dated(-time.Hour), 7, fmt.Sprint(kind), "", "", "")})
		call := NewCall(h.dated(0), 7, fmt.Sprint(kind), "", "", "")
		call.Seen = h.last - 1
		h.add(home, Late, record(call))
		call.Seen = h.last
		h.add(home, Applied, record(call))
	}

	call := NewCall(h.dated(-time.Minute), 7, "delete", "n = 1", "", "")
	keyless := func(try string) *Delete {
		return &Delete{Dataset: id, Where: "n = 1", Key: KeyOf(try), KeyWindow: window, Call: call}
	}
	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 2, Requested: 2}, Width: 2})
	h.add(home, Applied, keyless("a"))
	h.add(home, Applied, keyless("b"))
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	h.add(home, Late, keyless("c"))
	h.pinState("overtaken", home)

	h.add(second, Applied, &Adopt{Dataset: id, Settings: Settings{Version: 5, Requested: 2, LastDrop: 3}, Route: Route{Change: 1, From: 2, To: 2}})
	h.add(second, NoDataset, &Delete{Dataset: id, Where: "true", Origin: 1, KeyWindow: window, LastDrop: 2})
	h.add(second, Applied, &Delete{Dataset: id, Where: "true", Origin: 2, KeyWindow: window, LastDrop: 3})
	fixture.Lines(t, "overtaken.history", h.lines)
}

// This history has tries without keys that yield to their identical calls, and one that sets a thing back.
func TestStoredHistoryOfTwins(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Mark{})
	for kind, record := range []func(Call) Record{
		func(call Call) Record {
			return &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1}, Width: 1, Call: call}
		},
		func(call Call) Record {
			return &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: "{}"}, Call: call}
		},
		func(call Call) Record {
			return &RuleRecord{Change: &rules.PutRule{Rule: rules.ID{Tenant: 7, Name: "r"}, Seen: h.last, Definition: "{}"}, Call: call}
		},
	} {
		date, before := h.dated(-time.Minute), h.last
		call := func(reached logtypes.Position, heldUp bool) Call {
			outset := idempotency.Baseline{Reached: reached, Earliest: date.Earliest, HeldUp: heldUp}
			return NewCall(date, 7, fmt.Sprint(kind), "", "", "").WithContent("x", outset)
		}
		h.add(home, Applied, &NoteCall{Call: call(before, false)})
		h.add(home, Late, record(call(before, false)))
		h.add(home, Late, record(call(h.last, true)))
		h.add(home, Applied, record(call(h.last, false)))
	}
	h.pinState("twins", home)
	fixture.Lines(t, "twins.history", h.lines)
}

// NT2. Three calls have waited for one without a key. The last finds that its identical call and then another have gone first.
func TestStoredHistoryOfWaits(t *testing.T) {
	h := newStoredHistory(t)
	home, reached := h.layout.Directory(7), h.last
	for _, document := range []string{"a", "b", "c", "b"} {
		date := h.dated(0)
		call := NewCall(date, 7, "dashboard", "d", "", "").WithContent(document, idempotency.Baseline{Reached: reached, Earliest: date.Earliest}).Setting(idempotency.AllAspects)
		if document != "a" {
			call.Earliest, call.Latest, call.Waited = date.Earliest.Add(time.Second), date.Latest.Add(time.Second), time.Second
		}
		h.add(home, Applied, &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: document}, Call: call})
	}
	dashboard := rules.AskDashboards{Tenant: 7, Name: "d"}
	h.machines[home].rules.Answer(&dashboard)
	if got := dashboard.Document; got != "c" {
		t.Errorf("the dashboard is %q", got)
	}
	h.pinState("waits", home)
	fixture.Lines(t, "waits.history", h.lines)
}

// SC3. A change passes a call without a key, and a later call confirms it.
func TestStoredHistoryOfAConfirmation(t *testing.T) {
	h := newStoredHistory(t)
	home := h.layout.Directory(7)
	call := func(document string) Call {
		date := h.dated(0)
		return NewCall(date, 7, "dashboard", "d", "", "").WithContent(document, idempotency.Baseline{Reached: h.last, Earliest: date.Earliest}).Setting(idempotency.AllAspects)
	}
	h.add(home, Applied, &NoteCall{Call: call("a")})
	before := h.last
	h.add(home, Applied, &RuleRecord{Change: &rules.PutDashboard{Tenant: 7, Name: "d", Seen: h.last, Document: "b"}, Call: call("b")})
	h.add(home, Stale, &NoteCall{Call: call("b"), Confirms: before})
	h.add(home, Applied, &NoteCall{Call: call("b"), Confirms: h.last})
	h.pinState("confirmation", home)
	fixture.Lines(t, "confirmation.history", h.lines)
}

func TestAKeyFromTheFutureHoldsUpNoOthers(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	for n, ago := range []time.Duration{-1000 * time.Hour, 0, -1000 * time.Hour, 0} {
		batch := Batch{Key: keyIn(byte(n)), Keyed: true, Date: h.dated(ago)}
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{batch}, Block: h.upload(byte(n), 0, 0), KeyWindow: window})
	}
	h.now = h.now.Add(window + time.Hour)
	h.add(home, Applied, &Release{})
	keys := h.machines[home].memories[id].batches
	if _, known := keys.Find(keyIn(2)); !known || keys.Len() != 2 {
		t.Errorf("it remembers %+v", keys.All())
	}
}

func TestACallFromTheFutureKeepsNoOthersOut(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	for i, ago := range []time.Duration{-1000 * time.Hour, 0, 0} {
		call := NewCall(h.dated(ago), id.Tenant, "dataset", id.Name, "", "")
		r := &Configure{Dataset: id, Settings: Settings{Version: uint64(i + 1), Requested: 1}, Width: 1, Call: call}
		if i == 1 { // until its sender has shown that it is alive, it may as well have been held up for 1000 hours
			h.add(h.layout.Home(id), Late, r)
			r.Call.Seen = h.last
		}
		h.add(h.layout.Home(id), Applied, r)
	}
}

func TestNoFloodKeepsACallFromBeingRemembered(t *testing.T) {
	m := NewMachine(Layout{Shards: 1}, 0)
	note := func(tenant TenantID, n int, content string) Outcome {
		date := idempotency.Date{Earliest: m.catalog.Time, Latest: m.catalog.Time, Life: time.Minute}
		return m.noteCall(&NoteCall{Call: NewCall(date, tenant, "dataset", fmt.Sprint("d", n), "k", content), Missing: true}).Outcome
	}
	m.catalog.Time = logtypes.Time(0).Add(time.Hour)
	for n := range 1<<16 + 1 {
		note(1, n, "drop")
	}
	note(2, 0, "drop")
	if note(2, 0, "other") != KeyConflict {
		t.Error("another tenant's call was not remembered")
	}
	m.calls.RecordKey(m.now(), &Call{Key: Key{1}}, 0, 0) // an odd number, which pairs must not carry past every sweep
	m.catalog.Time = m.catalog.Time.Add(2 * idempotency.CallKeyWindow)
	for n := range idempotency.ForgetCallsEvery {
		note(3, n, "drop")
	}
	if m.calls.Len() > 2*idempotency.ForgetCallsEvery {
		t.Errorf("%d entries are kept", m.calls.Len())
	}
}

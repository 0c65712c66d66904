package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfForgoneKeys(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	now := func() idempotency.Date { return idempotency.Date{Earliest: h.now, Latest: h.now, Life: time.Minute} }
	data := func(want Outcome, key string, date idempotency.Date) {
		t.Helper()
		batch := Batch{Key: KeyOf(key), Keyed: true, Content: 1, Date: date}
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{batch}, Block: h.upload(byte(h.last), 0, 0), KeyWindow: window})
	}
	abortKey := func(s logtypes.Shard, want Outcome, key string, selection uint64) {
		t.Helper()
		h.add(s, want, &AbortKey{Dataset: id, Key: KeyOf(key), Selection: selection, Date: now(), KeyWindow: window})
	}
	data(Applied, "saved", now())
	abortKey(home, KeyConflict, "saved", 5)
	abortKey(h.layout.Partition(id, 1), WrongShard, "part", 5)
	abortKey(home, Applied, "part", 5)
	data(KeyConflict, "part", now())

	early := now()
	abortKey(h.layout.Partition(id, 1), WrongShard, "whole", 0)
	abortKey(home, Applied, "whole", 0)
	data(KeyConflict, "whole", early)
	data(Applied, "another", early)
	data(Applied, "whole", now())
	fixture.Lines(t, "forgo.history", h.lines)
	h.pinState("forgo", home)
}

func TestStoredSettingForEqualRequests(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	h.add(h.layout.Home(id), Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1, KeepsEqual: true}, Width: 1})
	h.pinState("equal-requests", h.layout.Home(id))
	fixture.Lines(t, "equal-requests.history", h.lines)
}

func TestStoredDefinitions(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	defined := Definitions{Derived: `{"slow":"duration_ms > 500"}`, Weight: "sample_rate"}
	h.add(h.layout.Home(id), Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1, Definitions: defined}, Width: 1})
	h.pinState("definitions", h.layout.Home(id))
	fixture.Lines(t, "definitions.history", h.lines)
}

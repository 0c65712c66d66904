package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfSources(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, second := h.layout.Partition(id, 0), h.layout.Partition(id, 1)
	stays, moves := keyIn(0), keyIn(1)
	date := func() idempotency.Date {
		return idempotency.Date{Earliest: h.now.Add(-time.Second), Latest: h.now, Life: time.Minute}
	}
	batch := func(key Key, o Offsets) Batch { return Batch{Key: key, Date: date(), Source: &o} }
	data := func(batches ...Batch) *Data {
		return &Data{Dataset: id, Batches: batches, Block: h.upload(byte(h.last), 0, time.Second), KeyWindow: window}
	}
	forget := func(key Key, change uint64) *ForgetSource {
		return &ForgetSource{Dataset: id, Key: key, Change: change, Call: ForgetSourceCall(date(), id, key, "")}
	}

	h.add(home, KeyConflict, data(batch(moves, Offsets{From: 5, To: 9})))
	h.add(home, Applied, data(
		batch(moves, Offsets{From: 5, To: 9, Starts: true, Metadata: "a"}), Batch{Key: Key{2}, Keyed: true},
		batch(stays, Offsets{To: 1, Starts: true, Expires: true}), batch(moves, Offsets{From: 9, To: 12, Continues: true, Follows: MetadataHash("a"), Metadata: "b"})))
	h.add(home, KeyConflict, data(batch(moves, Offsets{From: 9, To: 12})))
	h.add(home, KeyConflict, data(batch(moves, Offsets{From: 13, To: 14, Starts: true})))
	h.add(home, KeyConflict, data(batch(moves, Offsets{From: 12, To: 14, Follows: MetadataHash("a")})))
	h.add(home, KeyConflict, data(batch(moves, Offsets{From: 12, To: 14}), batch(moves, Offsets{From: 12, To: 14})))
	h.add(home, Applied, &Advance{id, batch(moves, Offsets{From: 12, To: 20})})

	wide := Adopt{id, Settings{Version: 1, Requested: 2}, Route{Change: 1, From: 1, To: 2}}
	h.add(home, Applied, &Configure{Dataset: id, Settings: wide.Settings, Width: 2})
	h.add(home, WrongShard, &Advance{id, batch(moves, Offsets{From: 20, To: 21})})
	take := &TakeSources{Adopt: wide, Giver: home, Sources: []*Source{h.machines[home].catalog.lookup(id).sourceTable().find(moves)}}
	h.add(second, Applied, take)
	h.add(second, WrongShard, data(batch(moves, Offsets{From: 20, To: 30})))
	h.add(second, Applied, &Open{Adopt: wide, Giver: home, Last: true})
	h.add(second, Applied, data(batch(moves, Offsets{From: 20, To: 30, Metadata: "c"})))
	h.add(second, Applied, take) // a late copy changes nothing
	h.add(second, KeyConflict, data(batch(moves, Offsets{From: 20, To: 30})))
	h.add(home, Applied, &Converge{Dataset: id, Version: 1})
	h.pinState("sources", second)

	heldUpBatch, heldUpForget := batch(moves, Offsets{From: 20, To: 30, Starts: true}), forget(moves, 1)
	h.add(second, Stale, forget(moves, 0))
	h.add(home, Applied, &ForgetSource{Dataset: id, Key: moves, Change: 1})
	h.add(second, Applied, forget(moves, 1))
	h.add(second, NoDataset, forget(moves, 1))
	h.add(second, KeyConflict, data(heldUpBatch))
	h.add(second, KeyConflict, data(batch(moves, Offsets{To: 1, Starts: true, LastDrop: 3})))
	h.add(second, Applied, data(batch(moves, Offsets{To: 1, Starts: true})))
	h.add(second, Late, heldUpForget)

	restored := &ReconcileSources{Round: 1, Dataset: id, Put: take.Sources, Remove: []Key{{9}}}
	h.add(home, Stale, restored)
	h.add(home, Applied, &Suspend{Round: 1})
	h.add(home, Suspended, &Advance{id, batch(stays, Offsets{From: 1, To: 2})})
	h.add(home, Applied, restored)
	h.add(home, Applied, &Resume{Round: 1})

	h.add(home, Stale, &ExpireSources{Dataset: id})
	h.now = h.now.Add(SourceIdleLimit)
	h.add(home, Applied, &ExpireSources{Dataset: id})
	h.add(second, Stale, &ExpireSources{Dataset: id})
	h.add(home, KeyConflict, &Advance{id, batch(stays, Offsets{From: 1, To: 2})})
	fixture.Lines(t, "sources.history", h.lines)
}

func TestStoredHistoryOfASourceThatOutlivesALeapOfTheClocks(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Advance{id, Batch{Source: &Offsets{To: 1, Starts: true, Expires: true}}})
	witnessed := h.now
	h.now = h.now.Add(2 * SourceIdleLimit)
	h.add(home, Stale, &ExpireSources{Dataset: id, Witnessed: witnessed})
	h.add(home, Applied, &ExpireSources{Dataset: id, Witnessed: h.now})
	fixture.Lines(t, "sources-witnessed.history", h.lines)
}

func TestStoredHistoryOfAnOutlineThatExpiresAlone(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Advance{id, Batch{Key: Key{1}, Source: &Offsets{To: 1, Starts: true, Expires: true}}})
	h.add(home, Applied, &Advance{id, Batch{Key: Key{2}, Source: &Offsets{To: 1, Starts: true, Expires: true, Metadata: OutlinePrefix}}})
	h.now = h.now.Add(2 * SourceIdleLimit)
	h.add(home, Applied, &ExpireSources{Dataset: id, OnlyOutlines: true})
	h.add(home, Applied, &Advance{id, Batch{Key: Key{1}, Source: &Offsets{From: 1, To: 2}}})
	h.add(home, KeyConflict, &Advance{id, Batch{Key: Key{2}, Source: &Offsets{From: 1, To: 2}}})
	fixture.Lines(t, "sources-outlines.history", h.lines)
}

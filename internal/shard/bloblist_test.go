package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history has blobs that were put by lists from before and after a forced removal.
func TestStoredHistoryOfLists(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, named := h.layout.Home(id), byte(0)
	upload := func() Upload {
		named++
		return h.upload(named, 0, 0)
	}
	data := func(key Key, version logtypes.Position) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: key, Keyed: true}}, Block: upload(), KeyWindow: window, ListVersion: version}
	}
	early := data(keyIn(0), 4)
	h.add(home, Applied, early)
	h.add(home, Applied, &RequireList{Version: 9})
	h.add(home, Applied, &RequireList{Version: 5})
	h.add(home, Applied, early) // a repeat that was told OldList would have a live block deleted
	h.add(home, OldList, data(keyIn(1), 0))
	h.add(home, OldList, data(keyIn(1), 8))
	h.add(home, Applied, data(keyIn(1), 9))
	h.add(home, OldList, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1}, Outputs: []Upload{upload()}, ListVersion: 8})
	h.add(home, Applied, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1}, Outputs: []Upload{upload()}, ListVersion: 10})
	mark := h.add(home, Applied, &Mark{})
	at := h.last
	h.add(home, OldList, &Checkpoint{At: at, Blob: upload().Blob, Digest: mark.Digest, ListVersion: 8})
	h.add(home, Applied, &Checkpoint{At: at, Blob: upload().Blob, Digest: mark.Digest, ListVersion: 9})
	h.add(home, Applied, &Mark{})
	h.pinState("lists", home)
	fixture.Lines(t, "lists.history", h.lines)

	restored := NewMachine(h.layout, home)
	if err := restored.Restore(h.machines[home].Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	h.machines[home] = restored
	h.add(home, OldList, data(keyIn(2), 8))

	// A cluster that is restored from a backup begins with version zero.
	h.last = logtypes.StartOfHistory(1)
	restored.StartHistory(h.last, Restoration{Epoch: 1, KeyWindow: window})
	restored.guard = ReplayGuard{} // only the list is to judge the next batch
	h.add(home, Applied, data(keyIn(2), 0))
}

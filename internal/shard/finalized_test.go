package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfAFinalizedUpgrade(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: Key{15: 1}}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	before := AskStanding{Dataset: id, Position: h.last}
	h.add(home, Applied, &NoteFinalized{})
	after := AskStanding{Dataset: id, Position: h.last}
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: Key{15: 2}}}, Block: h.upload(2, 0, 0), KeyWindow: window, Finalized: true})
	h.machines[home].Answer(&before)
	h.machines[home].Answer(&after)
	if before.Finalized || !after.Finalized {
		t.Errorf("before the upgrade a position stands as %+v, and after it as %+v", before, after)
	}
	h.pinState("finalized", home)
	fixture.Lines(t, "finalized.history", h.lines)
}

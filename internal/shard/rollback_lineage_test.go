package shard

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history has a loss under cluster version 4, a repeat by position, and a hold that expires.
func TestStoredHistoryOfALineage(t *testing.T) {
	const epoch = 0xfeed
	h := newStoredHistory(t)
	id, other := DatasetID{Tenant: 7, Name: "requests"}, DatasetID{Tenant: 7, Name: "other"}
	home := h.layout.Home(id)
	data := func(n byte) {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: Key{15: n}}}, Block: h.upload(n, 0, 0), KeyWindow: window, Clearance: Clearance{Epoch: epoch, Named: true}})
	}
	data(1)
	m, lost := h.machines[home], h.last+1
	m.NoteLoss(h.last, logtypes.StartOfHistory(3))
	h.last = logtypes.StartOfHistory(3)
	h.add(home, Applied, &Suspend{Round: 1})
	h.add(home, Applied, &Reconcile{Round: 1, Dataset: id, Metadata: m.catalog.Dataset(id).Metadata, LostDeletes: []Key{{1}}, KeyWindow: window})
	h.add(home, Applied, &BeginEpoch{Round: 1, Epoch: epoch, KeyWindow: window, Now: h.now, HasLostKeys: true})
	h.add(home, Applied, &HoldOrphans{Round: 1, Now: h.now, Expires: true})
	placed := h.last
	h.add(home, Applied, &Resume{Round: 1, MarksBlocks: true})
	data(2)
	h.add(home, Stale, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1, 2}, Outputs: []Upload{h.upload(3, 0, 0)}})

	q := AskStanding{Dataset: id, Position: lost}
	m.Answer(&q)
	repeat := Delete{Dataset: id, Where: "a = 1", Key: Key{2}, KeyWindow: window, Meaning: Meaning{Dialect: 1}, Epoch: epoch, Before: epoch + 1, Repeat: true, BeforeHistory: q.BeforeHistory}
	h.add(home, Late, new(repeat))
	repeat.Before = epoch
	h.add(home, Applied, &repeat)
	if d := m.catalog.Dataset(id); q.Standing != Lost || d.Deletes[0].Spares(d.Blocks[0]) || !d.Deletes[0].Spares(d.Blocks[1]) {
		t.Errorf("the position is %v, and the repeat is %+v", q.Standing, d.Deletes[0])
	}
	h.pinState("lineage", home)

	h.add(home, Applied, &Collected{Except: []DatasetID{other}})
	h.add(home, Applied, &LiftHold{Placed: placed})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "lineage.history", h.lines)
}

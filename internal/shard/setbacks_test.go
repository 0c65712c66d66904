package shard

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history has a recovery with its refusals of a delete and of a batch, and a search of the spared blocks.
func TestStoredHistoryOfASetback(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	data := func(want Outcome, n byte, made logtypes.Time) Verdict {
		batch := Batch{Key: Key{15: n}, Keyed: true, KeyTime: made}
		return h.add(home, want, &Data{Dataset: id, Batches: []Batch{batch}, Block: h.upload(n, 0, 0), KeyWindow: window})
	}
	remove := func(want Outcome, where string, since logtypes.Time) logtypes.Position {
		h.add(home, want, &Delete{Dataset: id, Where: where, Key: KeyOf(where), KeyWindow: window, Meaning: Meaning{Dialect: 1}, UnlessResumed: since})
		return h.last
	}
	ask := func() (q AskSpared) {
		q.answer(h.machines[home])
		return q
	}
	collect := func() {
		through := h.last
		for range 2 {
			digest := h.add(home, Applied, &Mark{}).Digest
			h.add(home, Applied, &Checkpoint{At: h.last, Blob: h.upload(0, 0, 0).Blob, Digest: digest})
		}
		h.add(home, Applied, &Release{Grace: window})
		h.add(home, Applied, &Collected{Through: through})
	}
	data(Applied, 1, 0)
	before := h.now
	h.machines[home].NoteLoss(h.last, logtypes.StartOfHistory(1))
	h.last = logtypes.StartOfHistory(1)
	h.add(home, Applied, &Suspend{Round: 1})
	metadata := h.machines[home].catalog.Dataset(id).Metadata
	metadata.Settings.Doubts.Batches = before
	h.add(home, Applied, &Reconcile{Round: 1, Dataset: id, Metadata: metadata})
	recovered := h.now
	h.add(home, Applied, &Spare{Now: recovered, IsSetback: true})
	h.add(home, Applied, &Resume{Round: 1})

	if v := data(KeyConflict, 2, before); v.Conflicts[0].Clash != Outdated {
		t.Errorf("a batch from before the surviving delete got %+v", v)
	}
	first := remove(Applied, "a = 1", recovered)
	data(Applied, 3, before+1)
	remove(Stale, "a = 2", recovered)
	second := remove(Applied, "a = 3", recovered+1)
	third := remove(Applied, "a = 4", 0)

	blobs := []BlobID{{Era: 1}, {Era: 2}, {Era: 3}}
	for i, at := range []logtypes.Position{first, second} {
		h.add(home, Applied, &Restamp{Dataset: id, Stamp: at, Blocks: []BlockID{1, 2}})
		record := NewCleared(ask().Unsearched, blobs[i:i+2])
		h.add(home, Applied, record)
		h.add(home, Stale, record)
	}
	collect()
	if q := ask(); q.Begun || len(q.Unsearched) > 0 || !q.Searched || !slices.Equal(q.Cleared, blobs[1:2]) {
		t.Errorf("after two searches: %+v", q)
	}
	h.pinState("setback", home)
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: third, Blocks: []BlockID{1, 2}})
	collect()
	if q := ask(); !q.Begun {
		t.Errorf("after a delete went unsearched: %+v", q)
	}
	fixture.Lines(t, "setback.history", h.lines)
}

// CK2. One bar is lifted, and the next ends with its drop.
func TestStoredHistoryOfABarOnBatches(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	var uploads byte
	data := func(want Outcome, key byte) {
		uploads++
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{Key: Key{15: key}, Keyed: true}}, Block: h.upload(uploads, 0, 0), KeyWindow: window})
	}
	configure := func(s Settings) {
		s.Requested = 1
		h.add(home, Applied, &Configure{Dataset: id, Settings: s, Width: 1})
		h.add(home, Applied, &Settle{Dataset: id, Version: s.Version})
	}
	data(Applied, 1)
	configure(Settings{Version: 1, BarsBatches: true})
	data(KeyConflict, 1)
	data(Busy, 2)
	configure(Settings{Version: 2})
	data(Applied, 2)
	configure(Settings{Version: 3, BarsBatches: true})
	configure(Settings{Version: 4, BarsBatches: true, LastDrop: 4, Dropping: true})
	data(Busy, 3)
	h.pinState("barred", home)
	all := DeleteOfDrop(id, 4)
	all.KeyWindow = window
	h.add(home, Applied, all)
	data(Applied, 3)
	h.add(home, Applied, &Drop{Dataset: id, Version: 4})
	data(Applied, 4)
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "barred.history", h.lines)
}

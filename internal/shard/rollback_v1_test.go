package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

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
	metadata.Settings.doubts.batches = before
	h.add(home, Applied, &Reconcile{Round: 1, Dataset: id, Metadata: metadata})
	recovered := h.now
	h.add(home, Applied, &Spare{Now: recovered, IsRollback: true})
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
		record := &Cleared{Through: map[DatasetID]logtypes.Position{id: at}, Blobs: blobs[i : i+2]}
		h.add(home, Applied, record)
		h.add(home, Stale, record)
	}
	collect()
	if q := h.machines[home].v1Hold; q.erased || !slices.Equal(q.cleared.Blobs, blobs[1:2]) {
		t.Errorf("after two searches: %+v", q)
	}
	h.pinState("setback", home)
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: third, Blocks: []BlockID{1, 2}})
	collect()
	if q := h.machines[home].v1Hold; !q.erased {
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
		h.add(home, Applied, &Converge{Dataset: id, Version: s.Version})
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

// This history has three recoveries: the second while the first may still spare blobs, and the third long after.
func TestStoredHistoryOfSparing(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, round := h.layout.Home(id), uint64(0)
	lose := func() v1Hold {
		round++
		h.machines[home].NoteLoss(h.last, logtypes.StartOfHistory(round))
		h.last = logtypes.StartOfHistory(round)
		h.add(home, Applied, &Suspend{Round: round})
		h.add(home, Applied, &Spare{Now: h.now})
		h.add(home, Applied, &Resume{Round: round})
		return h.machines[home].v1Hold
	}
	data := func(n byte) {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, 0, 0), KeyWindow: window})
	}
	data(1)
	h.add(home, Applied, &Release{})
	open := EraOf(h.now)
	h.add(home, Applied, &Delete{Dataset: id, Where: "a = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	first := lose()
	if free := h.machines[home].withoutHeld([]BlobID{{Era: open - 1}, {Era: open}, {Era: EraOf(h.now)}}); len(free) != 1 || free[0].Era != open-1 {
		t.Errorf("while a delete is only pending: %+v", first)
	}
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: h.last, Blocks: []BlockID{1}})
	h.add(home, Applied, &Release{})
	h.now = h.now.Add(time.Hour)
	if second := lose(); second.Since != first.Since || second.From != first.From || second.To <= first.To {
		t.Errorf("after that delete was retired, and another loss: %+v", second)
	}
	h.add(home, Applied, &Purge{Dataset: id})
	h.pinState("sparing", home)
	h.now = h.now.Add(longestV1Hold)
	if third := lose(); third.erased || third.From <= first.From {
		t.Errorf("long afterwards: %+v", third)
	}
	fixture.Lines(t, "sparing.history", h.lines)
}

// NZ2. This history has a drop and a purge that end the sparing for their own datasets only.
func TestStoredHistoryOfSparingByDataset(t *testing.T) {
	h := newStoredHistory(t)
	ids := []DatasetID{{Tenant: 7, Name: "requests"}}
	home := h.layout.Home(ids[0])
	for id := ids[0]; len(ids) < 3; {
		id.Tenant++
		if h.layout.Home(id) == home {
			ids = append(ids, id)
		}
	}
	kept, dropped, purged := ids[0], ids[1], ids[2]
	for _, id := range ids {
		h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 2}, Width: 2})
	}
	h.add(home, Applied, &Spare{Now: h.now, IsRollback: true, ByDataset: true})
	drop := DeleteOfDrop(dropped, 1)
	drop.KeyWindow = window
	h.add(home, Applied, drop)
	h.add(home, Applied, &Purge{Dataset: purged})
	h.pinState("sparing-by-dataset", home)
	if q := h.machines[home].v1Hold; q.erased {
		t.Errorf("after the drop and the purge: %+v", q)
	}
	h.now = h.now.Add(longestV1Hold)
	h.add(home, Applied, &Purge{Dataset: kept})
	if q := h.machines[home].v1Hold; !q.erased {
		t.Errorf("long afterwards: %+v", q)
	}
	fixture.Lines(t, "sparing-by-dataset.history", h.lines)
}

// With another hash, a dataset's blocks would pass for no one's.
func TestStoredOwnerInABlocksName(t *testing.T) {
	owner := OwnerOf(DatasetID{Tenant: 7, Name: "requests"})
	b := BlobID{Era: 1, Unique: [12]byte(bytes.Repeat([]byte{0xff}, 12))}.OwnedBy(owner)
	if b.Owner() != owner {
		t.Errorf("%s has the owner %x, want %x", b.Name(0), b.Owner(), owner)
	}
	fixture.Lines(t, "owner.name", []string{b.Name(0)})
}

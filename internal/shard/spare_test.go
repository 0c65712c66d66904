package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history has three recoveries: the second while the first may still spare blobs, and the third long after.
func TestStoredHistoryOfSparing(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, round := h.layout.Home(id), uint64(0)
	ask := func() (q AskSpared) {
		q.answer(h.machines[home])
		return q
	}
	lose := func() AskSpared {
		round++
		h.machines[home].NoteLoss(h.last, logtypes.StartOfHistory(round))
		h.last = logtypes.StartOfHistory(round)
		h.add(home, Applied, &Suspend{Round: round})
		h.add(home, Applied, &Spare{Now: h.now})
		h.add(home, Applied, &Resume{Round: round})
		return ask()
	}
	data := func(n byte) {
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{Key: keyIn(0)}}, Block: h.upload(n, 0, 0), KeyWindow: window})
	}
	data(1)
	h.add(home, Applied, &Release{})
	open := EraOf(h.now)
	h.add(home, Applied, &Delete{Dataset: id, Where: "a = 1", Key: KeyOf("k"), KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	first := lose()
	if first.Begun || first.Has(BlobID{Era: open - 1}) || !first.Has(BlobID{Era: open}) || !first.Has(BlobID{Era: EraOf(h.now)}) {
		t.Errorf("while a delete is only pending: %+v", first)
	}
	h.add(home, Applied, &Restamp{Dataset: id, Stamp: h.last, Blocks: []BlockID{1}})
	h.add(home, Applied, &Release{})
	h.now = h.now.Add(time.Hour)
	if second := lose(); !second.Begun || second.Since != first.Since || second.From != first.From || second.To <= first.To {
		t.Errorf("after that delete was retired, and another loss: %+v", second)
	}
	h.add(home, Applied, &Purge{Dataset: id})
	h.pinState("sparing", home)
	h.now = h.now.Add(LongestSparing)
	if third := lose(); third.Begun || third.From <= first.From {
		t.Errorf("long afterwards: %+v", third)
	}
	fixture.Lines(t, "sparing.history", h.lines)
}

// NZ2.
func TestOnlyAnIntactHomeVouchesThatItsDatasetHasNoGivenUpBlocks(t *testing.T) {
	id := DatasetID{Tenant: 7, Name: "requests"}
	for _, what := range []string{"intact", "lost records", "was wider", "is not the home", "has a wider neighbour"} {
		h := newStoredHistory(t)
		at, erased := h.layout.Home(id), id
		h.add(at, Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1}, Width: 1})
		origin := logtypes.Position(0)
		switch what {
		case "lost records":
			h.machines[at].NoteLoss(h.last, logtypes.StartOfHistory(1))
			h.last = logtypes.StartOfHistory(1)
			h.add(at, Applied, &Suspend{Round: 1})
			h.add(at, Applied, &Resume{Round: 1})
		case "was wider":
			for i, width := range []Width{2, 1} {
				h.add(at, Applied, &Configure{Dataset: id, Settings: Settings{Version: uint64(i + 2), Requested: 1}, Width: width})
				h.add(at, Applied, &Settle{Dataset: id, Version: uint64(i + 2)})
			}
			h.add(at, Applied, &Narrow{Dataset: id, Change: 2, Span: 1})
			h.add(at, Applied, &Drop{Dataset: id, Version: 3})
			h.add(at, Applied, &Configure{Dataset: id, Settings: Settings{Version: 4, Requested: 1}, Width: 1})
		case "is not the home":
			at, origin = h.layout.Partition(id, 1), 1
		case "has a wider neighbour":
			for erased.Tenant++; h.layout.Home(erased) != at; {
				erased.Tenant++
			}
			h.add(at, Applied, &Configure{Dataset: erased, Settings: Settings{Version: 1, Requested: 2}, Width: 2})
		}
		h.add(at, Applied, &Spare{Now: h.now})
		h.add(at, Applied, &Delete{Dataset: erased, Where: "a = 1", Origin: origin, KeyWindow: window, Meaning: Meaning{Dialect: 1}})
		var q AskSpared
		q.answer(h.machines[at])
		if q.Begun != (what != "intact") {
			t.Errorf("%s: the shard says %+v", what, q.Erasures)
		}
	}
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
	h.add(home, Applied, &Spare{Now: h.now, IsSetback: true, ByDataset: true})
	drop := DeleteOfDrop(dropped, 1)
	drop.KeyWindow = window
	h.add(home, Applied, drop)
	h.add(home, Applied, &Purge{Dataset: purged})
	h.pinState("sparing-by-dataset", home)
	ask := func() (q AskSpared) {
		m := NewMachine(h.layout, home)
		if err := m.Restore(h.machines[home].Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		q.answer(m)
		return q
	}
	if q := ask(); !q.Begun || q.Common().Begun || q.Datasets[kept].Begun || !q.Datasets[dropped].Begun || !q.Datasets[purged].Begun {
		t.Errorf("after the drop and the purge: %+v", q)
	}
	h.now = h.now.Add(LongestSparing)
	h.add(home, Applied, &Purge{Dataset: kept})
	if q := ask(); !q.Common().Begun || len(h.machines[home].sparing.ended) > 0 {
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

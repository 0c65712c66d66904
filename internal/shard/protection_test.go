package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfProtection(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "metrics"}
	home := h.layout.Home(id)
	save := func(n byte, want Outcome, s *Screened) {
		t.Helper()
		u := h.upload(n, 0, time.Second)
		u.Series = 1
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{}}, Block: u, KeyWindow: time.Hour, Screened: s})
	}
	wantBars := func(want ...Bar) {
		t.Helper()
		got := h.machines[home].catalog.lookup(id).RecentRemovals()
		for i, r := range got {
			if len(got) == len(want) && (r.Bars != want[i] || (r.Where != "") != (r.Bars == BarsMatching)) {
				want = nil
			}
		}
		if len(got) != len(want) {
			t.Fatalf("the removals are %+v", got)
		}
	}

	// An earlier build's delete leaves nothing, and asks for no screen.
	save(1, Applied, nil)
	h.add(home, Applied, &Delete{Dataset: id, Where: "x", Key: Key{1}, KeyWindow: time.Hour, Meaning: Meaning{Dialect: 1}})
	save(2, Applied, nil)
	wantBars()

	h.add(home, Applied, &NoteSamples{Dataset: id, Keys: []uint64{5, 5, 6}, KeyWindow: time.Hour})
	screen := &Screened{Through: h.last}
	save(3, Stale, nil)
	save(4, Applied, screen)
	h.add(home, Applied, &Delete{Dataset: id, Where: "y", Key: Key{2}, KeyWindow: time.Hour, Meaning: Meaning{Dialect: 1}, Protects: true})
	h.add(home, Applied, &NarrowRemoval{id, h.last, TimeRanges{{0, int64(start)}}})
	save(5, Stale, screen)
	screen = &Screened{Through: h.last}
	save(6, Applied, screen)
	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1, EraseWithin: MinEraseWithin}, Width: 1})
	save(7, Stale, screen)
	wantBars(BarsMatching)
	h.pinState("protection", home)

	// The condition goes in time for its erasure, and the removal only with its key window.
	h.add(home, Stale, &EndTombstones{id, start})
	h.now = h.now.Add(MinEraseWithin / 4)
	h.add(home, Applied, &EndTombstones{id, start})
	wantBars(BarsUnknown)
	h.add(home, Applied, &EndTombstones{id, h.now})
	wantBars()
	fixture.Lines(t, "protection.history", h.lines)
}

// ONC6.
func TestARestoreFlagsTheBlocksOfAnEarlierRelease(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(1, 0, time.Second), KeyWindow: window})
	m := h.machines[home]
	m.StartHistory(h.last+100, Restoration{Epoch: 1, KeyWindow: window, FlagsBlocks: true})
	if !m.catalog.lookup(id).Blocks[0].HasIDs {
		t.Error("the block is not taken to have marks")
	}
}

func TestStoredHistoryOfRepeatedEvents(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(1, 0, time.Second), KeyWindow: window})

	// WRI2. An earlier release's block may have batches' marks, and must leave a tombstone after the upgrade.
	h.add(home, Applied, &NoteFinalized{Version: version.V5})
	if !h.machines[home].catalog.lookup(id).Blocks[0].HasIDs {
		t.Error("the block is not taken to have marks")
	}

	h.add(home, Applied, &NoteRepeated{Dataset: id, Seen: h.last, Marks: []block.Mark{{2}, {1}}, Times: TimeRange{3, 4}})
	noted := h.last
	h.pinState("repeated", home)
	h.add(home, Stale, &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{1}, Outputs: []Upload{h.upload(2, 0, time.Second)}, Renews: 1})
	h.add(home, Stale, &ForgetRepeated{id, noted - 1})
	h.add(home, Applied, &ForgetRepeated{id, noted})
	h.add(home, Late, &Delete{Dataset: id, Where: "x", Key: Key{1}, KeyWindow: window, Before: 1, Repeat: true, BeforeHistory: 1, Unmatched: TimeRanges{{5, 6}}, Protects: true})
	fixture.Lines(t, "repeated.history", h.lines)
}

func TestACheckpointHasBothSectionsOfAProtection(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(1, 0, time.Second), KeyWindow: window})
	h.add(home, Applied, &Delete{Dataset: id, Where: "x", Key: Key{1}, KeyWindow: window, Protects: true})
	h.add(home, Applied, &NoteRepeated{Dataset: id, Seen: h.last, Marks: []block.Mark{{1}}})
	image, digest := h.machines[home].catalog.Encode()
	loaded, err := LoadCatalog(h.layout, home, image, digest)
	if err != nil {
		t.Fatal(err)
	}
	if _, again := loaded.Encode(); again != digest {
		t.Errorf("it reads back as %+v", loaded.lookup(id).protection)
	}
}

// ONC2 and ONC3.
func TestStoredHistoryOfUnlistedKeys(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "metrics"}
	home := h.layout.Home(id)
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(1, 0, time.Second), KeyWindow: window})
	h.add(home, Applied, &NoteSamples{Dataset: id, Keys: []uint64{5}, KeyWindow: window, Unlisted: UnlistedKeys{true, 8}})
	h.add(home, Applied, &Delete{Dataset: id, Where: "x", Key: Key{1}, KeyWindow: window, Meaning: Meaning{Dialect: 1}, Protects: true})
	h.add(home, Applied, &NoteSamples{Dataset: id, KeyWindow: window, Unlisted: UnlistedKeys{Until: 9}})
	h.pinState("unlisted-keys", home)
	fixture.Lines(t, "unlisted-keys.history", h.lines)
	image, digest := h.machines[home].catalog.Encode()
	loaded, err := LoadCatalog(h.layout, home, image, digest)
	if err != nil {
		t.Fatal(err)
	}
	if p := loaded.lookup(id).protection; p.Unlisted != (UnlistedKeys{true, 9}) || p.Keys != nil || p.Recent[0].KeysUntil != 8 {
		t.Errorf("it reads back as %+v", p)
	}
}

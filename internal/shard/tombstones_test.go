package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfTombstones(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	add := func(n byte, at time.Duration, hasIDs bool) Upload {
		u := h.upload(n, at, at+time.Second)
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: u, KeyWindow: window, HasIDs: hasIDs})
		return u
	}
	remove := func(key byte, covers Interval) {
		h.add(home, Applied, &Delete{Dataset: id, Where: "x", Covers: covers, Key: Key{key}, KeyWindow: window, Meaning: Meaning{Dialect: 1}})
	}
	wantTombstones := func(want ...BlobID) {
		t.Helper()
		m := h.machines[home]
		var got []BlobID
		for _, tombstone := range m.catalog.lookup(id).Tombstones() {
			got = append(got, tombstone.Blob)
			inBackups := slices.Contains(m.LiveBlocks(), tombstone.Upload)
			if inBackups == tombstone.Blob.IsUnstored() || len(m.catalog.Unnamed(got)) > 0 {
				t.Errorf("%v is in backups: %t. These are orphans: %v", tombstone.Blob, inBackups, m.catalog.Unnamed(got))
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the tombstones are %v, want %v", got, want)
		}
	}

	// Only blocks with ids become tombstones.
	first, second, third := add(1, 0, true), add(2, time.Minute, true), add(3, time.Minute, true)
	add(4, 0, false)
	add(5, time.Hour, true)
	add(6, time.Hour, false)
	remove(1, Interval{start, start.Add(2 * time.Minute)})
	wantTombstones(first.Blob, second.Blob, third.Blob)

	marks := h.upload(7, 0, 0)
	h.add(home, Applied, &StripTombstones{Dataset: id, Inputs: []BlobID{first.Blob}, Outputs: []Upload{marks}})
	h.add(home, InputGone, &StripTombstones{Dataset: id, Inputs: []BlobID{first.Blob, second.Blob}, Lost: true})
	h.add(home, InputGone, &StripTombstones{Dataset: id, Inputs: []BlobID{marks.Blob}})
	h.add(home, Applied, &StripTombstones{Dataset: id, Inputs: []BlobID{second.Blob}, Lost: true})

	// A merge leaves the marks of what it drops, and its output may have ids if any input may.
	remove(2, Interval{})
	dropped := h.upload(8, 0, 0)
	merge := &Compaction{Dataset: id, Stamp: h.last, Inputs: []BlockID{5, 6}, Outputs: []Upload{h.upload(9, time.Hour, time.Hour)}, Tombstones: []Upload{dropped}}
	h.add(home, Applied, merge)
	wantTombstones(third.Blob, marks.Blob, second.Blob.Unstored(), dropped.Blob)
	if d := h.machines[home].catalog.lookup(id); !d.Blocks[0].HasIDs {
		t.Error("the output has no ids")
	}
	h.pinState("tombstones", home)

	h.now = h.now.Add(window)
	h.add(home, Applied, &Release{Grace: time.Minute})
	fixture.Lines(t, "tombstones.history", h.lines)

	h.add(home, Stale, &EndTombstones{id, start})
	h.add(home, Applied, &EndTombstones{id, h.now})
	wantTombstones()
	fixture.Lines(t, "ended-tombstones.history", h.lines)
}

func TestStoredHistoryOfJoinedTombstones(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	var stripped []BlobID
	for n := range byte(2) {
		at := time.Duration(n) * time.Minute
		whole, marks := h.upload(1+n, at, at+time.Second), h.upload(3+n, 0, 0)
		h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: whole, KeyWindow: window, HasIDs: true})
		h.add(home, Applied, &Delete{Dataset: id, Where: "true", Covers: Always, Key: Key{1 + n}, KeyWindow: window, Meaning: Meaning{Dialect: 1}})
		h.add(home, InputGone, &StripTombstones{Dataset: id, Inputs: []BlobID{whole.Blob}, Outputs: []Upload{h.upload(5+n, 0, 0)}, Joins: true})
		h.add(home, Applied, &StripTombstones{Dataset: id, Inputs: []BlobID{whole.Blob}, Outputs: []Upload{marks}})
		stripped = append(stripped, marks.Blob)
	}
	before, joined := h.machines[home].catalog.lookup(id).Tombstones(), h.upload(7, 0, 0)
	want := Tombstone{Upload: joined, Times: TimeRange{before[0].Times.First, before[1].Times.Last}, Deleted: before[1].Deleted}
	h.add(home, Applied, &StripTombstones{Dataset: id, Inputs: stripped, Outputs: []Upload{joined}, Joins: true})
	if got := h.machines[home].catalog.lookup(id).Tombstones(); len(got) != 1 || *got[0] != want {
		t.Errorf("the tombstones are %+v, want %+v", got, want)
	}
	fixture.Lines(t, "joined-tombstones.history", h.lines)
}

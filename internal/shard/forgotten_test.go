package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestTimeRangesKeepEveryTimeAndJoinTheNearest(t *testing.T) {
	var s TimeRanges
	for _, at := range []int64{AllTimes.First, 10, 12, 1000, AllTimes.Last} {
		s.Add(TimeRange{at, at}, 4)
	}
	if !slices.Equal(s[1:3], TimeRanges{{10, 12}, {1000, 1000}}) || s.Has(13) {
		t.Errorf("the ranges are %v", s)
	}
	var added []TimeRange
	for s = nil; len(added) < 500; {
		first := rand.Int64N(1e6)
		added = append(added, TimeRange{first, first + rand.Int64N(1e3)})
		s.Add(added[len(added)-1], 8)
		if len(s) > 8 || slices.ContainsFunc(added, func(r TimeRange) bool { return !s.Has(r.First) || !s.Has(r.Last) }) {
			t.Fatalf("%v gave %v", added, s)
		}
	}
}

func TestStoredHistoryOfMarks(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	claim := func(block Upload, epoch Epoch, event byte) *Claim {
		claimant := Claimant{Key: Key{block.Blob.Unique[0]}, Shard: home, Blob: block.Blob, At: ThisPosition, Marked: true}
		times := TimeRanges{{int64(event), int64(event)}}
		return &Claim{Dataset: id, Batches: []BatchClaim{{Claimant: claimant, Events: []EventID{{event}}, Times: times}}, KeyWindow: window, Epoch: epoch}
	}
	data := func(block Upload, check MarkCheck, mark BatchMark) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: Key{block.Blob.Unique[0]}, Keyed: true, Mark: mark}}, Block: block, KeyWindow: window, Marks: &check}
	}
	uploads := byte(0)
	upload := func() Upload { uploads++; return h.upload(uploads, -time.Minute, 0) }
	position := func() MarkCheck { return MarkCheck{Claimed: h.machines[home].catalog.Position} }
	wantForgotten := func(want bool, r *Claim) {
		t.Helper()
		mem := h.machines[home].memory(id)
		if got := mem.forgotten.mayHaveHadClaim(&r.Batches[0], 0); got != want {
			t.Errorf("a claim of %v needs a lookup: %t", r.Batches[0].Times, got)
		}
	}

	// A claim loses its room, and a lookup fences its block out.
	paused := upload()
	h.add(home, Applied, claim(paused, 0, 1))
	pausedAt := position()
	h.now = h.now.Add(youngClaim)
	h.add(home, Applied, claim(upload(), 0, 2))
	again := upload()
	wantForgotten(true, claim(again, 0, 1))
	wantForgotten(false, claim(again, 0, 3))
	h.add(home, Applied, claim(again, 0, 1))
	againAt := position()
	h.add(home, Applied, &FenceClaims{Dataset: id, Through: pausedAt.Claimed})
	h.add(home, Stale, data(paused, pausedAt, BatchMark{}))
	h.add(home, Applied, data(again, againAt, BatchMark{Timed: true, Time: 50}))

	// A receipt's window ends.
	h.now = h.now.Add(2 * window)
	h.add(home, KeyConflict, data(upload(), MarkCheck{}, BatchMark{Timed: true, Time: 50}))
	h.add(home, Applied, data(upload(), MarkCheck{}, BatchMark{Timed: true, Time: 50, LookedUp: true}))
	h.add(home, Applied, data(upload(), MarkCheck{}, BatchMark{Timed: true, Time: 51}))

	// A rollback ends claims and lookups, and nothing is new until the survivors are known.
	paused = upload()
	h.add(home, Applied, claim(paused, 0, 4))
	pausedAt = position()
	h.add(home, Applied, &BeginEpoch{Round: 1, Epoch: 9, KeyWindow: window})
	h.add(home, Stale, data(paused, pausedAt, BatchMark{}))
	h.add(home, Stale, claim(upload(), 9, 5))
	h.add(home, KeyConflict, data(upload(), MarkCheck{Epoch: 9}, BatchMark{Timed: true, Time: 99, LookedUp: true}))
	h.add(home, Stale, &NoteSurvivors{Dataset: id, Epoch: 8})
	h.add(home, Applied, &NoteSurvivors{Dataset: id, Epoch: 9, Times: TimeRanges{{5, 60}}})
	wantForgotten(true, claim(upload(), 9, 5))
	h.add(home, Stale, claim(upload(), 0, 5))
	h.add(home, Applied, claim(upload(), 9, 5))
	h.add(home, KeyConflict, data(upload(), MarkCheck{}, BatchMark{Timed: true, Time: 55, LookedUp: true}))
	fixture.Lines(t, "marks.history", h.lines)
	h.pinState("marks", home)
}

func TestYoungClaimsPassTheRoomOnlyUntilTheDatasetIsQuiet(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	m := NewMachine(h.layout, home)
	for i := range byte(10) {
		claimant := Claimant{Blob: h.upload(i, -time.Minute, 0).Blob, At: ThisPosition, Marked: true}
		m.claim(&Claim{Dataset: id, Batches: []BatchClaim{{Claimant: claimant, Events: []EventID{{i}}}}, KeyWindow: window, Room: 10})
	}
	held := &m.memory(id).claims
	if len(held.whole.claims) != 10 {
		t.Errorf("%d of 10 young claims are held", len(held.whole.claims))
	}
	m.catalog.Time = m.catalog.Time.Add(youngClaim)
	m.sweepKeys(window)
	if held.weight() > 10 {
		t.Errorf("the claims still weigh %d", held.weight())
	}
}

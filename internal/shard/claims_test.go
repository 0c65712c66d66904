package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

func TestStoredHistoryOfClaims(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	claim := func(block Upload, event byte, abandoned ...BlobID) *Claim {
		claimant := Claimant{Key: Key{block.Blob.Unique[0]}, Content: 5, Shard: home, Blob: block.Blob}
		return &Claim{Dataset: id, Batches: []BatchClaim{{Claimant: claimant, Events: []EventID{{event}}, Abandoned: abandoned}}, KeyWindow: window, Room: 100}
	}
	data := func(block Upload) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: Key{block.Blob.Unique[0]}, Keyed: true, Content: 5}}, Block: block, KeyWindow: window}
	}
	first, second := h.upload(1, -time.Minute, 0), h.upload(2, -time.Minute, 0)
	h.add(home, Applied, claim(first, 1))
	h.add(home, Applied, claim(first, 1))
	h.add(home, KeyConflict, claim(second, 1))
	h.add(home, Stale, &Abandon{Blob: first.Blob})
	h.add(home, Applied, claim(second, 1, first.Blob))
	h.add(home, KeyConflict, claim(first, 1))
	h.add(home, Stale, data(first))
	h.add(home, Applied, data(second))
	h.add(home, Applied, &Abandon{Blob: second.Blob})
	fixture.Lines(t, "claims.history", h.lines)
	h.pinState("claims", home)

	h.now = h.now.Add(2 * window)
	h.add(home, Applied, data(h.upload(3, -time.Minute, 0)))
	if left := h.machines[home].memory(id).claims; left.weight() != 0 || left.whole.index != nil {
		t.Errorf("after the window there is still %+v", left)
	}
}

func TestAClaimTableKeepsItsIndexAndItsBound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	table := claimTable{first: 1<<32 - 5}
	for n := range uint64(2000) {
		room := 100 + rng.Uint64N(2)*rng.Uint64N(2000)
		table.forget(0, room, new(forgotten))
		if table.weight > room {
			t.Fatalf("it weighs %d, with room for %d", table.weight, room)
		}
		event := EventID{byte(rng.IntN(50))}
		table.add(claim{Claimant: Claimant{Content: n}, events: []EventID{event, {byte(rng.IntN(50)), 1}}})
		if !table.isIndexed() || table.find(event).Content != n {
			t.Fatalf("the index is wrong after %d claims", n)
		}
	}
}

// IDS1
func TestTheClaimsOfManyDatasetsStayWithinTheirShare(t *testing.T) {
	const memory, events = 16 << 20, 2000
	m := NewLedger(memory).NewMachine(Layout{Shards: 1}, 0)
	var weight uint64
	for n := range 200 {
		q := AskClaimRoom{Dataset: DatasetID{Tenant: 1, Name: fmt.Sprint(n)}}
		q.answer(m)
		m.claim(&Claim{Dataset: q.Dataset, Batches: []BatchClaim{{Events: make([]EventID, events)}}, KeyWindow: window, Room: q.Room})
		weight += m.memory(q.Dataset).claims.weight()
	}
	if bytes := weight * claimedBytes; bytes < memory/8 || bytes > memory/5 {
		t.Errorf("they take %d bytes of %d", bytes, memory)
	}
}

func TestThinnedClaimsStayWithinTheRoomAndOutlastASnapshot(t *testing.T) {
	const room, events = 1000, 100
	m, id := NewMachine(Layout{Shards: 1}, 0), DatasetID{Tenant: 1, Name: "d"}
	for n := range byte(200) {
		batch := BatchClaim{Claimant: Claimant{Content: uint64(n), KeyWasNew: true}}
		for i := range byte(events) {
			batch.Events = append(batch.Events, EventID{n, i})
		}
		m.claim(&Claim{Dataset: id, Batches: []BatchClaim{batch}, KeyWindow: window, Room: room})
		if held := &m.memory(id).claims; held.weight() > room+events+claimWeight || !held.isIndexed() {
			t.Fatalf("after %d claims they weigh %d, or their index is wrong", n, held.weight())
		}
	}
	restored := NewMachine(Layout{Shards: 1}, 0)
	if err := restored.Restore(m.Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	held := &restored.memory(id).claims
	if old := held.find(EventID{170, ThinnedSpacing}); old == nil || old.Claimant != (Claimant{Content: 170, KeyWasNew: true, Thinned: true}) || held.find(EventID{170, 1}) != nil {
		t.Errorf("an old claim is %+v", old)
	}
}

// OPR1
func TestClaimsFromBeforeARewindEndAWindowLater(t *testing.T) {
	m, id := NewMachine(Layout{Shards: 1}, 0), DatasetID{Tenant: 1, Name: "d"}
	now := logtypes.TimeOf(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
	m.catalog.Time = now.Add(8760 * time.Hour)
	for n := range byte(20) {
		m.claim(&Claim{Dataset: id, Batches: []BatchClaim{{Events: slices.Repeat([]EventID{{n}}, 10)}}, KeyWindow: window, Room: 100})
	}
	m.Rewind(now, 0, []*Machine{m})
	held := &m.memory(id).claims
	held.forget(now, math.MaxUint64, new(forgotten))
	if held.whole.weight == 0 || held.thinned.weight == 0 || !held.isIndexed() {
		t.Errorf("at the window's end there is only %+v", held)
	}
	held.forget(now+1, math.MaxUint64, new(forgotten))
	if held.weight() != 0 {
		t.Errorf("after the window there is still %+v", held)
	}
}

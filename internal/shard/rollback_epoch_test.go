package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history has an accepted loss, each verdict of its replay period, and the operator's ends of that and of the hold.
func TestStoredHistoryOfAnEpoch(t *testing.T) {
	const epoch = 0xfeed
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home, uploads := h.layout.Home(id), byte(0)
	data := func(want Outcome, key byte, c Clearance) {
		t.Helper()
		uploads++
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{Key: Key{15: key}, Keyed: true}}, Block: h.upload(uploads, 0, 0), KeyWindow: window, Clearance: c})
	}
	remove := func(want Outcome, where string, e Epoch) {
		t.Helper()
		h.add(home, want, &Delete{Dataset: id, Where: where, Key: KeyOf(where), KeyWindow: window, Meaning: Meaning{Dialect: 1}, Epoch: e})
	}
	data(Applied, 1, Clearance{})
	remove(Applied, "a = 1", 0)
	h.machines[home].NoteLoss(h.last, logtypes.StartOfHistory(1))
	h.last = logtypes.StartOfHistory(1)
	h.add(home, Applied, &Suspend{Round: 2})
	h.add(home, Applied, &Reconcile{Round: 2, Dataset: id, Metadata: h.machines[home].catalog.Dataset(id).Metadata, Extent: 2})
	h.add(home, Applied, &BeginEpoch{Round: 2, Epoch: epoch, KeyWindow: window})
	h.add(home, Stale, &BeginEpoch{Round: 1, Epoch: epoch + 1, KeyWindow: window})
	h.add(home, Applied, &HoldOrphans{Round: 2, Now: h.now})
	h.add(home, Applied, &Resume{Round: 2})
	h.add(home, Stale, &HoldOrphans{Round: 2, Now: h.now.Add(time.Hour)})

	screened := Clearance{Epoch: epoch, Through: h.last}
	data(KeyConflict, 1, Clearance{})
	data(EpochRequired, 2, Clearance{})
	data(EpochRequired, 2, Clearance{Epoch: epoch + 1, Named: true})
	data(Applied, 2, screened)
	remove(Applied, "a = 1", 0)
	remove(EpochRequired, "a = 2", epoch+1)
	remove(Applied, "a = 2", epoch)
	data(EpochRequired, 3, screened)
	data(Applied, 3, Clearance{Epoch: epoch, Named: true})
	h.add(home, EpochRequired, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1, LastDrop: 1, Dropping: true}, Width: 1, Epoch: epoch + 1})
	h.pinState("epoch", home)

	h.add(home, Stale, &EndReplays{Epoch: epoch + 1})
	h.add(home, Applied, &EndReplays{Epoch: epoch})
	h.add(home, Applied, &BeginEpoch{Round: 2, Epoch: epoch, KeyWindow: window})
	data(Applied, 4, Clearance{})
	h.add(home, Applied, &Mark{})
	h.add(home, Applied, &DiscardGivenUp{Through: h.last})
	h.add(home, Applied, &Mark{})
	fixture.Lines(t, "epoch.history", h.lines)
}

// Neither an outage nor a short key window shortens it, and an idle shard asks for heartbeats until it has ended.
func TestTheReplayPeriodIsAKeyWindowOfService(t *testing.T) {
	for keyWindow, want := range map[time.Duration]time.Duration{time.Minute: time.Hour, 3 * time.Hour: 3 * time.Hour} {
		m, tick := NewMachine(Layout{Shards: 1}, 0), idempotency.TickFor(keyWindow)
		position, now, served := RestoreCluster([]*Machine{m}, 1, keyWindow), start, -2*tick
		for ; m.awaitsService() && served < 2*want; served += tick {
			position, now = position+1, now.Add(tick)
			if served == want/2 {
				now = now.Add(24 * time.Hour)
			}
			if _, err := m.Apply(position, now, Encode(&Heartbeat{Witnessed: now, KeyWindow: keyWindow})); err != nil {
				t.Fatal(err)
			}
		}
		if m.guard.Active || served < want || served > want+2*time.Minute {
			t.Errorf("under a window of %v, after %v of service the guard is %+v", keyWindow, served, m.guard)
		}
	}
}

func TestStoredHistoryOfARemovalFromAnAbsentDataset(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	data := func(want Outcome, c Clearance) {
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(byte(h.last), 0, 0), KeyWindow: window, Clearance: c})
	}
	h.add(home, Applied, &BeginEpoch{Round: 1, Epoch: 1, KeyWindow: window})
	h.add(home, Stale, &NoteRemoval{Dataset: id, Epoch: 2})
	h.add(home, Applied, &NoteRemoval{Dataset: id, Epoch: 1})
	data(EpochRequired, Clearance{Epoch: 1, Through: h.last - 1})
	data(Applied, Clearance{Epoch: 1, Named: true})
	h.add(home, Stale, &NoteRemoval{Dataset: id, Epoch: 1})
	h.pinState("absent", home)
	fixture.Lines(t, "absent.history", h.lines)
}

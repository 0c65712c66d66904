package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// This history holds a retention after a loss, carries the hold in a change of width, and ends it.
func TestStoredHistoryOfAHeldRetention(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	settings := Settings{Version: 1, Requested: 1, Retention: time.Hour}
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 1})
	h.add(home, Applied, &Data{Dataset: id, Batches: []Batch{{}}, Block: h.upload(1, 0, 0), KeyWindow: window})
	expire := &Expire{Dataset: id, KeepFields: true, UnlessUnreconciled: true}
	repeat := &Reexpire{Dataset: id, Kept: Always, KeepFields: true, UnlessUnreconciled: true}
	both := func(want Outcome) {
		t.Helper()
		h.add(home, want, expire)
		h.add(home, want, repeat)
	}
	both(Applied)

	h.machines[home].NoteLoss(h.last, logtypes.StartOfHistory(1))
	h.last = logtypes.StartOfHistory(1)
	both(Stale)
	h.add(home, Applied, &Expire{Dataset: id, KeepFields: true}) // as an earlier build's did
	h.add(home, Applied, &Suspend{Round: 1})
	settings.Version, settings.RetentionHeld = 1025, true
	h.add(home, Applied, &Reconcile{
		Round: 1, Dataset: id, Metadata: Metadata{Settings: settings, Route: Route{Change: 1024, From: 1, To: 1}, Exists: true, Span: 1, Converged: 1025},
		HomeLosses: h.machines[home].reconciliation.Losses,
	})
	h.add(home, Applied, &Resume{Round: 1})
	both(Stale)
	h.pinState("held-retention", home)

	adopt := Adopt{Dataset: id, Settings: settings, Route: Route{Change: 1025, From: 1, To: 2}}
	h.add(h.layout.Partition(id, 1), Applied, &Open{Adopt: adopt, Giver: home, Cursor: 1, Reached: h.now, Last: true})
	settings.Version, settings.RetentionHeld = 1026, false
	h.add(home, Applied, &Configure{Dataset: id, Settings: settings, Width: 1})
	both(Applied)
	fixture.Lines(t, "held-retention.history", h.lines)
}

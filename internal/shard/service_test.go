package shard

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// NT1 and K3. An earlier build's key outlives the upgrade, a leap of a year, small steps and a restore.
func TestStoredHistoryOfServiceAndWitnessedTime(t *testing.T) {
	const window = 10 * time.Second
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	var unwitnessed time.Duration
	leap := func(by time.Duration) { h.now, unwitnessed = h.now.Add(by), unwitnessed+by }
	witnessed := func() logtypes.Time { return h.now.Add(-unwitnessed) }
	send := func(want Outcome, witnessed logtypes.Time) {
		t.Helper()
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{Keyed: true}}, Block: h.upload(byte(h.last), 0, 0), KeyWindow: window, Witnessed: witnessed})
	}
	beat := func() { h.add(home, Applied, &Heartbeat{Witnessed: witnessed(), KeyWindow: window}) }

	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Retention: 24 * time.Hour, Requested: 1}, Width: 1})
	send(Applied, 0)
	h.now = h.now.Add(time.Hour)
	h.add(home, Applied, &Release{Witnessed: witnessed()})
	send(KeyConflict, witnessed())
	leap(365 * 24 * time.Hour)
	for range 7 {
		leap(1500 * time.Millisecond)
		beat()
	}
	send(KeyConflict, witnessed())
	h.add(home, Applied, &Expire{Dataset: id, Witnessed: witnessed()})
	h.add(home, Applied, &Reexpire{Dataset: id, Kept: Always, Witnessed: witnessed()})
	h.add(home, Applied, &AbortKey{Dataset: id, Key: Key{1}, KeyWindow: window, Witnessed: witnessed()})
	if len(h.machines[home].LiveBlocks()) != 1 {
		t.Error("a leap has expired a block")
	}
	h.pinState("service", home)
	fixture.Lines(t, "service.history", h.lines)

	machines := make([]*Machine, h.layout.Shards)
	for s := range machines {
		machines[s] = NewMachine(h.layout, logtypes.Shard(s))
	}
	machines[home] = h.machines[home]
	h.last, h.now = RestoreCluster(machines, 1, window), h.now.Add(time.Hour)
	send(KeyConflict, witnessed())
	if machines[home].memories[id].batches.Len() != 1 {
		t.Error("the key went in a restore")
	}
	for range 5 {
		beat()
	}
	if machines[home].memories[id].batches.Len() != 0 {
		t.Error("the key is left after a window of service")
	}
}

// LED1.
func TestStoredHistoryOfAStall(t *testing.T) {
	const window = 10 * time.Second
	h, id := newStoredHistory(t), DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	send := func(want Outcome) {
		t.Helper()
		h.add(home, want, &Data{Dataset: id, Batches: []Batch{{Keyed: true}}, Block: h.upload(byte(h.last), 0, 0), KeyWindow: window, Witnessed: h.now})
	}
	send(Applied)
	for end := h.now.Add(2 * window); h.now < end; {
		h.add(home, Applied, &Stall{Datasets: []DatasetID{id, {Tenant: 8, Name: "purged"}}, Lasted: 12 * time.Second})
		send(KeyConflict)
		send(KeyConflict)
	}
	h.pinState("stall", home)
	fixture.Lines(t, "stall.history", h.lines)

	m := h.machines[home]
	for end := h.now.Add(2*time.Hour + time.Minute); h.now < end; {
		h.last, h.now = h.last+1, h.now.Add(2*time.Second)
		if _, err := m.Apply(h.last, h.now, Encode(&Heartbeat{Witnessed: h.now, KeyWindow: window})); err != nil {
			t.Fatal(err)
		}
	}
	if mem := m.memories[id]; len(m.memories) != 1 || m.hasKeys(mem) || mem.stalled.until != 0 || m.stalledCalls.until != 0 {
		t.Error("a stall has left something for good")
	}
}

package shard

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

func TestAStateThatIsTooLargeForABackupLeavesOutKeysAndRefusesThem(t *testing.T) {
	layout, now := Layout{Shards: 1}, logtypes.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	busy, quiet, blobs := DatasetID{Tenant: 1, Name: "busy"}, DatasetID{Tenant: 1, Name: "quiet"}, uint32(0)
	send := func(m *Machine, id DatasetID, key byte) Verdict {
		blobs++
		data := &Data{Clearance: Clearance{Epoch: 1, Named: true}, Dataset: id, Batches: []Batch{{Key: Key{key}, Keyed: true}}, Block: Upload{Blob: BlobID{Era: EraOf(now)}, Rows: 1}, KeyWindow: time.Hour}
		binary.LittleEndian.PutUint32(data.Block.Blob.Unique[:], blobs)
		encoded, err := m.Apply(m.catalog.Position+1, now, Encode(data))
		if err != nil {
			t.Fatal(err)
		}
		v, _ := DecodeVerdict(encoded)
		return v
	}
	m, restored := NewMachine(layout, 0), NewMachine(layout, 0)
	send(m, quiet, 0)
	for key := range byte(20) {
		send(m, busy, key)
	}
	before := m.Snapshot(nil)
	if err := restored.Restore(m.abridged(m.listBytes() - 5*perReceipt).Freeze()(nil)); err != nil || !bytes.Equal(before, m.Snapshot(nil)) {
		t.Fatalf("the running shard has changed, or: %v", err)
	}
	RestoreCluster([]*Machine{restored}, 1, time.Hour)

	now = now.Add(time.Hour)
	for key := range byte(20) {
		want := Duplicate
		if key < 5 {
			want = Keyless
		}
		if v := send(restored, busy, key); len(v.Conflicts) != 1 || v.Conflicts[0].Clash != want {
			t.Errorf("key %d got %+v", key, v)
		}
	}
	if v := send(restored, quiet, 1); v.Outcome != Applied {
		t.Errorf("another dataset's new key got %+v", v)
	}
	now = now.Add(time.Second)
	if v := send(restored, busy, 20); v.Outcome != Applied {
		t.Errorf("after the window, a new key got %+v", v)
	}
}

// The datasets share one list of receipts, so that only the answer takes much memory.
func TestTheSnapshotForABackupFitsInOneBlob(t *testing.T) {
	const blobBytes = 256 << 20
	m, receipts := NewMachine(Layout{Shards: 1}, 0), idempotency.Table{}
	for range 100_000 {
		receipts.Add(Receipt{Content: math.MaxUint64, Tail: Tail{1}, Shard: 1000, Position: logtypes.StartOfHistory(1000), Kept: math.MaxInt64 / 4})
	}
	for tenant := range TenantID(70) {
		m.memory(DatasetID{Tenant: tenant, Name: "d"}).batches = receipts
	}
	if size := len(m.InspectLater([]byte{formatVersion, byte(kindFor[AskSnapshot]())})()); size > blobBytes {
		t.Errorf("it has %d MiB", size>>20)
	}
}

// TQ1. The log found the batch's key new before it said Busy, and an abridged state can't tell that.
func TestAnAbridgedStateFollowsABatchThatWasBarred(t *testing.T) {
	h := newStoredHistory(t)
	id := DatasetID{Tenant: 7, Name: "requests"}
	home := h.layout.Home(id)
	data := func(key byte) *Data {
		return &Data{Dataset: id, Batches: []Batch{{Key: Key{15: key}, Keyed: true}}, Block: h.upload(key, 0, 0), KeyWindow: window}
	}
	h.add(home, Applied, data(1))
	h.add(home, Applied, &Configure{Dataset: id, Settings: Settings{Version: 1, Requested: 1, BarsBatches: true}, Width: 1})
	copied := NewMachine(h.layout, home)
	if err := copied.Restore(h.machines[home].Abridged(0)); err != nil {
		t.Fatal(err)
	}
	barred := data(2)
	verdict := h.add(home, Busy, barred)
	if err := copied.Follow(logtypes.Entry{Position: h.last, Time: h.now, Record: Encode(barred), Verdict: verdict.encode()}); err != nil {
		t.Error(err)
	}
	if got, want := len(copied.catalog.lookup(id).Blocks), 1; got != want {
		t.Errorf("the copy has %d blocks, and not %d", got, want)
	}
}

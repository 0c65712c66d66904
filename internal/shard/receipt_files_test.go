package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/test/fixture"
)

const minFiledReceipts = 128

// filer is one shard, and a worker that checkpoints it.
type filer struct {
	*testing.T
	*Machine
	blobs            map[BlobID][]byte
	serial           uint64
	now              logtypes.Time
	written, batches int
}

func newFiler(t *testing.T) *filer {
	return &filer{T: t, Machine: NewMachine(Layout{Shards: 1}, 0), blobs: map[BlobID][]byte{}, now: start}
}

func (f *filer) name() BlobID {
	f.serial++
	b := BlobID{Era: EraOf(f.now)}
	binary.BigEndian.PutUint64(b.Unique[:], f.serial)
	return b
}

func (f *filer) add(want Outcome, r Record) Verdict {
	f.Helper()
	encoded, err := f.Apply(f.catalog.Position+1, f.now, Encode(r))
	v, _ := DecodeVerdict(encoded)
	if err != nil || v.Outcome != want {
		f.Fatalf("%T is %v: %v", r, v.Outcome, err)
	}
	return v
}

func (f *filer) save(tenant TenantID, batches int) {
	r := &Data{Dataset: DatasetID{tenant, "d"}, Block: Upload{Blob: f.name(), Rows: 1}, KeyWindow: time.Hour, Finalized: true}
	for range batches {
		f.batches++
		b := Batch{Keyed: true}
		b.Content, b.Tail = idempotency.HashBody(binary.AppendVarint(nil, int64(f.batches)))
		b.Key = Key(b.Tail[:])
		r.Batches = append(r.Batches, b)
	}
	f.add(Applied, r)
}

// prepare stores a checkpoint's files. meanwhile runs between its mark and the question for its keys.
func (f *filer) prepare(meanwhile func()) (record *Checkpoint, trailer []byte) {
	record = &Checkpoint{Digest: f.add(Applied, &Mark{}).Digest, Blob: f.name()}
	record.At = f.catalog.Position
	meanwhile()
	q := AskFiledKeys{Through: record.At, Least: minFiledReceipts}
	if _, err := Ask(f.Context(), machineInspector{f.Machine}, 0, &q); err != nil {
		f.Fatal(err)
	}
	for i, file := range q.New {
		q.New[i].Blob = f.name()
		f.blobs[q.New[i].Blob], f.written = file.Bytes, f.written+len(file.Bytes)
	}
	record.Files, trailer = q.Files(), q.Trailer()
	f.written += len(trailer)
	return record, trailer
}

// checkpoint also collects all that it may, and returns the trailer.
func (f *filer) checkpoint(meanwhile func()) []byte {
	record, trailer := f.prepare(meanwhile)
	f.add(Applied, record)
	f.add(Applied, &Release{Grace: time.Minute})
	for _, g := range f.catalog.Garbage {
		if g.Removed <= f.catalog.Floor {
			delete(f.blobs, g.Blob)
		}
	}
	f.add(Applied, &Collected{Through: f.catalog.Floor})
	return trailer
}

func (f *filer) whole(trailer []byte, above logtypes.Position) []byte {
	whole, _ := WholeTrailer(trailer, f.catalog.Datasets(), above, func(b BlobID) ([]byte, error) { return f.blobs[b], nil })
	return whole
}

func TestReceiptFilesGiveASalvageWhatAWholeTrailerDid(t *testing.T) {
	for seed := range uint64(3) {
		f, random := newFiler(t), rand.New(rand.NewPCG(seed, 0))
		var previous, previousWhole []byte
		for round := range 25 {
			for tenant := range TenantID(4) {
				if random.IntN(3) > 0 {
					f.save(tenant, 1+random.IntN(4<<(3*tenant)))
				}
			}
			f.now = f.now.Add(time.Duration(random.IntN(10)) * time.Minute)
			switch table := &f.memory(DatasetID{TenantID(random.IntN(4)), "d"}).batches; random.IntN(8) {
			case 0: // as in a reconciliation
				table.Remove(func(r Receipt) bool { return r.Key[0] < 8 })
			case 1: // as in a handover, which may bring the shard's own back
				for i := range 300 {
					table.Add(Receipt{Key: Key{byte(i), byte(i >> 8), byte(round)}, Shard: logtypes.Shard(i % 2), Position: 1, Kept: f.now})
				}
			}
			var plain AskRecentKeys
			trailer := f.checkpoint(func() {
				plain = AskRecentKeys{Through: f.catalog.Position, WithCalls: true}
				f.save(2, 3)
				plain.answer(f.Machine)
			})
			if !bytes.Equal(f.whole(trailer, 0), plain.Trailer) || !bytes.Equal(f.whole(previous, 0), previousWhole) {
				t.Fatalf("seed %d, round %d: the last two checkpoints do not have the same keys as without files", seed, round)
			}
			previous, previousWhole = trailer, plain.Trailer
		}
		for b := range f.blobs {
			if len(f.catalog.Unnamed([]BlobID{b})) > 0 {
				t.Fatalf("seed %d: a file is left to the search for orphans", seed)
			}
		}
		if err := f.CheckInvariants(); err != nil {
			t.Error(err)
		}
	}
}

func TestEachReceiptIsWrittenOnceAndThenCollected(t *testing.T) {
	f := newFiler(t)
	for range 25 {
		f.save(1, 600)
		f.save(2, 1)
		f.checkpoint(func() {})
	}
	if each := f.written / f.batches; each > 45 || len(f.blobs) > MaxCheckpointKeys/600+3 {
		t.Errorf("a receipt took %d bytes, and %d files are left", each, len(f.blobs))
	}
	f.add(Applied, &Purge{Dataset: DatasetID{1, "d"}})
	f.checkpoint(func() {})
	f.checkpoint(func() {})
	if len(f.blobs) > 0 {
		t.Errorf("%d files outlive their dataset", len(f.blobs))
	}
}

func TestATrailerSaysWhatALostFileHad(t *testing.T) {
	f, id := newFiler(t), DatasetID{1, "d"}
	var saved []logtypes.Position
	var trailer []byte
	for range 3 {
		f.save(1, minFiledReceipts)
		saved, trailer = append(saved, f.catalog.Position), f.checkpoint(func() {})
	}
	if keys := keysIn(trailer)[id]; keys.after != saved[2] {
		t.Errorf("without its files, it claims to be complete above %d", keys.after)
	}
	f.blobs[f.catalog.ReceiptFiles[1].Blob] = nil
	if keys := keysIn(f.whole(trailer, 0))[id]; keys.after != saved[1] || len(keys.receipts) != 2*minFiledReceipts {
		t.Errorf("it has %d receipts, and claims to be complete above %d", len(keys.receipts), keys.after)
	}
}

func TestACheckpointCannotNameAFileThatWasGivenUp(t *testing.T) {
	f := newFiler(t)
	f.save(1, minFiledReceipts)
	f.checkpoint(func() {})
	without, _ := f.prepare(func() {})
	with, _ := f.prepare(func() {})
	without.Files = nil // as if the store were full
	f.add(Applied, without)
	f.add(Stale, with)

	late, _ := f.prepare(func() {})
	f.now = f.now.Add(time.Hour)
	f.add(Applied, &Release{Grace: time.Minute})
	late.Blob = f.name()
	f.add(EraClosed, late)
}

func TestFilesFromBeforeALossAreNotCountedOn(t *testing.T) {
	f := newFiler(t)
	f.save(1, minFiledReceipts)
	f.checkpoint(func() {})
	clear(f.blobs)
	f.catalog.Position = logtypes.StartOfHistory(1)
	if keys := keysIn(f.whole(f.checkpoint(func() {}), 0))[DatasetID{1, "d"}]; len(keys.receipts) != minFiledReceipts {
		t.Errorf("the next checkpoint has %d receipts", len(keys.receipts))
	}
}

func TestStoredReceiptFiles(t *testing.T) {
	f := newFiler(t)
	f.save(1, minFiledReceipts)
	f.checkpoint(func() {})
	f.save(1, 1)
	record, trailer := f.prepare(func() {})
	f.add(Applied, record)
	name := record.Files[0].Blob
	f.blobs[name] = fixture.File(t, "receipt-files.file", func() []byte { return f.blobs[name] })
	trailer = fixture.File(t, "receipt-files.trailer", func() []byte { return trailer })
	restored := NewMachine(f.catalog.layout, 0)
	if err := restored.Restore(fixture.File(t, "receipt-files.snapshot", func() []byte { return f.Snapshot(nil) })); err != nil {
		t.Fatal(err)
	}
	stored, err := Decode(fixture.File(t, "receipt-files.record", func() []byte { return Encode(record) }))
	if err != nil || !slices.Equal(stored.(*Checkpoint).Files, record.Files) || !slices.Equal(restored.catalog.ReceiptFiles, record.Files) {
		t.Errorf("the record or the state lists other files: %v", err)
	}
	id := DatasetID{1, "d"}
	if !slices.Equal(keysIn(f.whole(trailer, 0))[id].receipts, slices.Collect(f.memories[id].batches.All())) {
		t.Error("the trailer and its file have other receipts")
	}
}

type machineInspector struct{ *Machine }

func (m machineInspector) Inspect(_ context.Context, _ logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, err := m.Machine.Inspect(question)
	return answer, m.catalog.Position, err
}

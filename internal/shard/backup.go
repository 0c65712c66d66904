package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// AskSnapshot asks for all that the log's replicas hold of a shard, for a backup. The
// answer is what [Machine.Restore] takes.
type AskSnapshot struct{ Snapshot []byte }

func (*AskSnapshot) ask(*codec.Codec)       {}
func (q *AskSnapshot) answer(m *Machine)    { q.Snapshot = m.abridged(maxBackupBytes).Snapshot(nil) }
func (q *AskSnapshot) reply(c *codec.Codec) { c.Bytes(&q.Snapshot) }

// maxBackupBytes leaves room, within one reply and one blob, for what listBytes does not count.
const maxBackupBytes = 224 << 20

// abridged returns a state that is only for encoding, without as many of the oldest receipts as it
// takes to fit. A cluster that is restored from it within the key window refuses the keys that those
// may have had, as after a salvage. They are taken from the datasets with the most, to spare the rest.
func (m *Machine) abridged(maxBytes int) *Machine {
	if m.listBytes() <= maxBytes {
		return m
	}
	short := *m
	short.memories = map[DatasetID]*memory{}
	for id, mem := range m.memories { // Claims go first, since doing without them refuses nothing.
		short.memories[id] = new(*mem)
		short.memories[id].claims = heldClaims{}
	}
	excess := max(short.listBytes()-maxBytes+perReceipt-1, 0) / perReceipt
	for _, id := range slices.SortedFunc(maps.Keys(m.memories), func(a, b DatasetID) int {
		return cmp.Or(cmp.Compare(m.memories[b].batches.Len(), m.memories[a].batches.Len()), a.compare(b))
	}) {
		mem := *short.memories[id]
		count := min(excess, mem.batches.Len())
		first, _ := mem.batches.Numbers()
		for i := range uint64(count) {
			mem.keyless = max(mem.keyless, mem.batches.At(first+i).Kept)
		}
		mem.batches = mem.batches.WithoutOldest(count)
		short.memories[id], excess = &mem, excess-count
	}
	return &short
}

// Abridged is the snapshot that a backup would get, if it could hold only so many bytes.
func (m *Machine) Abridged(maxBytes int) []byte { return m.abridged(maxBytes).Snapshot(nil) }

// Follow applies a log's next entry to a state from [AskSnapshot]. That may be abridged, so it takes the log's
// word for what rests on receipts and claims: whether a batch's key or its events were new, and a mark's digest of the keys.
// In all else it must reach the log's verdict. After an error the machine must be discarded.
func (m *Machine) Follow(e logtypes.Entry) error {
	logged, err := DecodeVerdict(e.Verdict)
	if err != nil {
		return err
	}
	verdict, err := m.applyBy(func(record Record) Verdict {
		// A batch gets Busy or EpochRequired only once its key has been found new.
		if r := keysOf(record); r != nil && (logged.Outcome == Applied || logged.Outcome == KeyConflict || logged.Outcome == Busy || logged.Outcome == EpochRequired) {
			m.forgetKeys(r.Dataset, m.memory(r.Dataset), r.KeyWindow)
			if logged.Outcome != Applied {
				return logged
			}
			m.addReceipts(record)
			m.notePlain(record)
			return record.apply(m.catalog)
		}
		if _, ok := record.(*Claim); ok && logged.Outcome != Applied {
			return logged
		}
		v := m.judge(record)
		v.Keys = logged.Keys
		return v
	}, e.Position, e.Time, e.Record)
	if err == nil && !bytes.Equal(verdict, e.Verdict) {
		err = fmt.Errorf("shard %d judged record %d differently: run the build that the cluster runs", m.catalog.shard, e.Position)
	}
	return err
}

// GaveUp reports whether the record at a position went in an accepted loss.
func (m *Machine) GaveUp(at logtypes.Position) bool { return m.wasLost(at) }

// Position returns the position and the time of the last record.
func (m *Machine) Position() (logtypes.Position, logtypes.Time) {
	return m.catalog.Position, m.catalog.Time
}

// Catalog returns the part of the state that readers derive. The machine must not be used once that has been changed.
func (m *Machine) Catalog() *Catalog { return m.catalog }

// Answer answers a question directly.
func (m *Machine) Answer(q Question) { q.answer(m) }

// LiveBlocks returns the blobs that a restore of this state needs.
func (m *Machine) LiveBlocks() (blocks []Upload) {
	for _, id := range m.catalog.Datasets() {
		for _, b := range m.catalog.datasets[id].Blocks {
			blocks = append(blocks, b.Upload)
		}
		blocks = append(blocks, m.catalog.datasets[id].storedTombstones()...)
	}
	return blocks
}

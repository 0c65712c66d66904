package shard

import "github.com/lanternwatch/shardlog/internal/base/codec"

// Nearly all of a large state is lists of receipts and of blocks. A record may shorten
// such a list, add to its end or replace it, but never changes an item. So a copy of the
// slice is a snapshot, and can be encoded by another goroutine while the machine goes on.

// perReceipt, perBlock, perField and perClaimed are about the bytes that each takes in a snapshot, apart from a field's name.
const perReceipt, perBlock, perField, perClaimed = 72, 56, 3, 16

// These are the same, apart from their texts and lists.
const perDatasetState, perMemory, perAuditEntry, perCall, perSlice, perSliceItem, perTombstone = 32, 24, 24, 56, 64, 8, 80

// SnapshotBytes estimates the size of a snapshot, without reading the long lists.
// A log node keeps room on its disk by it, so it must count whatever tenants can pile up.
func (m *Machine) SnapshotBytes() int {
	bytes := m.listBytes() + perCall*m.calls.Len()
	for id, mem := range m.memories {
		bytes += perMemory + len(id.Name) + mem.forgotten.snapshotBytes()
	}
	for id, trail := range m.audits {
		bytes += len(id.Name) + trail.bytes
	}
	for id, d := range m.catalog.datasets {
		bytes += perDatasetState + len(id.Name) + d.Settings.textBytes() + d.summaryBytes() + perTombstone*len(d.Tombstones()) + d.protectionBytes()
		for _, s := range d.Slices {
			bytes += perSlice + perSliceItem*(len(s.Blocks)+len(s.Results))
		}
		bytes += int(d.unerasedBytes(1)) + perField*len(d.Fields) + int(d.nameBytes) + sourceBytes*len(d.sourceTable().byKey)
		for _, name := range d.doubtedFields.all() {
			bytes += perField + len(name)
		}
	}
	for _, tables := range m.pastTables {
		bytes += perPastTable * len(tables)
	}
	for _, size := range m.rules.Sizes {
		bytes += int(size.Rules + size.Dashboards)
	}
	return bytes
}

func (s *Settings) textBytes() int {
	return len(s.Definitions.Derived) + len(s.Definitions.Weight) + len(s.DroppedBy)
}

func (e *AuditEntry) snapshotBytes() int {
	return perAuditEntry + len(e.Caller) + e.Settings.textBytes()
}

// listBytes estimates the size of the lists that Freeze does not copy.
func (m *Machine) listBytes() (bytes int) {
	for _, mem := range m.memories {
		bytes += perReceipt*(mem.batches.Len()+mem.deletes.Len()) + perClaimed*int(mem.claims.weight())
	}
	for _, d := range m.catalog.datasets {
		bytes += perBlock * len(d.Blocks)
	}
	return bytes
}

// Freeze returns a function that appends what Snapshot would now. It may be called at any time, from any goroutine.
func (m *Machine) Freeze() func(dst []byte) []byte {
	return codec.Freeze(m.code, m.listBytes())
}

// InspectLater is [log.SlowInspector]. The one answer that grows with a shard's receipts is a backup's.
func (m *Machine) InspectLater(question []byte) func() []byte { return m.inspectLater(question, 1<<20) }

func (m *Machine) inspectLater(question []byte, largeBytes int) func() []byte {
	isForSnapshot := len(question) == 2 && question[0] == formatVersion && kind(question[1]) == kindFor[AskSnapshot]()
	if !isForSnapshot || m.reconciliation.Unreconciled || m.listBytes() < largeBytes {
		return nil
	}
	appendSnapshot := m.abridged(maxBackupBytes).Freeze()
	return func() []byte { return codec.Encode(nil, (&AskSnapshot{Snapshot: appendSnapshot(nil)}).reply) }
}

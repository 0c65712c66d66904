package shard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// maxMarks is how many recent marks can still become checkpoints.
const maxMarks = 8

// Machine is a shard's state on the log's replicas. Its invariants are in invariants.go.
type Machine struct {
	catalog  *Catalog
	memories map[DatasetID]*memory
	// uploads has the first verdict on each record that named a blob of an open
	// era, void ones too: a writer that was told no has gone again elsewhere.
	uploads map[BlobID]firstVerdict
	marks   []Checkpoint // without blobs
	// rules has the alert rules and dashboards of the tenants whose directory this is.
	rules rules.Machine
	// audits has the trails of the datasets whose home this is.
	audits map[DatasetID]*auditTrail
	calls  idempotency.Calls
	// pastTables has the latest replacements of the datasets whose home this is not, oldest first.
	pastTables map[DatasetID][]PastTable
	// service is what all keys age by, less their stalls.
	service      idempotency.Service
	stalledCalls stalledService
	// requiredList is the highest Version of any RequireList.
	requiredList logtypes.Position
	// version is the highest cluster version that a record has named: see version.go.
	version version.Cluster

	rollbacks

	// entry is set on a log node, and is no part of the state: see capacity.go.
	entry *ledgerEntry
}

type firstVerdict struct {
	position logtypes.Position
	verdict  []byte
}

// NewMachine returns the state before a shard's first record.
func NewMachine(layout Layout, shard logtypes.Shard) *Machine {
	return &Machine{catalog: NewCatalog(layout, shard)}
}

// Check refuses a record that Apply could not read.
func (m *Machine) Check(record []byte) error {
	_, err := Decode(record)
	return err
}

// Apply judges the next record, and returns an encoded [Verdict].
func (m *Machine) Apply(pos logtypes.Position, at logtypes.Time, encoded []byte) ([]byte, error) {
	return m.applyBy(m.judge, pos, at, encoded)
}

func (m *Machine) applyBy(judge func(Record) Verdict, pos logtypes.Position, at logtypes.Time, encoded []byte) ([]byte, error) {
	record, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	m.catalog.advance(pos, at)
	m.dateRestore()
	m.countService(record)
	m.noteFinalized(record)
	defer m.expireGuard()
	defer m.noteApplied(record, len(encoded))

	name, uploads := uploadOf(record)
	if !uploads {
		return judge(record).encode(), nil
	}
	if name.Era < m.catalog.OpenEra {
		return void(EraClosed).encode(), nil
	}
	if first, repeat := m.uploads[name]; repeat {
		v, err := DecodeVerdict(first.verdict)
		v.First = first.position
		return v.encode(), err
	}
	verdict := judge(record).encode()
	if m.uploads == nil {
		m.uploads = map[BlobID]firstVerdict{}
	}
	m.uploads[name] = firstVerdict{pos, verdict}
	return verdict, nil
}

// uploadOf returns the oldest blob that a record would add.
func uploadOf(record Record) (name BlobID, ok bool) {
	switch r := record.(type) {
	case *Data:
		return r.Block.Blob, true
	case *Abandon:
		return r.Blob, true
	case *Checkpoint:
		return r.oldestUpload(), true
	case *SaveSlice:
		return r.Slice.Blob, true
	case *SaveSummary:
		name = r.Summary.Blob
		r.Summary.EachBlob(func(b BlobID) { name = slices.MinFunc([]BlobID{name, b}, compareBlobs) })
		return name, true
	case *CorrectSummaries:
		if blobs := r.Blobs(); len(blobs) > 0 {
			return slices.MinFunc(blobs, compareBlobs), true
		}
	case *Searched:
		return r.Blob, r.Blob != BlobID{}
	case *Compaction:
		return oldestBlob(slices.Concat(r.Outputs, r.Tombstones))
	case *StripTombstones:
		return oldestBlob(r.Outputs)
	}
	return name, ok
}

func oldestBlob(uploads []Upload) (name BlobID, ok bool) {
	for _, u := range uploads {
		if !ok || u.Blob.Era < name.Era {
			name, ok = u.Blob, true
		}
	}
	return name, ok
}

func (m *Machine) judge(record Record) Verdict {
	if m.AwaitsReconciliation() && refusedWhileSuspended(record) {
		return void(Suspended)
	}
	if m.hearVersion(record) {
		return void(OldVersion)
	}
	if m.wasPutByAnOldList(record) {
		return void(OldList)
	}
	c := m.catalog
	switch r := record.(type) {
	case *RequireList:
		m.requiredList = max(m.requiredList, r.Version)
	case *Data:
		v := m.data(r)
		if v.changedState() {
			m.notePlain(r)
		}
		return v
	case *AbortKey:
		return m.abortKey(r)
	case *Claim:
		return m.claim(r)
	case *FenceClaims:
		m.fenceClaims(r)
	case *NoteSurvivors:
		return m.noteSurvivors(r)
	case *Advance:
		return m.advance(r)
	case *ForgetSource:
		return m.forgetSource(r)
	case *Delete:
		if m.originWasLost(r.Dataset, r.Origin) {
			return void(Stale)
		}
		return m.delete(r)
	case *Configure:
		return m.configure(r)
	case *NoteCall:
		return m.noteCall(r)
	case *RuleRecord:
		return m.judgeRuleRecord(r)
	case *Adopt:
		return m.adoptSettings(r)
	case *Open:
		if r.awaited(c.lookup(r.Dataset)) {
			m.memory(r.Dataset).takeOver(r, c.Time)
			m.memory(r.Dataset).noteProgress(r, c.Position)
		}
	case *SaveSlice:
		if m.wasLost(r.Slice.Position) {
			return void(Stale)
		}
	case *SaveSummary:
		if m.wasLost(r.Summary.Through) {
			return void(Stale)
		}
	case *CorrectSummaries:
		if m.wasLost(r.Through) {
			return void(Stale)
		}
	case *Expire:
		if r.UnlessUnreconciled && m.reconciliation.Unreconciled {
			return void(Stale)
		}
	case *Reexpire:
		if r.UnlessUnreconciled && m.reconciliation.Unreconciled {
			return void(Stale)
		}
	case *Collected:
		if r.Through <= c.Floor && !r.KeepRetired {
			m.forgetRetired(r.Through)
		}
	case *Purge:
		m.noteErasure()
		delete(m.memories, r.Dataset)
		delete(m.audits, r.Dataset)
		delete(m.pastTables, r.Dataset)
		m.reconciliation.Salvaged = without(m.reconciliation.Salvaged, func(s Salvaged) bool { return s.Dataset == r.Dataset })
		m.lineage.regained = without(m.lineage.regained, func(s Salvaged) bool { return s.Dataset == r.Dataset })
	case *Mark:
		v := r.apply(c)
		v.Keys = keyDigest(m.memories)
		m.marks = append(m.marks[max(0, len(m.marks)+1-maxMarks):], Checkpoint{At: c.Position, Digest: v.Digest})
		return v
	case *Checkpoint:
		i := slices.IndexFunc(m.marks, func(mark Checkpoint) bool { return mark.At == r.At })
		if i < 0 {
			return void(Stale)
		}
		if m.marks[i].Digest != r.Digest {
			return void(WrongDigest)
		}
	case roundRecord:
		if outcome := r.judgeRound(m); outcome != Applied {
			return void(outcome)
		}
	case *Stall:
		m.stall(r)
	case *Heartbeat:
		m.sweepKeys(r.KeyWindow)
	case *Release:
		defer m.sweep()
	}
	return record.apply(c)
}

// sweep forgets what has aged out, also in datasets that have gone quiet.
func (m *Machine) sweep() {
	c := m.catalog
	maps.DeleteFunc(m.uploads, func(name BlobID, _ firstVerdict) bool { return name.Era < c.OpenEra })
	if len(m.uploads) == 0 {
		m.uploads = nil
	}
	m.sweepKeys(c.KeyWindow)
}

// Snapshot appends the whole state to dst.
func (m *Machine) Snapshot(dst []byte) []byte { return codec.Encode(dst, m.code) }

// Restore replaces the state with a snapshot.
func (m *Machine) Restore(snapshot []byte) error {
	fresh := NewMachine(m.catalog.layout, m.catalog.shard)
	if err := codec.Decode(snapshot, fresh.code); err != nil {
		return fmt.Errorf("shard %d snapshot: %w", m.catalog.shard, err)
	}
	fresh.entry = m.entry
	*m = *fresh
	m.noteRestored()
	return nil
}

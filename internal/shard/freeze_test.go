package shard

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
)

func TestAFrozenStateIgnoresLaterRecords(t *testing.T) {
	w := newWorld(2)
	var want [][]byte
	var frozen []func([]byte) []byte
	for i := range 60 {
		w.now = w.now.Add(window / 20)
		w.append(w.home, w.data(Batch{Key: Key{15: byte(i)}, Keyed: true}, row{w.now, fmt.Sprint(i % 3)}, row{w.now.Add(time.Second), "kept"}))
		switch i % 10 {
		case 3:
			w.delete("1", Interval{})
		case 5:
			w.append(w.home, w.restamp())
		case 7:
			w.append(w.home, w.compaction(func(id BlockID) bool { return id%2 == 0 }))
		case 9:
			w.collect()
		}
		want, frozen = append(want, w.logs[w.home].Snapshot([]byte("head"))), append(frozen, w.logs[w.home].Freeze())
	}
	for i, appendSnapshot := range frozen {
		if !bytes.Equal(appendSnapshot([]byte("head")), want[i]) {
			t.Fatalf("the state that was frozen after step %d has changed", i)
		}
	}
	if w.failure != nil {
		t.Error(w.failure)
	}
}

func TestABackupsAnswerCanBeBuiltLater(t *testing.T) {
	w := newWorld(2)
	w.append(w.home, w.data(Batch{Key: Key{15: 1}, Keyed: true}, row{w.now, "before"}))
	m, question := w.logs[w.home], codec.Encode([]byte{formatVersion, byte(kindFor[AskSnapshot]())}, new(AskSnapshot).ask)
	want, err := m.Inspect(question)
	later := m.inspectLater(question, 1)
	if err != nil || later == nil || m.inspectLater([]byte{formatVersion, byte(kindFor[AskCatalog]())}, 1) != nil {
		t.Fatalf("the wrong questions are put off: %v", err)
	}
	w.append(w.home, w.data(Batch{Key: Key{15: 2}, Keyed: true}, row{w.now, "after"}))
	if !bytes.Equal(later(), want) {
		t.Error("the answer is not that of its moment")
	}
}

func TestTheEstimateOfASnapshotCountsDeletes(t *testing.T) {
	for name, coversAll := range map[string]bool{"pending": false, "retired": true} {
		w := newWorld(2)
		w.append(w.home, w.data(Batch{}, row{w.now, "a"}))
		m := w.logs[w.home]
		for i := range 20 {
			r := &Delete{Dataset: m.catalog.Datasets()[0], Where: strings.Repeat("x", 30_000), Key: KeyOf(fmt.Sprint(i)), KeyWindow: window, Meaning: Meaning{Dialect: 1}}
			if coversAll {
				r.Covers = Always
			}
			if _, err := m.Apply(m.catalog.Position+1, w.now, Encode(r)); err != nil {
				t.Fatal(err)
			}
		}
		if estimate, size := m.SnapshotBytes(), len(m.Snapshot(nil)); size < 600_000 || estimate < size-size/32 || estimate > size+size/32 {
			t.Errorf("with %s deletes, a snapshot of %d bytes is estimated at %d", name, size, estimate)
		}
	}
}

// checkEstimate wants a snapshot of at least some size, and an estimate that is right to one part in so many.
func checkEstimate(t *testing.T, m *Machine, when string, least, parts int) {
	t.Helper()
	snapshot, estimate := m.Snapshot(nil), m.SnapshotBytes()
	if size := len(snapshot); size < least || estimate < size-size/parts || estimate > size+size/parts {
		t.Errorf("%s, a snapshot of %d bytes is estimated at %d", when, size, estimate)
	}
	if err := m.Restore(snapshot); err != nil || m.SnapshotBytes() != estimate {
		t.Errorf("%s, the estimate of %d is %d after a restart: %v", when, estimate, m.SnapshotBytes(), err)
	}
}

// CAP1.
func TestTheEstimateOfASnapshotCountsDatasetsAndTheirTrails(t *testing.T) {
	h := newStoredHistory(t)
	h.layout.Shards = 1
	configure := func(dataset, version, derivedBytes int, caller string) {
		r := &Configure{Dataset: DatasetID{7, fmt.Sprintf("d%040d", dataset)}, Settings: DefaultSettings, Width: 1, Caller: caller}
		r.Settings.Version, r.Settings.Definitions.Derived = uint64(version), strings.Repeat("x", derivedBytes)
		h.add(0, Applied, r)
	}
	for i := range 100 {
		configure(i, 1, 0, "")
	}
	checkEstimate(t, h.machines[0], "with bare datasets", 5000, 3)
	for i := range 100 {
		configure(i, 2, 8000, "")
	}
	checkEstimate(t, h.machines[0], "with definitions", 800_000, 32)
	for version := range 2 * MaxAuditedOthers {
		configure(0, 3+version, 8000, "token")
	}
	checkEstimate(t, h.machines[0], "with a full trail of definitions", 1_600_000, 32)
	for i := range 100 {
		h.add(0, Applied, &Purge{Dataset: DatasetID{7, fmt.Sprintf("d%040d", i)}})
	}
	if estimate := h.machines[0].SnapshotBytes(); estimate > 1000 {
		t.Errorf("once all is purged, the estimate is %d", estimate)
	}
}

// DSK1.
func TestTheEstimateOfASnapshotCountsFieldsNames(t *testing.T) {
	h, id := newStoredHistory(t), DatasetID{7, "d"}
	home := h.layout.Home(id)
	check := func(when string, least int) { checkEstimate(t, h.machines[home], when, least, 32) }
	var names []string
	for _, from := range []int{0, 200} { // half of the second batch's names are known
		r := &Data{Dataset: id, Batches: make([]Batch, 1), KeyWindow: window}
		r.Block = Upload{Blob: BlobID{EraOf(h.now), [12]byte{byte(h.last)}}, Rows: 1, Bytes: 1, HeaderBytes: 1}
		names = nil
		for i := range 400 {
			names = append(names, fmt.Sprintf("%0250d", from+i))
			r.Fields = append(r.Fields, Field{names[i], Number})
		}
		h.add(home, Applied, r)
	}
	check("once they are listed", 150_000)
	h.add(home, Applied, &ForgetFields{Dataset: id, Names: names})
	check("while some are in doubt", 250_000)
	h.add(home, Applied, &ForgetFields{Dataset: id, Names: names, Doubted: h.last})
	check("once those are forgotten", 50_000)
}

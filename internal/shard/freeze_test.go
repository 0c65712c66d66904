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

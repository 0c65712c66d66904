package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// scripted checks the world, and that it survives a snapshot, once the test ends.
func scripted(t *testing.T, w *world) (*world, func(Verdict, Outcome) Verdict) {
	t.Cleanup(func() {
		w.check()
		if w.failure != nil {
			t.Error(w.failure)
		}
		for s, m := range w.logs {
			again := NewMachine(w.layout, logtypes.Shard(s))
			if err := again.Restore(m.Snapshot(nil)); err != nil || !bytes.Equal(again.Snapshot(nil), m.Snapshot(nil)) {
				t.Errorf("shard %d does not survive a snapshot: %v", s, err)
			}
		}
	})
	return w, func(v Verdict, want Outcome) Verdict {
		t.Helper()
		if v.Outcome != want {
			t.Fatalf("record %d was %v, want %v", w.last, v.Outcome, want)
		}
		return v
	}
}

// Two compactors merge 200 blocks while retention takes 30 of them, in every order.
func TestTwoHundredInputsThirtyDeleted(t *testing.T) {
	raced := 0
	runs, err := explore(func() (*world, []actor) {
		w := newWorld(1)
		w.configure(1, time.Hour)
		for i := range time.Duration(200) {
			w.ingest(row{start.Add(-time.Hour + (i-30)*time.Second), "x"})
		}
		var r *Compaction
		return w, []actor{
			{func() { r = w.compaction(all) }, func() {
				if v := w.append(w.home, r); v.Raced && v.Outcome == Applied {
					raced++
				}
			}},
			w.compactor(all, ""),
			{func() { w.append(w.home, &Expire{Dataset: w.id}) }},
			{w.collect},
		}
	})
	if err != nil || raced == 0 {
		t.Fatalf("%d orders, %d committed past the delete: %v", runs, raced, err)
	}
}

func TestKeylessRecordSentAgainAfterItsBlockIsGone(t *testing.T) {
	w, expect := scripted(t, newWorld(1))
	r := w.data(Batch{}, row{start, "a"})
	expect(w.append(w.home, r), Applied)
	first := w.last
	expect(w.delete("", Always), Applied)
	if v := expect(w.append(w.home, r), Applied); v.First != first {
		t.Errorf("the repeat names %d, want %d", v.First, first)
	}
	w.collect()
	expect(w.append(w.home, r), EraClosed)
}

func TestVoidRecordStaysVoid(t *testing.T) {
	w, expect := scripted(t, newWorld(2))
	r := w.data(Batch{Key: keyIn(1)}, row{start, "a"})
	expect(w.append(w.at(1), r), WrongShard)
	w.resize(2)
	expect(w.append(w.at(1), r), WrongShard)
}

func TestTakerRefusesAKeyThatTheGiverForgot(t *testing.T) {
	w, expect := scripted(t, newWorld(2))
	batch := Batch{Key: keyIn(1), Keyed: true, KeyTime: start}
	expect(w.append(w.home, w.data(batch, row{start, "a"})), Applied)
	w.now = start.Add(2 * window)
	w.ingest(row{start + 1, "b"})
	w.resize(2)
	w.now = start // the taker's replicas have slower clocks
	if v := expect(w.append(w.at(1), w.data(batch, row{start, "a"})), KeyConflict); v.Conflicts[0].Clash != Expired {
		t.Errorf("got %v", v.Conflicts)
	}
}

func TestKeys(t *testing.T) {
	w, expect := scripted(t, newWorld(1))
	clash := func(b Batch, want Clash) {
		t.Helper()
		if v := expect(w.append(w.home, w.data(b, row{start, "x"})), KeyConflict); v.Conflicts[0].Clash != want {
			t.Errorf("got %v, want %v", v.Conflicts, want)
		}
	}
	early := Batch{Key: KeyOf("early"), Keyed: true, KeyTime: start.Add(4 * time.Minute)}
	expect(w.append(w.home, w.data(early, row{start, "a"})), Applied)
	clash(Batch{Key: early.Key, Keyed: true, Content: 1}, Reused)
	clash(Batch{Key: KeyOf("future"), Keyed: true, KeyTime: start.Add(6 * time.Minute)}, Expired)
	w.now = start.Add(window + time.Minute) // past the window by arrival, but not by its own time
	clash(early, Duplicate)
	w.now = start.Add(window + 5*time.Minute)
	clash(early, Expired)
}

func TestPausedDeleteKeepsItsShardsAndPositions(t *testing.T) {
	w, expect := scripted(t, newWorld(2))
	w.ingest(row{start, "a"})
	r := &Delete{Dataset: w.id, Where: "a", Key: KeyOf("k"), KeyWindow: window}
	expect(w.append(w.home, r), Applied)
	first := w.last
	w.resize(2)
	w.ingest(row{start + 1, "a"})
	if v := expect(w.append(w.home, r), Applied); v.Span != 1 || v.First != first {
		t.Errorf("the paused try got %+v", v)
	}
	other := *r
	other.Where = "b"
	expect(w.append(w.home, &other), KeyConflict)

	copied := *r
	copied.Origin = first
	expect(w.append(w.at(1), &copied), Applied)
	w.now = start.Add(3 * window)
	expect(w.append(w.at(1), w.data(Batch{Key: keyIn(1)}, row{start + 2, "a"})), Applied)
	expect(w.append(w.at(1), &copied), Stale)
}

func TestHiddenInputIsNotACompactedOne(t *testing.T) {
	w, expect := scripted(t, threeBlocks())
	slow, slower := w.compaction(all), w.compaction(all)
	expect(w.append(w.home, &Expire{Dataset: w.id}), Applied)
	if v := expect(w.append(w.home, slow), Applied); !v.Raced {
		t.Error("the race went unreported")
	}
	expect(w.append(w.home, slower), InputGone)
}

func TestCompactionBelowAForgottenDeleteIsVoid(t *testing.T) {
	w, expect := scripted(t, threeBlocks())
	r := w.compaction(all)
	w.delete("", Interval{0, start.Add(-75 * time.Minute)})
	expect(w.append(w.home, w.restamp()), Applied)
	expect(w.append(w.home, r), DeleteForgotten)
}

func TestPausedWorkerCannotApplyOldRetention(t *testing.T) {
	w, expect := scripted(t, threeBlocks())
	expect(w.append(w.home, &Expire{Dataset: w.id}), Applied)
	w.configure(1, 48*time.Hour)
	w.ingest(row{start.Add(-3 * time.Hour), "wanted now"})
	w.now = start.Add(time.Hour)
	expect(w.append(w.home, &Expire{Dataset: w.id}), Stale)
}

func TestRepeatedExpiryTakesNothingThatIsKept(t *testing.T) {
	w, expect := scripted(t, threeBlocks())
	repeat := func(kept Interval, clear ...BlockID) Verdict {
		return w.append(w.home, &Reexpire{w.id, kept, clear, true, true, 0})
	}
	newest := func() BlockID { d := w.dataset(w.home); return d.Blocks[len(d.Blocks)-1].ID }
	expect(repeat(Always), Stale) // there is nothing to repeat
	expect(w.append(w.home, &Expire{Dataset: w.id}), Applied)
	first := w.dataset(w.home).Expiry
	w.configure(1, 48*time.Hour)
	kept := Interval{start.Add(-48 * time.Hour), first.Before}

	w.ingest(row{kept.From - 1, "past"}, row{kept.To, "recent"})
	expect(repeat(kept), Stale)
	expect(repeat(Interval{kept.From + 1, kept.To}, newest()), Stale)
	expect(repeat(Interval{kept.From, kept.To - 1}, newest()), Stale)
	expect(repeat(kept, newest()), Applied)
	d := w.dataset(w.home)
	if rows := w.visible(&d, d.Block(newest())); len(rows) != 1 || d.Expiry != (Expiry{w.last, first.Before}) {
		t.Errorf("the repeat left %v, and the expiry at %v", rows, d.Expiry)
	}

	// A worker that read the blocks and then paused knows nothing of what has come or changed since.
	read := newest()
	w.ingest(row{kept.From, "wanted now"})
	expect(repeat(kept, read), Stale)
	w.configure(1, 0)
	expect(repeat(Always, read, newest()), Stale)
}

func TestReplicaWithOtherKeysIsNoticed(t *testing.T) {
	for name, spoil := range map[string]func(*Machine, *memory){
		"":             func(*Machine, *memory) {},
		"a lost key":   func(_ *Machine, m *memory) { m.batches.Remove(func(r Receipt) bool { return r.Key == keyIn(0) }) },
		"an extra key": func(_ *Machine, m *memory) { m.deletes.Add(Receipt{Key: keyIn(9)}) },
		"a horizon":    func(_ *Machine, m *memory) { m.horizon++ },
		"a receipt that changed in a snapshot": func(replica *Machine, m *memory) {
			snapshot, key := replica.Snapshot(nil), keyIn(0)
			snapshot[bytes.LastIndex(snapshot, key[:])+len(key)] ^= 1 // its content
			if err := replica.Restore(snapshot); err != nil {
				t.Fatal(err)
			}
		},
	} {
		w, expect := scripted(t, newWorld(1))
		w.append(w.home, w.data(Batch{Key: keyIn(1), Keyed: true}, row{start, "to be forgotten"}))
		w.now = start.Add(2 * window)
		w.append(w.home, w.data(Batch{Key: keyIn(0), Keyed: true}, row{start, "a"}))
		replica := NewMachine(w.layout, w.home)
		if err := replica.Restore(w.logs[w.home].Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		spoil(replica, replica.memories[w.id])
		mark := expect(w.append(w.home, &Mark{}), Applied)
		theirs, err := replica.Apply(w.last, w.now, Encode(&Mark{}))
		if noticed := string(theirs) != string(mark.encode()); err != nil || noticed != (name != "") {
			t.Errorf("%q: noticed is %v, and the error %v", name, noticed, err)
		}
	}
}

func TestDelayedSettingsCannotUndoLaterOnes(t *testing.T) {
	w, expect := scripted(t, newWorld(1))
	short := &Configure{w.id, Settings{Version: 1, Retention: time.Second, Requested: 1}, 1, "", Call{}, 0}
	expect(w.append(w.home, short), Applied)
	w.configure(1, time.Hour)
	expect(w.append(w.home, short), Stale)
}

func TestFloorStaysBehindPinsAndTheSecondCheckpoint(t *testing.T) {
	w, expect := scripted(t, threeBlocks())
	c := w.readers[w.home]
	floor := func(want logtypes.Position) {
		t.Helper()
		w.append(w.home, &Release{})
		if c.Floor != want {
			t.Fatalf("floor %d, want %d", c.Floor, want)
		}
	}
	expect(w.checkpoint(), Applied)
	first := w.last - 1
	floor(0)
	w.append(w.home, &Pin{"reader", 2})
	stale := w.last
	w.append(w.home, &Pin{"reader", 3})
	expect(w.checkpoint(), Applied)
	floor(3)
	expect(w.append(w.home, &Evict{"reader", stale}), Stale)
	expect(w.append(w.home, &Evict{"reader", stale + 1}), Applied)
	floor(first)

	w.append(w.home, &Mark{})
	expect(w.append(w.home, &Checkpoint{At: w.last, Blob: w.upload(row{}).Blob}), WrongDigest)
}

func TestReaderThatDiffersStopsAtAMark(t *testing.T) {
	w := threeBlocks()
	w.readers[w.home].datasets[w.id].Blocks[0].Rows++
	w.append(w.home, &Mark{})
	if w.failure == nil {
		t.Error("the digests agreed")
	}
}

func TestSnapshotsDoNotChange(t *testing.T) {
	w, _ := scripted(t, threeBlocks())
	w.delete("c", Interval{})
	d := w.dataset(w.home)
	before := codec.Encode(nil, d.code)
	w.append(w.home, w.restamp())
	w.append(w.home, &Expire{Dataset: w.id})
	w.append(w.home, w.compaction(all))
	w.ingest(row{start, "d"})
	w.collect()
	if !bytes.Equal(before, codec.Encode(nil, d.code)) {
		t.Error("later records changed a snapshot")
	}
}

func TestFieldsStartAfreshWithTheLastBlock(t *testing.T) {
	w, expect := scripted(t, newWorld(1))
	send := func(since logtypes.Position, fields ...Field) Verdict {
		r := w.data(Batch{}, row{start + logtypes.Time(w.last), "a"})
		r.Fields, r.FieldsSince = fields, since
		return w.append(w.home, r)
	}
	since := expect(send(0, Field{"b", Number}), Applied).FieldsSince
	expect(send(since, Field{"a", Boolean}, Field{"b", String}), Applied)
	if got := w.dataset(w.home).Fields; !slices.Equal(got, []Field{{"a", Boolean}, {"b", Number | String}}) {
		t.Errorf("got %v", got)
	}
	w.delete("", Always)
	expect(send(since), StaleFields)
}

func TestUnknownRecordIsAnError(t *testing.T) {
	for _, record := range [][]byte{{formatVersion + 1, byte(kindFor[Mark]())}, {formatVersion, 100}} {
		if _, err := NewMachine(Layout{1}, 0).Apply(1, start, record); !errors.Is(err, ErrTooNew) {
			t.Errorf("%v: %v", record, err)
		}
	}
}

// FuzzRecords applies any bytes that pass Check, after a real history. The
// reader must agree with the log, and the log must survive a snapshot.
func FuzzRecords(f *testing.F) {
	w := threeBlocks()
	a := Adopt{w.id, DefaultSettings, Route{1, 1, 2}}
	seeds := []Record{
		w.data(Batch{Keyed: true}, row{start, "a"}), w.compaction(all), w.restamp(), &Delete{Dataset: w.id, Covers: Always},
		&Expire{Dataset: w.id}, &Configure{w.id, Settings{Version: 2, Retention: 1, Autoscale: true, Requested: 2, EraseWithin: time.Hour}, 2, "caller", Call{}, 0}, &a, &Open{Adopt: a, Receipts: []Receipt{{}}, Last: true},
		&Converge{w.id, 1}, &Narrow{w.id, 1, 1, []Field{{"a", Number}}, 1}, &Drop{w.id, 1}, &Enlist{w.id}, &Purge{Dataset: w.id}, &Mark{},
		&Reexpire{w.id, Always, []BlockID{1}, true, true, 1}, &Checkpoint{At: 5}, &Pin{"r", 1}, &Evict{"r", 9}, &Release{}, &Collected{},
		&Postpone{w.id, 1, []BlobID{{}}},
	}
	for i, r := range seeds {
		f.Add(Encode(r), Encode(seeds[(i+1)%len(seeds)]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		w := threeBlocks()
		for _, b := range [][]byte{first, second, first} {
			_, _ = w.logs[0].Inspect(b)
			if r, err := Decode(b); err == nil {
				w.append(w.home, r)
			}
		}
		restored := NewMachine(w.layout, 0)
		if err := restored.Restore(w.logs[0].Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		w.logs[0] = restored
		w.append(w.home, &Mark{})
		if w.failure != nil {
			t.Fatal(w.failure)
		}
	})
}

// BenchmarkReplay is a reader's cost for each record: 200 blocks, then their compaction.
func BenchmarkReplay(b *testing.B) {
	w := newWorld(1)
	var entries []logtypes.Entry
	m := NewMachine(w.layout, 0)
	for pos := logtypes.Position(1); len(entries) < 200_000; pos++ {
		var r Record = w.data(Batch{Key: KeyOf(fmt.Sprint(pos)), Keyed: true}, row{start, "a"})
		if d := m.catalog.Dataset(w.id); pos%201 == 0 {
			c := &Compaction{Dataset: w.id, Stamp: pos - 1, Outputs: []Upload{w.upload(row{start, "a"})}}
			for _, fresh := range d.Blocks[len(d.Blocks)-200:] {
				c.Inputs = append(c.Inputs, fresh.ID)
			}
			r = c
		}
		e := logtypes.Entry{Position: pos, Time: start, Record: Encode(r)}
		e.Verdict, _ = m.Apply(pos, start, e.Record)
		entries = append(entries, e)
	}
	for b.Loop() {
		c := NewCatalog(w.layout, 0)
		for _, e := range entries {
			if r, err := c.Replay(e); r == nil {
				b.Fatal("void or unreadable: ", err)
			}
		}
	}
	b.ReportMetric(float64(b.N*len(entries))/b.Elapsed().Seconds(), "records/s")
}

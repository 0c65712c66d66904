package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// found is what a replay saw.
type found struct {
	records []string
	lost    []logtypes.Shard
	lostAny bool
}

func (f *found) Lost(shard logtypes.Shard) { f.lost = append(f.lost, shard) }
func (f *found) LostAny()                  { f.lostAny = true }
func (f *found) Record(_ logtypes.Shard, _ Ref, body []byte) error {
	f.records = append(f.records, string(body))
	return nil
}

func (f *found) sawDamage() bool { return f.lostAny || len(f.lost) > 0 }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(seed uint64) *disk.Fake { return disk.NewFake(rand.New(rand.NewPCG(seed, 0))) }

func open(t *testing.T, dir disk.Dir) (*Log, *found) {
	t.Helper()
	f := &found{}
	l, err := Open(Options{Dir: dir, SegmentBytes: 200}, f)
	must(t, err)
	return l, f
}

// add appends the records to shards 0, 1 and so on.
func add(l *Log, records ...string) (refs []Ref) {
	for i, record := range records {
		refs = append(refs, l.Append(logtypes.Shard(i), func(dst []byte) []byte { return append(dst, record...) }))
	}
	return refs
}

func commit(t *testing.T, l *Log) {
	t.Helper()
	for b := l.Take(); b != nil; b = l.Take() {
		must(t, b.Write())
		l.Done()
	}
}

// filled returns a log of three segments, each with two batches of two records.
func filled(t *testing.T) (dir *disk.Fake, l *Log, records []string, refs []Ref) {
	dir = newDisk(1)
	l, _ = open(t, dir)
	for i := range 6 {
		batch := []string{fmt.Sprintf("first of batch %d", i), fmt.Sprintf("second of batch %d", i)}
		records, refs = append(records, batch...), append(refs, add(l, batch...)...)
		commit(t, l)
	}
	return dir, l, records, refs
}

func TestEveryFlippedBitIsReportedOrHarmless(t *testing.T) {
	dir, l, records, _ := filled(t)
	for _, extent := range l.Extents() {
		for bit := int64(0); ; bit++ {
			damaged := dir.Clone()
			if !damaged.FlipBit(extent.Segment.fileName(), bit) {
				break
			}
			matters := bit/8 < extent.Bytes // beyond that is only the receipt
			if err := Verify(damaged, extent); errors.Is(err, ErrDamaged) != matters {
				t.Fatalf("bit %d of %+v: Verify says %v", bit, extent, err)
			}
			if _, f := open(t, damaged); f.sawDamage() != matters || !matters && !slices.Equal(f.records, records) {
				t.Fatalf("bit %d of %+v: found %+v", bit, extent, f)
			}
		}
	}
}

func TestDamageToABodyCostsOnlyItsShard(t *testing.T) {
	dir, l, records, refs := filled(t)
	last := refs[len(refs)-1]
	dir.FlipBit(last.Segment.fileName(), 8*(last.Offset+recordHeaderBytes))
	if _, err := read(l, last); !errors.Is(err, ErrDamaged) {
		t.Errorf("Read: %v", err)
	}
	for range 2 { // and it is not forgotten by starting again
		l, f := open(t, dir)
		if f.lostAny || !slices.Equal(f.lost, []logtypes.Shard{1}) || !slices.Equal(f.records[:11], records[:11]) {
			t.Errorf("found %+v", f)
		}
		add(l, "more")
		commit(t, l)
	}
}

func TestMissingOrShortenedSegmentIsDamage(t *testing.T) {
	dir, _, _, refs := filled(t)
	missing, short := dir.Clone(), dir.Clone()
	must(t, missing.Remove(Segment(2).fileName()))
	file, err := short.Open(Segment(2).fileName())
	must(t, err)
	must(t, file.Truncate(refs[6].Offset-batchHeaderBytes)) // between two batches
	for _, dir := range []*disk.Fake{missing, short} {
		if _, f := open(t, dir); !f.lostAny {
			t.Errorf("found %+v", f)
		}
	}
}

func TestTornBatchIsNotDamage(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range uint64(300) {
		dir := newDisk(seed)
		var want []string
		for range 4 {
			l, f := open(t, dir)
			batch := []string{fmt.Sprintf("%01000d", seed), "end"}
			kept := len(f.records) > len(want)
			outcomes[kept]++
			if kept {
				want = append(want, batch...)
			}
			if f.sawDamage() || !slices.Equal(f.records, want) {
				t.Fatalf("seed %d: found %+v", seed, f)
			}
			if seed%2 == 0 { // otherwise the torn batch is the first of its file
				add(l, "synced")
				commit(t, l)
				want = append(want, "synced")
			}
			add(l, batch...)
			dir.SetHook(func(op disk.Op, _ string) error {
				if op == disk.OpSync {
					return disk.ErrFull
				}
				return nil
			})
			if err := l.Take().Write(); err == nil || errors.Is(err, disk.ErrFull) {
				t.Fatalf("a failed sync must be fatal: %v", err)
			}
			dir = dir.Crash()
		}
	}
	if outcomes[true] == 0 {
		t.Error("no unsynced batch ever survived")
	}
}

func TestReadAndDrop(t *testing.T) {
	dir, l, _, refs := filled(t)
	keepFrom := l.Roll()
	ref := add(l, "kept")[0]
	l.DropBefore(keepFrom)
	check := func(when string) {
		if body, err := read(l, ref); err != nil || string(body) != "kept" {
			t.Errorf("%s: read %q, %v", when, body, err)
		}
	}
	check("open")
	b := l.Take()
	check("being written")
	must(t, b.Write())
	l.Done()
	commit(t, l)
	check("durable")
	if _, err := read(l, refs[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("a dropped record: %v", err)
	}
	if _, f := open(t, dir.Crash()); f.sawDamage() || !slices.Equal(f.records, []string{"kept"}) {
		t.Errorf("found %+v", f)
	}
}

func TestAnotherOwnersFolderIsRefused(t *testing.T) {
	dir, _, _, _ := filled(t)
	if _, err := Open(Options{Dir: dir, Owner: 1}, &found{}); !errors.Is(err, ErrForeign) {
		t.Errorf("got %v", err)
	}
}

func read(l *Log, ref Ref) ([]byte, error) {
	if l.IsBuffered(ref) {
		return l.ReadBuffered(ref), nil
	}
	return ReadRecord(l.dir, ref)
}

func TestEmptiedNewestFilesAreDamageUnlessACrashCouldLeaveThem(t *testing.T) {
	zero := func(dir disk.Dir, segment Segment) error {
		file, err := dir.Open(segment.fileName())
		must(t, err)
		size, _ := file.Size()
		_, err = file.WriteAt(make([]byte, size), 0)
		return err
	}
	remove := func(dir disk.Dir, segment Segment) error { return dir.Remove(segment.fileName()) }
	for name, spoil := range map[string]func(disk.Dir, Segment) error{"zeroed": zero, "removed": remove} {
		dir, _, _, _ := filled(t)
		must(t, zero(dir, 3))
		if _, f := open(t, dir.Clone()); f.sawDamage() {
			t.Errorf("with only the newest file zeroed: %+v", f)
		}
		must(t, spoil(dir, 2))
		for start := range 4 {
			l, f := open(t, dir)
			if f.lostAny != (start < 3) {
				t.Errorf("start %d with the one before %s too: %+v", start, name, f)
			}
			if start == 2 {
				l.DropBefore(l.Roll())
			}
			if start > 0 {
				add(l, "more")
				commit(t, l)
			}
		}
	}
}

// cachedDir reads each file from a copy, as from the page cache, until that is dropped.
type cachedDir struct {
	disk.Dir
	cache disk.Dir
}

type cachedFile struct {
	disk.File
	cache disk.Dir
	name  string
}

func (d cachedDir) Open(name string) (disk.File, error) {
	f, err := d.Dir.Open(name)
	return cachedFile{f, d.cache, name}, err
}

func (f cachedFile) Uncache(_, _ int64) { _ = f.cache.Remove(f.name) }

func (f cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	if cached, err := f.cache.Open(f.name); err == nil {
		return cached.ReadAt(p, offset)
	}
	return f.File.ReadAt(p, offset)
}

func TestScrubsAndStartsReadTheDeviceAndNotTheCache(t *testing.T) {
	dir, l, _, refs := filled(t)
	good := dir.Clone()
	dir.FlipBit(refs[0].Segment.fileName(), 8*(refs[0].Offset+recordHeaderBytes))
	if err := Verify(cachedDir{dir, good.Clone()}, l.Extents()[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("Verify says %v", err)
	}
	if _, f := open(t, cachedDir{dir, good}); !f.sawDamage() {
		t.Errorf("a start found %+v", f)
	}
}

func TestARecordTooLargeToReadBackFailsItsBatchAndDropsNothing(t *testing.T) {
	dir, l, records, _ := filled(t)
	l.maxRecordBytes = 100
	l.DropBefore(l.Roll())
	add(l, fmt.Sprintf("%0100d", 0))
	if err := l.Take().Write(); err == nil || errors.Is(err, disk.ErrFull) {
		t.Errorf("the write says %v", err)
	}
	if _, f := open(t, dir); f.sawDamage() || !slices.Equal(f.records, records) {
		t.Errorf("found %+v", f)
	}
}

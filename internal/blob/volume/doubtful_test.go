package volume

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// threeChunks is a size that still goes to a segment.
const threeChunks = 2*checksum.ChunkBytes + 1000

// spoilChunk flips a bit in one chunk of a copy, past the bytes that onDisk looks for.
func (f *fixture) spoilChunk(name string, chunk int64) {
	at, _, _ := f.locate(name)
	f.dir.FlipBit(at.fileName(), 8*(record{name, at}.end()-int64(at.size)+chunk*checksum.ChunkBytes+500))
}

// readableChunks fails the test on wrong bytes.
func (f *fixture) readableChunks(name string) (readable []int64) {
	f.t.Helper()
	content := contentOf(name)
	for at := int64(0); at < int64(len(content)); at += checksum.ChunkBytes {
		if r, err := f.Read(name, at, 1); err == nil {
			readable = append(readable, at/checksum.ChunkBytes)
			if !bytes.HasPrefix(content[at:], r.Data) {
				f.t.Errorf("%s: wrong bytes at %d", name, at)
			}
		}
	}
	return readable
}

// tornWrites returns disks that lost power during the put of a name, and have some of its chunks but not all.
func tornWrites(t *testing.T, name string) (torn []*disk.Fake) {
	f := open(t, newDisk(1))
	f.dir.SetHook(func(op disk.Op, _ string) error {
		for try := 0; op == disk.OpSync && try < 5000 && len(torn) < 5; try++ {
			image := f.dir.Crash()
			if e, _ := open(t, image.Clone()).Stat(name); e.Damaged {
				torn = append(torn, image)
			}
		}
		return nil
	})
	if err := f.put(name); err != nil || len(torn) == 0 {
		t.Fatalf("no power cut left a part of the write: %v", err)
	}
	return torn
}

func TestATornWriteIsNeitherHeldNorDamage(t *testing.T) {
	name := nameOf(0, threeChunks)
	for _, dir := range tornWrites(t, name) {
		want := open(t, dir.Clone()).readableChunks(name)
		for start := range 4 {
			f := open(t, dir)
			f.Verify(name)
			f.upkeepAfter(testEraseAfter) // which moves it
			f.upkeepAfter(listEvery)
			f.Verify(name)
			at, _, _ := f.locate(name)
			if tally := f.Tallies()[at.group]; tally != (Tally{Doubtful: 1}) || f.Stats().Damaged > 0 || f.DamageFound() > 0 {
				t.Fatalf("start %d: %+v, %+v, and %d damaged copies found", start, tally, f.Stats(), f.DamageFound())
			}
			if got := f.readableChunks(name); len(got) == 0 || !slices.Equal(got, want) || !errors.Is(f.read(name), blob.ErrDamaged) {
				t.Fatalf("start %d: the chunks %v are left of %v, and the whole gives %v", start, got, want, f.read(name))
			}
			if start%2 == 0 {
				f.Close()
			}
			dir = f.dir.Crash()
		}
	}
}

func TestATornWriteIsListedDeletedAndErased(t *testing.T) {
	name := nameOf(0, threeChunks)
	for _, dir := range tornWrites(t, name) {
		for _, moved := range []bool{false, true} {
			f := open(t, dir.Clone())
			if moved {
				f.upkeepAfter(0)
			}
			if listed := f.List("o/", "", 10); len(listed) != 1 || listed[0].Name != name {
				t.Fatalf("the search for orphans would find %v", listed)
			}
			f.Delete([]string{name})
			f.upkeepAfter(0)
			if err := f.Erase("o/0000/"); err != nil || f.dir.Used() > 0 || f.Stats().Copies > 0 || *f.Tallies() != *open(t, newDisk(1)).Tallies() {
				t.Errorf("%d bytes are left, %+v: %v", f.dir.Used(), f.Stats(), err)
			}
		}
	}
}

func TestAPutReplacesATornWrite(t *testing.T) {
	name := nameOf(0, threeChunks)
	for _, dir := range tornWrites(t, name) {
		f := open(t, dir)
		if err := f.put(name); err != nil {
			t.Fatal(err)
		}
		for _, f := range []*fixture{f, open(t, f.dir.Crash()), open(t, f.dir.Clone())} {
			f.mustHave(name)
			at, _, _ := f.locate(name)
			if tally := f.Tallies()[at.group]; tally.Copies != 1 || tally.NeedsRepair() {
				t.Errorf("%+v", tally)
			}
		}
	}
}

// A crash in a move or a repair leaves two records, and each may have chunks that the other lacks.
func TestTwoDamagedRecordsOfANameLoseNoChunk(t *testing.T) {
	name := nameOf(0, threeChunks)
	for _, test := range []struct{ spoilt, others, want []int64 }{
		{[]int64{0}, []int64{0, 1}, []int64{1, 2}},
		{[]int64{0, 1}, []int64{0}, []int64{1, 2}},
		{[]int64{0, 1}, []int64{1, 2}, []int64{0, 2}},
		{[]int64{0, 2}, []int64{1}, []int64{0, 1, 2}},
	} {
		for _, listed := range []bool{false, true} {
			t.Run(fmt.Sprint(test, listed), func(t *testing.T) {
				f := open(t, newDisk(1))
				f.fill(1, threeChunks)
				if listed {
					f.young.seal(nil)
				}
				for _, chunk := range test.spoilt {
					f.spoilChunk(name, chunk)
				}
				f.index.remove(name) // so that the record is not marked as dead
				if err := f.Restore(name, checksum.Seal(name, contentOf(name))); err != nil {
					t.Fatal(err)
				}
				for _, chunk := range test.others {
					f.spoilChunk(name, chunk)
				}
				for start := range 2 {
					f = open(t, f.dir.Crash())
					f.upkeepAfter(testEraseAfter)
					if got := f.readableChunks(name); !slices.Equal(got, test.want) {
						t.Errorf("start %d: the chunks %v are left", start, got)
					}
				}
			})
		}
	}
}

func TestARecordThatIsCutShortKeepsItsFirstChunks(t *testing.T) {
	for _, listed := range []bool{false, true} {
		f := open(t, newDisk(1))
		name := f.fill(1, threeChunks)[0]
		if listed {
			f.Close()
		}
		at, _, _ := f.locate(name)
		dir := f.dir.Clone()
		file, err := dir.Open(at.fileName())
		if err != nil || file.Truncate(record{name, at}.end()-1) != nil {
			t.Fatal("cannot shorten the segment", err)
		}
		f = open(t, dir)
		f.upkeepAfter(testEraseAfter)
		if got := f.readableChunks(name); !slices.Equal(got, []int64{0, 1}) || (f.Stats().Damaged == 1) != listed {
			t.Errorf("listed: %v; the chunks %v are left, %+v", listed, got, f.Stats())
		}
	}
}

func TestOneDamagedByteOfAHeaderCostsNoChunk(t *testing.T) {
	for what, sizes := range map[string][]int{
		"one chunk": {500}, "after another record": {500, threeChunks}, "after a gap": {500, bulkBytes}, "a file of its own": {10 * bulkBytes},
	} {
		f := open(t, newDisk(1))
		f.cfg.LargeBytes = 2 * bulkBytes
		var names []string
		for _, size := range sizes {
			names = append(names, f.fill(1, size)...)
		}
		name := names[len(names)-1]
		at, _, _ := f.locate(name)
		f.dir.Remove(at.file.name(tableSuffix))
		for i := range int64(headerBytes + len(name)) {
			dir := f.dir.Clone()
			for _, bit := range []int64{i % 8, (i + 3) % 8} {
				dir.FlipBit(at.fileName(), 8*(int64(at.offset)+i)+bit)
			}
			for start := range 2 {
				g := open(t, dir)
				if err := g.read(name); err != nil {
					t.Fatalf("%s, byte %d, start %d: %v", what, i, start, err)
				}
				g.upkeepAfter(testEraseAfter)
				g.mustHave(names...)
				dir = g.dir.Crash()
			}
		}
	}
}

// spoilHeader overwrites all of a record's header.
func (f *fixture) spoilHeader(name string) {
	at, _, _ := f.locate(name)
	for i := range int64(headerBytes + len(name)) {
		f.dir.FlipBit(at.fileName(), 8*(int64(at.offset)+i))
	}
}

func TestAListedCopyIsReadAndReplacedWhateverItsHeaderHas(t *testing.T) {
	for _, size := range []int{500, threeChunks, testLargeBytes} {
		f := open(t, newDisk(1))
		name := f.fill(1, size)[0]
		f.upkeepAfter(listEvery)
		f.spoilHeader(name)
		f = open(t, f.dir.Clone())
		f.mustHave(name)
		scrubbed := open(t, f.dir.Clone())
		scrubbed.Verify(name)
		if scrubbed.Stats().Damaged != 1 {
			t.Errorf("%d bytes: the scrub finds no damage", size)
		}
		if err := f.put(name); err != nil {
			t.Fatal(err)
		}
		f.Verify(name)
		if f.Stats().Damaged != 0 {
			t.Errorf("%d bytes: a repeated put has left the damaged header", size)
		}
	}
}

package volume

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
	stored "github.com/lanternwatch/shardlog/test/fixture"
)

// putTogether stores objects of those sizes in one batch.
func (f *fixture) putTogether(sizes ...int) (names []string) {
	f.t.Helper()
	var objects []Object
	for i, size := range sizes {
		name := nameOf(f.Stats().Copies+i, size)
		objects, names = append(objects, Object{Name: name, Span: checksum.Seal(name, contentOf(name))}), append(names, name)
	}
	f.PutAll(objects)
	f.mustHave(names...)
	return names
}

// loseLists is what a power cut or a full disk may do, since no list is synced.
func (f *fixture) loseLists() {
	files, _ := f.dir.List()
	for _, file := range files {
		if _, suffix, _ := parseFileName(file); suffix == tableSuffix || file == manifestName {
			f.dir.Remove(file)
		}
	}
}

// OPN2. The disk still has the tables and the data.
func TestACopyThatIsNotListedYetOutlivesItsHeader(t *testing.T) {
	for what, write := range map[string]func(*fixture) []string{
		"alone":          func(f *fixture) []string { return f.fill(1, threeChunks) },
		"one by one":     func(f *fixture) []string { return f.fill(4, 50) },
		"in one batch":   func(f *fixture) []string { return f.putTogether(0, 50, threeChunks, 50) },
		"large":          func(f *fixture) []string { return f.fill(2, testLargeBytes) },
		"in many slices": func(f *fixture) []string { return f.fill(1, 2*leastSliceBytes) },
		"between gaps": func(f *fixture) []string {
			return slices.Concat(f.fill(1, 50), f.putTogether(slices.Repeat([]int{threeChunks}, 6)...), f.fill(1, 50))
		},
		"moved": func(f *fixture) []string {
			names := f.fill(11, 3000)
			f.Delete(names[2:])
			f.upkeepAfter(testEraseAfter)
			return names[:2]
		},
	} {
		f := open(t, newDisk(1))
		names := write(f)
		f.loseLists()
		spoilt := [][]string{names}
		for _, name := range names {
			spoilt = append(spoilt, []string{name})
		}
		for _, spoilt := range spoilt {
			t.Run(fmt.Sprint(what, spoilt), func(t *testing.T) {
				g := open(t, f.dir.Crash())
				g.loseLists()
				for _, name := range spoilt {
					g.spoilHeader(name)
				}
				for range 2 {
					g = open(t, g.dir.Crash())
					g.mustHave(names...)
					g.upkeepAfter(testEraseAfter)
				}
				g.Delete(names)
				g.upkeepAfter(testEraseAfter)
				if g.dir.Used() > 0 {
					t.Errorf("%d bytes are left once all is deleted", g.dir.Used())
				}
			})
		}
	}
}

// Wherever a run of bytes is destroyed, the copies whose tables and data it misses are kept.
func TestARunOfDamageCostsOnlyTheCopiesWhoseBodiesItHits(t *testing.T) {
	f := open(t, newDisk(1))
	names := slices.Concat(f.fill(2, 40), f.putTogether(40, 40, 40), f.fill(1, 40))
	last, _, _ := f.locate(names[len(names)-1])
	size := f.segments[last.file].size
	for _, length := range []int64{2, 29, 70} {
		for from := int64(0); from < size; from += 5 {
			dir := f.dir.Clone()
			for i := range length {
				dir.FlipBit(last.fileName(), 8*(from+i)+i%8)
			}
			g := open(t, dir)
			for _, name := range names {
				at, _, _ := f.locate(name)
				body := extentOf(name, at)
				if missed := from+length <= int64(body.offset) || from >= int64(body.offset+body.length); missed && g.read(name) != nil {
					t.Fatalf("%d bytes at %d have cost %s", length, from, name)
				}
			}
		}
	}
}

func TestAnEchoBringsNoDeletedCopyBack(t *testing.T) {
	for _, erased := range []bool{false, true} {
		f := open(t, newDisk(1))
		names := f.putTogether(3000, 3000, 3000)
		f.spoilHeader(names[0])
		f.Delete(names[:1])
		f.upkeepAfter(0)
		if erased { // and its mark is lost
			at, _, _ := f.locate(names[1])
			f.upkeepAfter(testEraseAfter)
			f.dir.Remove(at.file.name(marksSuffix))
		}
		f.loseLists()
		f = open(t, f.dir.Clone())
		f.upkeepAfter(0)
		if _, back := f.Stat(names[0]); back || f.onDisk(names[0]) {
			t.Errorf("erased: %v; it is back: %v, or on the disk", erased, back)
		}
		f.mustHave(names[1:]...)
	}
}

// Echoes are no dead space, or a disk that is short of room would rewrite a segment of small copies again and again.
func TestEchoesAreNotReclaimed(t *testing.T) {
	f := open(t, newDisk(1))
	f.fill(3, 10)
	f.full.Store(true)
	f.upkeepAfter(testEraseAfter)
	if s := f.Stats(); s.MovedBytes != 0 || s.DeadBytes != 0 {
		t.Errorf("%+v", s)
	}
}

// A disk with no room has no tables, so its echoes must outlast the freeing of their neighbours.
func TestEchoesOutliveTheHollowingOfTheirSegment(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 256<<10)
	var names []string
	for range 5 {
		names = append(names, f.putTogether(slices.Repeat([]int{9000}, 6)...)...)
	}
	f.young.seal(nil)
	f.loseLists()
	kept := f.deleteTwoOfThree(names)
	f.dir.SetCapacity(f.dir.Used())
	var killed []*disk.Fake
	punched := false
	f.dir.SetHook(func(op disk.Op, _ string) error {
		punched = punched || op == disk.OpPunch
		if punched && op == disk.OpSync {
			killed = append(killed, f.dir.Clone())
		}
		return nil
	})
	f.upkeepAfter(0)
	if len(killed) == 0 {
		t.Fatal("nothing was freed in place")
	}
	for _, dir := range killed {
		g := open(t, dir)
		for _, name := range kept {
			g.spoilHeader(name)
		}
		open(t, dir.Clone()).mustHave(kept...)
	}
}

func TestStoredEchoes(t *testing.T) {
	content := func(name string) []byte { return bytes.Repeat([]byte(name), testLargeBytes/len("large")) }
	names := []string{"a", "bb", "large"}
	v := openFolder(t, stored.Dir(t, "echoes", func(path string) {
		v := openFolder(t, path)
		for _, name := range names {
			if err := v.Put(name, checksum.Seal(name, content(name))); err != nil {
				t.Fatal(err)
			}
			at, _, _ := v.locate(name)
			file, err := v.cfg.Dir.Open(at.fileName())
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if _, err := file.WriteAt(make([]byte, headerBytes+len(name)), int64(at.offset)); err != nil {
				t.Fatal(err)
			}
		}
	}))
	defer v.Close()
	for _, name := range names {
		if got, err := v.Read(name, 0, blob.ToEnd); err != nil || !bytes.Equal(got.Data, content(name)) {
			t.Errorf("%s: %v, or wrong bytes", name, err)
		}
	}
}

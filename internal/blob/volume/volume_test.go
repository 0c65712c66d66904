package volume

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/disk"
)

const (
	testLargeBytes = 20_000
	testEraseAfter = time.Minute
)

// fixture is a volume with tiny segments and a clock that the test moves.
type fixture struct {
	*Volume
	t     *testing.T
	dir   *disk.Fake
	clock atomic.Int64
}

func newDisk(seed uint64) *disk.Fake { return disk.NewFake(rand.New(rand.NewPCG(seed, 0))) }

func open(t *testing.T, dir *disk.Fake) *fixture {
	t.Helper()
	f := &fixture{t: t, dir: dir}
	now := func() time.Time { return time.Unix(1e9, f.clock.Load()) }
	var err error
	f.Volume, err = Open(Config{Dir: dir, SegmentBytes: 32 << 10, LargeBytes: testLargeBytes, EraseAfter: testEraseAfter, Now: now}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// A name ends in its object's size, so the name alone tells what to expect.
func nameOf(i, size int) string { return fmt.Sprintf("o/%04d/%d", i, size) }

func contentOf(name string) []byte {
	var i, size int
	fmt.Sscanf(name, "o/%d/%d", &i, &size)
	return blobtest.Content(name, size)
}

func (f *fixture) put(name string) error { return f.Put(name, checksum.Seal(name, contentOf(name))) }

func (f *fixture) fill(count, size int) (names []string) {
	f.t.Helper()
	for range count {
		names = append(names, nameOf(f.Stats().Copies, size))
		if err := f.put(names[len(names)-1]); err != nil {
			f.t.Fatal(err)
		}
	}
	return names
}

// read fails the test on wrong bytes, and returns any error.
func (f *fixture) read(name string) error {
	f.t.Helper()
	r, err := f.Read(name, 0, blob.ToEnd)
	if err == nil && !bytes.Equal(r.Data, contentOf(name)) {
		f.t.Errorf("%s: wrong bytes", name)
	}
	return err
}

func (f *fixture) mustHave(names ...string) {
	f.t.Helper()
	for _, name := range names {
		if err := f.read(name); err != nil {
			f.t.Fatalf("%s: %v", name, err)
		}
	}
}

func (f *fixture) upkeepAfter(d time.Duration) {
	f.t.Helper()
	f.clock.Add(int64(d))
	if err := f.Upkeep(f.t.Context()); err != nil {
		f.t.Error(err)
	}
}

func (f *fixture) onDisk(name string) bool {
	files, _ := f.dir.List()
	needle := contentOf(name)[100:132]
	return slices.ContainsFunc(files, func(file string) bool {
		content, _ := f.readSidecar(file)
		return bytes.Contains(content, needle)
	})
}

// TestCrashAtEveryStep stops the volume before each disk operation of a busy
// history, once as kill -9 would and once as a power cut might.
func TestCrashAtEveryStep(t *testing.T) {
	type image struct {
		what          string
		dir           *disk.Fake
		kept, deleted []string
	}
	f := open(t, newDisk(1))
	var (
		mu              sync.Mutex
		kept            = map[string]bool{}
		deleted, synced []string
		images          []image
	)
	f.dir.SetHook(func(op disk.Op, file string) error {
		if op != disk.OpRead {
			mu.Lock()
			defer mu.Unlock()
			step, names := fmt.Sprintf(" before %s %s", op, file), slices.Collect(maps.Keys(kept))
			images = append(images, image{"kill" + step, f.dir.Clone(), names, deleted}, image{"power cut" + step, f.dir.Crash(), names, synced})
		}
		return nil
	})
	locked := func(change func()) { mu.Lock(); change(); mu.Unlock() }
	rng := rand.New(rand.NewPCG(2, 0))
	for round := range 12 {
		var toRemove []string
		for _, name := range slices.Sorted(maps.Keys(kept)) {
			if rng.IntN(4) < round%4 {
				toRemove = append(toRemove, name)
			}
		}
		var work sync.WaitGroup
		for i := range 8 {
			name := nameOf(round*8+i, []int{0, 300, 3000, 9000, 3000, testLargeBytes}[rng.IntN(6)])
			work.Go(func() {
				if err := f.put(name); err != nil {
					t.Error(err)
				}
				locked(func() { kept[name] = true })
			})
		}
		locked(func() {
			maps.DeleteFunc(kept, func(name string, _ bool) bool { return slices.Contains(toRemove, name) })
		})
		f.Delete(toRemove)
		locked(func() { deleted = slices.Concat(deleted, toRemove) })
		f.upkeepAfter(testEraseAfter / 2)
		locked(func() { synced = deleted })
		work.Wait()
	}
	// Whether the rounds above erased in place depends on how their puts fell
	// into segments, so end with a history that always does.
	f.young.seal(nil)
	last := []string{nameOf(1000, 3000), nameOf(1001, 3000), nameOf(1002, 3000)}
	for _, name := range last {
		if err := f.put(name); err != nil {
			t.Fatal(err)
		}
		kept[name] = true
	}
	delete(kept, last[1])
	f.Delete(last[1:2])
	deleted = slices.Concat(deleted, last[1:2])
	f.upkeepAfter(testEraseAfter)
	synced = deleted
	f.Close()
	if s := f.Stats(); s.MovedBytes == 0 || s.ErasedBytes == 0 {
		t.Fatalf("the history missed a kind of upkeep: %+v", s)
	}

	for _, im := range images {
		t.Run(strings.Fields(im.what)[0], func(t *testing.T) {
			t.Log(im.what)
			g := open(t, im.dir)
			g.upkeepAfter(2 * testEraseAfter)
			for _, g := range []*fixture{g, open(t, im.dir.Crash())} {
				g.mustHave(im.kept...)
				for _, name := range im.deleted {
					if err := g.read(name); !errors.Is(err, blob.ErrNotFound) {
						t.Errorf("deleted %s: %v", name, err)
					}
				}
			}
		})
	}
}

// A put that was cut short by kill -9 may be whole in the page cache. If it is
// repeated and acknowledged on that strength, it must survive a power cut.
func TestFoundCopyIsMadeDurable(t *testing.T) {
	for seed := range uint64(20) {
		f, name := open(t, newDisk(seed)), nameOf(0, 5000)
		f.dir.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpSync || op == disk.OpTruncate {
				return errors.New("killed")
			}
			return nil
		})
		f.put(name)
		f.dir.SetHook(nil)
		g := open(t, f.dir)
		g.mustHave(name)
		if err := g.put(name); err != nil {
			t.Fatal(err)
		}
		open(t, f.dir.Crash()).mustHave(name)
	}
}

func TestAnyFlippedBitCostsAtMostOneCopy(t *testing.T) {
	f := open(t, newDisk(1))
	names := slices.Concat(f.fill(5, 9000), f.fill(3, 50), f.fill(1, testLargeBytes))
	f.Delete(names[:1])
	names = names[1:]
	f.upkeepAfter(0)
	files, _ := f.dir.List()
	rng := rand.New(rand.NewPCG(3, 0))
	noticed := 0
	for _, file := range files {
		for at := int64(0); ; at += 1 + at/48 {
			dir := f.dir.Clone()
			if !dir.FlipBit(file, at*8+rng.Int64N(8)) {
				break
			}
			g, bad := open(t, dir), 0
			for _, name := range names {
				if r, err := g.Read(name, 10, 20); err == nil && !bytes.Equal(r.Trim(10, 30), contentOf(name)[10:30]) {
					t.Fatalf("%s at %d: wrong range of %s", file, at, name)
				}
				if g.read(name) != nil {
					bad++
					if err := g.put(name); err != nil {
						t.Fatal(err)
					}
				}
			}
			noticed += bad
			if bad > 1 || g.Stats().Damaged > 0 {
				t.Fatalf("%s at %d: %d copies lost, %+v", file, at, bad, g.Stats())
			}
			open(t, dir.Crash()).mustHave(names...)
		}
	}
	if noticed == 0 {
		t.Error("no flip hit a copy")
	}
}

// KN16. The copy's first chunk is damaged, and its second may be the last that any disk has.
func TestDamagedCopyOutlivesItsSegment(t *testing.T) {
	f := open(t, newDisk(1))
	names := f.fill(8, checksum.ChunkBytes+1000)
	name := names[0]
	at, _, _ := f.locate(name)
	f.dir.FlipBit(at.fileName(), 8*1000)
	f.Delete(names[1:])
	f.upkeepAfter(testEraseAfter)
	if e, _ := f.Stat(name); !e.Damaged || f.segments[at.file] != nil || slices.ContainsFunc(names[1:], f.onDisk) {
		t.Errorf("the copy is %+v, and its segment %+v", e, f.segments[at.file])
	}
	for _, f := range []*fixture{f, open(t, f.dir.Clone())} {
		if r, err := f.Read(name, checksum.ChunkBytes, blob.ToEnd); err != nil || !bytes.Equal(r.Data, contentOf(name)[checksum.ChunkBytes:]) {
			t.Errorf("the intact chunk is gone: %v", err)
		}
		if err := f.read(name); !errors.Is(err, blob.ErrDamaged) {
			t.Errorf("the whole copy gives %v", err)
		}
	}
	if err := f.Put(name, checksum.Seal(name, []byte("other"))); !errors.Is(err, blob.ErrConflict) {
		t.Errorf("other bytes: %v", err)
	}
	f.Delete(names[:1])
	f.upkeepAfter(testEraseAfter)
	if f.dir.Used() != 0 {
		t.Errorf("%d bytes are left once it is deleted", f.dir.Used())
	}
}

func TestDeletedBytesLeaveTheDisk(t *testing.T) {
	for _, restart := range []bool{false, true} {
		f := open(t, newDisk(1))
		names := slices.Concat(f.fill(40, 3000), f.fill(2, testLargeBytes))
		toRemove := slices.Concat(names[:1], names[12:21], names[39:41]) // a little of one segment, most of another
		f.Delete(toRemove)
		if !f.onDisk(toRemove[0]) {
			t.Fatal("the search of the disk finds nothing")
		}
		if err := f.put(toRemove[0]); !errors.Is(err, ErrDeleted) {
			t.Errorf("late copy: %v", err)
		}
		if restart {
			f = open(t, f.dir.Clone())
		}
		f.upkeepAfter(testEraseAfter)
		f = open(t, f.dir.Crash())
		for _, name := range names {
			if want := !slices.Contains(toRemove, name); f.onDisk(name) != want || (f.read(name) == nil) != want {
				t.Errorf("%s: on disk %v, want %v", name, f.onDisk(name), want)
			}
		}
		f.Delete(names)
		f.upkeepAfter(testEraseAfter)
		if files, _ := f.dir.List(); len(files) > 0 || *f.Tallies() != *open(t, newDisk(1)).Tallies() {
			t.Errorf("an emptied volume has %v", files)
		}
	}
}

func TestSurvivorsAreMovedOnce(t *testing.T) {
	f := open(t, newDisk(1))
	var survivors int64
	for range 30 {
		names := f.fill(11, 3000)
		f.Delete(names[1:])
		f.deleted = tombstones{} // fill uses the names again
		survivors += storedBytes(names[0], 3000)
		f.upkeepAfter(testEraseAfter)
	}
	if s := f.Stats(); s.MovedBytes != survivors || s.DeadBytes != 0 {
		t.Errorf("%+v, for %d bytes of survivors", s, survivors)
	}
}

func TestReadsRaceWithMoves(t *testing.T) {
	f := open(t, newDisk(1))
	var mu sync.Mutex
	var kept []string
	var stop atomic.Bool
	var work sync.WaitGroup
	for range 2 {
		work.Go(func() {
			for !stop.Load() {
				mu.Lock()
				recent := kept[max(0, len(kept)-4):]
				mu.Unlock()
				for _, name := range recent {
					if err := f.read(name); err != nil {
						t.Errorf("%s: %v", name, err)
					}
					f.Verify(name)
				}
			}
		})
	}
	for i := 0; i < 900; i += 3 {
		names := []string{nameOf(i, 500), nameOf(i+1, 500), nameOf(i+2, 500)}
		for _, name := range names {
			f.put(name)
		}
		mu.Lock()
		kept = append(kept, names[0])
		mu.Unlock()
		f.Delete(names[1:])
		f.upkeepAfter(testEraseAfter)
	}
	stop.Store(true)
	work.Wait()
	if f.DamageFound() != 0 {
		t.Error("a move was taken for damage")
	}
}

func FuzzFiles(f *testing.F) {
	at := location{file: 1, size: 0}
	f.Add(appendHeader(nil, "a", at))
	f.Add(appendEcho(nil, "a", at))
	f.Add(sealTable(1, appendDescription(nil, "a", at)))
	f.Add(appendMark(nil, 1, extent{18, 0}))
	f.Fuzz(func(t *testing.T, b []byte) {
		scan(b, 1, 0)
		parseTable(b, 1)
		parseMarks(b, 1)
	})
}

func TestEraseTakesOneShardsDeletedBytesAtOnce(t *testing.T) {
	for _, restart := range []bool{false, true} {
		f := open(t, newDisk(1))
		names := f.fill(40, 3000)
		f.Delete(names[:2])
		if restart {
			if err := f.Close(); err != nil {
				t.Fatal(err)
			}
			f = open(t, f.dir.Clone())
		}
		if err := f.Erase("o/0000/"); err != nil || f.onDisk(names[0]) || !restart && !f.onDisk(names[1]) {
			t.Errorf("%v: on disk are %v and %v", err, f.onDisk(names[0]), f.onDisk(names[1]))
		}
		f.mustHave(names[2:]...)

		// After a kill, a segment may end in bytes that no record accounts for.
		if err := f.put(nameOf(50, 10)); err != nil {
			t.Fatal(err)
		}
		f = open(t, f.dir.Crash())
		if err := f.Erase("o/0000/"); !errors.Is(err, errUnaccounted) {
			t.Errorf("got %v", err)
		}
		f.upkeepAfter(0)
		if err := f.Erase("o/0000/"); err != nil || f.onDisk(names[0]) {
			t.Errorf("got %v", err)
		}
		f.mustHave(names[2:]...)
	}
}

// OPN1. A quiet node's segment stays open for days, and the process may be killed before the scrub has seen the damage.
func TestADamagedCopyInAnOpenSegmentOutlivesAKill(t *testing.T) {
	for later := range 2 {
		f := open(t, newDisk(1))
		name := f.fill(1, checksum.ChunkBytes+1000)[0]
		f.upkeepAfter(listEvery)
		unlisted := f.fill(later, 500)
		at, _, _ := f.locate(name)
		f.dir.FlipBit(at.fileName(), 8*1000)
		again := open(t, f.dir.Clone())
		again.mustHave(unlisted...)
		again.upkeepAfter(testEraseAfter)
		if r, err := again.Read(name, checksum.ChunkBytes, blob.ToEnd); err != nil || !bytes.Equal(r.Data, contentOf(name)[checksum.ChunkBytes:]) {
			t.Errorf("with %d later copies, the intact chunk is gone: %v", later, err)
		}
	}
}

// OPN1. The copy was acknowledged, and the disk still has its second chunk.
func TestADamagedCopyThatIsNotListedYetOutlivesAKill(t *testing.T) {
	f := open(t, newDisk(1))
	name := f.fill(1, checksum.ChunkBytes+1000)[0]
	at, _, _ := f.locate(name)
	f.dir.FlipBit(at.fileName(), 8*1000)
	want := contentOf(name)[checksum.ChunkBytes:]
	if r, err := f.Read(name, checksum.ChunkBytes, blob.ToEnd); err != nil || !bytes.Equal(r.Data, want) {
		t.Fatalf("before the kill, the intact chunk is not read: %v", err)
	}
	if r, err := open(t, f.dir.Clone()).Read(name, checksum.ChunkBytes, blob.ToEnd); err != nil || !bytes.Equal(r.Data, want) {
		t.Errorf("after the kill, the intact chunk is gone: %v", err)
	}
}

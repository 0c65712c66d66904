package volume

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// openWithSegments is open for segments of several pages, in which holes free something.
func openWithSegments(t *testing.T, dir *disk.Fake, bytes int64) *fixture {
	f := open(t, dir)
	f.cfg.SegmentBytes = bytes
	f.segmentBytes.Store(bytes)
	return f
}

// deleteTwoOfThree leaves no segment wholly dead.
func (f *fixture) deleteTwoOfThree(names []string) (kept []string) {
	var doomed []string
	for i, name := range names {
		if i%3 == 0 {
			kept = append(kept, name)
		} else {
			doomed = append(doomed, name)
		}
	}
	f.Delete(doomed)
	return kept
}

func TestRoomIsFreedWithoutAnyRoom(t *testing.T) {
	for name, c := range map[string]struct {
		count, size int
		free        int64
	}{
		"records of several pages, and not a byte free": {count: 90, size: 15_000},
		"records that share pages, and room for a step": {count: 900, size: 1000, free: 16 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := openWithSegments(t, newDisk(1), 256<<10)
			names := f.fill(c.count, c.size)
			before := f.dir.Used()
			f.dir.SetCapacity(before)
			kept := f.deleteTwoOfThree(names)
			if c.free > 0 {
				f.dir.SetCapacity(before + 12*int64(c.count) + c.free) // and for the marks
			}
			for range 3 {
				_ = f.Upkeep(t.Context()) // until the first holes are there, even the marks may fail
			}
			if used := f.dir.Used(); used > before*4/10 {
				t.Errorf("%d of %d bytes are still taken, and a third are live", used, before)
			}
			f.mustHave(kept...)
			open(t, f.dir.Crash()).mustHave(kept...)
		})
	}
}

func TestACrashWhileFreeingWithoutRoomLosesNothing(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 128<<10)
	kept := f.deleteTwoOfThree(f.fill(100, 1500))
	f.dir.SetCapacity(f.dir.Used() + 12<<10)
	var states []*disk.Fake
	punched := false
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op != disk.OpRead {
			states, punched = append(states, f.dir.Crash(), f.dir.Clone()), punched || op == disk.OpPunch
		}
		return nil
	})
	f.upkeepAfter(0)
	if !punched || f.Stats().MovedBytes == 0 {
		t.Fatal("nothing was moved in steps")
	}
	for _, dir := range states {
		open(t, dir).mustHave(kept...)
	}
}

func TestARecordThatCannotBeReadIsNotFreedWithItsNeighbours(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 128<<10)
	kept := f.deleteTwoOfThree(f.fill(100, 1500))
	f.dir.SetCapacity(f.dir.Used() + 12<<10)
	reads := 0
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpRead {
			reads++
			if reads%4 == 0 {
				return errors.New("input/output error")
			}
		}
		return nil
	})
	_ = f.Upkeep(t.Context())
	f.dir.SetHook(nil)
	f.mustHave(kept...)
}

// After a power cut a name may have its moved record, and a hole where it was.
func TestAFailedReadAtStartDoesNotPreferAHole(t *testing.T) {
	f := open(t, newDisk(1))
	name := f.fill(1, 5000)[0]
	f.young.seal(nil)
	hole, _, _ := f.locate(name)
	if err := f.moveBatch([]record{{name, hole}}); err != nil {
		t.Fatal(err)
	}
	moved, _, _ := f.locate(name)
	if err := f.freeFrom(f.segments[hole.file], 0, nil); err != nil {
		t.Fatal(err)
	}
	v := &Volume{cfg: f.cfg, logger: slog.New(slog.DiscardHandler)}
	f.dir.SetHook(func(op disk.Op, file string) error {
		if file == moved.fileName() {
			return failReads(op, file)
		}
		return nil
	})
	v.adopt(record{name, moved})
	v.adopt(record{name, hole})
	if at, _ := v.index.get(name); !at.samePlace(moved) {
		t.Error("the intact record was given up")
	}
}

func TestErasingWithoutHolesWritesZeros(t *testing.T) {
	f := open(t, newDisk(1))
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpPunch {
			return errors.ErrUnsupported
		}
		return nil
	})
	names := f.fill(6, 5000)
	f.Delete(names[:1])
	f.upkeepAfter(testEraseAfter)
	if f.onDisk(names[0]) {
		t.Error("deleted bytes are still there")
	}
	f.mustHave(names[1:]...)
}

func TestTheReserveOutlastsTheObjects(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 256<<10)
	f.dir.SetCapacity(2 << 20)
	var names []string
	for f.put(nameOf(len(names), 10_000)) == nil {
		names = append(names, nameOf(len(names), 10_000))
	}
	f.upkeepAfter(0)
	f.Delete(names)
	if err := f.put(nameOf(0, 10_001)); !errors.Is(err, blob.ErrFull) {
		t.Errorf("before any room was reclaimed, a put got %v", err)
	}
	f.upkeepAfter(0)
	if err := f.put(nameOf(0, 10_001)); err != nil {
		t.Errorf("afterwards: %v", err)
	}
}

func TestLargePutsAtOnceLeaveTheReserve(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		f := open(t, newDisk(1))
		f.fill(150, testLargeBytes)
		reserve := reserveSegments * f.cfg.SegmentBytes
		f.dir.SetCapacity(f.dir.Used() + reserve + testLargeBytes + 1000) // room for one more
		f.dir.SetHook(func(op disk.Op, _ string) error {
			if op == disk.OpWrite {
				time.Sleep(time.Second)
			}
			return nil
		})
		var puts sync.WaitGroup
		for i := range 4 {
			puts.Go(func() { _ = f.put(nameOf(1000+i, testLargeBytes)) })
		}
		puts.Wait()
		if space, _ := f.dir.Space(); space.Free < reserve || f.Stats().Copies != 151 {
			t.Errorf("%d puts were taken, and left %d bytes of a reserve of %d", f.Stats().Copies-150, space.Free, reserve)
		}
	})
}

func TestALargePutYieldsToANeighbourThatTookTheRoom(t *testing.T) {
	f := open(t, newDisk(1))
	f.fill(150, testLargeBytes)
	used := f.dir.Used()
	capacity := used + reserveSegments*f.cfg.SegmentBytes + testLargeBytes + 1000
	f.dir.SetCapacity(capacity)
	f.dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpReserve || op == disk.OpWrite {
			f.dir.SetCapacity(capacity - testLargeBytes)
		}
		return nil
	})
	if err := f.put(nameOf(1000, testLargeBytes)); !errors.Is(err, blob.ErrFull) || f.dir.Used() != used {
		t.Errorf("the put took %d bytes, and got %v", f.dir.Used()-used, err)
	}
}

func TestAMomentOfRoomDoesNotEndAFullDisk(t *testing.T) {
	f := open(t, newDisk(1))
	f.dir.SetCapacity(1000)
	f.upkeepAfter(0)
	f.dir.SetCapacity(1 << 30)
	f.upkeepAfter(time.Second)
	if err := f.CheckSteadyCapacity(); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a second after it was full: %v", err)
	}
	f.fill(1, 100) // puts don't wait for that
	f.upkeepAfter(steadyAfter)
	if err := f.CheckSteadyCapacity(); err != nil {
		t.Errorf("long after: %v", err)
	}
}

// The same power cut, and the disk fails to read either record for a while as the node starts.
func TestAHoleIsNotPreferredWhileNeitherRecordCanBeRead(t *testing.T) {
	f := open(t, newDisk(1))
	name := f.fill(1, 5000)[0]
	f.young.seal(nil)
	hole, _, _ := f.locate(name)
	if err := f.moveBatch([]record{{name, hole}}); err != nil {
		t.Fatal(err)
	}
	f.old.seal(nil)
	if err := f.freeFrom(f.segments[hole.file], 0, nil); err != nil {
		t.Fatal(err)
	}
	// The hole's file is taken in last, whichever is listed first.
	dir := f.dir.Clone()
	dir.SetHook(func(op disk.Op, file string) error {
		if file == hole.file.name(segmentSuffix) || file == hole.file.name(tableSuffix) {
			return failReads(op, file)
		}
		return nil
	})
	f = open(t, dir)
	dir.SetHook(func(op disk.Op, file string) error {
		if strings.HasSuffix(file, segmentSuffix) {
			return failReads(op, file)
		}
		return nil
	})
	f.LoadUnreadable(t.Context())
	dir.SetHook(nil)
	f.LoadUnreadable(t.Context())
	f.upkeepAfter(testEraseAfter)
	f.mustHave(name)
	if f.HasUnreadable() {
		t.Errorf("%v are still unread", f.Unreadable())
	}
}

// B9. Something else has taken the last byte while the node was down.
func TestRoomIsFreedWithoutADeadPage(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 256<<10)
	names := f.fill(900, 1000)
	f.upkeepAfter(0)
	f = openWithSegments(t, f.dir.Crash(), 256<<10)
	kept := f.deleteTwoOfThree(names)
	before := f.dir.Used()
	f.dir.SetCapacity(before)
	for range 3 {
		_ = f.Upkeep(t.Context())
	}
	if used := f.dir.Used(); used > before*4/10 {
		t.Errorf("%d of %d bytes are still taken, and a third are live", used, before)
	}
	if f.ballastBytes == 0 {
		t.Error("nothing is set aside for the next time")
	}
	open(t, f.dir.Crash()).mustHave(kept...)
}

// B9. A power cut before any fsync loses nothing, and the next start goes on freeing.
func TestRoomIsFreedWithoutAnyRoomOrHoles(t *testing.T) {
	f := openWithSegments(t, newDisk(1), 256<<10)
	withoutHoles := func(op disk.Op, _ string) error {
		if op == disk.OpPunch {
			return errors.ErrUnsupported
		}
		return nil
	}
	f.dir.SetHook(withoutHoles)
	names := f.fill(900, 1000)
	f.upkeepAfter(0)
	kept := f.deleteTwoOfThree(names)
	before := f.dir.Used()
	f.dir.SetCapacity(before)
	var crashed []*disk.Fake
	f.dir.SetHook(func(op disk.Op, file string) error {
		if op == disk.OpSync {
			crashed = append(crashed, f.dir.Clone().Crash())
		}
		return withoutHoles(op, file)
	})
	f.upkeepAfter(0)
	if used := f.dir.Used(); used > before*4/10 {
		t.Errorf("%d of %d bytes are still taken, and a third are live", used, before)
	}
	f.mustHave(kept...)
	for _, dir := range crashed {
		dir.SetHook(withoutHoles)
		dir.SetCapacity(before)
		again := openWithSegments(t, dir, 256<<10)
		for range 3 {
			_ = again.Upkeep(t.Context())
		}
		again.mustHave(kept...)
		if used := dir.Used(); used > before/2 {
			t.Fatalf("after a power cut, %d of %d bytes stay taken", used, before)
		}
	}
}

func TestSegmentsThatAreStillDyingAreCopiedOnlyForRoomThatMatters(t *testing.T) {
	f := open(t, newDisk(1))
	neighbour, err := f.dir.Create("neighbour")
	if err != nil || neighbour.Reserve(12<<20) != nil {
		t.Fatal("cannot fill the disk", err)
	}
	kept := f.deleteTwoOfThree(f.fill(600, 3000))
	for _, c := range []struct {
		timesTheDead int64
		copies       bool
	}{{8, false}, {3, true}} {
		f.dir.SetCapacity(f.dir.Used() + c.timesTheDead*f.Stats().DeadBytes)
		if space, _ := f.dir.Space(); !space.NearlyFull() {
			t.Fatalf("%+v is not nearly full", space)
		}
		f.upkeepAfter(0)
		if s := f.Stats(); s.MovedBytes > 0 != c.copies {
			t.Errorf("with %d times the dead bytes free: %+v", c.timesTheDead, s)
		}
	}
	f.mustHave(kept...)
}

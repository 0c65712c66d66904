package volume

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// A real disk frees a removed file only once its folder has been synced.
func TestFailedLargePutGivesItsRoomBack(t *testing.T) {
	f := open(t, newDisk(1))
	var last disk.Op
	f.dir.SetHook(func(op disk.Op, _ string) error {
		last = op
		if op == disk.OpWrite {
			return disk.ErrFull
		}
		return nil
	})
	if err := f.put(nameOf(0, testLargeBytes)); err == nil || last != disk.OpSyncDir {
		t.Errorf("the put ended with %s, and %v", last, err)
	}
}

func TestFullDisk(t *testing.T) {
	f := open(t, newDisk(1))
	f.dir.SetCapacity(500_000)
	var names []string
	for {
		name := nameOf(len(names), 3000)
		if err := f.put(name); errors.Is(err, blob.ErrFull) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		names = append(names, name)
	}
	if err := f.put(nameOf(0, testLargeBytes)); !errors.Is(err, blob.ErrFull) || !f.Stats().Full {
		t.Errorf("large put: %v", err)
	}
	var kept []string
	for some := range slices.Chunk(names, 3) { // frees no segment whole
		f.Delete(some[:1])
		kept = append(kept, some[1:]...)
	}
	f.upkeepAfter(0)
	kept = append(kept, nameOf(0, testLargeBytes))
	if err := f.put(nameOf(0, testLargeBytes)); err != nil {
		t.Errorf("after deletes: %v", err)
	}

	// Something else takes the last byte, and a delete must still free space.
	f.dir.SetCapacity(f.dir.Used())
	open(t, f.dir.Crash()).mustHave(kept...)
	f.Delete(kept)
	f.upkeepAfter(testEraseAfter)
	if f.dir.Used() != 0 {
		t.Errorf("%d bytes left", f.dir.Used())
	}
}

// TestEachOperationFails fails the nth disk operation, for every n.
func TestEachOperationFails(t *testing.T) {
	broken := errors.New("input/output error")
	for n, reached := 0, true; reached; n++ {
		f, count := open(t, newDisk(uint64(n))), 0
		f.dir.SetHook(func(op disk.Op, _ string) error {
			if op != disk.OpRead {
				count++
				if count == n+1 {
					return broken
				}
			}
			return nil
		})
		var kept, refused []string
		for i := range 12 {
			name := nameOf(i, []int{9000, 9000, 9000, testLargeBytes}[i%4])
			switch err := f.put(name); {
			case err == nil && i%3 == 0:
				kept = append(kept, name)
			case err == nil:
				f.Delete([]string{name})
			case errors.Is(err, broken):
				refused = append(refused, name)
			default:
				t.Fatalf("operation %d: %v", n, err)
			}
			f.clock.Add(int64(testEraseAfter / 3))
			f.Upkeep(t.Context())
		}
		reached = count > n
		f.mustHave(kept...)
		open(t, f.dir.Crash()).mustHave(kept...)
		for _, name := range refused {
			if err := open(t, f.dir.Clone()).read(name); len(refused) > 1 || !errors.Is(err, blob.ErrNotFound) {
				t.Errorf("operation %d refused %v; after a restart: %v", n, refused, err)
			}
		}
	}
}

// A later fsync of a file does not make good one that failed.
func TestFailedSyncRetiresTheSegment(t *testing.T) {
	f := open(t, newDisk(1))
	first := f.fill(1, 100)[0]
	before, _, _ := f.locate(first)
	f.dir.SetHook(func(op disk.Op, file string) error {
		if op == disk.OpSync && file == before.fileName() {
			return errors.New("input/output error")
		}
		return nil
	})
	if err := f.put(nameOf(1, 100)); err == nil {
		t.Error("acknowledged without an fsync")
	}
	second := f.fill(1, 100)[0]
	open(t, f.dir.Crash()).mustHave(first, second)
}

func failReads(op disk.Op, _ string) error {
	if op == disk.OpRead {
		return errors.New("input/output error")
	}
	return nil
}

// Disks fail to read together, as when a shelf loses power, and each node then
// moves the same survivors. Giving those up would lose every copy.
func TestAFailedReadCostsNoCopy(t *testing.T) {
	f := open(t, newDisk(1))
	names := f.fill(8, 5000)
	f.Delete(names[1:])
	f.dir.SetHook(failReads)
	f.clock.Add(int64(testEraseAfter))
	f.Upkeep(t.Context())
	f.dir.SetHook(nil)
	if f.onDisk(names[1]) {
		t.Error("a copy that cannot be read kept its neighbours from being erased")
	}
	f.mustHave(names[0])
	f.upkeepAfter(testEraseAfter)
	open(t, f.dir.Crash()).mustHave(names[0])
}

// No peer fetches a copy that is flagged as damaged, so the flag must not outlast its cause.
func TestACopyThatReadsAgainIsNotDamaged(t *testing.T) {
	f := open(t, newDisk(1))
	name := f.fill(1, 5000)[0]
	before := *f.Tallies()
	f.dir.SetHook(failReads)
	f.Verify(name)
	if e, _ := f.Stat(name); !e.Damaged {
		t.Fatal("an unreadable copy was not flagged")
	}
	f.dir.SetHook(nil)
	f.Verify(name)
	if e, _ := f.Stat(name); e.Damaged || *f.Tallies() != before {
		t.Errorf("still counted as damaged: %+v", e)
	}
}

func TestErasureIsNotPutOffByRestarts(t *testing.T) {
	f := open(t, newDisk(1))
	names := f.fill(5, 5000)
	f.Delete(names[:1])
	for range 3 {
		f.upkeepAfter(testEraseAfter / 2)
		if err := f.Close(); err != nil {
			t.Fatal(err)
		}
		f = open(t, f.dir)
	}
	if f.onDisk(names[0]) {
		t.Error("the deleted bytes are still there")
	}
	f.mustHave(names[1:]...)
}

func TestHeldDeletesOutlastTimeAndRestarts(t *testing.T) {
	f := open(t, newDisk(1))
	f.Delete([]string{"before"})
	f.HoldDeletes(true)
	f.upkeepAfter(time.Hour)
	f.Delete([]string{"after"})
	for range 3 {
		f.upkeepAfter(time.Hour)
		f.upkeepAfter(time.Hour)
		f = open(t, f.dir.Clone())
	}
	if !f.Deleted("before") || !f.Deleted("after") {
		t.Fatal("a delete was forgotten")
	}
	f.HoldDeletes(false)
	f.upkeepAfter(time.Hour)
	f.upkeepAfter(time.Hour)
	if f.Deleted("before") || f.dir.Used() > 0 {
		t.Errorf("still remembered, in %d bytes", f.dir.Used())
	}
}

// NB3. The node that missed the first delete would bring its object back.
func TestHeldDeletesHaveNoBound(t *testing.T) {
	f := open(t, newDisk(1))
	f.HoldDeletes(true)
	deleted := 0
	remove := func(count int) {
		names := make([]string, count)
		for i := range names {
			names[i] = strconv.Itoa(deleted + i)
		}
		deleted += count
		f.Delete(names)
	}
	check := func(when string) {
		t.Helper()
		for i := 0; i < deleted; i += 997 {
			if !f.Deleted(strconv.Itoa(i)) || f.Deleted(strconv.Itoa(deleted+i)) {
				t.Fatalf("%s, delete %d of %d is forgotten, or another name is taken for deleted", when, i, deleted)
			}
		}
	}
	remove(2*tombstonesPerAge + 1)
	check("before any upkeep")
	f.dir.SetHook(func(op disk.Op, name string) error {
		if op == disk.OpWrite && name == partialRunName {
			return errors.New("input/output error")
		}
		return nil
	})
	if f.Upkeep(t.Context()) == nil {
		t.Error("a spill that failed was not reported")
	}
	check("after a spill that failed")
	f.dir.SetHook(nil)
	for range 3 {
		f.upkeepAfter(time.Hour)
		check("after a spill")
		remove(tombstonesPerAge)
	}
	f.upkeepAfter(time.Hour)
	if len(f.deleted.evicted) > 0 || len(f.spilled.runs) != 1 {
		t.Errorf("four spills left %d ages in memory, and %d runs", len(f.deleted.evicted), len(f.spilled.runs))
	}
	f = open(t, f.dir.Clone())
	check("after a restart")
	f.HoldDeletes(false)
	f.upkeepAfter(time.Minute)
	check("just after the peer is back")
	f.upkeepAfter(time.Hour)
	f.upkeepAfter(time.Hour)
	if f.Deleted("0") || f.dir.Used() > 0 {
		t.Errorf("still remembered, in %d bytes", f.dir.Used())
	}
}

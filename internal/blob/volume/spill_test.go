package volume

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/disk"
)

const perSpill = 500

// evict deletes the names of one spill, and pushes them out of memory's two ages as a great many others would.
func (f *fixture) evict(spill int) {
	f.HoldDeletes(true)
	for i := range perSpill {
		f.Delete([]string{strconv.Itoa(spill*perSpill + i)})
	}
	f.deleted.evicted, f.deleted.newer, f.deleted.unsaved = append(f.deleted.evicted, f.deleted.newer), nil, nil
}

func (f *fixture) forgotten(spill int) (count int) {
	for i := range perSpill {
		if !f.Deleted(strconv.Itoa(spill*perSpill + i)) {
			count++
		}
	}
	return count
}

// SK3.
func TestARunsFaultCostsNoOtherDeletes(t *testing.T) {
	t.Run("a read fails once", func(t *testing.T) {
		for failing := 1; failing <= 2; failing++ {
			f := open(t, newDisk(1))
			f.evict(0)
			f.upkeepAfter(time.Second)
			f.evict(1)
			reads := 0
			f.dir.SetHook(func(op disk.Op, name string) error {
				if op == disk.OpRead && name == runName(0) {
					reads++
					if reads == failing {
						return errors.New("input/output error")
					}
				}
				return nil
			})
			_ = f.Upkeep(t.Context())
			f.dir.SetHook(nil)
			f.upkeepAfter(time.Second)
			if lost := f.forgotten(0) + f.forgotten(1); lost > 0 || len(f.deleted.evicted) > 0 {
				t.Errorf("read %d: %d deletes are forgotten, and %d ages are not spilled", failing, lost, len(f.deleted.evicted))
			}
		}
	})
	t.Run("a bit flips", func(t *testing.T) {
		f := open(t, newDisk(1))
		f.evict(0)
		f.upkeepAfter(time.Second)
		for bit := range int64(8) {
			f.dir.FlipBit(runName(0), 10*8*tombstoneBytes+bit)
		}
		damaged := f.forgotten(0)
		for spill := 1; spill < 4; spill++ {
			f.evict(spill)
			f.upkeepAfter(time.Second)
			if f.forgotten(spill) > 0 || f.forgotten(0) > damaged {
				t.Fatalf("spill %d has lost %d deletes, and the damaged run %d, not %d", spill, f.forgotten(spill), f.forgotten(0), damaged)
			}
		}
	})
}

func TestAPowerCutDuringASpillKeepsTheEarlierOnes(t *testing.T) {
	f := open(t, newDisk(1))
	live := f.fill(5, 100)
	for spill := range 4 {
		f.evict(spill)
		var crashes []*disk.Fake
		f.dir.SetHook(func(op disk.Op, _ string) error {
			if op != disk.OpRead {
				crashes = append(crashes, f.dir.Crash(), f.dir.Crash(), f.dir.Clone())
			}
			return nil
		})
		f.upkeepAfter(time.Second)
		f.dir.SetHook(nil)
		for i, dir := range crashes {
			after := open(t, dir)
			after.evict(9)
			after.upkeepAfter(time.Second)
			after.mustHave(live...)
			for earlier := range spill {
				if after.forgotten(earlier)+after.forgotten(9) > 0 || after.Deleted(live[0]) {
					t.Fatalf("cut %d in spill %d: spill %d is not as it was", i, spill, earlier)
				}
			}
		}
	}
}

func TestRunsGiveWayOnAFullDisk(t *testing.T) {
	f := open(t, newDisk(1))
	f.evict(0)
	f.upkeepAfter(time.Second)
	f.evict(1)
	f.dir.SetCapacity(f.dir.Used())
	f.upkeepAfter(time.Second)
	if used := f.dir.Used(); used > 0 || f.forgotten(1) > 0 {
		t.Errorf("%d bytes are still used, or deletes that waited in memory are forgotten", used)
	}
}

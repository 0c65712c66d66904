package logserver

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/core"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// loseAllRoom has the disk give nothing back that the node frees. That is what a node sees beside a program
// that takes every byte at once (CAP4), and on ext4 once root has taken the blocks that are kept for it (LED7).
func (l *lone) loseAllRoom() { l.dir.SetCapacity(0) }

func (l *lone) remove() logtypes.Position {
	l.t.Helper()
	removal, err := l.client.Append(l.ctx, 0, []byte{1})
	l.must(err)
	return removal.Position
}

func TestALogIsFreedAfterRootTookItsOwnBlocksToo(t *testing.T) {
	t.Parallel()
	l := newLone(t, true, newTriagedChain)
	for _, bytes := range []int{bulk, 2, 2} {
		l.appendOnce(bytes, nil)
	}
	l.loseAllRoom()
	l.removeAndBeFreed(l.ctx)
}

// The state is larger than the room for removals, so each rewrite needs the pages of the one before last.
func TestALogWithoutAnyRoomOutlastsRewritesAndPowerCuts(t *testing.T) {
	t.Parallel()
	machine := func() log.Machine { return new(hoard) }
	l := newLone(t, true, machine)
	empty := l.reserveWanted()
	for range 12 {
		l.appendOnce(512<<10, nil)
	}
	l.await("the node has counted the state", func() bool { return l.reserveWanted() >= empty+12<<20 })
	l.measureFreeSpace()
	l.loseAllRoom()
	for range 3 {
		l.must(l.client.Trim(l.ctx, 0, l.remove()))
		oldest := func() (segment wal.Segment) {
			l.with(func(n *core.Node) { segment = n.Extents()[0].Segment })
			return segment
		}
		first := oldest()
		l.await("the log is rewritten", func() bool {
			l.with(func(n *core.Node) { n.OnDamage(wal.Extent{Segment: first}) }) // asks for a rewrite
			return oldest() > first
		})
		last := l.remove()
		l = startLone(t, l.dir.Crash(), Config{Hurry: true}, machine)
		if next := l.remove(); next <= last || l.Status().Counters.Damage > 0 {
			t.Fatalf("after a power cut, position %d follows %d: %+v", next, last, l.Status())
		}
	}
}

// The release before version 4 would not find the records in the reserve.
func TestTheLogOverflowsOnlyOnceEarlierReleasesRefuseItsFolder(t *testing.T) {
	t.Parallel()
	var folder atomic.Uint32
	folder.Store(uint32(version.V3))
	l := startLone(t, nil, Config{FolderVersion: func() version.Cluster { return version.Cluster(folder.Load()) }}, newTriagedChain)
	l.takeTheLastByte()
	l.appendOnce(1, nil)
	if names, _ := l.dir.List(); slices.Contains(names, wal.ReserveName) {
		t.Fatalf("before finalize the folder has %v", names)
	}
	l.dir.SetCapacity(1 << 30)
	folder.Store(uint32(version.V4))
	l.measureFreeSpace()
	l.loseAllRoom()
	l.appendOnce(1, nil)
}

// sparseCopy returns a node's folder with holes for the free pages of its reserve, whose size so does not show that it has its room.
func sparseCopy(t *testing.T) (_ *disk.Fake, reserveBytes int64) {
	copied := newLone(t, false, newTriagedChain).dir.Clone()
	f, err := copied.Open(wal.ReserveName)
	if err != nil {
		t.Fatal(err)
	}
	size, err := f.Size()
	if err := errors.Join(err, f.Punch(0, size), f.Close()); err != nil {
		t.Fatal(err)
	}
	return copied, size
}

func TestASparseCopyOfTheReserveTakesItsRoomAgain(t *testing.T) {
	t.Parallel()
	copied, size := sparseCopy(t)
	l := startLone(t, copied, Config{}, newTriagedChain)
	if used := l.dir.Used(); used < size {
		t.Fatalf("the folder takes %d bytes, though the node counts on a reserve of %d", used, size)
	}
	l.loseAllRoom()
	l.remove()
}

// RSV1.
func TestASparseCopyThatStartedOnAFullDiskTakesItsRoomLater(t *testing.T) {
	t.Parallel()
	copied, size := sparseCopy(t)
	copied.SetCapacity(copied.Used() + size/4)
	l := startLone(t, copied, Config{}, newTriagedChain)
	l.dir.SetCapacity(l.dir.Used() + 4*size + reserveLeaves)
	l.measureFreeSpace()
	if used := l.dir.Used(); used < size {
		t.Fatalf("the folder takes %d bytes, though the node counts on a reserve of %d", used, size)
	}
	l.loseAllRoom()
	l.remove()
}

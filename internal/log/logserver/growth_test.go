package logserver

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// hoard keeps every record in its state, as a shard keeps the deletes that are pending. All are removals.
type hoard struct{ kept []byte }

func (*hoard) Check([]byte) error              { return nil }
func (*hoard) Inspect([]byte) ([]byte, error)  { return nil, nil }
func (*hoard) Purpose([]byte) logtypes.Purpose { return logtypes.Removes }
func (h *hoard) Snapshot(dst []byte) []byte    { return append(dst, h.kept...) }
func (h *hoard) SnapshotBytes() int            { return len(h.kept) }

func (h *hoard) Apply(_ logtypes.Position, _ logtypes.Time, record []byte) ([]byte, error) {
	h.kept = append(h.kept, record...)
	return nil, nil
}

func (h *hoard) Freeze() func([]byte) []byte { return (&hoard{h.kept}).Snapshot }

func (h *hoard) Restore(snapshot []byte) error {
	h.kept = slices.Clone(snapshot)
	return nil
}

func TestAFullLogTakesRemovalsAfterItsStateGrew(t *testing.T) {
	t.Parallel()
	l := newLone(t, false, func() log.Machine { return new(hoard) }) // not in a hurry, so no rewrite measures the state while it grows
	remove := func() logtypes.Position {
		t.Helper()
		removal, err := l.client.Append(l.ctx, 0, []byte{1})
		l.must(err)
		return removal.Position
	}
	// The state grows to 8 MiB, which is more than the reserve of an empty log.
	empty := l.reserveWanted()
	for range 16 {
		l.appendOnce(512<<10, nil)
	}
	l.await("the node has counted the state", func() bool { return l.reserveWanted() >= empty+8<<20 })
	l.measureFreeSpace()
	last := remove()

	l.takeTheLastByte()
	l.must(l.client.Trim(l.ctx, 0, last))
	l.await("the log is rewritten", func() bool {
		remove()
		return l.Status().DiskBytes < 9<<20
	})
	remove()
}

// FUL1. The other program comes before the next reading of the free space.
func TestTheReserveKeepsUpWithABurstThatGrowsTheState(t *testing.T) {
	t.Parallel()
	l := newLone(t, false, func() log.Machine { return new(hoard) })
	l.dir.SetCapacity(64 << 20) // too small for a cushion
	empty := l.reserveWanted()
	const record, state = 512 << 10, 4 << 20
	for kept := int64(record); kept <= state; kept += record {
		l.appendOnce(record, nil)
		l.appendOnce(2, nil) // it waits behind all that is written for the first
		if held := l.reserve.bytes.Load(); held < empty+kept-3*reserveStep {
			t.Fatalf("the reserve has %d bytes for a state of %d", held-empty, kept)
		}
	}
	l.takeTheLastByte()
	l.measureFreeSpace()
	_, err := l.client.Append(l.ctx, 0, []byte{1})
	l.must(err)
}

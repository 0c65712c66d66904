package core

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// hoard keeps removals in its state, as a shard keeps deletes, until a record of upkeep clears them.
type hoard struct {
	kept []byte
	// tooLowBy divides its estimate.
	tooLowBy int
}

const clearHoard = "clear"

func (*hoard) Check([]byte) error             { return nil }
func (*hoard) Inspect([]byte) ([]byte, error) { return nil, nil }
func (h *hoard) Snapshot(dst []byte) []byte   { return append(dst, h.kept...) }
func (h *hoard) SnapshotBytes() int           { return len(h.kept) / h.tooLowBy }
func (h *hoard) Freeze() func([]byte) []byte  { return (&hoard{kept: h.kept}).Snapshot }

func (*hoard) Purpose(record []byte) logtypes.Purpose {
	if string(record) == clearHoard {
		return logtypes.Reclaims
	}
	return logtypes.Removes
}

func (h *hoard) Apply(_ logtypes.Position, _ logtypes.Time, record []byte) ([]byte, error) {
	if string(record) == clearHoard {
		h.kept = nil
	} else {
		h.kept = append(h.kept, record...)
	}
	return nil, nil
}

func (h *hoard) Restore(snapshot []byte) error {
	h.kept = slices.Clone(snapshot)
	return nil
}

// cramped is a node with a reserve, which is the last of its disk's room. A write that does not fit fails the test.
type cramped struct {
	*alone
	dir *disk.Fake
}

const crampedHeadroom, crampedReserve = 256 << 10, 160 << 10

func newCramped(t *testing.T, tooLowBy int) cramped {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &hoard{tooLowBy: tooLowBy} })
	a.cfg.Tuning = DefaultTuning(false) // so that only a lack of room starts a rewrite
	a.cfg.Tuning.HeadroomBytes, a.cfg.Tuning.ChunkBytes, a.cfg.Tuning.QuietSlackBytes = crampedHeadroom, 8<<10, 32<<10
	a.restart()
	return cramped{a, a.cfg.Dir.(*disk.Fake)}
}

func (c cramped) measure() {
	space, err := c.dir.Space()
	c.must(err)
	c.SetReserve(min(space.Free, crampedReserve))
	c.SetFreeSpace(max(0, space.Free-crampedReserve))
}

func (c cramped) leave(bytes int64) {
	c.dir.SetCapacity(c.dir.Used() + bytes)
	c.measure()
}

func (c cramped) wait() {
	for range 3 * second {
		c.run(1)
		c.measure()
	}
}

func (c cramped) mustAppend(record []byte) logtypes.Position {
	c.t.Helper()
	reply := c.append(0, record)
	if reply.Status != protocol.StatusOK {
		c.t.Fatalf("a record of %d bytes got %q", len(record), reply.Payload)
	}
	return reply.Position
}

func (c cramped) grow() (last logtypes.Position) {
	for range 64 {
		last = c.mustAppend(make([]byte, 16<<10))
	}
	return last
}

func (c cramped) trim(pos logtypes.Position) {
	c.call(protocol.Request{Op: protocol.OpTrim, Position: pos})
}

// clearAndBeFreed has the state emptied and the log trimmed, which must free the disk.
func (c cramped) clearAndBeFreed() {
	c.t.Helper()
	c.trim(c.mustAppend([]byte(clearHoard)))
	c.wait()
	if status := c.Status(); c.dir.Used() > 16<<10 || status.DiskFull || status.Rewriting {
		c.t.Fatalf("%d bytes are in use: %+v", c.dir.Used(), status)
	}
	last := c.mustAppend([]byte("more"))
	c.restart()
	if got := c.call(protocol.Request{Op: protocol.OpCommitted}); got.Position < last {
		c.t.Errorf("after a restart the log is at %d of %d", got.Position, last)
	}
}

func TestRoomIsKeptForAStateAsItGrowsAndShrinks(t *testing.T) {
	c := newCramped(t, 1)
	c.trim(c.grow())
	for _, when := range []string{"before a checkpoint", "after one", "after a restart"} {
		c.wait()
		if wanted := c.ReserveWanted() - crampedReserve; wanted < 1<<20 || wanted > 9<<17 {
			t.Errorf("%s, the node keeps %d bytes for a state of a mebibyte", when, wanted)
		}
		c.space.rewriteWanted = true
		if c.Status().Counters.Rewrites > 0 {
			c.restart()
		}
	}
	c.mustAppend([]byte(clearHoard))
	c.wait()
	if wanted := c.ReserveWanted() - crampedReserve; wanted > 4<<10 {
		t.Errorf("the node keeps %d bytes for an empty state", wanted)
	}
}

func TestAStateThatOutgrewItsDiskCanStillShrink(t *testing.T) {
	for name, tooLowBy := range map[string]int{"well estimated": 1, "too low, and frozen": 16, "too low to be frozen": 512} {
		t.Run(name, func(t *testing.T) {
			c := newCramped(t, tooLowBy)
			last := c.grow()
			c.leave(768 << 10)
			c.trim(last)
			c.wait()
			if c.append(0, []byte("a removal")).Status == protocol.StatusOK {
				t.Error("the state may grow further")
			}
			used := c.dir.Used()
			c.wait()
			if c.dir.Used() != used {
				t.Errorf("the node writes %d bytes in vain", c.dir.Used()-used)
			}
			c.clearAndBeFreed()
		})
	}
}

func TestARewriteStopsWhenOthersTakeItsRoom(t *testing.T) {
	c := newCramped(t, 1)
	c.grow()
	c.mustAppend([]byte(clearHoard))
	c.space.rewriteWanted = true
	for c.space.rewrite == nil {
		c.Tick()
	}
	c.leave(crampedReserve)
	c.wait()
	c.mustAppend([]byte("a removal"))
	c.clearAndBeFreed()
}

func TestARewriteThatFitsInTheReserveGoesOn(t *testing.T) {
	c := newCramped(t, 1)
	c.trim(c.grow() - 8) // 128 KiB remain
	c.mustAppend([]byte(clearHoard))
	c.space.rewriteWanted = true
	for c.space.rewrite == nil {
		c.Tick()
	}
	c.leave(crampedReserve)
	c.wait()
	if status := c.Status(); status.Counters.Rewrites != 1 || status.DiskFull {
		t.Errorf("%+v", status)
	}
}

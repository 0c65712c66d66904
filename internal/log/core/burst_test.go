package core

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// FUL1. No tick passes during these bursts.

// album is a hoard whose large records add, as dashboards do.
type album struct{ hoard }

const pageBytes = 4 << 10

func (a *album) Purpose(record []byte) logtypes.Purpose {
	if len(record) == pageBytes {
		return logtypes.Adds
	}
	return a.hoard.Purpose(record)
}

// propose has the node decide on a record, and write nothing yet.
func (a *alone) propose(record []byte) (refused bool) {
	a.replies = nil
	a.must(a.Serve(NewSession(a), (&protocol.Request{Op: protocol.OpAppend, Payload: record}).Append(nil)))
	a.Flush()
	return len(a.replies) > 0
}

// bursts are the ways in which a node may be given a record. Each reports whether it was refused.
var bursts = map[string]func(cramped) func(record []byte) (refused bool){
	"one at a time": oneAtATime,
	"all at once":   func(c cramped) func([]byte) bool { return c.propose },
	"during a rewrite": func(c cramped) func([]byte) bool {
		c.append(0, make([]byte, 16<<10)) // the rewrite reads this chunk in the background, which hangs
		c.space.rewriteWanted, c.diskHangs = true, true
		for c.space.rewrite == nil {
			c.Tick()
		}
		return func(record []byte) bool {
			if c.space.rewrite == nil {
				c.t.Fatal("the rewrite has ended")
			}
			return oneAtATime(c)(record)
		}
	},
}

func oneAtATime(c cramped) func([]byte) bool {
	return func(record []byte) bool { return c.append(0, record).Status != protocol.StatusOK }
}

func newAlbum(t *testing.T) cramped {
	c := newCramped(t, 1)
	c.cfg.Machine = func(logtypes.Shard) log.Machine { return &album{hoard{tooLowBy: 1}} }
	c.restart()
	return c
}

func TestABurstThatGrowsTheStateStopsInTimeForRemovals(t *testing.T) {
	for name, begin := range bursts {
		t.Run(name, func(t *testing.T) {
			c := newAlbum(t)
			c.leave(8 * crampedHeadroom)
			offer, taken := begin(c), 0
			for ; !offer(make([]byte, pageBytes)); taken += pageBytes {
				if taken > 8*crampedHeadroom {
					t.Fatal("the node takes more than its disk holds")
				}
			}
			if taken < 8*crampedHeadroom/6 { // at worst a record is an entry, a chunk, and in two rewrites' states
				t.Errorf("the node took only %d bytes", taken)
			}
			c.diskHangs = false
			c.wait()
			c.mustAppend([]byte("a removal"))
			c.clearAndBeFreed()
		})
	}
}

func TestRoomIsAskedForAStateDuringItsBurst(t *testing.T) {
	for name, begin := range bursts {
		t.Run(name, func(t *testing.T) {
			c := newAlbum(t)
			offer := begin(c)
			for taken := int64(pageBytes); taken <= 1<<20; taken += pageBytes {
				if offer(make([]byte, pageBytes)) {
					t.Fatal("a record was refused")
				}
				unwritten := int64(c.proposedBytes + c.uncommittedBytes) // as entries, and as chunks
				if room := c.ReserveWanted() + c.InFlight() - unwritten - crampedReserve; room < taken-growthUnit {
					t.Fatalf("the node asks for %d bytes for a state of %d", room, taken)
				}
			}
		})
	}
}

func TestABurstThatLeavesTheStateAloneHoldsLittleRoom(t *testing.T) {
	s := newSqueezed(t)
	for range 1024 {
		s.mustAppend(make([]byte, pinBytes))
		if room := s.ReserveWanted() + s.InFlight() - crampedReserve; room > crampedHeadroom/16 {
			t.Fatalf("the node asks for %d bytes for an empty state", room)
		}
	}
}

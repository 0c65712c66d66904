package core

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// ballast is a hoard with records of upkeep that leave its state alone, as pins leave a shard's blocks.
type ballast struct{ hoard }

const pinBytes, checkpoint = 1 << 10, "checkpoint"

func (b *ballast) Purpose(record []byte) logtypes.Purpose {
	if len(record) == pinBytes {
		return logtypes.Reclaims
	}
	if string(record) == checkpoint {
		return logtypes.Trims
	}
	return b.hoard.Purpose(record)
}

func (b *ballast) Apply(pos logtypes.Position, at logtypes.Time, record []byte) ([]byte, error) {
	if len(record) == pinBytes {
		return nil, nil
	}
	return b.hoard.Apply(pos, at, record)
}

// squeezed is a node that holds all the reserve that it wants, if the disk has that much.
type squeezed struct{ cramped }

// newSqueezed has the proportions of production, at a 32nd of the size.
func newSqueezed(t *testing.T) squeezed {
	a := newAlone(t, func(logtypes.Shard) log.Machine { return &ballast{hoard{tooLowBy: 1}} })
	a.cfg.Tuning = DefaultTuning(false)
	a.cfg.Tuning.HeadroomBytes, a.cfg.Tuning.ChunkBytes, a.cfg.Tuning.QuietSlackBytes = crampedHeadroom, 8<<10, 32<<10
	a.restart()
	return squeezed{cramped{a, a.cfg.Dir.(*disk.Fake)}}
}

func (s squeezed) pass(ticks Ticks) {
	for range ticks {
		s.run(1)
		space, err := s.dir.Space()
		s.must(err)
		held := min(space.Free, s.ReserveWanted())
		s.SetReserve(held)
		s.SetFreeSpace(space.Free - held)
	}
}

// fillAndKeepUp has another program take all but the reserve, offers that many bytes of upkeep, and trims the log.
func (s squeezed) fillAndKeepUp(bytes int, checkpoints bool) {
	s.pass(3 * second)
	s.dir.SetCapacity(s.dir.Used() + s.ReserveWanted())
	for range bytes / pinBytes {
		s.pass(1)
		s.append(0, make([]byte, pinBytes)) // it may be refused
	}
	if checkpoints {
		s.mustAppend([]byte(checkpoint))
	}
	s.trim(s.call(protocol.Request{Op: protocol.OpCommitted}).Position)
	s.pass(3 * s.cfg.Tuning.QuietAfter)
}

func TestAFullLogWithALargeStateTakesRemovalsAfterSomeUpkeep(t *testing.T) {
	for _, checkpoints := range []bool{false, true} {
		s := newSqueezed(t)
		s.trim(s.grow())
		s.space.rewriteWanted = true
		s.fillAndKeepUp(crampedHeadroom/4, checkpoints)
		s.mustAppend([]byte("a removal"))
	}
}

func TestUpkeepLeavesTheRoomToRewriteAStateThatHasGrown(t *testing.T) {
	for _, checkpoints := range []bool{false, true} {
		s := newSqueezed(t)
		s.grow()
		s.fillAndKeepUp(crampedHeadroom, checkpoints)
		s.mustAppend([]byte("a removal"))
	}
}

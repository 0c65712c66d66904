package volume

import (
	"errors"
	"io/fs"

	"github.com/lanternwatch/shardlog/internal/disk"
)

// Free space is no reserve against other programs, and where dead records share every page with live ones,
// holes free nothing. So a file holds the room for the first step of moveWithoutCapacity, which frees that of the next.
const ballastName = "BALLAST"

// keepBallast takes that room, if it can be spared. It runs under upkeepMu.
func (v *Volume) keepBallast() error {
	space, err := v.cfg.Dir.Space()
	if err != nil {
		return err
	}
	reserve := v.reserveOf(space)
	size := min(2*v.cfg.SegmentBytes/stepsPerSegment, reserve/reserveSegments, v.Stats().Bytes/2)
	if size == 0 && v.ballastBytes > 0 {
		v.ballastBytes = 0
		return v.cfg.Dir.Remove(ballastName)
	}
	if size < v.ballastBytes+max(v.ballastBytes/8, disk.PageBytes) || space.Free-size < 2*reserve {
		return nil
	}
	f, err := v.cfg.Dir.Open(ballastName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = v.cfg.Dir.Create(ballastName)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(f.Reserve(size), f.Sync(), f.Close(), v.cfg.Dir.Sync()); err != nil {
		return err
	}
	v.ballastBytes = size
	return nil
}

// dropBallast gives the room up, and reports whether there was any. It runs under upkeepMu.
func (v *Volume) dropBallast() bool {
	f, err := v.cfg.Dir.Open(ballastName)
	if err != nil {
		return false
	}
	v.ballastBytes = 0
	size, _ := f.Size()
	return errors.Join(f.Truncate(0), f.Sync(), f.Close()) == nil && size > 0
}

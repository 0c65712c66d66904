package blobserver

import (
	"context"
	"strconv"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const arrivalsFile = "ARRIVALS"

// arrivals is blob.Arrivals across restarts.
type arrivals struct {
	blob.Arrivals
	dir    disk.Dir
	saving gate
	// saved is the era in the file, or zero while that is unknown.
	saved atomic.Uint32
}

func loadArrivals(dir disk.Dir) *arrivals {
	a := &arrivals{dir: dir, saving: newGate(1)}
	era, _ := strconv.ParseUint(readNote(dir, arrivalsFile), 10, 32)
	a.saved.Store(uint32(era))
	a.NoteEra(shard.Era(era))
	return a
}

// expect comes before puts, so that no crash leaves one untold. The oldest era changes only every few minutes, and for a late upload.
func (a *arrivals) expect(ctx context.Context, era shard.Era) error {
	a.NoteEra(era)
	if era == 0 || uint32(a.Oldest()) == a.saved.Load() {
		return nil
	}
	leave, err := a.saving.enter(ctx, 1)
	if err != nil {
		return err
	}
	defer leave()
	oldest := uint32(blob.EarlierEra(era, a.Oldest()))
	if a.saved.Load() == oldest {
		return nil
	}
	a.saved.Store(0)
	if err := writeNote(a.dir, arrivalsFile, strconv.FormatUint(uint64(oldest), 10)); err != nil {
		return err
	}
	a.saved.Store(oldest)
	return nil
}

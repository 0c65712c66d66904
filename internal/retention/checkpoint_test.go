package retention

import (
	"strconv"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestReceiptFilesOutliveSearchesForOrphansButNotTheirDataset(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		defer s.startWorker()()
		const rounds = 3
		for round := range rounds {
			b := writer.Block{Bytes: []byte("SLB"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}}
			for i := range int(defaultTiming.filed) {
				b.Batches = append(b.Batches, shard.Batch{Key: shard.KeyOf(strconv.Itoa(rounds*i + round)), Keyed: true})
			}
			if _, err := s.writer.Save(t.Context(), s.id, 0, b); err != nil {
				t.Fatal(err)
			}
			time.Sleep(defaultTiming.orphans / 2)
		}
		const checkpoints = 2
		if names := s.store.Names(); len(names) != 2*rounds+checkpoints {
			t.Errorf("want a block and a file for each round, and the checkpoints: %q", names)
		}
		s.purge()
		time.Sleep(5 * defaultTiming.quietRound)
		if names := s.store.Names(); len(names) != checkpoints {
			t.Errorf("these are left: %q", names)
		}
	})
}

func TestALargeCheckpointWaitsForMoreRecords(t *testing.T) {
	v := worker.View{Datasets: make([]worker.Dataset, 1)}
	v.Datasets[0].Blocks = make([]*shard.Block, 300)
	for records, quiet := range map[uint64]bool{busyRecords: true, 300: true, 302: false} {
		v.Records = records
		if isQuiet(v, 0) != quiet {
			t.Errorf("with %d records, quiet is not %v", records, quiet)
		}
	}
}

func TestFilesThatTheLastCheckpointGaveUpCallForAnother(t *testing.T) {
	u := shard.Upkeep{Changed: 1, Checkpoints: []shard.Checkpoint{{At: 2}, {At: 5}}}
	atRest := !needsCheckpoint(&u)
	u.Garbage = []shard.Garbage{{Removed: 5}}
	if !atRest || !needsCheckpoint(&u) {
		t.Error("they would never be collected")
	}
}

package retention

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestABackfillExpiresAfterRetentionIsLengthened(t *testing.T) {
	isolate.ExpectFailure(t, "KN45", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			defer s.startWorker()()
			keep := func(retention time.Duration, ages ...time.Duration) {
				_, err := dataset.New(s.writer).Configure(t.Context(), s.id, dataset.Change{Retention: &retention})
				for i := 0; i < len(ages) && err == nil; i++ {
					at := logtypes.TimeOf(time.Now().Add(-ages[i]))
					_, err = s.writer.Save(t.Context(), s.id, 0, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1, MinTime: at, MaxTime: at}, Batches: make([]shard.Batch, 1)})
				}
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(20 * time.Minute)
			}
			keep(time.Hour, 2*time.Hour)
			keep(24*time.Hour, 5*time.Hour, 30*time.Hour)
			q := shard.AskMetadata{Dataset: s.id}
			if _, err := shard.Ask(t.Context(), s.config.Log, 0, &q); err != nil || q.Blocks != 1 {
				t.Errorf("%d blocks are left: %v", q.Blocks, err)
			}
		})
	})
}

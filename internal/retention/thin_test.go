package retention

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// laggingStore takes most of a second over each put, and then fails if it has an error.
type laggingStore struct {
	blob.Store
	err error
}

func (s laggingStore) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(900 * time.Millisecond)
	if s.err != nil {
		return s.err
	}
	return s.Store.Put(ctx, name, data)
}

// quietShards makes an empty dataset on all shards. It returns a worker's settings, and a count of the shards that have a checkpoint.
func quietShards(t *testing.T, shards shard.Width, eraseWithin time.Duration) (Config, func() int) {
	layout, store := shard.Layout{Shards: uint32(shards)}, blobtest.NewStore()
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	c := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Minute})
	if _, err := dataset.New(c).Configure(t.Context(), shard.DatasetID{Tenant: 1, Name: "d"}, dataset.Change{Partitions: &shards, EraseWithin: &eraseWithin}); err != nil {
		t.Fatal(err)
	}
	return Config{Name: "a", Members: []worker.Member{{Name: "a", Host: "a"}}, Log: logs, Blobs: laggingStore{Store: store}, Layout: layout}, func() (count int) {
		for s := range logtypes.Shard(shards) {
			var q shard.AskStart
			if _, err := shard.Ask(t.Context(), logs, s, &q); err == nil && len(q.Checkpoints) > 0 {
				count++
			}
		}
		return count
	}
}

func TestThinRoundsQueueUnlessErasureNeedsThem(t *testing.T) {
	const shards = 256
	for eraseWithin, queues := range map[time.Duration]bool{24 * time.Hour: true, shard.MinEraseWithin: false} {
		simtime.Test(t, func(t *testing.T) {
			config, checkpointed := quietShards(t, shards, eraseWithin)
			defer (&oneShard{T: t, config: config}).startWorker()()
			for checkpointed() == 0 {
				time.Sleep(time.Second)
			}
			time.Sleep(15 * time.Second)
			if got := checkpointed(); got < shards != queues {
				t.Errorf("with erase_within %v, %d shards had a checkpoint soon after the first", eraseWithin, got)
			}
			time.Sleep(2 * time.Minute)
			if got := checkpointed(); got != shards {
				t.Errorf("with erase_within %v, only %d shards got a checkpoint", eraseWithin, got)
			}
		})
	}
}

func TestAStandByDoesTheThinRoundsThatAnotherFailsAt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const shards = 16
		well, checkpointed := quietShards(t, shards, 24*time.Hour)
		well.Members, well.Hurry = append(well.Members, worker.Member{Name: "b", Host: "b"}), true
		sick := well
		sick.Name, sick.Blobs = "b", laggingStore{well.Blobs, blob.ErrUnavailable}
		defer (&oneShard{T: t, config: sick}).startWorker()()
		time.Sleep(5 * time.Second)
		defer (&oneShard{T: t, config: well}).startWorker()()
		time.Sleep(20 * time.Second)
		if got := checkpointed(); got != shards {
			t.Errorf("only %d shards got a checkpoint", got)
		}
	})
}

// CHK9
func TestTheFirstRoundsOfNewShardsAreNotOverdue(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		config, c := wideCluster()
		marks := &countedAppends[*shard.Mark]{Log: config.Log}
		config.Log = marks
		defer (&oneShard{T: t, config: config}).startWorker()()
		time.Sleep(5 * time.Second)
		if _, err := dataset.New(c).Configure(t.Context(), wideID, dataset.Change{Partitions: new(shard.Width(wideShards))}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(15 * time.Second)
		if n := marks.Load(); n > 0 {
			t.Errorf("%d rounds began as soon as their shards were in use", n)
		}
		time.Sleep(time.Minute)
		if n := marks.Load(); n < wideShards {
			t.Errorf("only %d rounds began", n)
		}
	})
}

// CHK9
func TestRetentionDeletesQueueOnSlowLogsButNotPastTheirMinute(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		config, c := wideCluster()
		_, err := dataset.New(c).Configure(t.Context(), wideID, dataset.Change{Partitions: new(shard.Width(wideShards)), Retention: new(time.Hour)})
		for i := 0; i < wideShards && err == nil; i++ {
			key := shard.Key{0: byte(i), 15: 1}
			block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{{Key: key}}}
			_, err = c.Save(t.Context(), wideID, config.Layout.Owner(wideID, key, wideShards), block)
		}
		if err != nil {
			t.Fatal(err)
		}
		expiries := &countedAppends[*shard.Expire]{Log: config.Log, delay: 900 * time.Millisecond}
		config.Log = expiries
		defer (&oneShard{T: t, config: config}).startWorker()()
		time.Sleep(5 * time.Second)
		if n := expiries.Load(); n == 0 || n > wideShards/4 {
			t.Errorf("%d began within 5 s", n)
		}
		time.Sleep(20 * time.Second)
		if n := expiries.Load(); n < wideShards {
			t.Errorf("only %d began within 25 s", n)
		}
	})
}

const wideShards = 256

var wideID = shard.DatasetID{Tenant: 1, Name: "wide"}

func wideCluster() (Config, *writer.Client) {
	layout, store := shard.Layout{Shards: wideShards}, blobtest.NewStore()
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	return Config{Name: "a", Members: []worker.Member{{Name: "a", Host: "a"}}, Log: logs, Blobs: store, Layout: layout},
		writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Minute})
}

// countedAppends counts the records of one type, and delays them.
type countedAppends[R shard.Record] struct {
	log.Log
	atomic.Int32
	delay time.Duration
}

func (l *countedAppends[R]) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	decoded, _ := shard.Decode(record)
	if _, counted := decoded.(R); counted {
		l.Add(1)
		time.Sleep(l.delay)
	}
	return l.Log.Append(ctx, s, record)
}

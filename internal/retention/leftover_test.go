package retention

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// CM5. The shards have long been quiet when the drop comes.
func TestADropFreesTheFieldNamesOfShardsThatHadLeft(t *testing.T) {
	for _, namesake := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			ctx, layout, id, store := t.Context(), shard.Layout{Shards: 4}, shard.DatasetID{Tenant: 1, Name: "d"}, blobtest.NewStore()
			logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
			c := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Minute})
			must := func(_ any, err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			fill := func(width shard.Width, field string) {
				must(dataset.New(c).Configure(ctx, id, dataset.Change{Partitions: &width}))
				c := writer.New(c.Config)
				for i := range 32 {
					key := shard.KeyOf(fmt.Sprint(i))
					to, err := c.Route(ctx, id, key)
					must(nil, err)
					must(c.Save(ctx, id, to, writer.Block{
						Bytes: []byte("x"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: []shard.Batch{{Key: key}},
						Fields: []shard.Field{{Name: field, Types: shard.Number}},
					}))
				}
			}
			wantShardsWith := func(field string, want int) {
				t.Helper()
				got := 0
				for _, s := range layout.ReadSet(id, 4) {
					q := shard.AskFields{Dataset: id, Names: []string{field}}
					must(shard.Ask(ctx, logs, s, &q))
					got += len(q.Fields)
				}
				if got != want {
					t.Errorf("%d shards have the field %s, want %d", got, field, want)
				}
			}
			workers := oneShard{T: t, config: Config{Name: "r", Members: []worker.Member{{Name: "r"}}, Log: logs, Blobs: store, Layout: layout}}
			defer workers.startWorker()()
			fill(4, "old")
			must(dataset.New(c).Configure(ctx, id, dataset.Change{Partitions: new(shard.Width(1))}))
			must(dataset.New(c).Delete(ctx, id, dataset.Deletion{Where: "time < '2100-01-01T00:00:00Z'"}))
			time.Sleep(20 * time.Minute)
			if s, err := c.Metadata(ctx, id); err != nil || s.Span != 1 {
				t.Fatalf("the dataset is still on %d shards: %v", s.Span, err)
			}
			wantShardsWith("old", 4)

			must(nil, dataset.New(c).Drop(ctx, id, ""))
			if namesake {
				fill(2, "new")
			}
			time.Sleep(30 * time.Second)
			wantShardsWith("old", 0)
			if namesake {
				wantShardsWith("new", 2)
			}
		})
	}
}

package query

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type countedStore struct {
	blob.Store
	bytes atomic.Int64
}

func (s *countedStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.bytes.Add(length)
	return s.Store.Get(ctx, name, offset, length)
}

func TestSearchForAnIDFetchesOnlyTheBlockThatHasIt(t *testing.T) {
	const blocks, rows = 4, 40_000
	idOf := func(n int) string { return fmt.Sprintf("%x", shard.KeyOf(fmt.Sprint(n))) }
	store := new(countedStore)
	c := newCluster(t, 1, 1, func(cfg *Config) { store.Store, cfg.Blobs = cfg.Blobs, store })
	for b := range blocks {
		list := make([]block.Row, rows)
		for i := range list {
			list[i] = block.Row{Time: int64(i), Fields: map[string]any{"id": idOf(b*rows + i), "v": b}}
		}
		data, err := block.Build(list, block.Small)
		c.must(err)
		headerBytes, _ := block.HeaderBytes(data)
		to, err := c.writer.Route(t.Context(), c.id, shard.Key{})
		c.must(err)
		_, err = c.writer.Save(t.Context(), c.id, to, dataset.Block{
			Bytes: data, Upload: shard.Upload{Rows: rows, HeaderBytes: uint32(headerBytes), MaxTime: order.Time(rows - 1)},
			Batches: []shard.Batch{{}}, Fields: []shard.Field{{Name: "id", Types: shard.String}, {Name: "v", Types: shard.Number}},
		})
		c.must(err)
	}
	needle := idOf(2*rows + 7)
	c.expect("SELECT count(*) FROM d WHERE id = 'nothing'", "[[0]]")
	c.expect("SELECT v FROM d WHERE v < 9 AND id = '"+needle+"'", "[[2]]")
	if fetched, column := store.bytes.Load(), int64(16*rows); fetched < column || fetched >= 2*column {
		t.Errorf("fetched %d bytes, and one block's ids take %d", fetched, column)
	}
	c.expect("SELECT count(*) FROM d WHERE id = '"+needle+"' OR v = 1", fmt.Sprintf("[[%d]]", rows+1))
	c.expect("SELECT count(*) FROM d WHERE NOT id = '"+needle+"'", fmt.Sprintf("[[%d]]", blocks*rows-1))
}

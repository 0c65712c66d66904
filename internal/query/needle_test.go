package query

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

type countedStore struct {
	blob.Store
	bytes atomic.Int64
}

func (s *countedStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.bytes.Add(length)
	return s.Store.Get(ctx, name, offset, length)
}

// saveKept saves rows, whose times ascend, as one block in the compactor's form.
func (c *cluster) saveKept(list []block.Row, fields ...shard.Field) {
	data, err := block.Build(list, block.Small)
	c.must(err)
	headerBytes, _ := block.HeaderBytes(data)
	to, err := c.writer.Route(c.Context(), c.id, shard.Key{})
	c.must(err)
	upload := shard.Upload{
		Rows: uint32(len(list)), HeaderBytes: uint32(headerBytes), MinTime: logtypes.Time(list[0].Time), MaxTime: logtypes.Time(list[len(list)-1].Time),
	}
	_, err = c.writer.Save(c.Context(), c.id, to, writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{}}, Fields: fields})
	c.must(err)
}

func TestEdgesAndDeletesReadOnlyPartsOfALargeBlock(t *testing.T) {
	const rows = 200_000
	store := new(countedStore)
	c := newCluster(t, 1, 1, func(cfg *Config) { store.Store, cfg.Blobs = cfg.Blobs, store })
	c.scanOnly = true
	userOf := func(i int) string { return fmt.Sprint("user-", i/2*7919%30_011) }
	valueOf := func(i int) int { return int(uint32(i) * 2654435761) }
	list, deleted := make([]block.Row, rows), map[string]bool{}
	for i := range list {
		list[i] = block.Row{Time: int64(i) * 1e9, Fields: map[string]any{"who": userOf(i), "v": valueOf(i)}}
	}
	c.saveKept(list, shard.Field{Name: "v", Types: shard.Number}, shard.Field{Name: "who", Types: shard.String})
	// check returns the bytes that the query fetched.
	check := func(from, to int) int64 {
		t.Helper()
		count, sum, before := 0, 0, store.bytes.Load()
		for i := from; i < to; i++ {
			if !deleted[userOf(i)] {
				count, sum = count+1, sum+valueOf(i)
			}
		}
		at := func(i int) string { return time.Unix(int64(i), 0).UTC().Format(time.RFC3339) }
		c.expect(fmt.Sprintf("SELECT count(*), sum(v) FROM d WHERE time >= '%s' AND time < '%s'", at(from), at(to)), fmt.Sprintf("[[%d %d]]", count, sum))
		return store.bytes.Load() - before
	}
	remove := func(who string) {
		_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "who = '" + who + "'"})
		c.must(err)
		deleted[who] = true
	}
	if fetched := check(131_000, 140_000); fetched > 4*rows/3 {
		t.Errorf("an edge fetched %d bytes, and all of v takes %d", fetched, 4*rows)
	}
	remove("nobody")
	if check(131_001, 140_000) > 1000 {
		t.Error("a delete that the filter rules out fetched a column")
	}
	for _, row := range []int{131_071, 131_072, 0, rows - 1} {
		remove(userOf(row))
		check(131_002, 140_000)
		check(rows-100, rows)
	}
	check(0, rows)
	for row := range 2 * 6 { // These are too many to search for one by one.
		remove(userOf(135_000 + row))
	}
	check(131_002, 140_000)
	check(0, rows)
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
		c.saveKept(list, shard.Field{Name: "id", Types: shard.String}, shard.Field{Name: "v", Types: shard.Number})
	}
	needle := idOf(2*rows + 7)
	c.expect("SELECT count(*) FROM d WHERE id = 'nothing'", "[[0]]")
	c.expect("SELECT v FROM d WHERE v < 9 AND id = '"+needle+"'", "[[2]]")
	c.expect("SELECT v FROM d WHERE id IN ('"+idOf(-1)+"', '"+needle+"') OR id = '"+idOf(-2)+"'", "[[2]]")
	if fetched, column := store.bytes.Load(), int64(16*rows); fetched < column || fetched >= 2*column {
		t.Errorf("fetched %d bytes, and one block's ids take %d", fetched, column)
	}
	c.expect("SELECT count(*) FROM d WHERE id = '"+needle+"' OR v = 1", fmt.Sprintf("[[%d]]", rows+1))
	c.expect("SELECT sum(v) FROM d WHERE id IN ('"+idOf(rows)+"', '"+needle+"') OR id = '"+idOf(3*rows)+"'", "[[6]]")
	c.expect("SELECT count(*) FROM d WHERE id NOT IN ('nothing', '"+needle+"')", fmt.Sprintf("[[%d]]", blocks*rows-1))
	c.expect("SELECT count(*) FROM d WHERE NOT id = '"+needle+"'", fmt.Sprintf("[[%d]]", blocks*rows-1))
}

func TestAStarIsReadOnlyForTheEventsInTheAnswer(t *testing.T) {
	const blocks, rows = 6, 50_000
	store := new(countedStore)
	c := newCluster(t, 1, 1, func(cfg *Config) { store.Store, cfg.Blobs = cfg.Blobs, store })
	for b := range blocks {
		list := make([]block.Row, rows)
		for i := range list {
			// Events tie in time and v within a block and between two, and then only their ids decide.
			fields := map[string]any{"id": fmt.Sprintf("%x", shard.KeyOf(fmt.Sprint(b, " ", i))), "v": i/4%100 + b/2}
			if i%3 == 0 {
				fields[[]string{"w", "x"}[i%2]] = i % 7
			}
			list[i] = block.Row{Time: int64(i/4) * 1e9, Fields: fields}
		}
		c.saveKept(list, shard.Field{Name: "id", Types: shard.String}, shard.Field{Name: "v", Types: shard.Number},
			shard.Field{Name: "w", Types: shard.Number}, shard.Field{Name: "x", Types: shard.Number})
	}
	for _, tail := range []string{
		"ORDER BY v DESC LIMIT 3", "LIMIT 5", "WHERE v = 7 ORDER BY time LIMIT 30 OFFSET 3", "WHERE 1 / (v - 50) = 7 LIMIT 1",
		"WHERE time BETWEEN '1970-01-01T02:00:00Z' AND '1970-01-01T02:00:02Z' AND w > 1 LIMIT 100",
	} {
		c.dropCaches()
		before := store.bytes.Load()
		got, err := c.try(Request{SQL: "SELECT * FROM d " + tail})
		c.must(err)
		if fetched, ids := store.bytes.Load()-before, int64(16*rows*blocks); fetched > ids/3 {
			t.Errorf("%s fetched %d bytes, and all ids take %d", tail, fetched, ids)
		}
		want, err := c.try(Request{SQL: "SELECT time, id, v, w, x FROM d " + tail})
		c.must(err)
		if fmt.Sprint(got.Rows, got.Warnings) != fmt.Sprint(want.Rows, want.Warnings) {
			t.Errorf("%s gave %v %q, and with the fields named %v %q", tail, got.Rows, got.Warnings, want.Rows, want.Warnings)
		}
	}
}

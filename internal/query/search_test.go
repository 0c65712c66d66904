package query

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestSearchForAWordFetchesOnlyTheBlockThatHasIt(t *testing.T) {
	const blocks, rows = 6, 40_000
	store := new(countedStore)
	c := newCluster(t, 1, 1, func(cfg *Config) { store.Store, cfg.Blobs = cfg.Blobs, store })
	for b := range blocks {
		list := make([]block.Row, rows)
		for i := range list {
			n := b*rows + i
			list[i] = block.Row{Time: int64(i) * 1e9, Fields: map[string]any{"n": n, "id": fmt.Sprintf("%x", shard.KeyOf(fmt.Sprint(n))),
				"msg": fmt.Sprintf("order o%d of %x was paid", n, uint32(n)*2654435761)}}
			if i%1000 == 0 {
				list[i].Fields["error"] = "Connection refused"
			}
		}
		c.saveKept(list, shard.Field{Name: "error", Types: shard.String}, shard.Field{Name: "id", Types: shard.String},
			shard.Field{Name: "msg", Types: shard.String}, shard.Field{Name: "n", Types: shard.Number})
	}
	c.expect("SELECT count(*) FROM d WHERE search('nothing')", "[[0]]")
	c.expect("SELECT count(*) FROM d WHERE search(msg, 'paid nothing')", "[[0]]")
	if fetched := store.bytes.Load(); fetched > blocks*4096 {
		t.Errorf("a word that is nowhere fetched %d bytes", fetched)
	}
	c.expect("SELECT n FROM d WHERE search('PAID o80007')", "[[80007]]")
	one := store.bytes.Load()
	c.expect("SELECT count(*) FROM d WHERE search('paid')", fmt.Sprintf("[[%d]]", blocks*rows))
	if all := store.bytes.Load(); one > all/(blocks-2) {
		t.Errorf("a word in one block of %d fetched %d bytes, and one in all of them %d", blocks, one, all)
	}

	c.expect(fmt.Sprintf("SELECT n FROM d WHERE search('%x')", shard.KeyOf("123456")), "[[123456]]")
	c.expect("SELECT n FROM d WHERE search('refused o8100*')", "[[81000]]") // in two fields
	c.expect("SELECT n FROM d WHERE search('o39999') AND time >= '1970-01-01 11:00'", "[[39999]]")
	c.expect("SELECT count(*) FROM d WHERE search(msg, 'refused')", "[[0]]")
	c.expect("SELECT count(*) FROM d WHERE NOT search('nothing') AND NOT search('refused')", fmt.Sprintf("[[%d]]", blocks*(rows-rows/1000)))
	c.expect("SELECT count(*) FROM d WHERE search('o5') OR search('o80007')", "[[2]]")
	c.expect("SELECT search('connection'), count(*) FROM d WHERE n < 2000 GROUP BY 1 ORDER BY 1", "[[false 1998] [true 2]]")
	_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "n = 80007"})
	c.must(err)
	c.expect("SELECT count(*) FROM d WHERE search('o80007')", "[[0]]")
}

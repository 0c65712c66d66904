package writepath

import (
	"fmt"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// kept is a million standard events, as the compactor leaves them.
var kept = sync.OnceValue(func() *block.Block {
	next := standard()
	var inputs []*block.Block
	for range 10 {
		inputs = append(inputs, merge(fresh(next, 20, 5000), block.Fast))
	}
	return merge(inputs, block.Small)
})

// panelColumns is those that dashboards read most.
func panelColumns(in *block.Block) (columns []int) {
	for _, name := range []string{"time", "bytes", "duration_ms", "host", "http.route", "kind", "level", "region", "service", "status", "user_id"} {
		for i, end := in.Find(name); i < end; i++ {
			columns = append(columns, i)
		}
	}
	return columns
}

func BenchmarkKeptColumn(b *testing.B) {
	in := kept()
	for _, i := range panelColumns(in) {
		b.Run(in.Info(i).Name, func(b *testing.B) {
			for b.Loop() {
				must(in.Column(i))
			}
			report(b, in.Rows, int(in.Info(i).Length))
		})
	}
}

// BenchmarkOpenFresh is what a query node does with each block from ingest.
func BenchmarkOpenFresh(b *testing.B) {
	for _, rows := range []int{130, 1000, 5000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			blocks := fresh(standard(), 40, rows)
			var columns [][]int
			for _, in := range blocks {
				columns = append(columns, panelColumns(in))
			}
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				in := must(block.Open(blocks[n%len(blocks)].Data()))
				for _, i := range columns[n%len(blocks)] {
					must(in.Column(i))
				}
			}
			report(b, rows, len(blocks[0].Data()))
		})
	}
}

func BenchmarkErase(b *testing.B) {
	in := kept()
	drop := make([]uint64, (in.Rows+63)/64)
	for i := 0; i < len(drop); i += 150 {
		drop[i] = 1
	}
	input, out := block.MergeInput{Block: in, Drop: drop}, in
	b.Run("merge", func(b *testing.B) {
		for b.Loop() {
			out = must(must(block.NewMerge([]block.MergeInput{input})).Write(nil, block.MaxRows, block.Small))[0]
		}
		report(b, out.Rows, len(out.Data()))
	})
	b.Run("erase", func(b *testing.B) {
		for b.Loop() {
			out, _, _ = block.Erase(input, block.Small)
		}
		report(b, out.Rows, len(out.Data()))
	})
}

// BenchmarkEdge decodes 50,000 rows of four columns. Its figures are for a row of the whole block.
func BenchmarkEdge(b *testing.B) {
	in, fetched := kept(), 0
	times := must(in.Column(block.TimeColumn))
	rows := in.Between(times.Int(400_000), times.Int(450_000))
	for b.Loop() {
		fetched = 0
		for _, name := range []string{"time", "service", "status", "duration_ms"} {
			i, _ := in.Find(name)
			for _, p := range in.PageRuns(i, rows) {
				must(in.DecodePageRun(p, in.Data()[p.Offset:][:p.Length]))
				fetched += int(p.Length)
			}
		}
	}
	report(b, in.Rows, fetched)
}

// userWith returns a user who has about so many rows.
func userWith(in *block.Block, rows int) string {
	i, _ := in.Find("user_id")
	users := must(in.Column(i))
	counts := make([]int, users.Dict.Len())
	for v := range users.Count {
		counts[users.Codes.At(v)]++
	}
	var like []int
	for code, n := range counts {
		if n >= rows && n <= rows*2 {
			like = append(like, code)
		}
	}
	return users.Dict.At(like[len(like)/2])
}

// BenchmarkDelete finds a user's rows, and copies out their values.
func BenchmarkDelete(b *testing.B) {
	in := kept()
	i, _ := in.Find("user_id")
	data := in.Data()[in.Info(i).Offset:][:in.Info(i).Length]
	for _, n := range []int{5, 50, 1000} {
		user := userWith(in, n)
		rows := must(in.Search(i, data, user))
		b.Run(fmt.Sprint("search/", n), func(b *testing.B) {
			for b.Loop() {
				must(in.Search(i, data, user))
			}
			report(b, in.Rows, len(data))
		})
		b.Run(fmt.Sprint("pick/", n), func(b *testing.B) {
			var gets, fetched int
			for b.Loop() {
				p := must(in.NewPicker(rows, panelColumns(in)))
				gets, fetched = 0, 0
				for _, i := range p.Columns() {
					must(0, p.Fetch(i, func(offset, length int64) ([]byte, error) {
						gets, fetched = gets+1, fetched+int(length)
						return in.Data()[offset:][:length], nil
					}))
				}
				must(p.Block())
			}
			report(b, in.Rows, fetched)
			b.ReportMetric(float64(gets), "gets")
		})
	}
}

// BenchmarkDeleteSearch finds the rows of one delete, and of many together, in a kept block of the standard load.
func BenchmarkDeleteSearch(b *testing.B) {
	in := merge(fresh(standard(), 44, 5000), block.Small)
	store := blobtest.NewStore()
	stored := &shard.Block{Upload: must(ingest.Describe(in.Data())).Upload}
	stored.Bytes = uint32(in.Bytes)
	must(0, store.Put(b.Context(), stored.Blob.Name(0), in.Data()))
	for _, deletes := range []int{1, 3, 400} {
		var criteria []*engine.Criterion
		for i := range deletes {
			criteria = append(criteria, must(replay.Criterion(shard.Predicate{Where: fmt.Sprintf("user_id = 'user-%d'", 5000+7*i)})))
		}
		b.Run(fmt.Sprint(deletes), func(b *testing.B) {
			for b.Loop() {
				source := must(replay.OpenBlock(b.Context(), store, 0, stored))
				must(engine.Search(b.Context(), replay.DecodeOnce(source.Header, source, func(int64) error { return nil }), criteria))
			}
			report(b, in.Rows, 0)
		})
	}
}

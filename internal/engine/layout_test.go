package engine

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// BenchmarkLayouts decodes 40 seconds of a tenant's events, which straddle a minute, and runs its repeating queries over cells of several widths.
func BenchmarkLayouts(b *testing.B) {
	const first, seconds = 35, 40
	l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[2], seq: first * workload.Producers, dictionaries: map[string]*Dictionary{}}
	var inputs []block.MergeInput
	for range seconds*workload.Producers - 1 {
		inputs = append(inputs, block.MergeInput{Block: l.fresh(b, 250)})
	}
	plans, from := l.plans(b)["all"], int64(epoch+(first-1)*value.Second)
	for _, keys := range [][]string{nil, {"service"}, {"service", "kind"}, {"service", "kind", "host"}} {
		m, _ := block.NewMerge(inputs)
		m.Layout = block.Layout{Keys: keys, MinRows: 1 << 15}
		merged, err := m.Write([]int64{from, from + (seconds+2)*value.Second}, block.MaxRows, block.Small)
		if err != nil {
			b.Fatal(err)
		}
		made := merged[1]
		for _, width := range []int64{value.Hour, 30 * value.Second, 15 * value.Second, 5 * value.Second} {
			b.Run(fmt.Sprintf("%d-keys/%ds", len(keys), width/value.Second), func(b *testing.B) {
				for b.Loop() {
					in := Block{Header: made.Header, Columns: &decoded{Block: made, columns: make([]*block.Column, made.NumColumns())}}
					for _, plan := range plans {
						p := l.share(plan).NewPartial(nil)
						for at := from - from%width; at <= made.MaxTime; at += width {
							_ = p.Scan(b.Context(), in, sql.Range{Min: at, Max: at + width - 1})
						}
						p.Release()
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*made.Rows), "ns/row")
			})
		}
	}
}

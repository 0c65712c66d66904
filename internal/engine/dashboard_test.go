package engine

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// BenchmarkNewDashboard makes one pane for each panel of a large tenant's dashboards, as a sweep does: from
// kept rows, and from merged blocks that have yet to be decoded. Its figures are for all panels of one dashboard.
func BenchmarkNewDashboard(b *testing.B) {
	const dashboards, tables, batches = 12, 9, 120
	l := &flowLoad{standardLoad: &standardLoad{Tenant: workload.Tenants(1, 1e6)[0], dictionaries: map[string]*Dictionary{}}}
	rng, minute := l.Rand("new dashboards"), sql.Range{Min: epoch, Max: epoch + value.Minute - 1}
	boards, kinds := make([][]*sql.Plan, dashboards), map[*sql.Plan]string{}
	for i := range boards {
		for _, panel := range l.NewDashboard(rng).Panels {
			q := panel.At(time.Unix(0, minute.Max)).Approximate()
			statement, err := parse.Query(q.SQL())
			if err != nil {
				b.Fatal(err)
			}
			plan, _ := planner.Plan(statement, nil, minute.Max)
			boards[i], l.fields, kinds[plan] = append(boards[i], plan), append(l.fields, plan.Fields...), q.Kind
		}
	}
	slices.Sort(l.fields)
	l.fields = slices.Compact(l.fields)
	var merged []*block.Block
	for range tables {
		fresh := l.blocks(b, batches, 1, workload.MaxBatch)
		l.segments, merged = append(l.segments, fresh), append(merged, mergedWithin(b, fresh, minute))
	}
	measure := func(name string, rows func(i int) Block) {
		spent := map[string]time.Duration{}
		open := func(plans []*sql.Plan) {
			sums := make([]*Partial, len(plans))
			for i, plan := range plans {
				sums[i] = l.share(plan).NewPartial(nil)
			}
			for i := range tables {
				in := rows(i)
				for _, sum := range sums {
					began := cpuTime()
					_ = sum.Scan(b.Context(), in, minute)
					spent[kinds[sum.plan]] += cpuTime() - began
				}
			}
			for _, sum := range sums {
				if _, err := sum.Encode(); err != nil {
					b.Fatal(err)
				}
				sum.Release()
			}
		}
		open(slices.Concat(boards...)) // This fills the dictionaries.
		clear(spent)
		b.Run(name, func(b *testing.B) {
			took, start := make([]time.Duration, dashboards), cpuTime()
			for b.Loop() {
				for i, plans := range boards {
					began := cpuTime()
					open(plans)
					took[i] += cpuTime() - began
				}
			}
			all := float64(b.N * tables * batches * workload.MaxBatch)
			b.ReportMetric(float64(cpuTime()-start)/all/dashboards, "mean-ns/row")
			b.ReportMetric(float64(slices.Max(took))/all, "worst-ns/row")
			for _, kind := range slices.Sorted(maps.Keys(spent)) {
				if *byKind {
					b.Logf("%.2f %s", float64(spent[kind])/all, kind)
				}
			}
		})
	}
	measure("blocks", func(i int) Block {
		return Block{Header: merged[i].Header, Columns: &decoded{Block: merged[i], columns: make([]*block.Column, merged[i].NumColumns())}}
	})
	var kept []*block.Table
	for _, fresh := range l.segments {
		kept = append(kept, inOneMinute(l.appended(b, fresh)))
	}
	measure("kept", func(i int) Block { return Block{Header: kept[i].Header, Columns: kept[i]} })
}

// mergedWithin returns the block that a compactor would make of some fresh ones' rows in a range.
func mergedWithin(b *testing.B, fresh []Block, times sql.Range) *block.Block {
	var inputs []block.MergeInput
	for _, in := range fresh {
		inputs = append(inputs, block.MergeInput{Block: in.Columns.(*decoded).Block})
	}
	m, _ := block.NewMerge(inputs)
	m.Layout = block.Layout{Keys: []string{"service", "kind", "host"}, MinRows: 1 << 15}
	merged, err := m.Write([]int64{times.Min, times.Max + 1}, block.MaxRows, block.Small)
	if err != nil {
		b.Fatal(err)
	}
	return slices.MaxFunc(merged, func(a, b *block.Block) int { return a.Rows - b.Rows })
}

package engine

import (
	"fmt"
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

// BenchmarkCrowd makes one pane for each of many plans from decoded blocks, with and without shared scans. Its figures are for all the plans.
func BenchmarkCrowd(b *testing.B) {
	const tables, batches = 6, 120
	l := &standardLoad{Tenant: workload.Tenants(1, 1e6)[0], dictionaries: map[string]*Dictionary{}}
	minute := sql.Range{Min: epoch, Max: epoch + value.Minute - 1}
	var blocks []Block
	rows := 0
	for range tables {
		m := mergedWithin(b, l.blocks(b, batches, 1, workload.MaxBatch), minute)
		blocks, rows = append(blocks, Block{Header: m.Header, Columns: &decoded{Block: m, columns: make([]*block.Column, m.NumColumns())}}), rows+m.Rows
	}
	plansOf := func(boards []workload.Dashboard, as func(workload.Query) workload.Query) (plans []*sql.Plan) {
		for _, d := range boards {
			for _, panel := range d.Panels {
				q := as(panel.At(time.Unix(0, minute.Max)))
				statement, err := parse.Query(q.SQL())
				if err != nil {
					b.Fatal(err)
				}
				plan, _ := planner.Plan(statement, nil, minute.Max)
				plans = append(plans, Counted(plan))
			}
		}
		return plans
	}
	exact := func(q workload.Query) workload.Query { return q }
	crowd := plansOf(l.Crowd(0), exact)
	byUser := func(plan *sql.Plan) bool { return plan.Keys[0].Name == workload.User.Name }
	for name, plans := range map[string][]*sql.Plan{
		"crowd": crowd, "estimates": plansOf(l.Crowd(0), workload.Query.Approximate), "scoped": plansOf(l.ScopedCrowd(0), exact),
		"no-top-users": slices.DeleteFunc(slices.Clone(crowd), byUser), "one-person": crowd[:15], "standard": l.plans(b)["all"],
	} {
		for _, shares := range []bool{true, false} {
			b.Run(fmt.Sprint(name, "/shared=", shares), func(b *testing.B) {
				shared := sql.Map(plans, l.share)
				makePanes(b, shared, blocks, true) // This fills the dictionaries.
				began := cpuTime()
				for b.Loop() {
					makePanes(b, shared, blocks, shares)
				}
				b.ReportMetric(float64(cpuTime()-began)/float64(b.N*rows), "ns/row")
			})
		}
	}
}

// makePanes uses a cube where a node would.
func makePanes(b *testing.B, plans []*Shared, blocks []Block, shares bool) {
	sums := sql.Map(plans, func(s *Shared) *Partial { return s.NewPartial(nil) })
	shared := NewSharedScan(plans, nil, false)
	for _, in := range blocks { // Encode reports any error.
		cube, _ := NewCube(b.Context(), sql.Map(plans, func(s *Shared) *sql.Plan { return s.plan }), in, sql.AllTime, false)
		_ = shared.Add(b.Context(), in, sql.AllTime, int64(in.Header.Rows), func(s *Shared) bool { return shares && !cube.Answers(s.plan) })
		for _, sum := range sums {
			if cube.Answers(sum.plan) {
				_ = sum.ScanCube(b.Context(), cube)
			} else {
				_ = sum.ScanRest(b.Context(), shared, in, sql.AllTime)
			}
		}
	}
	_ = shared.Seal(b.Context())
	for _, sum := range sums {
		_ = sum.MergeShared(b.Context(), shared)
		if _, err := sum.Encode(); err != nil {
			b.Fatal(err)
		}
		sum.Release()
	}
}

package policy

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Each cell that the planner enters takes a few allocations, so those count its work on any machine.
func TestPlanningSlicesSkipsTimesWithFewRows(t *testing.T) {
	const year, mostAllocations = 365 * value.Day, 1000
	for name, z := range map[string]*Limits{"normal": Normal(), "hurried": Hurried()} {
		thin := meta.Block{Block: &shard.Block{ID: 1}, Times: sql.Range{Min: 50 * year, Max: 55 * year}}
		thin.Block.Rows = uint32(z.minSavedRows)
		dense := meta.Block{Block: &shard.Block{ID: 2}, Times: grid.Cell(49*year, z.NarrowestSlice)}
		dense.Block.Rows = uint32(z.minSliceRows)
		p := &savePlanner{Limits: z, series: &z.series[len(z.series)-1], dataset: new(shard.Dataset), now: 56 * year,
			maxBytes: maxSliceBytes}

		var order *dueSlice
		allocations := testing.AllocsPerRun(1, func() {
			order = p.visit(sql.Range{Min: 0, Max: p.now}, len(grid.Widths), []meta.Block{thin, dense}, []*cohort{{window: sql.AllTime}})
		})
		if order == nil || !grid.Covers(order.times, dense.Times) {
			t.Errorf("%s: the order is %+v, want one for the dense block", name, order)
		}
		if allocations > mostAllocations {
			t.Errorf("%s: planning took %.0f allocations, want at most %d", name, allocations, mostAllocations)
		}
	}
}

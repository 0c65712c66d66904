package views

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Each cell that the planner enters takes a few allocations, so those count its work on any machine.
func TestPlanningSlicesSkipsTimesWithFewRows(t *testing.T) {
	const year, mostAllocations = 365 * value.Day, 1000
	for name, z := range map[string]*sizes{"normal": &normalSizes, "hurried": &hurriedSizes} {
		thin := onTime{block: &shard.Block{ID: 1}, times: sql.Range{Min: 50 * year, Max: 55 * year}}
		thin.block.Rows = uint32(z.minSavedRows)
		dense := onTime{block: &shard.Block{ID: 2}, times: cellOf(49*year, z.narrowestSlice)}
		dense.block.Rows = uint32(z.minSliceRows)
		p := &savePlanner{sizes: z, series: &z.series[len(z.series)-1], snapshots: make([]scan.Snapshot, 1), now: 56 * year, maxBytes: maxSliceBytes}

		var order *sliceOrder
		allocations := testing.AllocsPerRun(1, func() {
			order = p.visit(sql.Range{Min: 0, Max: p.now}, len(widths), []onTime{thin, dense}, []*cohort{{window: sql.AllTime}})
		})
		if order == nil || !covers(order.times, dense.times) {
			t.Errorf("%s: the order is %+v, want one for the dense block", name, order)
		}
		if allocations > mostAllocations {
			t.Errorf("%s: planning took %.0f allocations, want at most %d", name, allocations, mostAllocations)
		}
	}
}

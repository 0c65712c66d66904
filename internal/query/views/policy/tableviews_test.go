package policy

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
)

func TestOnlyASetWithTableViewsTakesInItsLateRowsEarly(t *testing.T) {
	z, table := Normal(), new(View)
	table.MarkTable()
	pace, many := z.NewPace(0, time.Now()), uint64(z.lateRows/2)
	for _, step := range []struct {
		view     *View
		lateRows uint64
		want     bool
	}{{new(View), many, false}, {table, many, true}, {table, many + 1, false}, {table, 2 * many, true}} {
		if got := z.Retire(meta.Flow{LateRows: step.lateRows}, []*View{step.view}, &pace, Room{}, Moment{}); got.CatchUpEarly != step.want {
			t.Errorf("after %d late rows, with a table view %t: %+v", step.lateRows, step.view.Table, got)
		}
	}
}

func TestAWideDatasetHasTableViewsByTheRateOfAllOfItsShards(t *testing.T) {
	z := Normal()
	if half := z.tableRows / 2; !z.KeepsTables(half, 32, 64) || z.KeepsTables(half, 32, 32) {
		t.Error("a group of shards was judged by its own rows")
	}
}

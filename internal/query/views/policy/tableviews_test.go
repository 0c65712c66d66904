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

func TestTableViewsAreKeptOnlyWhileNewPanelsKeepComing(t *testing.T) {
	z, began := Normal(), time.Now()
	var d TableDemand
	at := Moment{Now: began}
	open := func(after time.Duration, panels int, served bool) {
		at.Now = at.Now.Add(after)
		for range panels {
			d.Note(&View{Summarized: served}, began, at.Now)
		}
	}
	open(time.Second, 200, true)
	if z.WantsTables(d, false, at) {
		t.Error("they began for the panels that came first after a restart")
	}
	open(2*time.Minute, 200, false)
	open(0, 12, true)
	if z.WantsTables(d, false, at) {
		t.Error("they began for one dashboard, or for panels that no table serves")
	}
	open(time.Minute, 12, true)
	open(time.Minute, 12, true)
	if busy := (Moment{Now: at.Now, CPU: Busy}); !z.WantsTables(d, false, at) || z.WantsTables(d, false, busy) || !z.WantsTables(d, true, busy) {
		t.Error("after three dashboards they should begin if processors are spare, and then stay")
	}
	open(10*time.Minute, 0, true)
	if !z.WantsTables(d, true, at) {
		t.Error("they ended in a short pause")
	}
	open(10*time.Minute, 0, true)
	if z.WantsTables(d, true, at) {
		t.Error("they outlasted their use")
	}
}

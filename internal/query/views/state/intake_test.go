package state

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestEachVisibleRowIsSortedToThePlaceOfItsTime(t *testing.T) {
	rng, a := rand.New(rand.NewPCG(1, 2)), new(Advance)
	someTime := func() int64 {
		return []int64{math.MinInt64, math.MaxInt64, rng.Int64N(200) - 100, rng.Int64N(4), rng.Int64N(4), rng.Int64N(4)}[rng.IntN(6)]
	}
	for range 5000 {
		a.times = a.times[:0]
		for range 1 + rng.IntN(40) {
			a.times = append(a.times, someTime())
		}
		starts := []int64{someTime(), someTime(), someTime()}[:rng.IntN(4)]
		slices.Sort(starts)
		within := []sql.Range{sql.AllTime, {Min: someTime(), Max: someTime()}}[rng.IntN(2)]
		b := engine.Block{Hidden: []engine.RowSet{nil, {rng.Uint64()}}[rng.IntN(2)]}

		want := slices.Repeat([]sortedRows{{times: sql.NoTime}}, len(starts)+1)
		for row, at := range a.times {
			if within.Contains(at) && !b.Hidden.Has(row) {
				place := &want[sort.Search(len(starts), func(i int) bool { return starts[i] > at })]
				place.Rows, place.times = append(place.Rows, uint32(row)), grid.Hull(place.times, sql.Range{Min: at, Max: at})
			}
		}
		same := func(x, y sortedRows) bool { return slices.Equal(x.Rows, y.Rows) && x.times == y.times }
		if got := a.sortRows(b, within, starts); !slices.EqualFunc(got, want, same) {
			t.Fatalf("%v within %v, cut at %v: got %v, want %v", a.times, within, starts, got, want)
		}
	}
}

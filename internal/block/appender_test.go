package block

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachOfAnAppendersTablesKeepsExactlyTheRowsThatItHad(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 8))
		a := Appender{Expected: r.IntN(2000)}
		var want []Row
		var tables []*Table
		names := map[string]bool{"missing": true}
		for range 1 + r.IntN(5) {
			selections, rows := randomSelections(t, r, seed, names)
			if err := a.Append(selections, slices.Collect(maps.Keys(names))); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			want, tables = append(want, rows...), append(tables, a.Table())
		}
		last := a.Finish()
		if (last == nil) != (len(want) == 0) || last != nil && last.Rows != len(want) {
			t.Fatalf("seed %d: %d rows gave %+v", seed, len(want), last)
		}
		for _, table := range append(tables, last) {
			for i := 0; table != nil && i < table.Rows; i++ {
				if at := table.Time(i); at != want[i].Time || at < table.MinTime || at > table.MaxTime {
					t.Fatalf("seed %d: row %d has the time %d, want %d", seed, i, at, want[i].Time)
				}
				for name := range names {
					if got := valueIn(t, table, name, i); got != want[i].Fields[name] {
						t.Fatalf("seed %d: %s of row %d is %v, want %v", seed, name, i, got, want[i].Fields[name])
					}
				}
			}
		}
	}
}

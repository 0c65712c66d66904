package block

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestGatherKeepsExactlyTheSelectedValues(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 7))
		names := map[string]bool{"missing": true}
		selections, want := randomSelections(t, r, seed, names)
		fields := slices.Sorted(maps.Keys(names))
		table, places, err := Gather(selections, fields)
		if err != nil || len(places) != len(want) || (table == nil) != (len(want) == 0) {
			t.Fatalf("seed %d: %d of %d rows, %v", seed, len(places), len(want), err)
		}
		for i, row := range want {
			place := int(places[i])
			if table.Time(place) != row.Time || table.Time(max(place-1, 0)) > row.Time {
				t.Fatalf("seed %d: row %d has the wrong time, or is out of order", seed, i)
			}
			for _, name := range fields {
				if got := valueIn(t, table, name, place); got != row.Fields[name] {
					t.Fatalf("seed %d: %s of row %d is %v, want %v", seed, name, i, got, row.Fields[name])
				}
			}
		}
	}
}

// randomSelections returns them with their rows, and adds the fields of their blocks to names.
func randomSelections(t *testing.T, r *rand.Rand, seed uint64, names map[string]bool) (selections []Selection, want []Row) {
	for range 1 + r.IntN(4) {
		b := mustBuild(t, randomRows(r, seed+r.Uint64N(2), randomSize(r)), Effort(r.IntN(2)))
		rows, err := b.ReadRows()
		if err != nil {
			t.Fatal(err)
		}
		s, oneIn := Selection{Header: b.Header, Columns: b}, []int{1, 2, 50}[r.IntN(3)]
		for i, row := range rows {
			if r.IntN(oneIn) == 0 {
				s.Rows, want = append(s.Rows, uint32(i)), append(want, row)
			}
			for name := range row.Fields {
				names[name] = true
			}
		}
		selections = append(selections, s)
	}
	return selections, want
}

// valueIn also checks the value against the bounds in the table's header.
func valueIn(t *testing.T, table *Table, name string, row int) (v any) {
	for i, end := table.Find(name); i < end; i++ {
		c, _ := table.Column(i)
		at, present := c.Index(row)
		if !present {
			continue
		}
		info := table.Info(i)
		if c.Kind == Int && (c.Int(at) < info.MinInt || c.Int(at) > info.MaxInt) ||
			c.Kind == Float && (c.Float(at) < info.MinFloat || c.Float(at) > info.MaxFloat) || info.Count != c.Count {
			t.Fatalf("%v is outside %+v", c.Value(at), info)
		}
		v = cmp.Or(v, c.Value(at))
	}
	return v
}

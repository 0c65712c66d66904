package block

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestEachOfAnAppendersTablesKeepsExactlyTheRowsThatItHad(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 8))
		a := Appender{Expected: r.IntN(2000)}
		if seed >= 300 {
			l := &Lexicon{Numberer: &listNumberer{scratch: 1 << r.IntN(12)}}
			a.LexiconOf = func(string) *Lexicon { return l }
		}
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
		if last != nil {
			var copied Appender
			all := Selection{Header: last.Header, Columns: last}
			for row := range uint32(last.Rows) {
				all.Rows = append(all.Rows, row)
			}
			if err := copied.Append([]Selection{all}, slices.Collect(maps.Keys(names))); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			tables = append(tables, copied.Finish())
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

// listNumberer has room for so many strings, and leaves a number unused after each.
type listNumberer struct {
	texts   []string
	scratch int
}

func (n *listNumberer) Warm([]uint32)              {}
func (n *listNumberer) Len() int                   { return 2 * len(n.texts) }
func (n *listNumberer) StringAt(number int) string { return n.texts[number/2] }

func (n *listNumberer) FindString(text string) (uint32, bool) {
	i := slices.Index(n.texts, text)
	return uint32(2 * i), i >= 0
}

func (n *listNumberer) NumberStrings(list *Strings, entries, numbers []uint32) bool {
	for i, entry := range entries {
		if text := list.At(int(entry)); !slices.Contains(n.texts, text) {
			n.texts = append(n.texts, text)
		}
		numbers[i], _ = n.FindString(list.At(int(entry)))
	}
	return len(n.texts) <= n.scratch
}

// Only the race detector can see a reader that loads bytes beyond the table's own.
func TestATableIsReadWhileItsAppenderGoesOn(t *testing.T) {
	for seed := range uint64(60) {
		r, names := rand.New(rand.NewPCG(seed, 9)), map[string]bool{}
		first, _ := randomSelections(t, r, seed, names)
		more, _ := randomSelections(t, r, seed, names)
		fields := slices.Collect(maps.Keys(names))
		var a, copied Appender
		if err := a.Append(first, fields); err != nil {
			t.Fatal(err)
		}
		table := a.Table()
		if table == nil {
			continue
		}
		all := Selection{Header: table.Header, Columns: table}
		for row := range uint32(table.Rows) {
			all.Rows = append(all.Rows, row)
		}
		appended := make(chan error)
		go func() { appended <- a.Append(more, fields) }()
		if err := cmp.Or(copied.Append([]Selection{all}, fields), <-appended); err != nil || copied.Finish().Rows != table.Rows {
			t.Fatalf("seed %d: the copy is not whole: %v", seed, err)
		}
	}
}

// messages returns all rows of a block whose texts are numbered from first, and come again after so many.
func messages(t testing.TB, first, rows, distinct int) []Selection {
	list, all := make([]Row, rows), make([]uint32, rows)
	for i := range list {
		n := (first + i) % distinct
		text := fmt.Sprint(n, " was the number of this request, which took a while")
		if n%7 == 0 {
			text = fmt.Sprint(n)
		}
		list[i], all[i] = Row{Time: int64(i), Fields: map[string]any{"body": text}}, uint32(i)
	}
	b := mustBuild(t, list, Effort(0))
	table, _, err := Gather([]Selection{{Header: b.Header, Columns: b, Rows: all}}, []string{"body"})
	if err != nil {
		t.Fatal(err)
	}
	return []Selection{{Header: table.Header, Columns: table, Rows: all}}
}

func TestAnAppenderNumbersEachOfManyLongStringsOnce(t *testing.T) {
	const rows, distinct = 3000, 5000
	var a Appender
	for first := 0; first < 4*rows; first += rows {
		if err := a.Append(messages(t, first, rows, distinct), []string{"body"}); err != nil {
			t.Fatal(err)
		}
	}
	table := a.Finish()
	at, _ := table.Find("body")
	if c, _ := table.Column(at); c.Dict.Len() != distinct {
		t.Errorf("there are %d strings", c.Dict.Len())
	}
	for row := range table.Rows {
		text, _ := valueIn(t, table, "body", row).(string)
		if number, _, _ := strings.Cut(text, " "); number != fmt.Sprint(row%distinct) {
			t.Fatalf("row %d has %q", row, text)
		}
	}
}

// Many tenants take turns, so that none finds its table in the processor's cache.
func BenchmarkAppendFreeText(b *testing.B) {
	const rows, blocks, tenants = 2000, 60, 24
	var arriving [][]Selection
	for i := range blocks {
		arriving = append(arriving, messages(b, i*rows, rows, rows*blocks))
	}
	for b.Loop() {
		var appenders [tenants]Appender
		for _, selections := range arriving {
			for i := range appenders {
				if err := appenders[i].Append(selections, []string{"body"}); err != nil {
					b.Fatal(err)
				}
			}
		}
		for i := range appenders {
			appenders[i].Finish()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows*blocks*tenants), "ns/row")
}

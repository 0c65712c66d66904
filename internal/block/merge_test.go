package block

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func mustMerge(t testing.TB, inputs []MergeInput, cuts []int64, maxRows int, effort Effort) []*Block {
	t.Helper()
	m, err := NewMerge(inputs)
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := m.Write(cuts, maxRows, effort)
	if err != nil {
		t.Fatal(err)
	}
	return blocks
}

func TestMergeKeepsExactlyTheRowsNotDropped(t *testing.T) {
	for seed := range uint64(150) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 7))
		var inputs []MergeInput
		var want []Row
		var cuts []int64
		for range 1 + r.IntN(6) {
			rows := randomRows(r, seed, randomSize(r))
			in := MergeInput{Block: mustBuild(t, rows, Effort(r.IntN(2))), Drop: make([]uint64, (len(rows)+63)/64)}
			share := []float64{0, 0, 0.3, 1}[r.IntN(4)]
			for i, row := range rows {
				if r.Float64() < share {
					in.Drop[i/64] |= 1 << (i % 64)
				} else {
					want = append(want, row)
				}
			}
			inputs = append(inputs, in)
			if r.IntN(2) == 0 {
				cuts = append(cuts, rows[r.IntN(len(rows))].Time)
			}
		}
		slices.SortStableFunc(want, func(a, b Row) int { return cmp.Compare(a.Time, b.Time) })
		maxRows := []int{100, 1000, MaxRows}[r.IntN(3)]
		blocks := mustMerge(t, inputs, cuts, maxRows, Effort(seed%2))
		wantRows(t, blocks, want)
		for _, b := range blocks {
			straddles := slices.ContainsFunc(cuts, func(cut int64) bool { return b.MinTime < cut && cut <= b.MaxTime })
			if !b.Sorted || b.Rows > maxRows || straddles {
				t.Fatalf("seed %d: block of %d rows over [%d, %d], cuts %v", seed, b.Rows, b.MinTime, b.MaxTime, cuts)
			}
		}
	}
}

func TestMergeChoosesDictionariesByWhatRepeats(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 8))
	var inputs []MergeInput
	var all []Row
	for range 40 {
		rows := make([]Row, 300)
		for i := range rows {
			rows[i] = Row{int64(len(all) + i), map[string]any{
				"across": fmt.Sprint("user ", i), "id": makers[19](r, i), "text": makers[14](r, i),
				"trace": makers[15](r, i), "wide": fmt.Sprintf("%024x", r.Uint64()),
			}}
		}
		rows[1].Fields["id"], rows[1].Fields["text"] = rows[0].Fields["id"], rows[0].Fields["text"]
		inputs, all = append(inputs, MergeInput{Block: mustBuild(t, rows, Fast)}), append(all, rows...)
	}
	wantRows(t, mustMerge(t, inputs, []int64{77}, 5000, Fast), all)
	blocks := mustMerge(t, inputs, nil, MaxRows, Small)
	wantRows(t, blocks, all)
	for i, want := range []int{300, len(all), len(all)} {
		if info := blocks[0].Info(i + 1); info.Entries != want {
			t.Errorf("%s has %d entries, want %d", info.Name, info.Entries, want)
		}
	}
}

func TestMergeErasesDroppedRows(t *testing.T) {
	in := mustBuild(t, []Row{
		{1, map[string]any{"who": "kept"}}, {2, map[string]any{"who": "secret", "private": 1}}, {3, map[string]any{"who": "kept"}},
	}, Fast)
	out := mustMerge(t, []MergeInput{{in, []uint64{0b010}}}, nil, MaxRows, Fast)[0]
	for _, word := range []string{"secret", "private"} {
		if !bytes.Contains(in.Data(), []byte(word)) || bytes.Contains(out.Data(), []byte(word)) {
			t.Errorf("%q should be in the input and not the output", word)
		}
	}
}

func TestEraseLeavesNothingOfTheDroppedRows(t *testing.T) {
	for seed := range uint64(150) {
		varyLayout(t, seed)
		r := rand.New(rand.NewPCG(seed, 11))
		rows := randomRows(r, seed, randomSize(r))
		slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(a.Time, b.Time) })
		drop, dropped := make([]uint64, (len(rows)+63)/64), map[int]bool{}
		for n, at := 0, 0; n < len(rows)/maxErasedShare; n++ {
			at = []int{0, len(rows) - 1, min(at+1, len(rows)-1), r.IntN(len(rows)), r.IntN(len(rows))}[r.IntN(5)]
			drop[at/64] |= 1 << (at % 64)
			dropped[at] = true
		}
		var want []Row
		for i, row := range rows {
			row.Fields["who"] = fmt.Sprint("kept", i%7)
			if dropped[i] {
				row.Fields["who"], row.Fields["private"] = "secret", 1
			} else {
				want = append(want, row)
			}
		}
		in := MergeInput{mustBuild(t, rows, Effort(r.IntN(2))), drop}
		out, ok, err := Erase(in, Effort(seed%2))
		if !ok || err != nil {
			t.Fatalf("seed %d: %v, %v", seed, ok, err)
		}
		wantRows(t, []*Block{out}, want)
		for i := 1; i < out.NumColumns(); i++ {
			c := mustColumn(t, out, i)
			used := map[string]bool{}
			for v := 0; c.Kind == String && v < c.Count; v++ {
				used[c.Text(v)] = true
			}
			if !c.Direct && c.Dict.Len() != len(used) || out.Info(i).Name == "private" {
				t.Fatalf("seed %d: %+v has something that no row has", seed, out.Info(i))
			}
		}
	}
	for _, in := range []MergeInput{{mustBuild(t, []Row{{Time: 2}, {Time: 1}}, Fast), nil}, {mustBuild(t, []Row{{}}, Fast), []uint64{1}}} {
		if _, ok, err := Erase(in, Fast); ok || err != nil {
			t.Errorf("%v, %v for a block that needs a merge", ok, err)
		}
	}
}

func TestMergeRefusesTooManyFields(t *testing.T) {
	var inputs []MergeInput
	for _, prefix := range strings.Fields("a b") {
		fields := map[string]any{}
		for i := range MaxFields/2 + 1 {
			fields[fmt.Sprint(prefix, i)] = 1
		}
		inputs = append(inputs, MergeInput{Block: mustBuild(t, []Row{{1, fields}}, Fast)})
	}
	m, err := NewMerge(inputs)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := m.Write(nil, MaxRows, Fast); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("got %v", err)
	}
	if blocks, err := m.Write(nil, 1, Fast); err != nil || len(blocks) != 2 {
		t.Fatalf("in smaller blocks: %d, %v", len(blocks), err)
	}
}

func TestMessagesThatHardlyRepeatAreKeptInTheOrderOfTheirRows(t *testing.T) {
	for _, test := range []struct {
		format      string
		repeatEvery int
		direct      bool
	}{{"a message that is long enough, number %d", 8, true}, {"a message that is long enough, number %d", 3, false}, {"user-%d", 8, false}} {
		textOf := func(i int) string { return fmt.Sprintf(test.format, i*min(i%test.repeatEvery, 1)) }
		var inputs []MergeInput
		for first := range 2 {
			var rows []Row
			for i := first; i < 2000; i += 2 {
				rows = append(rows, Row{Time: int64(i), Fields: map[string]any{"text": textOf(i)}})
			}
			data, err := Build(rows, Fast)
			b, openErr := Open(data)
			if err != nil || openErr != nil {
				t.Fatal(err, openErr)
			}
			inputs = append(inputs, MergeInput{Block: b})
		}
		m, err := NewMerge(inputs)
		if err != nil {
			t.Fatal(err)
		}
		merged, err := m.Write(nil, MaxRows, Small)
		if err != nil {
			t.Fatal(err)
		}
		c, err := merged[0].Column(1)
		if err != nil || c.Direct != test.direct {
			t.Fatalf("%+v was kept the other way (%v)", test, err)
		}
		for i := range 2000 {
			if c.Text(i) != textOf(i) {
				t.Fatalf("%+v: row %d has %q", test, i, c.Text(i))
			}
		}
	}
}

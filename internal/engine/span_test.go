package engine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// pageRuns decodes only what some rows of a block need.
type pageRuns struct {
	*block.Block
	rows block.Span
}

func (p pageRuns) Column(i int) (*block.Column, error) {
	var decoded [2]*block.Column
	needed := p.PageRuns(i, p.rows)
	for n, pageRun := range needed {
		var err error
		decoded[n], err = p.DecodePageRun(pageRun, p.Data()[pageRun.Offset:][:pageRun.Length])
		if err != nil {
			return nil, err
		}
	}
	first := needed[0].Rows.From
	return decoded[0].Slice(block.Span{From: p.rows.From - first, To: p.rows.To - first}, decoded[1]), nil
}

func TestSomeRowsOfALargeBlockAgreeWithReference(t *testing.T) {
	var shape Shape
	for _, f := range fieldMakers {
		shape.Fields = append(shape.Fields, f.name)
	}
	slices.Sort(shape.Fields)
	rng := rand.New(rand.NewPCG(3, 8))
	var events []block.Row
	for range 3 { // Each draws its own densities, so that pages differ.
		events = append(events, randomRows(rng, 17_000)...)
	}
	slices.SortStableFunc(events, func(a, b block.Row) int { return cmp.Compare(a.Time, b.Time) })
	data, err := block.Build(events, block.Small)
	if err != nil {
		t.Fatal(err)
	}
	opened, err := block.Open(data)
	if err != nil {
		t.Fatal(err)
	}
	hidden, later := make(RowSet, (len(events)+63)/64), 0
	for i := range hidden {
		hidden[i] = rng.Uint64() & rng.Uint64()
	}
	for range 150 {
		first := rng.IntN(len(events) - 1000)
		if rng.IntN(2) == 0 {
			first = (1+rng.IntN(3))<<14 - rng.IntN(1000)
		}
		within := sql.Range{Min: events[first].Time, Max: events[first+rng.IntN(1000)].Time}
		var visible []block.Row
		for row, e := range events {
			if within.Contains(e.Time) && !hidden.Has(row) {
				visible = append(visible, e)
			}
		}
		text := queryMaker{rng}.query()
		ref := reference{plan: planOf(t, text)}
		want := ref.answer(visible, shape.Fields)
		if ref.overflow {
			continue
		}
		rows := opened.Between(within.Min, within.Max)
		later += vector.OneIf(rows.From > 0)
		p := Share(ref.plan, func(string) *Dictionary { return NewDictionary(1 << 30) }).NewPartial(nil)
		_ = p.Scan(t.Context(), Block{Header: opened.Header, Columns: pageRuns{opened, rows}, Rows: rows, Hidden: hidden}, within.Intersect(ref.plan.Range))
		got, err := p.Finish(t.Context(), shape)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		compareAnswers(t, text, &ref, got, want)
	}
	if later < 30 {
		t.Errorf("only %d scans began past the first row", later)
	}
	p := Share(planOf(t, "SELECT count(*) FROM d"), nil).NewPartial(nil)
	if rows := (block.Span{To: 64}); p.Scan(t.Context(), Block{Header: opened.Header, Columns: pageRuns{opened, rows}, Rows: rows}, sql.AllTime) == nil {
		t.Error("scanned all time with some of the rows")
	}
}

func TestOnlyAPlainEqualityIsASoleNeedle(t *testing.T) {
	b := blockOf(t,
		block.Row{Time: epoch, Fields: map[string]any{"who": "a", "mixed": "a", "n": 1}},
		block.Row{Time: epoch + 10*value.Day, Fields: map[string]any{"who": "b", "mixed": 1}})
	between := "'" + time.Unix(0, epoch+value.Day).UTC().Format(time.RFC3339) + "'"
	for text, want := range map[string]bool{
		"who = 'a'": true, "who != 'a'": false, "NOT who = 'a'": false, "who = 'a' AND n = 2": false, "who = 'a' OR n = 2": false,
		"who = 'a' AND time > " + between: false, "lower(who) = 'a'": false, "mixed = 'a'": false, "n = 'a'": false, "none = 'a'": false,
	} {
		if needle, ok := SoleNeedle(conditionOf(t, text), b.Header); ok != want || ok && (needle.Text != "a" || b.Header.Info(needle.Column).Name != "who") {
			t.Errorf("%s gave %v, %v", text, needle, ok)
		}
	}
}

// A build loads a block's rows for several panes at once. The last of those may lie between two stripes.
func TestAPaneBetweenTwoStripesNeedsNoRows(t *testing.T) {
	const stripeRows = 1024
	var events []block.Row
	for i := range 2 * stripeRows {
		at := epoch + int64(i/stripeRows)*value.Minute + int64(i)*value.Second/1000
		events = append(events, block.Row{Time: at, Fields: map[string]any{"k": []string{"a", "b"}[i%2]}})
	}
	m, _ := block.NewMerge([]block.MergeInput{{Block: blockOf(t, events...).Columns.(*decoded).Block}})
	m.Layout = block.Layout{Keys: []string{"k"}, MinRows: stripeRows / 2}
	merged, err := m.Write(nil, block.MaxRows, block.Small)
	if err != nil {
		t.Fatal(err)
	}
	h, pane := merged[0].Header, sql.Range{Min: epoch + 10*value.Second, Max: epoch + 15*value.Second}
	loaded := h.Between(epoch, pane.Max)
	if !h.Clustered() || loaded.Len() != stripeRows {
		t.Fatalf("the panes' rows are %v, want the first stripe", loaded)
	}
	p := NewPartial(planOf(t, "SELECT count(*) FROM e"), nil)
	if err := p.Scan(t.Context(), Block{Header: h, Columns: merged[0], Rows: loaded}, pane); err != nil || !p.Empty() {
		t.Errorf("the scan gave %v, and an empty result: %v", err, p.Empty())
	}
}

package compactor

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

func TestHugeBlockIsRewrittenInParts(t *testing.T) {
	const total, part = 1000, 128
	var rows []block.Row
	var want, got []int64
	drop := make([]uint64, 10) // short, as it may be
	for i := range total {
		rows = append(rows, block.Row{Time: int64(i*7919%total) * 1e12, Fields: map[string]any{"n": i}})
		if i < part || i%3 == 0 && i < 64*len(drop) {
			drop[i/64] |= 1 << (i % 64)
		} else {
			want = append(want, int64(i))
		}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	data, err := block.Build(rows, block.Fast)
	must(err)
	input, err := block.Open(data)
	must(err)
	outputs, _, err := rewrite([]block.MergeInput{{Block: input, Drop: drop}}, true, block.Fast, block.Layout{}, part)
	must(err)
	for _, b := range outputs {
		kept, err := b.ReadRows()
		must(err)
		for _, row := range kept {
			n := row.Fields["n"].(int64)
			got = append(got, n)
			if row.Time != rows[n].Time || len(kept) > part {
				t.Fatalf("row %d has time %d, in a block of %d", n, row.Time, len(kept))
			}
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("kept %v", got)
	}
}

func TestAMergeThatLosesAMarkIsNotTrusted(t *testing.T) {
	blockOf := func(rows, marked int) *block.Block {
		var b block.Builder
		for row := range rows {
			b.EndRow(int64(row))
			if row < marked {
				b.AddMark(row, block.Mark{byte(row)})
			}
		}
		data, _ := b.Encode(block.Fast)
		opened, err := block.Open(data)
		if err != nil {
			t.Fatal(err)
		}
		return opened
	}
	inputs := []block.MergeInput{{Block: blockOf(4, 4), Drop: []uint64{0b1}}, {Block: blockOf(4, 2), Drop: []uint64{0b1001}}, {Block: blockOf(2, 1)}}
	for marked := 4; marked <= 6; marked++ {
		if err := checkMarks(inputs, []*block.Block{blockOf(7, marked)}); (err == nil) != (marked == 5) {
			t.Errorf("with %d marks in the output: %v", marked, err)
		}
	}
}

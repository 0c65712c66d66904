package block

import (
	"fmt"
	"slices"
	"testing"
)

func TestTracesOfManySamplesFillSeveralBlocksAndLackNone(t *testing.T) {
	const series, each = 100, 4000
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(data []byte) (*Block, *SeriesTable) {
		b, err := Open(data)
		check(err)
		table, err := b.ReadSeries(data)
		check(err)
		return b, table
	}
	var all Samples
	var want []int64
	for n := range int64(each) {
		all.Append(15000*n, float64(n))
		if n%2 == 1 {
			want = append(want, 15000*n)
		}
	}
	var builder SeriesBuilder
	for i := range series {
		builder.Begin()
		check(builder.Label([]byte("pod"), fmt.Append(nil, i), nil))
		builder.Add(all)
	}
	data, err := builder.Encode(Fast)
	check(err)
	deleted, table := open(data)

	var traces Traces
	check(traces.Add(deleted, func(row int) bool { return row%2 == 1 }))
	blocks, err := traces.SampleBlocks()
	check(err)
	found, bytes := map[SeriesID]Samples{}, 0
	for _, data := range blocks {
		_, traced := open(data)
		for i, id := range traced.IDs {
			samples, chunk := found[id], traced.Chunk(i)
			check(chunk.AppendTo(&samples))
			found[id] = samples
		}
		bytes += len(data)
	}
	if len(blocks) < 2 || len(found) != series || bytes > len(want)*series {
		t.Errorf("%d blocks have %d series in %d bytes", len(blocks), len(found), bytes)
	}
	for _, id := range table.IDs {
		if got := found[id.InTraces()]; !slices.Equal(got.Times, want) || slices.Max(got.Values) != 0 {
			t.Fatalf("a series has %d of %d times, or has its values", got.Len(), len(want))
		}
	}
}

package compactor

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
)

// rewriteSamples is rewrite for blocks of samples. It leaves out those that others among them outrank, and counts those.
func rewriteSamples(inputs []block.MergeInput, fresh bool) (outputs []*block.Block, cuts []int64, repeats int, err error) {
	layout, effort := block.SeriesLayout{Keys: inputs[0].Block.Keys, MaxRows: plan.MaxRows, MaxSeries: plan.MaxSeries}, block.Small
	tables := make([]*block.SeriesTable, len(inputs))
	for i, in := range inputs {
		if in.Block.Keys != layout.Keys {
			return nil, nil, 0, fmt.Errorf("blocks of the keys %v and %v were to be merged", layout.Keys, in.Block.Keys)
		}
		tables[i], err = in.Block.ReadSeries(in.Block.Data())
		if err != nil {
			return nil, nil, 0, err
		}
	}
	if fresh {
		effort = block.Fast
		cuts, err = sampleCuts(tables)
		if err != nil {
			return nil, nil, 0, err
		}
	}
	from := int64(0)
	for _, end := range append(slices.Clip(cuts), math.MaxInt64) {
		written, dropped, err := block.MergeSeries(between(inputs, tables, from, end), layout, effort)
		if err != nil {
			return nil, nil, 0, err
		}
		outputs, repeats, from = append(outputs, written...), repeats+dropped, max(end, 0)
	}
	return outputs, cuts, repeats, nil
}

// sampleCuts is plan.Cuts for an even sample of the rows.
func sampleCuts(tables []*block.SeriesTable) (_ []int64, err error) {
	const wanted, nanosPerMilli = 4096, 1e6
	rows := 0
	for _, t := range tables {
		rows += t.Rows(len(t.IDs) - 1).To
	}
	var picked, times []int64
	next := 0
	for _, t := range tables {
		for i := range t.IDs {
			if next >= t.Rows(i).Len() {
				next -= t.Rows(i).Len()
				continue
			}
			chunk := t.Chunk(i)
			times, err = chunk.AppendTimes(times[:0])
			if err != nil {
				return nil, err
			}
			for ; next < len(times); next += 1 + rows/wanted {
				picked = append(picked, times[next]*nanosPerMilli)
			}
			next -= len(times)
		}
	}
	slices.Sort(picked)
	return plan.SampleCuts(picked), nil
}

// between returns what the inputs have from a time up to but not including another, both in nanoseconds and not negative.
func between(inputs []block.MergeInput, tables []*block.SeriesTable, from, end int64) (some []block.VisibleSeries) {
	for i, in := range inputs {
		if in.Block.MaxTime < from || in.Block.MinTime >= end || from >= end {
			continue
		}
		v := block.VisibleSeries{SeriesTable: tables[i], Hidden: in.Drop}
		v.Least, v.Greatest = block.MillisBetween(from, end-1)
		if in.Block.MaxTime < end {
			v.Greatest = block.MaxMillis
		}
		some = append(some, v)
	}
	return some
}

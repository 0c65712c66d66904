package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
)

// borrowed decodes a block's columns into memory that the next block's will overwrite.
type borrowed struct {
	*block.Header
	data    []byte
	scratch *block.Scratch
}

func (b borrowed) Column(i int) (*block.Column, error) {
	p := b.Whole(i)
	return b.scratch.DecodePageRun(b.Header, p, b.data[p.Offset:][:p.Length])
}

func TestAPartialKeepsNothingOfTheColumnsThatItHasScanned(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 9))
	var events []block.Row
	var blocks []Block
	var scratch block.Scratch
	for range 6 {
		rows := randomRows(rng, 20+rng.IntN(40))
		data, err := block.Build(rows, block.Fast)
		if err != nil {
			t.Fatal(err)
		}
		header := openBlock(t, data).Header
		events, blocks = append(events, rows...), append(blocks, Block{Header: header, Columns: borrowed{header, data, &scratch}})
	}
	texts := []string{
		"SELECT mode() WITHIN GROUP (ORDER BY who), string_agg(DISTINCT note, ',' ORDER BY note), max_by(note, time) FROM d GROUP BY flag",
	}
	for range 500 {
		texts = append(texts, queryMaker{rng}.query())
	}
	whole := blockOf(t, events...)
	for _, text := range texts {
		plan := planOf(t, text)
		got, want := NewPartial(plan, nil), NewPartial(plan, nil)
		// Finish reports any earlier error.
		_ = want.Scan(t.Context(), whole, plan.Range)
		for _, b := range blocks {
			_ = got.Scan(t.Context(), b, plan.Range)
			scratch.Release()
		}
		gotResult, gotErr := got.Finish(t.Context(), Shape{})
		wantResult, wantErr := want.Finish(t.Context(), Shape{})
		if (gotErr == nil) != (wantErr == nil) || gotErr == nil && !slices.EqualFunc(gotResult.Rows, wantResult.Rows, slices.Equal) {
			t.Fatalf("%s gives other rows from borrowed columns (%v, %v)", text, gotErr, wantErr)
		}
	}
}

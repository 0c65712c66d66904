package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

func TestWeightsAgreeWithRepeatedEventsHoweverTheyAreCut(t *testing.T) {
	for seed := range *datasets {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 31))
			events := randomRows(rng, []int{30, 300, 1000, vector.ChunkRows + 100}[seed%4])
			var repeated []block.Row
			for i := range events {
				e := &events[i]
				e.Fields = maps.Clone(e.Fields) // Some share theirs.
				times := pick(rng, 1, 1, 2, 3, 4, 13)
				if times > 1 || rng.IntN(2) == 0 {
					e.Fields["rate"] = pick[any](rng, times, float64(times))
				}
				repeated = append(repeated, slices.Repeat([]block.Row{*e}, times)...)
			}
			cuts := [][]Block{cutIntoBlocks(t, rng, events, 2*len(events)), cutIntoBlocks(t, rng, events, 1+len(events)/20)}
			dictionaries := map[string]*Dictionary{}
			for range 40 + 20_000/len(events) {
				text := queryMaker{rng}.query()
				statement, _ := parse.Query(text)
				plan, err := planner.Plan(statement.Resolve(parse.Definitions{Weight: "rate"}.With(nil)), nil, epoch)
				if err != nil {
					t.Fatalf("%s: %v", text, err)
				}
				if !plan.Weighted || slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return a.Func == sql.AggCollect }) {
					continue
				}
				ref := reference{plan: planOf(t, text)}
				want := ref.answer(repeated, nil)
				if ref.overflow {
					continue
				}
				for _, blocks := range cuts {
					got, err := run(t, rng, plan, blocks, Shape{}, dictionaries)
					if err != nil {
						t.Fatalf("%s: %v", text, err)
					}
					compareAnswers(t, text, &ref, got, want)
				}
			}
		})
	}
}

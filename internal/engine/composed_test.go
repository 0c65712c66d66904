package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// PostgreSQL checks what these come to. This checks that they come to the very same
// bits and warnings in one block as in many, merged in any way.
func TestStatisticsListsAndObjectsDoNotDependOnStorage(t *testing.T) {
	forms := []string{"stddev(%s)", "var_pop(%s)", "corr(%s, ms)", "regr_intercept(huge, %s)", "mode() WITHIN GROUP (ORDER BY %s)",
		"string_agg(%s::text, ',')", "array_agg(%s)", "array_agg(DISTINCT %s)", "jsonb_agg(who ORDER BY %s DESC)", "last(note, %s)", "first(%s, time)", "last(%s, time)",
		"(array_agg(%s ORDER BY time DESC, who) FILTER (WHERE flag))[1]",
		"(array_agg(%s ORDER BY small))[1]", "jsonb_object_agg(small::text, %s) FILTER (WHERE small > 0)", "sum(DISTINCT %s)", "avg(time - date_trunc('day', time)), max(%s)",
		"count(DISTINCT o::jsonb), max(%s)", "max(o->>'in'), count(%s) FILTER (WHERE o ? 'a')", "count(%s) FILTER (WHERE search('u7*') OR NOT search('a'))"}
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 9))
		events := randomRows(rng, []int{40, 300, 1000, 2*vector.ChunkRows + 7}[seed])
		for _, e := range events {
			for _, member := range []string{"o.a", "o.in.b", "o.in.c"} {
				if rng.IntN(3) == 0 {
					e.Fields[member] = pick[any](rng, 1, 2.5, "x", "[1]", true)
				}
			}
		}
		whole := []Block{blockOf(t, slices.Clone(events)...)}
		cuts := [][]Block{cutIntoBlocks(t, rng, events, len(events)/4), cutIntoBlocks(t, rng, events, 1+len(events)/40)}
		for _, form := range forms {
			aggregate := fmt.Sprintf(form, pick(rng, "small", "huge", "ms", "raw", "mixed", "mostly", "name", "(wide * ms)"))
			text := fmt.Sprintf("SELECT %s, %s FROM events GROUP BY 1", pick(rng, "flag", "small", "date_trunc('day', time, 'Asia/Kathmandu')"), aggregate)
			checkSameAnswer(t, rng, text, whole, cuts)
		}
	}
}

func checkSameAnswer(t *testing.T, rng *rand.Rand, text string, whole []Block, cuts [][]Block) {
	plan, dictionaries := planOf(t, text), map[string]*Dictionary{}
	want, err := run(t, rng, plan, whole, Shape{}, dictionaries)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	for _, blocks := range cuts {
		got, err := run(t, rng, plan, blocks, Shape{}, dictionaries)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if !slices.EqualFunc(got.Rows, want.Rows, slices.Equal) || !slices.Equal(got.Warnings, want.Warnings) {
			t.Fatalf("%s\n got %.600s %q\nwant %.600s %q", text, fmt.Sprint(got.Rows), got.Warnings, fmt.Sprint(want.Rows), want.Warnings)
		}
	}
}

func TestStatisticsAreExactWhereFloatsWouldCancel(t *testing.T) {
	var rows []block.Row
	for _, x := range []any{1<<62 + 1, 1<<62 + 2, 1<<62 + 3} {
		rows = append(rows, block.Row{Time: epoch, Fields: map[string]any{"x": x}})
	}
	plan := planOf(t, "SELECT stddev(x), corr(x, -x) FROM events")
	got, err := run(t, rand.New(rand.NewPCG(1, 1)), plan, []Block{blockOf(t, rows...)}, Shape{}, map[string]*Dictionary{})
	if err != nil || fmt.Sprint(got.Rows) != "[[1 -1]]" {
		t.Fatal(got, err)
	}
}

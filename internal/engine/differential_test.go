package engine

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var datasets = flag.Uint64("datasets", 8, "how many generated datasets to compare with the reference")

// cutIntoBlocks shuffles events into blocks, some sorted and some with hidden rows besides.
func cutIntoBlocks(t *testing.T, rng *rand.Rand, events []block.Row, most int) []Block {
	events = slices.Clone(events)
	rng.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	if rng.IntN(3) == 0 { // This gives blocks narrow ranges, which their headers can rule out.
		name := pick(rng, "small", "mostly", "ms", "flag")
		slices.SortStableFunc(events, func(a, b block.Row) int { return value.Order(valueOf(a.Fields[name]), valueOf(b.Fields[name])) })
	}
	var blocks []Block
	for len(events) > 0 {
		rows := slices.Clone(events[:min(most/2+1+rng.IntN(most), len(events))])
		events = events[len(rows):]
		for _, decoy := range randomRows(rng, rng.IntN(2)*rng.IntN(len(rows)/4+2)) {
			decoy.Fields["decoy"] = true
			rows = slices.Insert(rows, rng.IntN(len(rows)+1), decoy)
		}
		if rng.IntN(2) == 0 {
			slices.SortStableFunc(rows, func(a, b block.Row) int { return cmp.Compare(a.Time, b.Time) })
		}
		b := blockOf(t, rows...)
		var err error
		b.Hidden, err = Hide(t.Context(), b, conditionOf(t, "decoy"))
		if err != nil {
			t.Fatal(err)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

func conditionOf(t *testing.T, text string) *sql.Condition {
	t.Helper()
	c, err := planner.Condition(sql.CurrentDialect, text, nil)
	if err != nil { // Logs may hold what a new delete may not say.
		c, err = planner.Condition(sql.DialectExact, text, nil)
	}
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return c
}

// run takes each block to the answer by one of the ways that a query node has.
func run(t *testing.T, rng *rand.Rand, plan *sql.Plan, blocks []Block, shape Shape, dictionaries map[string]*Dictionary) (*Result, error) {
	share := func() *Shared {
		return Share(plan, func(field string) *Dictionary {
			if dictionaries[field] == nil || rng.IntN(4) == 0 {
				dictionaries[field] = pick(rng, nil, NewDictionary(1), NewDictionary(20_000), NewDictionary(1<<30))
			}
			return dictionaries[field]
		})
	}
	here, there := share(), share()
	total, node := here.NewPartial(nil), there.NewPartial(nil)
	scratches := map[*Partial]*Partial{total: here.NewPartial(nil), node: there.NewPartial(nil)}
	for _, b := range blocks {
		within := plan.Range
		if rng.IntN(3) == 0 {
			cut := epoch + rng.Int64N(600)*value.Second
			_ = node.Scan(t.Context(), b, within.Intersect(sql.Range{Min: cut, Max: sql.AllTime.Max}))
			within.Max = min(within.Max, cut-1)
		}
		into := pick(rng, total, node)
		if rng.IntN(3) == 0 {
			_ = into.Scan(t.Context(), b, within)
			continue
		}
		scratch := scratches[into]
		scratch.Reset()
		_ = scratch.Scan(t.Context(), b, within)
		encoded, err := scratch.Encode()
		if err != nil {
			return nil, err
		}
		_ = into.MergeEncoded(encoded)
	}
	if rng.IntN(2) == 0 {
		_ = total.Merge(node)
	} else if data, err := node.Append(nil, Ask{}); err != nil {
		return nil, err
	} else {
		_ = total.MergeBytes(data)
	}
	return total.Finish(t.Context(), shape) // It reports any earlier error.
}

func TestAgreesWithReferenceHoweverEventsAreCut(t *testing.T) {
	var shape Shape
	for _, f := range fieldMakers {
		shape.Fields = append(shape.Fields, f.name)
	}
	slices.Sort(shape.Fields)
	for seed := range *datasets {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 7))
			events := randomRows(rng, []int{30, 300, 1000, 3 * vector.ChunkRows}[seed%4])
			cuts := [][]Block{cutIntoBlocks(t, rng, events, 2*len(events)), cutIntoBlocks(t, rng, events, len(events)/4), cutIntoBlocks(t, rng, events, 1+len(events)/40)}
			dictionaries := map[string]*Dictionary{}
			for range 40 + 20_000/len(events) {
				text := queryMaker{rng}.query()
				ref := reference{plan: planOf(t, text)}
				want := ref.answer(events, shape.Fields)
				if ref.overflow {
					continue
				}
				for _, blocks := range cuts {
					got, err := run(t, rng, ref.plan, blocks, shape, dictionaries)
					if err != nil {
						t.Fatalf("%s: %v", text, err)
					}
					compareAnswers(t, text, &ref, got, want)
				}
			}
		})
	}
}

func compareAnswers(t *testing.T, text string, ref *reference, got *Result, want [][]value.Value) {
	t.Helper()
	for i := range min(len(got.Rows), len(want)) {
		if !slices.Equal(got.Rows[i], want[i]) {
			t.Fatalf("%s\nrow %d is %.900v\n    want %.900v", text, i, fmt.Sprint(got.Rows[i]), fmt.Sprint(want[i]))
		}
	}
	if len(got.Rows) != len(want) {
		t.Fatalf("%s\n%d rows, want %d", text, len(got.Rows), len(want))
	}
	// Rows that are left out of the answer need not be looked at closely enough to warn.
	// The reference has its own avg, which does not say when it has rounded.
	got.Warnings = slices.DeleteFunc(got.Warnings, func(w string) bool { return strings.HasPrefix(w, "an avg past 2^53") })
	all, plan := ref.plan.Explain(ref.warnings), ref.plan
	complete := plan.Limit == sql.NoLimit && plan.Offset == 0 && plan.Having == nil
	if complete && !slices.Equal(got.Warnings, all) || slices.ContainsFunc(got.Warnings, func(w string) bool { return !slices.Contains(all, w) }) {
		t.Fatalf("%s\nwarnings %q\n    want %q", text, got.Warnings, all)
	}
}

func TestHideAgreesWithEval(t *testing.T) {
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 8))
		rows := randomRows(rng, []int{5, 200, 2*vector.ChunkRows + 1}[seed%3])
		b := blockOf(t, rows...)
		for range 60 {
			texts := []string{queryMaker{rng}.condition(2), queryMaker{rng}.condition(0)}
			first, second := conditionOf(t, texts[0]), conditionOf(t, texts[1])
			b.Hidden = nil
			b.Hidden, _ = Hide(t.Context(), b, first)
			before := slices.Clone(b.Hidden)
			both, err := Hide(t.Context(), b, second)
			if err != nil || !slices.Equal(before, b.Hidden) {
				t.Fatalf("error %v, or the given set was changed", err)
			}
			for i, row := range rows {
				matches := func(c *sql.Condition) bool {
					return c.Range.Contains(row.Time) && (c.Filter == nil || c.Filter.Eval(slotsOf(c.Fields, row), new(sql.Warnings)).Bool())
				}
				if b.Hidden.Has(i) != matches(first) || both.Has(i) != (matches(first) || matches(second)) {
					t.Fatalf("seed %d: %q are wrong about %v", seed, texts, row)
				}
			}
		}
	}
}

// TestLargeStatesAgreeWithReference reaches what small datasets do not: tables
// too large for the cache, more memos than a scan may have, and long LIMITs.
func TestLargeStatesAgreeWithReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 10))
	events := make([]block.Row, 60_000)
	for i := range events {
		events[i] = block.Row{Time: epoch + rng.Int64N(600)*value.Second, Fields: map[string]any{
			"who": fmt.Sprint("u", rng.IntN(40_000)), "wide": rng.IntN(100_000), "tiny": rng.IntN(100),
		}}
	}
	cuts := [][]Block{{blockOf(t, events...)}, nil}
	for rows := range slices.Chunk(events, 3000) {
		cuts[1] = append(cuts[1], blockOf(t, rows...))
	}
	dictionaries := map[string]*Dictionary{}
	manyMemos := "SELECT count(*)"
	for i := range 1 + vector.MaxMemoWords/100_000 {
		manyMemos += fmt.Sprintf(", max(wide %% %d)", i+2)
	}
	for _, text := range []string{
		"SELECT who, count(*), sum(wide) FROM e GROUP BY who ORDER BY 2 DESC LIMIT 5000",
		"SELECT tiny, count(DISTINCT who), percentile_disc(0.99) WITHIN GROUP (ORDER BY wide) FROM e GROUP BY tiny",
		"SELECT count(DISTINCT who), approx_count_distinct(wide), percentile_cont(0.37) WITHIN GROUP (ORDER BY wide) FROM e",
		"SELECT who, wide FROM e ORDER BY time DESC LIMIT 9000",
		"SELECT who FROM e ORDER BY tiny % 2 LIMIT 4000 OFFSET 1000",
		manyMemos + " FROM e WHERE tiny < 2",
	} {
		ref := reference{plan: planOf(t, text)}
		want := ref.answer(events, nil)
		for _, blocks := range slices.Repeat(cuts, 2) {
			got, err := run(t, rng, ref.plan, blocks, Shape{}, dictionaries)
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			compareAnswers(t, text, &ref, got, want)
		}
	}
}

func TestQueriesRaceToFillAndCloseADictionary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 11))
	events := make([]block.Row, 8000)
	for i := range events {
		events[i] = block.Row{Time: epoch, Fields: map[string]any{"who": fmt.Sprint("u", rng.IntN(5000))}}
	}
	var blocks []Block
	for rows := range slices.Chunk(events, 1000) {
		b := blockOf(t, rows...)
		_, _ = b.Columns.Column(1) // The test's own cache is not for racing on.
		blocks = append(blocks, b)
	}
	for round := range 60 {
		ref := reference{plan: planOf(t, pick(rng, "SELECT count(DISTINCT who) FROM e", "SELECT who, count(*) FROM e GROUP BY 1"))}
		dictionary := NewDictionary(10_000 * int64(1+round%20))
		shared := Share(ref.plan, func(string) *Dictionary { return dictionary })
		encoded := make([]Encoded, len(blocks))
		var wg sync.WaitGroup
		for i := range 2 * len(blocks) {
			wg.Go(func() {
				p := shared.NewPartial(nil)
				_ = p.Scan(t.Context(), blocks[i/2], sql.AllTime)
				if i%2 == 0 {
					encoded[i/2], _ = p.Encode()
				}
			})
		}
		if round%3 == 0 {
			wg.Go(dictionary.Close)
		}
		wg.Wait()
		total := shared.NewPartial(nil)
		for _, f := range encoded {
			_ = total.MergeEncoded(f)
		}
		got, err := total.Finish(t.Context(), Shape{})
		if err != nil {
			t.Fatal(err)
		}
		compareAnswers(t, fmt.Sprint("round ", round), &ref, got, ref.answer(events, nil))

		other := Share(ref.plan, func(string) *Dictionary { return NewDictionary(1 << 20) })
		if other.NewPartial(nil).MergeEncoded(encoded[0]) == nil {
			t.Fatal("numbers from one dictionary were taken for another's")
		}
	}
}

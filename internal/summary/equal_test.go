package summary

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strconv"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/summary/summarytest"
)

// testHour is one that begins at a multiple of its length.
var testHour = sql.Range{Min: 500_000 * value.Hour, Max: 500_001*value.Hour - 1}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func planOf(text, weight string) (*sql.Plan, error) {
	statement := must(parse.Query(text))
	return planner.Plan(statement.Resolve(parse.Definitions{Derived: summarytest.Derived, Weight: weight}.With(nil)), nil, testHour.Max)
}

func blockOf(rows []block.Row) engine.Block {
	b := must(block.Open(must(block.Build(rows, block.Fast))))
	return engine.Block{Header: b.Header, Columns: &keptColumns{b, map[int]*block.Column{}}}
}

func randomBlock(rng *rand.Rand, rows, oddity int) engine.Block {
	events := make([]block.Row, rows)
	for i := range events {
		// Some lie outside the hour, and some on the borders of cells.
		at := testHour.Min - value.Minute + rng.Int64N(62*value.Minute)
		if rng.IntN(8) == 0 {
			at -= at%value.Minute + rng.Int64N(2)
		}
		events[i] = summarytest.Event(rng, at, oddity)
	}
	return blockOf(events)
}

func someRows(rng *rand.Rand, b engine.Block, n int) (rows []uint32) {
	for range n {
		rows = append(rows, uint32(rng.IntN(b.Header.Rows)))
	}
	return rows
}

func classesOf(t testing.TB, data []byte, c Choice) *engine.Classes {
	t.Helper()
	cut := func(s Section) []byte { return data[s.Offset:][:s.Length] }
	states := make([]*engine.States, len(c.Match))
	for i, m := range c.Match {
		if m != FromKeys {
			states[i] = must(c.ReadStates(m, cut(c.States[m])))
		}
	}
	return must(c.ReadRows(cut(c.Keys))).With(states)
}

// outcome is all that a client can see of a partial result.
type outcome struct {
	Result *engine.Result
	Err    string
	Digest uint64
}

func outcomeOf(t *testing.T, p *engine.Partial) (o outcome) {
	o.Digest, _ = p.Digest(t.Context()) // Finish gives the error.
	result, err := p.Finish(t.Context(), engine.Shape{})
	if err != nil {
		return outcome{Err: err.Error()}
	}
	o.Result = result
	return o
}

// A trial is some blocks, their hour's summary, and the rows that were deleted after that was made.
type trial struct {
	*testing.T
	rng *rand.Rand
	// before has the blocks as they were summarized, now as they are, and gone with just the rows that they have lost since.
	before, now, gone []engine.Block
}

func newTrial(t *testing.T, rng *rand.Rand) *trial {
	tr := &trial{T: t, rng: rng}
	oddity, lost := []int{0, 0, 3000, 40}[rng.IntN(4)], []int{0, 2, 30}[rng.IntN(3)]
	for range 3 {
		b := randomBlock(rng, 1+rng.IntN(2500), oddity)
		b.Hidden = b.Hidden.With(b.Header.Rows, someRows(rng, b, rng.IntN(20)))
		now, gone := b, b
		now.Hidden = b.Hidden.With(b.Header.Rows, someRows(rng, b, lost))
		gone.Hidden = make(engine.RowSet, (b.Header.Rows+63)/64)
		for row := range b.Header.Rows {
			if !now.Hidden.Has(row) || b.Hidden.Has(row) {
				gone.Hidden[row/64] |= 1 << (row % 64)
			}
		}
		tr.before, tr.now, tr.gone = append(tr.before, b), append(tr.now, now), append(tr.gone, gone)
	}
	return tr
}

// summarize makes a summary from blocks, or from those of its quarters, of which some lack their tables.
func (tr *trial) summarize(set Set, times sql.Range) []byte {
	ctx, length := tr.Context(), times.Max-times.Min+1
	b := NewBuilder(set, times, 1<<20, tr.rng.IntN(4) > 0)
	for start := times.Min; start < times.Max; start += length / 4 {
		quarter := sql.Range{Min: start, Max: start + length/4 - 1}
		add := b.AddBlock
		if length == value.Hour && tr.rng.IntN(3) > 0 {
			if must(b.AddSummary(ctx, tr.summarize(set, quarter))) {
				continue
			}
			add = b.AddLacking
		}
		for _, from := range tr.before {
			check(tr, add(ctx, from, quarter))
		}
		b.Supplied()
	}
	data, _, err := b.Finish()
	check(tr, err)
	return data
}

// compare reports whether the table answered.
func (tr *trial) compare(text string, plan *sql.Plan, data []byte, c Choice) bool {
	cells := value.Hour / c.Width
	first := tr.rng.Int64N(cells) / 2
	within := sql.Range{Min: testHour.Min + first*c.Width, Max: testHour.Max - tr.rng.Int64N(cells-first)/2*c.Width}
	scanning := func(blocks []engine.Block) func(*engine.Partial) error {
		return func(p *engine.Partial) (err error) {
			for _, b := range blocks {
				err = cmp.Or(err, p.Scan(tr.Context(), b, within))
			}
			return err
		}
	}
	want, got := engine.NewPartial(plan, nil), engine.NewPartial(plan, nil)
	check(tr, scanning(tr.now)(want))
	ok, err := got.AddDifference(func(p *engine.Partial) error {
		if c.Classes == 0 {
			return nil
		}
		return p.ScanClasses(tr.Context(), classesOf(tr, data, c), within)
	}, scanning(tr.gone))
	check(tr, err)
	if !ok {
		return false
	}
	if got, want := outcomeOf(tr.T, got), outcomeOf(tr.T, want); !reflect.DeepEqual(got, want) {
		tr.Fatalf("%s\nfrom the table of %s in cells of %d s\n got %+v %+v\nwant %+v %+v", text, c.Spec, c.Width/value.Second, got, got.Result, want, want.Result)
	}
	return true
}

// SHARDLOG_SUMMARY_SEEDS asks for more trials.
func TestTablesAnswerAsScansDo(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("SHARDLOG_SUMMARY_SEEDS"))
	var asked, answered int
	for seed := range uint64(max(seeds, 12)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 72))
			tr, weight := newTrial(t, rng), []string{"", "", summarytest.Weight}[seed%3]
			plans, needs := map[string]*sql.Plan{}, map[string]*Need{}
			var texts []string
			var wishes Set
			for len(texts) < 30 {
				text := fmt.Sprintf(summarytest.Query(rng, "events", "1 minute", "5 minutes", "1 hour"), "true")
				plan, err := planOf(text, weight)
				check(t, err)
				need, err := NeedOf(plan)
				check(t, err)
				texts, plans[text], needs[text] = append(texts, text), plan, need
				wishes = append(wishes, need.Wish(value.Day)...)
			}
			set := wishes
			if seed%2 == 0 {
				set = append(must(Fit(t.Context(), wishes, tr.before[0])), must(Learn(t.Context(), tr.before[0], true))...)
			}
			set = must(ParseSet(set.Encode()))
			if !set.Serves(wishes) {
				t.Fatalf("%s does not serve %s", set, wishes)
			}
			data := tr.summarize(set, testHour)
			directory := must(ReadDirectory(data))
			for _, text := range texts {
				served := false
				for i := range directory.Tables {
					alone := Directory{Tables: directory.Tables[i : i+1]}
					for _, c := range alone.Choices(needs[text]) {
						served = tr.compare(text, plans[text], data, c) || served
					}
				}
				asked, answered = asked+1, answered+int(oneIf(served))
			}
		})
	}
	t.Logf("tables answered %d of %d queries", answered, asked)
	if answered < asked/2 {
		t.Error("that is too few to show anything")
	}
}

// A table that shares no key with another numbers them all as one group.
func TestALoneTableAnswersAsScansDo(t *testing.T) {
	grouped := 0
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 73))
		tr := newTrial(t, rng)
		for range 15 {
			text := fmt.Sprintf(summarytest.Query(rng, "events", "5 minutes", "1 hour"), "true")
			plan := must(planOf(text, ""))
			need := must(NeedOf(plan))
			data := tr.summarize(need.Wish(value.Day), testHour)
			for _, c := range must(ReadDirectory(data)).Choices(need) {
				if tr.compare(text, plan, data, c) && len(c.Spec.Keys) > 1 {
					grouped++
				}
			}
		}
	}
	if grouped < 20 {
		t.Errorf("only %d tables of several keys answered", grouped)
	}
}

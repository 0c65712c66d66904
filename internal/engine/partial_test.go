package engine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// column makes one event for each value of x, a nanosecond apart.
func column(values ...any) []block.Row {
	rows := make([]block.Row, len(values))
	for i, v := range values {
		rows[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{"x": v}}
	}
	return rows
}

func answer(t *testing.T, text string, budget Budget, shape Shape, blocks ...Block) (*Result, error) {
	p := NewPartial(planOf(t, text), budget)
	defer p.Release()
	for _, b := range blocks {
		if err := p.Scan(t.Context(), b, p.plan.Range); err != nil {
			return nil, err
		}
	}
	return p.Finish(t.Context(), shape)
}

func TestDocumentedAnswers(t *testing.T) {
	check := func(text string, rows []block.Row, want string) {
		t.Helper()
		var got string
		if result, err := answer(t, text, nil, Shape{MaxRows: 4}, blockOf(t, rows...)); err != nil {
			got = string(apierr.From(err).Code)
		} else {
			encoded, _ := json.Marshal(result.Rows)
			got = fmt.Sprint(result.Columns, " ", string(encoded), strings.Repeat(" warning", len(result.Warnings)))
		}
		if got != want {
			t.Errorf("%s\n got %s\nwant %s", text, got, want)
		}
	}
	check("SELECT sum(x) FROM e", column(math.MaxInt64, math.MaxInt64, 1.0), "[{sum number}] [[18446744073709551615]]")
	check("SELECT sum(x) FROM e", column(1<<53+1, 0.5, -0.5), "[{sum number}] [[9007199254740992]]")
	check("SELECT sum(x) FROM e", column(1e308, 0.25, 1e308, -1e308, -1e308), "[{sum number}] [[0.25]]")
	check("SELECT sum(x) FROM e", column(1e308, 1e308), "numeric_overflow")
	check("SELECT avg(x) > 0 AS a FROM e", column(1e308, 1e308), "[{a boolean}] [[true]]")
	check("SELECT sum(x), count(x) FROM e", column(1, "2", true, nil), "[{sum number} {count number}] [[1,3]] warning warning")
	check("SELECT count(*), sum(x), max(x) FROM e WHERE x > 9", column(1), "[{count number} {sum number} {max mixed}] [[0,null,null]]")
	check("SELECT min(x), max(x) FROM e", column(1, "0", true), `[{min boolean} {max string}] [[true,"0"]] warning warning warning`)
	check("SELECT max(x), min(-x) FROM e", column(1<<53, 1<<53+1), "[{max number} {min number}] [[9007199254740993,-9007199254740993]]")
	check("SELECT x, count(*) FROM e GROUP BY x", column(200, "200", 200.0, nil), `[{x mixed} {count number}] [[200,2],["200",1],[null,1]]`)
	check("SELECT count(*) FROM e WHERE x <> 1", column(1, 2, "1"), "[{count number}] [[1]] warning warning")
	check("SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY x) p FROM e", column(4, 1, 2), "[{p number}] [[1.5]]")
	check("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) p FROM e", column("c", "a", "b", "d"), `[{p string}] [["b"]]`)
	check("SELECT percentile_disc(1) WITHIN GROUP (ORDER BY x) p FROM e", column(4, "n/a", 2), "[{p number}] [[4]] warning")
	check("SELECT * FROM e ORDER BY time DESC LIMIT 1", column(1, 2), `[{time time} {x number}] [["2027-01-04T09:00:00.000000001Z",2]]`)
	check("SELECT x FROM e", column(1, 2, 3, 4, 5), "query_too_large")
	check("SELECT count(replace(x, 'a', x)) FROM e", column(strings.Repeat("a", 1<<15)), "query_too_large")
	check("SELECT 1 AS a FROM e LIMIT 2", column(1, 2, 3), "[{a number}] [[1],[1]]")
	check("SELECT DISTINCT * FROM e WHERE x = 2", append(column(1, 2), column(1, 2)...), `[{time time} {x number}] [["2027-01-04T09:00:00.000000001Z",2]]`)
}

func TestSelectWithoutFrom(t *testing.T) {
	for text, want := range map[string]string{"SELECT 1 + 1": "[[2]]", "SELECT count(*)": "[[1]]", "SELECT 1 WHERE false": "[]"} {
		if got, err := answer(t, text, nil, Shape{}); err != nil || fmt.Sprint(got.Rows) != want {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}

var errOverBudget = errors.New("over budget")

type testBudget struct{ used, peak, limit int64 }

func (b *testBudget) Grow(n int64) error {
	b.used += n
	b.peak = max(b.peak, b.used)
	if n > 0 && b.used > b.limit {
		return errOverBudget
	}
	return nil
}

func numberedRows(n int) []block.Row {
	values := make([]any, n)
	for i := range values {
		values[i] = i
	}
	return column(values...)
}

func TestEveryKindOfStateIsCharged(t *testing.T) {
	b := blockOf(t, numberedRows(100_000)...)
	for _, text := range []string{
		"SELECT x, count(*) FROM e GROUP BY x LIMIT 1",
		"SELECT count(DISTINCT x) FROM e",
		"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM e",
		"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x::text) FROM e",
		"SELECT approx_percentile(x, 0.5) FROM e GROUP BY x % 200",
		"SELECT approx_count_distinct(x) FROM e GROUP BY x % 50",
		"SELECT * FROM e",
	} {
		budget := &testBudget{limit: 200_000}
		if _, err := answer(t, text, budget, Shape{}, b); !errors.Is(err, errOverBudget) || budget.used != 0 || budget.peak > 4*budget.limit {
			t.Errorf("%s: error %v with budget %+v", text, err, budget)
		}
		scanned, merged := NewPartial(planOf(t, text), nil), NewPartial(planOf(t, text), budget)
		_ = scanned.Scan(t.Context(), b, sql.AllTime)
		if err := merged.Merge(scanned); !errors.Is(err, errOverBudget) {
			t.Errorf("%s: merging gives %v", text, err)
		}
	}
	for _, text := range []string{"SELECT * FROM e ORDER BY x LIMIT 100", "SELECT * FROM e ORDER BY x % 2 LIMIT 100"} {
		if _, err := answer(t, text, &testBudget{limit: 200_000}, Shape{}, b); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestTiedEventsStayBounded(t *testing.T) {
	rows := numberedRows(60_000)
	for i := range rows {
		rows[i].Time = epoch
	}
	got, err := answer(t, "SELECT x FROM e ORDER BY time DESC LIMIT 1", &testBudget{limit: 1 << 20}, Shape{}, blockOf(t, rows...))
	if err != nil || fmt.Sprint(got.Rows) != "[[0]]" {
		t.Errorf("got %v, %v", got, err)
	}
}

type columnFunc func(int) (*block.Column, error)

func (f columnFunc) Column(i int) (*block.Column, error) { return f(i) }

func TestAFailedScanNeverGivesAnAnswer(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 9))
	b := blockOf(t, randomRows(rng, 200)...)
	for range 1000 {
		left, failed := rng.IntN(4), false
		flaky := Block{Header: b.Header, Columns: columnFunc(func(i int) (*block.Column, error) {
			left--
			if left == -1 {
				failed = true
				return nil, block.ErrDamaged
			}
			return b.Columns.Column(i)
		})}
		text := queryMaker{rng}.query()
		p := NewPartial(planOf(t, text), nil)
		scanErr := p.Scan(t.Context(), flaky, p.plan.Range)
		_, encodeErr := p.Encode()
		_, finishErr := p.Finish(t.Context(), Shape{})
		for _, err := range []error{scanErr, encodeErr, finishErr} {
			if errors.Is(err, block.ErrDamaged) != failed {
				t.Fatalf("%s: a read failed: %v, error: %v", text, failed, err)
			}
		}
	}
}

func TestCancellationStopsAScan(t *testing.T) {
	b := blockOf(t, numberedRows(5*vector.ChunkRows)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelling := Block{Header: b.Header, Columns: columnFunc(func(i int) (*block.Column, error) {
		cancel()
		return b.Columns.Column(i)
	})}
	p := NewPartial(planOf(t, "SELECT sum(x) FROM e"), nil)
	if err := p.Scan(ctx, cancelling, sql.AllTime); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestColumnsAreFetchedOnlyWhenNeeded(t *testing.T) {
	for text, want := range map[string]int{
		"SELECT count(*) FROM e":                           0,
		"SELECT count(*) FROM e WHERE x >= 0":              0,
		"SELECT sum(x) FROM e WHERE x > 2 AND x > 100":     0,
		"SELECT sum(x) FROM e WHERE y = 'a'":               0,
		"SELECT max(time) FROM e WHERE x % 2 = 5":          1,
		"SELECT * FROM e WHERE x IS NULL LIMIT 1":          0,
		"SELECT sum(x) FROM e WHERE time > '2027-01-05'":   0,
		"SELECT sum(x), max(time) FROM e WHERE x NOTNULL ": 2,
	} {
		b := blockOf(t, numberedRows(10)...)
		if _, err := answer(t, text, nil, Shape{}, b); err != nil || b.Columns.(*decoded).fetches != want {
			t.Errorf("%s: %d fetches, want %d; error %v", text, b.Columns.(*decoded).fetches, want, err)
		}
	}
}

func TestAppendColumnsNamesAllThatAScanReads(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 9))
	b := blockOf(t, randomRows(rng, 200)...)
	for range 300 {
		text := queryMaker{rng}.query()
		plan := planOf(t, text)
		named := AppendColumns(nil, plan, b, plan.Range)
		checked := Block{Header: b.Header, Columns: columnFunc(func(i int) (*block.Column, error) {
			if !plan.Star && !slices.Contains(named, i) {
				t.Fatalf("%s reads column %d, which is not among %v", text, i, named)
			}
			return b.Columns.Column(i)
		})}
		_ = NewPartial(plan, nil).Scan(t.Context(), checked, plan.Range)
	}
}

func TestWantedNarrowsAsEventsFillUp(t *testing.T) {
	for order, want := range map[string]sql.Range{
		"ORDER BY time DESC": {Min: epoch + 7, Max: math.MaxInt64},
		"":                   {Min: epoch + 7, Max: math.MaxInt64},
		"ORDER BY time":      {Min: math.MinInt64, Max: epoch + 2},
		"ORDER BY x":         sql.AllTime,
	} {
		plan := planOf(t, "SELECT * FROM e "+order+" LIMIT 2 OFFSET 1")
		scanned, merged := NewPartial(plan, nil), NewPartial(plan, nil)
		_ = scanned.Scan(t.Context(), blockOf(t, numberedRows(10)...), sql.AllTime)
		if err := merged.Merge(scanned); err != nil || scanned.Wanted() != want || merged.Wanted() != want {
			t.Errorf("%q wants %v and %v, not %v; error %v", order, scanned.Wanted(), merged.Wanted(), want, err)
		}
	}
}

// everyState has a plan for each kind of state that a partial can encode.
var everyState = []string{
	`SELECT name, count(*), sum(raw), avg(ms), min(mixed), count(DISTINCT who), approx_percentile(ms, 0.5), approx_count_distinct(hex),
	 percentile_disc(0.5) WITHIN GROUP (ORDER BY mixed), percentile_cont(0.3) WITHIN GROUP (ORDER BY small) FROM e GROUP BY name`,
	"SELECT tiny, flag, count(DISTINCT small) FROM e GROUP BY 1, 2",
	"SELECT sum(huge), count(DISTINCT name), percentile_disc(0.9) WITHIN GROUP (ORDER BY tiny) FROM e",
	"SELECT ms, * FROM e ORDER BY ms LIMIT 5",
}

func encodeOf(t testing.TB, plan *sql.Plan, rows int) Encoded {
	p := NewPartial(plan, nil)
	_ = p.Scan(context.Background(), blockOf(t, randomRows(rand.New(rand.NewPCG(4, 4)), rows)...), sql.AllTime)
	f, err := p.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestEncodedIsSharedAndNeverChanged(t *testing.T) {
	for _, text := range everyState {
		f := encodeOf(t, planOf(t, text), 500)
		before := bytes.Clone(f.data)
		var wg sync.WaitGroup
		for range 4 {
			p := NewPartial(planOf(t, text), nil)
			wg.Go(func() {
				_, _ = p.MergeEncoded(f), p.MergeEncoded(f)
				if _, err := p.Finish(t.Context(), Shape{}); err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		if !bytes.Equal(before, f.data) {
			t.Errorf("%s: merging changed the encoded partial", text)
		}
	}
}

func TestShortOrForeignBytesAreRefused(t *testing.T) {
	for i, text := range everyState {
		plan := planOf(t, text)
		data := encodeOf(t, plan, 100).data
		bad := [][]byte{append(bytes.Clone(data), 0), encodeOf(t, planOf(t, everyState[(i+1)%len(everyState)]), 100).data}
		for n := range data {
			bad = append(bad, data[:n])
		}
		for _, b := range bad {
			if err := NewPartial(plan, nil).MergeBytes(b); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%s: %d of %d bytes give %v", text, len(b), len(data), err)
			}
		}
	}
}

func TestDamagedBytesNeverCrash(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	for _, text := range everyState {
		plan := planOf(t, text)
		p := NewPartial(plan, nil)
		_ = p.MergeEncoded(encodeOf(t, plan, 150))
		whole, _ := p.Append(nil, Ask{})
		p.shared = p.shared.Hurried()
		pruned, _ := p.Append(nil, Ask{Pruned: true, Numbering: []dict.DictionaryID{{1}, {1}}})
		for range 250 * *datasets {
			data := bytes.Clone(pick(rng, whole, pruned))
			for range 1 + rng.IntN(3) {
				at := rng.IntN(len(data))
				if rng.IntN(4) == 0 { // a huge number in place of a small one
					data = slices.Insert(data, at, bytes.Repeat([]byte{0xff}, 1+rng.IntN(9))...)
				} else {
					data[at] = pick(rng, 0, 1, 0x7f, 0xff, data[at]+1, byte(rng.Uint32()))
				}
			}
			useBytes(t, plan, data)
		}
	}
}

func useBytes(t *testing.T, plan *sql.Plan, data []byte) {
	p := NewPartial(plan, &testBudget{limit: 1 << 26})
	_, _ = p.MergeBytes(data), p.MergeBytes(data)
	_, _ = p.Encode()
	_, _ = p.Append(nil, Ask{Pruned: true})
	_, _ = p.Finish(t.Context(), Shape{})
}

// FuzzMergeBytes checks that no bytes can crash or hang a node, whether it
// refuses them or goes on to pass them along and to finish.
func FuzzMergeBytes(f *testing.F) {
	var plans []*sql.Plan
	for i, text := range everyState {
		plans = append(plans, planOf(f, text))
		f.Add(uint8(i), encodeOf(f, plans[i], 10).data)
		f.Add(uint8(i), encodeOf(f, plans[i], 100).data)
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		useBytes(t, plans[int(which)%len(plans)], data)
	})
}

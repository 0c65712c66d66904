package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// deletion is blocks before and after a delete, and the rows that it hid in them.
type deletion struct {
	by           *sql.Condition
	after, taken []Block
}

// showing returns the block with all but some rows hidden.
func showing(b Block, rows RowSet) Block {
	b.Hidden = make(RowSet, len(rows))
	for i, word := range rows {
		b.Hidden[i] = ^word
	}
	return b
}

func deleteFrom(t *testing.T, rng *rand.Rand, blocks []Block, rows [][]block.Row, text string) deletion {
	d := deletion{by: conditionOf(t, text)}
	for i, b := range blocks {
		hidden, err := Hide(t.Context(), b, d.by)
		if err != nil {
			t.Fatal(err)
		}
		only, copies := make(RowSet, (b.Header.Rows+63)/64), []block.Row(nil)
		for r := range b.Header.Rows {
			if hidden.Has(r) && !b.Hidden.Has(r) {
				only[r/64] |= 1 << (r % 64)
				copies = append(copies, rows[i][r])
			}
		}
		taken := showing(b, only)
		if len(copies) > 0 && rng.IntN(2) == 0 { // Their own block may store them in another way.
			taken = blockOf(t, copies...)
		}
		b.Hidden = hidden
		d.after, d.taken = append(d.after, b), append(d.taken, taken)
	}
	return d
}

func scanAll(t *testing.T, s *Shared, blocks []Block) *Partial {
	p := s.NewPartial(nil)
	for _, b := range blocks {
		_ = p.Scan(t.Context(), b, s.plan.Range)
	}
	return p
}

// answerOf merges f, which may go by way of another node.
func answerOf(t *testing.T, s *Shared, f Encoded, remote bool) (string, error) {
	p := s.NewPartial(nil)
	_ = p.MergeEncoded(f)
	if remote {
		data, _ := p.Append(nil, Ask{})
		p = NewPartial(s.plan, nil)
		_ = p.MergeBytes(data)
	}
	result, err := p.Finish(t.Context(), Shape{})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%#v", *result), nil
}

func TestSubtractAgreesWithRescan(t *testing.T) {
	subtractAndRescan(t, *datasets, func(plan *sql.Plan) *sql.Plan { return plan })
}

func TestCountedSubtractAgreesWithRescan(t *testing.T) { subtractAndRescan(t, *datasets/2, Counted) }

func subtractAndRescan(t *testing.T, seeds uint64, kept func(*sql.Plan) *sql.Plan) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 12))
			q, events := queryMaker{rng}, randomRows(rng, []int{12, 100, 1000, 2*vector.ChunkRows + 500}[seed%4])
			rows := slices.Collect(slices.Chunk(events, 1+len(events)/(1+rng.IntN(3))))
			var blocks []Block
			for _, some := range rows {
				blocks = append(blocks, blockOf(t, some...))
			}
			told := 0
			for range 60 + 40_000/len(events) {
				text, limit := q.query(), pick[int64](rng, 0, 1, 3000, 1<<30)
				if rng.IntN(4) == 0 {
					text = "SELECT " + pick(rng, q.field(), q.bucket(), "1 + 1") + ", count(DISTINCT who), " + q.aggregate() + " FROM e GROUP BY 1"
				}
				plain := Share(planOf(t, text), func(string) *Dictionary { return pick(rng, nil, NewDictionary(limit)) })
				s := plain.For(kept(plain.plan))
				f, err := scanAll(t, s, blocks).Encode()
				for now, step := blocks, 0; step < 3 && err == nil; step++ {
					user := fmt.Sprint("who = '", events[rng.IntN(len(events))].Fields["who"], "'")
					by := pick(rng, user, user, user+" AND time < "+q.instant(), user+" AND flag", "who LIKE '%1'", "tiny % 50 = 0", q.condition(1))
					d := deleteFrom(t, rng, now, rows, by)
					gone := scanAll(t, s, d.taken)
					rest, ok := s.Subtract(f, gone, []*sql.Condition{d.by}, sql.AllTime)
					now = d.after
					f, err = scanAll(t, s, now).Encode()
					if !ok || err != nil {
						continue
					}
					remote := rng.IntN(2) == 0
					if s.plan.Counted {
						f, _ = scanAll(t, plain, now).Encode()
					}
					got, gotErr := answerOf(t, plain, rest, remote)
					if want, wantErr := answerOf(t, plain, f, remote); got != want || (gotErr == nil) != (wantErr == nil) {
						t.Fatalf("%s\nless %s\n got %.2000s, %v\nwant %.2000s, %v", text, by, got, gotErr, want, wantErr)
					}
					f, told = rest, told+vector.OneIf(!gone.Empty())
				}
			}
			if told < 10 {
				t.Errorf("rows were taken out only %d times", told)
			}
		})
	}
}

func TestSubtractTellsTheCommonCases(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 13))
	events := make([]block.Row, 40_000)
	for i := range events {
		events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{
			"who": fmt.Sprint("user-", rng.IntN(30_000)), "ms": float64(rng.IntN(9000)) / 1000, "host": fmt.Sprint("h", rng.IntN(2)),
		}}
		if i%5000 == 0 {
			events[i].Fields["who"], events[i].Fields["ms"] = "forgotten", 4.321
		}
	}
	blocks := []Block{blockOf(t, events...)}
	d := deleteFrom(t, rng, blocks, [][]block.Row{events}, "who = 'forgotten'")
	for _, text := range []string{
		"SELECT who, sum(ms) FROM e GROUP BY 1",
		"SELECT host, count(DISTINCT who), avg(ms), min(ms), max(ms), approx_percentile(ms, 0.5) FROM e GROUP BY 1",
		"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY ms), count(*) FILTER (WHERE ms > 1) FROM e",
		"SELECT approx_count_distinct(host), approx_count_distinct(who) FILTER (WHERE ms = 4.321) FROM e",
	} {
		for _, dictionary := range []*Dictionary{nil, NewDictionary(1 << 30)} {
			s := Share(planOf(t, text), func(string) *Dictionary { return dictionary })
			f, _ := scanAll(t, s, blocks).Encode()
			rest, ok := s.Subtract(f, scanAll(t, s, d.taken), []*sql.Condition{d.by}, sql.AllTime)
			if !ok || bytes.Contains(rest.data, []byte("forgotten")) {
				t.Fatalf("%s: ok is %v, or the deleted value is still there", text, ok)
			}
			rescanned, _ := scanAll(t, s, d.after).Encode()
			got, err := answerOf(t, s, rest, true)
			if want, _ := answerOf(t, s, rescanned, true); got != want || err != nil {
				t.Errorf("%s: got %.500s, %v, want %.500s", text, got, err, want)
			}
		}
	}
}

// Registers can lose a value only if others have hidden it.
func TestSubtractOfManyApproximateValues(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 17))
	for _, users := range []int{2049, 30_000} {
		events := make([]block.Row, users)
		for i := range events {
			events[i] = block.Row{Time: epoch, Fields: map[string]any{"who": i}}
		}
		blocks, told := []Block{blockOf(t, events...)}, 0
		s := Share(planOf(t, "SELECT approx_count_distinct(who) FROM e"), nil)
		f, _ := scanAll(t, s, blocks).Encode()
		for who := range 150 {
			d := deleteFrom(t, rng, blocks, [][]block.Row{events}, fmt.Sprint("who = ", who))
			rest, ok := s.Subtract(f, scanAll(t, s, d.taken), nil, sql.AllTime)
			if rescanned, _ := scanAll(t, s, d.after).Encode(); ok && !bytes.Equal(rest.data, rescanned.data) {
				t.Fatalf("%d users are wrong without user %d", users, who)
			}
			told += vector.OneIf(ok)
		}
		if users > 10_000 && told < 30 {
			t.Errorf("it could tell only %d times", told)
		}
	}
}

func TestASplitResultLosesRowsInItsTouchedPartAlone(t *testing.T) {
	var events []block.Row
	for i := range 3 * minPagedGroups {
		events = append(events, block.Row{Time: epoch + int64(i), Fields: map[string]any{"s": fmt.Sprint("s", i%(2*minPagedGroups)), "n": i}})
	}
	const text = "SELECT s, sum(n) FROM e GROUP BY s ORDER BY 2 DESC, 1 LIMIT 300"
	ref, d := reference{plan: planOf(t, text)}, NewDictionary(1<<30)
	shared := Share(ref.plan, func(string) *Dictionary { return d })
	all, gone, left, last := shared.NewPartial(nil), shared.NewPartial(nil), shared.NewPartial(nil), len(events)-1
	// Errors are passed on from one call to the next.
	_ = all.Scan(t.Context(), blockOf(t, events...), sql.AllTime)
	_ = gone.Scan(t.Context(), blockOf(t, events[last]), sql.AllTime)
	whole, _ := all.Encode()
	untouched, touched, split := shared.Split(whole, gone)
	rest, known := shared.Subtract(touched, gone, nil, sql.AllTime)
	if !split || !known || touched.Size() > whole.Size()/4 {
		t.Fatalf("split: %v, subtracted: %v, and %d of %d bytes were touched", split, known, touched.Size(), whole.Size())
	}
	_, _ = left.MergeEncoded(untouched), left.MergeEncoded(rest)
	got, err := left.Finish(t.Context(), Shape{})
	if err != nil {
		t.Fatal(err)
	}
	compareAnswers(t, text, &ref, got, ref.answer(events[:last], nil))
}

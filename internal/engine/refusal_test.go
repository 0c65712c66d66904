package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// nthRefusal is a Budget that refuses one charge, and no other.
type nthRefusal struct{ left int }

func (b *nthRefusal) Grow(n int64) error {
	if n <= 0 {
		return nil
	}
	b.left--
	if b.left == -1 {
		return errOverBudget
	}
	return nil
}

// A partial keeps its error inside it. Whichever charge is refused, no step may go on to use what is left of it.
func TestARefusedChargeGivesAnErrorOrTheExactResult(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 21))
	events := make([]block.Row, 12_000)
	for i := range events {
		events[i] = block.Row{Time: epoch + int64(i), Fields: map[string]any{"who": fmt.Sprint("user-", rng.IntN(9000)), "n": i % 7, "ms": float64(i%1000) / 8}}
	}
	blocks := []Block{blockOf(t, events...)}
	d := deleteFrom(t, rng, blocks, [][]block.Row{events}, "n < 5")
	for _, c := range []struct{ cached, asked string }{
		// Plans that differ only in their order share results, so a table may meet the pages of a top N.
		{"SELECT who, count(*) FROM e GROUP BY 1", "SELECT who, count(*) FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"},
		{"SELECT who, sum(ms) FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5", "SELECT who, sum(ms) FROM e GROUP BY 1"},
		{"SELECT who, sum(ms) FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5", ""},
		{"SELECT n, count(DISTINCT who), percentile_disc(0.5) WITHIN GROUP (ORDER BY ms), approx_percentile(ms, 0.9) FROM e GROUP BY 1", ""},
		{"SELECT who, ms FROM e ORDER BY ms, who LIMIT 3000", ""},
	} {
		dictionary := NewDictionary(1 << 30)
		cached := Share(planOf(t, c.cached), func(string) *Dictionary { return dictionary }).Hurried()
		asked := cached
		if c.asked != "" {
			asked = cached.For(planOf(t, c.asked))
		}
		whole, _ := scanAll(t, cached, blocks).Encode()
		taken, _ := scanAll(t, asked, d.taken).Encode()
		left, _ := scanAll(t, cached, d.after).Encode()
		want, _ := answerOf(t, cached, left, false)

		for name, way := range map[string]func(Budget) (Encoded, error){
			"scanned": func(b Budget) (Encoded, error) {
				p := cached.NewPartial(b)
				_ = p.Scan(t.Context(), d.after[0], sql.AllTime)
				return p.Encode()
			},
			"merged": func(b Budget) (Encoded, error) {
				p, sum := asked.NewPartial(b), cached.NewPartial(b)
				_ = p.MergeEncoded(left)
				_ = sum.Merge(p)
				return sum.Encode()
			},
			"converted": func(b Budget) (Encoded, error) { return cached.Convert(left, asked.NewPartial(b)) },
			"subtracted": func(b Budget) (Encoded, error) {
				gone := asked.NewPartial(b)
				_ = gone.MergeEncoded(taken)
				rest, ok := asked.Subtract(whole, gone, []*sql.Condition{d.by}, sql.AllTime)
				if !ok {
					return rest, errOverBudget
				}
				return rest, nil
			},
		} {
			for n, refused := 0, true; refused; n++ {
				budget := &nthRefusal{n}
				f, err := way(budget)
				got := ""
				if err == nil {
					got, err = answerWithin(t, cached, f, budget)
				}
				if err == nil && got != want || err != nil && !errors.Is(err, errOverBudget) {
					t.Fatalf("%s, %s, with charge %d refused: got %.300s, %v\nwant %.300s", c.cached, name, n, got, err, want)
				}
				refused = budget.left < 0
			}
		}
	}
}

// answerWithin is answerOf by way of another node, under a budget.
func answerWithin(t *testing.T, s *Shared, f Encoded, budget Budget) (string, error) {
	there, here := s.NewPartial(budget), NewPartial(s.plan, budget)
	_ = there.MergeEncoded(f)
	data, err := there.Append(nil, Ask{})
	if err != nil {
		return "", err
	}
	_ = here.MergeBytes(data)
	result, err := here.Finish(t.Context(), Shape{})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%#v", *result), nil
}

func TestAnExtremeOfMixedTypesIsTheSameInAnyOrder(t *testing.T) {
	early, number := block.Row{Time: 5e9, Fields: map[string]any{}}, block.Row{Time: 6e9, Fields: map[string]any{"x": int64(1e12)}}
	for text, want := range map[string]string{
		"SELECT min(coalesce(x, time)) FROM e":                               "[[1970-01-01T00:00:05Z]]", // A number counts as NULL beside a time.
		"SELECT min(coalesce(x, coalesce(y, interval '0 s') + time)) FROM e": "[[1000000000000]]",
		"SELECT min(coalesce(x, interval '5 seconds')) FROM e":               "[[1000000000000]]",
	} {
		for _, blocks := range [][]Block{{blockOf(t, early, number)}, {blockOf(t, early), blockOf(t, number)}, {blockOf(t, number), blockOf(t, early)}} {
			got, err := answer(t, text, nil, Shape{}, blocks...)
			if err != nil || fmt.Sprint(got.Rows) != want {
				t.Errorf("%s: got %v, %v", text, got, err)
			}
		}
	}
}

func TestAMeanWarnsAlikeAfterItsOnlyFractionIsSubtracted(t *testing.T) {
	events := []block.Row{{Time: epoch, Fields: map[string]any{"n": int64(1<<62 + 1)}}, {Time: epoch, Fields: map[string]any{"n": 0.5}}}
	blocks := []Block{blockOf(t, events...)}
	d := deleteFrom(t, rand.New(rand.NewPCG(1, 1)), blocks, [][]block.Row{events}, "n = 0.5")
	s := Share(planOf(t, "SELECT avg(n) FROM e"), nil)
	whole, _ := scanAll(t, s, blocks).Encode()
	left, _ := scanAll(t, s, d.after).Encode()
	rest, ok := s.Subtract(whole, scanAll(t, s, d.taken), nil, sql.AllTime)
	got, _ := answerOf(t, s, rest, false)
	if want, _ := answerOf(t, s, left, false); ok && got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

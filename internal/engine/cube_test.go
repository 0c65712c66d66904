package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
)

func expectSame(t *testing.T, text string, got, want *Partial) {
	t.Helper()
	gotDigest, gotErr := got.Digest(t.Context())
	wantDigest, wantErr := want.Digest(t.Context())
	if gotDigest != wantDigest || gotErr != nil || wantErr != nil {
		t.Fatalf("%s differs from a scan: %v, %v", text, gotErr, wantErr)
	}
}

func TestACubeGivesWhatAScanDoes(t *testing.T) {
	t.Parallel()
	answered := 0
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 9))
		q := queryMaker{rng}
		blocks := cutIntoBlocks(t, rng, randomRows(rng, 3000), 3000)
		for range 300 {
			text := fmt.Sprintf("SELECT %s, %s(%s), avg(%s) FILTER (WHERE %s) FROM t WHERE %s GROUP BY 1", pick(rng, "true", "flag", "small", q.field()),
				pick(rng, "count", "sum", "min", "max"), q.numeric(), q.numeric(), pick(rng, "true", "flag", "small > 3"), pick(rng, "true", q.condition(1)))
			plan, b := planOf(t, text), pick(rng, blocks...)
			cube, err := NewCube(t.Context(), []*sql.Plan{plan}, b, plan.Range, true)
			if err != nil {
				t.Fatal(err)
			}
			if !cube.Answers(plan) {
				continue
			}
			answered++
			got, want := NewPartial(plan, nil), NewPartial(plan, nil)
			_, _ = got.ScanCube(t.Context(), cube), want.Scan(t.Context(), b, plan.Range) // Digest reports any error.
			expectSame(t, text, got, want)
		}
	}
	if answered < 100 {
		t.Errorf("cubes answered only %d queries", answered)
	}
}

func TestAnEstimateFromAnExactResultIsThatOfAScan(t *testing.T) {
	t.Parallel()
	pairs := [][2]string{
		{"count(DISTINCT %s)", "approx_count_distinct(%s)"},
		{"percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)", "approx_percentile(%s, 0.9)"},
		{"median(%s)", "approx_percentile(%s, 0.1)"},
		{"percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)", "percentile_disc(0.9) WITHIN GROUP (ORDER BY %s DESC)"},
	}
	derived := map[[2]string]int{}
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 10))
		q := queryMaker{rng}
		b := blockOf(t, randomRows(rng, pick(rng, 300, 6000))...)
		for range 60 {
			pair, field, rest := pick(rng, pairs...), pick(rng, q.field(), q.numeric()), fmt.Sprintf(" FROM t WHERE %s GROUP BY flag", pick(rng, "true", q.condition(1)))
			text := "SELECT count(*), " + fmt.Sprintf(pair[1], field) + rest
			from, plan := planOf(t, "SELECT count(*), "+fmt.Sprintf(pair[0], field)+rest), planOf(t, text)
			if !Derivable(plan, from) {
				continue
			}
			exact := Share(from, func(string) *Dictionary { return pick(rng, nil, NewDictionary(2000), NewDictionary(1<<30)) }).NewPartial(nil)
			got, want := NewPartial(plan, nil), NewPartial(plan, nil)
			_, _ = exact.Scan(t.Context(), b, plan.Range), want.Scan(t.Context(), b, plan.Range) // Later calls report any error.
			if errors.Is(got.MergeDerived(exact), ErrNotDerivable) {
				continue
			}
			derived[pair]++
			expectSame(t, text, got, want)
		}
	}
	if len(derived) < len(pairs) {
		t.Errorf("only these were derived: %v", derived)
	}
	for _, other := range []string{"approx_percentile(ms, 0.5) FROM t", "median(small) FROM t", "median(ms) FROM t WHERE flag", "median(ms) FILTER (WHERE ms > 1) FROM t"} {
		if Derivable(planOf(t, "SELECT median(ms) FROM t"), planOf(t, "SELECT "+other)) {
			t.Errorf("a median is said to follow from %s", other)
		}
	}
}

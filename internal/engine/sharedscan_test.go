package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// crowd returns queries that take their keys, aggregates and filters from a few of each.
func (q queryMaker) crowd() (texts []string) {
	some := func(n int, one func() string) (all []string) {
		for range n {
			all = append(all, one())
		}
		return all
	}
	keys := some(2, func() string {
		return pick(q.Rand, "true", "flag", "name", "who", q.scalar(), q.bucket()) + ", " + pick(q.Rand, "true", "true", "small", q.bucket())
	})
	aggregates := some(5, func() string {
		plain := fmt.Sprintf(pick(q.Rand, "count(%s)", "count(DISTINCT %s)", "approx_count_distinct(%s)", "sum(%s)", "avg(%s)",
			"min(%s)", "max(%s)", "median(%s)", "approx_percentile(%s, 0.9)", "percentile_disc(0.3) WITHIN GROUP (ORDER BY %s)"), pick(q.Rand, "ms", "wide", "small", q.field()))
		return pick(q.Rand, q.aggregate(), "count(*)", plain, plain, plain, plain+" FILTER (WHERE "+q.condition(0)+")")
	})
	filters := some(6, func() string { return pick(q.Rand, q.condition(1), "ms >= "+q.number(), "name = "+q.text(), "true") })
	return some(16, func() string {
		key, by := pick(q.Rand, keys...), pick(q.Rand, " GROUP BY 1, 2", " GROUP BY 1, 2", " GROUP BY 1", "")
		key = map[string]string{" GROUP BY 1, 2": key + ", ", " GROUP BY 1": "who, "}[by]
		return "SELECT " + key + strings.Join(some(1+q.IntN(2), func() string { return pick(q.Rand, aggregates...) }), ", ") +
			" FROM t WHERE " + pick(q.Rand, filters...) + by
	})
}

func TestASharedScanGivesWhatScansDo(t *testing.T) {
	t.Parallel()
	ways := map[string]int{}
	for seed := range *datasets {
		rng := rand.New(rand.NewPCG(seed, 11))
		q := queryMaker{rng}
		blocks := cutIntoBlocks(t, rng, randomRows(rng, 5000), 5000)
		for range 8 {
			texts, counted := q.crowd(), rng.IntN(2) == 0
			dictionaries := map[string]*Dictionary{}
			var plans []*Shared
			var got, want []*Partial
			for _, text := range texts {
				plan := planOf(t, text)
				if counted {
					plan = Counted(plan)
				}
				shared := Share(plan, func(field string) *Dictionary {
					if _, known := dictionaries[field]; !known || rng.IntN(8) == 0 {
						dictionaries[field] = pick(rng, nil, NewDictionary(2000), NewDictionary(1<<30))
					}
					return dictionaries[field]
				})
				plans, got, want = append(plans, shared), append(got, shared.NewPartial(nil)), append(want, shared.NewPartial(nil))
			}
			s := NewSharedScan(plans, nil, true)
			for range 3 {
				b, within := pick(rng, blocks...), pick(rng, sql.AllTime, planOf(t, "SELECT 1 FROM t WHERE time >= "+q.instant()).Range)
				if rng.IntN(2) == 0 {
					b.Hidden = b.Hidden.With(b.Header.Rows, []uint32{0, rng.Uint32N(uint32(b.Header.Rows))})
				}
				absent := pick(rng, plans...)
				if err := s.Add(t.Context(), b, within, 0, func(p *Shared) bool { return p != absent }); err != nil {
					t.Fatal(err)
				}
				for i, plan := range plans {
					if m := s.memberOf(got[i]); plan != absent {
						ways[fmt.Sprint(m.taken, m.filter.known)]++
						_, _ = got[i].ScanRest(t.Context(), s, b, within), want[i].Scan(t.Context(), b, within) // Digest reports any error.
					}
				}
			}
			if err := s.Seal(t.Context()); err != nil {
				t.Fatal(err)
			}
			for i, text := range texts {
				_ = got[i].MergeShared(t.Context(), s)
				expectSame(t, text, got[i], want[i])
			}
		}
	}
	if min(ways["false false"], ways["false true"], ways["true true"]) < 20 {
		t.Errorf("by whether they shared their states and their filter, the plans were %v", ways)
	}
}

// limited is a budget of so many bytes.
type limited struct{ left int64 }

func (l *limited) Grow(n int64) error {
	l.left -= n
	if l.left < 0 {
		return apierr.New(apierr.QueryTooLarge, "too large")
	}
	return nil
}

func TestASharedScanLeavesEachPlanItsWarningsAndItsLimit(t *testing.T) {
	t.Parallel()
	b := blockOf(t, randomRows(rand.New(rand.NewPCG(1, 12)), 3000)...)
	var plans []*Shared
	for _, text := range []string{"count(DISTINCT wide) FROM t WHERE flag", "count(DISTINCT wide) FROM t WHERE NOT flag", "count(DISTINCT wide) FROM t", "sum(mixed) FROM t"} {
		plans = append(plans, Share(planOf(t, "SELECT "+text), func(string) *Dictionary { return nil }))
	}
	s, err := ShareScan(t.Context(), plans, b, sql.AllTime, 0, true)
	if err != nil {
		t.Fatal(err)
	}
	var outcomes []string
	for i, plan := range plans {
		sum := plan.NewPartial(&limited{[]int64{1 << 30, 1, 1 << 30, 1 << 30}[i]})
		shared, err := s.HasStatesFor(sum), sum.ScanShared(t.Context(), s, b, sql.AllTime)
		outcomes = append(outcomes, fmt.Sprint(shared, err != nil, sum.warnings != 0))
	}
	if want := []string{"true false false", "true true false", "true false false", "false false true"}; !slices.Equal(outcomes, want) {
		t.Errorf("whether each plan shared, failed and warned: %q, want %q", outcomes, want)
	}
}

package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// newLongStage has events for two minutes in four shards, which take several instalments.
func newLongStage(t *testing.T, nodes int, seed uint64) *flowStage {
	s := newFlowStage(t, nodes, seed, withoutHedging)
	s.width = 4
	s.must(s.resize(s.width))
	for range 100 {
		s.stream(40)
		s.clock.Add(second / 2)
	}
	return s
}

func TestInstalmentsAreExactAndOfOneSnapshot(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(1) {
		s := newLongStage(t, 2, seed)
		instalments := 0
		for round := range 8 {
			// Plain scans are asked first, since the dataset changes between the instalments.
			text := strings.Replace(s.newQuery(), "30 seconds", "20 minutes", 1)
			now := time.Unix(0, s.clock.Load())
			plain := func(text string) string {
				a, err := s.try(Request{SQL: text, NoResultCache: true, Now: now})
				s.must(err)
				return fmt.Sprint(a.Rows, a.Warnings)
			}
			want, wantSince := plain(text), map[int64]string{}
			for since := now.Unix() - 70; since <= now.Unix()+25; since++ {
				wantSince[since] = plain(strings.Replace(text, " FROM d WHERE ", " FROM d WHERE time >= "+stamp(since*second)+" AND ", 1))
			}
			var positions []string
			whole, err := s.nodes[round%2].Query(t.Context(), tenant, Request{SQL: text, Now: now, NoResultCache: round%3 > 0,
				Instalments: func(since time.Time, a *Answer) error {
					instalments++
					positions = append(positions, fmt.Sprint(a.Positions))
					if got := fmt.Sprint(a.Rows, a.Warnings); got != wantSince[since.Unix()] {
						t.Errorf("%s since %v\n got %.400s\nwant %.400s", text, since, got, wantSince[since.Unix()])
					}
					s.stream(40)
					s.eraseSome()
					return nil
				}})
			s.must(err)
			if slices.ContainsFunc(positions, func(p string) bool { return p != fmt.Sprint(whole.Positions) }) {
				t.Errorf("%s: the instalments are at %v, and the whole at %v", text, positions, whole.Positions)
			}
			if got := fmt.Sprint(whole.Rows, whole.Warnings); got != want {
				t.Errorf("%s\n got %.400s\nwant %.400s", text, got, want)
			}
		}
		if instalments < 8 {
			t.Errorf("there were only %d instalments", instalments)
		}
		s.eventually("the snapshots are let go", func() bool { return s.nodes[0].leaf.Holds()+s.nodes[1].leaf.Holds() == 0 })
	}
}

const bucketCounts = "SELECT date_bin('5 seconds', time, '1970-01-01'), count(*) FROM d WHERE time > now() - interval '20 minutes' GROUP BY 1"

// countInstalments returns how many come for a request.
func (s *stage) countInstalments(req Request) (n int) {
	req.Instalments = func(time.Time, *Answer) error { n++; return nil }
	_, err := s.try(req)
	s.must(err)
	return n
}

func TestOnlyALongScanComesInInstalments(t *testing.T) {
	t.Parallel()
	s := newLongStage(t, 1, 0)
	for _, req := range []Request{
		{SQL: bucketCounts, ForAlert: true, NoResultCache: true},
		{SQL: "SELECT count(*) FROM d WHERE time > now() - interval '1 second'"},
		{SQL: "SELECT v FROM d ORDER BY time DESC LIMIT 3"},
		{SQL: "SELECT max(n) FROM (SELECT k, count(*) AS n FROM d GROUP BY 1) AS counts", NoResultCache: true},
	} {
		if n := s.countInstalments(req); n > 0 {
			t.Errorf("%+v had %d instalments", req, n)
		}
	}
	const twoWindows = "SELECT sum(v) FILTER (WHERE time > now() - interval '16 minutes'), sum(v) FROM d WHERE time > now() - interval '40 minutes'"
	for _, panel := range []string{bucketCounts, twoWindows} {
		s := newLongStage(t, 1, 0) // where no view of another statement can come late
		if s.countInstalments(Request{SQL: panel}) == 0 {
			t.Errorf("%s had no instalments", panel)
		}
		s.eventually("the panel gets a view by itself", func() bool { return s.nodes[0].views.Active() > 0 })
		if n := s.countInstalments(Request{SQL: panel}); n > 0 {
			t.Errorf("with a view, %s had %d instalments", panel, n)
		}
	}
}

func TestSizingWaitsForNoProcessor(t *testing.T) {
	t.Parallel()
	s := newLongStage(t, 2, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, n := range s.nodes {
		job := n.cpu.Begin(admit.Tenant(tenant.ID), admit.Repeating)
		defer job.End()
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		for range n.cpu.Slots() {
			slot := job.Slot()
			_ = slot.Acquire(soon) // A node that waits for cores opens fewer.
			defer slot.Release()
		}
	}
	for _, n := range s.nodes {
		sizing := new(instalments)
		_, starts, err := sizing.size(ctx, n, tenant, Request{SQL: bucketCounts, instalments: sizing}, time.Minute)
		if err != nil || len(starts) == 0 {
			t.Errorf("it found %d instalments: %v", len(starts), err)
		}
	}
}

func TestInstalmentsEndInAnErrorIfTheirSnapshotIsLost(t *testing.T) {
	t.Parallel()
	s := newLongStage(t, 2, 0)
	var positions map[logtypes.Shard]logtypes.Position
	a, err := s.try(Request{SQL: bucketCounts, NoResultCache: true, Instalments: func(_ time.Time, a *Answer) error {
		if positions != nil && !maps.Equal(positions, a.Positions) {
			t.Errorf("an instalment is at %v, after one at %v", a.Positions, positions)
		}
		positions = a.Positions
		s.unplug[1]()
		s.eraseSome() // Every shard moves on.
		return nil
	}})
	if !apierr.Is(err, apierr.Unavailable) {
		t.Errorf("after instalments at %v came %+v, %v", positions, a, err)
	}
}

func TestInstalmentsBeginWithWholeBucketsWhereTheyCan(t *testing.T) {
	t.Parallel()
	const now, rowsPerSecond = 1_000_030 * second, 100
	var slabs []scan.Slab
	for age := range int64(10_000) {
		slabs = append(slabs, scan.Slab{From: now - age*second, Rows: rowsPerSecond})
	}
	for _, c := range []struct {
		bucket string
		first  int64
		ages   []int64
	}{
		{"1 minute", 1000, []int64{10, 130, 1090}},
		{"1 hour", 1000, []int64{9, 79}},
		{"1 minute", 200_000, nil},
	} {
		plan := planOfText(t, "SELECT date_bin('"+c.bucket+"', time, '1970-01-01'), count(*) FROM d GROUP BY 1")
		ages := sql.Map(instalmentStarts(plan, slabs, c.first), func(since int64) int64 { return (now - since) / second })
		if len(ages) < len(c.ages) || !slices.Equal(ages[:len(c.ages)], c.ages) || c.ages == nil && len(ages) > 0 {
			t.Errorf("%+v: the instalments reach back %v seconds", c, ages)
		}
	}
}

func TestACrowdsViewsShareTheirScansAndGiveThePlainAnswers(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(1) {
		s := newLongStage(t, 1, seed)
		for _, panel := range []string{"service, count(*), avg(ms), max(v) FILTER (WHERE ok)", "service, count(DISTINCT who), median(ms)", "who, sum(v)"} {
			for _, filter := range []string{"ms >= 100", "ms >= 300", "ms >= 500", "status >= 500", `"http.message" LIKE '%7 of%'`} {
				s.texts = append(s.texts, "SELECT "+panel+" FROM d WHERE "+filter+" AND time > now() - interval '15 minutes' GROUP BY 1")
			}
		}
		texts := slices.Clone(s.texts)
		for round := range 8 {
			for _, text := range texts {
				s.clock.Add(1)
				s.compare(text)
			}
			for range 4 {
				s.step()
			}
			s.flaky.Store(false)
			if round == 1 {
				s.eventually("views share states", func() bool { s.stream(40); return s.count(tally.PaneShared) > 0 })
			}
		}
		s.expectEvents(tally.Served, tally.PaneShared)
	}
}

func planOfText(t *testing.T, text string) *sql.Plan {
	statement, err := parse.Query(text)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := planner.Plan(statement, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

package query

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// widen gives an event fields that are sparse, or of mixed types and scales.
func widen(e event, fields map[string]any) {
	fields["service"], fields["who"] = fmt.Sprint("s", e.v%5), fmt.Sprint("user-", e.k, strings.Repeat("-", int(e.k%3*6)))
	fields["account"], fields["ok"] = e.k, e.v%11 != 0
	fields["status"] = []any{200, 200, 200, 404, 503, "503", 500.5, true}[(e.k+e.v)%8]
	fields["ms"] = float64(e.v*e.k) / []float64{10, 10, 1000}[e.time/second%3]
	switch {
	case e.v == 7 && e.k < 40:
		fields["ms"] = []any{"n/a", 1e17 / 3, -1.0 / 3, -5}[e.k%4]
	case e.v%3 == 0:
		fields["http.route"], fields["http.size"] = fmt.Sprint("/", e.v%40), e.v<<(e.time/second%40)
	}
	fields["http.message"] = fmt.Sprintf("request %d of user %d took its time", e.v, e.k)
	fields[fmt.Sprint("extra", e.v%extraFields)] = e.k % 4
}

const extraFields = 30

var (
	flowFilters = []string{"true", "true", "service = 's1'", "service = 's2' AND ok", "status >= 500", "service LIKE 's%' AND status = 200",
		`"http.route" ~ '1$'`, "ms >= 300", "who IN ('user-3', 'user-6', 'user-9')", "service <> 's0' OR ms < 10", `"http.message" LIKE '%7 of%'`}
	flowKeys = []string{"", "", "service", "status", "who", "ok, service", "date_bin('5 seconds', time, '1970-01-01')",
		"date_bin('3 seconds', time, '1970-01-01'), upper(service)"}
	flowAggregates = []string{"count(*)", "sum(ms), avg(ms)", `sum("http.size"), count("http.route")`, "min(ms), max(status)", "min(v), max(v)",
		"count(*) FILTER (WHERE status >= 500), count(*)", "sum(v) FILTER (WHERE ok), avg(v)", "count(DISTINCT who)", "approx_count_distinct(who)",
		"count(DISTINCT status)", "approx_count_distinct(status)", "percentile_disc(0.9) WITHIN GROUP (ORDER BY ms)", "median(ms)",
		"approx_percentile(ms, 0.9)", "sum(v * 0.1), stddev(v)", "count(DISTINCT to_jsonb(http)::text)",
		"count(*) FILTER (WHERE status >= 500 AND time > now() - interval '10 seconds'), count(*)",
		"count(DISTINCT who) FILTER (WHERE time >= now() - interval '5 seconds'), median(CASE WHEN time < now() - interval '20 seconds' THEN ms END)"}
	flowWindows = []string{"time > now() - interval '30 seconds'", "time > now() - interval '30 seconds' AND time <= now()",
		"time > now() - interval '2 minutes'", "time > now() - interval '15 minutes' AND time <= now()", "true"}
)

// flowStage is a stage with wide events, whose queries and producers keep changing.
type flowStage struct {
	*stage
	texts []string
	// skew is how far most producers' clocks are off just now.
	skew int64
	// flaky has some reads of blobs fail.
	flaky atomic.Bool
}

func newFlowStage(t *testing.T, nodes int, seed uint64, tweaks ...func(*Config)) *flowStage {
	s := new(flowStage)
	s.stage = newStageOf(t, nodes, seed, append(tweaks, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error {
			if s.flaky.Load() && rand.IntN(8) == 0 {
				return errors.New("the blob service is down")
			}
			return nil
		}}
	})...)
	s.widen, s.erasers = widen, map[string]func(event) bool{}
	return s
}

func (s *flowStage) newQuery() string {
	pick := func(list []string) string { return list[s.rng.IntN(len(list))] }
	where := fmt.Sprintf("(%s) AND %s", pick(flowFilters), pick(flowWindows))
	if s.rng.IntN(6) == 0 {
		where += fmt.Sprintf(" AND extra%d = 1", s.rng.IntN(extraFields))
	}
	if keys := pick(flowKeys); keys != "" {
		return fmt.Sprintf("SELECT %s, %s FROM d WHERE %s GROUP BY %[1]s", keys, pick(flowAggregates), where)
	}
	return fmt.Sprintf("SELECT %s FROM d WHERE %s", pick(flowAggregates), where)
}

// relativeOf returns a query whose view can borrow from another's.
func (s *flowStage) relativeOf(text string) string {
	return strings.NewReplacer([][]string{
		{"count(DISTINCT ", "approx_count_distinct(", "percentile_disc(0.9) WITHIN GROUP (ORDER BY ms)", "approx_percentile(ms, 0.5)", "median(ms)", "approx_percentile(ms, 0.3)"},
		{"0.9", "0.2", "30 seconds", "3 minutes", "15 minutes", "5 minutes"},
	}[s.rng.IntN(3)/2]...).Replace(text)
}

// stream sends a batch with times in milliseconds, of which a few are late or early.
func (s *flowStage) stream(rows int) {
	now, list := s.clock.Add(s.rng.Int64N(second))+s.skew, make([]event, rows)
	for i := range list {
		at := now - s.rng.Int64N(second/2)
		if s.rng.IntN(25) == 0 {
			at += s.rng.Int64N(200*second) - 180*second
		}
		list[i] = event{at - at%int64(time.Millisecond), s.rng.Int64N(200), s.rng.Int64N(1000)}
	}
	s.send(list)
}

func (s *flowStage) erase(where string, matches func(event) bool) {
	s.erasers[where] = matches
	_, err := dataset.New(s.writer).Delete(s.Context(), s.id, dataset.Deletion{Where: where, Force: true})
	s.must(err)
}

// eraseSome deletes by fields that queries read and by some that none does.
func (s *flowStage) eraseSome() {
	k, extra, from := 3*s.rng.Int64N(60), s.rng.Int64N(extraFields), s.clock.Load()-s.rng.Int64N(60*second)
	switch s.rng.IntN(7) {
	case 0:
		s.erase(fmt.Sprint("account = ", k), func(e event) bool { return e.k == k })
	case 1:
		s.erase(fmt.Sprintf("extra%d = 2", extra), func(e event) bool { return e.v%extraFields == extra && e.k%4 == 2 })
	case 2:
		s.erase(fmt.Sprintf("service = 's1' AND time >= %s AND time < %s", stamp(from), stamp(from+7*second)),
			func(e event) bool { return e.v%5 == 1 && e.time >= from && e.time < from+7*second })
	case 3:
		s.erase(fmt.Sprintf(`"http.message" LIKE '%% user %d took%%'`, k), func(e event) bool { return e.k == k })
	default:
		s.erase(fmt.Sprintf("who = 'user-%d'", k), func(e event) bool { return e.k == k })
	}
}

func (s *flowStage) step() {
	switch n := s.rng.IntN(200); {
	case n < 110:
		s.stream(1 + s.rng.IntN(200))
	case n < 112:
		s.stream(4000)
	case n < 122:
		s.eraseSome()
	case n < 126:
		s.texts[s.rng.IntN(len(s.texts))] = s.relativeOf(s.texts[s.rng.IntN(len(s.texts))])
	case n < 132:
		s.texts[s.rng.IntN(len(s.texts))] = s.newQuery()
	case n < 135:
		s.skew = []int64{0, 0, 0, -20 * second, -100 * second, 40 * second}[s.rng.IntN(6)]
	case n < 136:
		s.clock.Add([]int64{10 * second, 60 * second, 500 * second}[s.rng.IntN(3)])
	case n < 140:
		s.flaky.Store(s.rng.IntN(4) == 0)
	default:
		s.change()
	}
}

// run compares answers with plain scans between changes.
func (s *flowStage) run(rounds int) {
	for range 24 {
		s.texts = append(s.texts, s.newQuery())
	}
	for range 1 + s.rng.IntN(60) {
		s.stream(200)
	}
	for range rounds {
		for range 1 + s.rng.IntN(2)*s.rng.IntN(3) {
			s.step()
		}
		for range 2 {
			s.compare(s.texts[s.rng.IntN(len(s.texts))])
		}
	}
}

// Segments are closed early, and not all rows are kept. A view may be dropped for its size.
func TestAFlowThatIsShortOfRoomGivesThePlainAnswer(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newFlowStage(t, 1, 2+seed, func(cfg *Config) { cfg.MemoryBytes = 24 << 20 })
			s.run(200)
			if s.count(tally.PaneFolded) == 0 || s.count(tally.AuditMismatch) > 0 {
				t.Errorf("%d panes were folded, and %d audits failed", s.count(tally.PaneFolded), s.count(tally.AuditMismatch))
			}
		})
	}
}

func TestTheFlowGivesThePlainAnswerWhateverHappens(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newFlowStage(t, 1, seed)
			if seed%3 == 1 {
				_, err := dataset.New(s.writer).Configure(t.Context(), s.id, dataset.Change{Retention: new(70 * time.Second)})
				s.must(err)
			}
			s.run(400)
			s.expectEvents(tally.Served, tally.PaneFolded, tally.PaneFromCube, tally.PaneBuilt, tally.PaneRepaired, tally.Audited)
		})
	}
}

// One statement reads each shard at one position, so its two halves must agree while the dataset changes. A search of
// whole events keeps one of them from the flow.
func TestHeldSnapshotsAgreeWithTheFlowWhileNodesDie(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var excess atomic.Int64
			s := newFlowStage(t, 3, seed, func(cfg *Config) { cfg.HeapExcess = excess.Load })
			s.width = 4
			s.must(s.resize(s.width))
			s.texts = []string{""}
			s.stream(200)
			asked := make(chan string)
			var asking sync.WaitGroup
			defer asking.Wait()
			defer close(asked)
			for range 3 {
				asking.Go(func() {
					for text := range asked {
						plain := strings.Replace(text, "FROM d WHERE", "FROM d WHERE NOT search('nowhere') AND", 1)
						a, err := s.try(Request{SQL: fmt.Sprintf("((%s) EXCEPT (%s)) UNION ALL ((%[2]s) EXCEPT (%[1]s))", text, plain)})
						if err != nil || len(a.Rows) > 0 {
							t.Errorf("%s: %v, %.400s", text, err, fmt.Sprint(a))
						}
					}
				})
			}
			var texts []string
			for range 8 {
				texts = append(texts, s.newQuery())
			}
			for round := range 300 {
				s.step()
				asked <- texts[s.rng.IntN(len(texts))]
				switch round % 100 {
				case 50, 60: // The flow must give up its rows.
					excess.Store(1<<30 - excess.Load())
				case 99:
					s.unplug[1+round/100%2]()
				}
			}
			s.expectEvents(tally.Served, tally.PaneFolded)
		})
	}
}

// expectEvents checks that each has happened, and that no view has gone wrong.
func (s *stage) expectEvents(events ...tally.Event) {
	s.Helper()
	for _, e := range events {
		if s.count(e) == 0 {
			s.Errorf("never %s", tally.Names[e])
		}
	}
	for _, e := range []tally.Event{tally.AuditMismatch, tally.Failed, tally.Reset, tally.OrderRefused} {
		if s.count(e) > 0 {
			s.Errorf("%d times %s", s.count(e), tally.Names[e])
		}
	}
	for e, name := range tally.Names {
		s.Log(name, s.count(tally.Event(e)))
	}
}

// withAlerts returns a stage whose flow has all rows of some queries' windows, and whose views are built.
func withAlerts(t *testing.T, texts ...string) *flowStage {
	s := newFlowStage(t, 1, 1)
	for range 60 {
		s.stream(300)
	}
	s.within(time.Minute, "the views and the flow have all rows", func() bool {
		s.clock.Add(1)
		return !slices.ContainsFunc(texts, func(text string) bool { return !s.readsNoBlock(text) })
	})
	return s
}

func (s *flowStage) readsNoBlock(text string) bool {
	a, err := s.try(Request{SQL: text})
	s.must(err)
	return a.Stats.BlocksScanned == 0
}

const alertWindow = " FROM d WHERE time > now() - interval '25 seconds' AND time <= now()"

func TestAnEstimateBorrowsThePanesOfItsExactForm(t *testing.T) {
	t.Parallel()
	s := withAlerts(t, "SELECT count(DISTINCT who)"+alertWindow)
	s.eventually("panes are borrowed", func() bool {
		s.compare("SELECT approx_count_distinct(who)" + alertWindow)
		return s.count(tally.PaneBorrowed) > 0
	})
}

func TestANewAlertIsFoldedFromKeptRows(t *testing.T) {
	t.Parallel()
	const text = "SELECT who, max(v)" + alertWindow + " GROUP BY 1"
	s := withAlerts(t, "SELECT count(DISTINCT who), sum(v)"+alertWindow)
	folded := s.count(tally.PaneFolded)
	s.eventually("its panes are folded", func() bool {
		s.compare(text)
		return s.count(tally.PaneFolded) > folded && s.readsNoBlock(text)
	})
}

func TestEventsDatedAheadAreReadFromTheFlow(t *testing.T) {
	t.Parallel()
	const text = "SELECT count(*), sum(v) FROM d WHERE time > now() - interval '25 seconds'"
	s := newFlowStage(t, 1, 1)
	for i := range int64(20) {
		s.stream(100)
		s.send([]event{{s.clock.Load() + (600+i)*second, i, i}})
	}
	_, err := s.compactInto(s.layout.Home(s.id), 4)
	s.must(err)
	s.within(time.Minute, "no block is read", func() bool {
		s.clock.Add(1)
		s.compare(text)
		return s.readsNoBlock(text)
	})
}

func TestAPanelsNextEdgeIsReadBetweenItsRefreshes(t *testing.T) {
	t.Parallel()
	const text = "SELECT service, sum(v) FROM d WHERE time > now() - interval '11 minutes' AND time <= now() GROUP BY 1"
	s := newFlowStage(t, 1, 1)
	list := make([]event, 14_000)
	for i := range list {
		list[i] = event{s.clock.Load() - int64(i)*second/20, int64(i % 200), int64(i)}
	}
	s.send(list)
	s.within(time.Minute, "a refresh reads no block", func() bool {
		s.send([]event{{s.clock.Add(2 * second), 1, 1}})
		advanced := s.count(tally.Advanced)
		s.eventually("the set advances", func() bool { return s.nodes[0].views.Active() == 0 || s.count(tally.Advanced) > advanced })
		s.clock.Add(5*second + second/3)
		s.compare(text)
		return s.readsNoBlock(text) && s.count(tally.EdgeRead) > 0
	})
}

package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/summary/summarytest"
)

// busyRows are enough recent ones for a set to keep table views.
const busyRows = 9000

// surge makes the dataset busy, with events over its last half minute.
func (s *summaryStage) surge() {
	list := make([]event, busyRows)
	for i := range list {
		list[i] = event{s.clock.Load() - s.rng.Int64N(30*second), s.rng.Int64N(200), s.rng.Int64N(1000)}
	}
	s.send(list)
}

// untilTablesServe repeats a query until a table view has served it.
func (s *summaryStage) untilTablesServe(text string) {
	before := s.count(tally.ServedFromTable)
	s.eventually("a table view serves "+text, func() bool {
		s.answer(text)
		return s.count(tally.ServedFromTable) > before
	})
}

// busyStage has table views of half a minute of events, which summaries have too.
func busyStage(t *testing.T, seed uint64, oddity int, change dataset.Change, changes ...func(*Config)) *summaryStage {
	s := newSummaryStage(t, seed, oddity, changes...)
	change.Derived = summarytest.Derived
	_, err := dataset.New(s.writer).Configure(t.Context(), s.id, change)
	s.must(err)
	s.surge()
	s.settle(s.layout.Home(s.id))
	s.send(events(1, s.clock.Add(5*second))) // The flow follows the log's time.
	return s
}

// likelyQuery returns one that the learned tables answer.
func likelyQuery(rng *rand.Rand) string {
	oneOf := func(options ...string) string { return options[rng.IntN(len(options))] }
	return fmt.Sprintf("SELECT %s, %s FROM d WHERE %%s AND %s GROUP BY 1",
		oneOf("service", "status >= 500", "date_trunc('second', time)", "date_bin('5 seconds', time, '1970-01-01')", "date_bin('1 minute', time, '1970-01-01')"),
		oneOf("count(*)", "sum(bytes), avg(v)", "min(bytes), max(v)", "approx_percentile(bytes, 0.9)", "count(DISTINCT status)", "count(*) FILTER (WHERE cached)"),
		oneOf("true", "true", "service = 'cart'", "status = 200"))
}

func TestTableViewsGiveThePlainAnswerWhateverHappens(t *testing.T) {
	t.Parallel()
	for seed := range viewSeeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var change dataset.Change
			if seed%3 == 1 {
				change.Retention = new(70 * time.Second)
			}
			s := busyStage(t, seed, []int{0, 0, 5000}[seed%3], change)
			s.texts = []string{s.newQuery(), s.newQuery(), likelyQuery(s.rng), likelyQuery(s.rng)}
			s.untilTablesServe("SELECT count(*) FROM d")
			for round := range 100 {
				if round%50 == 49 {
					s.surge()
				}
				s.step()
				s.ask(likelyQuery(s.rng))
				s.ask(s.texts[s.rng.IntN(len(s.texts))])
			}
			for _, e := range []tally.Event{tally.AuditMismatch, tally.Failed, tally.Reset, tally.OrderRefused} {
				if s.count(e) > 0 {
					t.Errorf("%d times %s", s.count(e), tally.Names[e])
				}
			}
			t.Logf("%d answers from table views, and %d audits", s.count(tally.ServedFromTable), s.count(tally.TableAudited))
		})
	}
}

func TestANewPanelOfABusyDatasetNeedsNoBuild(t *testing.T) {
	t.Parallel()
	s := busyStage(t, 1, 0, dataset.Change{})
	const panel = "SELECT status, sum(bytes), max(v) FROM d WHERE service = '%s' GROUP BY 1"
	s.untilTablesServe(fmt.Sprintf(panel, "cart"))
	served := s.count(tally.ServedFromTable)
	if a := s.answer(fmt.Sprintf(panel, "pay")); s.count(tally.ServedFromTable) == served || a.Stats.RowsScanned > busyRows/4 {
		t.Errorf("its first showing was not from a table view: %+v", a.Stats)
	}
	a, err := s.try(Request{SQL: "EXPLAIN " + fmt.Sprintf(panel, "pay")})
	s.must(err)
	if got := fmt.Sprint(a.Rows); !strings.Contains(got, "Table views:") {
		t.Errorf("EXPLAIN gave %s", got)
	}
}

func TestANewPanelNeedsNoBuildAfterLateRows(t *testing.T) {
	t.Parallel()
	s := busyStage(t, 1, 0, dataset.Change{})
	const panel = "SELECT status, sum(bytes), max(v) FROM d WHERE service = '%s' GROUP BY 1"
	s.untilTablesServe(fmt.Sprintf(panel, "cart"))
	s.surge() // Summaries have none of these, which are late for the views.
	s.eventually("the table views take the late rows in", func() bool {
		served := s.count(tally.ServedFromTable)
		a := s.answer(fmt.Sprintf(panel, "cart"))
		return s.count(tally.ServedFromTable) > served && a.Stats.RowsScanned <= busyRows/4
	})
	served := s.count(tally.ServedFromTable)
	if a := s.answer(fmt.Sprintf(panel, "pay")); s.count(tally.ServedFromTable) == served || a.Stats.RowsScanned > busyRows/4 {
		t.Errorf("its first showing was not from a table view: %+v", a.Stats)
	}
}

func TestATableViewKeepsDeletedRowsBesideItsClasses(t *testing.T) {
	t.Parallel()
	s := busyStage(t, 1, 0, dataset.Change{})
	// Each delete takes the greatest value of some group, and then there is no telling what is left.
	const sums, extremes = "SELECT service, count(DISTINCT status), sum(bytes) FROM d GROUP BY 1", "SELECT service, status, cached, max(v), min(bytes) FROM d GROUP BY 1, 2, 3"
	s.untilTablesServe(sums)
	for k := range int64(12) {
		_, err := s.deleteKey(k)
		s.must(err)
		s.untilTablesServe(sums)
		s.untilTablesServe(extremes)
	}
	s.eventually("a pane is repaired", func() bool { return s.count(tally.PaneRepaired) > 0 })
	s.untilTablesServe(sums)

	// They are built again from summaries, whose removed rows they take over.
	s.correct(s.layout.Home(s.id))
	s.nodes[0].views.DropAll()
	s.untilTablesServe(sums)
}

func TestATableViewIsDroppedOnceAQueryOfItPanics(t *testing.T) {
	t.Parallel()
	var panics atomic.Bool
	s := busyStage(t, 1, 0, dataset.Change{}, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error {
			if panics.CompareAndSwap(true, false) {
				panic("a bug")
			}
			return nil
		}}
	})
	const recent = "SELECT status, sum(bytes) FROM d WHERE time > now() - interval '10 minutes' GROUP BY 1"
	s.untilTablesServe(recent)
	s.eventually("a query panics", func() bool {
		// No view reaches back so far, so the query reads these itself. Each try has new ones, since a cached block is not fetched.
		panics.Store(false)
		s.send(events(1000, s.clock.Load()-3*3600*second))
		s.settle(s.layout.Home(s.id))
		s.untilTablesServe(recent)
		panics.Store(true)
		_, err := s.try(Request{SQL: "SELECT service, max(v) FROM d GROUP BY 1"})
		return err != nil
	})
	s.eventually("the view is dropped", func() bool { return s.count(tally.Failed) > 0 })
	s.ask("SELECT service, max(v) FROM d WHERE %s GROUP BY 1")
}

func TestTheAuditAgreesWithTableViews(t *testing.T) {
	t.Parallel()
	s := busyStage(t, 1, 0, dataset.Change{})
	s.eventually("answers are audited", func() bool {
		s.clock.Add(1)
		_, err := s.try(Request{SQL: "SELECT status, count(*) FROM d GROUP BY 1"})
		s.must(err)
		return s.count(tally.TableAudited) >= 3 || s.count(tally.AuditMismatch) > 0
	})
	if s.count(tally.AuditMismatch) > 0 {
		t.Error("the audit objected")
	}
}

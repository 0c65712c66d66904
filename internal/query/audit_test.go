package query

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/test/plant"
)

// auditBugs has one for each way in which a kept result is made or served.
var auditBugs = []struct{ name, file, correct, wrong string }{
	{"a fold skips a millisecond", "views/state/fold.go", "sum.ScanShared(ctx, b.shared, rows.Block, rows.Within)", "sum.Scan(ctx, rows.Block, sql.Range{Min: rows.Within.Min + 1, Max: rows.Within.Max})"},
	{"a cube leaves out a class", "../engine/cube.go", "Columns: c.classes}", "Columns: c.classes, Hidden: RowSet(nil).With(c.classes.Rows, []uint32{0})}"},
	{"kept rows take the wrong numbers from a dictionary", "../block/lexicon.go", "p.codes[entries[i]] = number", "p.codes[entries[i]] = min(number, numbers[0])"},
	{"a segment is read without its outliers", "views/state/intake.go", "more[i] = from.outliersIn(segments[i].times)", "_ = i"},
	{"the early rows are read without the outliers", "views/state/readrows.go", "a.extendEarly(a.outliersIn(times))", "a.extendEarly(addition{})"},
	{"a new block's early rows are lost", "views/state/intake.go", "err = a.addEarly(p, b)", "_ = b"},
	{"a segment that is read from blocks owes late rows that it has", "views/state/readrows.go", "read[i].owesFrom = f.lateRows", "read[i].owesFrom = f.firstLate()"},
	{"a segment is folded for a view whose field it lacks", "views/state/fold.go", "return !s.meet(a.views[v].needs)", "return false"},
	{"a pane owes late rows that it has", "views/state/flow.go", "From: int(start - t.first)", "From: 0"},
	{"late rows are lost when their table is dropped", "views/state/late.go", "	if some {", "	if false {"},
	{"a build leaves out the outliers", "views/build/scan.go", "t != nil && from.first == 0 && err == nil", "false"},
	{"a sweep leaves out the late rows of kept ones", "views/state/state.go", "return s.appendOwed(portions, shares)", "return portions"},
	{"a sweep leaves out the outliers", "views/build/sweep.go", "for _, rows := range portions {", "for _, rows := range portions[:0] {"},
	{"a sweep forgets a result that it left open", "views/build/sweep.go", "range open[1:] {", "range open[:0] {"},
	{"a remnant's blocks are scanned as well", "views/saved/make.go", "left == nil || !slices.Contains(left.blocks, part.Block.ID)", "left == nil || true"},
	{"a pane in bulk leaves out fresh blocks", "views/build/bulk.go", "fresh = append(fresh, part)", "_ = part"},
	{"a borrowed pane loses a piece", "views/state/borrow.go", "mergeInto(ctx, theirs, p.fragments)", "mergeInto(ctx, theirs, p.fragments[min(len(p.fragments), 1):])"},
	{"the flow keeps deleted rows", "views/state/hide.go", "next.hidden = t.hidden.With(t.len(), newly)", ""},
	{"a repair leaves the deleted rows in", "views/state/subtract.go", "if r.removed == nil {", "if true {"},
	{"an extreme stays when its last rows go", "../engine/agg/cut.go", "a.ties[g] < ties", "a.ties[g] <= ties"},
	{"a distinct value stays when its last rows go", "../engine/agg/valuecounts.go", "if gone > 0 && gone < times {", "if gone > 0 {"},
	{"a distinct count's register forgets its next rank", "../sketch/counted.go", "return cell(next)<<rankShift | unknown,", "return unknown,"},
	{"a rollup forgets the late rows that it owes", "views/state/tidy.go", "share{times, tiles[0].owesFrom}, span: sql.NoTime, added: math.MaxInt64}, sql.NoTime\n	if ", "share{times, d.lateRows}, span: sql.NoTime, added: math.MaxInt64}, sql.NoTime\n	if false && "},
	{"a slice's blocks are scanned as well", "views/meta/slices.go", "rest.Min = t.Times.Max + 1", "rest.Min = t.Times.Max - 1e9"},
	{"a slice keeps the rows that were deleted after it", "views/saved/read.go", "if len(since) == 0 {", "if len(since) >= 0 {"},
}

func TestTheAuditFindsPlantedBugs(t *testing.T) {
	for _, bug := range auditBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := plant.Overlay(t, bug.file, bug.correct, bug.wrong)
			if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
				t.Skip("it still applies; set SHARDLOG_CHECK_BUGS=1 to build and run it")
			}
			t.Parallel()
			until := "TestUntilTheAuditObjects"
			if strings.Contains(bug.name, "remnant") {
				until += "ToARestoredView"
			} else if strings.Contains(bug.name, "distinct") {
				until += "ToADistinctCount"
			}
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-count=1", "-v", "-run", "^"+until+"$", ".")
			run.Env = append(os.Environ(), "SHARDLOG_BUG_IS_PLANTED=1")
			out, err := run.CombinedOutput()
			if err != nil || !strings.Contains(string(out), "found after") {
				t.Errorf("not caught: %v", err)
			}
			t.Logf("%s", out)
		})
	}
}

// Nothing but the audit looks at the answers.
func TestUntilTheAuditObjects(t *testing.T) {
	if os.Getenv("SHARDLOG_BUG_IS_PLANTED") == "" {
		t.Skip("TestTheAuditFindsPlantedBugs runs it")
	}
	const mostAudits = 250
	s := newFlowStage(t, 1, 0)
	for range 24 {
		s.texts = append(s.texts, s.newQuery())
	}
	s.stream(200)
	for s.count(tally.AuditMismatch) == 0 {
		s.step()
		_, err := s.try(Request{SQL: s.texts[s.rng.IntN(len(s.texts))]})
		s.must(err)
		if s.count(tally.Audited) > mostAudits {
			t.Fatalf("%d audits saw nothing", mostAudits)
		}
	}
	t.Logf("found after %d audits", s.count(tally.Audited))
}

// Few of the other's slices are both made of remnants and read.
func TestUntilTheAuditObjectsToARestoredView(t *testing.T) {
	if os.Getenv("SHARDLOG_BUG_IS_PLANTED") == "" {
		t.Skip("TestTheAuditFindsPlantedBugs runs it")
	}
	h := newBusyPast(t)
	ask := func() {
		h.clock.Add(1)
		_, err := h.try(Request{SQL: "SELECT count(*) FROM d WHERE time > now() - interval '30 minutes'"})
		h.must(err)
	}
	h.eventually("a slice is saved", func() bool { ask(); return h.count(tally.SliceSaved) > 0 })
	h.loseViews()
	h.eventually("the audit objects", func() bool { ask(); return h.count(tally.AuditMismatch) > 0 })
	t.Logf("found after %d audits", h.count(tally.Audited))
}

// The first's panes have too few values for registers, and seldom lose a value's last row.
func TestUntilTheAuditObjectsToADistinctCount(t *testing.T) {
	if os.Getenv("SHARDLOG_BUG_IS_PLANTED") == "" {
		t.Skip("TestTheAuditFindsPlantedBugs runs it")
	}
	h := newBusyPast(t)
	h.eventually("the audit objects", func() bool {
		h.clock.Add(1)
		_, err := h.try(Request{SQL: "SELECT approx_count_distinct(v * 1000 + k), count(DISTINCT k + 1) FROM d"})
		h.must(err)
		_, err = h.deleteKey(h.count(tally.Audited))
		h.must(err)
		return h.count(tally.AuditMismatch) > 0
	})
	t.Logf("found after %d audits", h.count(tally.Audited))
}

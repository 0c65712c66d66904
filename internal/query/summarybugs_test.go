package query

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/test/plant"
)

// The tests that are to catch a bug of summaries, with their packages.
const (
	tablesTest = "../summary TestTablesAnswerAsScansDo"
	readerTest = ". TestSummariesGiveThePlainAnswerWhateverHappens"
	pourTest   = ". TestAnyPartsArePouredOnceEach"
	auditTest  = ". TestTheAuditAgreesWithSummaries"
)

var summaryBugs = []struct{ name, test, file, correct, wrong string }{
	{"a class counts as one event", tablesTest, "../engine/agg/classes.go", "groups, i)] += events[r]", "groups, i)] += min(events[r], 1)"},
	{"a key's value counts once too often", tablesTest, "../engine/agg/classes.go", "int(r)] - 1", "int(r)]"},
	{"a number at a cut goes with those below it", tablesTest, "../engine/classkeys.go", "if below != upTo {", "if false {"},
	{"a cell has the first instant of the next", tablesTest, "../engine/classkeys.go", "Max: start + c.width - 1}", "Max: start + c.width}"},
	{"a table with other cuts is used", tablesTest, "../summary/spec.go", "return !slices.Contains(keys[at].Cuts, cut)", "return false"},
	{"cells are wider than buckets", tablesTest, "../summary/need.go", "if n.grain%width != 0 || s.Only", "if s.Only"},
	{"a table of some events stands for all", tablesTest, "../summary/need.go", `s.Only != "" && s.Only != n.only || `, ""},
	{"weights are no keys", tablesTest, "../summary/need.go", "all.note(call.Weight)", ""},
	{"a merge passes over a table that is lacking", tablesTest, "../summary/builder.go", "b.lacking = append(b.lacking, table)", "continue"},
	{"a cell is used though the window cuts it", readerTest, "scan/cover.go", "Min: cells.Floor(unwanted.Min),", "Min: cells.Floor(unwanted.Min) + u.Width,"},
	{"a table's rows are scanned as well", readerTest, "scan/cover.go", "without(c.wantedOf(u.snapshot, b), u.times...)", "without(c.wantedOf(u.snapshot, b), u.times[1:]...)"},
	{"a recent delete is not subtracted", readerTest, "scan/summaries.go", "DeletesAfter(u.Summary)) > 0", "DeletesAfter(u.Summary)) > 1"},
	{"a kept result outlives a delete", readerTest, "scan/summation.go", ", Serial: u.RemovedRows()}", "}"},
	{"an unusable table's rows are lost", readerTest, "scan/summation.go", "unusable = append(unusable, c.partsOf(u)...)", "_ = u"},
	{"a view's build scans a table's rows too", pourTest, "scan/pour.go", "left := into.cover.leftOf(parts[i])", "left := []sql.Range{parts[i].Within}"},
	{"a build loses an unusable table's rows", pourTest, "scan/pour.go", "left = append(left, times.Intersect(Times(b)))", "_ = times"},
	{"a block has only one part", pourTest, "scan/cover.go", "append(c.wanted[i][p.Block], p.Within)", "[]sql.Range{p.Within}"},
	{"a class counts as one event, and only the audit looks", auditTest, "../engine/agg/classes.go", "groups, i)] += events[r]", "groups, i)] += min(events[r], 1)"},
}

func TestPlantedBugsOfSummariesAreCaught(t *testing.T) {
	for _, bug := range summaryBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := plant.Overlay(t, bug.file, bug.correct, bug.wrong)
			if os.Getenv("SHARDLOG_CHECK_BUGS") == "" {
				t.Skip("it still applies; set SHARDLOG_CHECK_BUGS=1 to build and run it")
			}
			t.Parallel()
			dir, test, _ := strings.Cut(bug.test, " ")
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-count=1", "-failfast", "-run", "^"+test+"$", dir).CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL: "+test) {
				t.Errorf("not caught: %.1000s", out)
			}
		})
	}
}

func TestTheAuditAgreesWithSummaries(t *testing.T) {
	t.Parallel()
	s, _ := settledStage(t)
	s.eventually("an answer is audited", func() bool {
		s.clock.Add(1)
		_, err := s.try(Request{SQL: "SELECT status, count(*) FROM d GROUP BY 1"})
		s.must(err)
		return s.count(tally.SummaryAudited)+s.count(tally.AuditMismatch) > 0
	})
	if s.count(tally.AuditMismatch) > 0 {
		t.Error("the audit objected")
	}
}

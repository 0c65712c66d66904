package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// pouredPanels have plans that tables answer, and one that none does.
var pouredPanels = []string{
	"SELECT count(*) FROM d",
	"SELECT date_bin('30 seconds', time, '2000-01-01'), status, sum(bytes), max(bytes) FROM d GROUP BY 1, 2",
	"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM d",
}

// someParts cuts blocks into cells, as the making of a slice does, and leaves a few out.
func (s *summaryStage) someParts(in logtypes.Shard) (parts []scan.Part) {
	at, width := scan.SnapshotOf(in, s.snapshot(in)), []int64{7, 10, 60, 3600}[s.rng.IntN(4)]*second
	for _, b := range at.Blocks {
		rest := scan.Times(b)
		for rest.Min = max(rest.Min, s.clock.Load()-200*second); !rest.Empty(); {
			cell := grid.Cell(rest.Min, width).Intersect(rest)
			if s.rng.IntN(20) > 0 {
				parts = append(parts, scan.Part{Snapshot: &at, Block: b, Within: cell})
			}
			rest.Min = cell.Max + 1
		}
	}
	return parts
}

// pour returns the results of pouredPanels.
func (s *summaryStage) pour(parts []scan.Part, plainly bool) (results string) {
	var sinks []*scan.Sink
	for _, text := range pouredPanels {
		statement, err := parse.Query(text)
		s.must(err)
		plan, err := planner.Plan(statement, nil, 0)
		s.must(err)
		do := func(ctx context.Context, work func(context.Context) error) error { return work(ctx) }
		sinks = append(sinks, &scan.Sink{Plan: plan, Sum: engine.NewPartial(plan, nil), Do: do})
	}
	node := s.nodes[0]
	s.must(node.attempt(s.Context(), leaf.Request{Dataset: s.id, MemoryBytes: node.queryMemory}, nil, func(e *execution) error {
		job := &scan.Job{Dataset: s.id, CPU: e.cpu, Memory: e.memory, ReadTimeout: time.Minute, NoResultCache: plainly}
		return node.scanner.PourParts(s.Context(), job, parts, []string{"bytes", "status", "v"}, sinks)
	}))
	for _, into := range sinks {
		result, err := into.Sum.Finish(s.Context(), engine.Shape{})
		s.must(err)
		results += fmt.Sprintln(result.Rows)
	}
	return results
}

// pourSomeParts compares what they come to with a plain scan.
func (s *summaryStage) pourSomeParts(in logtypes.Shard) {
	parts := s.someParts(in)
	if got, want := s.pour(parts, false), s.pour(parts, true); got != want {
		s.Fatalf("%d parts came to\n%.600s\nwant\n%.600s", len(parts), got, want)
	}
}

func TestAnyPartsArePouredOnceEach(t *testing.T) {
	t.Parallel()
	s := newSummaryStage(t, 1, 0)
	s.texts = []string{""}
	in, counts := s.layout.Home(s.id), &s.nodes[0].scanner.Summaries
	for range 12 {
		s.arrive()
	}
	s.settle(in)
	for range 150 {
		s.step()
		s.pourSomeParts(in)
	}
	if counts.Tables.Load() == 0 {
		t.Error("no table was used")
	}

	// Random steps may meet no unusable table. One is unusable if its blob is lost once EXPLAIN has read only the directory.
	s, in = settledStage(t)
	s.rng = rand.New(rand.NewPCG(1, 1))
	_, err := s.try(Request{SQL: "EXPLAIN " + pouredPanels[0]})
	s.must(err)
	lost := map[string]bool{}
	for _, made := range s.snapshot(in).Summaries {
		lost[made.Blob.Name(in)] = true
	}
	s.lost.Store(&lost)
	for range 10 {
		s.pourSomeParts(in)
	}
	if s.nodes[0].scanner.Summaries.Unusable.Load() == 0 {
		t.Error("no table was unusable")
	}
}

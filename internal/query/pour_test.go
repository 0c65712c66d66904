package query

import (
	"context"
	"fmt"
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
		parts := s.someParts(in)
		if got, want := s.pour(parts, false), s.pour(parts, true); got != want {
			t.Fatalf("%d parts came to\n%.600s\nwant\n%.600s", len(parts), got, want)
		}
	}
	if counts.Tables.Load() == 0 || counts.Unusable.Load() == 0 {
		t.Errorf("%d tables were used and %d were unusable, which shows too little", counts.Tables.Load(), counts.Unusable.Load())
	}
}

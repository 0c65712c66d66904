package query

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// sendSample saves a sample of one series, in a cluster of one shard.
func (c *cluster) sendSample(millis int64) {
	var b block.SeriesBuilder
	b.Begin()
	c.must(b.Label([]byte(block.NameLabel), []byte("m"), nil))
	b.Add(block.Samples{Times: []int64{millis}, Values: []float64{1}})
	data, err := b.Encode(block.Fast)
	c.must(err)
	h, err := block.ReadHeader(data)
	c.must(err)
	_, err = c.writer.Save(c.Context(), c.id, 0, writer.Block{
		Bytes: data, Fields: shard.FieldsOf(h), Batches: []shard.Batch{{Key: shard.KeyOf(fmt.Sprint(rand.Uint64()))}},
		Upload: shard.Upload{
			Rows: 1, HeaderBytes: uint32(h.Info(block.TimeColumn).Offset), Series: 1, Keys: h.Keys,
			MinTime: logtypes.Time(h.MinTime), MaxTime: logtypes.Time(h.MaxTime),
		},
	})
	c.must(err)
}

// SMP1. A query may be answered from a view that is ahead of the query's own snapshot.
func TestAViewThatBeganBeforeSamplesDoesNotCountTheirRepeats(t *testing.T) {
	const text = "SELECT count(*) FROM d"
	c := newCluster(t, 1, 1)
	n := c.nodes[0]
	c.send(events(10, 1))
	c.untilServed(text, "[[10]]", 10)
	statement, err := parse.Query(text)
	c.must(err)
	plan, err := planner.Plan(statement, nil, 0)
	c.must(err)
	earlier := []scan.Snapshot{scan.SnapshotOf(0, c.snapshot(0))}

	c.sendSample(1)
	c.sendSample(1)
	c.expect(text, "[[11]]")
	c.eventually("the view is dropped", func() bool {
		var result scan.Result
		c.must(n.attempt(t.Context(), leaf.Request{Dataset: c.id, MemoryBytes: n.queryMemory}, nil, func(e *execution) (err error) {
			job := &scan.Job{Dataset: c.id, Plan: plan, CPU: e.cpu, Memory: e.memory, ReadTimeout: time.Minute}
			result, err = n.views.Scan(t.Context(), job, earlier)
			c.must(err)
			sum, err := result.Partial.Finish(t.Context(), engine.Shape{})
			if got := fmt.Sprint(sum.Rows); got != "[[10]]" && got != "[[11]]" {
				t.Fatalf("the count is %s", got)
			}
			return err
		}))
		return n.views.Count(tally.Reset) > 0
	})
}

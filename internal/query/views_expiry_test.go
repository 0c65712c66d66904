package query

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func (c *cluster) expire(retention time.Duration, shards ...logtypes.Shard) {
	c.Helper()
	_, err := dataset.New(c.writer).Configure(c.Context(), c.id, dataset.Change{Retention: &retention})
	c.must(err)
	for _, s := range shards {
		_, err := c.writer.Append(c.Context(), s, &shard.Expire{Dataset: c.id})
		c.must(err)
	}
}

// SN1. The views can't advance, for want of one block. Meanwhile retention empties a shard, which leaves
// the read set and so gets no delete from the drop. Then the next dataset of that name grows into it.
func TestAViewKeepsNoExpiredRowsOfADroppedDataset(t *testing.T) {
	t.Parallel()
	const text = "SELECT count(*), sum(k) FROM d"
	var stalled atomic.Bool
	c := newCluster(t, 1, 2, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error {
			if stalled.Load() {
				return blob.ErrUnavailable
			}
			return nil
		}}
	})
	c.must(c.resize(2))
	shards := c.layout.ReadSet(c.id, 2)
	for c.send(events(1000, 0)).shard != shards[1] {
		_, err := dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "true"})
		c.must(err)
	}
	c.untilServed(text, "[[1000 4500]]", 0)

	stalled.Store(true)
	c.send(events(10, 0))
	c.expire(time.Hour, shards...)
	c.must(c.resize(1))
	c.must(dataset.New(c.writer).Drop(t.Context(), c.id, ""))
	c.must(c.resize(2))
	c.send(events(10, 0))
	stalled.Store(false)
	c.eventually("a plain scan answers", func() bool { // It may share a read that has failed.
		_, err := c.try(Request{SQL: text, NoResultCache: true})
		return err == nil
	})

	c.untilServed(text, "[[10 45]]", 0)
}

// SN2. Retention passes the last time that the panes cover, as when a node has been paused.
func TestAnAdvanceOpensNoPaneOverExpiredTimes(t *testing.T) {
	t.Parallel()
	const text = "SELECT count(*) FROM d"
	s := newStage(t, 1)
	in := s.send(events(1000, s.clock.Load()-10*second)).shard
	s.expire(time.Minute, in)
	s.expect(text, "[[1000]]")
	s.clock.Add(second) // Only a query with another now() counts as a repeat.
	s.untilServed(text, "[[1000]]", 0)

	advances := s.count(tally.Advanced)
	s.clock.Add(600 * second)
	_, err := s.writer.Append(t.Context(), in, &shard.Expire{Dataset: s.id})
	s.must(err)
	s.eventually("the view advances", func() bool { return s.count(tally.Advanced) > advances+2 || s.count(tally.Reset) > 0 })
	if s.count(tally.Reset) > 0 {
		t.Error("the view broke an invariant, and was dropped")
	}
}

// SN3. A pane's index of groups outlives its rows, and a plain scan finds no block at all.
func TestAnAuditAcceptsAPaneThatDeletesHaveEmptied(t *testing.T) {
	t.Parallel()
	text := "SELECT u, count(*) FROM d WHERE time < " + stamp(second) + " GROUP BY u ORDER BY 2 DESC, 1 LIMIT 1"
	c := newCluster(t, 1, 1)
	count := c.nodes[0].views.Count
	c.send(events(10, 3600*second))
	var rows []block.Row
	for i := range int64(1000) {
		rows = append(rows, block.Row{Time: i, Fields: map[string]any{"u": fmt.Sprint("u", i%100)}})
	}
	data, upload, err := encodeRows(rows)
	c.must(err)
	_, err = c.writer.Save(t.Context(), c.id, 0, writer.Block{
		Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf("users")}}, Fields: []shard.Field{{Name: "u", Types: shard.String}},
	})
	c.must(err)
	c.untilServed(text, "[[u0 10]]", 0)
	_, err = dataset.New(c.writer).Delete(t.Context(), c.id, dataset.Deletion{Where: "time < " + stamp(second)})
	c.must(err)
	audits := count(tally.Audited)
	c.within(2*time.Minute, "audits are made", func() bool {
		c.expect(text, "[]")
		return count(tally.Audited) > audits+3 || count(tally.AuditMismatch) > 0
	})
	if count(tally.AuditMismatch) > 0 {
		t.Error("a view that was right was said to differ from a plain scan")
	}
}

package query

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/ahead"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// copies returns shard 0's view with its blocks replaced by n compacted copies of a list.
func (c *cluster) copies(list []event, n int) scan.View {
	data, upload, err := encode(list)
	id, naming := c.writer.NewBlob(c.Context(), 0, 0)
	upload.Blob, upload.Level = id, 2
	c.must(errors.Join(err, naming, c.blobs.Put(c.Context(), id.Name(0), data)))
	snap := c.snapshot(0)
	v := scan.View{Position: snap.Position, Dataset: snap.Dataset}
	v.Blocks = nil
	for i := range n {
		b := *snap.Blocks[0]
		b.ID, b.Upload = b.ID+shard.BlockID(i), upload
		v.Blocks = append(v.Blocks, &b)
	}
	return v
}

func TestAfterADeleteRepeatingQueriesShareTheirReads(t *testing.T) {
	const queries, blocks, rows = 6, 48, 1 << 17
	c, rng, list := newCluster(t, 1, 1), rand.New(rand.NewPCG(1, 1)), make([]event, rows)
	for i := range list {
		list[i] = event{int64(i), rng.Int64N(1000), rng.Int64N(1 << 30)}
	}
	c.send(list[:1])
	before := c.copies(list, blocks)
	_, err := c.deleteKey(list[0].k)
	c.must(err)
	after := c.copies(list, blocks)
	after.Blocks = before.Blocks

	var view atomic.Pointer[scan.View]
	view.Store(&before)
	logger, cpu, memory := slog.New(slog.DiscardHandler), sched.New(2, time.Now), budget.NewPool(1<<30)
	held := cache.New(cache.Config{MemoryBytes: 28 << 20}, logger) // The columns take 36 MiB.
	runner := ahead.New(ahead.Config{
		Scanner: scan.New(held, c.blobs, 2, 0, false, slog.Default()), CPU: cpu, Memory: memory, WorkBytes: 1 << 28, Cache: held, KeepBytes: 1 << 20,
		Peek: func(shard.DatasetID, order.Shard) (scan.View, bool) { return *view.Load(), true },
		Busy: func() bool { return false },
	}, logger)
	ask := func(q int) (count int64, stats scan.Stats) {
		plan, err := c.nodes[0].plan(tenant.ID, fmt.Sprintf("SELECT count(*), sum(v) FROM d WHERE k >= %d", 100*q), 0, nil)
		c.must(err)
		job := &scan.Job{Dataset: c.id, Plan: plan, CPU: cpu.Begin(1), Memory: memory.Open(1, 0), Patience: time.Minute}
		defer job.CPU.End()
		defer job.Memory.Close()
		result, err := runner.Scan(t.Context(), job, []scan.View{*view.Load()})
		c.must(err)
		finished, err := result.Partial.Finish(t.Context(), engine.Shape{MaxRows: MaxRows})
		c.must(err)
		return finished.Rows[0][0].Int(), result.Stats
	}
	for q := range queries {
		ask(q)
	}

	view.Store(&after)
	fetched, began, stopped := held.Stats().FetchedBytes, time.Now(), make(chan struct{})
	go func() { runner.Run(t.Context()); close(stopped) }()
	t.Cleanup(func() { <-stopped })
	c.eventually("all are rehearsed", func() bool { return runner.Stats().Rehearsals >= queries })
	passes := float64(held.Stats().FetchedBytes-fetched) / float64(blocks*after.Blocks[0].Bytes)
	if t.Logf("%.2f passes in %v", passes, time.Since(began)); passes > 1.5 {
		t.Errorf("%d queries read the blocks %.1f times", queries, passes)
	}
	for q := range queries {
		var want int64
		for _, e := range list {
			if e.k >= int64(100*q) && e.k != list[0].k {
				want += blocks
			}
		}
		if got, stats := ask(q); got != want || stats.RowsScanned > 0 {
			t.Errorf("query %d counted %d, want %d, with %+v", q, got, want, stats)
		}
	}
}

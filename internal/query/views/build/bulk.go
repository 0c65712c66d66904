package build

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Scan holds its rows in memory on this node and makes narrow panes, most of which are then rolled up. Weeks
// of history would take it many minutes. So the inside of a long window is built in bulk.

// ErrBulk is wrapped around the error of a bulk scan. It does not say which view is at fault, as Scan would.
var ErrBulk = errors.New("a scan for wide panes failed")

// A bulkScan is the making of one pane.
type bulkScan struct {
	*pane
	span    sql.Range
	results []*engine.Partial
}

// Bulk builds each pane by a scan of its own. The scans end with scanning, and the rest with ctx. It returns how long the scans took.
func (b *Builder) Bulk(ctx, scanning context.Context, orders []Order, readTimeout time.Duration) (took time.Duration, _ error) {
	panes := b.accept(orders)
	job := *b.Job
	job.Memory, job.ReadTimeout, job.ReadOnce = b.Job.Memory.Part(), readTimeout, true
	defer job.Memory.Close()
	b.Slot.Release()
	began := time.Now()
	all, scanning := errgroup.WithContext(scanning)
	tasks := make([]state.Task, len(panes))
	for i, p := range panes {
		s := &bulkScan{pane: p, span: sql.NoTime}
		all.Go(func() error { return guard.Run(func() error { return b.scanPane(scanning, job, s) }) })
		tasks[i] = state.Task{View: p.View, Run: func(ctx context.Context, sum *engine.Partial) error { return b.finishBulk(ctx, s, sum) }}
	}
	if err := all.Wait(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrBulk, err)
	}
	took = time.Since(began)
	if err := b.Slot.Acquire(ctx); err != nil {
		return 0, err
	}
	if err := b.Draft.RunTasks(tasks, 0); err != nil {
		return 0, err
	}
	b.insert(panes, tally.PaneBuiltInBulk)
	return took, nil
}

// scanPane evaluates a view's plan over the epoch's rows in a pane's times, but for the outliers.
func (b *Builder) scanPane(ctx context.Context, job scan.Job, s *bulkScan) error {
	// A merged block has no outliers, so any node can scan it. A fresh block may have outliers.
	merged := make([][]*shard.Block, len(b.Draft.Snapshots()))
	var fresh []scan.Part
	for in := range b.Draft.BlocksIn(s.Times()) {
		part := scan.Part{Snapshot: &b.Draft.Snapshots()[in.Snapshot], Block: in.Block, Within: in.Times.Intersect(s.Times())}
		b.NoteParts([]scan.Part{part}, 1)
		s.span = grid.Hull(s.span, part.Within)
		if in.Block.Level == 0 {
			fresh = append(fresh, part)
		} else {
			merged[in.Snapshot] = append(merged[in.Snapshot], in.Block)
		}
	}
	snapshots := slices.Clone(b.Draft.Snapshots())
	for i := range snapshots {
		whole := snapshots[i].Dataset
		snapshots[i].Dataset = whole.Excerpt(merged[i])
		snapshots[i].SummarySets, snapshots[i].Summaries = whole.SummarySets, whole.Summaries
	}
	plan := *s.target.Plan
	plan.Range = s.Times()
	job.Plan, job.Spreader = &plan, s.target.Spreader
	keep := func(result scan.Result, err error) error {
		for id, failure := range result.Failures {
			err = errors.Join(err, &scan.BlockError{Shard: id, Failure: failure})
		}
		if result.Partial != nil {
			s.results = append(s.results, result.Partial)
		}
		return err
	}
	if err := keep(b.Scanner.Scan(ctx, &job, snapshots)); err != nil {
		return err
	}
	return keep(b.Scanner.ScanParts(ctx, &job, b.Draft.Shared(s.View).For(&plan), fresh))
}

func (b *Builder) finishBulk(ctx context.Context, s *bulkScan, sum *engine.Partial) error {
	for _, result := range s.results {
		end := sum.Under(ctx)
		err := sum.Merge(result)
		end()
		if err != nil {
			return err
		}
		result.Release()
	}
	for _, rows := range b.Draft.Outliers(s.Times()) {
		if err := sum.Scan(ctx, rows.Block, rows.Within); err != nil {
			return err
		}
		s.span = s.Times()
	}
	s.Note(tally.PaneBuiltInBulk)
	return s.Fill(ctx, sum, s.span)
}

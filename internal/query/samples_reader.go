package query

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/series"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const noSelector = math.MaxInt64

// SampleReader reads one snapshot of a dataset's samples. It is for one goroutine, which holds a processor.
type SampleReader struct {
	// Now is the cluster's time.
	Now time.Time
	// AnswerBytes may be set to the memory that the answer holds until the reading is released.
	AnswerBytes int64

	scanner   *scan.Scanner
	job       scan.Job
	snapshots []scan.Snapshot
	// visiting is set while a block is visited, on the scan's processor.
	visiting context.Context
	slot     *sched.Slot
	limits   quota.Limits
	// These sum up the selections so far. earliest is in nanoseconds.
	series, earliest int64
	ranges           []sql.Range
	stats            Stats
	selections       []*series.Selection
}

// Yield lets other queries have the processor, if this one has had its turn. Call it every few milliseconds of work.
func (r *SampleReader) Yield(ctx context.Context) error {
	if r.visiting != nil {
		return sql.Pause(r.visiting)
	}
	return r.slot.Yield(ctx)
}

// Charge counts memory against the query. After an error the query must end.
func (r *SampleReader) Charge(bytes int64) error { return r.job.Memory.Grow(bytes) }

// MemoryLimit is the most that the query may hold.
func (r *SampleReader) MemoryLimit() int64 { return r.job.Memory.Limit() }

// rangeOf returns in nanoseconds the times that samples can have in a range of milliseconds.
func rangeOf(least, greatest int64) sql.Range {
	return sql.Range{Min: min(max(least, 0), block.MaxMillis+1) * int64(time.Millisecond), Max: min(max(greatest, -1), block.MaxMillis) * int64(time.Millisecond)}
}

func (r *SampleReader) noteWindow(least int64) { r.earliest = min(r.earliest, rangeOf(least, 0).Min) }

func (r *SampleReader) partsOf(s *series.Selector) []scan.Part {
	return scan.SampleParts(r.snapshots, rangeOf(s.Least, s.Greatest), s.Keys())
}

func (r *SampleReader) each(ctx context.Context, parts []scan.Part, visit func(context.Context, *scan.SampleBlock) error) error {
	r.stats.BlocksScanned += int64(len(parts))
	r.slot.Release()
	err := r.scanner.EachSampleBlock(ctx, &r.job, parts, func(ctx context.Context, b *scan.SampleBlock) error {
		r.visiting = ctx
		defer func() { r.visiting = nil }()
		return visit(ctx, b)
	})
	if err != nil {
		return err
	}
	return r.slot.Acquire(ctx)
}

// Select finds the series that a selector matches, and their samples if those are wanted. It calls onSeries as
// series.NewSelection says, which must charge for what it keeps. All stays charged to the query.
func (r *SampleReader) Select(ctx context.Context, s series.Selector, withSamples bool, known *block.SeriesIndex,
	onSeries func([]series.Label) error,
) (*series.Selection, error) {
	const chargeStep = 32 << 10
	charged := 0
	found := series.NewSelection(s.Matchers, onSeries)
	found.WithoutSamples, found.Known, r.selections = !withSamples, *known, append(r.selections, found)
	parts := r.partsOf(&s)
	found.OnlyLatest = s.OnlyLatest
	if s.OnlyLatest {
		slices.Reverse(parts)
	}
	err := r.each(ctx, parts, func(ctx context.Context, b *scan.SampleBlock) error {
		err := addBlock(ctx, found, b)
		if err == nil {
			err = r.limits.Check(quota.QuerySeries, r.series+int64(found.Series()))
		}
		if err == nil {
			err = r.limits.Check(quota.QuerySamples, r.stats.RowsScanned+found.Samples())
		}
		if more := found.Size() - charged; err == nil && more > chargeStep {
			charged += more
			err = r.Charge(int64(more))
		}
		return err
	})
	r.series, r.stats.RowsScanned = r.series+int64(found.Series()), r.stats.RowsScanned+found.Samples()
	if withSamples {
		r.noteWindow(s.Least)
		r.ranges = append(r.ranges, rangeOf(s.Least-1, s.Greatest)) // a sample stands for the millisecond before it
	}
	return found, err
}

func addBlock(ctx context.Context, to *series.Selection, b *scan.SampleBlock) error {
	visible, err := b.Series(ctx)
	if err != nil {
		return err
	}
	return to.Add(&visible, b.IsCut())
}

func (r *SampleReader) answer(reply *leaf.Reply) *Answer {
	a := &Answer{Now: r.Now, Stats: r.stats, Positions: map[logtypes.Shard]logtypes.Position{}, Expired: map[logtypes.Shard]Expiry{}}
	for _, s := range r.selections {
		r.scanner.RepeatedSamples.Add(int64(s.Repeats))
	}
	w := Window{Start: time.Unix(0, r.earliest).UTC(), Ranges: r.ranges, Retention: reply.Home.Retention}
	for _, read := range reply.Read {
		a.Positions[read.Shard] = read.Position
		if before := read.Expiry.Before.Std(); read.Expiry.Position != 0 {
			a.Expired[read.Shard] = Expiry{read.Expiry.Position, before}
			if before.After(w.ExpiredBefore) {
				w.ExpiredBefore = before
			}
		}
	}
	if r.earliest != noSelector {
		a.Windows = map[string]Window{r.job.Dataset.Name: w}
	}
	a.Warnings = a.ExpiryWarnings()
	return a
}

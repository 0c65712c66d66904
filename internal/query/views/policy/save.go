package policy

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides which slices are saved, and when. Package saved explains them.

const (
	// A view is saved once its query has come savedRuns times, or sweptRuns if that takes few scans just now. The next delete
	// would end that.
	savedRuns, sweptRuns = 3, 2
	// maxSliceBytes bounds a blob.
	maxSliceBytes = 64 << 20
	// A compactor leaves a block of stableBytes alone, however few rows it has.
	stableBytes = 24 << 20
	// A cell is saved again once the rows that its slices lack are one in staleShare.
	staleShare = 32
	// mergeFanIn slices of one cell are merged into one.
	mergeFanIn = 4
	// maxSavedViews bounds a series' views in one set.
	maxSavedViews = 256
	// Retention has the blocks at its limit rewritten over and over. So no slice lists a block that spans
	// more than one part in retentionShare of the retention, or lies that close to its limit.
	retentionShare = 32
)

// A Series is the slices of the views whose windows reach about as far back.
type Series struct {
	// reach is the most that a window's start lies before now.
	reach int64
	// Resolution is the width of the buckets that results are saved in, and so of restored panes.
	Resolution int64
	// widest bounds a slice. Narrower ones are merged into those of mergeFrom or more, unless that is zero.
	widest, mergeFrom int64
}

// MaxBytes bounds the results over so many rows that are worth saving. One of 8 bytes a row is no quicker to read than its blocks, but may
// shrink as buckets are merged. One that stays as it is must be several times quicker, since making it takes a scan too.
func (s *Series) MaxBytes(plan *sql.Plan, rows int64) int64 {
	const alwaysWorthSaving = 64 << 10
	most := max(8*rows, alwaysWorthSaving)
	if s.mergeFrom == 0 {
		most = max(2*rows, alwaysWorthSaving)
	}
	if slices.ContainsFunc(plan.Aggs, func(a *sql.Agg) bool { return a.Func == sql.AggApproxCountDistinct }) {
		return 2 * most // Half of a sketch is its notes, which are quick to read.
	}
	return most
}

// SeriesOf returns nil for a window that is too short to be worth saving.
func (z *Limits) SeriesOf(v *View) *Series {
	reach := v.reach()
	if reach < z.minSavedReach {
		return nil
	}
	return &z.series[slices.IndexFunc(z.series, func(s Series) bool { return reach <= s.reach })]
}

// IsSaved reports whether a view's query has come often enough for its results to be saved. What summaries serve is not.
func (z *Limits) IsSaved(v *View) bool {
	return z.SeriesOf(v) != nil && !v.Summarized && (v.Runs >= savedRuns || v.Swept && v.Runs >= sweptRuns)
}

// DelaysSaving reports whether queries are waiting for the view's first build, so that its set should save nothing yet.
func (v *View) DelaysSaving() bool { return v.Cold && v.Length() != ShortWindow }

// SaveTick is how often a node looks for shards whose turn it is.
func (z *Limits) SaveTick() time.Duration { return max(z.saveEvery/32, time.Second/2) }

// NextSave is when a shard has its next turn. The phase, from 0 to 1, should be random. All shards' cells close
// together, so their turns are spread over the whole period, but for the rush of rules and the seconds before it.
func (z *Limits) NextSave(phase float64, now time.Time) time.Time {
	within := 2*z.rushLasts + time.Duration(phase*float64(z.saveEvery-3*z.rushLasts))
	return now.Truncate(z.saveEvery).Add(z.saveEvery + within)
}

// SaveRetry is how long a shard rests after a failure that has followed so many others.
func (z *Limits) SaveRetry(failures int) time.Duration {
	const doublings = 6
	return z.saveEvery << min(failures, doublings)
}

// Savers returns how many of so many workers may be saving now, and how many for one tenant.
func Savers(workers int, at Moment) (all, perTenant int) {
	if at.CPU >= Busy { // All shards' slices fall due together, and nobody waits for them.
		return max(workers/4, 1), workers / 2
	}
	return workers, workers / 2
}

// A SavedView is a view that IsSaved, and whose result is not known to be too large.
type SavedView struct {
	*View
	// Index is the caller's.
	Index int
	Key   uint64
	// Slices are the shard's that have its result.
	Slices meta.Slices
}

// A SaveSite is one shard of a set.
type SaveSite struct {
	Dataset *shard.Dataset
	Views   []SavedView
	// Now is by the cluster's clock, and Floor is as in meta.Flow.
	Now, Floor int64
	StepBytes  int64
	// MayCorrect says that the node can afford to save slices again for their deletes.
	MayCorrect bool
}

// A SaveOrder asks for the slices of one range of times. It has none if nothing is due.
type SaveOrder struct {
	Times  sql.Range
	Slices []SliceOrder
	// MaxBytes bounds each blob. Corrects says that the slices replace one with many deletes.
	MaxBytes int64
	Corrects bool
}

// A SliceOrder asks for one slice. Width and Until are as in shard.Slice.
type SliceOrder struct {
	Width int64
	Until logtypes.Time
	Views []SavedView
}

// Save implements Policy. The shorter windows go first, and the later times.
func (z *Limits) Save(s SaveSite) SaveOrder {
	var blocks []meta.Block
	for _, b := range s.Dataset.Blocks {
		if z.IsStable(b, s.Dataset) {
			blocks = append(blocks, meta.Block{Block: b, Times: sql.Range{Min: int64(b.MinTime), Max: int64(b.MaxTime)}})
		}
	}
	order := SaveOrder{MaxBytes: min(maxSliceBytes, s.StepBytes/4)}
	p := &savePlanner{Limits: z, dataset: s.Dataset, now: s.Now, maxBytes: order.MaxBytes, corrects: s.MayCorrect &&
		z.deletesHavePaused(s.Dataset, s.Now)}
	if s.Floor > 0 {
		p.earliest = grid.Later(s.Floor, int64(s.Dataset.Settings.Retention/retentionShare))
	}
	for i := range z.series {
		p.series = &z.series[i]
		cohorts := p.cohortsOf(s.Views, blocks)
		var due *dueSlice
		if len(order.Slices) == 0 {
			due = p.visit(sql.Range{Min: 0, Max: p.now}, len(grid.Widths), blocks, cohorts)
		} else {
			due = p.alongWith(order.Times, blocks, cohorts)
		}
		if due != nil {
			order.Times, order.Slices = due.times, append(order.Slices, p.orderOf(due))
		}
	}
	order.Corrects = len(order.Slices) > 0 && isCorrection(order.Times, s.Dataset)
	return order
}

// IsStable reports whether a block is likely to stay until a delete is erased from it.
func (z *Limits) IsStable(b *shard.Block, d *shard.Dataset) bool {
	retention := int64(d.Settings.Retention)
	narrow := retention == 0 || uint64(b.MaxTime-b.MinTime) <= uint64(max(retention/retentionShare, z.NarrowestSlice))
	return b.Level > 0 && narrow && (b.Rows >= z.stableRows || b.Bytes >= stableBytes)
}

// Package spread shares out a long scan between query nodes, by block.
//
// The node that holds the snapshots is the scan's owner. It sends each helper a list of blocks
// with the deletes that apply to them, and merges the partial results that come back.
// A helper reads no log and keeps nothing, so the result is that of exactly the
// owner's snapshots, whose pins keep the blobs. Each block is in one list at a time,
// and a list's result is merged whole or not at all. So whichever helpers fail or
// stall, every block counts once.
package spread

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// DefaultRowsPerNode is about a tenth of a processor's second, when nothing is
	// cached. Less is not worth another node's cold start and another result to merge.
	DefaultRowsPerNode = 8 << 20
	// maxNodes bounds the nodes of one scan, and so the results that its owner merges.
	maxNodes = 64
)

// Local is this node's scanner.
type Local interface {
	// ScanHere scans on this node alone.
	ScanHere(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) (scan.Result, error)
	// IsCached reports whether a job is likely to be done with a block without fetching any column.
	IsCached(ctx context.Context, job *scan.Job, snapshot *scan.Snapshot, b *shard.Block) bool
}

// Reply is a helper's result.
type Reply struct {
	// Partial is encoded. It is nil if no block had anything to add.
	Partial []byte
	Stats   scan.Stats
}

// Fleet is the query nodes, as the work on one dataset may use them.
type Fleet interface {
	// Choose returns up to n nodes that seem well, among which nil stands for this one.
	// All nodes choose alike for a dataset, so that its blocks meet warm caches.
	Choose(n int) []*place.Node
	// Near returns the places, among some nodes, of those whose hosts have a copy of a block.
	Near(nodes []*place.Node, s logtypes.Shard, b *shard.Block) []int
}

// Helpers is the other query nodes, as one statement may use them.
type Helpers interface {
	Fleet
	// Bytes is the memory that it takes to keep the statement.
	Bytes() int64
	// Scan has a node scan the snapshots' rows within the range of times of a job's plan. It must return
	// soon after ctx ends, or after the node has gone silent.
	Scan(ctx context.Context, node *place.Node, job *scan.Job, snapshots []scan.Snapshot) (Reply, error)
	// IsFinal reports whether an error from Scan is the query's own, and would be the same anywhere.
	IsFinal(err error) bool
}

// Spreader is a scan.Spreader for one query.
type Spreader struct {
	Local   Local
	Helpers Helpers
	// RowsPerNode is how many rows that are not cached here it takes to call on one more node.
	RowsPerNode int64
	// CacheRows is about how many rows of a scan one node can cache without harm to other queries.
	CacheRows int64
	// RetryHere is for a query that has no other remedy if it runs out of memory. An owner
	// holds its helpers' results beside its own, and so may need more than it would alone.
	RetryHere bool
}

// Bytes implements scan.Spreader.
func (s *Spreader) Bytes() int64 { return s.Helpers.Bytes() }

// item is a block to scan, with about how many of its rows are in the plan's range.
type item struct {
	snapshot *scan.Snapshot
	block    *shard.Block
	rows     int64
	index    int // among the caller's parts, if results are kept by block
}

func itemsOf(snapshots []scan.Snapshot, within sql.Range) (items []item) {
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(within.Min, within.Max) {
			items = append(items, item{snapshot: &snapshots[i], block: b, rows: b.RowsBetween(within.Min, within.Max)})
		}
	}
	return items
}

func rowsOf(items []item) (rows int64) {
	for _, it := range items {
		rows += it.rows
	}
	return rows
}

// snapshotsOf returns snapshots that have just the items' blocks. It reorders items.
func snapshotsOf(items []item) (snapshots []scan.Snapshot) {
	slices.SortFunc(items, func(a, b item) int {
		return cmp.Or(cmp.Compare(a.snapshot.Shard, b.snapshot.Shard), cmp.Compare(a.snapshot.Position, b.snapshot.Position), cmp.Compare(a.block.ID, b.block.ID))
	})
	for len(items) > 0 {
		from := items[0].snapshot
		var blocks []*shard.Block
		for ; len(items) > 0 && items[0].snapshot == from; items = items[1:] {
			blocks = append(blocks, items[0].block)
		}
		snapshots = append(snapshots, scan.Snapshot{Shard: from.Shard, Position: from.Position, Dataset: from.Excerpt(blocks)})
	}
	return snapshots
}

// isLong is a quick test that spares ordinary queries the listing of their blocks.
func (s *Spreader) isLong(snapshots []scan.Snapshot, within sql.Range) bool {
	var rows int64
	for i := range snapshots {
		for b := range snapshots[i].BlocksBetween(within.Min, within.Max) {
			rows += b.RowsBetween(within.Min, within.Max)
			if rows >= 2*s.RowsPerNode {
				return true
			}
		}
	}
	return false
}

// Scan gives the result that Local.ScanHere would.
func (s *Spreader) Scan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) (scan.Result, error) {
	if !s.isLong(snapshots, job.Plan.Range) {
		return s.Local.ScanHere(ctx, job, snapshots)
	}
	items := itemsOf(snapshots, job.Plan.Range)
	if !job.Plan.Grouped && job.Plan.Limit != sql.NoLimit {
		return s.scanInWaves(ctx, job, items)
	}
	shares := s.shareOut(ctx, job, items)
	if len(shares) == 1 {
		return s.Local.ScanHere(ctx, job, snapshots)
	}
	total := newTotal(job)
	// The passes of one query read the same blocks again at once.
	if job.Plan.Pass == nil && rowsOf(items)/int64(len(shares)) > s.CacheRows {
		total.job.ReadOnce = true
	}
	result, err := total.result(s.scanShares(ctx, total, shares))
	if s.RetryHere && errors.Is(err, budget.ErrTooLarge) {
		return s.Local.ScanHere(ctx, job, snapshots)
	}
	return result, err
}

// scanInWaves is for a query that wants only the first few events. The likeliest
// blocks go first, in growing waves, until no other can matter.
func (s *Spreader) scanInWaves(ctx context.Context, job *scan.Job, items []item) (scan.Result, error) {
	total := newTotal(job)
	total.partial = engine.NewPartial(job.Plan, job.Memory)
	if total.partial.NewestFirst() {
		slices.SortFunc(items, func(a, b item) int { return cmp.Compare(b.block.MaxTime, a.block.MaxTime) })
	} else {
		slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.block.MinTime, b.block.MinTime) })
	}
	for rows := s.RowsPerNode; len(items) > 0; rows *= 8 {
		var wave []item
		wave, items = cut(items, rows)
		if err := s.scanShares(ctx, total, s.shareOut(ctx, job, wave)); err != nil {
			return total.result(err)
		}
		wanted := total.partial.Wanted()
		items = slices.DeleteFunc(items, func(it item) bool { return !wanted.Overlaps(int64(it.block.MinTime), int64(it.block.MaxTime)) })
	}
	return total.result(nil)
}

// cut splits off the first items, up to the one that reaches so many rows.
func cut(items []item, rows int64) (first, rest []item) {
	n := 0
	for ; n < len(items) && (rows > 0 || n == 0); n++ {
		rows -= items[n].rows
	}
	return items[:n:n], items[n:]
}

// share is the blocks that one node is to scan, unless others finish theirs first.
type share struct {
	node  *place.Node // nil for this one
	items []item
	rows  int64
}

// shareOut returns this node's share first. It has all the blocks that are cached here.
func (s *Spreader) shareOut(ctx context.Context, job *scan.Job, items []item) []*share {
	cached, coldRows := make([]bool, len(items)), int64(0)
	for i, it := range items {
		cached[i] = s.Local.IsCached(ctx, job, it.snapshot, it.block)
		if !cached[i] {
			coldRows += it.rows
		}
	}
	if coldRows < 2*s.RowsPerNode {
		return []*share{{items: items, rows: rowsOf(items)}}
	}
	return shareOut(s.Helpers, items, s.Helpers.Choose(int(min(rowsOf(items)/s.RowsPerNode, maxNodes))), cached)
}

// shareOut returns a share for each node. This node's is first, even if it is not among them, and has the cached items.
func shareOut(fleet Fleet, items []item, nodes []*place.Node, cached []bool) []*share {
	own := &share{}
	shares, shareOf := []*share{own}, make([]*share, len(nodes))
	for i, node := range nodes {
		shareOf[i] = own
		if node != nil {
			shareOf[i] = &share{node: node}
			shares = append(shares, shareOf[i])
		}
	}
	for i, node := range deal(fleet, items, nodes) {
		if cached[i] {
			own.add(items[i])
		} else {
			shareOf[node].add(items[i])
		}
	}
	return shares
}

// deal returns a node for each item: one beside a copy of its block, as far as that
// leaves their rows about even. It does not depend on who owns it, so the passes of one
// query find each block in the same node's cache.
func deal(fleet Fleet, items []item, nodes []*place.Node) []int {
	dealt, rows := make([]int, len(items)), make([]int64, len(nodes))
	most := rowsOf(items) / int64(len(nodes)) * 9 / 8
	for i, it := range items {
		node := slices.Index(rows, slices.Min(rows))
		if near := fleet.Near(nodes, it.snapshot.Shard, it.block); len(near) > 0 {
			nearest := slices.MinFunc(near, func(a, b int) int { return cmp.Compare(rows[a], rows[b]) })
			if rows[nearest] < most {
				node = nearest
			}
		}
		dealt[i] = node
		rows[node] += it.rows
	}
	return dealt
}

func (s *share) add(items ...item) {
	s.items = append(s.items, items...)
	s.rows += rowsOf(items)
}

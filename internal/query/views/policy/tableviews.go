package policy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A busy dataset's summaries leave each query millions of new rows in a thousand blocks, and have a table for each shard and minute. So its
// sets keep the same tables as views. That costs about as much as the views of a hundred panels, and those panels then need none (journal/table-views.md).

const (
	// tableReach takes in a window of an hour.
	tableReach = 62 * value.Minute
	// MaxTableViews bounds a set's. Those of the learned tables come first.
	MaxTableViews = 16
	// TableCheckEvery is how often a set's queries have it look which tables it should keep.
	TableCheckEvery = time.Second
)

// KeepsTables reports whether a set should have table views, given the RecentRows of its shards and how many the dataset has. A query waits for them all.
func (z *Limits) KeepsTables(recent int64, shards, ofShards int) bool {
	return recent*int64(max(ofShards, shards)) >= z.tableRows*int64(shards)
}

// TableCell is the width of their cells, and of their panes once those are rolled up.
func (z *Limits) TableCell() int64 { return z.RollupWidths[0] }

// TableWindow is what a table view covers at a time.
func TableWindow(now int64) sql.Range { return sql.Range{Min: now - tableReach, Max: math.MaxInt64} }

// MarkTable makes the view a table view. It is worth keeping whatever the load, and has summaries in place of slices.
func (v *View) MarkTable() { v.Table, v.Summarized, v.Scan = true, true, LargeScan }

// tablesCatchUp reports whether a set's table views, and with them its panels, should take in their late rows. Each of the many
// panels that a table serves scans those, so that is worth doing long before the flow has to drop any.
func (z *Limits) tablesCatchUp(f meta.Flow, views []*View, p *Pace) bool {
	due := f.LateRows >= p.tablesCaughtUp+uint64(z.lateRows/4) && slices.ContainsFunc(views, func(v *View) bool { return v.Table && !v.Cold })
	if due {
		p.tablesCaughtUp = f.LateRows
	}
	return due
}

// IsWorthCovering reports whether to look for summaries of so many rows that a table view leaves.
func (z *Limits) IsWorthCovering(rows int64) bool { return rows > z.waitRows }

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
// sets may keep the same tables as views. That costs more than the views of a hundred panels, and so pays only while people keep
// opening new ones (journal/table-views.md).

const (
	// A table's pane has its deleted rows beside it, and those must leave memory within the hour. tableReach leaves time to drop the pane.
	tableReach = 56 * value.Minute
	// MaxTableViews bounds a set's. Those of the learned tables come first.
	MaxTableViews = 16
	// TableCheckEvery is how often a set's queries have it look which tables it should keep.
	TableCheckEvery = time.Second
	// A new panel counts for half after each demandHalfLife. Table views stay until there are keptShare times fewer than began them.
	demandHalfLife, keptShare = 5 * time.Minute, 8
)

// TableDemand counts the new panels that summaries have lately served in a set.
type TableDemand struct {
	panels float64
	at     time.Time
}

func (d TableDemand) asOf(now time.Time) float64 {
	return d.panels * math.Exp2(-now.Sub(d.at).Seconds()/demandHalfLife.Seconds())
}

// Note takes in a query's first run, in a set whose queries began to come at a time. Those that come at first are new only to this node.
func (d *TableDemand) Note(v *View, askedSince, now time.Time) {
	if v.Summarized && now.Sub(askedSince) > ResumeWithin {
		*d = TableDemand{d.asOf(now) + 1, now}
	}
}

// WantsTables reports whether a set has demand enough to keep the table views that it has, or else to begin some. That takes spare processors too.
func (z *Limits) WantsTables(d TableDemand, hasSome bool, at Moment) bool {
	if hasSome {
		return d.asOf(at.Now) >= z.tablePanels/keptShare
	}
	return z.tablePanels == 0 || d.asOf(at.Now) >= z.tablePanels && at.CPU == Idle
}

// KeepsTables reports whether a set is busy enough for table views, given the RecentRows of its shards and how many the dataset has. A query waits for them all.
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

package meta

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Pane describes one view's result over a range of times.
type Pane struct {
	Times     sql.Range
	Bytes     int64
	Fragments int
	// Rows counts the rows that are known to be in the pane, and is math.MaxInt64 for a wide one. It is zero for
	// a pane that was built narrow enough. A window that starts inside a pane with many rows has too much to scan.
	Rows int64
	// ChangedAt is where the cutoff stood when the pane last took in late rows.
	ChangedAt int64
	// Stale is set while the pane may hold rows that a delete has hidden.
	Stale bool
}

// A Table describes some of the rows that a set keeps in memory.
type Table struct {
	// Times is a segment's range. For late rows and strays it covers the rows' times.
	Times sql.Range
	Rows  int
	// TextBytes is the part of Bytes that a closed segment could give up by dropping its free text.
	Bytes, TextBytes int64
	Began            time.Time
	// Generation says which fields the rows were read with. It rises whenever the flow gains a field.
	Generation int
	// HasOutliers is set if the table stands in for some rows of fresh blocks. It is only worked out for strays.
	HasOutliers bool
}

// A Flow describes all the rows that a set keeps in memory. Package state explains the terms.
type Flow struct {
	// Cutoff is the last time that a pane may cover. Floor is the first time that retention has left whole.
	Cutoff, Floor              int64
	Generation                 int
	Closed, Open, Late, Strays []Table
	// HasText is set if the recent rows have a field of free text.
	HasText bool
	// LaggingRows counts the rows of batches that came late as a whole, since all views last caught up.
	LaggingRows int
	// RowsIn estimates the stored rows in a range, and stops counting at limit.
	RowsIn func(r sql.Range, limit int64) int64
}

// An Opening orders new open segments.
type Opening struct {
	// CutAt, if an open segment covers it, ends that segment there and drops the later ones.
	CutAt int64
	// SkipTo, if it is past the cutoff, drops all open segments and moves the cutoff there.
	SkipTo int64
	// New segments of Width follow the last one, through the cell that holds Until.
	Until, Width int64
}

// A Retirement orders kept rows out of memory.
type Retirement struct {
	// DropText and Drop have indexes of closed segments, ascending.
	DropText, Drop []int
	// Strays and Late count the oldest tables to drop. The views that lack any of the late rows take them in first.
	Strays, Late int
	// CatchUp has all views take in all late rows first.
	CatchUp bool
}

// A Rollup orders one wide pane to be made of the panes that tile its times.
type Rollup struct {
	Times sql.Range
	// Replaces drops the narrower panes within Times.
	Replaces bool
}

// A Repair describes the work of taking some deleted rows out of the panes.
type Repair struct {
	// ID rises with each repair of a set.
	ID uint64
	// Begun is set after the first search. All deleted rows from SearchedFrom on have then been found.
	Begun        bool
	SearchedFrom int64
	// RowsLeft is the size of the blocks still to be searched, and RowsFound counts the deleted rows in hand.
	RowsLeft, RowsFound int64
	// Searches counts the searches since rows were last subtracted.
	Searches int
}

// MaxTableBytes is the most that a segment should be let grow to.
const MaxTableBytes = 1 << 27

// FlowLimits bound the memory of one advance.
type FlowLimits struct {
	// SegmentBytes bounds one segment, and TableBytes the early rows.
	SegmentBytes, TableBytes int64
	EarlyRows                int
	// A table of late rows or strays takes more rows until it has TableRows, or is TableLife old. At TableAge any table is dropped.
	TableRows           int
	TableLife, TableAge time.Duration
	// OutlierRows bounds the fresh rows that are searched for outliers, and DeletedRows the deleted rows that are held.
	OutlierRows, DeletedRows int64
}

package meta

// Work is counted in rows: one is the time that fetching, decoding and aggregating a stored row takes.
const (
	// RowsPerBlock take as long to scan as opening a block does.
	RowsPerBlock = 4096
	// KeptRowsPerRow in memory take as long to scan as one stored row.
	KeptRowsPerRow = 16
	// KeptRowBytes is about what a row takes in memory.
	KeptRowBytes = 32
)

// A ReadingCost is what a query would have to scan besides merging its view's panes.
type ReadingCost struct {
	// Backlog is the cost of the blocks that came after the epoch, in units of RowsPerBlock.
	Backlog int64
	// GapRows is the cost of the rows that panes could cover. GapWeight sums each gap's rows times its seconds.
	GapRows   int64
	GapWeight float64
	// Stale is set if a repair would lessen the gaps.
	Stale bool
}

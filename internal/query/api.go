package query

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/value"
)

// TenantID is a tenant's number, which is never reused.
type TenantID = shard.TenantID

// Tenant is who asks.
type Tenant struct {
	ID     TenantID
	Limits Limits
}

// Limits bound one tenant's queries. Zero means the node's default.
type Limits struct {
	// ConcurrentQueries is how many may run at once on each node that is asked.
	// A few more wait briefly, and the rest are refused as over the limit.
	ConcurrentQueries int
	// QueryMemoryBytes is what one query may hold on each node.
	QueryMemoryBytes int64
}

// Request is one query.
type Request struct {
	SQL string
	// Params are the values of $1, $2 and so on.
	Params       []value.Value
	AllowPartial bool
	// Timeout is DefaultTimeout if zero, and at most MaxTimeout.
	Timeout time.Duration
	// NoResultCache neither uses nor keeps partial results. Columns are still cached.
	NoResultCache bool
}

// Bounds on a query's time and on its result.
const (
	DefaultTimeout = 30 * time.Second
	MaxTimeout     = 15 * time.Minute
	MaxRows        = 1_000_000
)

// Answer is the exact result of a query at the positions that it reports.
type Answer struct {
	Columns   []Column
	Rows      [][]value.Value
	Positions map[order.Shard]order.Position
	Expired   map[order.Shard]Expiry
	Now       time.Time
	Partial   bool
	// MissingShards is sorted.
	MissingShards []order.Shard
	Warnings      []string
	Stats         Stats

	release func()
}

// Release says that the answer has been sent or given up. Until then a large one
// counts against its tenant. Calling it again does nothing.
func (a *Answer) Release() {
	if a != nil && a.release != nil {
		a.release()
	}
}

// Column names a column of an answer.
type Column struct {
	Name string `json:"name"`
	// Type is time, string, number, boolean or mixed.
	Type string `json:"type"`
}

// Expiry is a shard's latest retention delete.
type Expiry struct {
	Position order.Position `json:"position"`
	Before   time.Time      `json:"before"`
}

// Stats say what an answer cost.
type Stats struct {
	RowsScanned   int64 `json:"rows_scanned"`
	BlocksScanned int64 `json:"blocks_scanned"`
	// BlocksCached counts the blocks whose partial results were already known.
	BlocksCached int64   `json:"blocks_cached"`
	ElapsedMS    float64 `json:"elapsed_ms"`
}

// Description is a dataset's settings and contents.
type Description struct {
	Name       string
	Partitions int
	Autoscale  bool
	// Retention is zero if events are kept forever.
	Retention time.Duration
	// Shards is sorted, and is what an answer's positions list.
	Shards []order.Shard
	// Fields is time, if there are events, and then the others by name.
	Fields []Field
	// Blocks, Bytes and Rows are of live blocks, hidden rows included.
	Blocks, Bytes, Rows int64
}

// Field is a field that events of a dataset have had.
type Field struct {
	Name string `json:"name"`
	// Types holds boolean, number, string or time, in that order.
	Types []string `json:"types"`
}

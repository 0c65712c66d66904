package query

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// TenantID is a tenant's number, which is never reused.
type TenantID = shard.TenantID

// Tenant is who asks.
type Tenant struct {
	ID     TenantID
	Name   string
	Limits quota.Limits
	// Datasets are those that exist for the caller. The coordinator checks each before it asks any shard or kept result.
	Datasets access.Datasets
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
	UnknownFields UnknownFields
	// ForAlert marks a rule's evaluation, which goes before all other work. AlertPriority asks for the same, within a quota.
	ForAlert, AlertPriority bool
	// Now is the value of now(). Zero means the node's clock.
	Now time.Time
	// Round, unless zero, is a random number that is drawn for several queries. They are then fresh as of that moment,
	// and not as of their arrival, so that each log is asked once for all of them.
	Round uint64
	// UntilNow leaves out events that are later than now(), to show what a rule would have seen.
	UntilNow bool
	// Unweighted counts each event once, whatever its dataset's weight says.
	Unweighted bool
	// Instalments, if set, may be given the answers over ever longer ranges of the newest events, from since on, before Query returns
	// the whole. All are of the same snapshots. It must not keep them, and its error ends the query.
	Instalments func(since time.Time, a *Answer) error
	// Session is set on the PostgreSQL port.
	Session relational.Session

	// checked is set for a dry run, whose names an ingest node has resolved and checked.
	checked *DryRun
	// options are those that it is planned with so far.
	options sql.Options
	// definitions are those that the dataset is taken to have.
	definitions *definitions
	// within is set for one of a composite statement's scans, whose fragment takes the place of SQL.
	within   *composite
	fragment parse.Fragment
	// onePass says that the result is as large as what it is made from, so that passes would not make it fit.
	onePass bool
	// instalments is set for each of the queries that an answer in instalments takes.
	instalments *instalments
	// foreseen only announces the query, so that its views are built. It returns no rows.
	foreseen bool
	// explained, if set, is given the plan of a scan in place of running it.
	explained func(context.Context, leaf.Request, *sql.Plan) error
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
	Positions map[logtypes.Shard]logtypes.Position
	Expired   map[logtypes.Shard]Expiry
	// Datasets takes the place of Expired if the statement read several.
	Datasets map[string]*DatasetReading
	// Windows has an entry for each dataset that the statement reads with a lower bound on time.
	Windows map[string]Window
	Now     time.Time
	Partial bool
	// Weighted says that events were counted by their weights.
	Weighted bool
	// MissingShards is sorted.
	MissingShards []logtypes.Shard
	Warnings      []string
	Stats         Stats
	// Composite says more of each column, if package relational made them.
	Composite []relational.Column
	// Resolved maps each name that was qualified by the dataset's to its field. It also has the definitions, if any was used.
	Resolved map[string]string
	// Affinity is set if one node has all of the query's views, and so could have answered with no other's help.
	Affinity *affinity.Hint

	release    func()
	liveBlocks int64
	// unknown lists the fields that the query named, and that no shard knows.
	unknown []string
	// miscased is one of those that differs only in case from a field in the snapshots that were scanned.
	miscased string
	// unlisted has the names that only the events themselves can tell from unknown ones.
	unlisted []unlistedName
	// deciding has the types of the plan's Deciding fields, in the snapshots that were scanned.
	deciding map[string]shard.Types
}

// DatasetReading is one dataset's part in an answer.
type DatasetReading struct {
	Shards  []logtypes.Shard // sorted
	Expired map[logtypes.Shard]Expiry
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
	// Interval says that its strings are intervals.
	Interval bool `json:"interval,omitempty"`
}

func columnOf(name string, t value.Type) Column {
	return Column{Name: name, Type: t.ColumnName(), Interval: t == value.TypeInterval}
}

// Expiry is a shard's latest retention delete.
type Expiry struct {
	Position logtypes.Position `json:"position"`
	Before   time.Time         `json:"before"`
}

// Stats say what an answer cost.
type Stats struct {
	RowsScanned   int64 `json:"rows_scanned"`
	BlocksScanned int64 `json:"blocks_scanned"`
	// BlocksCached counts the blocks whose partial results were already known.
	BlocksCached int64   `json:"blocks_cached"`
	ElapsedMS    float64 `json:"elapsed_ms"`
}

func (s *Stats) add(other Stats) {
	s.RowsScanned += other.RowsScanned
	s.BlocksScanned += other.BlocksScanned
	s.BlocksCached += other.BlocksCached
}

// Description is a dataset's settings and contents.
type Description struct {
	Name       string
	Partitions int
	Autoscale  bool
	// Retention is zero if events are kept forever.
	Retention   time.Duration
	EraseWithin time.Duration
	KeepsEqual  bool
	Definitions shard.Definitions
	// Shards is sorted, and is what an answer's positions list.
	Shards []logtypes.Shard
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

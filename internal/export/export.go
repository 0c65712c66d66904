// Package export writes a dataset's events as Parquet, exactly as they stand at one position
// of each shard. docs/operations/backup.md is the user's view. It also gives the newest as JSON, to a tail.
//
// A file's schema comes before its rows, and depends on their values. So an export reads
// its blocks twice, under pins of its own, and holds only one row group's worth at a time.
package export

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	snapshotTimeout = 10 * time.Second
	unpinTimeout    = 2 * time.Second
	concurrentReads = 64
	// An export holds memory, and delays the erasure of its dataset's deleted rows. So writing may take
	// only baseTime, plus the time for its blocks' bytes at slowestBytesPerSecond, and
	// timePerCell for each row of each column, whether or not it has a value.
	baseTime              = 2 * time.Minute
	slowestBytesPerSecond = 256 << 10
	timePerCell           = 500 * time.Nanosecond
	// A node runs one export for each memoryPerExport of its budget, and at least two, of which one tenant gets half.
	memoryPerExport = 512 << 20
	maxExports      = 8
)

// Queries is the query node.
type Queries interface {
	Query(context.Context, query.Tenant, query.Request) (*query.Answer, error)
	Repeats(context.Context, *scan.Job, []scan.Snapshot, sql.Range) (scan.RowSets, error)
	BeginLongWork(query.Tenant) (memory *budget.Account, cpu *sched.Job, end func())
}

// Exporter starts exports. It is safe for concurrent use.
type Exporter struct {
	Log         log.Log
	Blobs       blob.Store
	Layout      shard.Layout
	Queries     Queries
	MemoryBytes int64
	Hurry       bool
	Logger      *slog.Logger
	// HasLostDrop is as in replay.Config.
	HasLostDrop func(shard.TenantID, logtypes.Time) bool

	mu      sync.Mutex
	running map[shard.TenantID]int
	total   int
	// pinnedForTails says when each shard last was.
	pinnedForTails map[logtypes.Shard]time.Time
}

// Export is one that is ready to be written. Close it.
type Export struct {
	// Warnings are those that a query with the same condition has.
	Warnings []string
	// Rows is how many events the file will have.
	Rows int64

	exporter *Exporter
	dataset  shard.DatasetID
	memory   *budget.Account
	// slot is the one processor that an export uses. It is given up around all I/O.
	slot    *sched.Slot
	endWork func()
	// where is nil if every event is wanted.
	where *sql.Condition
	// qualified are the condition's parse.Statement.QualifiedNames, and resolved is what its count made of them.
	qualified, resolved map[string]string
	// isDefined says that the condition names a derived field. Then resolved has just the definitions.
	isDefined bool
	// These say what kinds of row have been written.
	hasSamples, hasEvents bool

	reader *replay.Reader
	// pin is the reader's name in the shards.
	pin       string
	shards    []logtypes.Shard
	snapshots []*replay.Snapshot // as shards
	// deletes has the conditions that were last parsed.
	deletes     map[deleteKey]*engine.Criterion
	deleteBytes int
	repeats     scan.RowSets
	// blocks are those that have a row to export.
	blocks []source
	fields map[string]*fieldTypes
	// boundsBytes guesses what the footer will keep of long strings: see encodeGroup.
	boundsBytes int64
}

// Start takes the snapshots and works out the schema. where is an SQL condition, or empty.
func (x *Exporter) Start(ctx context.Context, tenant query.Tenant, name, where string) (*Export, error) {
	if err := cmp.Or(writer.CheckName(name), tenant.Datasets.CheckRead(name)); err != nil {
		return nil, err
	}
	if err := x.admit(tenant.ID); err != nil {
		return nil, err
	}
	pin := "export-" + rand.Text()
	e := &Export{
		pin: pin, exporter: x, dataset: shard.DatasetID{Tenant: tenant.ID, Name: name}, fields: map[string]*fieldTypes{},
		reader: replay.New(replay.Config{Log: x.Log, Blobs: x.Blobs, Layout: x.Layout, Name: pin, Hurry: x.Hurry, Logger: x.Logger, HasLostDrop: x.HasLostDrop}),
	}
	var cpu *sched.Job
	e.memory, cpu, e.endWork = x.Queries.BeginLongWork(tenant)
	e.slot = cpu.Slot()
	started := false
	defer func() {
		if !started {
			e.Close()
		}
	}()
	count := query.Request{SQL: selectWhere("count(*)", name, where), UnknownFields: query.UnknownIsError, Timeout: query.MaxTimeout}
	if where != "" {
		if err := e.planCondition(ctx, tenant, where, count); err != nil {
			return nil, err
		}
	}
	if err := e.takeSnapshots(ctx); err != nil {
		return nil, refusal(err)
	}
	if e.isDefined && !e.conditionStands() { // The snapshots' definitions are new, so a count that begins now most likely goes by them.
		if err := e.planCondition(ctx, tenant, where, count); err != nil {
			return nil, err
		}
	}
	if e.where != nil && !e.conditionStands() {
		return nil, apierr.New(apierr.Unavailable, "the fields in the condition changed while the export began: try again")
	}
	if err := e.findRepeats(ctx, cpu); err != nil {
		return nil, refusal(err)
	}
	if err := e.survey(ctx); err != nil {
		return nil, refusal(err)
	}
	columns := len(e.fields) + 1
	footer := footerBytes(e.Rows, columns, e.pageBytes(), e.rowGroups())
	buffers, leastGroup := int64(columns*e.pageBytes()), int64(columns)*pageChunkBytes
	if footer+e.boundsBytes+buffers+leastGroup > e.memory.Limit()-e.memory.Limit()/bufferShare {
		return nil, apierr.New(apierr.QueryTooLarge,
			"%d events of %d fields are too much for one file: export them in parts, with a condition on time", e.Rows, len(e.fields))
	}
	if err := e.keep(ctx, footer+buffers); err != nil {
		return nil, refusal(err)
	}
	started = true
	return e, nil
}

// pageBytes is the size of each column's page buffer. Those of a wide dataset are small.
func (e *Export) pageBytes() int {
	all := int(min(allPagesBytes, e.memory.Limit()/bufferShare))
	return min(max(all/(len(e.fields)+1), minPageBytes), maxPageBytes)
}

func (x *Exporter) admit(tenant shard.TenantID) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	limit := int(min(max(2, x.MemoryBytes/memoryPerExport), maxExports))
	if x.total >= limit || x.running[tenant] >= limit/2 {
		return apierr.New(apierr.OverLimit, "the node is busy with other exports: try again shortly")
	}
	if x.running == nil {
		x.running = map[shard.TenantID]int{}
	}
	x.running[tenant]++
	x.total++
	return nil
}

// Close lets the export's blocks be collected.
func (e *Export) Close() {
	x, tenant := e.exporter, e.dataset.Tenant
	e.endWork()
	pinned := e.reader.Following()
	e.reader.Close()
	ctx, cancel := context.WithTimeout(context.Background(), unpinTimeout)
	defer cancel()
	var evictions errgroup.Group
	evictions.SetLimit(concurrentReads)
	for _, s := range pinned {
		evictions.Go(func() error {
			_, err := x.Log.Append(ctx, s, shard.Encode(&shard.Evict{Reader: e.pin, Renewed: math.MaxUint64}))
			return err
		})
	}
	_ = evictions.Wait() // retention evicts what is left

	x.mu.Lock()
	defer x.mu.Unlock()
	x.total--
	x.running[tenant]--
	if x.running[tenant] == 0 {
		delete(x.running, tenant)
	}
}

func selectWhere(what, dataset, where string) string {
	return "SELECT " + what + " FROM " + parse.QuoteName(dataset) + " WHERE\n" + where
}

// planCondition first runs check, an ordinary query with the condition. That resolves the names, finds
// unknown fields and values of the wrong type, and holds the condition to the tenant's budgets.
func (e *Export) planCondition(ctx context.Context, tenant query.Tenant, where string, check query.Request) error {
	statement, err := parse.Query(selectWhere("count(*)", e.dataset.Name, where))
	if err != nil {
		return apierr.New(apierr.BadQuery, "%v", err)
	}
	check.Unweighted = true
	answer, err := e.exporter.Queries.Query(ctx, tenant, check)
	if err != nil {
		return err
	}
	defer answer.Release()
	plan, err := planner.Plan(statement.Resolve(sql.Options(answer.Resolved).With(sql.AnyObjects)), nil, answer.Now.UnixNano())
	if err != nil || answer.Composite != nil || len(plan.Keys) > 0 || plan.Having != nil || plan.Limit != sql.NoLimit || plan.Offset != 0 {
		return apierr.New(apierr.BadQuery, "give a condition on one event, with no subquery and nothing after it")
	}
	if plan.Defined && len(statement.QualifiedNames()) > 0 { // conditionStands could not tell what those meant
		return apierr.New(apierr.BadQuery, "beside a derived field, the condition must name fields without their dataset, and give quoted literals a type")
	}
	e.Warnings, e.qualified, e.resolved = answer.Warnings, statement.QualifiedNames(), answer.Resolved
	e.isDefined = plan.Defined
	e.where = &sql.Condition{Range: plan.Range, Filter: plan.Filter, Fields: plan.Fields, Named: plan.Named, Dialect: sql.CurrentDialect}
	return nil
}

// conditionStands reports whether the condition means in the export's snapshots what it meant
// to its count. A field's first batch, a change of definitions or a drop may have come between the two.
func (e *Export) conditionStands() bool {
	if slices.ContainsFunc(e.where.Named, e.isUnknown) {
		return false
	}
	definitions := e.snapshots[0].Settings.Definitions
	if e.isDefined {
		definitions.Weight = ""
		return maps.Equal(dataset.DefinitionsOf(definitions).With(nil), e.resolved)
	}
	if dataset.RefuseDerived(definitions, e.where.Named) != nil {
		return false
	}
	if len(e.qualified) == 0 {
		return true
	}
	fields := dataset.Fields{}
	for _, s := range e.snapshots {
		for _, f := range s.Fields {
			fields[f.Name] |= f.Types
		}
		for whole, short := range e.qualified {
			fields[short] |= s.FieldTypes(short) // It may be shard.Unlisted.
			if !sql.AsksType(whole) {
				fields[whole] |= s.FieldTypes(whole)
			}
		}
	}
	resolved, warnings := fields.Resolve(e.qualified)
	isNew := func(warning string) bool { return !slices.Contains(e.Warnings, warning) }
	return maps.Equal(resolved, e.resolved) && !slices.ContainsFunc(warnings, isNew)
}

// isUnknown reports whether every snapshot lacks one of a plan's Named.
func (e *Export) isUnknown(name string) bool {
	object, isObject := sql.DerivedOf(name)
	if isObject {
		name = object.Argument
	}
	return !slices.ContainsFunc(e.snapshots, func(s *replay.Snapshot) bool {
		return s.FieldTypes(name) != 0 || isObject && s.MemberTypes(name) != 0
	})
}

// takeSnapshots reads the home shard first, as a query does: only that can list the others.
func (e *Export) takeSnapshots(ctx context.Context) error {
	layout := e.exporter.Layout
	fresh := func(s logtypes.Shard) (*replay.Snapshot, error) {
		ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
		defer cancel()
		snapshot, err := e.reader.Fresh(ctx, s, e.dataset)
		if err != nil {
			return nil, unreadable(s, err)
		}
		var bytes int64
		e.reader.Peek(s, func(c *shard.Catalog) { bytes = catalogBytes(c) })
		return snapshot, e.memory.Grow(bytes)
	}
	home, err := fresh(layout.Home(e.dataset))
	if err != nil {
		return err
	}
	if !home.Exists {
		return access.NoDataset(e.dataset.Name)
	}
	e.shards = layout.ReadSet(e.dataset, home.Span)
	e.snapshots = make([]*replay.Snapshot, len(e.shards))
	e.snapshots[0] = home
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentReads)
	for i := 1; i < len(e.shards) && ctx.Err() == nil; i++ {
		reads.Go(func() (err error) {
			e.snapshots[i], err = fresh(e.shards[i])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if e.snapshots[len(e.shards)-1] == nil {
		return errors.New("the export was cancelled")
	}
	common := shard.AnyGeneration
	for _, s := range e.snapshots {
		if !common.Narrow(s.Generations()) {
			return shard.ErrBeingReplaced
		}
	}
	return nil
}

// unreadable blames a shard for an error, unless that is for want of memory.
func unreadable(s logtypes.Shard, err error) error {
	if errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy) {
		return err
	}
	f := apierr.New(apierr.ShardsUnavailable, "shard %d cannot be read, so try again: %v", s, err)
	f.MissingShards = []logtypes.Shard{s}
	return f
}

// Write writes the file. After an error it lacks its footer, so no reader takes it for whole.
func (e *Export) Write(ctx context.Context, w io.Writer) error {
	limit := baseTime + time.Duration(e.Rows)*time.Duration(len(e.fields))*timePerCell
	for _, b := range e.blocks {
		limit += time.Duration(b.Bytes) * time.Second / slowestBytesPerSecond
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	file := newParquetFile(limitedWriter{ctx, w}, e.fields, e.pageBytes())
	for rest := e.blocks; len(rest) > 0; {
		blocks := rest[:e.groupLength(rest)]
		rest = rest[len(blocks):]
		err := e.withinMemory(ctx, wholeBlocks(blocks), group.ranges, func(g group, memory *budget.Account) error {
			return e.writeGroup(ctx, file, g, memory)
		})
		if err != nil {
			return refusal(err)
		}
	}
	positions, expired := map[logtypes.Shard]logtypes.Position{}, map[logtypes.Shard]query.Expiry{}
	for i, s := range e.shards {
		positions[s] = e.snapshots[i].Position
		if expiry := e.snapshots[i].Expiry; expiry.Position != 0 {
			expired[s] = query.Expiry{Position: expiry.Position, Before: expiry.Before.Std()}
		}
	}
	return file.finish(map[string]any{"shardlog.positions": positions, "shardlog.expired": expired, "shardlog.samples": e.hasSamples && !e.hasEvents})
}

func (e *Export) writeGroup(ctx context.Context, file *parquetFile, g group, memory *budget.Account) error {
	blocks, err := e.openAll(ctx, g, memory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(blocks, func(b *openBlock) bool { return b.count > 0 }) {
		return nil
	}
	for i, s := range g.blocks {
		if blocks[i].count > 0 {
			e.hasSamples, e.hasEvents = e.hasSamples || s.IsSamples(), e.hasEvents || !s.IsSamples()
		}
	}
	boundsBytes, err := file.encodeGroup(e.slot.Polite(ctx), blocks, memory)
	e.slot.Release()
	if err == nil {
		err = e.keep(ctx, boundsBytes)
	}
	if err != nil {
		file.discardGroup()
		return err
	}
	return file.commitGroup()
}

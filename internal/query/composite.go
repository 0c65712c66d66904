package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// A composite statement is one that package relational answers from scans. All of
// its scans must see each shard at one position:
//
//   - The node that first reads a shard holds that snapshot (leaf.Hold), and later
//     scans ask that node. So they agree, however fast events arrive.
//   - If that node has died, or lost to a hedge, another reads the shard anew. The
//     coordinator compares every reply's positions with the earlier ones, and
//     starts the statement again if any differs. Only this check is needed for safety.

// maxRestarts bounds how often a statement starts again. It takes a fault each time but the first.
const maxRestarts = 8

var errShardMoved = errors.New("a shard was read at two positions")

// composite is one try at a composite statement. It is the statement's relational.Source.
type composite struct {
	*execution // whose processor time and memory the scans share
	ctx        context.Context
	slot       *sched.Slot
	tenant     Tenant
	request    Request
	// restarted turns off hedging against nodes that are merely slow, which would restart it again.
	restarted bool
	// definitions are those that the statement was planned by.
	definitions map[string]*definitions
	// byBytes has the fields of each dataset that an earlier try found to have lookalikes.
	byBytes  map[string][]string
	contents contents

	hold leaf.Hold
	// only is set if one scan is all that the statement reads, so that nothing need be held. A statement
	// that is planned again may make another after all. That can restart it only once, since a restart holds in any case.
	only bool

	mu       sync.Mutex // guards the rest while scans are under way
	holders  map[logtypes.Shard]*place.Node
	answer   *Answer // what has been read so far
	readings map[string]*DatasetReading
}

// compose answers a composite statement.
func (n *Node) compose(ctx context.Context, tenant Tenant, req Request, statement *parse.Statement, readTimeout time.Duration) (answer *Answer, err error) {
	req.AllowPartial = req.AllowPartial && relational.MayBePartial(statement)
	kept := n.keptPlan(tenant, req.SQL, req.options)
	err = n.withComposite(ctx, tenant, req, statement, readTimeout, func(c *composite, run relational.Request) error {
		if run.Weighted == nil && len(run.Derived) == 0 && len(run.ByBytes) == 0 {
			run.Kept = kept
		}
		table, err := relational.Run(c.slot.Polite(ctx), run)
		if err != nil {
			return err
		}
		c.slot.Release()
		answer = c.finish(table)
		return n.handOver(ctx, tenant.ID, answer, c.memory)
	})
	return answer, err
}

// keptPlan returns where a statement keeps its plan. As with parsing, a template that
// is seen for the first time is only noted. A plan holds what it learned of its datasets, so only
// callers with the same ones share it.
func (n *Node) keptPlan(tenant Tenant, text string, options sql.Options) *relational.Kept {
	key := statementKey{tenant: tenant.ID, template: parse.TemplateOf(text).Text, datasets: strings.Join(tenant.Datasets, " "),
		options: keyOfOptions(options)}
	kept, seen := n.plans.Get(key)
	if !seen {
		n.plans.Put(key, nil, len(text)+64)
	} else if kept == nil {
		kept = new(relational.Kept)
		n.plans.Put(key, kept, relational.KeptBytes+len(text)*statementBytesPerChar)
	}
	return kept
}

// Outline returns the types of a composite statement's parameters and columns,
// without running it. given is as for relational.Describe.
func (n *Node) Outline(ctx context.Context, tenant Tenant, req Request, given []sql.Param) (outline *relational.Outline, err error) {
	err = n.admit(ctx, tenant, req.Timeout, false, func(ctx context.Context, readTimeout time.Duration) error {
		statement, err := n.parse(ctx, req.source(tenant.ID))
		if err != nil {
			return err
		}
		return betweenReplacements(ctx, func() error {
			return n.withComposite(ctx, tenant, req, statement, readTimeout, func(c *composite, run relational.Request) (err error) {
				outline, err = relational.Describe(c.slot.Polite(ctx), run, given)
				return err
			})
		})
	})
	return outline, err
}

// withComposite calls do, holding a processor, until it has seen each shard at one position.
func (n *Node) withComposite(ctx context.Context, tenant Tenant, req Request, statement *parse.Statement, readTimeout time.Duration,
	do func(*composite, relational.Request) error) error {
	whole := leaf.Request{
		Dataset: shard.DatasetID{Tenant: tenant.ID}, ReadTimeout: readTimeout,
		MemoryBytes: cmp.Or(tenant.Limits.Get(quota.QueryMemoryBytes), n.queryMemory),
	}
	now, err := n.nowFor(ctx, req)
	if err != nil {
		return err
	}
	req.Now = now
	byBytes := map[string][]string{}
	for restarts := 0; restarts <= maxRestarts; {
		assumed := map[string]*definitions{}
		for _, name := range statement.TableNames {
			assumed[name] = n.definitionsOf(tenant, name)
		}
		err := n.attempt(ctx, whole, nil, func(e *execution) error {
			c := &composite{execution: e, ctx: ctx, slot: e.cpu.Slot(), tenant: tenant, request: req, restarted: restarts > 0,
				definitions: assumed, byBytes: byBytes,
				hold: n.openHold(ctx, statement.TableNames...), holders: map[logtypes.Shard]*place.Node{}, readings: map[string]*DatasetReading{},
				answer: &Answer{Positions: map[logtypes.Shard]logtypes.Position{}, Now: req.Now}}
			defer c.releaseHolds()
			if err := c.slot.Acquire(ctx); err != nil {
				return err
			}
			defer c.slot.Release()
			weighted, derived := forPlanning(assumed, &req)
			return do(c, relational.Request{Statement: statement, Now: req.Now.UnixNano(), Params: req.Params, User: tenant.Name, Session: req.Session,
				Source: c, Summaries: c.explainSummaries, Weighted: weighted, Derived: derived, Options: req.options, ByBytes: byBytes, Memory: e.memory, MaxRows: MaxRows})
		})
		if r, again := errors.AsType[*replan](err); again {
			byBytes = maps.Clone(byBytes) // A scan that was given up may still read it.
			byBytes[r.dataset] = slices.Concat(byBytes[r.dataset], r.byBytes)
			continue
		}
		restarts++
		isRedefined := func(name string) bool {
			return n.refusedAsRedefined(ctx, tenant, name, assumed[name], err, readTimeout)
		}
		if !errors.Is(err, errShardMoved) && !errors.Is(err, errRedefined) && !slices.ContainsFunc(statement.TableNames, isRedefined) {
			return err
		}
		n.metrics.restarts.Inc()
	}
	return apierr.New(apierr.Unavailable, "query nodes kept failing while the statement read its shards: try again")
}

// wait gives up the processor while other nodes, or other goroutines, work.
func (c *composite) wait(do func() error) error {
	c.slot.Release()
	if err := do(); err != nil {
		return err
	}
	return c.slot.Acquire(c.ctx)
}

// executionFor returns an execution for one of the statement's reads.
func (c *composite) executionFor(req leaf.Request, plan *sql.Plan) *execution {
	req.Priority, req.WarmOnly = c.req.Priority, c.req.WarmOnly
	if !c.only {
		req.Hold = c.hold
	}
	if c.restarted {
		req.Usual = 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return &execution{node: c.node, req: req, plan: plan, cpu: c.cpu, memory: c.memory, holders: maps.Clone(c.holders), givenUp: c.answer.MissingShards}
}

// Scan answers one plain SELECT, as Query would.
func (c *composite) Scan(scan relational.Scan) (table *relational.Table, err error) {
	c.only = scan.Only && !c.restarted
	err = c.wait(func() error {
		table, err = c.scan(c.ctx, scan)
		return err
	})
	return table, err
}

func (c *composite) requestFor(scan relational.Scan) Request {
	req := c.request
	req.SQL, req.fragment, req.Params, req.within, req.onePass = "", scan.Fragment, scan.Params, c, scan.Rows
	req.Unweighted, req.definitions = !scan.Weighted, nil
	if fields := c.byBytes[scan.Dataset]; fields != nil {
		req.options = req.options.With(sql.Map(fields, sql.BytesOption)...)
	}
	return req
}

// scan is safe for concurrent use. The caller must hold no processor.
func (c *composite) scan(ctx context.Context, scan relational.Scan) (*relational.Table, error) {
	start := time.Now()
	answer, err := c.node.query(ctx, c.tenant, c.requestFor(scan), c.req.ReadTimeout)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.answer.Stats.add(answer.Stats)
	c.answer.addWindows(answer.Windows)
	c.answer.Weighted = c.answer.Weighted || answer.Weighted
	c.mu.Unlock()
	took := time.Since(start)
	table := &relational.Table{Rows: answer.Rows, Warnings: answer.Warnings, Cost: func() []string { return costOf(answer, took) }}
	for _, column := range answer.Columns {
		table.Columns = append(table.Columns, relational.Column{Name: column.Name, Type: typesByName[column.Type]})
	}
	return table, nil
}

var typesByName = map[string]value.Type{"boolean": value.TypeBool, "number": value.TypeNumber, "string": value.TypeString, "time": value.TypeTime}

// costOf has the scan's own time, since one that is made together with others is over before its step begins.
func costOf(a *Answer, took time.Duration) []string {
	return []string{
		"Shards: " + describeShards(slices.Sorted(maps.Keys(a.Positions))),
		fmt.Sprintf("Blocks: %d read, %d reused from cached results, %d skipped", a.Stats.BlocksScanned, a.Stats.BlocksCached,
			max(a.liveBlocks-a.Stats.BlocksScanned-a.Stats.BlocksCached, 0)),
		fmt.Sprintf("Events read: %d", a.Stats.RowsScanned),
		fmt.Sprintf("Answered in: %.3f ms", took.Seconds()*1000),
	}
}

func describeShards(shards []logtypes.Shard) string {
	const most = 16
	if len(shards) > most {
		return fmt.Sprintf("%d %v and more", len(shards), shards[:most])
	}
	return fmt.Sprintf("%d %v", len(shards), shards)
}

// Dataset returns a dataset's known fields and size, at the statement's positions.
func (c *composite) Dataset(name string) (*relational.Dataset, error) {
	if err := c.tenant.Datasets.CheckRead(name); err != nil {
		return nil, err
	}
	var reply *leaf.Reply
	err := c.wait(func() (err error) {
		e := c.executionFor(leaf.Request{Op: leaf.Describe, Dataset: shard.DatasetID{Tenant: c.tenant.ID, Name: name}, ReadTimeout: c.req.ReadTimeout}, nil)
		reply, err = e.readAll(c.ctx, false)
		if err != nil {
			return err
		}
		if len(reply.Failed) > 0 {
			return missing(reply.Failed)
		}
		c.node.listDerived(e.req.Dataset, reply)
		return c.noteRead(name, reply)
	})
	if err != nil {
		return nil, err
	}
	return relationalDataset(reply), nil
}

func relationalDataset(reply *leaf.Reply) *relational.Dataset {
	d := &relational.Dataset{Fields: map[string]value.Type{}, Shards: len(reply.Read), FieldsTruncated: reply.FieldsTruncated(),
		Blocks: reply.Contents.Blocks, Rows: reply.Contents.Rows, Bytes: reply.Contents.Bytes}
	for name, types := range reply.Contents.Fields {
		d.Fields[name] = soleType[types]
	}
	return d
}

// Datasets lists the tenant's datasets.
func (c *composite) Datasets() (names []string, err error) {
	err = c.wait(func() error {
		names, err = c.node.listDatasets(c.ctx, c.tenant, c.req.ReadTimeout)
		return err
	})
	return names, err
}

// Listed describes a dataset for the system catalog, which is no part of the answer's positions.
func (c *composite) Listed(name string) (d *relational.Dataset, err error) {
	err = c.wait(func() error {
		reply, err := c.node.describe(c.ctx, c.tenant, name, c.req.ReadTimeout)
		if err == nil {
			d = relationalDataset(reply)
		}
		return err
	})
	return d, err
}

// noteRead adds a reply's positions to the answer. It returns errShardMoved if
// they differ from any that the statement has seen, or the dataset's shards do, or its definitions.
func (c *composite) noteRead(dataset string, reply *leaf.Reply) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	reading := &DatasetReading{Expired: map[logtypes.Shard]Expiry{}}
	moved := !c.definitions[dataset].are(reply.Home.Definitions)
	for _, r := range reply.Read {
		if r.Holder != nil {
			c.holders[r.Shard] = r.Holder
		}
		earlier, seen := c.answer.Positions[r.Shard]
		moved = moved || seen && earlier != r.Position
		c.answer.Positions[r.Shard], reading.Shards = r.Position, append(reading.Shards, r.Shard)
		if r.Expiry.Position != 0 {
			reading.Expired[r.Shard] = Expiry{r.Expiry.Position, r.Expiry.Before.Std()}
		}
	}
	slices.Sort(reading.Shards)
	if earlier := c.readings[dataset]; moved || earlier != nil && !slices.Equal(earlier.Shards, reading.Shards) {
		return errShardMoved
	}
	c.readings[dataset] = reading
	// Only a statement over one dataset can be partial.
	c.answer.Partial, c.answer.MissingShards = len(reply.Failed) > 0, slices.Sorted(slices.Values(reply.Failed))
	return nil
}

func (c *composite) finish(table *relational.Table) *Answer {
	a := c.answer
	a.Rows, a.Warnings, a.Composite = table.Rows, table.Warnings, table.Columns
	for _, column := range table.Columns {
		a.Columns = append(a.Columns, columnOf(column.Name, column.Type))
	}
	if len(c.readings) > 1 {
		a.Datasets = c.readings
		return a
	}
	for _, reading := range c.readings {
		a.Expired = reading.Expired
	}
	return a
}

func (c *composite) releaseHolds() {
	var holders []*place.Node
	if !c.only {
		holders = slices.Collect(maps.Values(c.holders))
	}
	c.node.releaseHolds(c.tenant.ID, c.hold, holders)
}

package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
)

// How long a shard may stay unreadable before it is named. The most outlasts a
// log's election. Below the least, a hiccup would pass for an outage, so a query
// with less time than that times out instead.
const (
	minPatience = 500 * time.Millisecond
	maxPatience = 4 * time.Second
)

// unabridgedFor is how long a kind of query asks for whole replies once it has needed them.
const unabridgedFor = 5 * time.Minute

// Query runs a query, and gives it up when ctx ends. The caller must Release the answer.
func (n *Node) Query(ctx context.Context, tenant Tenant, req Request) (answer *Answer, err error) {
	start := time.Now()
	err = n.admit(ctx, tenant, req.Timeout, func(ctx context.Context, patience time.Duration) error {
		answer, err = n.query(ctx, tenant, req, patience)
		return err
	})
	elapsed := time.Since(start)
	n.metrics.observe(ctx, answer, err, elapsed)
	if err != nil {
		return nil, err
	}
	answer.Stats.ElapsedMS = float64(elapsed.Microseconds()) / 1000
	return answer, nil
}

// admit runs a client's call within its tenant's limit and its time.
func (n *Node) admit(ctx context.Context, tenant Tenant, timeout time.Duration, call func(context.Context, time.Duration) error) error {
	if timeout < 0 {
		return fault.New(fault.BadRequest, "the timeout is negative")
	}
	timeout = min(cmp.Or(timeout, DefaultTimeout), MaxTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
	defer cancel()
	id := sched.Tenant(tenant.ID)
	err := n.gate.Enter(ctx, id, cmp.Or(tenant.Limits.ConcurrentQueries, defaultConcurrentQueries))
	if err == nil {
		defer n.gate.Leave(id)
		err = guard.Run(func() error { return call(ctx, min(max(timeout*2/3, minPatience), maxPatience)) })
	}
	if err == nil {
		return nil
	}
	if f := n.classify(err); ctx.Err() == nil {
		return f
	}
	return fault.From(context.Cause(ctx)) // Whatever else went wrong followed from this.
}

func (n *Node) query(ctx context.Context, tenant Tenant, req Request, patience time.Duration) (*Answer, error) {
	now := n.now().UnixNano()
	plan, err := n.plan(tenant.ID, req.SQL, now, req.Params)
	if err != nil {
		return nil, err
	}
	kind := kindOf(tenant.ID, plan, req.NoResultCache)
	usual, _ := n.waits.Get(kind)
	whole := leaf.Request{
		Op: leaf.Scan, Dataset: kind.dataset, Patience: patience, Usual: usual,
		SQL: req.SQL, Params: req.Params, Now: now,
		MemoryBytes: cmp.Or(tenant.Limits.QueryMemoryBytes, n.queryMemory), NoResultCache: req.NoResultCache,
	}
	failed, _ := n.unabridged.Get(kind)
	whole.Ask = engine.Ask{Abridged: time.Since(failed) > unabridgedFor, Share: 1}
	// Each try stands alone, on snapshots of its own, so nothing is held between them.
	for {
		answer, err := n.try(ctx, whole, plan, kind, req.AllowPartial)
		doubt := doubtOf(err)
		if doubt == nil || !whole.Ask.Abridged {
			return answer, err
		}
		if whole.Ask = doubt.Next; whole.Ask.Abridged {
			n.metrics.doubts.WithLabelValues("groups").Inc()
		} else {
			n.metrics.doubts.WithLabelValues("all").Inc()
			n.unabridged.Put(kind, time.Now(), 1)
		}
	}
}

func (n *Node) try(ctx context.Context, whole leaf.Request, plan *sql.Plan, kind queryKind, allowPartial bool) (answer *Answer, err error) {
	err = n.attempt(ctx, whole, plan, func(e *errand) error {
		if answer, err = e.coordinate(ctx, kind, allowPartial); err != nil {
			return err
		}
		// The rows stay charged to the errand until the outbox has taken them over.
		waiting, cancel := context.WithTimeout(ctx, maxMemoryWait)
		defer cancel()
		answer.release, err = n.outbox.Enter(waiting, budget.Tenant(whole.Dataset.Tenant), sizeOf(answer.Rows))
		return err
	})
	return answer, err
}

func sizeOf(rows [][]value.Value) (bytes int64) {
	for _, row := range rows {
		for _, v := range row {
			bytes += int64(v.Size())
		}
	}
	return bytes
}

func (e *errand) coordinate(ctx context.Context, kind queryKind, allowPartial bool) (*Answer, error) {
	if e.plan.Dataset == "" {
		return e.answer(ctx, &leaf.Reply{})
	}

	start := time.Now()
	reply, err := e.readAll(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(reply.Failed) == 0:
		e.node.waits.Put(kind, nextUsual(e.req.Usual, time.Since(start)), 1)
	case !allowPartial || len(reply.Read) == 0:
		return nil, missing(reply.Failed)
	}
	return e.answer(ctx, reply)
}

// answer finishes the query from the reply for all of its shards.
func (e *errand) answer(ctx context.Context, reply *leaf.Reply) (*Answer, error) {
	if reply.Result == nil {
		slot := e.cpu.Slot()
		if err := slot.Acquire(ctx); err != nil {
			return nil, err
		}
		defer slot.Release()
		if err := e.finish(slot.Polite(ctx), reply); err != nil {
			return nil, err
		}
	}
	result := reply.Result
	a := &Answer{
		Rows: result.Rows, Warnings: result.Warnings,
		Positions: make(map[order.Shard]order.Position, len(reply.Read)), Expired: map[order.Shard]Expiry{},
		Now:     time.Unix(0, e.plan.Now).UTC(),
		Partial: len(reply.Failed) > 0, MissingShards: slices.Sorted(slices.Values(reply.Failed)),
		Stats: Stats{RowsScanned: reply.Stats.RowsScanned, BlocksScanned: reply.Stats.BlocksScanned, BlocksCached: reply.Stats.BlocksCached},
	}
	for _, c := range result.Columns {
		a.Columns = append(a.Columns, Column{c.Name, c.Type.ColumnName()})
	}
	for _, r := range reply.Read {
		a.Positions[r.Shard] = r.Position
		if r.Expiry.Position != 0 {
			a.Expired[r.Shard] = Expiry{r.Expiry.Position, r.Expiry.Before.Std()}
		}
	}
	where := "the dataset"
	if a.Partial {
		where = "the shards that were read"
	}
	for i, known := range reply.Known {
		if known == 0 {
			a.Warnings = append(a.Warnings, fmt.Sprintf(`no event in %s has the field "%s", so it is NULL`, where, e.plan.Named[i]))
		}
	}
	return a, nil
}

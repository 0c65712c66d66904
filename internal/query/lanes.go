package query

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Queries that wait for a build, or scan, hold their tenant's places for seconds. One that a warm view answers needs
// its place for a millisecond, but only the shards' nodes can tell which kind a query is. So one that finds no
// place first takes a second lane, with as many places, in which those nodes refuse at once all that is not warm.
// Only then does it queue. See journal/incidents.md.

// leastQueries is how many of a tenant's queries may run at once, however many have timed out.
const leastQueries = 3

type lane struct {
	tenant   TenantID
	warmOnly bool
}

type warmOnlyKey struct{}

func isWarmOnly(ctx context.Context) bool { return ctx.Value(warmOnlyKey{}) != nil }

func mayBeWarm(req *leaf.Request, plan *sql.Plan) bool {
	return plan != nil && plan.Dataset != "" && mayUseViews(req, plan) && !req.ListOnly
}

// An entrant is a client's call on its way in.
type entrant struct {
	node    *Node
	tenant  *Tenant
	timeout time.Duration
	run     func(context.Context) error
	// began is set once run has been called.
	began bool
}

func (e *entrant) enter(ctx context.Context, mayBeWarm bool) error {
	n, came := e.node, time.Now()
	if mayBeWarm {
		if err := e.pass(ctx, n.gate, 0); e.began {
			return err
		}
		err := e.pass(context.WithValue(ctx, warmOnlyKey{}, true), n.warmGate, maxQueueWait)
		if !errors.Is(err, sched.ErrBusy) && !apierr.Is(err, apierr.OverLimit) {
			return err
		}
	}
	return e.pass(ctx, n.gate, maxQueueWait-time.Since(came))
}

func (e *entrant) pass(ctx context.Context, gate *sched.Gate, wait time.Duration) error {
	id, priority := admit.Tenant(e.tenant.ID), admit.PriorityOf(ctx)
	if err := gate.EnterWithin(ctx, id, priority, int(e.tenant.Limits.Get(quota.ConcurrentQueries)), wait); err != nil {
		return err
	}
	defer gate.Leave(id, priority)
	if priority == admit.Alert {
		e.began = true
		return e.run(ctx)
	}
	return e.withinLimits(ctx)
}

// withinLimits runs the call under the limits that close, on this node and in a large fleet, once the tenant's
// queries time out for want of processors. Those have used processors and memory for nothing.
func (e *entrant) withinLimits(ctx context.Context) error {
	n := e.node
	// A client that hangs up has mostly closed a dashboard, which says nothing of the load.
	ticket, admitted := n.limiter.Enter(context.Background(), lane{e.tenant.ID, isWarmOnly(ctx)}, leastQueries)
	if !admitted {
		return sched.ErrBusy
	}
	ctx, endPermits := n.withPermits(ctx, e.tenant.ID)
	e.began = true
	err := e.run(ctx)
	outcome := limit.Failed
	if err == nil {
		outcome = limit.Served
	} else if e.timeout >= time.Second && errors.Is(ctx.Err(), context.DeadlineExceeded) && n.cpu.Contended() {
		outcome = limit.Starved
	}
	ticket.Leave(outcome)
	endPermits(outcome)
	return err
}

// beginJob gives a request its priority and its lane on this node. If its tenant's work has piled up here, only views may answer it.
func (n *Node) beginJob(ctx context.Context, req *leaf.Request, plan *sql.Plan) (*sched.Job, error) {
	id := admit.Tenant(req.Dataset.Tenant)
	req.Priority, req.WarmOnly = max(req.Priority, admit.PriorityOf(ctx)), req.WarmOnly || isWarmOnly(ctx)
	// To refuse a statement's later scans would waste its earlier ones.
	if deadline, limited := ctx.Deadline(); limited && n.cpu.TooLate(id, req.Priority, time.Until(deadline)) && !n.leaf.IsHeld(req) {
		return nil, sched.ErrBusy
	}
	job, err := n.cpu.BeginQuery(id, req.Priority)
	if err != nil && mayBeWarm(req, plan) {
		req.WarmOnly = true
		return n.cpu.BeginCheapQuery(id, req.Priority), nil
	}
	return job, err
}

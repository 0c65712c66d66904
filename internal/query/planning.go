package query

import (
	"context"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// freePlanningBytes is what planning may take without a charge. Ordinary queries
// stay below it, and below the meter's first pause, and so wait for nothing.
const freePlanningBytes = 128 << 10

// Plan runs work, which parses text or plans it, under the tenant's share of the
// processors and of memory. It is for protocols that read SQL before they ask for an answer.
func (n *Node) Plan(ctx context.Context, tenant Tenant, text string, work func(*sql.Meter) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, DefaultTimeout, errTimeout)
	defer cancel()
	err := guard.Run(func() error { return n.metered(ctx, tenant.ID, text, work) })
	if isRefusal(err) {
		return n.classify(err)
	}
	return err
}

// bind plans a statement under the tenant's share.
func (n *Node) bind(ctx context.Context, tenant TenantID, statement *parse.Statement, now int64, params []value.Value) (plan *sql.Plan, err error) {
	err = n.metered(ctx, tenant, "", func(m *sql.Meter) error {
		plan, err = planner.Plan(statement, m, now, params...)
		return err
	})
	return plan, err
}

// metered is Plan within a request. The memory that work takes stays charged until
// ctx ends, since the request holds on to the statement or the plan until then.
func (n *Node) metered(ctx context.Context, tenant TenantID, toParse string, work func(*sql.Meter) error) error {
	p := &planning{Context: ctx, node: n, tenant: tenant}
	defer p.releaseProcessor()
	m := sql.NewPlanningMeter(p, p.reserve)
	err := parse.Charge(m, toParse)
	if err != nil {
		return err
	}
	return work(m)
}

// planning is the context of one metered call. It takes a processor and an account only once it needs them.
type planning struct {
	context.Context
	node   *Node
	tenant TenantID

	job       *sched.Job
	slot      *sched.Slot
	memory    *budget.Account
	uncharged int64
}

// Pause implements sql.Pauser.
func (p *planning) Pause() error {
	if p.job == nil {
		job, err := p.node.cpu.BeginQuery(admit.Tenant(p.tenant), admit.PriorityOf(p.Context))
		if err != nil {
			return err
		}
		p.job, p.slot = job, job.Slot()
	}
	err := p.slot.Yield(p.Context)
	if err != nil {
		return err
	}
	return context.Cause(p.Context)
}

func (p *planning) releaseProcessor() {
	if p.job != nil {
		p.slot.Release()
		p.node.chargeCPU(p.tenant, p.job.End())
	}
}

func (p *planning) reserve(bytes int64) error {
	p.uncharged += bytes
	if p.uncharged < freePlanningBytes {
		return nil
	}
	if p.memory == nil {
		p.memory = p.node.memory.Open(admit.Tenant(p.tenant), admit.PriorityOf(p.Context), p.node.queryMemory)
		context.AfterFunc(p.Context, p.memory.Close)
	}
	bytes, p.uncharged = p.uncharged, 0
	plannedBytes(p.Context).Add(bytes)
	return p.memory.Grow(bytes)
}

type plannedKey struct{}

// countingPlans returns a request's context, under which plannedBytes counts.
func countingPlans(ctx context.Context) context.Context {
	return context.WithValue(ctx, plannedKey{}, new(atomic.Int64))
}

// plannedBytes is the memory that ctx's request keeps for its statements and plans.
func plannedBytes(ctx context.Context) *atomic.Int64 {
	if bytes, ok := ctx.Value(plannedKey{}).(*atomic.Int64); ok {
		return bytes
	}
	return new(atomic.Int64)
}

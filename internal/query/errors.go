package query

import (
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/budget"
	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var errTimeout = fault.New(fault.Timeout, "the query ran past its timeout")

func missing(shards []order.Shard) *fault.Error {
	return fault.Missing(slices.Sorted(slices.Values(shards)))
}

func isTooLarge(err error) bool {
	f, ok := errors.AsType[*fault.Error](err)
	return ok && f.Code == fault.QueryTooLarge || errors.Is(err, budget.ErrTooLarge)
}

func doubtOf(err error) *engine.Doubt {
	doubt, _ := errors.AsType[*engine.Doubt](err)
	return doubt
}

// classify turns any error into one that is fit for a client.
func (n *Node) classify(err error) *fault.Error {
	if p, ok := errors.AsType[*guard.Panic](err); ok {
		n.metrics.panics.Inc()
		n.logger.Error("a query panicked", "panic", p.Value, "stack", string(p.Stack))
		return fault.New(fault.Internal, "the query met a bug, which has been logged")
	}
	if _, ok := errors.AsType[*sql.Error](err); ok {
		return fault.New(fault.BadQuery, "%w", err)
	}
	switch {
	case errors.Is(err, budget.ErrTooLarge):
		return fault.New(fault.QueryTooLarge, "%w: narrow it, group by less, or use the approx_ functions", err)
	case errors.Is(err, budget.ErrBusy), errors.Is(err, budget.ErrUnread), errors.Is(err, sched.ErrBusy):
		return fault.New(fault.OverLimit, "%w", err)
	}
	return fault.From(err)
}

package query

import (
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var errTimeout = apierr.New(apierr.Timeout, "the query ran past its timeout")

func missing(shards []logtypes.Shard) *apierr.Error {
	return apierr.Missing(slices.Sorted(slices.Values(shards)))
}

func isTooLarge(err error) bool {
	f, ok := errors.AsType[*apierr.Error](err)
	return ok && f.Code == apierr.QueryTooLarge || isOutOfMemory(err)
}

func isOutOfMemory(err error) bool {
	return errors.Is(err, budget.ErrTooLarge) || errors.Is(err, engine.ErrStateTooLarge)
}

func unprovenOf(err error) *engine.UnprovenError {
	unproven, _ := errors.AsType[*engine.UnprovenError](err)
	return unproven
}

// isRefusal reports whether err says that the node had no room for some work.
func isRefusal(err error) bool {
	return errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy) || errors.Is(err, sched.ErrBusy)
}

// classify turns any error into one that is fit for a client.
func (n *Node) classify(err error) *apierr.Error {
	if p, ok := errors.AsType[*guard.Panic](err); ok {
		n.metrics.panics.Inc()
		n.logger.Error("a query panicked", "panic", p.Value, "stack", string(p.Stack))
		return apierr.New(apierr.Internal, "the query met a bug, which has been logged")
	}
	if _, ok := errors.AsType[*sql.Error](err); ok {
		return apierr.New(apierr.BadQuery, "%w", err)
	}
	switch {
	case isOutOfMemory(err):
		return apierr.New(apierr.QueryTooLarge, "%w: narrow it, group by less, or use the approx_ functions", err)
	case errors.Is(err, budget.ErrBusy), errors.Is(err, budget.ErrUnread), errors.Is(err, sched.ErrBusy):
		return apierr.New(apierr.OverLimit, "%w", err)
	}
	return apierr.From(err)
}

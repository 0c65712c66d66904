package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/limit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// leastQueries is how many of a tenant's queries may run at once, however many have timed out.
const leastQueries = 3

// priorityOf returns a query's priority, and a warning if that is less than it asked for.
func (n *Node) priorityOf(tenant *Tenant, req *Request, text textKey) (p admit.Priority, warnings []string) {
	if req.ForAlert {
		return admit.Alert, nil
	}
	if req.AlertPriority {
		if n.rates.TakeWithin(tenant.Limits, quota.Tenant(tenant.ID), quota.AlertQueriesPerMinute, 1, time.Now()) == nil {
			return admit.Alert, nil
		}
		warnings = []string{fmt.Sprintf("the query ran without the priority of alerts, since the tenant is over its limit %s of %d",
			quota.AlertQueriesPerMinute, tenant.Limits.Get(quota.AlertQueriesPerMinute))}
	}
	return n.answered.priority(text), warnings
}

// admit runs a client's call within its tenant's limit and its time, with ctx's priority.
func (n *Node) admit(ctx context.Context, tenant Tenant, timeout time.Duration, call func(context.Context, time.Duration) error) error {
	if timeout < 0 {
		return apierr.New(apierr.BadRequest, "the timeout is negative")
	}
	timeout = min(cmp.Or(timeout, DefaultTimeout), MaxTimeout)
	ctx, cancel := context.WithTimeoutCause(countingPlans(ctx), timeout, errTimeout)
	defer cancel()
	id, priority := admit.Tenant(tenant.ID), admit.PriorityOf(ctx)
	err := n.gate.Enter(ctx, id, priority, int(tenant.Limits.Get(quota.ConcurrentQueries)))
	if err == nil {
		defer n.gate.Leave(id, priority)
		run := func(ctx context.Context) error {
			return guard.Run(func() error { return call(ctx, min(max(timeout*2/3, minReadTimeout), maxReadTimeout)) })
		}
		if priority == admit.Alert {
			err = run(ctx)
		} else {
			err = n.withinLimits(ctx, tenant.ID, timeout, run)
		}
	}
	if err == nil {
		return nil
	}
	if f := n.classify(err); ctx.Err() == nil {
		return f
	}
	return apierr.From(context.Cause(ctx)) // Whatever else went wrong followed from this.
}

// withinLimits runs a call under the limits that close, on this node and in a large fleet, once the tenant's
// queries time out for want of processors. Those have used processors and memory for nothing.
func (n *Node) withinLimits(ctx context.Context, tenant TenantID, timeout time.Duration, call func(context.Context) error) error {
	// A client that hangs up has mostly closed a dashboard, which says nothing of the load.
	ticket, admitted := n.limiter.Enter(context.Background(), tenant, leastQueries)
	if !admitted {
		return sched.ErrBusy
	}
	ctx, endPermits := n.withPermits(ctx, tenant)
	err := call(ctx)
	outcome := limit.Failed
	if err == nil {
		outcome = limit.Served
	} else if timeout >= time.Second && errors.Is(ctx.Err(), context.DeadlineExceeded) && n.cpu.Contended() {
		outcome = limit.Starved
	}
	ticket.Leave(outcome)
	endPermits(outcome)
	return err
}

// textKey is shared by a tenant's queries that differ only in the times that a dashboard writes into them.
type textKey uint64

// textKeyOf is FNV-1a of the text, less the strings that begin with a year and the numbers that are long enough for Unix times.
// It must be had before the query is let in to be parsed, and decides nothing but an order.
func textKeyOf(tenant TenantID, text string) textKey {
	const offset, prime, yearDigits, timeDigits = 14695981039346656037, 1099511628211, 4, 10
	hash := (offset ^ uint64(tenant)) * prime
	for at := 0; at < len(text); {
		end := at
		for end < len(text) && '0' <= text[end] && text[end] <= '9' {
			end++
		}
		switch {
		case end-at >= timeDigits:
			at = end
		case end-at == yearDigits && strings.HasSuffix(text[:at], "'") && strings.HasPrefix(text[end:], "-"):
			at = end + max(strings.IndexByte(text[end:], '\''), 0)
		default:
			for end = max(end, at+1); at < end; at++ {
				hash = (hash ^ uint64(text[at])) * prime
			}
		}
	}
	return textKey(hash)
}

// answeredTexts remembers which queries this node has lately served. Two that share a place forget each other.
// An entry is a key, with the minute of its last answer in place of its lowest 16 bits.
type answeredTexts [1 << 16]atomic.Uint64

// repeatsWithin is the most minutes between two runs of a query that repeats.
const repeatsWithin = 15

func thisMinute() uint16 { return uint16(time.Now().Unix() / 60) }

func (a *answeredTexts) note(k textKey) { a[k>>48].Store(uint64(k)>>16<<16 | uint64(thisMinute())) }

func (a *answeredTexts) priority(k textKey) admit.Priority {
	if entry := a[k>>48].Load(); entry>>16 == uint64(k)>>16 && thisMinute()-uint16(entry) <= repeatsWithin {
		return admit.Repeating
	}
	return admit.New
}

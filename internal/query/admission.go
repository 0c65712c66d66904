package query

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/quota"
)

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

func effectiveTimeout(asked time.Duration) time.Duration {
	return min(cmp.Or(asked, DefaultTimeout), MaxTimeout)
}

// WithTimeout returns a context that ends with a Request's Timeout, of which some is already spent.
func WithTimeout(ctx context.Context, timeout, spent time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, effectiveTimeout(timeout)-spent, errTimeout)
}

// admit runs a client's call within its tenant's limit and its time, with ctx's priority. One that views may answer can be run twice.
func (n *Node) admit(ctx context.Context, tenant Tenant, timeout time.Duration, mayBeWarm bool, call func(context.Context, time.Duration) error) error {
	if timeout < 0 {
		return apierr.New(apierr.BadRequest, "the timeout is negative")
	}
	timeout = effectiveTimeout(timeout)
	ctx, cancel := WithTimeout(countingPlans(ctx), timeout, 0)
	defer cancel()
	run := func(ctx context.Context) error {
		return guard.Run(func() error { return call(ctx, min(max(timeout*2/3, minReadTimeout), maxReadTimeout)) })
	}
	err := (&entrant{node: n, tenant: &tenant, timeout: timeout, run: run}).enter(ctx, mayBeWarm)
	if err == nil {
		return nil
	}
	if f := n.classify(err); ctx.Err() == nil {
		return f
	}
	return apierr.From(context.Cause(ctx)) // Whatever else went wrong followed from this.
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

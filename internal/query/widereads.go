package query

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// A query over thousands of shards takes a little from every node and every log, so no one node's scheduler sees it as costly.
// A busy coordinator therefore counts the shards of each tenant's wide queries, and refuses those past an allowance.

const (
	// A shard costs a query about 40 µs, so this is 6% of a core on each node.
	shardsPerNodeSecond, leastNodesCounted = 1500, 8
	// allowanceSeconds of it can be spent at once: enough for a dashboard of eleven panels over 8,192 shards.
	allowanceSeconds = 8
)

var errTooWide = apierr.New(apierr.OverLimit,
	"the query nodes are short of processors, and this tenant's queries read too many shards a second: try again shortly")

// admitWidth returns errTooWide if a read of so many shards must not begin.
func (e *execution) admitWidth(shards uint32) error {
	n, tenant := e.node, e.req.Dataset.Tenant
	if shards < spacedShards || e.req.Op != leaf.Scan || e.req.Priority >= admit.Begun || len(e.holders) > 0 || !n.peers.Busy() {
		return nil
	}
	allowance, known := n.allowances.Get(tenant)
	if perSecond := shardsPerNodeSecond * max(len(*n.members.Load()), leastNodesCounted); !known || allowance.Limit() != rate.Limit(perSecond) {
		allowance = rate.NewLimiter(rate.Limit(perSecond), allowanceSeconds*perSecond)
		n.allowances.Put(tenant, allowance, 1)
	}
	if !allowance.AllowN(time.Now(), int(shards)) {
		return errTooWide
	}
	return nil
}

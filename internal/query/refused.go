package query

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/views"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Rules come in a rush, and a cold node must refuse many of them. If it learned nothing from that, they would be as cold
// in the next minute's rush, and be refused again. So it looks at what it refused once things are calm, and has the views of alerts built.

const (
	// maxRefused and maxTenantRefused bound the queries that wait for that, and maxRefusedBytes the text of each.
	maxRefused, maxTenantRefused, maxRefusedBytes = 1 << 13, 1 << 10, 2 << 10
	// It is calm once nothing has been refused for calmAfter. A query that has waited for refusedLife will soon come again, or never.
	calmAfter, refusedLife = time.Second, 50 * time.Second
)

// errForeseen ends a request that was only to be mentioned.
var errForeseen = errors.New("the query was not to be answered")

type refusedQuery struct {
	tenant Tenant
	sql    string
	at     time.Time
}

// refusals is the queries that a node has lately had no room for.
type refusals struct {
	noted chan struct{}

	mu       sync.Mutex
	byTenant map[TenantID]map[textKey]refusedQuery
	count    int
	last     time.Time
}

func newRefusals() *refusals {
	return &refusals{noted: make(chan struct{}, 1), byTenant: map[TenantID]map[textKey]refusedQuery{}}
}

func (r *refusals) note(q refusedQuery, text textKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = q.at
	own := r.byTenant[q.tenant.ID]
	if r.count >= maxRefused || len(own) >= maxTenantRefused || len(q.sql) > maxRefusedBytes {
		return
	}
	if own == nil {
		own = map[textKey]refusedQuery{}
		r.byTenant[q.tenant.ID] = own
	}
	r.count -= len(own)
	own[text] = q
	r.count += len(own)
	select {
	case r.noted <- struct{}{}:
	default:
	}
}

// take returns one tenant's queries if it is calm, and reports whether any were left.
func (r *refusals) take(now time.Time) (queries map[textKey]refusedQuery, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, own := range r.byTenant {
		r.count -= len(own)
		maps.DeleteFunc(own, func(_ textKey, q refusedQuery) bool { return now.Sub(q.at) > refusedLife })
		r.count += len(own)
		if len(own) == 0 {
			delete(r.byTenant, id)
		}
	}
	if now.Sub(r.last) < calmAfter {
		return nil, r.count > 0
	}
	for id, queries := range r.byTenant {
		delete(r.byTenant, id)
		r.count -= len(queries)
		return queries, true
	}
	return nil, false
}

// foreseeRefused works until ctx ends. It takes a tenant's queries together, so that their views share one build.
func (n *Node) foreseeRefused(ctx context.Context) {
	for {
		queries, more := n.refused.take(time.Now())
		for _, q := range queries {
			if ctx.Err() == nil {
				n.foresee(ctx, q)
			}
		}
		if more && (queries != nil || beat.Sleep(ctx, calmAfter/4)) {
			continue
		}
		select {
		case <-n.refused.noted:
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) foresee(ctx context.Context, q refusedQuery) {
	ctx, cancel := context.WithTimeout(countingPlans(ctx), tellTimeout)
	defer cancel()
	req := Request{SQL: q.sql, foreseen: true}
	_ = guard.Run(func() error { // One that fails is learned of when it next comes.
		answer, err := n.query(ctx, q.tenant, req, minReadTimeout)
		if err == nil {
			answer.Release()
		}
		return err
	})
}

// mention tells the nodes that would serve a request of it, if it looks like an alert's. It returns errForeseen.
func (n *Node) mention(ctx context.Context, req leaf.Request, plan *sql.Plan) error {
	span, _ := n.spans.Get(req.Dataset)
	if !views.LooksLikeAlert(plan) {
		return errForeseen
	}
	for _, try := range n.peers.Owners(n.layout.ReadSet(req.Dataset, max(span, 1)), n.anchorIn(req.Dataset)) {
		req.Op, req.Shards = leaf.Mention, try.Shards
		if try.Node.Name == n.name {
			_ = n.standBy(ctx, &req)
		} else {
			_, _ = n.pool.Call(ctx, try.Node.Addr, methodRead, req.Append(nil))
		}
	}
	return errForeseen
}

package query

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A query costs something in each of its shards, however few have changed. So a busy node spaces the runs of a
// query over very many, and equal requests that come between two runs share the next. That run begins after
// all of them have come, so it is as fresh for each as one of its own would be. See journal/wide-reads.md.

const (
	// A query over at least spacedShards begins once in spacePerShard for each, and at least once in longestSpace.
	spacedShards                = 256
	spacePerShard, longestSpace = time.Millisecond, time.Second
	// A larger answer than maxSharedBytes is not shared, since its copies would count against no budget.
	maxSharedBytes = 128 << 10
	maxSpacedBytes = 4 << 20
)

type tenantText struct {
	tenant TenantID
	sql    string
}

// A spacedQuery is a request that has lately been answered from very many shards.
type spacedQuery struct {
	tenant Tenant
	req    Request

	mu    sync.Mutex
	space time.Duration
	began time.Time  // the last run
	next  *sharedRun // or nil, if nobody waits
}

type sharedRun struct {
	done chan struct{}
	// answer is nil if each must run the query for itself.
	answer *Answer
}

// queryOrShare is query, for a client's whole statement.
func (n *Node) queryOrShare(ctx context.Context, tenant Tenant, req Request, readTimeout time.Duration) (answer *Answer, err error) {
	if req.NoResultCache || req.Session != nil || admit.PriorityOf(ctx) == admit.Alert || effectiveTimeout(req.Timeout) < maxReadTimeout+longestSpace {
		return n.query(ctx, tenant, req, readTimeout)
	}
	key := tenantText{tenant.ID, req.SQL}
	q, _ := n.spaced.Get(key)
	if q != nil && !(reflect.DeepEqual(q.tenant, tenant) && reflect.DeepEqual(q.req, req)) {
		q = nil
	}
	run := func() (*Answer, error) { return n.query(ctx, tenant, req, readTimeout) }
	if q != nil && n.peers.Busy() {
		answer, err = q.share(ctx, run)
	} else {
		answer, err = run()
	}
	if err != nil || !isWorthSharing(answer) {
		if q != nil {
			q.setSpace(0)
		}
		return answer, err
	}
	if q == nil {
		q = &spacedQuery{tenant: tenant, req: req}
		n.spaced.Put(key, q, len(req.SQL)+int(sizeOf([][]value.Value{req.Params}))+1<<10)
	}
	q.setSpace(min(time.Duration(len(answer.Positions))*spacePerShard, longestSpace))
	if n.peers.Busy() { // Clients that follow the hint bring the tenant's requests together.
		answer.Affinity = &affinity.Hint{To: cmp.Or(n.peers.Choose(tenant.ID.Seed(), 1)[0], &Member{Name: n.name}).Name, From: n.name, Parts: 1}
	}
	return answer, nil
}

func isWorthSharing(a *Answer) bool {
	return len(a.Positions) >= spacedShards && sizeOf(a.Rows) <= maxSharedBytes
}

func (q *spacedQuery) setSpace(space time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.space = space
}

// share returns the answer of the next run. The first to wait for that makes it. No error is shared.
func (q *spacedQuery) share(ctx context.Context, run func() (*Answer, error)) (*Answer, error) {
	q.mu.Lock()
	next, due, leads := q.next, q.began.Add(q.space), q.next == nil
	if leads {
		next = &sharedRun{done: make(chan struct{})}
		q.next = next
	}
	q.mu.Unlock()
	if !leads {
		select {
		case <-next.done:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if next.answer == nil {
			return run()
		}
		return next.answer.copy(), nil
	}

	defer close(next.done)
	if wait := time.Until(due); wait > 0 {
		beat.Sleep(ctx, wait)
	}
	q.mu.Lock()
	q.next, q.began = nil, time.Now() // Whoever comes from now on may know of a write that this run misses.
	q.mu.Unlock()
	answer, err := run()
	if err == nil && isWorthSharing(answer) {
		next.answer = answer.copy()
	}
	return answer, err
}

// copy shares the answer's maps, which nobody changes.
func (a *Answer) copy() *Answer {
	other := *a
	other.Columns, other.Rows, other.release = slices.Clone(a.Columns), withOwnMemory(a.Rows), nil
	return &other
}

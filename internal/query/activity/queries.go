// Package activity is one query node's record of what its tenants do: the queries
// that are running or were slow, and the processor time that each tenant has used.
package activity

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// A query that took slowAfter is listed for keptFor after its end. That is short,
	// since its text may name what its tenant has deleted.
	slowAfter = time.Second
	keptFor   = 10 * time.Minute
	// A node keeps maxSlowPerTenant of those for each tenant, and maxSlowBytes of text in all.
	maxSlowPerTenant = 50
	maxSlowBytes     = 4 << 20
	// maxListedBytes is where a query's text is cut short.
	maxListedBytes = 16 << 10
)

var errCancelled = apierr.New(apierr.Cancelled, "the query was cancelled on request")

// Query is a query as the API lists it.
type Query struct {
	ID      string    `json:"id"`
	SQL     string    `json:"sql"`
	Running bool      `json:"running"`
	Node    string    `json:"node"`
	Started time.Time `json:"started"`
	// ElapsedMS is the time so far, if it is running.
	ElapsedMS float64 `json:"elapsed_ms"`
	// Error is the code that it failed with, if any.
	Error apierr.Code `json:"error,omitempty"`
}

// MayBeCut reports whether the text is as long as one that was cut short.
func (q Query) MayBeCut() bool { return len(q.SQL) > maxListedBytes-utf8.UTFMax }

// Queries is the queries that clients have sent to one node. It is safe for concurrent use.
type Queries struct {
	node string

	mu      sync.Mutex
	running map[shard.TenantID]map[*entry]bool
	// slow has each tenant's, in the order of their ends.
	slow      map[shard.TenantID][]*entry
	slowBytes int
}

type entry struct {
	// id is made only once the query is listed, which few ever are.
	id, sql        string
	started, ended time.Time
	failure        apierr.Code
	cancel         context.CancelCauseFunc
}

// NewQueries returns the empty record of a node.
func NewQueries(node string) *Queries {
	return &Queries{node: node, running: map[shard.TenantID]map[*entry]bool{}, slow: map[shard.TenantID][]*entry{}}
}

// Begin lists a query until end is called with its error. The context ends if it is cancelled.
func (q *Queries) Begin(ctx context.Context, tenant shard.TenantID, sql string) (_ context.Context, end func(error)) {
	ctx, cancel := context.WithCancelCause(ctx)
	e := &entry{sql: sql[:min(len(sql), maxListedBytes)], started: time.Now(), cancel: cancel}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running[tenant] == nil {
		q.running[tenant] = map[*entry]bool{}
	}
	q.running[tenant][e] = true
	return ctx, func(err error) {
		cancel(nil)
		q.end(tenant, e, err)
	}
}

func (q *Queries) end(tenant shard.TenantID, e *entry, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.running[tenant], e)
	if len(q.running[tenant]) == 0 {
		delete(q.running, tenant)
	}
	e.ended = time.Now()
	if e.ended.Sub(e.started) < slowAfter && !apierr.Is(err, apierr.Cancelled) {
		return
	}
	if err != nil {
		e.failure = apierr.From(err).Code
	}
	e.sql, e.cancel = strings.Clone(e.sql), nil
	q.slow[tenant] = append(q.slow[tenant], e)
	q.slowBytes += len(e.sql)
	if len(q.slow[tenant]) > maxSlowPerTenant {
		q.dropOldest(tenant)
	}
	for q.slowBytes > maxSlowBytes {
		most := tenant
		for other, list := range q.slow {
			if len(list) > len(q.slow[most]) {
				most = other
			}
		}
		q.dropOldest(most)
	}
}

func (q *Queries) dropOldest(tenant shard.TenantID) {
	q.slowBytes -= len(q.slow[tenant][0].sql)
	q.slow[tenant] = slices.Delete(q.slow[tenant], 0, 1)
	if len(q.slow[tenant]) == 0 {
		delete(q.slow, tenant)
	}
}

// Expire forgets the slow queries that ended long ago. Call it now and then.
func (q *Queries) Expire() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for tenant := range q.slow {
		for len(q.slow[tenant]) > 0 && time.Since(q.slow[tenant][0].ended) > keptFor {
			q.dropOldest(tenant)
		}
	}
}

// List returns a tenant's running and slow queries, in no order.
func (q *Queries) List(tenant shard.TenantID) (list []Query) {
	q.mu.Lock()
	defer q.mu.Unlock()
	add := func(e *entry, until time.Time) {
		if e.id == "" {
			e.id = strings.ToLower(rand.Text()[:16]) + "." + q.node
		}
		list = append(list, Query{
			ID: e.id, SQL: strings.ToValidUTF8(e.sql, ""), Running: e.ended.IsZero(), Node: q.node, Started: e.started.UTC(),
			ElapsedMS: float64(until.Sub(e.started).Microseconds()) / 1000, Error: e.failure,
		})
	}
	for e := range q.running[tenant] {
		add(e, time.Now())
	}
	for _, e := range q.slow[tenant] {
		add(e, e.ended)
	}
	return list
}

// NodeOf returns the name of the node that gave out an id.
func NodeOf(id string) string {
	_, node, _ := strings.Cut(id, ".")
	return node
}

// Cancel ends one of a tenant's queries, and reports whether it is listed. One that has ended already is left as it is.
func (q *Queries) Cancel(tenant shard.TenantID, id string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for e := range q.running[tenant] {
		if e.id == id {
			e.cancel(errCancelled)
			return true
		}
	}
	return slices.ContainsFunc(q.slow[tenant], func(e *entry) bool { return e.id == id })
}

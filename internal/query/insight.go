package query

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/activity"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/inspect"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A tenant's queries run on all nodes, and each keeps only its own record of them.
// So the node that is asked about them asks the others.

const (
	methodActivity = "query.activity.1"
	// activityTimeout is how long another node has to answer, and activityCalls how many are asked at once.
	activityTimeout = 2 * time.Second
	activityCalls   = 256
	// maxListed bounds a list. Running queries come first.
	maxListed = 1000
	// saveUsageEvery is how much of the tenants' processor time a crash can lose.
	saveUsageEvery = 10 * time.Second
)

type activityRequest struct {
	Tenant TenantID
	List   bool
	Cancel string
	// Keep has copies for the node to keep.
	Keep activity.Parts `json:",omitempty"`
}

type activityReply struct {
	Queries   []activity.Query
	Cancelled bool
	Parts     activity.Parts
}

// QueryList is a tenant's running and recent slow queries, on all nodes but the silent ones.
type QueryList struct {
	Queries     []activity.Query `json:"queries"`
	SilentNodes []string         `json:"silent_nodes,omitempty"`
}

// Usage is what a tenant keeps and has computed. The time may lack some of that of the silent nodes.
type Usage struct {
	writer.Usage
	QueryCPUSeconds float64  `json:"query_cpu_seconds"`
	SilentNodes     []string `json:"silent_nodes,omitempty"`
}

// Queries lists a tenant's queries: the running ones first, and the latest first.
func (n *Node) Queries(ctx context.Context, tenant Tenant) (QueryList, error) {
	// These calls have a gate of their own, since they are needed most when the tenant's queries fill theirs.
	const listingsPerTenant = 4
	err := n.listings.Enter(ctx, admit.Tenant(tenant.ID), admit.New, listingsPerTenant)
	if err != nil {
		return QueryList{}, n.classify(err)
	}
	defer n.listings.Leave(admit.Tenant(tenant.ID), admit.New)
	list := QueryList{Queries: []activity.Query{}}
	list.SilentNodes = n.askEveryNode(ctx, activityRequest{Tenant: tenant.ID, List: true}, func(reply activityReply) {
		list.Queries = firstListed(append(list.Queries, reply.Queries...))
	})
	if tenant.Datasets != nil {
		list.Queries = slices.DeleteFunc(list.Queries, func(q activity.Query) bool { return !n.readsWithin(ctx, tenant, q) })
	}
	return list, nil
}

// readsWithin reports whether a listed query is known to read only the caller's datasets. One whose text was cut short is not.
func (n *Node) readsWithin(ctx context.Context, tenant Tenant, q activity.Query) bool {
	var tables []string
	err := n.Plan(ctx, tenant, q.SQL, func(*sql.Meter) (err error) {
		tables, err = inspect.TablesRead(q.SQL)
		return err
	})
	return err == nil && !q.MayBeCut() && tenant.Datasets.Cover(tables)
}

func firstListed(queries []activity.Query) []activity.Query {
	slices.SortFunc(queries, func(a, b activity.Query) int {
		switch {
		case a.Running == b.Running:
			return b.Started.Compare(a.Started)
		case a.Running:
			return -1
		}
		return 1
	})
	return queries[:min(len(queries), maxListed)]
}

// Cancel ends a query that Queries has listed.
func (n *Node) Cancel(ctx context.Context, tenant Tenant, id string) error {
	nodes := n.everyNode()
	i := slices.IndexFunc(nodes, func(m Member) bool { return m.Name == activity.NodeOf(id) })
	if i >= 0 && tenant.Datasets != nil {
		list, err := n.Queries(ctx, tenant)
		if err != nil {
			return err
		}
		if slices.Contains(list.SilentNodes, nodes[i].Name) {
			return apierr.New(apierr.Unavailable, "the query's node, %s, does not answer", nodes[i].Name)
		}
		if !slices.ContainsFunc(list.Queries, func(q activity.Query) bool { return q.ID == id }) {
			i = -1
		}
	}
	if i >= 0 {
		reply, err := n.askNode(ctx, nodes[i], activityRequest{Tenant: tenant.ID, Cancel: id})
		if err != nil {
			return apierr.New(apierr.Unavailable, "the query's node, %s, does not answer: %v", nodes[i].Name, err)
		}
		if reply.Cancelled {
			return nil
		}
	}
	return apierr.New(apierr.NotFound, "there is no query %.100q: it may have ended", id)
}

// Usage reads every shard, and asks every query node.
func (n *Node) Usage(ctx context.Context, tenant Tenant) (usage Usage, err error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout/2)
	defer cancel()
	usage.Usage, err = n.datasets.Usage(ctx, tenant.ID, tenant.Datasets)
	if err != nil {
		return usage, apierr.New(apierr.Unavailable, "not every shard can be read: %v", err)
	}
	if tenant.Datasets != nil { // The time is not kept by dataset, and would tell of queries on the others.
		return usage, nil
	}
	var cpu time.Duration
	parts := activity.Parts{}
	usage.SilentNodes = n.askEveryNode(ctx, activityRequest{Tenant: tenant.ID}, func(reply activityReply) { parts.Merge(reply.Parts) })
	for _, part := range parts[tenant.ID] {
		cpu += part.Total()
	}
	usage.QueryCPUSeconds = cpu.Seconds()
	return usage, nil
}

// everyNode includes this one, also while it is draining.
func (n *Node) everyNode() []Member {
	nodes := slices.Clone(*n.members.Load())
	if !slices.ContainsFunc(nodes, func(m Member) bool { return m.Name == n.name }) {
		nodes = append(nodes, Member{Name: n.name})
	}
	return nodes
}

// askEveryNode calls take with one reply at a time, and returns the nodes that gave none.
func (n *Node) askEveryNode(ctx context.Context, req activityRequest, take func(activityReply)) (silent []string) {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(activityCalls)
	for _, m := range n.everyNode() {
		calls.Go(func() error {
			reply, err := n.askNode(ctx, m, req)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent = append(silent, m.Name)
			} else {
				take(reply)
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	slices.Sort(silent)
	return silent
}

func (n *Node) askNode(ctx context.Context, m Member, req activityRequest) (reply activityReply, err error) {
	if m.Name == n.name {
		return n.activityOf(req), nil
	}
	ctx, cancel := context.WithTimeout(ctx, activityTimeout)
	defer cancel()
	body, _ := json.Marshal(req) // its fields always encode
	body, err = n.pool.Call(ctx, m.Addr, methodActivity, body)
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

func (n *Node) handleActivity(_ context.Context, body []byte) ([]byte, error) {
	var req activityRequest
	err := json.Unmarshal(body, &req)
	if err != nil {
		return nil, err
	}
	return json.Marshal(n.activityOf(req))
}

func (n *Node) activityOf(req activityRequest) activityReply {
	n.tenantCPU.Keep(req.Keep)
	reply := activityReply{Parts: n.tenantCPU.PartsOf(n.name, req.Tenant)}
	if req.List {
		reply.Queries = firstListed(n.queries.List(req.Tenant))
	}
	if req.Cancel != "" {
		reply.Cancelled = n.queries.Cancel(req.Tenant, req.Cancel)
	}
	return reply
}

// chargeCPU accounts for the time for which a tenant's job has held processors.
func (n *Node) chargeCPU(tenant TenantID, used time.Duration) {
	n.metrics.busySeconds.Add(used.Seconds())
	n.tenantCPU.Add(tenant, used)
}

// keepActivity runs until ctx ends, and saves once more then.
func (n *Node) keepActivity(ctx context.Context) {
	for running := true; running; {
		running = beat.Sleep(ctx, saveUsageEvery)
		n.queries.Expire()
		err := n.tenantCPU.Save()
		if err != nil {
			n.logger.Warn("cannot save the tenants' processor time", "error", err)
		}
		n.copyCPU(context.WithoutCancel(ctx))
	}
}

// copyCPU gives the next nodes by name this one's processor time, and that of nodes which have left.
func (n *Node) copyCPU(ctx context.Context) {
	const copies, timeout = 2, 500 * time.Millisecond // a node that stops waits for it
	nodes, others := n.everyNode(), map[string]bool{}
	slices.SortFunc(nodes, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	self := slices.IndexFunc(nodes, func(m Member) bool { return m.Name == n.name })
	nodes = slices.Concat(nodes[self+1:], nodes[:self])
	for _, m := range nodes {
		others[m.Name] = true
	}
	parts := n.tenantCPU.AllParts(n.name)
	if len(parts) == 0 {
		return
	}
	parts.Omit(others)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range nodes[:min(len(nodes), copies)] {
		calls.Go(func() { _, _ = n.askNode(ctx, m, activityRequest{Keep: parts}) }) // the next round repeats it
	}
	calls.Wait()
}

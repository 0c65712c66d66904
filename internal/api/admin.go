package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// done is the reply of a call that has nothing more to say.
type done struct{}

type tenantReply struct {
	Name string `json:"name"`
	// Limits has those that the admin has set, and InForce the defaults too.
	Limits  quota.Limits `json:"limits"`
	InForce quota.Limits `json:"limits_in_force"`
}

func (s *server) tenantReplyOf(t control.Tenant, ingestBudget int64) tenantReply {
	limits := t.Limits
	if s.LimitsWithin != nil {
		limits = s.LimitsWithin(ingestBudget)(limits)
	}
	return tenantReply{t.Name, t.Limits, limits.InForce()}
}

// ingestBudget returns the least budget of the ingest nodes that answer soon, or else this node's own.
func (s *server) ingestBudget(ctx context.Context) (least int64) {
	var members []cluster.Member
	for _, m := range s.View.Members() {
		if m.Role == cluster.Ingest && m.Status == control.Active {
			members = append(members, m.Member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/4)
	defer cancel()
	for _, c := range s.Nodes.Conditions(ctx, members, s.Cluster.AdminToken) {
		if c.MemoryBytes > 0 && (least == 0 || c.MemoryBytes < least) {
			least = c.MemoryBytes
		}
	}
	return cmp.Or(least, s.MemoryBytes)
}

const drainRoute = "POST /v1/cluster/nodes/{node}/drain"

func (s *server) routeAdminWrites() {
	s.handleAdmin("PUT /v1/tenants/{tenant}", s.putTenant)
	s.handleAdmin("DELETE /v1/tenants/{tenant}", s.dropTenant)
	s.handleAdmin("PUT /v1/cluster/nodes/{node}", s.addNode)
	s.handleAdmin(drainRoute, func(r *http.Request) (any, error) {
		return done{}, s.admin.Retire(r.Context(), r.PathValue("node"), control.Draining)
	})
	s.handleAdmin("DELETE /v1/cluster/nodes/{node}", s.removeNode)
	s.handleAdmin("PUT /v1/cluster/zones", s.putZones)
	s.handleAdmin(finalizeRoute, s.finalizeUpgrade)
	s.handleAdmin("POST /v1/cluster/recovery", s.recoverLogs)
}

func (s *server) routeAdminReads() {
	s.handleAdmin("GET /v1/tenants", s.listTenants)
	s.handleAdmin("GET /v1/cluster", s.clusterStatus)
	s.handleTenantAdmin("GET /v1/audit", s.listAudit)
}

func (s *server) putTenant(r *http.Request) (any, error) {
	var change quota.Change
	if err := readJSON(r, &change); err != nil {
		return nil, err
	}
	t, err := s.admin.PutTenant(r.Context(), r.PathValue("tenant"), change)
	return s.tenantReplyOf(t, s.MemoryBytes), err
}

func (s *server) listTenants(r *http.Request) (any, error) {
	if err := s.View.Sync(r.Context()); err != nil {
		return nil, err
	}
	list, budget := []tenantReply{}, s.ingestBudget(r.Context())
	for _, t := range s.View.Tenants() {
		list = append(list, s.tenantReplyOf(t, budget))
	}
	return map[string]any{"tenants": list}, nil
}

func (s *server) addNode(r *http.Request) (any, error) {
	var m cluster.Member
	if err := readJSON(r, &m); err != nil {
		return nil, err
	}
	if m.Name != "" && m.Name != r.PathValue("node") {
		return nil, apierr.New(apierr.BadRequest, "the body names the node %.63q, and the path %.63q", m.Name, r.PathValue("node"))
	}
	m.Name = r.PathValue("node")
	if m.Role == cluster.Blob && s.Cluster.BlobStore != "" {
		return nil, apierr.New(apierr.Conflict, "a cluster with a blob_store has no blob nodes")
	}
	if err := s.checkListed(r.Context(), m); err != nil {
		return nil, err
	}
	return m, s.admin.AddMember(r.Context(), m)
}

type memberStatus struct {
	control.Member
	nodeStatus
	// Unsafe is a storage node's reason why no other should be taken away yet, though it may be ready itself.
	Unsafe string `json:"unsafe,omitempty"`
}

// staleViewAfter is several failed tries. Such a node goes on serving, so only the cluster's status calls it not ready.
const staleViewAfter = 15 * time.Second

// askAgainAfter is the pause before a node is asked again whether it has heard of the last change of members.
const askAgainAfter = 100 * time.Millisecond

// ask fills in what the node says. Its word on the data counts only if it goes by the
// current list of members, which reaches it a moment after the node that changed it.
func (n *memberStatus) ask(ctx context.Context, version logtypes.Position, get func() ([]byte, error)) {
	for again := false; ; again = true {
		body, err := get()
		if err != nil && again {
			return
		}
		n.nodeStatus = nodeStatus{}
		if err == nil {
			err = json.Unmarshal(body, &n.nodeStatus)
		}
		if err != nil {
			n.Problem = err.Error()
			return
		}
		if n.Ready && n.ViewAgeSeconds > staleViewAfter.Seconds() {
			n.Ready, n.Problem = false, fmt.Sprintf("it has been out of touch with the control log for %.0f s, and may honour revoked tokens: "+
				"see that it can reach the log nodes, and that its cluster file lists them", n.ViewAgeSeconds)
		}
		detail, _ := n.Detail.(map[string]any)
		n.Unsafe, _ = detail["unsafe"].(string)
		if has, reported := detail["members_version"].(float64); !reported || has >= float64(version) {
			return
		}
		n.Unsafe = "it has not heard of the last change of members yet: if this lasts, see that it can reach the log nodes"
		if !n.Ready || !beat.Sleep(ctx, askAgainAfter) {
			return
		}
	}
}

// clusterStatus answers even while the control log is down, when it is needed most.
func (s *server) clusterStatus(r *http.Request) (any, error) {
	reply := struct {
		Shards         int             `json:"shards"`
		Replicas       int             `json:"replicas"`
		ClusterVersion version.Cluster `json:"cluster_version"`
		ControlProblem string          `json:"control_problem,omitempty"`
		ZoneRisk       string          `json:"zone_risk,omitempty"`
		Nodes          []memberStatus  `json:"nodes"`
	}{Shards: s.Cluster.Shards, Replicas: s.Cluster.Replicas}
	if err := s.View.Sync(r.Context()); err != nil {
		reply.ControlProblem = apierr.From(err).Message
	}
	reply.ClusterVersion = s.View.ClusterVersion()
	list := s.View.MemberList()
	if !list.Read { // the founders may be long gone, and the nodes that the control log waits on have joined since
		list.Members = s.withListedNodes(list.Members)
	}
	for _, m := range list.Members {
		if m.Status != control.Removed {
			reply.Nodes = append(reply.Nodes, memberStatus{Member: m})
		}
	}
	askAll(r.Context(), reply.Nodes, list.Version, func(ctx context.Context, m cluster.Member) ([]byte, error) {
		return s.Nodes.call(ctx, http.MethodGet, m, "/v1/node", s.Cluster.AdminToken)
	})
	reply.ZoneRisk = zoneRisk(reply.Nodes, reply.Replicas)
	return reply, nil
}

// slowPeerRounds is how often a blob node is asked while it waits for a peer's answer. Each time it
// waits for under a second, so in all a peer has about 4 s, or as long as it takes to answer for itself.
const slowPeerRounds = 6

// statusTimeout is how long a node may take to answer before the cluster's status calls it not ready. On a busy
// machine a healthy node can stand still for seconds, and a status that fails for that can't be waited on or
// alerted on. With the 3 s that the control log has, it must fit in a client's try, which is 15 s.
const statusTimeout = 8 * time.Second

// askAll fills in what each node says. A blob node's peer that has not answered it may only be
// slow, so while the verdict hangs on that, the node is asked again.
func askAll(ctx context.Context, nodes []memberStatus, version logtypes.Position, get func(context.Context, cluster.Member) ([]byte, error)) {
	deadline := time.Now().Add(statusTimeout)
	for round := range slowPeerRounds {
		forEachNodeUntil(ctx, deadline, len(nodes), func(ctx context.Context, i int) {
			if n := &nodes[i]; round == 0 || n.awaitsPeer() {
				n.ask(ctx, version, func() ([]byte, error) { return get(ctx, n.Member.Member) })
			}
		})
		fails := func(n memberStatus) bool { return !n.Ready || n.Unsafe != "" && !n.awaitsPeer() }
		if slices.ContainsFunc(nodes, fails) || !slices.ContainsFunc(nodes, memberStatus.awaitsPeer) {
			return
		}
	}
}

func (n memberStatus) awaitsPeer() bool {
	detail, _ := n.Detail.(map[string]any)
	return detail["silent"] != nil
}

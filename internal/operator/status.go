package operator

import (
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
)

// NodeStatus is a node's account of itself.
type NodeStatus struct {
	Ready    bool          `json:"ready"`
	Problem  string        `json:"problem,omitempty"`
	Warning  string        `json:"warning,omitempty"`
	Versions version.Range `json:"versions,omitzero"`
	// ViewAgeSeconds is how long ago the control log last confirmed the node's view.
	ViewAgeSeconds float64            `json:"view_age_seconds,omitempty"`
	Detail         any                `json:"detail,omitempty"`
	Vitals         map[string]float64 `json:"vitals,omitempty"`
}

type memberStatus struct {
	control.Member
	NodeStatus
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
		n.NodeStatus = NodeStatus{}
		if err == nil {
			err = json.Unmarshal(body, &n.NodeStatus)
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

// Status answers even while the control log is down, when it is needed most.
func (o *Operator) Status(ctx context.Context) (any, error) {
	reply := struct {
		Shards         int             `json:"shards"`
		Replicas       int             `json:"replicas"`
		ClusterVersion version.Cluster `json:"cluster_version"`
		ControlProblem string          `json:"control_problem,omitempty"`
		ZoneRisk       string          `json:"zone_risk,omitempty"`
		Nodes          []memberStatus  `json:"nodes"`
	}{Shards: o.Cluster.Shards, Replicas: o.Cluster.Replicas}
	if err := o.View.Sync(ctx); err != nil {
		reply.ControlProblem = apierr.From(err).Message
	}
	reply.ClusterVersion = o.View.ClusterVersion()
	list := o.View.MemberList()
	if !list.Read { // the founders may be long gone, and the nodes that the control log waits on have joined since
		list.Members = o.withListedNodes(list.Members)
	}
	for _, m := range list.Members {
		if m.Status != control.Removed {
			reply.Nodes = append(reply.Nodes, memberStatus{Member: m})
		}
	}
	askAll(ctx, reply.Nodes, list.Version, func(ctx context.Context, m cluster.Member) ([]byte, error) {
		return o.Nodes.call(ctx, http.MethodGet, m, "/v1/node", o.Cluster.AdminToken)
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

// zoneRisk is cluster.ZoneRisk for a running cluster, whose copies may not be where they belong.
func zoneRisk(nodes []memberStatus, replicas int) string {
	var active []cluster.Member
	for _, n := range nodes {
		if n.Status == control.Active {
			active = append(active, n.Member.Member)
		}
	}
	if risk := cluster.ZoneRisk(active, replicas); risk != "" || len(cluster.ZonesOf(active)) == 0 {
		return risk
	}
	for _, n := range nodes {
		if !n.Ready {
			return fmt.Sprintf("the loss of a zone may not be survived while %s in zone %s is not ready", n.Name, n.Zone)
		}
	}
	for _, n := range nodes {
		if n.Unsafe != "" && n.Role.Stores() {
			return "the loss of a zone may not be survived until all copies are where they belong"
		}
	}
	return ""
}

// ZonesPath is where a node gives the hosts' zones.
const ZonesPath = "/v1/node/zones"

// Zones returns the hosts' zones as a node knows them, or none if it does not answer.
func (n *Nodes) Zones(ctx context.Context, m cluster.Member, adminToken string) (zones cluster.Zones) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if body, err := n.call(ctx, http.MethodGet, m, ZonesPath, adminToken); err != nil || json.Unmarshal(body, &zones) != nil {
		return nil
	}
	return zones
}

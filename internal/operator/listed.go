package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// ListedNodes is the request and the reply of PUT /v1/node/listed.
type ListedNodes struct {
	Nodes []cluster.Node `json:"nodes"`
}

// CheckListed refuses a new log node that another's cluster file lacks. On an old disk, that one
// would not know to ask it where the logs have gone (docs/internals/log.md). One that is silent holds up nothing.
func (o *Operator) CheckListed(ctx context.Context, m cluster.Member) error {
	known := slices.ContainsFunc(o.View.Members(), func(other control.Member) bool { return other.Name == m.Name })
	if m.Role != cluster.Log || known {
		return nil
	}
	nodes := o.activeNodes(cluster.Log)
	hosts := make([]string, len(nodes))
	forEachNode(ctx, len(nodes), func(ctx context.Context, i int) {
		var file ListedNodes
		body, err := o.Nodes.send(ctx, http.MethodPut, nodes[i], "/v1/node/listed", o.Cluster.AdminToken, strings.NewReader("{}"))
		if err == nil && json.Unmarshal(body, &file) == nil && !slices.ContainsFunc(file.Nodes, func(n cluster.Node) bool { return n.Name == m.Name }) {
			hosts[i] = nodes[i].Host
		}
	})
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return host == "" })
	if len(hosts) > 0 {
		return apierr.New(apierr.Conflict, `a log node must be in every host's cluster file first: list %s, with "joins": true, on %s`, m.Name, strings.Join(hosts, ", "))
	}
	return nil
}

// successorsOf returns the running log nodes that wait to join, if a silent log node is to leave. They can't join
// until it has gone, since its cluster file does not list them. So its removal must not wait for them in turn.
func (o *Operator) successorsOf(ctx context.Context, leaver control.Member) (successors []cluster.Member) {
	if leaver.Role != cluster.Log {
		return nil
	}
	members, hosts := o.View.Members(), map[string]bool{}
	var others []cluster.Member
	for _, m := range members {
		if m.Role == cluster.Log && m.Status == control.Active && m.Name != leaver.Name {
			others, hosts[m.Host] = append(others, m.Member), true
		}
	}
	if len(hosts) >= o.Cluster.Replicas {
		return nil
	}
	listed, _ := o.Nodes.ListOnAll(ctx, others, o.Cluster.AdminToken, nil) // A joiner is in the file of each that answers.
	for _, n := range listed {
		if n.Role != cluster.Log || n.Retired || slices.ContainsFunc(members, func(m control.Member) bool { return m.Name == n.Name }) {
			continue
		}
		if _, runs := o.askStorage(ctx, control.Member{Member: n.Member}); runs {
			successors = append(successors, n.Member)
		}
	}
	if len(successors) > 0 {
		if _, answered := (removal{ask: o.askStorage}).askPatiently(ctx, leaver); answered {
			return nil
		}
	}
	return successors
}

// ListOnAll has each member put nodes in its cluster file. It returns the joiners and retired
// nodes of all those files, and an error for each member that did not do it.
func (n *Nodes) ListOnAll(ctx context.Context, members []cluster.Member, adminToken string, nodes []cluster.Node) ([]cluster.Node, []error) {
	request, err := json.Marshal(ListedNodes{Nodes: nodes})
	if err != nil {
		return nil, []error{err}
	}
	replies, errs := make([]ListedNodes, len(members)), make([]error, len(members))
	forEachNode(ctx, len(members), func(ctx context.Context, i int) {
		body, err := n.send(ctx, http.MethodPut, members[i], "/v1/node/listed", adminToken, bytes.NewReader(request))
		if err == nil {
			err = json.Unmarshal(body, &replies[i])
		}
		errs[i] = err
	})
	known := map[cluster.Node]bool{}
	var listed []cluster.Node
	var failures []error
	for i, reply := range replies {
		if errs[i] != nil {
			failures = append(failures, fmt.Errorf("%s: %w", members[i].Name, errs[i]))
		}
		for _, node := range reply.Nodes {
			if !known[node] {
				known[node] = true
				listed = append(listed, node)
			}
		}
	}
	return listed, failures
}

package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

// listedNodes is the request and the reply of PUT /v1/node/listed.
type listedNodes struct {
	Nodes []cluster.Node `json:"nodes"`
}

// listNodes puts nodes in this node's cluster file, and replies with the file's joiners and retired nodes.
func (s *server) listNodes(r *http.Request) (any, error) {
	var request listedNodes
	err := readJSON(r, &request)
	if err != nil {
		return nil, err
	}
	file, err := cluster.ListIn(s.ClusterPath, request.Nodes)
	if err != nil {
		return nil, apierr.New(apierr.Conflict, "cannot change %s: %v", s.ClusterPath, err)
	}
	return listedNodes{Nodes: file.Changes()}, nil
}

// ListOnAll has each member put nodes in its cluster file. It returns the joiners and retired
// nodes of all those files, and an error for each member that did not do it.
func (n *Nodes) ListOnAll(ctx context.Context, members []cluster.Member, adminToken string, nodes []cluster.Node) ([]cluster.Node, []error) {
	request, err := json.Marshal(listedNodes{Nodes: nodes})
	if err != nil {
		return nil, []error{err}
	}
	replies, errs := make([]listedNodes, len(members)), make([]error, len(members))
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

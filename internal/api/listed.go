package api

import (
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// listNodes puts nodes in this node's cluster file, and replies with the file's joiners and retired nodes.
func (s *server) listNodes(r *http.Request) (any, error) {
	var request operator.ListedNodes
	err := readJSON(r, &request)
	if err != nil {
		return nil, err
	}
	if len(request.Nodes) == 0 { // a question, which a read-only file can answer too
		file, err := cluster.Load(s.ClusterPath)
		if err != nil {
			return nil, apierr.New(apierr.Conflict, "cannot read %s: %v", s.ClusterPath, err)
		}
		return operator.ListedNodes{Nodes: file.Changes()}, nil
	}
	file, err := cluster.ListIn(s.ClusterPath, request.Nodes)
	if err != nil {
		return nil, apierr.New(apierr.Conflict, "cannot change %s: %v", s.ClusterPath, err)
	}
	return operator.ListedNodes{Nodes: file.Changes()}, nil
}

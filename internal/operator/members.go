package operator

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// MembersPath is where a node serves its KnownMembers.
const MembersPath = "/v1/node/members"

// KnownMembers is the cluster's members as one node knows them, without those that were removed.
type KnownMembers struct {
	Members []cluster.Member `json:"members"`
}

// KnownTo returns the members in a node's view.
func KnownTo(view *control.View) KnownMembers {
	reply := KnownMembers{Members: []cluster.Member{}}
	for _, m := range view.Members() {
		if m.Status != control.Removed {
			reply.Members = append(reply.Members, m.Member)
		}
	}
	return reply
}

// Members asks a node for the cluster's members. It returns none if the node does not answer.
func (n *Nodes) Members(ctx context.Context, m cluster.Member, adminToken string) []cluster.Member {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var reply KnownMembers
	if body, err := n.call(ctx, http.MethodGet, m, MembersPath, adminToken); err != nil || json.Unmarshal(body, &reply) != nil {
		return nil
	}
	return reply.Members
}

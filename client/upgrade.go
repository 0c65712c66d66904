package client

import (
	"context"
	"net/http"
)

// Versions are the cluster versions that a node speaks.
type Versions struct {
	Oldest int `json:"oldest"`
	Latest int `json:"latest"`
	// Floor is the version that a build must speak in order to start in the node's folder.
	Floor int `json:"floor"`
}

// FinalizeUpgrade makes the version of the build that every node runs active, and returns it. There is no way back.
func (c *Client) FinalizeUpgrade(ctx context.Context) (int, error) {
	var reply struct {
		ClusterVersion int `json:"cluster_version"`
	}
	err := c.callJSON(ctx, call{method: http.MethodPost, path: "/v1/cluster/upgrade/finalize"}, nil, &reply)
	return reply.ClusterVersion, err
}

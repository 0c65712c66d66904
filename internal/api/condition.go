package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/cluster"
)

const conditionPath = "/v1/node/condition"

// ErrSlow goes with ErrDegraded if the node's machine keeps stalling.
var ErrSlow = errors.New("its machine is slow")

// Condition is what a node compares itself with.
type Condition struct {
	Ready bool `json:"ready"`
	// Cordon is as in CordonHeader.
	Cordon string `json:"cordon,omitempty"`
	// Stalled is the share of the time in which the process has lately not run.
	Stalled float64 `json:"stalled"`
	// Spare is how much more a log node's tenants may keep on it, in bytes. It may be negative.
	Spare *int64 `json:"spare,omitempty"`
	// MemoryBytes is its budget, from cluster version 3 on.
	MemoryBytes int64 `json:"memory_bytes,omitempty"`
}

func (s *server) condition(*http.Request) (any, error) {
	c := Condition{Ready: s.health() == nil}
	if s.View.ClusterVersion() >= version.V3 {
		c.MemoryBytes = s.MemoryBytes
	}
	if s.Cordon != nil && s.Stalled != nil {
		c.Cordon, c.Stalled = s.Cordon(), s.Stalled()
	}
	if s.Spare != nil {
		c.Spare = new(s.Spare())
	}
	return c, nil
}

// Conditions asks each member for its own. One that does not answer is not ready.
func (n *Nodes) Conditions(ctx context.Context, members []cluster.Member, token string) []Condition {
	conditions := make([]Condition, len(members))
	forEachNode(ctx, len(members), func(ctx context.Context, i int) {
		if body, err := n.call(ctx, http.MethodGet, members[i], conditionPath, token); err == nil {
			_ = json.Unmarshal(body, &conditions[i])
		}
	})
	return conditions
}

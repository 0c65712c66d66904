package operator

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// Condition is what a node compares itself with.
type Condition struct {
	Ready bool `json:"ready"`
	// Cordon is as in httpserver.CordonHeader.
	Cordon string `json:"cordon,omitempty"`
	// Stalled is the share of the time in which the process has lately not run.
	Stalled float64 `json:"stalled"`
	// Machine is nil unless the node has lately been at work.
	Machine *Machine `json:"machine,omitempty"`
	// Spare is how much more a log node's tenants may keep on it, in bytes. It may be negative.
	Spare *int64 `json:"spare,omitempty"`
	// MemoryBytes is its budget.
	MemoryBytes int64 `json:"memory_bytes,omitempty"`
}

// Machine is how a node's processors have fared in the last few seconds.
type Machine struct {
	// Boot is the same for all nodes under one kernel.
	Boot string `json:"boot"`
	// Load is the share of their time that was not idle, and Stolen the part of that which a hypervisor took.
	Load   float64 `json:"load"`
	Stolen float64 `json:"stolen"`
}

// Conditions asks each member for its own. One that does not answer is not ready.
func (n *Nodes) Conditions(ctx context.Context, members []cluster.Member, token string) []Condition {
	conditions := make([]Condition, len(members))
	forEachNode(ctx, len(members), func(ctx context.Context, i int) {
		if body, err := n.call(ctx, http.MethodGet, members[i], httpserver.ConditionPath, token); err == nil {
			_ = json.Unmarshal(body, &conditions[i])
		}
	})
	return conditions
}

// IngestBudget returns the least budget of the ingest nodes that answer soon, or else zero.
func (o *Operator) IngestBudget(ctx context.Context) (least int64) {
	var members []cluster.Member
	for _, m := range o.View.Members() {
		if m.Role == cluster.Ingest && m.Status == control.Active {
			members = append(members, m.Member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/4)
	defer cancel()
	for _, c := range o.Nodes.Conditions(ctx, members, o.Cluster.AdminToken) {
		if c.MemoryBytes > 0 && (least == 0 || c.MemoryBytes < least) {
			least = c.MemoryBytes
		}
	}
	return least
}

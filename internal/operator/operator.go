// Package operator carries out what an operator asks of a whole cluster: its status, recovery, the removal of a node and an
// upgrade. It calls the other nodes' HTTP ports through Nodes. Package api has the handlers.
package operator

import (
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
)

// Config is what an Operator works with.
type Config struct {
	Cluster *cluster.File
	View    *control.View
	Nodes   *Nodes
	// Witness is set on the nodes that store nothing.
	Witness Witness
	// Reconciler and Shards are set on ingest nodes, which alone repair the cluster.
	Reconciler Reconciler
	Shards     Shards
}

// Operator acts on the cluster from one node.
type Operator struct {
	Config
	admin *control.Admin
	// reconciling keeps a repeated call from voiding the round that the first has begun.
	reconciling sync.Mutex
}

// New returns an Operator that changes the control state through admin.
func New(cfg Config, admin *control.Admin) *Operator { return &Operator{Config: cfg, admin: admin} }

// activeNodes returns the nodes of a role that have not been removed. The control log may be among
// those that wait, so the cluster file counts as well as the list of members.
func (o *Operator) activeNodes(role cluster.Role) (nodes []cluster.Member) {
	for _, m := range o.withListedNodes(o.View.Members()) {
		if m.Role == role && m.Status != control.Removed {
			nodes = append(nodes, m.Member)
		}
	}
	return nodes
}

// withListedNodes adds the cluster file's other nodes to the members, and counts its retired ones as removed.
func (o *Operator) withListedNodes(members []control.Member) []control.Member {
	for _, n := range o.Cluster.Nodes {
		i := slices.IndexFunc(members, func(m control.Member) bool { return m.Name == n.Name })
		switch {
		case i < 0 && !n.Retired:
			members = append(members, control.Member{Member: n.Member, Status: control.Active})
		case i >= 0 && n.Retired:
			members[i].Status = control.Removed
		}
	}
	return members
}

package log

import "github.com/lanternwatch/shardlog/internal/topology"

// Member is one log node.
type Member struct {
	// Name identifies the node for good.
	Name string
	// Addr is where others reach it.
	Addr string
	// Host and Zone are as in topology.Site.
	Host, Zone string
	// Draining asks the node to hand its replicas to others.
	Draining bool
}

// RuleFor returns the rule by which replicas are placed among the members.
func RuleFor(members []Member, replicas int) topology.Rule {
	var sites []topology.Site
	for _, m := range members {
		if !m.Draining {
			sites = append(sites, topology.Site{Host: m.Host, Zone: m.Zone})
		}
	}
	return topology.NewRule(replicas, sites)
}

// Cluster is what is fixed when the logs are created. Every node and client
// must be given the same.
type Cluster struct {
	// ID is written to the disks, so that a node refuses another cluster's.
	ID string
	// Shards is the number of data logs. The control log comes on top.
	Shards int
	// Replicas is the number of copies of each log: 1, 3 or 5.
	Replicas int
	// Founders are the nodes whose disks were formatted.
	Founders []Member
}

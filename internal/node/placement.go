package node

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/balance"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/retention"
)

// watchOverrides has set called with a role's overrides whenever they may have changed.
func (n *node) watchOverrides(role cluster.Role, set func(place.Overrides)) {
	n.watchers.Placement = append(n.watchers.Placement, func() {
		table, _ := n.view.Placement().Table(role)
		set(table.Overrides())
	})
}

// queryHosts returns a function that tells on which host a shard's queries run.
func (n *node) queryHosts() func(logtypes.Shard) string {
	var table atomic.Pointer[place.Table]
	table.Store(place.NewTable(queryMembers.founders(n.file)))
	queryMembers.watch(n, func(nodes []place.Node) { table.Store(table.Load().WithNodes(nodes)) })
	n.watchOverrides(cluster.Query, func(o place.Overrides) { table.Store(table.Load().WithOverrides(o)) })
	return func(s logtypes.Shard) string {
		if ranked := table.Load().Rank(s); len(ranked) > 0 {
			return ranked[0].Host
		}
		return ""
	}
}

// spansMachines is false if all nodes share the same processors, so that moving shards would gain nothing.
func (n *node) spansMachines() bool {
	return slices.ContainsFunc(n.file.Nodes, func(other cluster.Node) bool { return other.Machine() != n.self.Machine() })
}

// balance runs on a single machine too if the cluster is in a hurry, so that tests meet moves.
func (n *node) balance(worker *retention.Node) {
	if n.spansMachines() || n.file.Hurry {
		cfg := balance.Config{View: n.view, Admin: control.NewAdmin(n.view, n.file.Replicas), Work: worker.Work, Hurry: n.file.Hurry}
		n.tasks = append(n.tasks, balance.New(cfg, n.logger, n.metrics).Run)
	}
}

// reportBusy leaves a hurried cluster to go by loads alone, since a reading takes a minute.
func (n *node) reportBusy() {
	if !n.spansMachines() || n.file.Hurry {
		return
	}
	gauge := balance.Gauge{View: n.view, Admin: control.NewAdmin(n.view, n.file.Replicas), Self: n.self.Member, Read: new(loadMeter).Load}
	n.tasks = append(n.tasks, func(ctx context.Context) error { return gauge.Run(ctx, n.logger) })
}

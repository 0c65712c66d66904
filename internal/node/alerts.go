package node

import (
	"context"
	"net"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/gateway/prom"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// ownAddresses returns a function that lists every port of the cluster, later members' too.
func (n *node) ownAddresses(fronts []string) func() []string {
	listed := slices.Clone(fronts)
	for _, other := range n.file.Nodes {
		listed = append(listed, other.HTTP, other.RPC, other.RPCListen, other.Postgres)
	}
	return func() []string {
		own := slices.Clone(listed)
		for _, m := range n.view.Members() {
			own = append(own, m.HTTP, m.RPC, m.Postgres)
		}
		return append(own, onEveryMachine(fronts, own)...)
	}
}

// onEveryMachine returns the fronts' ports on the machines of all the addresses. Nothing lists
// other hosts' fronts, but behind one load balancer they mostly share a port.
func onEveryMachine(fronts, addresses []string) (all []string) {
	for _, front := range fronts {
		_, port, _ := net.SplitHostPort(front)
		for _, address := range addresses {
			if machine, _, err := net.SplitHostPort(address); err == nil {
				all = append(all, net.JoinHostPort(machine, port))
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (n *node) alertStore(queryNodes *rpc.Pool) *alert.Store {
	peers := alert.NewPeers(queryNodes, queryMembers.founders(n.file))
	queryMembers.watch(n, peers.SetMembers)
	return &alert.Store{Log: n.log, Layout: n.layout(), Policy: n.notifyPolicy, Peers: peers, Redactor: notify.Redactor{Key: n.file.Secret}, PublicURL: n.site.PublicURL, Clock: n.clock,
		ClusterVersion: n.view.ClusterVersion, CheckPromQL: prom.CheckRule}
}

func (n *node) evaluateAlerts(queries *query.Node, server *rpc.Server, queryNodes *rpc.Pool) {
	n.api.Alerts = n.alertStore(queryNodes)
	if n.file.MuteAlerts {
		n.logger.Warn("alerts are muted: rules are evaluated, and nobody is notified")
	}
	evaluator := n.runEvaluator(alert.Config{Server: server, Queries: queries, PromQL: prom.NewEngine(queries).AnswerRule, Dir: n.dir, Cordoned: n.cordoned,
		MetricsOf: prom.MetricsOf, IngestNodes: n.ingestPeers(queryNodes)})
	n.handovers = append(n.handovers, evaluator.Leave)
}

// watchQueryNodes has an ingest node tell rules' targets when no query node runs. server is nil if the node has no RPC port.
func (n *node) watchQueryNodes(role *ingest.Node, server *rpc.Server, pool *rpc.Pool) {
	takesWrites := func() error { return firstError(n.checks) }
	n.runEvaluator(alert.Config{Server: server, Watchdogs: n.ingestPeers(pool), TakesWrites: takesWrites, Stalls: role.Stalls})
}

func (n *node) ingestPeers(pool *rpc.Pool) *alert.Peers {
	peers := alert.NewPeers(pool, ingestMembers.founders(n.file))
	ingestMembers.watch(n, peers.SetMembers)
	return peers
}

// runEvaluator fills in what the roles' evaluators have in common.
func (n *node) runEvaluator(cfg alert.Config) *alert.Evaluator {
	cfg.Notifier = notify.NewClient(n.notifyPolicy)
	cfg.Notifier.PublicURL, cfg.Notifier.Sender = n.site.PublicURL, notify.SenderOf(n.file.ID)
	cfg.Notifier.Relay = func(ctx context.Context, call notify.RelayedCall) (notify.RelayedReply, error) {
		return cfg.Peers.Relay(ctx, n.self.Host, call)
	}
	n.closers = append(n.closers, cfg.Notifier.Close)
	cfg.Name, cfg.Log, cfg.Layout, cfg.View, cfg.Peers = n.self.Name, n.log, n.layout(), n.view, n.api.Alerts.Peers
	cfg.Clock, cfg.Hurry, cfg.Muted = n.clock, n.file.Hurry, n.file.MuteAlerts
	evaluator := alert.NewEvaluator(cfg, n.logger, n.metrics)
	n.tasks = append(n.tasks, evaluator.Run)
	return evaluator
}

package node

import (
	"net"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert"
	"github.com/lanternwatch/shardlog/internal/alert/notify"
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
		ClusterVersion: n.view.ClusterVersion}
}

func (n *node) evaluateAlerts(queries alert.Queries, server *rpc.Server, queryNodes *rpc.Pool) {
	n.api.Alerts = n.alertStore(queryNodes)
	notifier := notify.NewClient(n.notifyPolicy)
	notifier.PublicURL = n.site.PublicURL
	notifier.Sender = notify.SenderOf(n.file.ID)
	if n.file.MuteAlerts {
		n.logger.Warn("alerts are muted: rules are evaluated, and nobody is notified")
	}
	n.closers = append(n.closers, notifier.Close)
	evaluator := alert.NewEvaluator(alert.Config{
		Name: n.self.Name, Log: n.log, Layout: n.layout(), View: n.view, Peers: n.api.Alerts.Peers,
		Server: server, Queries: queries, Notifier: notifier, Clock: n.clock, Hurry: n.file.Hurry, Dir: n.dir, Cordoned: n.cordoned,
		Muted: n.file.MuteAlerts, ClusterVersion: n.view.ClusterVersion,
	}, n.logger, n.metrics)
	n.tasks = append(n.tasks, evaluator.Run)
	n.handovers = append(n.handovers, evaluator.Leave)
}

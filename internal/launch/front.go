package launch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/operator"
	"github.com/lanternwatch/shardlog/internal/proxy"
)

const (
	// frontLinger is how long a load balancer gets to notice that a host is stopping.
	frontLinger, hurriedFrontLinger = 10 * time.Second, 2 * time.Second
	// frontStop, from the signal on, is the most that the calls under way get.
	frontStop = 40 * time.Second
	// rereadEvery is how often a front looks for nodes that have joined or left.
	rereadEvery = 5 * time.Second
)

// front is a host's address for any call. It passes them on to the ingest and query nodes, on any host.
type front struct {
	port     *net.TCPListener
	server   *http.Server
	lameDuck httpserver.LameDuck
	linger   time.Duration
	cancel   context.CancelFunc
}

// serveFront serves until close is called. Its /metrics are those of own.
func serveFront(addr, path string, file *cluster.File, own []cluster.Node, identity *certs.Identity, log *slog.Logger) (*front, error) {
	if err := file.MayListen(addr); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: choose another address with --listen", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f := &front{port: listener.(*net.TCPListener), linger: frontLinger, cancel: cancel}
	if file.Hurry {
		f.linger = hurriedFrontLinger
	}
	p := proxy.New(activeMembers(file.Nodes), activeMembers(own), identity.Peer(), log).Of(file).On(own[0].Host, f.lameDuck.Stopping)
	go p.Watch(ctx)
	go followMembers(ctx, p, path, file, own, operator.NewNodes(identity.Peer()).Of(file))
	f.server = httpserver.New(f.lameDuck.Wrap(p), 0, nil, log)
	go f.server.Serve(httpserver.NewListener(listener, identity.HTTP())) // it ends with close
	return f, nil
}

// followMembers keeps the proxy's list of nodes current until ctx ends. It goes by the cluster file, and by the
// control log as the host's own nodes know it, since the file lacks the hosts that joined while this one was away.
func followMembers(ctx context.Context, p *proxy.Proxy, path string, file *cluster.File, own []cluster.Node, nodes *operator.Nodes) {
	listed, zones := file.Nodes, cluster.Zones{}
	var known []cluster.Member
	for again := true; again; again = beat.Sleep(ctx, rereadEvery) {
		asked := own[rand.N(len(own))].Member
		zones = zones.With(nodes.Zones(ctx, asked, file.AdminToken))
		if members := nodes.Members(ctx, asked, file.AdminToken); members != nil {
			known = members
		}
		if now, err := cluster.Load(path); err == nil && now.ID == file.ID {
			listed = now.Nodes
		}
		members := withUnlisted(listed, known)
		for i, m := range members {
			members[i].Zone = cmp.Or(zones[m.Host], m.Zone)
		}
		p.SetMembers(members)
	}
}

// withUnlisted returns the listed nodes that are not retired, and the known members that are not listed at all.
func withUnlisted(listed []cluster.Node, known []cluster.Member) []cluster.Member {
	members := activeMembers(listed)
	for _, m := range known {
		if !slices.ContainsFunc(listed, func(n cluster.Node) bool { return n.Name == m.Name }) {
			members = append(members, m)
		}
	}
	return members
}

// leave fails /readyz, and returns once clients have gone to other hosts.
func (f *front) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, frontStop)
	defer cancel()
	f.lameDuck.Begin()
	until := time.Now().Add(f.linger)
	// A load balancer that has been probing may send a call at any moment until it notices, however few have come.
	if f.lameDuck.Probes.Within(frontLinger) && f.lameDuck.Calls.Within(time.Minute) {
		beat.Sleep(ctx, f.linger)
	}
	f.lameDuck.Drain(ctx, f.port, until)
}

func (f *front) close() {
	f.server.Close()
	f.cancel()
}

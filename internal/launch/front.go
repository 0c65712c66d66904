package launch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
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
	// rereadEvery is how often a front looks in the cluster file for nodes that have joined or left.
	rereadEvery = 5 * time.Second
)

// front is a host's address for any call. It passes them on to the file's ingest and query nodes, on any host.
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
	go func() {
		nodes, zones := operator.NewNodes(identity.Peer()).Of(file), cluster.Zones{}
		for again := true; again; again = beat.Sleep(ctx, rereadEvery) {
			zones = zones.With(nodes.Zones(ctx, own[rand.N(len(own))].Member, file.AdminToken))
			if now, err := cluster.Load(path); err == nil && now.ID == file.ID {
				members := activeMembers(now.Nodes)
				for i, m := range members {
					members[i].Zone = cmp.Or(zones[m.Host], m.Zone)
				}
				p.SetMembers(members)
			}
		}
	}()
	f.server = httpserver.New(f.lameDuck.Wrap(p), 0, nil, log)
	go f.server.Serve(httpserver.NewListener(listener, identity.HTTP())) // it ends with close
	return f, nil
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

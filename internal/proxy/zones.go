package proxy

import (
	"context"
	"net"

	"github.com/lanternwatch/shardlog/internal/cluster"
)

// spillAt is how many more calls than twice a farther node's a node of the proxy's zone may have in flight.
const spillAt = 64

// pick keeps a call in the proxy's zone, since clouds charge for bytes that leave it,
// unless no node there is ready, or they are far busier than the rest.
func (p *pool) pick(tried []*backend) *backend {
	near, anywhere := pickAmong(p.near, tried), pickAmong(p.backends, tried)
	if near != nil && health(near.health.Load()) == ready && near.inFlight.Load() <= 2*anywhere.inFlight.Load()+spillAt {
		return near
	}
	return anywhere
}

// farAddresses returns those of the nodes in other zones.
func (p *Proxy) farAddresses() map[string]bool {
	far := map[string]bool{}
	for _, role := range []cluster.Role{cluster.Ingest, cluster.Query} {
		for _, b := range p.pool(role).far {
			far[b.member.HTTP] = true
		}
	}
	return far
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func (p *Proxy) metered(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return p.scraper.crossZone.Track(conn, address), err
	}
}

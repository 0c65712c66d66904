package logserver_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/log/logclient"
)

// gatedConn loses what is written to it while its gate is shut.
type gatedConn struct {
	net.Conn
	shut *atomic.Bool
}

func (c gatedConn) Write(p []byte) (int, error) {
	if c.shut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// A node's port takes nothing more, while the connections that it has made still work.
func TestALogNodeWhosePortIsBlockedGivesUpItsLogs(t *testing.T) {
	t.Parallel()
	for name, keepsOpen := range map[string]bool{"all traffic": false, "new connections": true} {
		for victim := range 3 {
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				var blocked atomic.Bool
				c := newCluster(t, 3, 3, 16, func(c *cluster) {
					port := c.nodes[victim].Addr
					c.dial = func(ctx context.Context, addr string) (net.Conn, error) {
						conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
						if err == nil && addr == port && (!keepsOpen || blocked.Load()) {
							conn = gatedConn{conn, &blocked}
						}
						return conn, err
					}
				})
				server := c.nodes[victim].server
				c.await("sequencers on the node", func() error { return expect(server.Status().Sequencers > 0, "it has none") })
				blocked.Store(true)
				calls := credentials
				calls.Dial = c.dial
				c.client.Close()
				c.client = logclient.New(logclient.Config{Cluster: c.spec, RPC: calls}, logger(), nil)
				c.write(3, 100)
				c.verify()

				blocked.Store(false)
				c.await("the node to take logs back", func() error { return expect(server.Status().Sequencers > 0, "it has none") })
			})
		}
	}
}

package logserver_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
)

type countingConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestPeersSendBothWaysOnOneConnection(t *testing.T) {
	var read atomic.Int64 // by those that dialled
	c := newCluster(t, 3, 3, 6, func(c *cluster) {
		c.dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return countingConn{conn, &read}, err
		}
	})
	c.await("frames to come back on a dialled connection", func() error {
		c.write(1, 4<<10)
		if read.Load() < 16<<10 {
			return fmt.Errorf("only %d bytes have", read.Load())
		}
		return nil
	})
}

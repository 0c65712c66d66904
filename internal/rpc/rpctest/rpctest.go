// Package rpctest runs servers over pipes in memory, which a simulated clock can wait for.
package rpctest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/lanternwatch/shardlog/internal/rpc"
)

// Network connects the servers and pools that are made with its Config. The zero Network is ready.
type Network struct{ listeners sync.Map }

// Config dials the network's servers.
func (n *Network) Config() rpc.Config {
	return rpc.Config{Cluster: "test", Secret: "secret", Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		found, ok := n.listeners.Load(addr)
		if !ok {
			return nil, net.ErrClosed
		}
		l := found.(*listener)
		near, far := net.Pipe()
		select {
		case l.accepted <- far:
			return near, nil
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}}
}

// Serve runs a server at an address until the test ends.
func (n *Network) Serve(t *testing.T, addr string) *rpc.Server {
	l := &listener{accepted: make(chan net.Conn), closed: make(chan struct{})}
	n.listeners.Store(addr, l)
	server := rpc.NewServer(n.Config(), slog.New(slog.DiscardHandler))
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), l) })
	t.Cleanup(serving.Wait)
	return server
}

type listener struct {
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

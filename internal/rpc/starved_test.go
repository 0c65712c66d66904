package rpc_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

// lateReader is the connection of a process that gets round to reading only after a while.
type lateReader struct {
	net.Conn
	lag *atomic.Int64
}

func (c lateReader) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(c.lag.Swap(0)))
	return n, err
}

// RF1: starved writers put their copies on stand-ins, so that the blob nodes never stopped moving them.
func TestAStarvedCallerDoesNotTakeItsOwnDelayForSilence(t *testing.T) {
	for _, x := range []struct {
		coreWait        float64
		lag             time.Duration
		suspected, dead bool
	}{{1, 2 * time.Second, true, false}, {100, 2 * time.Second, false, false}, {1, 6 * time.Second, true, true}, {100, 6 * time.Second, true, false}, {1e6, 20 * time.Second, true, true}} {
		simtime.Test(t, func(t *testing.T) {
			var network rpctest.Network
			network.Serve(t, "peer").Handle("echo", func(_ context.Context, req []byte) ([]byte, error) { return req, nil })
			var lag atomic.Int64
			cfg := network.Config()
			cfg.CoreWait = func() float64 { return x.coreWait }
			cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := network.Config().Dial(ctx, addr)
				return lateReader{conn, &lag}, err
			}
			pool := rpc.NewPool(cfg)
			defer pool.Close()
			if _, err := pool.Call(t.Context(), "peer", "echo"); err != nil {
				t.Fatal(err)
			}
			lag.Store(int64(x.lag))
			var suspected atomic.Bool
			for at := 100 * time.Millisecond; at < x.lag; at += 100 * time.Millisecond {
				time.AfterFunc(at, func() { suspected.CompareAndSwap(false, pool.Suspect("peer")) })
			}
			_, err := pool.Call(t.Context(), "peer", "echo")
			if suspected.Load() != x.suspected || errors.Is(err, rpc.ErrUnreachable) != x.dead {
				t.Errorf("%+v: suspected %v, and the call gave %v", x, suspected.Load(), err)
			}
		})
	}
}

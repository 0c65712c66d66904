package blobclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

// The slow node is on the client's own host, where it would most like to write and to read.
func TestASlowNodeIsLeftAndTakenBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const gap, delay = 50 * time.Millisecond, time.Second
		var (
			network    rpctest.Network
			members    []blob.Member
			slow       atomic.Bool
			puts, gets atomic.Int64 // of the slow node
		)
		for i := range 9 {
			name := fmt.Sprint("blob-", i)
			members = append(members, blob.Member{Name: name, Host: name, Addr: name})
			serve := func(ctx context.Context, calls *atomic.Int64) {
				if i == 0 {
					calls.Add(1)
				}
				if i == 0 && slow.Load() {
					select {
					case <-time.After(delay):
					case <-ctx.Done():
					}
				}
			}
			server := network.Serve(t, name)
			server.Handle(protocol.MethodPut, func(ctx context.Context, request []byte) ([]byte, error) {
				serve(ctx, &puts)
				copies, err := protocol.DecodePuts(request)
				return make(protocol.Results, len(copies)).Encode(), err
			})
			server.Handle(protocol.MethodGet, func(ctx context.Context, request []byte) (reply []byte, err error) {
				serve(ctx, &gets)
				get, err := protocol.DecodeGet(request)
				for _, part := range (protocol.GetReply{Outcome: protocol.Found, Size: 1, Span: checksum.Seal(get.Name, []byte("x"))}).Encode() {
					reply = append(reply, part...)
				}
				return reply, err
			})
		}
		readOn := func(logtypes.Shard) string { return "blob-0" }
		c, err := New(Config{RPC: network.Config(), Members: members, Replicas: 3, Host: "blob-0", ReadOn: readOn}, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		nameOf := func(i int) string { return fmt.Sprintf("s/1/%021x%03x", i, c.Advise(0)) }
		nearby := nameOf(0)
		// load returns the percentage of its puts and its gets that went to the slow node.
		load := func(rounds int) (int, int) {
			puts.Store(0)
			gets.Store(0)
			for i := range rounds {
				time.Sleep(gap)
				err := c.Put(t.Context(), nameOf(i), []byte("x"))
				if err == nil {
					_, err = c.Get(t.Context(), nearby, 0, 1)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(gap)
			return 100 * int(puts.Load()) / rounds, 100 * int(gets.Load()) / rounds
		}
		slow.Store(true)
		load(20)
		if put, got := load(1200); put > 1 || got > 1 {
			t.Errorf("the slow node still has %d%% of the puts and %d%% of the gets", put, got)
		}
		slow.Store(false)
		load(400)
		if put, got := load(100); put != 100 || got != 100 {
			t.Errorf("the node has recovered, but has %d%% of the puts and %d%% of the gets", put, got)
		}
	})
}

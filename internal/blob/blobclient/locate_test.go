package blobclient

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

// REV3.
func TestACodedObjectIsReadFromNodesThatAreAllSlow(t *testing.T) {
	const name = "s/1/000000000000000000000001"
	object := bytes.Repeat([]byte("events "), 5000)
	layout := stripe.Layout{Scheme: stripe.Scheme{Data: 4, Parity: 2}, Size: uint32(len(object))}
	fragments, err := layout.Scheme.Encode(object)
	if err != nil {
		t.Fatal(err)
	}
	simtime.Test(t, func(t *testing.T) {
		var network rpctest.Network
		var members []blob.Member
		for i, data := range fragments {
			node, part := fmt.Sprint("blob-", i), stripe.Fragment{Object: name, Layout: layout, Index: i}.Name()
			members = append(members, blob.Member{Name: node, Host: node, Addr: node})
			server := network.Serve(t, node)
			server.Handle(protocol.MethodSurvey, func(ctx context.Context, _ []byte) ([]byte, error) {
				held := protocol.Holding{Parts: []protocol.Part{{Entry: protocol.Entry{Name: part, Size: uint32(len(data))}}}}
				return late(ctx, protocol.SurveyReply{Holdings: []protocol.Holding{held}}.Encode())
			})
			server.Handle(protocol.MethodGet, func(ctx context.Context, request []byte) ([]byte, error) {
				reply := protocol.GetReply{Outcome: protocol.Coded, Layout: layout}
				if get, err := protocol.DecodeGet(request); err == nil && get.Name == part {
					reply = protocol.GetReply{Outcome: protocol.Found, Size: int64(len(data)), Span: checksum.Seal(part, data)}
				}
				return late(ctx, slices.Concat(reply.Encode()...))
			})
		}
		c, err := New(Config{RPC: network.Config(), Members: members, Replicas: 3}, slog.New(slog.DiscardHandler), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if got, err := c.Get(t.Context(), name, 0, layout.FragmentBytes()); err != nil || !bytes.Equal(got, fragments[0]) {
			t.Errorf("got %d of %d bytes: %v", len(got), len(fragments[0]), err)
		}
	})
}

func late(ctx context.Context, reply []byte) ([]byte, error) {
	select {
	case <-time.After(2 * protocol.SearchTimeout):
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

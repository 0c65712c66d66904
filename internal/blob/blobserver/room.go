package blobserver

import (
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

// room gives the bytes that each node can spare for new forms of the objects in one survey. It asks when it is first needed.
type room func() []int64

func (r *round) newRoom(ctx context.Context) room {
	return sync.OnceValue(func() []int64 {
		own := sync.OnceValue(func() protocol.Room { return protocol.Room(r.server.volume.Headroom()) })
		bytes := make([]int64, len(r.Members))
		if !r.atV3 { // peers can't be asked yet, and should have equal disks
			for n := range bytes {
				bytes[n] = int64(own())
			}
			return bytes
		}
		for n, spare := range askAll(ctx, r, protocol.MethodRoom, nil, own, protocol.DecodeRoom) {
			if n >= 0 {
				bytes[n] = int64(spare)
			}
		}
		return bytes
	})
}

// claim reports whether every missing part of a goal has room, and if so sets that aside.
func (room room) claim(c *census, form stripe.Layout, goal []placed) bool {
	size := int64(form.Size)
	if form.Valid() {
		size = form.FragmentBytes()
	}
	var nodes []placement.Node
	for _, want := range goal {
		if want.node == nowhere || !c.lacks(want) {
			continue
		}
		if room()[want.node] < size {
			return false
		}
		nodes = append(nodes, want.node)
	}
	for _, n := range nodes {
		room()[n] -= size * int64(len(room())) // every node may be doing the same, for other objects
	}
	return true
}

func (s *Server) handleRoom(context.Context, []byte) (rpc.Reply, error) {
	return replyOf(protocol.Room(s.volume.Headroom()).Encode()), nil
}

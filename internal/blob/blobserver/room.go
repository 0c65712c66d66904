package blobserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/wire"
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
		for n, spare := range askAll(ctx, r, protocol.MethodRoom, nil, own, protocol.DecodeRoom) {
			if n >= 0 {
				bytes[n] = int64(spare)
			}
		}
		return bytes
	})
}

// reserve reports whether every missing part of a goal has room, and if so sets that aside.
func (room room) reserve(c *census, form stripe.Layout, goal []placed) bool {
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

// To rebuild a third zone's parts in the other two takes half as much room again, which may be more than they have.
// So in two zones, repair goes past the headroom only until an object can lose another host.

// lacksAZone reports whether there are zones, and the nodes that answer are in two at most.
func (r *round) lacksAZone() bool {
	zones := map[string]bool{}
	for n, member := range r.Members {
		if !member.Draining && !r.silent[n].Load() {
			zones[member.Zone] = true
		}
	}
	return r.Rule.HeedsZones() && len(zones) < 3
}

// ration takes the parts for which there is no room out of a goal, but for those that the object needs to have a spare one.
func (r *round) ration(c *census, room room, spare int) {
	for i, want := range c.goal {
		switch {
		case !c.lacks(want) || !r.takes(want.node):
		case room.reserve(c, c.layout, c.goal[i:i+1]) || spare < 1:
			spare++
		case slices.ContainsFunc(c.parts, func(p heldPart) bool { return want == placed{p.Name, p.node} }): // it replaces a damaged one
		default:
			c.goal[i].node, c.cramped = nowhere, true
		}
	}
}

// repeatsZone reports whether this node's copy of a group is the last, and comes after another in its zone.
func (r *assignment) repeatsZone(g placement.Group) bool {
	holders := r.holders[g]
	for i := len(holders) - 1; r.Replicas >= 3 && len(holders) == r.Replicas && i > 0; i-- {
		if slices.ContainsFunc(holders[:i], func(n placement.Node) bool { return r.SharesZone(n, holders[i]) }) {
			return r.member && holders[i] == r.self
		}
	}
	return false
}

// rationCopies returns a function that reports whether a missing copy is to be fetched, and sets its room aside.
func (s *Server) rationCopies() func(protocol.Entry) bool {
	r := s.peers.assignment.Load()
	if !r.Rule.HeedsZones() || r.Rule.SurvivesAZone() {
		return func(protocol.Entry) bool { return true }
	}
	room := s.volume.Headroom()
	return func(e protocol.Entry) bool {
		if _, damaged := s.volume.Stat(e.Name); damaged || !r.repeatsZone(placement.GroupOf(e.Name)) {
			return true
		}
		if room < int64(e.Size) {
			s.rationedAt.Store(new(time.Now()))
			return false
		}
		room -= int64(e.Size) * int64(len(r.Members)) // every peer may be offering others
		return true
	}
}

// isCramped reports whether some part has lately been left where it is, or missing, for want of room.
func (s *Server) isCramped() bool {
	at, r := s.rationedAt.Load(), s.coder.last.Load()
	return at != nil && time.Since(*at) < stallRounds*s.pace.CompareEvery || r != nil && r.cramped.Load() > 0
}

func (s *Server) handleRoom(context.Context, []byte) (rpc.Reply, error) {
	return replyOf(protocol.Room(s.volume.Headroom()).Encode()), nil
}

func (s *Server) handleRefused(context.Context, []byte) (rpc.Reply, error) {
	return replyOf(wire.AppendBool(nil, s.volume.HasRefusedLately())), nil
}

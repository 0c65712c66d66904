package shard

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	// ThinnedSpacing is the most that two events of a thinned claim lay apart in their batch.
	ThinnedSpacing = 32

	// The block of a claim that is younger than youngClaim may be on its way. If the claim were forgotten, the next lookup
	// would fence that block out, and busy writers would stop each other. So up to maxYoungWeight of them may pass the room.
	youngClaim     = 2 * time.Second
	maxYoungWeight = 1 << 18
)

// heldClaims are a dataset's claims. A marked one that loses its room is forgotten. One of cluster version 3 is thinned
// to a few of its events instead, for as long as a quarter of the room holds those. They show that a batch is a resend.
type heldClaims struct {
	whole, thinned claimTable
	// room is that of the last marked Claim, if young claims have passed it. isOverRoom says so.
	room       uint64
	isOverRoom bool
}

func (c *claim) isYoung(now logtypes.Time) bool { return c.Marked && now < c.made.Add(youngClaim) }

func (h *heldClaims) weight() uint64  { return h.whole.weight + h.thinned.weight }
func (h *heldClaims) isIndexed() bool { return h.whole.isIndexed() && h.thinned.isIndexed() }

func (h *heldClaims) find(e EventID) *claim {
	if held := h.whole.find(e); held != nil {
		return held
	}
	return h.thinned.find(e)
}

// forget drops the claims that are kept from before horizon, and leaves the rest no more weight than room.
func (h *heldClaims) forget(horizon logtypes.Time, room uint64, into *forgotten) {
	h.whole.forget(horizon, math.MaxUint64, into)
	h.thinned.forget(horizon, room/4, into)
	left := h.whole.weight
	for _, c := range h.whole.claims {
		if left+h.thinned.weight <= room {
			break
		}
		left -= c.weight()
		if !c.Marked {
			h.thinned.add(h.thin(c))
			h.thinned.forget(horizon, room/4, into)
		}
	}
	h.whole.forget(horizon, left, into)
}

// spared returns the weight of the latest claims that must stay whatever the room.
// They reach back to the first that is an earlier part of the block's own, or is young and may be on its way.
func (m *Machine) spared(h *heldClaims, block BlobID) (weight uint64) {
	var later uint64
	for _, c := range slices.Backward(h.whole.claims) {
		later += c.weight()
		if c.Blob != block && (!c.isYoung(m.catalog.Time) || later > maxYoungWeight) {
			break
		}
		if _, hasVerdict := m.uploads[c.Blob]; !hasVerdict { // which only a block of the home's own can have here
			weight = later
		}
	}
	return weight
}

// makeRoom forgets claims for a marked Claim of a block.
func (m *Machine) makeRoom(mem *memory, horizon logtypes.Time, room uint64, block BlobID) {
	h, allowed := &mem.claims, room
	if h.weight() > room {
		if spared := m.spared(h, block); spared > 0 {
			allowed = max(room, spared+h.thinned.weight)
		}
	}
	h.forget(horizon, allowed, &mem.forgotten)
	h.room, h.isOverRoom = 0, allowed > room
	if h.isOverRoom {
		h.room = room
	}
}

// sweepClaims drops the claims whose window has ended, and those that passed the room once the dataset has gone quiet.
func (m *Machine) sweepClaims(mem *memory, horizon logtypes.Time) {
	h := &mem.claims
	if held := h.whole.claims; h.isOverRoom && (len(held) == 0 || !held[len(held)-1].isYoung(m.catalog.Time)) {
		m.makeRoom(mem, horizon, h.room, BlobID{})
		return
	}
	h.forget(horizon, math.MaxUint64, &mem.forgotten)
}

func (h *heldClaims) roomSection() codec.Section {
	return codec.Optional(tagClaimRoom, h.isOverRoom, func(c *codec.Codec) {
		c.Flag(&h.isOverRoom)
		codec.Number(c, &h.room)
	})
}

// rewind starts no claim's window after now, since one that is dated ahead would keep all those behind it.
func (h *heldClaims) rewind(now logtypes.Time) {
	for _, t := range []*claimTable{&h.whole, &h.thinned} {
		t.claims = slices.Clone(t.claims)
		for i := range t.claims {
			t.claims[i].kept, t.claims[i].made = min(t.claims[i].kept, now), min(t.claims[i].made, now)
		}
	}
}

// thin also keeps the events that an earlier thinned claim has, which would otherwise fall back to that.
func (h *heldClaims) thin(c claim) claim {
	var kept []EventID
	for i, e := range c.events {
		if i%ThinnedSpacing == 0 || i == len(c.events)-1 || h.thinned.find(e) != nil {
			kept = append(kept, e)
		}
	}
	c.Thinned, c.events = len(kept) < len(c.events), kept
	return c
}

package shard

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// ThinnedSpacing is the most that two events of a thinned claim lay apart in their batch.
const ThinnedSpacing = 32

// heldClaims are a dataset's claims. One that has lost its room is thinned to a few of its events, for as long as a
// quarter of the room holds those. They show that a batch is a resend, which would otherwise count
// twice, and push out the claims that the next batches need.
type heldClaims struct{ whole, thinned claimTable }

func (h *heldClaims) weight() uint64  { return h.whole.weight + h.thinned.weight }
func (h *heldClaims) isIndexed() bool { return h.whole.isIndexed() && h.thinned.isIndexed() }

func (h *heldClaims) find(e EventID) *claim {
	if held := h.whole.find(e); held != nil {
		return held
	}
	return h.thinned.find(e)
}

// forget drops the claims that are kept from before horizon, and leaves the rest no more weight than room.
func (h *heldClaims) forget(horizon logtypes.Time, room uint64) {
	h.whole.forget(horizon, math.MaxUint64)
	h.thinned.forget(horizon, room/4)
	left := h.whole.weight
	for _, c := range h.whole.claims {
		if left+h.thinned.weight <= room {
			break
		}
		left -= c.weight()
		h.thinned.add(h.thin(c))
		h.thinned.forget(horizon, room/4)
	}
	h.whole.forget(horizon, left)
}

// rewind starts no claim's window after now, since one that is dated ahead would keep all those behind it.
func (h *heldClaims) rewind(now logtypes.Time) {
	for _, t := range []*claimTable{&h.whole, &h.thinned} {
		t.claims = slices.Clone(t.claims)
		for i := range t.claims {
			t.claims[i].kept = min(t.claims[i].kept, now)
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

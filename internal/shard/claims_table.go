package shard

import (
	"maps"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// claimWeight is what a claim takes besides its events, counted in events.
const claimWeight = 4

// A claim is one batch's hold on some events. It never changes.
type claim struct {
	Claimant
	// kept is as in a Receipt.
	kept   logtypes.Time
	events []EventID
	// These are zero unless it is Marked. made is its record's stamp, and times is as in BatchClaim.
	made  logtypes.Time
	times TimeRanges
}

// claimTable has a dataset's latest claims, oldest first. The zero table is empty.
type claimTable struct {
	// claims grows at its end and shrinks at its start, so a copy of the slice is a snapshot.
	claims []claim
	// weight counts their events, and claimWeight for each.
	weight uint64
	// index has the number of each event's latest claim. first numbers claims[0], and may wrap around.
	index map[EventID]uint32
	first uint32
	// dropped is the weight of the forgotten claims that the slice's array still holds, and peak the most that index has held.
	dropped, peak uint64
}

func (c *claim) weight() uint64 { return claimWeight + uint64(len(c.events)) }

func (t *claimTable) find(e EventID) *claim {
	if n, ok := t.index[e]; ok {
		return &t.claims[n-t.first]
	}
	return nil
}

func (t *claimTable) add(c claim) {
	if t.index == nil {
		t.index = map[EventID]uint32{}
	}
	for _, e := range c.events {
		t.index[e] = t.first + uint32(len(t.claims))
	}
	t.claims, t.weight = append(t.claims, c), t.weight+c.weight()
	t.peak = max(t.peak, t.weight)
}

// forget drops the first claims while they are kept from before horizon, or the table weighs more than room.
func (t *claimTable) forget(horizon logtypes.Time, room uint64, into *forgotten) {
	n := 0
	for ; n < len(t.claims) && (t.claims[n].kept < horizon || t.weight > room); n++ {
		into.addClaim(&t.claims[n])
		t.weight, t.dropped = t.weight-t.claims[n].weight(), t.dropped+t.claims[n].weight()
	}
	if t.weight < t.peak/2 { // a map never gives memory back
		*t = claimTableOf(t.claims[n:])
		return
	}
	for _, c := range t.claims[:n] {
		for _, e := range c.events {
			if t.index[e] == t.first {
				delete(t.index, e)
			}
		}
		t.first++
	}
	t.claims = t.claims[n:]
	if t.dropped > t.weight/8 {
		t.claims, t.dropped = append([]claim(nil), t.claims...), 0
	}
}

func claimTableOf(claims []claim) (t claimTable) {
	for _, c := range claims {
		t.add(c)
	}
	return t
}

// isIndexed checks the invariants of index and weight. It reads every claim.
func (t *claimTable) isIndexed() bool {
	rebuilt := claimTableOf(t.claims)
	return rebuilt.weight == t.weight && maps.EqualFunc(rebuilt.index, t.index, func(theirs, ours uint32) bool { return theirs == ours-t.first })
}

func (t *claimTable) section(tag codec.Tag) codec.Section {
	return codec.Optional(tag, len(t.claims) > 0, func(c *codec.Codec) {
		codec.ImmutableList(c, &t.claims, func(c *codec.Codec, held *claim) {
			held.Claimant.code(c)
			codec.Signed(c, &held.kept)
			codeEvents(c, &held.events)
			if held.Marked {
				codec.Signed(c, &held.made)
				held.times.code(c)
			}
		})
		if c.Decoding() {
			*t = claimTableOf(t.claims)
		}
	})
}

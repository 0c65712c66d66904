package place

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/order"
)

const (
	// Moving starts when a node has more than tolerated times the mean load, and
	// goes on down to aim. The gap keeps a load that wavers from moving shards.
	tolerated, aim = 1.12, 1.04
	// A move must take leastGain of its load off the busier of the two nodes.
	leastGain = 0.002
	// maxMoves bounds one plan.
	maxMoves = 256
)

// Load is the work that a shard makes, in events a second or their equal.
type Load uint32

// Loads leave out the shards that make next to none.
type Loads map[order.Shard]Load

// bin is a node while moves are planned.
type bin struct {
	seat    Seat
	load    float64
	movable []order.Shard
	stuck   bool
}

// Even plans the moves that would even out the nodes' loads, as the overrides that
// begin them. It leaves alone nodes with less than floor, and counts a shard that is
// moving already as having arrived. The same table and loads give the same plan.
func (t *Table) Even(loads Loads, floor Load) Overrides {
	bins, mean := t.bins(loads)
	moves := Overrides{}
	for limit := tolerated * mean; len(moves) < maxMoves; {
		var from, to *bin
		for _, b := range bins {
			if !b.stuck && b.load > max(limit, float64(floor)) && (from == nil || b.load > from.load) {
				from = b
			}
			if to == nil || b.load < to.load {
				to = b
			}
		}
		if from == nil {
			break
		}
		best, most := -1, leastGain*from.load
		for i, s := range from.movable {
			load := float64(loads[s])
			if gain := min(load, from.load-to.load-load); gain > most {
				best, most = i, gain
			}
		}
		if from.stuck = best < 0; from.stuck {
			continue
		}
		s := from.movable[best]
		from.movable = slices.Delete(from.movable, best, best+1)
		from.load, to.load = from.load-float64(loads[s]), to.load+float64(loads[s])
		moves[s], limit = Override{First: from.seat, Next: to.seat}, aim*mean
	}
	return moves
}

func (t *Table) bins(loads Loads) (bins []*bin, mean float64) {
	of := make(map[*Node]*bin, len(t.nodes))
	for _, seat := range slices.Sorted(maps.Keys(t.seated)) {
		b := &bin{seat: seat}
		of[t.seated[seat]], bins = b, append(bins, b)
	}
	if len(bins) == 0 {
		return nil, 0
	}
	for _, s := range slices.Sorted(maps.Keys(loads)) {
		b := of[t.Next(s)]
		if b == nil {
			b = of[t.Rank(s)[0]]
			b.movable = append(b.movable, s)
		}
		b.load += float64(loads[s])
		mean += float64(loads[s]) / float64(len(bins))
	}
	return bins, mean
}

// Arrived returns what a shard's override should be once any move of it is over:
// the zero Override, if hashing gives the same or its node has left.
func (t *Table) Arrived(s order.Shard) Override {
	o := t.overrides[s]
	if t.Next(s) != nil {
		o.First = o.Next
	}
	if n := t.seated[o.First]; n == nil || n == t.byHash(s)[0] {
		return Override{}
	}
	return Override{First: o.First}
}

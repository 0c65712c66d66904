package place

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	// Moving starts when a node is at more than tolerated times the even level, and
	// goes on down to aim. The gap keeps a load that wavers from moving shards.
	tolerated, aim = 1.12, 1.04
	// A move must take leastGain of its load off the busier of the two nodes.
	leastGain = 0.002
	// A host that is less busy than easy keeps its shards. One that is swamped gives
	// them up without a handover, since a cold node will answer sooner than it does.
	easy, swamped = 0.4, 0.95
	// immovable is the work that a host gets whatever its shards, such as receiving
	// batches and keeping others' copies, as a share of the mean load.
	immovable = 0.4
	// maxMoves bounds one plan.
	maxMoves = 256
)

// Load is the work that a shard makes, in events a second or their equal.
type Load uint32

// Loads leave out the shards that make next to none.
type Loads map[logtypes.Shard]Load

// Strain is what is known of how busy the nodes are.
type Strain struct {
	Loads Loads
	// Floor is the load below which a node keeps its shards, however idle others are.
	Floor Load
	// Busy, if set, is the share of its processors that each host used under the
	// present placement. Then it is that which is evened out, so that a host gets less
	// if it is slow, has other work, or has costly queries. A host that is left out
	// may be dead, and neither gives shards nor takes any.
	Busy map[string]float64
}

// bin is a node while moves are planned.
type bin struct {
	node *Node
	seat Seat
	load float64
	// level is what is evened out. It rises by cost for each unit of load.
	level, cost float64
	movable     []logtypes.Shard
}

func (b *bin) add(load float64) { b.load, b.level = b.load+load, b.level+load*b.cost }

// Even plans the moves that would even out the nodes, as the overrides that begin them.
// A shard that is moving already counts as having arrived. The same input gives the same plan.
func (t *Table) Even(s Strain) Overrides {
	bins := t.bins(s.Loads)
	if s.Busy != nil {
		bins = calibrate(bins, s.Busy)
	}
	var even, give float64
	for _, b := range bins {
		even, give = even+b.level/b.cost, give+1/b.cost
	}
	even /= give
	moves := Overrides{}
	for limit := tolerated * even; len(moves) < maxMoves; {
		var from, to *bin
		for _, b := range bins {
			troubled := b.level > limit && b.load > float64(s.Floor) && (s.Busy == nil || b.level > easy)
			if troubled && len(b.movable) > 0 && (from == nil || b.level > from.level) {
				from = b
			}
			if to == nil || b.level < to.level {
				to = b
			}
		}
		if from == nil {
			break
		}
		if shard, ok := from.pass(to, s.Loads); ok {
			moves[shard], limit = Override{First: from.seat, Next: to.seat}, aim*even
			if s.Busy[from.node.Host] >= swamped {
				moves[shard] = Override{First: to.seat}
			}
		} else {
			from.movable = nil
		}
	}
	return moves
}

// pass moves the shard that leaves the busier of the two least busy.
func (b *bin) pass(to *bin, loads Loads) (s logtypes.Shard, ok bool) {
	best, lowest := -1, (1-leastGain)*b.level
	for i, s := range b.movable {
		load := float64(loads[s])
		if peak := max(b.level-load*b.cost, to.level+load*to.cost); peak < lowest {
			best, lowest = i, peak
		}
	}
	if best < 0 {
		return 0, false
	}
	s = b.movable[best]
	b.movable = slices.Delete(b.movable, best, best+1)
	b.add(-float64(loads[s]))
	to.add(float64(loads[s]))
	return s, true
}

func (t *Table) bins(loads Loads) (bins []*bin) {
	of := make(map[*Node]*bin, len(t.nodes))
	for _, seat := range slices.Sorted(maps.Keys(t.seated)) {
		b := &bin{node: t.seated[seat], seat: seat, cost: 1}
		of[b.node], bins = b, append(bins, b)
	}
	if len(bins) == 0 {
		return nil
	}
	for _, s := range slices.Sorted(maps.Keys(loads)) {
		b := of[t.Next(s)]
		if b == nil {
			b = of[t.Rank(s)[0]]
			b.movable = append(b.movable, s)
		}
		b.add(float64(loads[s]))
	}
	return bins
}

// calibrate makes the levels of a host's nodes average how busy it is.
func calibrate(bins []*bin, busy map[string]float64) []*bin {
	bins = slices.DeleteFunc(bins, func(b *bin) bool { return busy[b.node.Host] == 0 })
	base := 1.0
	for _, b := range bins {
		base += immovable * b.load / float64(len(bins))
	}
	loads, nodes := map[string]float64{}, map[string]float64{}
	for _, b := range bins {
		loads[b.node.Host] += base + b.load
		nodes[b.node.Host]++
	}
	for _, b := range bins {
		host := b.node.Host
		b.cost = busy[host] * nodes[host] / loads[host]
		b.level = b.cost * (base + b.load)
	}
	return bins
}

// Arrived returns what a shard's override should be once any move of it is over:
// the zero Override, if hashing gives the same or its node has left.
func (t *Table) Arrived(s logtypes.Shard) Override {
	o := t.overrides[s]
	if t.Next(s) != nil {
		o.First = o.Next
	}
	if n := t.seated[o.First]; n == nil || n == t.byHash(s)[0] {
		return Override{}
	}
	return Override{First: o.First}
}

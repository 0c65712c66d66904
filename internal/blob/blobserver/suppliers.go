package blobserver

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// supplier returns the node that is to supply a part: one that has just that, or else a copy, or else any fragment.
// Among equals it goes by the object, so all nodes share the work. If two of them differ on it, work is only done twice, or later.
// A repair passes over the nodes that have stalled, and falls to this one if all have.
func (r *round) supplier(c *census, part string) placement.Node {
	stalled := func(p heldPart) bool { return c.short && r.debts[p.node].stalled }
	rank := func(p heldPart) int {
		switch {
		case stalled(p):
			return -1
		case p.Damaged:
			return 0
		case p.Name == part:
			return 3
		case p.Name == c.object:
			return 2
		}
		return 1
	}
	score := func(p heldPart) uint64 { return topology.Score(uint64(c.layout.Sum), uint64(p.node)) }
	best := slices.MaxFunc(c.parts, func(a, b heldPart) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(score(a), score(b))) })
	if stalled(best) {
		return r.ownNode()
	}
	return best.node
}

// stallRounds is how many pauses between rounds a peer has to get on with its repairs.
const stallRounds = 3

// debt is the repairs that this node has been leaving to one peer. That one may answer every call and
// still supply nothing, because its disk hangs or a link is cut, so it is judged by its progress alone.
type debt struct {
	// parts is the fewest that any round has found, and since is when that was first.
	parts   int
	since   time.Time
	stalled bool
}

// carryDebts returns the debts after a round that has ended. A peer stays stalled until no repair is left.
func (r *round) carryDebts() map[placement.Node]debt {
	debts := map[placement.Node]debt{}
	for n, d := range r.debts {
		if d.stalled && len(r.owed) > 0 {
			debts[n] = d
		}
	}
	for n, parts := range r.owed {
		d, known := r.debts[n]
		if !known || parts < d.parts {
			d = debt{parts: parts, since: time.Now()}
		}
		d.stalled = n != r.ownNode() && r.began.Sub(d.since) > stallRounds*r.server.pace.CompareEvery
		debts[n] = d
	}
	return debts
}

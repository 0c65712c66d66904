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
	// objects has those that it has owed for longest, and since is when it last repaired one of them.
	objects map[string]bool
	since   time.Time
	stalled bool
}

// noteOwed records that an object's repair falls to a node. Of very many, it keeps the first and those that are watched already.
func (r *round) noteOwed(n placement.Node, object string) {
	if r.owed[n] == nil {
		r.owed[n] = map[string]bool{}
	}
	if len(r.owed[n]) < maxRemembered/len(r.Members) || r.debts[n].objects[object] {
		r.owed[n][object] = true
	}
}

// carryDebts returns the debts after a round that has ended. A peer stays stalled until no repair is left.
func (r *round) carryDebts() map[placement.Node]debt {
	debts := map[placement.Node]debt{}
	for n, d := range r.debts {
		if d.stalled && len(r.owed) > 0 {
			debts[n] = d
		}
	}
	for n, owed := range r.owed {
		before, known := r.debts[n]
		d := debt{objects: map[string]bool{}, since: before.since}
		if !known {
			d.since = time.Now()
		}
		for object := range before.objects {
			if owed[object] {
				d.objects[object] = true
			} else if len(r.server.volume.Parts(object)) > 0 { // or else it may only have been deleted
				d.since = time.Now()
			}
		}
		if len(d.objects) == 0 {
			d.objects = owed
		}
		d.stalled = n != r.ownNode() && r.began.Sub(d.since) > stallRounds*r.server.pace.CompareEvery
		debts[n] = d
	}
	return debts
}

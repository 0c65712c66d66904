package core

import "github.com/lanternwatch/shardlog/internal/log"

// A rewrite that runs out of room stops the node: every commit waits behind its batch, and the old
// segments go only once the new one is whole. So the node must know beforehand what it will write.
//
// A state's exact size is known only when it is encoded. In between, the node goes by how far the machine's
// own estimate has moved since. That may be wrong, and others may take room from a rewrite that is
// under way. So a rewrite checks again before each batch and each state, and stops while the room that
// is left can still take the records that shrink the logs. It starts anew once it fits.

// growthUnit is the least change in a state's size that is counted. The headroom covers less.
const growthUnit = 1 << 10

// sizing follows the size of a replica's state from one checkpoint to the next.
type sizing struct {
	// estimated is the machine's estimate of the state in the last checkpoint.
	estimated int
	// growth is what the state has gained since, or lost, as last measured.
	growth int
	// missed is the growth that an abandoned rewrite found beyond the estimate, which was then missedAt.
	missed, missedAt int
	// lastEstimate holds until the replica is reset, or its commit point moves from lastEstimateAt.
	lastEstimate   int
	lastEstimateAt entryID
}

// estimate is the machine's idea of its snapshot's size, or zero if it has none.
func (r *replica) estimate() int {
	machine, ok := r.machine.(log.Freezer)
	if !ok {
		return 0
	}
	if r.lastEstimate == 0 || r.lastEstimateAt != r.commit {
		r.lastEstimate, r.lastEstimateAt = machine.SnapshotBytes(), r.commit
	}
	return r.lastEstimate
}

func (r *replica) measureGrowth() {
	estimate := r.estimate()
	if estimate < r.missedAt/2 { // what was missed has probably gone too
		r.missed, r.missedAt = 0, 0
	}
	r.growth = max(estimate-r.estimated+r.missed, -r.stateBytes) / growthUnit * growthUnit
}

// possibleGrowth is what the states gain beyond their last count, if they keep every entry whole, as they do a dashboard.
func (n *Node) possibleGrowth() int64 { return n.space.uncounted + int64(n.uncommittedBytes) }

// strandedBytes is the uncommitted entries that only a later sequencer's can commit or replace.
// A node that is low on space may be sent none, so these must not keep it so.
func (n *Node) strandedBytes() (bytes int64) {
	n.each(func(r *replica) {
		if r.uncommittedBytes > 0 && r.leader != nil && r.last().epoch < r.epoch {
			bytes += int64(r.uncommittedBytes)
		}
	})
	return bytes
}

// countBurst counts the states ahead of the next second, so that little room is held for entries that they did not keep.
func (n *Node) countBurst() {
	if n.space.uncounted > max(n.cfg.Tuning.HeadroomBytes/32, growthUnit) && n.mayCount() {
		n.countLive()
	}
}

// admitState takes the exact size of a state that is about to be written, with the machine's estimate
// of it, and reports whether the rewrite may go on. If it may not, the next one goes by that size.
func (p *rewrite) admitState(r *replica, bytes, estimate int) bool {
	growth, margin := (bytes-r.stateBytes)/growthUnit*growthUnit, int64(0)
	if more := int64(growth - r.growth); more > 0 {
		p.owed, p.underestimated, margin = max(0, p.owed)+more, true, more/32
	}
	r.growth = growth
	if r.node.outOfCapacity(p, margin) {
		r.missed, r.missedAt = growth-(estimate-r.estimated), estimate
		return false
	}
	return true
}

// outOfCapacity reports whether what a rewrite has yet to write is more than the disk can take. In doubt it is
// not: what an abandoned rewrite has written is wasted, so the next needs more room than this one does.
func (n *Node) outOfCapacity(p *rewrite, margin int64) bool {
	s := &n.space
	if s.reserve == 0 && !p.underestimated { // others have taken the room, and none is held against them
		return false
	}
	left := margin
	for _, r := range n.replicas[p.slot:] {
		if r == nil {
			continue
		}
		left += int64(max(0, r.stateBytes+r.growth) + r.cachedBytes + r.uncommittedBytes - entryOverheadBytes*len(r.tail))
		if r.frozen != nil {
			left -= int64(r.frozen.written)
		}
		for _, c := range r.chunks {
			if c.ref.Segment < p.keepFrom {
				left += int64(c.ref.Bytes)
			}
		}
	}
	return left-s.reserve-s.unsure > s.free
}

func (n *Node) abandonRewrite() {
	n.cfg.Logger.Warn("the log's disk has no room to finish a rewrite; it will start again once the logs have shrunk or there is more room")
	n.dropRewrite()
	n.countLive()
}

func (n *Node) dropRewrite() {
	p := n.space.rewrite
	if p.slot < len(n.replicas) && n.replicas[p.slot] != nil {
		n.replicas[p.slot].frozen = nil
	}
	n.space.rewrite, n.space.rewriteWanted = nil, true // it may have been for damage, or for erasure
}

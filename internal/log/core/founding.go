package core

import "slices"

// This file tells a new cluster's disks from disks that were formatted again.
//
// A formatted disk claims that its logs are empty. That is true only when the cluster
// is founded. If a majority of lost disks were formatted and believed, the log would
// go on from whatever the remaining replica has, and lose the rest in silence.
//
// So a log is founded in two steps. A formatted replica is unused until it has heard
// from every voter that the log is still in epoch zero, and then it records on its disk
// that it is in use. No replica ends its recovery in epoch zero while a voter says that
// it is unused, and only a replica that has ended it can begin epoch one. Hence, once a
// log has left epoch zero, none of its founders' true disks is unused. An unused replica
// that hears of a later epoch therefore knows that it has lost its data.

// unused reports whether the replica is as Format left it.
func (r *replica) unused() bool { return r.epoch == 0 && r.vote == 0 && !r.damaged }

// checkFormattedAgain marks an unused replica as damaged if the log began without it.
func (r *replica) checkFormattedAgain(heard epoch) {
	if heard == 0 || !r.unused() {
		return
	}
	r.damaged = true
	r.checkpoint()
}

// awaitsFounders is called with a complete round of recovery. It takes the first step of
// founding if that is still to do, and reports whether the round must wait for other voters to.
func (r *replica) awaitsFounders(o *round, requiredVoters voters) bool {
	if slices.ContainsFunc(o.reports, func(rep report) bool { return rep.epoch > 0 }) {
		return false
	}
	if r.unused() {
		r.vote = r.node.self.id // nobody is elected in epoch zero, so this vote is only the record
		r.writeVote()
		r.tries = 0
		r.wake(1)
	}
	return slices.ContainsFunc(o.reports, func(rep report) bool {
		return rep.flags&flagUnused != 0 && rep.from != r.node.self && requiredVoters.has(rep.from)
	})
}

// isFounding reports whether many of this node's logs await their first election. Founders are then late
// for each other's probes, and an election that passed over a late one would be followed by a second.
func (n *Node) isFounding() bool {
	due := 0
	if !n.hasFounded {
		n.each(func(r *replica) {
			if r.last().epoch == 0 && r.latest.voters.has(n.self) {
				due++
			}
		})
	}
	n.hasFounded = due < busyElections
	return !n.hasFounded
}

package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Replicas recover from each other, so if a majority of them is rolled back or formatted together, none can tell.
// The log's clients can: they remember how far they have seen it go. So before a log resumes without
// a quorum that has been running all along, the node asks them, as its last step. If no disk reaches
// what they have seen, the log waits for a better disk, or for an operator to accept the loss.

// answerLasts lets the logs that resume together share one answer.
const answerLasts = second

// seen is what the clients have said.
type seen struct {
	asking bool
	// freshUntil is when those that were silent have to be asked again.
	freshUntil Ticks
	positions  map[logtypes.Shard]logtypes.Position
}

// clientsAgree is for a round that lacks nothing else. It may have waited long, and more clients may have started meanwhile.
func (r *replica) clientsAgree() bool { return !r.lacksSeen() && !r.node.awaitsClients() }

// awaitsClients asks them unless they have just answered, and reports whether their answer is yet to come.
func (n *Node) awaitsClients() bool {
	if n.cfg.AskClients == nil || n.now < n.seen.freshUntil {
		return false
	}
	if !n.seen.asking {
		n.seen.asking = true
		n.cfg.Background(func() func() {
			positions := n.cfg.AskClients()
			return func() { n.onSeen(positions) }
		})
	}
	return true
}

// onSeen adds an answer to the earlier ones, whose clients may have gone since.
func (n *Node) onSeen(positions map[logtypes.Shard]logtypes.Position) {
	if n.seen.positions == nil {
		n.seen.positions = map[logtypes.Shard]logtypes.Position{}
	}
	for shard, pos := range positions {
		n.seen.positions[shard] = max(n.seen.positions[shard], pos)
	}
	n.seen.asking, n.seen.freshUntil = false, n.now+answerLasts
	n.each(func(r *replica) {
		if r.round != nil {
			r.probe()
		}
	})
}

// lacksSeen reports whether a client has seen a record that no intact log in the round has.
// One of a later history is left to the clients themselves, who refuse an earlier one: see package highwater.
func (r *replica) lacksSeen() bool {
	seen := r.node.seen.positions[r.shard]
	return !slices.ContainsFunc(r.round.reports, func(rep report) bool {
		return rep.flags&flagDamaged == 0 && (rep.last.pos >= seen || rep.last.pos.History() < seen.History())
	})
}

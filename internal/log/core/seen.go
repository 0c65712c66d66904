package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Replicas recover from each other, so if a majority of them is rolled back or formatted together, none can tell.
// The log's clients can: they remember how far they have seen it go. So before a log resumes without
// a quorum that has been running all along, the node asks them, once in a run. If no disk reaches
// what they have seen, the log waits for a better disk, or for an operator to accept the loss.

// seen is what the clients have said.
type seen struct {
	asked, answered bool
	positions       map[logtypes.Shard]logtypes.Position
}

// awaitsClients asks them if that is still to do, and reports whether their answer is yet to come.
func (n *Node) awaitsClients() bool {
	if n.cfg.AskClients == nil {
		return false
	}
	if !n.seen.asked {
		n.seen.asked = true
		n.cfg.Background(func() func() {
			positions := n.cfg.AskClients()
			return func() {
				n.seen.answered, n.seen.positions = true, positions
				n.each((*replica).restartRound)
			}
		})
	}
	return !n.seen.answered
}

// lacksSeen reports whether a client has seen a record that no intact log in the round has.
// One of a later history is left to the clients themselves, who refuse an earlier one: see package highwater.
func (r *replica) lacksSeen() bool {
	seen := r.node.seen.positions[r.shard]
	return !slices.ContainsFunc(r.round.reports, func(rep report) bool {
		return rep.flags&flagDamaged == 0 && (rep.last.pos >= seen || rep.last.pos.History() < seen.History())
	})
}

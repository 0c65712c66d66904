package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
)

// Replicas recover from each other, so if a majority of them is rolled back or formatted together, none can tell.
// The log's clients can: they remember how far they have seen it go. So before a log resumes without
// a quorum that has been running all along, the node asks them, as its last step. If no disk reaches
// what they have seen, the log waits for a better disk, or for an operator to accept the loss.
// If that shows the disks to be old copies, so does every other log that has yet to resume. An idle one may not show
// that its disks are old too, and what it took on them would be lost when the current ones came back.

// answerLasts lets the logs that resume together share one answer.
const answerLasts = second

// seen is what the clients have said.
type seen struct {
	asking bool
	// freshUntil is when those that were silent have to be asked again.
	freshUntil Ticks
	positions  map[logtypes.Shard]logtypes.Position
	// onOldDisks has the logs, here or elsewhere, that were found to have gone back from those positions.
	onOldDisks []logtypes.Shard
}

// clientsAgree is for a round that lacks nothing else. It may have waited long, and more clients may have started meanwhile.
func (r *replica) clientsAgree() bool {
	return !r.lacksSeen() && !r.node.awaitsClients() && len(r.node.seen.onOldDisks) == 0
}

// awaitsClients asks them unless they have just answered, and reports whether their answer is yet to come.
func (n *Node) awaitsClients() bool {
	if n.cfg.AskClients == nil || n.now < n.seen.freshUntil {
		return false
	}
	if !n.seen.asking {
		n.seen.asking = true
		running := append(n.heard(), n.cfg.Name)
		n.cfg.Background(func() func() {
			positions, surveys := n.cfg.AskClients(running)
			return func() { n.onSeen(positions, surveys) }
		})
	}
	return true
}

// onSeen adds an answer to the earlier ones, whose clients may have gone since.
func (n *Node) onSeen(positions map[logtypes.Shard]logtypes.Position, surveys []recovery.Survey) {
	if n.seen.positions == nil {
		n.seen.positions = map[logtypes.Shard]logtypes.Position{}
	}
	for shard, pos := range positions {
		n.seen.positions[shard] = max(n.seen.positions[shard], pos)
	}
	n.seen.asking, n.seen.freshUntil = false, n.now+answerLasts
	onOldDisks := recovery.OnOldDisks(surveys, n.seen.positions, n.seen.onOldDisks)
	released := len(n.seen.onOldDisks) > 0 && len(onOldDisks) == 0
	n.seen.onOldDisks = onOldDisks
	n.each(func(r *replica) {
		if released {
			r.restartRound() // if a loss was accepted, a reporter may have left this generation
		} else if r.round != nil {
			r.probe()
		}
	})
}

// lacksSeen reports whether a client has seen a record that no intact log in the round has.
func (r *replica) lacksSeen() bool {
	seen := r.node.seen.positions[r.shard]
	return !slices.ContainsFunc(r.round.reports, func(rep report) bool { return rep.flags&flagDamaged == 0 && rep.last.pos >= seen })
}

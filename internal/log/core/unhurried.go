package core

// Blocks' records come in bursts, a few times a second. Each record of upkeep between two bursts would cost
// three fsyncs and four frames of its own. So while bursts keep coming, such a record waits for the next.
// This only tells the driver when a Write is due, which has no part in safety.

// maxUnhurriedBytes are worth a write of their own.
const maxUnhurriedBytes = 16 << 10

type unhurried struct {
	// bytes is the part of Node.proposedBytes that may wait.
	bytes int
	// until is when the next burst is overdue.
	until Ticks
}

func (n *Node) noteProposal(q *request, bytes int) {
	if q.Unhurried {
		n.unhurried.bytes += bytes
	} else {
		n.unhurried.until = n.now + n.cfg.Tuning.UnhurriedFor
	}
}

// mayWait returns the proposed bytes that call for no write yet.
func (n *Node) mayWait() int {
	if u := n.unhurried; n.now < u.until && u.bytes < maxUnhurriedBytes {
		return u.bytes
	}
	return 0
}

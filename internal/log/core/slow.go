package core

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Every append and read of a log waits for its sequencer, but only for the faster of its followers. So a
// node whose disk, processors or network are much slower than its peers' transfers its logs' leadership to them.
//
// It is judged against its peers and not by a fixed limit alone, so that nothing moves when the whole
// cluster is overloaded. None of this bears on safety: a transfer is an election like any other.

const (
	// slowDelay is the least delay that is worth moving for, and slowFactor how far it must exceed the median peer's.
	slowDelay  = 30 * time.Millisecond
	slowFactor = 4
	// slowReports is how many reports in a row must be slow, so that one hiccup moves nothing.
	slowReports = 4
	// A node that commits busyControl records of the control log between two reports is late for sending them to every process.
	// Whichever node took that log over would be as late, and each would hand all of its logs on in turn.
	busyControl = 20
	// Likewise a node that takes part in busyElections between two reports is late for those, and a handover would only bring more.
	busyElections = 20
)

// DelayInterval is how often to call Node.ReportDelay.
const DelayInterval = 500 * time.Millisecond

// slowness is the node's judgement of itself.
type slowness struct {
	reports int // slow ones in a row
	// until is when it takes logs back. Giving them up may be just what made it faster, so that is not at once.
	until    Ticks
	cordoned bool
	// control is the control log's commit point at the last report.
	control logtypes.Position
	// epochs counts those that its replicas have entered since then.
	epochs int
}

// ReportDelay tells the node how long its work has lately waited for a processor and for the disk.
// The node adds its network's share itself.
func (n *Node) ReportDelay(delay time.Duration) {
	delay += n.shortestRoundTrip()
	n.self.delay = delay
	isElecting := n.slowness.epochs >= busyElections || n.isFounding()
	n.slowness.epochs = 0
	if n.ordersBusyControl() || delay < slowDelay || !n.slowerThanPeers() || isElecting {
		n.slowness.reports = 0
		return
	}
	n.slowness.reports++
	if n.slowness.reports < slowReports {
		return
	}
	n.slowness.until = n.now + n.cfg.Tuning.SlowFor
	if n.self.health&slow == 0 {
		n.cfg.Logger.Warn("this node is much slower than its peers, so they will order its logs", "delay", delay)
		n.checkHealth()
	}
	n.shedLogs() // A starved node misses ticks, so its sweep would take too long to come round.
}

// ordersBusyControl is called once for each report.
func (n *Node) ordersBusyControl() bool {
	slot, _ := n.slotOf(logtypes.Control)
	r, before := n.replicas[slot], n.slowness.control
	if r == nil {
		return false
	}
	n.slowness.control = r.commit.pos
	return r.seq != nil && r.commit.pos >= before+busyControl
}

// SetCordoned has the node act as a slow one does, or ends that. It returns how many logs
// the node still orders that another could. Each call tries to pass those on.
func (n *Node) SetCordoned(cordoned bool) (left int) {
	n.slowness.cordoned = cordoned
	n.checkHealth()
	return n.shedLogs()
}

func (n *Node) shedLogs() (left int) {
	n.each(func(r *replica) {
		if r.seq == nil {
			return
		}
		if r.latest.voters.count(func(p *peer) bool { return p.alive && p.health == 0 }) > 0 {
			left++
		}
		r.seq.rebalance()
	})
	return left
}

// shortestRoundTrip is long only if all of this node's links are, and then the cause is at this end.
func (n *Node) shortestRoundTrip() time.Duration {
	var trips []time.Duration
	for _, p := range n.peers {
		if p.alive {
			trips = append(trips, max(0, p.inbound+p.outbound))
		}
	}
	if len(trips) == 0 {
		return 0
	}
	return slices.Min(trips)
}

func (n *Node) slowerThanPeers() bool {
	median, known := n.medianPeerDelay()
	return known && n.self.delay > slowFactor*median
}

// medianPeerDelay leaves out the peers that have handed their logs over, unless all have. They
// are quick for want of work, and each that was counted would make the next node seem slow.
func (n *Node) medianPeerDelay() (median time.Duration, known bool) {
	someWork := slices.ContainsFunc(n.peers, func(p *peer) bool { return p.alive && p.listed && p.keepsUp() })
	var delays []time.Duration
	for _, p := range n.peers {
		if p.alive && p.listed && (p.keepsUp() || !someWork) {
			delays = append(delays, p.delay)
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/2], true
}

func (p *peer) keepsUp() bool { return p.health&slow == 0 }

package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/order"
)

// Counters count from the start of the process. Appended and Trimmed are
// counted by the sequencer alone, so they add up over the nodes.
type Counters struct {
	Appended, Confirmed, Trimmed, Syncs                uint64
	Elections, MemberChanges, Images, Reclaims, Damage uint64
	Disagreements                                      uint64
}

// Status is a node's view of itself, for operators.
type Status struct {
	// Replicas counts the logs that have a replica here. It is zero once the node is drained.
	Replicas int `json:"replicas"`
	// Sequencers counts those that this node orders.
	Sequencers int `json:"sequencers"`
	// Waiting counts those that do not count toward a commit yet, and Why says what one of them waits for.
	Waiting int    `json:"waiting"`
	Why     string `json:"why,omitempty"`
	// Leaderless counts those with no known sequencer.
	Leaderless int `json:"leaderless"`
	// Moving counts those that are part way through a change of voters.
	Moving int `json:"moving"`
	// Retained counts untrimmed positions, over all replicas here.
	Retained  uint64 `json:"retained_records"`
	DiskBytes int64  `json:"disk_bytes"`
	DiskFull  bool   `json:"disk_full"`
	// Rewriting means that the files are being, or are about to be, written afresh.
	Rewriting bool `json:"rewriting"`
	// Unreachable names the members that have gone silent.
	Unreachable []string `json:"unreachable,omitempty"`
	Counters    Counters `json:"-"`
}

// Status looks at every replica.
func (n *Node) Status() Status {
	s := Status{DiskBytes: n.wal.Bytes(), DiskFull: n.self.health&lowOnSpace != 0, Counters: n.counters}
	s.Rewriting = n.space.pass != nil || n.space.rewriteWanted
	n.each(func(r *replica) {
		if r.hollow && r.leader == nil && !r.members.voters.has(n.self) {
			return
		}
		s.Replicas++
		s.Retained += uint64(r.commit.pos - r.trimmed)
		if r.seq != nil {
			s.Sequencers++
		}
		if !r.hasLeader() {
			s.Leaderless++
		}
		if r.moving() {
			s.Moving++
		}
		if r.standing != good || r.halted != nil || r.holey() || r.disagrees() {
			if s.Waiting++; s.Why == "" {
				s.Why = fmt.Sprintf("log %d %s", r.shard, r.whyWaiting())
			}
		}
	})
	if s.Why == "" && n.lacksLogs() {
		s.Why = "this disk lacks logs that belong on it, and no peer has sent them yet"
	}
	for _, p := range n.peers {
		if p.listed && !p.alive {
			s.Unreachable = append(s.Unreachable, p.name)
		}
	}
	return s
}

func (r *replica) moving() bool {
	return len(r.members.voters) != r.node.cfg.Cluster.Replicas || r.latest.pos != r.members.pos ||
		!r.members.voters.has(r.node.self)
}

// lacksLogs keeps a new or wiped node from looking ready before it has heard of its share.
func (n *Node) lacksLogs() bool {
	for ; n.wanted(n.self) && n.heardOf < len(n.replicas); n.heardOf++ {
		if n.replicas[n.heardOf] == nil && n.target(shardAt(n.heardOf)).has(n.self) {
			return true
		}
	}
	return false
}

func (r *replica) whyWaiting() string {
	if r.halted != nil {
		return fmt.Sprintf("has a record at %d that this build cannot apply: %v", r.commit.pos+1, r.halted)
	}
	if r.disagrees() {
		return "has other verdicts than its peers, and waits for a majority of replicas that agree"
	}
	if r.holey() && !r.hasLeader() {
		return fmt.Sprintf("has lost the entries through %d, and no peer offers them: vouch for this disk to give them up", r.floor())
	}
	if r.standing != unproven || r.hollow && r.hasLeader() {
		return "is catching up"
	}
	if r.round != nil && r.mayHaveMoved() {
		var names []string
		for _, p := range r.unheardWitnesses(len(r.node.peers)) {
			if !p.alive {
				names = append(names, cmp.Or(p.name, "a node that is not in this one's cluster file"))
			}
		}
		if len(names) > spareWitnesses {
			return fmt.Sprintf("cannot tell whether it has moved to other nodes until it hears from all but one of %s: "+
				"bring them back, retire them, or vouch for this disk", strings.Join(names, ", "))
		}
	}
	var silent, lost []string
	for _, p := range r.latest.voters {
		if !p.alive {
			silent = append(silent, p.name)
		} else if r.round != nil && r.round.from(p) != nil && r.round.from(p).flags&flagDamaged != 0 {
			lost = append(lost, p.name)
		}
	}
	switch {
	case len(lost) > 0 && len(lost) > len(r.latest.voters)-r.latest.voters.majority():
		return fmt.Sprintf("has lost its data on %s, so acknowledged records may be gone: "+
			"restore those disks, or vouch for a surviving one", strings.Join(lost, ", "))
	case len(silent) > 0:
		return fmt.Sprintf("cannot tell whether this disk is an old copy until it hears from %s: "+
			"bring that back, or vouch for this disk", strings.Join(silent, ", "))
	}
	return "is asking its peers whether this disk is current"
}

// LogStatus is a node's view of one log.
type LogStatus struct {
	Epoch                    uint64
	Committed, Last, Trimmed order.Position
	Sequencer                bool
	// Sound means in good standing, with every untrimmed entry, and durably so.
	Sound bool
	// Hollow means that the node holds nothing of the log.
	Hollow bool
	// Voters are as of the last entry, and Settled says that they are committed.
	Voters  []placement.NodeID
	Settled bool
}

// LogStatus describes this node's replica of a shard.
func (n *Node) LogStatus(shard order.Shard) LogStatus {
	slot, ok := n.slotOf(shard)
	if !ok || n.replicas[slot] == nil {
		return LogStatus{Hollow: true}
	}
	r := n.replicas[slot]
	s := LogStatus{
		Epoch: uint64(r.epoch), Committed: r.commit.pos, Last: r.end(), Trimmed: r.trimmed, Sequencer: r.seq != nil,
		Sound: r.standing == good && !r.holey() && r.ticket <= n.wal.Synced(), Hollow: r.hollow,
		Settled: r.latest.pos == r.members.pos,
	}
	for _, p := range r.latest.voters {
		s.Voters = append(s.Voters, p.id)
	}
	slices.Sort(s.Voters)
	return s
}

package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// Counters count from the start of the process. Appended and Trimmed are
// counted by the sequencer alone, so they add up over the nodes.
type Counters struct {
	Appended, Confirmed, Trimmed, Syncs                   uint64
	Elections, MemberChanges, Snapshots, Rewrites, Damage uint64
	Disagreements                                         uint64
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
	// ShortOfReplicas counts those that have fewer voters than they should, after an accepted loss.
	ShortOfReplicas int `json:"short_of_replicas"`
	// HeldPledges counts those whose third voter is gone, and whose second can still restart by itself.
	HeldPledges int `json:"held_pledges"`
	// GivenUp counts those that may hold records which an operator has given up.
	GivenUp int `json:"given_up"`
	// Unreconciled counts the logs that this node orders, and that refuse batches until 'shardlog recover' has finished.
	Unreconciled int `json:"unreconciled"`
	// Retained counts untrimmed positions, over the shards' replicas here. It leaves out the seals of logs that have never had a record, which nobody trims.
	Retained uint64 `json:"retained_records"`
	// RetainedControl is that for the control log, which grows in an idle cluster too, and is not trimmed by retention workers.
	RetainedControl uint64 `json:"-"`
	DiskBytes       int64  `json:"disk_bytes"`
	DiskFull        bool   `json:"disk_full"`
	// UnsyncedBytes have been accepted, and are not yet safely on the disk.
	UnsyncedBytes int `json:"-"`
	// Slow means that the node is much slower than its peers, or lately was, and has them order its logs.
	Slow bool `json:"slow"`
	// Rewriting means that the files are being, or are about to be, written afresh.
	Rewriting bool `json:"rewriting"`
	// MembersVersion is that of the list of members that the node goes by.
	MembersVersion logtypes.Position `json:"members_version"`
	// Unconverged counts the logs, here or meant to be, that lack a full set of good voters where they belong.
	// While there are any, Unsafe says why no other node should be taken away.
	Unconverged int    `json:"unsettled"`
	Unsafe      string `json:"unsafe,omitempty"`
	// Unreachable names the members that have gone silent.
	Unreachable []string `json:"unreachable,omitempty"`
	Counters    Counters `json:"-"`
}

// Status looks at every replica.
func (n *Node) Status() Status {
	s := Status{DiskBytes: n.wal.Bytes(), DiskFull: n.self.health&lowOnSpace != 0, Counters: n.counters}
	s.Slow, s.UnsyncedBytes = !n.self.keepsUp(), n.wal.Backlog()
	s.Rewriting = n.space.rewrite != nil || n.space.rewriteWanted
	n.each(func(r *replica) {
		if r.givenUp {
			s.GivenUp++
			s.Why = fmt.Sprintf("%d logs here may hold records that were given up, such as %s through position %d: they are kept, and unused. "+
				"To use this node again, stop it, move its folder aside, and start it on an empty one", n.givenUp, logName(r.shard), r.end())
			return
		}
		// A late message can give a retired replica a sequencer. That does not make a drained node hold it.
		learning := r.leader != nil && !n.self.draining
		if r.uninitialized && r.stop == nil && !learning && !r.members.voters.has(n.self) {
			return
		}
		s.Replicas++
		if r.shard == logtypes.Control {
			s.RetainedControl = uint64(r.commit.pos - r.trimmed)
		} else if r.verdicts != 0 {
			s.Retained += uint64(r.commit.pos - r.trimmed)
		}
		if r.held != nil && r.held.given {
			s.HeldPledges++
		}
		if r.seq != nil {
			s.Sequencers++
		}
		if r.seq != nil && r.awaitsReconciliation() {
			s.Unreconciled++
		}
		if !r.hasLeader() {
			s.Leaderless++
		}
		if r.moving() {
			s.Moving++
		}
		if len(r.members.voters) < n.cfg.Cluster.Replicas {
			s.ShortOfReplicas++
		}
		if r.recoveryState != recovered || r.halted != nil || r.hasGaps() || r.disagrees() || r.heldUpByPledge() {
			s.Waiting++
			if s.Why == "" || r.stop != nil {
				s.Why = logName(r.shard) + " " + r.whyWaiting()
			}
		}
	})
	if s.Why == "" && !n.membersRead {
		s.Why = "it has not read the list of members from the control log yet, so it cannot tell which logs belong on it"
	}
	s.MembersVersion = n.self.membersVersion
	s.Unconverged, s.Unsafe = n.unconvergedLogs()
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

// unconvergedLogs counts the logs that the loss of one more host could stop, or that are
// yet to pass through such a state. Each is reported by all its voters and by the nodes that
// it belongs on, so none goes unseen between two sequencers, or for want of any replica.
func (n *Node) unconvergedLogs() (count int, first string) {
	targets := n.allTargets()
	for slot, r := range n.replicas {
		target, why := targets[slot], ""
		if r != nil && r.latest.voters.has(n.self) && !r.givenUp {
			why = r.whyUnconverged(target)
		} else if n.membersRead && target.has(n.self) {
			why = "belongs on this node, and has not moved here yet"
		}
		if why == "" {
			continue
		}
		count++
		if count == 1 {
			first = logName(shardAt(slot)) + " " + why
		}
	}
	if count > 1 {
		first += fmt.Sprintf(", and %d more logs are not settled", count-1)
	}
	return count, first
}

// convergeWithin is how long a voter may be silent, or unheard by a new sequencer, before its log
// is called unconverged. Without it every transfer of leadership would show in the cluster's status.
const convergeWithin = 3 * second

func (r *replica) whyUnconverged(target voters) string {
	n, v := r.node, r.latest.voters
	for _, p := range v {
		switch {
		case !p.listed:
			return fmt.Sprintf("is a replica short until %s, which is no member, has been replaced", p.describe())
		case !p.alive && n.now-p.changedAt > convergeWithin:
			return fmt.Sprintf("is a replica short while %s is silent", p.describe())
		case n.hung(p):
			return fmt.Sprintf("is a replica short while the disk of %s hangs", p.describe())
		case r.seq != nil && p.alive && !r.seq.working(p) && n.now-r.seq.since > convergeWithin:
			return fmt.Sprintf("is a replica short while %s catches up", p.describe())
		}
	}
	switch replicas := n.cfg.Cluster.Replicas; {
	case len(target) < replicas && n.rule.SurvivesAZone():
		return "needs a log node in another zone: bring one back, or add one"
	case len(target) < replicas:
		return fmt.Sprintf("needs log nodes on %d hosts, and there are %d to use: bring one back, or add one", replicas, len(target))
	case len(v) != replicas || v.count(target.has) != replicas || r.latest.pos != r.members.pos:
		return "is moving to other nodes"
	}
	return ""
}

func logName(shard logtypes.Shard) string {
	if shard == logtypes.Control {
		return "the control log"
	}
	return fmt.Sprint("log ", shard)
}

// recoverAdvice never says what to accept: only the command sees all the disks.
const recoverAdvice = "'shardlog recover' says what could be lost by going on without"

func (r *replica) heldUpByPledge() bool {
	return r.pledge != nil && r.node.absent(r.pledge.holder) && !r.node.absent(r.pledge.absent)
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
	if r.stop != nil {
		return r.stop.explain()
	}
	if r.halted != nil {
		return fmt.Sprintf("has a record at %d that this build cannot apply: %v", r.commit.pos+1, r.halted)
	}
	if r.disagrees() {
		return "has other verdicts than its peers, and waits for a majority of replicas that agree"
	}
	if r.heldUpByPledge() {
		return fmt.Sprintf("has pledged not to go on without %s, which may be only cut off: bring that back; %s it", r.pledge.holder.describe(), recoverAdvice)
	}
	if p := r.pledge; p != nil && p.covered && r.recoveryState == recovering && r.node.absent(p.absent) && !r.mayRelyOn(p.holder) {
		return fmt.Sprintf("is on an empty, damaged or old disk, and cannot tell whether %s is current until it hears from %s: "+
			"bring that back; %s it", p.holder.describe(), p.absent.describe(), recoverAdvice)
	}
	if r.pledge != nil && !r.hasLeader() && r.lacksPledged() {
		return fmt.Sprintf("is catching up, and may need records that only %s has: if this lasts, bring that back; %s it", r.pledge.absent.describe(), recoverAdvice)
	}
	if r.hasGaps() && !r.hasLeader() {
		return fmt.Sprintf("has lost the entries through %d, and no peer offers them: "+
			"bring back its other replicas; %s them", r.floor(), recoverAdvice)
	}
	if r.recoveryState != recovering || r.uninitialized && r.hasLeader() {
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
				"bring them back; %s them", strings.Join(names, ", "), recoverAdvice)
		}
		if r.lacksSeen() {
			return fmt.Sprintf("had reached position %d, and no disk that answers has that, so they are old copies, were formatted again or were given up: "+
				"bring back the current disks; %s them", r.node.seen.positions[r.shard], recoverAdvice)
		}
		if old := r.node.seen.onOldDisks; len(old) > 0 {
			return fmt.Sprintf("may be on old copies of its disks, as %s is: bring back the current disks; %s them", logName(old[0]), recoverAdvice)
		}
	}
	var silent, lost []string
	for _, p := range r.latest.voters {
		if r.node.absent(p) {
			silent = append(silent, p.name)
		} else if r.round != nil && r.round.from(p) != nil && r.round.from(p).flags&flagDamaged != 0 {
			lost = append(lost, p.name)
		}
	}
	switch {
	case len(lost) > 0 && len(lost) > len(r.latest.voters)-r.latest.voters.majority():
		return fmt.Sprintf("has lost its data on %s, so acknowledged records may be gone: "+
			"restore those disks; %s them", strings.Join(lost, ", "), recoverAdvice)
	case len(lost) > 0 && len(silent) > 0:
		return fmt.Sprintf("has lost its data on %s, so %s may have the only copy of acknowledged records: "+
			"bring that back; %s it", strings.Join(lost, ", "), strings.Join(silent, ", "), recoverAdvice)
	case len(silent) > 0:
		return fmt.Sprintf("cannot tell whether this disk is an old copy until it hears from %s: "+
			"bring that back; %s it", strings.Join(silent, ", "), recoverAdvice)
	}
	return "is asking its peers whether this disk is current"
}

// LogStatus is a node's view of one log.
type LogStatus struct {
	Epoch                    uint64
	Committed, Last, Trimmed logtypes.Position
	Sequencer                bool
	// Sound means recovered, with every untrimmed entry, and durably so.
	Sound bool
	// Uninitialized means that the node holds nothing of the log.
	Uninitialized bool
	// GivenUp means that it only keeps the records of an earlier generation.
	GivenUp bool
	// Voters are as of the last entry, and Converged says that they are committed.
	Voters    []placement.NodeID
	Converged bool
}

// LogStatus describes this node's replica of a shard.
func (n *Node) LogStatus(shard logtypes.Shard) LogStatus {
	slot, ok := n.slotOf(shard)
	if !ok || n.replicas[slot] == nil {
		return LogStatus{Uninitialized: true}
	}
	r := n.replicas[slot]
	s := LogStatus{
		Epoch: uint64(r.epoch), Committed: r.commit.pos, Last: r.end(), Trimmed: r.trimmed, Sequencer: r.seq != nil,
		Sound: r.recoveryState == recovered && !r.hasGaps() && r.ticket <= n.wal.Synced(), Uninitialized: r.uninitialized,
		Converged: r.latest.pos == r.members.pos, GivenUp: r.givenUp,
	}
	for _, p := range r.latest.voters {
		s.Voters = append(s.Voters, p.id)
	}
	slices.Sort(s.Voters)
	return s
}

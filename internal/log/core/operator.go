package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
)

// This file is a node's part in recovery by an operator, which package recovery plans.
//
// Vouching gives up nothing: it only lets intact disks count as evidence (see
// round.evaluate). A restart does. It begins a new generation of the log from one
// copy, and replicas of different generations never work together. One of an
// earlier generation rejoins as an empty replica if the new generation began with
// all that it holds. Otherwise it is given up: it keeps its data, takes no further
// part in the log, and shows in the node's status until an operator removes it.

func (e epoch) generation() uint64 { return recovery.Generation(uint64(e)) }

// Survey describes every replica, for a recovery plan.
func (n *Node) Survey(only ...logtypes.Shard) recovery.Survey {
	if n.hung(n.self) { // It is as little help as a dead node, but nobody may take it for stopped.
		return recovery.Survey{Node: n.cfg.Name, Silence: "its disk hangs: mend that, or stop the node", Hears: []string{n.cfg.Name}}
	}
	only = slices.Sorted(slices.Values(only))
	s := recovery.Survey{Node: n.cfg.Name, Incarnation: uint64(n.self.incarnation), Pledges: n.pledges, Vouched: n.vouched, Hears: n.heard()}
	n.each(func(r *replica) {
		if _, listed := slices.BinarySearch(only, r.shard); len(only) > 0 && !listed {
			return
		}
		lastTime := r.commitTime
		if len(r.tail) > 0 {
			lastTime = r.tail[len(r.tail)-1].time
		}
		var pledgedTo string
		if r.pledge != nil {
			pledgedTo = r.pledge.holder.describe()
		}
		s.Replicas = append(s.Replicas, recovery.Replica{
			Shard: r.shard, State: r.surveyState(), Epoch: uint64(r.epoch), Last: r.last().surveyed(), LastTime: lastTime, Seen: n.seen.positions[r.shard],
			Committed: r.members.surveyed(), Latest: r.latest.surveyed(),
			Sequencer: r.seq != nil, Serving: r.seq != nil && r.seq.serving(), PledgedTo: pledgedTo,
			Covered:              r.recoveryState != recovered && r.pledge != nil && r.pledge.covered,
			AwaitsReconciliation: r.awaitsReconciliation(),
		})
	})
	return s
}

// heard names the peers that are alive.
func (n *Node) heard() (names []string) {
	for _, p := range n.peers {
		if p.alive {
			names = append(names, p.describe())
		}
	}
	return names
}

func (r *replica) surveyState() recovery.State {
	switch {
	case r.uninitialized && r.stop == nil:
		return recovery.Empty
	case r.givenUp:
		return recovery.GivenUp
	case r.stop != nil || r.damaged || r.hasGaps() || r.lacksPledged():
		return recovery.Damaged
	case r.recoveryState == recovered:
		return recovery.Current
	}
	return recovery.Recovering
}

func (r *replica) awaitsReconciliation() bool {
	machine, ok := r.machine.(log.Reconciler)
	return ok && machine.AwaitsReconciliation()
}

func (s *sequencer) serving() bool {
	return s.sealed() && s.latest.isQuorum(s.working)
}

func (m entryID) surveyed() recovery.EntryID {
	return recovery.EntryID{Epoch: uint64(m.epoch), Position: m.pos}
}

func (m membership) surveyed() recovery.Voters {
	v := recovery.Voters{Position: m.pos}
	for _, p := range m.voters {
		v.Names = append(v.Names, p.describe())
	}
	for _, p := range m.staying {
		v.Staying = append(v.Staying, p.describe())
	}
	return v
}

func (p *peer) describe() string { return cmp.Or(p.name, fmt.Sprintf("node %016x", uint64(p.id))) }

// ErrStaleOrders means that the node has changed since its survey.
var ErrStaleOrders = errors.New("this node has changed since the plan was made: make a new plan")

const maxClockLead = time.Minute

// Recover carries out a recovery plan's orders.
func (n *Node) Recover(orders recovery.Orders) error {
	if orders.Incarnation != uint64(n.self.incarnation) {
		return ErrStaleOrders
	}
	// A sole voter stamps records by its own clock, and stamps expire events and keys.
	if len(orders.Restarts) > 0 && n.cfg.Clock() > orders.Time.Add(maxClockLead) {
		return errors.New("this node's clock is ahead of the planner's, and would expire events early: set the clocks first")
	}
	if orders.ConfirmTime {
		if err := n.confirmClocks(orders.Time); err != nil {
			return err
		}
	}
	if orders.Vouch {
		n.vouch(orders)
	}
	var firstErr error
	for _, restart := range orders.Restarts {
		slot, exists := n.slotOf(restart.Shard)
		if !exists {
			return fmt.Errorf("there is no shard %d", restart.Shard)
		}
		firstErr = cmp.Or(firstErr, n.replicaAt(slot).startGeneration(restart))
	}
	return firstErr
}

// vouch takes an operator's word that this disk is not an old copy, that no process which was replaced can run
// again, and that the nodes which did not answer the survey were stopped, and so hold no pledges.
func (n *Node) vouch(orders recovery.Orders) {
	n.cfg.Logger.Warn("an operator has vouched that this disk is not an old copy")
	n.vouched, n.answering, n.seen.onOldDisks = true, nil, nil
	for _, name := range orders.Answering {
		if p := n.peersByID[placement.IDOf(name)]; p != nil {
			n.answering = append(n.answering, p)
		}
	}
	n.each(func(r *replica) {
		if r.pledge != nil && r.pledge.number <= orders.Pledges && !n.answering.has(r.pledge.holder) {
			r.endPledge()
		}
		r.restartRound()
	})
}

// startGeneration continues the log from this copy alone. The uncommitted tail is
// kept, since it may have been acknowledged. All entries are trimmed, so every
// reader meets a gap, and the other replicas come back as learners.
func (r *replica) startGeneration(restart recovery.Restart) error {
	from, to := r.last(), entryID{epoch(restart.To.Epoch), restart.To.Position}
	surveyed := entryID{epoch(restart.From.Epoch), restart.From.Position}
	if r.uninitialized || from.before(surveyed) || to.epoch.generation() <= r.epoch.generation() || to.pos <= from.pos {
		return ErrStaleOrders
	}
	if r.stop != nil {
		return fmt.Errorf("%s %s", logName(r.shard), r.stop.explain())
	}
	var later log.Machine
	if image := restart.Image; image != nil && image.Position > from.pos {
		later = r.node.cfg.Machine(r.shard)
		if err := later.Restore(image.Snapshot); err != nil {
			return fmt.Errorf("another node's copy of log %d cannot be read: %w", r.shard, err)
		}
	}
	r.leaveGeneration(to.epoch)
	r.applyThrough(from.pos, nil)
	if r.halted != nil {
		r.giveUp()
		return fmt.Errorf("log %d has a record that this build cannot apply: %w", r.shard, r.halted)
	}
	r.node.cfg.Logger.Warn("an operator has accepted the loss of whatever this replica lacks",
		"shard", r.shard, "kept_through", from.pos, "continues_at", to.pos)
	if later != nil {
		r.machine = later
	}
	if machine, ok := r.needMachine().(log.Reconciler); ok {
		machine.NoteLoss(from.pos, to.pos)
	}
	st := r.state
	st.commit, st.trimmed, st.origin = to, to.pos, &from
	st.members = membership{pos: to.pos, voters: voters{r.node.self}}
	r.reset(st, nil, to.pos, nil)
	r.setGivenUp(false)
	r.damaged, r.recoveryState = false, recovered
	r.checkpoint()
	r.wake(0)
	return nil
}

// leaveGeneration drops all that the replica was doing, and moves it to the start
// of the generation that e belongs to. The caller must write a checkpoint, which
// is the only record of the move: a crash never leaves old entries under the new epoch.
func (r *replica) leaveGeneration(e epoch) {
	if r.seq != nil {
		r.seq.resign()
	}
	r.epoch, r.vote, r.recoveryState = epoch(recovery.FirstEpoch(e.generation())), 0, recovering
	r.round, r.election, r.leader, r.incoming = nil, nil, nil, nil
	r.matched, r.attempt, r.agreement, r.tries = 0, 0, 0, 0
	r.pledge, r.held, r.pledgedLast, r.pledgedTo = nil, nil, entryID{}, run{}
}

func (r *replica) giveUp() {
	r.node.cfg.Logger.Error("this replica may hold records that an operator has given up; it keeps them, and takes no further part",
		"shard", r.shard, "through", r.end())
	r.setGivenUp(true)
	r.checkpoint()
}

func (r *replica) setGivenUp(givenUp bool) {
	if r.givenUp {
		r.node.givenUp--
	}
	r.givenUp = givenUp
	if r.givenUp {
		r.node.givenUp++
	}
}

// admit reports whether a message is for the replica's generation, and deals with it if not.
func (r *replica) admit(from *peer, m *message) bool {
	own, theirs := r.epoch.generation(), m.epoch.generation()
	switch {
	case r.givenUp:
		if m.kind == msgProbe && theirs >= own { // it is still a witness that the log has not moved here
			nobody := membership{}.append(membership{}.append(nil))
			report := message{kind: msgReport, slot: r.slot, epoch: m.epoch, serial: m.serial, flags: flagDamaged | flagUninitialized, body: nobody}
			from.out = report.append(from.out)
		}
	case theirs == own:
		return m.kind != msgSuperseded
	case theirs < own:
		if r.origin != nil {
			r.node.buf = r.members.append(r.node.buf[:0])
			r.sendSynced(from, message{kind: msgSuperseded, lastEpoch: r.origin.epoch, pos: r.origin.pos, body: r.node.buf})
		}
	case m.kind == msgSuperseded:
		r.onSuperseded(m)
	case r.uninitialized:
		r.leaveGeneration(m.epoch)
		r.becomeUninitialized(state{})
		return true
	default:
		r.send(from, message{kind: msgNotSequencer}) // any message from this generation draws a msgSuperseded
	}
	return false
}

// onSuperseded handles the news that the log has been restarted from the copy that ended at m.last.
func (r *replica) onSuperseded(m *message) {
	in := wire.NewReader(m.body)
	members, origin := r.node.readMembership(in), m.last()
	if in.Done() != nil {
		return
	}
	// Marks of different generations say nothing about each other.
	last := r.last()
	included := r.uninitialized || last.epoch.generation() == origin.epoch.generation() && !origin.before(last)
	r.leaveGeneration(m.epoch)
	if included {
		r.becomeUninitialized(state{members: members, origin: &origin})
		r.wake(0)
	} else {
		r.giveUp()
	}
}

package core

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// state is what applying a log through its commit point has produced.
type state struct {
	commit     mark
	commitTime order.Time
	trimmed    order.Position
	members    membership
	machine    log.Machine // nil until it is first needed
	verdicts   verdictHash
}

func (s *state) append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, s.commit.epoch), s.commit.pos)
	dst = wire.AppendUvarint(wire.AppendVarint(dst, s.commitTime), s.trimmed)
	dst = wire.AppendBool(s.members.append(dst), s.machine != nil)
	if s.machine != nil {
		dst = s.machine.Snapshot(wire.AppendUint64(dst, uint64(s.verdicts)))
	}
	return dst
}

func (r *replica) readState(in *wire.Reader) (state, error) {
	s := state{
		commit:     mark{epoch(in.Uvarint()), order.Position(in.Uvarint())},
		commitTime: order.Time(in.Varint()), trimmed: order.Position(in.Uvarint()),
		members: r.node.readMembership(in),
	}
	if !in.Bool() {
		return s, in.Done()
	}
	s.verdicts, s.machine = verdictHash(in.Uint64()), r.node.cfg.Machine(r.shard)
	return s, s.machine.Restore(in.Rest())
}

// replica is this node's copy of one log.
type replica struct {
	node  *Node
	slot  int
	shard order.Shard

	// These survive a restart.
	state
	history
	epoch epoch
	vote  placement.NodeID
	// hollow means no state and no entries: never received, wiped, or retired.
	// Its members are then only the newest committed ones that it has heard of.
	hollow bool
	// damaged means that the replica knows that it may have lost data, so its
	// log is no evidence of what is committed. A hollow replica is damaged.
	damaged bool

	latest     membership // as of the last entry, and the one that counts
	ticket     wal.Ticket // of its last record
	stateBytes int        // of its last checkpoint, apart from the tail
	halted     error      // from Apply, about the entry after the commit point

	standing standing
	bar      mark   // see standing
	round    *round // of probes, if one is running

	// A replica is the sequencer, or bids to be, or follows a leader, or none of these.
	seq      *sequencer
	ballot   *ballot
	leader   *peer
	matched  order.Position // through which its entries are known to be the leader's
	attempt  uint64         // the leader's latest
	incoming *incomingImage
	opinion  flags // of the leader's verdicts
	// outvoted means that a majority has other verdicts, so it must not lead.
	outvoted bool

	due               Ticks
	tries             int // since the last success, for backing off
	timerSet, isDirty bool
}

func (r *replica) needMachine() log.Machine {
	if r.machine == nil {
		r.machine = r.node.cfg.Machine(r.shard)
	}
	return r.machine
}

// applyThrough moves the commit point, calling applied, if set, after each entry.
func (r *replica) applyThrough(pos order.Position, applied func(*entry)) {
	for r.commit.pos < pos && r.halted == nil {
		at := r.commit.pos + 1
		e := r.at(at)
		before := e.bytes()
		if r.halted = r.apply(at, e); r.halted != nil {
			r.node.cfg.Logger.Error("this build cannot apply a record, so its replica stops there",
				"shard", r.shard, "position", at, "error", r.halted)
			return
		}
		r.commit, r.commitTime = mark{e.epoch, at}, e.time
		r.account(e.bytes(), -before)
		if applied != nil {
			applied(e)
		}
	}
}

func (r *replica) apply(pos order.Position, e *entry) error {
	switch e.kind {
	case entryRecord:
		verdict, err := r.needMachine().Apply(pos, e.time, e.data)
		if err != nil {
			return err
		}
		e.verdict, r.verdicts = slices.Clone(verdict), verdictHash(xxh3.HashSeed(verdict, uint64(r.verdicts)))
	case entryMembers:
		r.members = membership{pos, r.node.parseVoters(e.data)}
	case entryTrim:
		r.trimmed = max(r.trimmed, min(pos, order.Position(wire.NewReader(e.data).Uvarint())))
	}
	return nil
}

// raiseEpoch moves to a later epoch, which seals the earlier ones here.
func (r *replica) raiseEpoch(e epoch) {
	if e <= r.epoch {
		return
	}
	if r.seq != nil {
		r.seq.resign()
	}
	r.epoch, r.vote, r.ballot, r.leader = e, 0, nil, nil
	r.matched, r.attempt, r.incoming, r.opinion = 0, 0, nil, 0
	r.writeVote()
	r.snooze(r.backoff() + r.bidDelay())
}

func (r *replica) hasLeader() bool { return r.seq != nil || r.leader != nil && r.leader.alive }

// forgetLeader is called when p has shown that it is not the sequencer.
func (r *replica) forgetLeader(p *peer) {
	if r.leader == p {
		r.leader, r.incoming, r.tries = nil, nil, 0
		r.snooze(r.bidDelay())
	}
}

// wake has the timer fire after at most that long.
func (r *replica) wake(after Ticks) {
	if !r.timerSet || r.node.now+after < r.due {
		r.snooze(after)
	}
}

// snooze has the timer fire after just that long.
func (r *replica) snooze(after Ticks) {
	r.due = r.node.now + after
	if !r.timerSet {
		r.timerSet, r.node.timers = true, append(r.node.timers, r)
	}
}

func (r *replica) backoff() Ticks {
	wait := min(retryAfter<<min(r.tries, 8), maxRetryAfter)
	return wait + Ticks(r.node.cfg.Rand.Int64N(int64(wait/2)+1))
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty, r.node.dirty = true, append(r.node.dirty, r)
	}
}

// onTimer repeats whatever is unanswered. A replica that has what it needs
// sets no timer, and sleeps until a message or a change of peers wakes it.
func (r *replica) onTimer() {
	if r.seq != nil {
		r.seq.onTimer()
		return
	}
	led := r.hasLeader()
	if r.hollow && (led || !r.members.voters.has(r.node.self)) || led && r.standing != unproven {
		r.round, r.tries = nil, 0
		return
	}
	r.snooze(r.backoff())
	r.tries++
	// A long search for a sequencer may rest on a stale bar or stale members.
	if r.standing == unproven || r.tries > 2 {
		r.probe()
	}
	if !led && r.mayBid() {
		r.poll()
	}
}

// onPeerChanged is called when p has become reachable or silent.
func (r *replica) onPeerChanged(p *peer) {
	switch {
	case r.seq != nil:
		if r.seq.follower(p) != nil {
			r.tries = 0
			r.wake(0)
		}
	case r.standing == unproven:
		r.tries = 0
		r.wake(0)
	case r.leader == p || !r.hasLeader() && r.latest.voters.has(p):
		r.tries = 0
		r.snooze(r.bidDelay())
	}
}

// onRestart is called on learning of a new incarnation of p.
func (r *replica) onRestart(p *peer) {
	r.restartRound()
	if p == r.node.self {
		return
	}
	if r.ballot != nil {
		r.ballot.strike(p)
	}
	if r.seq != nil {
		r.seq.onRestart(p)
	}
	r.forgetLeader(p)
}

package core

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// state is what applying a log through its commit point has produced.
type state struct {
	commit     entryID
	commitTime logtypes.Time
	trimmed    logtypes.Position
	members    membership
	machine    log.Machine // nil until it is first needed
	verdicts   verdictHash
	// origin is the end of the copy that this generation began with. It is nil in the first.
	origin *entryID
}

// The optional parts of an encoded state.
const (
	stateHasMachine byte = 1 << iota
	stateHasOrigin
)

func (s *state) append(dst []byte) []byte {
	dst = s.appendHead(dst)
	if s.machine != nil {
		dst = s.machine.Snapshot(dst)
	}
	return dst
}

// appendHead appends all that comes before the machine's snapshot.
func (s *state) appendHead(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, s.commit.epoch), s.commit.pos)
	dst = wire.AppendUvarint(wire.AppendVarint(dst, s.commitTime), s.trimmed)
	var parts byte
	if s.machine != nil {
		parts |= stateHasMachine
	}
	if s.origin != nil {
		parts |= stateHasOrigin
	}
	dst = append(s.members.append(dst), parts)
	if s.origin != nil {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, s.origin.epoch), s.origin.pos)
	}
	if s.machine != nil {
		dst = wire.AppendUint64(dst, uint64(s.verdicts))
	}
	return dst
}

func (r *replica) readState(in *wire.Reader) (state, error) {
	s := state{
		commit:     entryID{epoch(in.Uvarint()), logtypes.Position(in.Uvarint())},
		commitTime: logtypes.Time(in.Varint()), trimmed: logtypes.Position(in.Uvarint()),
		members: r.node.readMembership(in),
	}
	parts := in.Byte()
	if parts&^(stateHasMachine|stateHasOrigin) != 0 {
		return s, errors.New("a replica's state has an unknown part: was it written by a newer build?")
	}
	if parts&stateHasOrigin != 0 {
		s.origin = &entryID{epoch(in.Uvarint()), logtypes.Position(in.Uvarint())}
	}
	if parts&stateHasMachine == 0 {
		return s, in.Done()
	}
	s.verdicts, s.machine = verdictHash(in.Uint64()), r.node.cfg.Machine(r.shard)
	return s, s.machine.Restore(in.Rest())
}

// replica is this node's copy of one log. Its invariants are in invariants.go.
type replica struct {
	node  *Node
	slot  int
	shard logtypes.Shard

	// These survive a restart.
	state
	entryLog
	epoch epoch
	vote  placement.NodeID
	// uninitialized means no state and no entries: never received, wiped, or retired.
	// Its members are then only the newest committed ones that it has heard of.
	uninitialized bool
	// damaged means that the replica knows that it may have lost data, so its
	// log is no evidence of what is committed. An uninitialized replica is damaged.
	damaged bool
	// givenUp means that it may hold records that a later generation lacks. It keeps them, and does nothing else.
	givenUp bool
	// pledgedTo is the one process whose word on a pledge this disk will take, if any: see mayRelyOn.
	pledgedTo run

	latest     membership // as of the last entry, and the one that counts
	ticket     wal.Ticket // of its last record
	stateBytes int        // of its last checkpoint, apart from the tail
	sizing
	// frozen is the state that a rewrite is writing in parts, if any.
	frozen *frozenState
	// erased is how far the files are known to have lost what the machine called obsolete.
	erased logtypes.Position
	// firstObsolete, if it is above erased, is the first such position that the machine has given since.
	firstObsolete logtypes.Position
	halted        error // from Apply, about the entry after the commit point

	// stop is set from when it breaks an invariant until it resumes, which is not before restUntil: see reload.go.
	stop      *stop
	restUntil Ticks

	recoveryState recoveryState
	catchUpTarget entryID // see recoveryState
	round         *round  // of probes, if one is running
	// probed has, by peer.index, how much of what was sent to a peer it has echoed once it has read the last probe.
	probed []uint64
	pledge *pledge // that it is bound by, if any
	held   *heldPledge
	// pledgedLast is where an earlier run's log ended, if a pledge has told this one.
	pledgedLast entryID
	// lastAtStart is the last entry that this process found on its disk.
	lastAtStart entryID

	// A replica is the sequencer, or campaigns to be, or follows one (its leader), or none of these.
	seq       *sequencer
	election  *election
	candidacy candidacy
	leader    *peer
	matched   logtypes.Position // through which its entries are known to be the leader's
	attempt   uint64            // the leader's latest: see follower.attempt
	incoming  *incomingSnapshot
	agreement flags // flagAgrees or flagDiffers, about the leader's verdicts
	// outvoted means that a majority has other verdicts, so it must not lead.
	outvoted bool
	// upheld is how far a quorum had its verdicts when it was last the sequencer. Clients are shown no more.
	upheld logtypes.Position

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
func (r *replica) applyThrough(pos logtypes.Position, applied func(*entry)) {
	for r.commit.pos < pos && r.halted == nil {
		at := r.commit.pos + 1
		e := r.at(at)
		before := e.bytes()
		r.halted = r.apply(at, e)
		if r.halted != nil {
			r.node.cfg.Logger.Error("this build cannot apply a record, so its replica stops there",
				"shard", r.shard, "position", at, "error", r.halted)
			return
		}
		r.commit, r.commitTime = entryID{e.epoch, at}, e.time
		r.account(e.bytes(), -before)
		if applied != nil {
			applied(e)
		}
	}
}

func (r *replica) apply(pos logtypes.Position, e *entry) error {
	switch e.kind {
	case entryRecord:
		verdict, err := r.needMachine().Apply(pos, e.time, e.data)
		if err != nil {
			return err
		}
		e.verdict, r.verdicts = slices.Clone(verdict), verdictHash(xxh3.HashSeed(verdict, uint64(r.verdicts)))
	case entryMembers:
		r.members = r.node.parseMembership(pos, e.data)
	case entryTrim:
		r.trimmed = max(r.trimmed, min(pos, logtypes.Position(wire.NewReader(e.data).Uvarint())))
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
	r.epoch, r.vote, r.election, r.leader = e, 0, nil, nil
	r.node.slowness.epochs++
	r.matched, r.attempt, r.incoming, r.agreement = 0, 0, nil, 0
	r.writeVote()
	r.snooze(r.backoff() + r.campaignDelay())
}

// hasLeader does not count one whose disk hangs, if the others could do without it.
func (r *replica) hasLeader() bool {
	n, present := r.node, func(p *peer) bool { return !r.node.absent(p) }
	return r.seq != nil || r.leader != nil && r.leader.alive && !(n.hung(r.leader) && r.latest.isQuorum(present))
}

// forgetLeader is called when p has shown that it is not the sequencer.
func (r *replica) forgetLeader(p *peer) {
	if r.leader == p {
		r.leader, r.incoming, r.tries = nil, nil, 0
		r.snooze(r.campaignDelay())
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
	if r.stop != nil || r.givenUp || r.uninitialized && (led || !r.members.voters.has(r.node.self)) || led && r.recoveryState != recovering {
		r.round, r.probed, r.tries = nil, nil, 0
		return
	}
	r.snooze(r.backoff())
	r.tries++
	// A long search for a sequencer may rest on a stale catch-up target or stale members.
	if r.recoveryState == recovering || r.tries > 2 {
		r.probe()
	}
	if !led && r.tries > triesBeforeWideSearch {
		r.searchWidely()
	}
	if !led && r.mayCampaign() && !r.awaitsCandidate() && !r.awaitsFavourite() {
		r.startPreVote()
	}
}

// onPeerChanged is called when p has become reachable or silent, or its disk has begun or ceased to hang.
func (r *replica) onPeerChanged(p *peer) {
	r.reviewPledges()
	switch {
	case r.seq != nil:
		if r.seq.follower(p) != nil {
			r.tries = 0
			r.wake(0)
		}
	case r.recoveryState == recovering:
		r.tries = 0
		r.wake(0)
	case r.leader == p || !r.hasLeader() && r.latest.voters.has(p):
		r.tries = 0
		r.snooze(r.campaignDelay())
	}
}

// onRestart is called on learning of a new incarnation of p.
func (r *replica) onRestart(p *peer) {
	r.restartRound()
	if p == r.node.self {
		return
	}
	if r.election != nil {
		r.election.withdraw(p)
	}
	// The holder's earlier process may only be frozen. The next epoch's first entry refutes its pledge: see outlived.
	if r.seq != nil && r.pledge != nil && r.pledge.holder == p {
		r.seq.resign()
	}
	if r.candidacy.candidate == p {
		r.candidacy = candidacy{}
	}
	if r.seq != nil {
		r.seq.onRestart(p)
	}
	r.forgetLeader(p)
}

package core

import (
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// sequencer is what a replica keeps while it orders its log, for one epoch: Raft's leader state.
// Its invariants are in invariants.go.
type sequencer struct {
	*replica
	seal            logtypes.Position // its first entry
	written, synced logtypes.Position // of its own copy
	since           Ticks
	followers       []*follower // the other voters, and the learner
	learner         *follower   // being brought up to date to become a voter
	transferee      *follower   // to which leadership is being transferred
	transferSince   Ticks

	clients
}

// follower is the sequencer's view of another replica, like Progress in etcd's Raft.
type follower struct {
	peer *peer
	// sent runs ahead of match, without waiting for acknowledgements.
	sent, match, commit logtypes.Position
	// attempt rises at each rewind, so that the refusals of what was already
	// in flight do not cause another.
	attempt   uint64
	flags     flags  // from its last acknowledgement
	confirmed uint64 // the last round
	// Its verdicts are the sequencer's through agreedAt, and if differsAt is set, not through that.
	agreedAt, differsAt logtypes.Position
	toldCommit          logtypes.Position // the last commit point that it was sent
	snapshot            *outgoingSnapshot
	// snapshotAt is the position of the last snapshot, above which it will need entries.
	snapshotAt logtypes.Position
	progressAt Ticks
}

func (f *follower) counts() bool { return f.flags&(flagRecovered|flagDiffers) == flagRecovered }

// sound is true of one that counts, and has every untrimmed entry.
func (f *follower) sound() bool { return f.counts() && f.flags&flagHasGaps == 0 }

func (r *replica) lead() {
	n := r.node
	s := &sequencer{replica: r, written: r.end(), since: n.now}
	r.seq, r.election, r.round, r.leader, r.tries = s, nil, nil, nil, 0
	r.candidacy = candidacy{}
	for _, p := range r.latest.voters {
		if p != n.self {
			s.addFollower(p)
		}
	}
	s.seal = s.propose(entry{kind: entrySeal})
	n.counters.Elections++
}

func (s *sequencer) addFollower(p *peer) *follower {
	s.node.rounds++
	f := &follower{peer: p, sent: s.commit.pos, attempt: s.node.rounds, progressAt: s.node.now}
	s.followers = append(s.followers, f)
	return f
}

func (s *sequencer) dropFollower(f *follower) {
	s.followers = slices.DeleteFunc(s.followers, func(g *follower) bool { return g == f })
	if f == s.learner {
		s.setLearner(nil)
	}
	if f == s.transferee {
		s.transferee = nil
	}
}

func (s *sequencer) follower(p *peer) *follower {
	for _, f := range s.followers {
		if f.peer == p {
			return f
		}
	}
	return nil
}

// resign ends the epoch on this node. It never leads that epoch again.
func (s *sequencer) resign() {
	s.writeTail()
	s.setLearner(nil)
	s.seq, s.tries = nil, 0
	s.dismissClients()
	for _, f := range s.followers {
		s.send(f.peer, message{kind: msgNotSequencer})
	}
	s.snooze(s.backoff() + s.campaignDelay())
}

// sealed reports whether the commit point is known to cover all earlier epochs.
func (s *sequencer) sealed() bool { return s.commit.pos >= s.seal }

// propose orders an entry. It is written and sent at the next Node.Write.
func (s *sequencer) propose(e entry) logtypes.Position {
	n := s.node
	previous := s.commitTime
	if len(s.tail) > 0 {
		previous = s.tail[len(s.tail)-1].time
	}
	e.epoch, e.time = s.epoch, max(previous, n.stampFor(s.latest))
	if s.written == s.end() {
		n.proposing = append(n.proposing, s)
	}
	s.push(e)
	n.proposedBytes += e.bytes()
	s.wake(retryAfter)
	return s.end()
}

func trimEntry(through logtypes.Position) entry {
	return entry{kind: entryTrim, data: wire.AppendUvarint(nil, through)}
}

func (s *sequencer) writeTail() {
	if s.written == s.end() {
		return
	}
	s.writeEntries(s.written, s.commit.pos, s.tail[s.written-s.base:])
	s.written = s.end()
	s.markDirty()
	s.node.unsynced = append(s.node.unsynced, unsyncedTail{s.ticket, s, s.written})
}

func (s *sequencer) flush() {
	s.serveClients()
	for _, f := range s.followers {
		if !s.owes(f) {
			continue
		}
		// Bulk goes through the peer's queue, where logs take turns.
		if f.snapshot != nil || f.sent < s.base || !s.node.hasCapacity(f.peer) || s.feed(f) != fedAll {
			s.node.await(f.peer, s.replica)
		}
	}
	s.askToUphold()
	s.tidy()
	s.completeTransfer()
}

func (s *sequencer) owes(f *follower) bool { return f.snapshot != nil || f.sent < s.written }

// feeding is how far sending to a follower has come.
type feeding uint8

const (
	// fedAll means that there is nothing more to send, or that only the timer can try again.
	fedAll feeding = iota
	fedSome
	// feedWaits means that the next message is being read or encoded in the background.
	feedWaits
)

func (s *sequencer) feedingAfterSend(f *follower) feeding {
	if s.owes(f) {
		return fedSome
	}
	return fedAll
}

func (s *sequencer) feedPeer(p *peer) feeding {
	f := s.follower(p)
	if f == nil || !s.owes(f) {
		return fedAll
	}
	return s.feed(f)
}

// feed sends the follower one message.
func (s *sequencer) feed(f *follower) feeding {
	if s.spares(f) {
		return fedAll
	}
	if f.snapshot == nil && f.sent < s.floor() && !s.startSnapshot(f) {
		return fedAll
	}
	if f.snapshot != nil {
		return s.feedSnapshot(f)
	}
	entries, err := s.entriesAbove(f.sent)
	if errors.Is(err, errReading) {
		s.readAhead(f.sent, s.node.cfg.Tuning.WindowBytes)
		return feedWaits
	}
	if err != nil {
		return fedAll
	}
	entries = entries[:min(logtypes.Position(len(entries)), s.written-f.sent)]
	s.sendEntries(f, prefix(entries, s.node.cfg.Tuning.ChunkBytes))
	return s.feedingAfterSend(f)
}

// sendEntries with none is how the sequencer announces itself and its commit
// point, and how it finds out that something was lost.
func (s *sequencer) sendEntries(f *follower, entries []entry) {
	n := s.node
	n.buf = appendEntries(n.buf[:0], entries)
	s.send(f.peer, message{kind: msgAppend, serial: f.attempt, pos: f.sent, commit: s.commit.pos, verdicts: s.verdicts, body: n.buf})
	f.sent, f.toldCommit = f.sent+logtypes.Position(len(entries)), s.commit.pos
}

func (s *sequencer) rewind(f *follower, to logtypes.Position) {
	s.node.rounds++
	f.attempt, f.sent, f.snapshot, f.differsAt = s.node.rounds, to, nil, 0
	s.markDirty()
	s.wake(retryAfter)
}

func (s *sequencer) receive(from *peer, m *message) {
	switch f := s.follower(from); {
	case f == nil:
		s.announceTo(from)
	case m.kind == msgConfirmed:
		f.confirmed = max(f.confirmed, m.serial)
		if s.awaits(m.serial) {
			from.confirmedInTime = s.node.frames
		}
		s.markDirty()
	case m.pos <= s.written:
		s.onAck(f, m)
	}
}

func (s *sequencer) onAck(f *follower, m *message) {
	if m.serial != f.attempt {
		if m.serial == 0 { // it has lost track of this sequencer
			s.announceTo(f.peer)
		}
		return
	}
	if m.pos > f.match {
		f.progressAt, s.tries = s.node.now, 0
	}
	f.match, f.commit, f.flags = max(f.match, m.pos), max(f.commit, m.commit), m.flags
	if f.snapshot == nil { // a snapshot goes over entries that a follower with gaps matches
		f.sent = max(f.sent, f.match)
		f.noteAgreement(m)
	}
	if !f.counts() { // this may be an old acknowledgement, so keep asking
		s.wake(maxRetryAfter)
	}
	switch {
	case f.snapshot != nil:
	case m.has(flagUninitialized):
		f.match, f.commit = 0, 0
		s.startSnapshot(f)
	case !m.has(flagYes):
		s.rewind(f, f.match)
	case m.has(flagHasGaps) && s.sealed():
		s.startSnapshot(f)
	}
	s.advanceUpheld()
	s.resolveDisagreements()
	if s.seq != s {
		return
	}
	s.advanceCommit()
	if s.seq == s && f == s.learner {
		s.promoteLearner()
	}
	if f == s.transferee {
		s.markDirty()
	}
}

// advanceCommit commits what a majority of recovered voters has made durable. An entry of
// an earlier epoch is never committed by counting its copies, since a later sequencer
// could still replace it (figure 8 of the Raft paper). It commits along with the seal.
func (s *sequencer) advanceCommit() {
	pos := agreedByQuorum(s.latest, func(p *peer) logtypes.Position {
		if p == s.node.self {
			return s.synced
		}
		if f := s.follower(p); f.counts() {
			return f.match
		}
		return 0
	})
	if pos <= s.commit.pos || pos < s.seal {
		// A follower may know of more that earlier epochs committed. Without that, a snapshot from here could
		// have older voters than an empty replica has heard of, which would refuse it, and may be needed for the seal.
		pos = 0
		for _, f := range s.followers {
			pos = max(pos, min(f.commit, s.seal-1))
		}
	}
	if pos <= s.commit.pos {
		return
	}
	members, trimmed := s.members, s.trimmed
	s.applyThrough(pos, s.onApplied)
	s.advanceUpheld()
	s.node.counters.Trimmed += uint64(s.trimmed - trimmed)
	s.markDirty()
	s.wake(retryAfter)
	if s.halted != nil {
		s.resign()
	} else if s.members.pos != members.pos {
		s.onMembersCommitted(members.voters)
	}
}

// announceTo answers a replica that does not know who the sequencer is.
func (s *sequencer) announceTo(p *peer) {
	if f := s.follower(p); f != nil {
		if f.snapshot == nil {
			s.sendEntries(f, nil)
		}
	} else if s.sealed() && s.latest.pos == s.members.pos {
		s.node.buf = s.members.append(s.node.buf[:0])
		s.send(p, message{kind: msgRetire, serial: s.node.rounds, pos: s.end(), body: s.node.buf})
	}
}

func (s *sequencer) onRestart(p *peer) {
	if f := s.follower(p); f != nil {
		*f = follower{peer: p, progressAt: s.node.now}
		s.rewind(f, s.commit.pos)
		s.tries = 0
		s.wake(0)
	}
}

func (s *sequencer) onTimer() {
	n := s.node
	// A sequencer with gaps could not bring a follower up to date, and may need one to commit.
	if !s.latest.quorumAlive() || s.hasGaps() {
		s.resign()
		return
	}
	if s.transferee != nil && n.now-s.transferSince > transferTimeout+batchesPerElection*s.pace() {
		s.transferee, s.since = nil, n.now
	}
	waiting := s.retryReadIndex() || s.transferee != nil
	if waiting {
		s.tries = 0
	}
	for _, f := range s.followers {
		current := f.match == s.end() && f.commit == s.commit.pos && max(f.agreedAt, s.upheld) == s.commit.pos && f.sound()
		if current || !f.peer.alive {
			continue
		}
		waiting = true
		if f.peer.health&refusesEntries != 0 || s.spares(f) {
			s.helpToFreeCapacity(f)
		} else if f.snapshot == nil && n.hasCapacity(f.peer) {
			s.sendEntries(f, nil)
		}
	}
	if !waiting {
		s.tries = 0
		return
	}
	s.markDirty()
	s.snooze(s.backoff())
	s.tries++
}

// neededAbove returns the position above which some follower that is making
// progress still needs entries. Keeping those past a trim spares it a snapshot.
func (s *sequencer) neededAbove() logtypes.Position {
	pos := s.commit.pos
	for _, f := range s.followers {
		if f.peer.alive && s.node.now-f.progressAt < holdFor {
			pos = min(pos, max(f.match, f.snapshotAt))
		}
	}
	return pos
}

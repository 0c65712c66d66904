package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// sequencer is what a replica keeps while it orders its log, for one epoch.
type sequencer struct {
	*replica
	seal            order.Position // its first entry
	written, synced order.Position // of its own copy
	since           Ticks
	followers       []*follower // the other voters, and the learner
	learner         *follower   // being brought up to date to become a voter
	heir            *follower   // being handed the log
	heirSince       Ticks

	clients
}

// follower is the sequencer's view of another replica.
type follower struct {
	peer *peer
	// sent runs ahead of match, without waiting for acknowledgements.
	sent, match, commit order.Position
	// attempt rises at each rewind, so that the refusals of what was already
	// in flight do not cause another.
	attempt   uint64
	flags     flags  // from its last acknowledgement
	confirmed uint64 // the last round
	// Its verdicts are the sequencer's through agreedAt, and if differsAt is set, not through that.
	agreedAt, differsAt order.Position
	image               *outgoingImage
	// imageAt is the position of the last image, above which it will need entries.
	imageAt    order.Position
	progressAt Ticks
}

func (f *follower) counts() bool { return f.flags&(flagGood|flagDiffers) == flagGood }

// sound is true of one that counts, and has every untrimmed entry.
func (f *follower) sound() bool { return f.counts() && f.flags&flagHoley == 0 }

func (r *replica) lead() {
	n := r.node
	s := &sequencer{replica: r, written: r.end(), since: n.now}
	r.seq, r.ballot, r.round, r.leader, r.tries = s, nil, nil, nil, 0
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
	if f == s.heir {
		s.heir = nil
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
	s.snooze(s.backoff() + s.bidDelay())
}

// sealed reports whether the commit point is known to cover all earlier epochs.
func (s *sequencer) sealed() bool { return s.commit.pos >= s.seal }

// propose orders an entry. It is written and sent at the next Node.Write.
func (s *sequencer) propose(e entry) order.Position {
	n := s.node
	previous := s.commitTime
	if len(s.tail) > 0 {
		previous = s.tail[len(s.tail)-1].time
	}
	n.self.clock = n.cfg.Clock()
	e.epoch, e.time = s.epoch, max(previous, agreed(s.latest.voters, func(p *peer) order.Time { return p.clock }))
	if s.written == s.end() {
		n.proposing = append(n.proposing, s)
	}
	s.push(e)
	n.proposedBytes += e.bytes()
	s.wake(retryAfter)
	return s.end()
}

func trimEntry(through order.Position) entry {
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
		if f.image != nil || !s.node.hasRoom(f.peer) || s.feed(f) {
			s.node.await(f.peer, s.replica)
		}
	}
	s.tidy()
	s.completeHandover()
}

func (s *sequencer) owes(f *follower) bool { return f.image != nil || f.sent < s.written }

func (s *sequencer) feedPeer(p *peer) (more bool) {
	f := s.follower(p)
	return f != nil && s.owes(f) && s.feed(f)
}

// feed sends the follower one message, and reports whether more should follow.
func (s *sequencer) feed(f *follower) (more bool) {
	if f.image == nil && f.sent < s.floor() && !s.startImage(f) {
		return false
	}
	if f.image != nil {
		return s.feedImage(f)
	}
	entries, err := s.entriesAbove(f.sent)
	if err != nil {
		return false // the timer tries again
	}
	entries = entries[:min(order.Position(len(entries)), s.written-f.sent)]
	s.sendEntries(f, prefix(entries, s.node.cfg.Tuning.ChunkBytes))
	return s.owes(f)
}

// sendEntries with none is how the sequencer announces itself and its commit
// point, and how it finds out that something was lost.
func (s *sequencer) sendEntries(f *follower, entries []entry) {
	n := s.node
	n.buf = appendEntries(n.buf[:0], entries)
	s.send(f.peer, message{kind: msgAppend, serial: f.attempt, pos: f.sent, commit: s.commit.pos, verdicts: s.verdicts, body: n.buf})
	f.sent += order.Position(len(entries))
}

func (s *sequencer) rewind(f *follower, to order.Position) {
	s.node.rounds++
	f.attempt, f.sent, f.image, f.differsAt = s.node.rounds, to, nil, 0
	s.markDirty()
	s.wake(retryAfter)
}

func (s *sequencer) receive(from *peer, m *message) {
	switch f := s.follower(from); {
	case f == nil:
		s.greet(from)
	case m.kind == msgConfirmed:
		f.confirmed = max(f.confirmed, m.serial)
		s.markDirty()
	case m.pos <= s.written:
		s.onAck(f, m)
	}
}

func (s *sequencer) onAck(f *follower, m *message) {
	if m.serial != f.attempt {
		if m.serial == 0 { // it has lost track of this sequencer
			s.greet(f.peer)
		}
		return
	}
	if m.pos > f.match {
		f.progressAt, s.tries = s.node.now, 0
	}
	f.match, f.commit, f.flags = max(f.match, m.pos), max(f.commit, m.commit), m.flags
	if f.image == nil { // an image goes over entries that a holey follower matches
		f.sent = max(f.sent, f.match)
		f.noteOpinion(m)
	}
	if !f.counts() { // this may be an old acknowledgement, so keep asking
		s.wake(maxRetryAfter)
	}
	switch {
	case f.image != nil:
	case m.has(flagHollow):
		f.match, f.commit = 0, 0
		s.startImage(f)
	case !m.has(flagYes):
		s.rewind(f, f.match)
	case m.has(flagHoley) && s.sealed():
		s.startImage(f)
	}
	if s.settleDisagreements(); s.seq != s {
		return
	}
	s.advanceCommit()
	if s.seq == s && f == s.learner {
		s.promoteLearner()
	}
	if f == s.heir {
		s.markDirty()
	}
}

// advanceCommit commits what a majority in good standing has made durable. An
// earlier epoch's entry could still be replaced, however many copies it has,
// so those are committed only along with the seal.
func (s *sequencer) advanceCommit() {
	pos := agreed(s.latest.voters, func(p *peer) order.Position {
		if p == s.node.self {
			return s.synced
		}
		if f := s.follower(p); f.counts() {
			return f.match
		}
		return 0
	})
	if pos <= s.commit.pos || pos < s.seal {
		return
	}
	members, trimmed := s.members, s.trimmed
	s.applyThrough(pos, s.onApplied)
	s.node.counters.Trimmed += uint64(s.trimmed - trimmed)
	s.markDirty()
	s.wake(retryAfter)
	if s.halted != nil {
		s.resign()
	} else if s.members.pos != members.pos {
		s.onMembersCommitted(members.voters)
	}
}

// greet answers a replica that does not know who the sequencer is.
func (s *sequencer) greet(p *peer) {
	if f := s.follower(p); f != nil {
		if f.image == nil {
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
	// A holey sequencer could not bring a follower up to date, and may need one to commit.
	if !s.latest.voters.majorityAlive() || s.holey() {
		s.resign()
		return
	}
	if s.heir != nil && n.now-s.heirSince > handoverTimeout {
		s.heir, s.since = nil, n.now
	}
	waiting := s.retryQuestions() || s.heir != nil
	if waiting {
		s.tries = 0
	}
	for _, f := range s.followers {
		current := f.match == s.end() && f.commit == s.commit.pos && f.sound()
		if current || !f.peer.alive {
			continue
		}
		waiting = true
		if f.image == nil && n.hasRoom(f.peer) {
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
// progress still needs entries. Keeping those past a trim spares it an image.
func (s *sequencer) neededAbove() order.Position {
	pos := s.commit.pos
	for _, f := range s.followers {
		if f.peer.alive && s.node.now-f.progressAt < holdFor {
			pos = min(pos, max(f.match, f.imageAt))
		}
	}
	return pos
}

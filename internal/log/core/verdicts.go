package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// Every replica applies every record, so each can check the sequencer's verdicts.
// They differ only through a bug or bad memory, but a replica that has lost one
// key would then count a batch twice. So each keeps a hash of all its verdicts,
// and the sequencer sends its own with the commit point.
//
// One replica can't tell which of the two is right, but a majority can. A follower
// that differs stops counting, so a sequencer that is alone commits nothing more,
// and resigns. Whoever differs from a majority gets a snapshot in place of its state.
//
// Clients see the log only as far as a quorum has upheld the sequencer's verdicts. Followers
// apply a record once it is committed, so that takes one more round trip, though no more fsyncs.

// A verdictHash covers the verdicts of all records through some position.
type verdictHash uint64

// compareVerdicts checks a follower's verdicts against the sequencer's, if both have applied the same entries.
func (r *replica) compareVerdicts(m *message) {
	switch {
	case m.commit != r.commit.pos:
		r.agreement &^= flagAgrees
	case m.verdicts == r.verdicts:
		r.agreement, r.outvoted = flagAgrees, false
	case r.agreement != flagDiffers:
		r.agreement = flagDiffers
		r.node.counters.Disagreements++
		r.node.cfg.Logger.Error("this replica's verdicts differ from the sequencer's", "shard", r.shard, "position", m.commit)
	}
}

func (r *replica) disagrees() bool { return r.outvoted || r.agreement == flagDiffers }

func (f *follower) noteAgreement(m *message) {
	if m.has(flagAgrees) {
		f.agreedAt = max(f.agreedAt, m.commit)
	}
	if !m.has(flagDiffers) {
		f.differsAt = 0
	} else if f.differsAt == 0 {
		f.differsAt = m.commit
	}
}

// resolveDisagreements lets the majority's verdicts stand. With no majority either
// way the log waits, since a guess could spread the wrong state.
func (s *sequencer) resolveDisagreements() {
	dissenters := 0
	for _, f := range s.followers {
		switch {
		case f.differsAt == 0:
		case f.differsAt <= s.upheldThrough():
			s.startSnapshot(f)
		case f != s.learner:
			dissenters++
		}
	}
	if dissenters >= s.latest.voters.majority() {
		s.node.cfg.Logger.Error("a majority has other verdicts, so this replica will be rebuilt", "shard", s.shard)
		s.outvoted = true
		s.resign()
	}
}

// upheldThrough is the position through which a quorum has the sequencer's verdicts.
func (s *sequencer) upheldThrough() logtypes.Position {
	return agreedByQuorum(s.latest, func(p *peer) logtypes.Position {
		if p == s.node.self {
			return s.commit.pos
		}
		return s.follower(p).agreedAt
	})
}

// askToUphold sends the commit point to the followers that have the entries, and have not been told of it with later ones.
func (s *sequencer) askToUphold() {
	for _, f := range s.followers {
		if s.upheld < s.commit.pos && f.toldCommit < s.commit.pos && f.sent >= s.commit.pos && f != s.learner && f.snapshot == nil && f.peer.alive {
			s.sendEntries(f, nil)
		}
	}
}

// advanceUpheld sends the replies that a quorum now stands behind.
func (s *sequencer) advanceUpheld() {
	if pos := s.upheldThrough(); pos > s.upheld {
		s.upheld = pos
		s.markDirty()
	}
	done := 0
	for ; done < len(s.withheld) && s.withheld[done].reply.Position <= s.upheld; done++ {
		w := &s.withheld[done]
		w.session.withheldBytes -= len(w.reply.Payload)
		s.node.reply(&w.request, w.reply)
	}
	s.withheld = dropFront(s.withheld, done)
}

type withheldReply struct {
	request
	reply protocol.Reply
}

// replyOnceUpheld is for a reply that rests on the state at its position.
func (s *sequencer) replyOnceUpheld(q *request, reply protocol.Reply) {
	if reply.Position <= s.upheld {
		s.node.reply(q, reply)
		return
	}
	reply.Payload = slices.Clone(reply.Payload)
	q.session.withheldBytes += len(reply.Payload)
	s.withheld = append(s.withheld, withheldReply{*q, reply})
}

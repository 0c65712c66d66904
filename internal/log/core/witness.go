package core

import (
	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// A client may carry out the read index itself: see protocol.Assertion. The sequencer and its witnesses then exchange no
// frame, which would have shown either that it is an old run of its node. So a standing covers every voter's incarnation.

// standing returns this replica's, given the sequencer of its epoch.
func (r *replica) standing(sequencer *peer) protocol.Standing {
	var scratch [24 + 16*maxVoters]byte
	b := wire.AppendUint64(wire.AppendUint64(scratch[:0], uint64(r.slot)), uint64(sequencer.id))
	b = wire.AppendUint64(b, uint64(r.epoch))
	for _, p := range r.latest.voters {
		b = wire.AppendUint64(wire.AppendUint64(b, uint64(p.id)), uint64(p.incarnation))
	}
	return protocol.Standing(xxh3.Hash(b))
}

// answerProvisionally reports whether it has taken a read. It leaves to a round of its own all but the usual state,
// in which any majority counts, and nothing that an earlier sequencer has shown is missing here.
func (s *sequencer) answerProvisionally(q *request) bool {
	self := s.node.self
	if !q.Provisional || q.Op == protocol.OpTrim || s.pledge != nil || !s.latest.voters.has(self) || s.seal > s.upheld {
		return false
	}
	var assertion protocol.Assertion
	for _, p := range s.latest.voters {
		if p != self && !assertion.AddWitness(p.id) {
			return false
		}
	}
	if !assertion.IsSet() {
		return false
	}
	assertion.Standing = s.standing(self)
	q.assertion = assertion
	s.answer(q)
	return true
}

// testify answers OpWitness for r, which may be nil, if that would confirm a round of its sequencer's.
func (n *Node) testify(q *request, r *replica) {
	if r == nil || r.leader == nil || r.stop != nil || r.givenUp || r.recoveryState == recovering || r.breaksPledge(r.leader, &message{kind: msgConfirm}) {
		n.reply(q, protocol.Reply{Status: protocol.StatusElsewhere})
		return
	}
	n.buf = protocol.Testimony{From: n.self.id, Standing: r.standing(r.leader)}.Append(n.buf[:0])
	n.reply(q, protocol.Reply{Status: protocol.StatusOK, Payload: n.buf})
}

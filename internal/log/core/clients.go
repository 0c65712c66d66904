package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// clients is the requests that wait on a sequencer.
type clients struct {
	proposals    []proposal      // in order of position
	withheld     []withheldReply // see replyOnceUpheld
	readRequests []readRequest   // in order of round
	waiters      []request       // for entries above their position
	// asked is the last round of confirmation that has been sent.
	asked uint64
	// told is the position that the waiters have been checked against.
	told logtypes.Position
}

type proposal struct {
	request
	pos logtypes.Position
}

// A readRequest waits for a read index, as in Raft. It is answered once a majority has
// confirmed the epoch in a round that began after the request arrived. No clock is
// involved, so a sequencer that wakes from a pause cannot answer from the past.
type readRequest struct {
	request
	round uint64
	at    Ticks
}

func (s *sequencer) serve(q *request) {
	// The client has seen the log go on without this replica, after an accepted loss. An empty page
	// would end at the client's own position, and so pass for the word of the current log that nothing is new.
	if q.Position.History() > s.commit.pos.History() && (q.Op == protocol.OpRead || q.Op == protocol.OpFollow) {
		s.node.reply(q, protocol.Reply{Status: protocol.StatusElsewhere})
		return
	}
	switch q.Op {
	case protocol.OpAppend:
		s.serveAppend(q)
	case protocol.OpTime: // It needs no read index: fresh readings hold whoever leads.
		if now, whyNot := s.agreedTime(); whyNot != "" {
			s.node.decline(q, protocol.StatusBusy, whyNot)
		} else {
			s.node.reply(q, protocol.Reply{Status: protocol.StatusOK, Time: now})
		}
	case protocol.OpFollow:
		if q.Position < s.upheld {
			s.read(q)
		} else {
			q.Payload = nil
			s.waiters = append(s.waiters, *q)
		}
	default:
		if s.answerProvisionally(q) {
			return
		}
		q.Payload = append([]byte(nil), q.Payload...)
		s.readRequests = append(s.readRequests, readRequest{*q, s.asked + 1, s.node.now})
		s.markDirty()
		s.wake(retryAfter)
	}
}

func (s *sequencer) serveAppend(q *request) {
	n := s.node
	if q.Position != 0 && q.Position.History() != s.commit.pos.History() {
		n.reply(q, protocol.Reply{Status: protocol.StatusGap, Position: logtypes.StartOfHistory(s.commit.pos.History())})
	} else if len(q.Payload) > log.MaxRecordBytes {
		n.decline(q, protocol.StatusRefused, "the record is too large")
	} else if err := s.needMachine().Check(q.Payload); err != nil {
		n.decline(q, protocol.StatusRefused, err.Error())
	} else if s.refusesForSpace(q.Payload) {
		n.decline(q, protocol.StatusBusy, "the log's disks are full")
	} else {
		s.proposeFor(q, entry{kind: entryRecord, data: q.Payload})
	}
}

func (s *sequencer) refusesForSpace(record []byte) bool {
	if !s.outOfSpaceFor(logtypes.Adds) {
		return false
	}
	triager, ok := s.needMachine().(log.Triager)
	return !ok || s.outOfSpaceFor(triager.Purpose(record))
}

func (s *sequencer) outOfSpaceFor(purpose logtypes.Purpose) bool {
	if purpose == logtypes.Trims { // for as long as a follower would take them, so that no upkeep can use up their room
		return s.outOfSpaceFor(logtypes.Reclaims) && !s.node.fits(0)
	}
	hasSpace := func(p *peer) bool { return p.health&spaceLimits[purpose].stoppedBy == 0 }
	// A dead voter's room is of no use. But if the dead alone are what a majority lacks, room is not the trouble.
	useful := func(p *peer) bool { return hasSpace(p) && (p.alive || p == s.node.self) }
	voters := s.latest.voters
	return !hasSpace(s.node.self) || !s.latest.isQuorum(useful) && voters.count(hasSpace) < len(voters)
}

func (s *sequencer) proposeFor(q *request, e entry) {
	n := s.node
	switch {
	case s.transferee != nil:
		n.decline(q, protocol.StatusBusy, "the log is changing hands")
	case n.self.health&stalled != 0 || n.wal.Backlog() > maxBacklogBytes:
		n.decline(q, protocol.StatusBusy, "the log's disk is full or not keeping up")
	case s.uncommittedBytes > maxLogUncommittedBytes || s.uncommittedBytes > 0 && n.uncommittedBytes > maxNodeUncommittedBytes:
		n.decline(q, protocol.StatusBusy, "a majority of the log's replicas is not keeping up")
	default:
		q.Payload = nil
		s.proposals = append(s.proposals, proposal{*q, s.propose(e)})
		n.noteProposal(q, e.bytes())
	}
}

func (s *sequencer) onApplied(e *entry) {
	if e.kind == entryRecord {
		s.node.counters.Appended++
	}
	if len(s.proposals) == 0 || s.proposals[0].pos != s.commit.pos {
		return
	}
	p := &s.proposals[0]
	s.replyOnceUpheld(&p.request, protocol.Reply{Status: protocol.StatusOK, Position: p.pos, Time: e.time, Payload: e.verdict})
	s.proposals = dropFront(s.proposals, 1)
}

// dropFront keeps the array if the queue is left empty, as it usually is.
func dropFront[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}

func (s *sequencer) serveClients() {
	if len(s.readRequests) > 0 {
		if s.readRequests[len(s.readRequests)-1].round > s.asked {
			s.asked++
			s.beginRound()
		}
		s.answerConfirmed()
	}
	if s.told < s.upheld {
		s.told = s.upheld
		s.waiters = slices.DeleteFunc(s.waiters, func(w request) bool {
			if w.Position >= s.upheld {
				return false
			}
			s.read(&w)
			return true
		})
	}
}

func (s *sequencer) askToConfirm() {
	for _, f := range s.followers {
		if f != s.learner && f.peer.alive {
			s.send(f.peer, message{kind: msgConfirm, serial: s.asked})
		}
	}
}

func (s *sequencer) answerConfirmed() {
	if s.upheld < s.seal { // an earlier sequencer may have shown more
		return
	}
	confirmed := agreedByQuorum(s.latest, func(p *peer) uint64 {
		if p == s.node.self {
			return s.asked
		}
		return s.follower(p).confirmed
	})
	done := 0
	for ; done < len(s.readRequests) && s.readRequests[done].round <= confirmed; done++ {
		s.answer(&s.readRequests[done].request)
	}
	s.readRequests = dropFront(s.readRequests, done)
}

func (s *sequencer) answer(q *request) {
	n, ok := s.node, protocol.Reply{Status: protocol.StatusOK, Position: s.upheld}
	n.counters.Confirmed++
	switch q.Op {
	case protocol.OpCommitted:
		n.reply(q, ok)
	case protocol.OpRead:
		s.read(q)
	case protocol.OpInspect:
		s.inspect(q)
	case protocol.OpTrim:
		if through := min(q.Position, s.upheld); through > s.trimmed {
			s.proposeFor(q, trimEntry(through))
		} else {
			n.reply(q, ok)
		}
	}
}

func (s *sequencer) inspect(q *request) {
	n := s.node
	if n.isSlow(q.session) {
		n.decline(q, protocol.StatusBusy, "the client is not taking its replies")
		return
	}
	if s.inspectInBackground(*q) {
		return
	}
	answer, err := s.needMachine().Inspect(q.Payload)
	switch {
	case err == nil:
		s.replyOnceUpheld(q, protocol.Reply{Status: protocol.StatusOK, Position: s.commit.pos, Payload: answer})
	case s.awaitsReconciliation():
		n.decline(q, protocol.StatusBusy, err.Error())
	default:
		n.decline(q, protocol.StatusRefused, err.Error())
	}
}

// maxSlowInspections bounds the memory for answers that are each as large as a log's state.
const maxSlowInspections = 2

// inspectInBackground reports whether it has taken the request. A node that is silent for long is
// deposed, and the client would then put the same question to each of its successors in turn.
func (s *sequencer) inspectInBackground(q request) bool {
	machine, ok := s.needMachine().(log.SlowInspector)
	if !ok {
		return false
	}
	n, pos, build := s.node, s.commit.pos, machine.InspectLater(q.Payload)
	switch {
	case build == nil:
		return false
	case n.slowInspections == maxSlowInspections:
		n.decline(&q, protocol.StatusBusy, "other large answers are being built")
		return true
	}
	n.slowInspections++
	n.cfg.Background(func() func() {
		answer := build()
		return func() {
			n.slowInspections--
			if s.seq == s {
				s.replyOnceUpheld(&q, protocol.Reply{Status: protocol.StatusOK, Position: pos, Payload: answer})
			} else { // it may have been outvoted
				n.redirect(&q, s.replica)
			}
		}
	})
	return true
}

// retryReadIndex gives up on the requests that have waited too long, asks again for the rest, and reports whether any are left.
func (s *sequencer) retryReadIndex() bool {
	for len(s.readRequests) > 0 && s.node.now-s.readRequests[0].at > readIndexTimeout {
		s.node.decline(&s.readRequests[0].request, protocol.StatusBusy, "no majority of the log's replicas has recovered")
		s.readRequests = dropFront(s.readRequests, 1)
	}
	if len(s.readRequests) > 0 {
		s.askToConfirm()
	}
	return len(s.readRequests) > 0
}

func (s *sequencer) dropWaiters(matches func(request) bool) {
	s.waiters = slices.DeleteFunc(s.waiters, func(w request) bool {
		if !matches(w) {
			return false
		}
		w.session.open--
		return true
	})
}

func (s *sequencer) dismissClients() {
	n := s.node
	for i := range s.proposals {
		n.reply(&s.proposals[i].request, protocol.Reply{Status: protocol.StatusUnknown})
	}
	for i := range s.withheld {
		w := &s.withheld[i]
		w.session.withheldBytes -= len(w.reply.Payload)
		if w.Op == protocol.OpInspect {
			n.redirect(&w.request, s.replica)
		} else {
			n.reply(&w.request, protocol.Reply{Status: protocol.StatusUnknown})
		}
	}
	for i := range s.readRequests {
		n.redirect(&s.readRequests[i].request, s.replica)
	}
	for i := range s.waiters {
		n.redirect(&s.waiters[i], s.replica)
	}
	s.clients = clients{}
}

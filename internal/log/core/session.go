package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// Client is the way back to one client.
type Client interface {
	// Send must not block, and owns the frame.
	Send(frame []byte)
	// Backlog returns the bytes that Send has taken and not yet passed on.
	Backlog() int
}

// Session is one client's connection.
type Session struct {
	client Client // nil once it has gone
	out    []byte
	// open counts the requests that have no reply yet.
	open int
	// reads wait here while the client is slow to take earlier pages.
	reads []request
	// unfinishedBytes adds up the pages that are partly built, and wait for the disk.
	unfinishedBytes int
	// withheldBytes adds up the replies that wait for a quorum of equal verdicts.
	withheldBytes int
}

// NewSession returns a session to pass to one node's Serve.
func NewSession(client Client) *Session { return &Session{client: client} }

// Disconnect ends a session. Its appends may still commit.
func (n *Node) Disconnect(s *Session) { s.client, s.reads = nil, nil }

// A request is a client's call that has yet to be answered.
type request struct {
	protocol.Request
	session *Session
	// unfinished is a read's page so far, if it has had to wait for a chunk.
	unfinished *unfinishedPage
	// assertion goes with the answer to a read that no round has confirmed.
	assertion protocol.Assertion
}

type unfinishedPage struct {
	entries []byte
	through logtypes.Position
}

func (n *Node) reply(q *request, p protocol.Reply) {
	s := q.session
	s.open--
	if s.client == nil {
		return
	}
	if len(s.out) == 0 {
		n.talking = append(n.talking, s)
	}
	p.ID, p.Assertion = q.ID, q.assertion
	s.out = p.Append(s.out)
}

func (n *Node) decline(q *request, status protocol.Status, why string) {
	n.reply(q, protocol.Reply{Status: status, Payload: []byte(why)})
}

// redirect sends the client to the sequencer, if r, which may be nil, knows of one.
func (n *Node) redirect(q *request, r *replica) {
	var hint []byte
	switch {
	case r == nil:
	case r.leader != nil && r.leader.alive:
		hint = protocol.Hint{ID: r.leader.id, Addr: r.leader.addr}.Append(nil)
	case r.uninitialized && len(r.members.voters) > 0 && !r.members.voters.has(n.self):
		p := r.members.voters[n.cfg.Rand.IntN(len(r.members.voters))]
		hint = protocol.Hint{ID: p.id, Addr: p.addr}.Append(nil)
	}
	n.reply(q, protocol.Reply{Status: protocol.StatusElsewhere, Slow: !n.self.keepsUp(), Payload: hint})
}

// Serve handles a frame from a client. A malformed frame changes nothing.
// The node does not keep the frame.
func (n *Node) Serve(s *Session, frame []byte) (err error) {
	n.requests, err = protocol.ParseRequests(n.requests[:0], frame)
	defer clear(n.requests)
	if err != nil {
		return err
	}
	for _, q := range n.requests {
		n.serve(&request{Request: q, session: s})
	}
	return nil
}

func (n *Node) serve(q *request) {
	var r *replica
	slot, exists := n.slotOf(q.Shard)
	if exists {
		r = n.replicas[slot]
	}
	if q.Op == protocol.OpCancel {
		if r != nil && r.seq != nil {
			r.seq.dropWaiters(func(w request) bool { return w.session == q.session && w.ID == q.ID })
		}
		return
	}
	q.session.open++
	switch {
	case q.Op == protocol.OpPing:
		n.reply(q, protocol.Reply{Status: protocol.StatusOK})
	case !exists:
		n.decline(q, protocol.StatusRefused, fmt.Sprintf("there is no shard %d", q.Shard))
	case q.session.open > maxSessionRequests:
		n.decline(q, protocol.StatusBusy, "too many requests on one connection")
	case q.Op == protocol.OpWitness:
		n.testify(q, r)
	case r == nil || r.seq == nil:
		n.redirect(q, r)
	default:
		r.seq.serve(q)
	}
}

func (n *Node) isSlow(s *Session) bool {
	return s.client != nil && len(s.out)+s.withheldBytes+s.client.Backlog() >= n.cfg.Tuning.WindowBytes
}

// hasCapacityForPage reports whether another page may be begun for the client.
func (n *Node) hasCapacityForPage(s *Session) bool {
	return !n.isSlow(s) && s.unfinishedBytes < n.cfg.Tuning.WindowBytes
}

// read answers with a page, now or when the client has room for one.
func (r *replica) read(q *request) {
	switch n, s := r.node, q.session; {
	case s.client == nil:
	case q.unfinished != nil || len(s.reads) == 0 && n.hasCapacityForPage(s):
		r.sendPage(q)
	default:
		if len(s.reads) == 0 {
			n.slow = append(n.slow, s)
		}
		s.reads = append(s.reads, *q)
	}
}

func (r *replica) sendPage(q *request) {
	n := r.node
	page, through := n.buf[:0], q.Position
	if u := q.unfinished; u != nil {
		page, through, q.unfinished = u.entries, u.through, nil
		q.session.unfinishedBytes -= len(page)
	}
	if r.upheld == 0 { // the copy that took the read has been dropped since
		n.redirect(q, r)
		return
	}
	if q.Position < r.trimmed {
		n.reply(q, protocol.Reply{Status: protocol.StatusGap, Position: r.trimmed})
		return
	}
	for budget := max(1, int(min(q.MaxBytes, maxPageBytes))) - len(page); budget > 0 && through < r.upheld; {
		entries, err := r.entriesAbove(through)
		if errors.Is(err, errReading) {
			if through > q.Position {
				q.unfinished = &unfinishedPage{slices.Clone(page), through}
				q.session.unfinishedBytes += len(page)
			}
			r.awaitChunk(q, through)
			r.readAhead(through, budget)
			return
		}
		if err != nil {
			n.decline(q, protocol.StatusBusy, err.Error())
			return
		}
		for i := 0; i < len(entries) && budget > 0 && through < r.upheld; i++ {
			through++
			if e := &entries[i]; e.kind == entryRecord {
				before := len(page)
				page = protocol.AppendEntry(page, logtypes.Entry{Position: through, Time: e.time, Record: e.data, Verdict: e.verdict})
				budget -= len(page) - before
			}
		}
	}
	n.buf = page
	n.reply(q, protocol.Reply{Status: protocol.StatusOK, Position: through, Payload: page})
}

func (n *Node) flushSessions() {
	n.slow = slices.DeleteFunc(n.slow, func(s *Session) bool {
		for len(s.reads) > 0 && n.hasCapacityForPage(s) {
			q := &s.reads[0]
			s.reads = s.reads[1:]
			slot, _ := n.slotOf(q.Shard)
			n.replicas[slot].sendPage(q)
		}
		return len(s.reads) == 0
	})
	for _, s := range n.talking {
		if s.client != nil {
			s.client.Send(s.out)
		}
		s.out = nil
	}
	clear(n.talking)
	n.talking = n.talking[:0]
}

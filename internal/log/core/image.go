package core

import (
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// An image brings a replica up to date when the entries that it lacks are
// gone. It is the untrimmed entries with their verdicts, and then the state.
// The entries go first and chase the commit point, so the state is copied only
// at the end, and stays in memory briefly.
//
// Parts are streamed without acknowledgements. If one is lost the rest are
// ignored, the next append is refused, and the image starts again.

type outgoingImage struct {
	state  []byte // nil while entries are still being sent
	offset int
}

type incomingImage struct {
	attempt        uint64
	after, through order.Position
	chunks         []chunk
	state          []byte
}

func (f *follower) holdsImage() bool { return f.image != nil && f.image.state != nil }

// startImage reports whether this replica is whole enough to be copied.
func (s *sequencer) startImage(f *follower) bool {
	if s.holey() {
		return false
	}
	s.rewind(f, s.trimmed)
	f.image, f.imageAt, f.progressAt = &outgoingImage{}, s.trimmed, s.node.now
	s.node.counters.Images++
	return true
}

func (s *sequencer) feedImage(f *follower) (more bool) {
	n, image := s.node, f.image
	f.progressAt = n.now
	if image.state == nil && f.sent < s.commit.pos {
		entries, err := s.entriesAbove(f.sent)
		if err != nil {
			s.rewind(f, s.commit.pos)
			return false
		}
		entries = prefix(entries[:min(order.Position(len(entries)), s.commit.pos-f.sent)], n.cfg.Tuning.ChunkBytes)
		n.buf = appendEntries(n.buf[:0], entries)
		s.send(f.peer, message{kind: msgHistory, serial: f.attempt, pos: f.sent, body: n.buf})
		f.sent += order.Position(len(entries))
		f.imageAt = f.sent
		if f.sent < s.commit.pos {
			return true
		}
	}
	if image.state == nil {
		image.state = s.state.append(nil)
	}
	end := min(image.offset+n.cfg.Tuning.ChunkBytes, len(image.state))
	s.send(f.peer, message{
		kind: msgState, serial: f.attempt, flags: flagIf(end == len(image.state), flagYes),
		pos: order.Position(image.offset), body: image.state[image.offset:end],
	})
	if image.offset = end; end == len(image.state) {
		f.image = nil
		s.wake(retryAfter)
	}
	return s.owes(f)
}

// imageFor returns the image that the message is part of, or nil if it is stale.
func (r *replica) imageFor(m *message) *incomingImage {
	if m.serial < r.attempt {
		return nil
	}
	if r.attempt = m.serial; r.incoming == nil || r.incoming.attempt != m.serial {
		r.incoming = &incomingImage{attempt: m.serial}
	}
	return r.incoming
}

func (r *replica) onHistory(m *message) {
	in := wire.NewReader(m.body)
	entries := readEntries(nil, in)
	image := r.imageFor(m)
	if in.Done() != nil || image == nil || len(entries) == 0 {
		return
	}
	if len(image.chunks) == 0 {
		image.after, image.through = m.pos, m.pos
	}
	if m.pos == image.through {
		c := r.writeChunk(recordChunk, m.pos, entries)
		image.chunks, image.through = append(image.chunks, c), c.through
	}
}

func (r *replica) onState(m *message) {
	image := r.imageFor(m)
	if image == nil || m.pos != order.Position(len(image.state)) {
		return
	}
	image.state = append(image.state, m.body...)
	if !m.has(flagYes) {
		return
	}
	r.incoming = nil
	st, err := r.readState(wire.NewReader(image.state))
	if err != nil {
		r.node.cfg.Logger.Error("cannot read a peer's image of a log", "shard", r.shard, "error", err)
		return
	}
	if len(image.chunks) == 0 {
		image.after, image.through = st.commit.pos, st.commit.pos
	}
	whole := image.after <= st.trimmed && image.through == st.commit.pos
	if whole && st.commit.pos >= r.commit.pos && !r.members.newerThan(st.members) {
		r.install(st, image.chunks)
	}
}

func (r *replica) install(st state, chunks []chunk) {
	// Entries beyond the image may have been acknowledged, so they stay if they agree with it.
	var tail []entry
	if at := st.commit.pos; at == r.commit.pos || at <= r.end() && r.at(at).epoch == st.commit.epoch {
		tail = r.tail[at-r.base:]
	}
	r.reset(st, chunks, st.commit.pos, tail)
	r.hollow = false
	r.release(r.trimmed)
	// A damaged replica that reaches its bar writes the checkpoint itself.
	if wasDamaged := r.damaged; !r.checkBar() || !wasDamaged {
		r.checkpoint()
	}
	r.tries = 0
	r.wake(0)
	r.ack(true)
}

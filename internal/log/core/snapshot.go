package core

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// A snapshot brings a replica up to date when the entries that it lacks are
// gone. It is the untrimmed entries with their verdicts, and then the state.
// The entries go first and chase the commit point, so the state is copied only
// at the end, and stays in memory briefly.
//
// Parts are streamed without acknowledgements. If one is lost the rest are
// ignored, the next append is refused, and the snapshot starts again.

type outgoingSnapshot struct {
	state  *frozenState // nil while entries are still being sent
	offset int
}

type incomingSnapshot struct {
	attempt        uint64
	after, through logtypes.Position
	chunks         []chunk
	state          []byte
}

func (f *follower) holdsSnapshot() bool { return f.snapshot != nil && f.snapshot.state != nil }

// startSnapshot reports whether this replica is whole enough to be copied.
func (s *sequencer) startSnapshot(f *follower) bool {
	if s.hasGaps() {
		return false
	}
	s.rewind(f, s.trimmed)
	f.snapshot, f.snapshotAt, f.progressAt = &outgoingSnapshot{}, s.trimmed, s.node.now
	s.node.counters.Snapshots++
	return true
}

func (s *sequencer) feedSnapshot(f *follower) feeding {
	n, snapshot := s.node, f.snapshot
	f.progressAt = n.now
	if snapshot.state == nil && f.sent < s.commit.pos {
		entries, err := s.entriesAbove(f.sent)
		if errors.Is(err, errReading) {
			s.readAhead(f.sent, n.cfg.Tuning.WindowBytes)
			return feedWaits
		}
		if err != nil {
			s.rewind(f, s.commit.pos)
			return fedAll
		}
		entries = prefix(entries[:min(logtypes.Position(len(entries)), s.commit.pos-f.sent)], n.cfg.Tuning.ChunkBytes)
		n.buf = appendEntries(n.buf[:0], entries)
		s.send(f.peer, message{kind: msgSnapshotEntries, serial: f.attempt, pos: f.sent, body: n.buf})
		f.sent += logtypes.Position(len(entries))
		f.snapshotAt = f.sent
		if f.sent < s.commit.pos {
			return fedSome
		}
	}
	if snapshot.state == nil {
		snapshot.state = s.freezeIfLarge()
	}
	if snapshot.state == nil {
		snapshot.state = &frozenState{encoded: s.state.append(nil)}
	}
	state := snapshot.state.encoded
	if state == nil {
		return feedWaits
	}
	end := min(snapshot.offset+n.cfg.Tuning.ChunkBytes, len(state))
	s.send(f.peer, message{
		kind: msgSnapshotState, serial: f.attempt, flags: flagIf(end == len(state), flagYes),
		pos: logtypes.Position(snapshot.offset), body: state[snapshot.offset:end],
	})
	snapshot.offset = end
	if end == len(state) {
		f.snapshot = nil
		s.wake(retryAfter)
	}
	return s.feedingAfterSend(f)
}

// snapshotFor returns the snapshot that the message is part of, or nil if it is stale or there is no room for it.
func (r *replica) snapshotFor(m *message) *incomingSnapshot {
	if m.serial < r.attempt {
		return nil
	}
	r.attempt = m.serial
	bytes := len(m.body)
	if m.kind == msgSnapshotState {
		bytes += int(m.pos) // the parts before are only in memory yet
	}
	if !r.node.admitBytes(bytes) {
		return nil
	}
	if r.incoming == nil || r.incoming.attempt != m.serial {
		r.incoming = &incomingSnapshot{attempt: m.serial}
	}
	return r.incoming
}

func (r *replica) onSnapshotEntries(m *message) {
	in := wire.NewReader(m.body)
	entries := readEntries(nil, in)
	snapshot := r.snapshotFor(m)
	if in.Done() != nil || snapshot == nil || len(entries) == 0 {
		return
	}
	if len(snapshot.chunks) == 0 {
		snapshot.after, snapshot.through = m.pos, m.pos
	}
	if m.pos == snapshot.through {
		c := r.writeChunk(recordChunk, m.pos, entries)
		snapshot.chunks, snapshot.through = append(snapshot.chunks, c), c.through
	}
}

func (r *replica) onSnapshotState(m *message) {
	snapshot := r.snapshotFor(m)
	if snapshot == nil || m.pos != logtypes.Position(len(snapshot.state)) {
		return
	}
	snapshot.state = append(snapshot.state, m.body...)
	if !m.has(flagYes) {
		return
	}
	r.incoming = nil
	st, err := r.readState(wire.NewReader(snapshot.state))
	if err != nil {
		r.node.cfg.Logger.Error("cannot read a peer's snapshot of a log", "shard", r.shard, "error", err)
		return
	}
	if len(snapshot.chunks) == 0 {
		snapshot.after, snapshot.through = st.commit.pos, st.commit.pos
	}
	whole := snapshot.after <= st.trimmed && snapshot.through == st.commit.pos
	if whole && st.commit.pos >= r.commit.pos && !r.members.newerThan(st.members) {
		r.install(st, snapshot.chunks)
	}
}

func (r *replica) install(st state, chunks []chunk) {
	// Entries beyond the snapshot may have been acknowledged, so they stay if they agree with it.
	var tail []entry
	if at := st.commit.pos; at == r.commit.pos || at <= r.end() && r.at(at).epoch == st.commit.epoch {
		tail = r.tail[at-r.base:]
	}
	r.reset(st, chunks, st.commit.pos, tail)
	r.uninitialized = false
	r.release(r.trimmed)
	// No record may come before the checkpoint. A damaged replica that reaches its catch-up target writes that itself.
	if !r.damaged || !r.checkCaughtUp() {
		r.checkpoint()
		r.checkCaughtUp()
	}
	r.tries = 0
	r.wake(0)
	r.ack(true)
}

package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// An epoch is Raft's term. At most one replica is the sequencer in each.
type epoch uint64

// An entryID is an entry's epoch and position. Two logs that hold the same one agree up to
// it, and the log whose last entry is later holds all that the other has seen committed.
type entryID struct {
	epoch epoch
	pos   logtypes.Position
}

func (m entryID) before(o entryID) bool {
	return m.epoch < o.epoch || m.epoch == o.epoch && m.pos < o.pos
}

type entryKind uint8

const (
	// entryRecord is a client's record, and the only kind that readers see.
	entryRecord entryKind = iota + 1
	// entrySeal opens an epoch. Committing it settles all that came before.
	entrySeal
	// entryMembers holds the new voters.
	entryMembers
	// entryTrim holds the position to trim through.
	entryTrim
)

// entryOverheadBytes is about what an entry takes in memory beyond its slices.
const entryOverheadBytes = 80

type entry struct {
	epoch   epoch
	time    logtypes.Time
	kind    entryKind
	data    []byte
	verdict []byte // set when the entry is applied
}

func (e *entry) bytes() int { return entryOverheadBytes + len(e.data) + len(e.verdict) }

func appendEntries(dst []byte, entries []entry) []byte {
	dst = wire.AppendUvarint(dst, len(entries))
	for i := range entries {
		e := &entries[i]
		dst = wire.AppendUint64(wire.AppendUvarint(append(dst, byte(e.kind)), e.epoch), uint64(e.time))
		dst = wire.AppendBytes(wire.AppendBytes(dst, e.data), e.verdict)
	}
	return dst
}

// readEntries appends to dst entries that alias the input.
func readEntries(dst []entry, r *wire.Reader) []entry {
	for range r.Count(12) {
		e := entry{
			kind: entryKind(r.Byte()), epoch: epoch(r.Uvarint()), time: logtypes.Time(r.Uint64()),
			data: r.Bytes(), verdict: r.Bytes(),
		}
		if e.kind < entryRecord || e.kind > entryTrim ||
			e.kind == entryMembers && (len(e.data) == 0 || len(e.data)%8 != 0 || len(e.data) > 8*maxVoters) {
			r.Fail()
		}
		dst = append(dst, e)
	}
	return dst
}

// prefix returns the first entries, about maxBytes of them, and at least one.
func prefix(entries []entry, maxBytes int) []entry {
	for i := range entries {
		maxBytes -= entries[i].bytes()
		if maxBytes <= 0 {
			return entries[:i+1]
		}
	}
	return entries
}

// maxVoters allows for seven replicas and one on its way in.
const maxVoters = 8

// voters is the nodes whose majority decides for a log. It is never changed in place.
type voters []*peer

func (v voters) has(p *peer) bool { return slices.Contains(v, p) }

func (v voters) majority() int { return len(v)/2 + 1 }

func (v voters) count(matches func(*peer) bool) (n int) {
	for _, p := range v {
		if matches(p) {
			n++
		}
	}
	return n
}

func (v voters) without(p *peer) voters {
	return slices.DeleteFunc(slices.Clone(v), func(q *peer) bool { return q == p })
}

// agreed returns the highest value that a majority has reached.
func agreed[T ~int64 | ~uint64](v voters, reached func(*peer) T) T {
	var buf [maxVoters]T
	values := buf[:len(v)]
	for i, p := range v {
		values[i] = reached(p)
	}
	slices.Sort(values)
	return values[len(v)-v.majority()]
}

func (n *Node) parseVoters(b []byte) (v voters) {
	for r := wire.NewReader(b); r.Len() >= 8; {
		v = append(v, n.peer(placement.NodeID(r.Uint64())))
	}
	return v
}

// membership is the voters as of a position. With no voters it is unknown.
type membership struct {
	pos    logtypes.Position
	voters voters
	// staying is set in a joint configuration, and has all but the two of which one replaces the other: see joint.go.
	staying voters
}

// appendVoters marks those two by clearing the lowest bit, which every id has.
func (m membership) appendVoters(dst []byte) []byte {
	for _, p := range m.voters {
		id := uint64(p.id)
		if m.isJoint() && !m.staying.has(p) {
			id &^= 1
		}
		dst = wire.AppendUint64(dst, id)
	}
	return dst
}

func (n *Node) parseMembership(pos logtypes.Position, b []byte) membership {
	m := membership{pos: pos}
	for r := wire.NewReader(b); r.Len() >= 8; {
		id := placement.NodeID(r.Uint64())
		p := n.peer(id | 1)
		m.voters = append(m.voters, p)
		if id == p.id {
			m.staying = append(m.staying, p)
		}
	}
	if len(m.staying) == len(m.voters) {
		m.staying = nil
	}
	return m
}

func (m membership) newerThan(o membership) bool {
	return len(m.voters) > 0 && (len(o.voters) == 0 || m.pos > o.pos)
}

func (m membership) append(dst []byte) []byte {
	return m.appendVoters(wire.AppendUvarint(wire.AppendUvarint(dst, m.pos), len(m.voters)))
}

func (n *Node) readMembership(r *wire.Reader) membership {
	pos, count := logtypes.Position(r.Uvarint()), r.Count(8)
	if count > maxVoters {
		r.Fail()
	}
	return n.parseMembership(pos, r.Raw(8*count))
}

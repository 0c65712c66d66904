package core

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// recordKind is the first byte of a record in the write-ahead log. The layouts
// are in docs/formats/log.md.
type recordKind uint8

const (
	// recordCheckpoint holds a whole replica, and makes its earlier records garbage.
	recordCheckpoint recordKind = iota + 1
	// recordVote holds the epoch, the vote and the commit point.
	recordVote
	// recordEntries holds entries for the tail, and the commit point.
	recordEntries
	// recordEvicted is a chunk that takes the place of the start of the tail.
	recordEvicted
	// recordChunk is a chunk that means nothing until a checkpoint names it.
	recordChunk
)

func (r *replica) write(kind recordKind, encode func([]byte) []byte) wal.Ref {
	n := r.node
	ref := n.wal.Append(r.shard, func(dst []byte) []byte { return encode(append(dst, byte(kind))) })
	r.ticket = n.wal.Ticket()
	n.space.wrote(ref.Bytes)
	return ref
}

func (r *replica) writeVote() {
	if r.hollow { // it may have no checkpoint to build on
		r.checkpoint()
		return
	}
	r.write(recordVote, func(dst []byte) []byte {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.epoch), r.vote)
		return wire.AppendUvarint(dst, r.commit.pos)
	})
}

func (r *replica) writeEntries(after, commit order.Position, entries []entry) {
	r.write(recordEntries, func(dst []byte) []byte {
		return appendEntries(wire.AppendUvarint(wire.AppendUvarint(dst, after), commit), entries)
	})
}

func (r *replica) writeChunk(kind recordKind, after order.Position, entries []entry) chunk {
	ref := r.write(kind, func(dst []byte) []byte {
		return appendEntries(wire.AppendUvarint(wire.AppendUvarint(dst, after), r.commit.pos), entries)
	})
	return chunk{after, after + order.Position(len(entries)), ref}
}

func readChunkHead(in *wire.Reader) (after, commit order.Position) {
	return order.Position(in.Uvarint()), order.Position(in.Uvarint())
}

// checkpoint writes the whole replica.
func (r *replica) checkpoint() {
	var tailBytes int
	ref := r.write(recordCheckpoint, func(dst []byte) []byte {
		dst = append(dst, byte(flagIf(r.hollow, flagHollow)|flagIf(r.damaged, flagDamaged)))
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.epoch), r.vote)
		dst = wire.AppendUvarint(dst, len(r.chunks))
		for _, c := range r.chunks {
			dst = wire.AppendUvarint(wire.AppendUvarint(dst, c.after), c.through)
			dst = wire.AppendUvarint(wire.AppendVarint(wire.AppendUvarint(dst, c.ref.Segment), c.ref.Offset), c.ref.Bytes)
		}
		start := len(dst)
		dst = appendEntries(wire.AppendUvarint(dst, r.base), r.tail)
		tailBytes = len(dst) - start
		return r.state.append(dst)
	})
	r.stateBytes = ref.Bytes - tailBytes
}

func (r *replica) loadCheckpoint(ref wal.Ref, in *wire.Reader) error {
	f := flags(in.Byte())
	r.hollow, r.damaged = f&flagHollow != 0, f&flagDamaged != 0
	r.epoch, r.vote = epoch(in.Uvarint()), placement.NodeID(in.Uvarint())
	chunks := make([]chunk, in.Count(5))
	for i := range chunks {
		chunks[i] = chunk{
			order.Position(in.Uvarint()), order.Position(in.Uvarint()),
			wal.Ref{Segment: wal.Segment(in.Uvarint()), Offset: in.Varint(), Bytes: int(in.Uvarint32())},
		}
	}
	start := in.Len()
	base, tail := order.Position(in.Uvarint()), readEntries(nil, in)
	r.stateBytes = ref.Bytes - (start - in.Len())
	st, err := r.readState(in)
	if err != nil {
		return err
	}
	if st.commit.pos < base || st.commit.pos > base+order.Position(len(tail)) {
		return wire.ErrMalformed
	}
	r.reset(st, chunks, base, tail)
	return nil
}

// reset replaces the replica's state and entries. It copies the tail.
func (r *replica) reset(st state, chunks []chunk, base order.Position, tail []entry) {
	r.account(-r.cachedBytes, -r.uncommittedBytes)
	r.state, r.latest, r.halted = st, st.members, nil
	r.opinion, r.outvoted = 0, false
	r.history = history{chunks: chunks, base: base}
	for _, e := range tail {
		if r.end() >= r.commit.pos {
			r.push(e)
			continue
		}
		e.data, e.verdict = slices.Clone(e.data), slices.Clone(e.verdict)
		r.tail = append(r.tail, e)
		r.account(e.bytes(), 0)
	}
}

// replayer rebuilds the replicas from the write-ahead log.
type replayer struct {
	node *Node
	// broken marks the slots that have lost a record since their last checkpoint.
	// They keep what came before it, as an old disk that is known to be old.
	broken    []bool
	sawDamage bool
	// chunks holds those that were read intact.
	chunks map[wal.Ref]struct{}
}

// checkChunks finds the chunks that checkpoints name and the disk lacks. The
// write-ahead log cannot tell that its oldest files are missing, but this can.
func (p *replayer) checkChunks(r *replica) {
	for i, c := range slices.Backward(r.chunks) {
		if _, ok := p.chunks[c.ref]; !ok {
			r.onDamagedChunk(i, wal.ErrDamaged)
			return
		}
	}
}

func (p *replayer) Lost(shard order.Shard) {
	p.sawDamage = true
	if slot, ok := p.node.slotOf(shard); ok && p.node.replicas[slot] != nil {
		p.broken[slot], p.node.replicas[slot].damaged = true, true
	}
}

func (p *replayer) LostAny() {
	p.sawDamage = true
	p.node.each(func(r *replica) { p.Lost(r.shard) })
}

func (p *replayer) Record(shard order.Shard, ref wal.Ref, body []byte) error {
	n := p.node
	slot, ok := n.slotOf(shard)
	if !ok {
		return fmt.Errorf("this disk is from a cluster with more than %d shards", n.cfg.Cluster.Shards)
	}
	in := wire.NewReader(body)
	kind := recordKind(in.Byte())
	if kind == recordChunk || kind == recordEvicted {
		p.chunks[ref] = struct{}{}
	}
	if kind == recordCheckpoint {
		p.broken[slot] = false
		return n.replicaAt(slot).loadCheckpoint(ref, in)
	}
	// Until its checkpoint is reached, a replica's records are leftovers.
	if r := n.replicas[slot]; r != nil && !p.broken[slot] && !r.hollow {
		return r.replay(kind, ref, in)
	}
	return nil
}

func (r *replica) replay(kind recordKind, ref wal.Ref, in *wire.Reader) error {
	var commit order.Position
	var evicted chunk
	switch kind {
	case recordVote:
		r.epoch, r.vote, commit = epoch(in.Uvarint()), placement.NodeID(in.Uvarint()), order.Position(in.Uvarint())
	case recordEntries:
		var after order.Position
		after, commit = readChunkHead(in)
		r.node.entries = readEntries(r.node.entries[:0], in)
		if in.Done() != nil || after > r.end() {
			return wire.ErrMalformed
		}
		r.merge(after, r.node.entries)
	case recordEvicted:
		evicted.after, commit = readChunkHead(in)
		evicted.through, evicted.ref = evicted.after+order.Position(in.Uvarint()), ref
	case recordChunk:
	default:
		return fmt.Errorf("record of unknown kind %d: was the disk written by a newer build?", kind)
	}
	if in.Err() != nil || commit > r.end() {
		return wire.ErrMalformed
	}
	r.applyThrough(commit, nil)
	r.release(r.trimmed)
	joins := evicted.after == r.base || evicted.after < r.base && len(r.chunks) == 0
	if joins && r.base < evicted.through && evicted.through <= r.commit.pos {
		r.chunks = append(r.chunks, evicted)
		r.evict(evicted.through)
	}
	return nil
}

package core

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// recordKind is the first byte of a record in the write-ahead log. The layouts
// are in format_doc.go.
type recordKind uint8

const (
	// recordCheckpoint holds a whole replica, and makes its earlier records garbage.
	recordCheckpoint recordKind = iota + 1
	// recordVote holds the epoch, the vote, the commit point and pledgedTo.
	recordVote
	// recordEntries holds entries for the tail, and the commit point.
	recordEntries
	// recordEvicted is a chunk that takes the place of the start of the tail.
	recordEvicted
	// recordChunk is a chunk that means nothing until a checkpoint names it.
	recordChunk
	// recordStatePart is a part of a large state, which the replica's next checkpoint names.
	recordStatePart
)

// write appends a record that the replica's votes, acknowledgements and reports must wait for.
func (r *replica) write(kind recordKind, encode func([]byte) []byte) wal.Ref {
	r.ticket = r.node.wal.Ticket()
	return r.node.writeInert(r.shard, kind, encode)
}

// writeInert appends a record that means nothing until a checkpoint names it, so nothing waits for it. A rewrite
// puts such records in every batch, and the replica that it copies would otherwise never be durable meanwhile.
func (n *Node) writeInert(shard logtypes.Shard, kind recordKind, encode func([]byte) []byte) wal.Ref {
	ref := n.wal.Append(shard, func(dst []byte) []byte { return encode(append(dst, byte(kind))) })
	n.space.wrote(ref.Bytes)
	return ref
}

func (r *replica) writeVote() {
	if r.uninitialized { // it may have no checkpoint to build on
		r.checkpoint()
		return
	}
	r.write(recordVote, func(dst []byte) []byte {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.epoch), r.vote)
		dst = wire.AppendUvarint(dst, r.commit.pos)
		if r.pledgedTo != (run{}) {
			dst = wire.AppendUint32(wire.AppendUint64(dst, uint64(r.pledgedTo.node)), r.pledgedTo.process)
		}
		return dst
	})
}

func (r *replica) writeEntries(after, commit logtypes.Position, entries []entry) {
	r.write(recordEntries, func(dst []byte) []byte {
		return appendEntries(wire.AppendUvarint(wire.AppendUvarint(dst, after), commit), entries)
	})
}

func (r *replica) writeChunk(kind recordKind, after logtypes.Position, entries []entry) chunk {
	ref := r.write(kind, func(dst []byte) []byte {
		return appendEntries(wire.AppendUvarint(wire.AppendUvarint(dst, after), r.commit.pos), entries)
	})
	return chunk{after, after + logtypes.Position(len(entries)), ref}
}

func readChunkHead(in *wire.Reader) (after, commit logtypes.Position) {
	return logtypes.Position(in.Uvarint()), logtypes.Position(in.Uvarint())
}

// These are a checkpoint's flags, beside flagUninitialized and flagDamaged.
const (
	storedGivenUp flags = 1
	// storedInParts means that the checkpoint ends with the hash of a state that came before it in parts.
	storedInParts flags = 2
)

// checkpoint writes the whole replica.
func (r *replica) checkpoint() {
	machine, ok := r.machine.(log.Freezer)
	if !ok || machine.SnapshotBytes() < maxChunksInARecord*r.node.cfg.Tuning.ChunkBytes {
		r.writeCheckpoint(0, r.state.append)
		return
	}
	// A record holds under 4 GiB, and a state has no bound, so this one goes in parts. They
	// supersede any that a rewrite has written so far, which then freezes the state anew.
	encoded := r.state.append(nil)
	r.frozen = &frozenState{encoded: encoded, hash: xxh3.Hash(encoded), estimate: r.estimate()}
	for done := false; !done; {
		done = r.writeFrozenPart()
	}
}

const maxChunksInARecord = 256

func (r *replica) writeCheckpoint(form flags, appendState func([]byte) []byte) {
	var tailBytes int
	ref := r.write(recordCheckpoint, func(dst []byte) []byte {
		dst = append(dst, byte(form|flagIf(r.uninitialized, flagUninitialized)|flagIf(r.damaged, flagDamaged)|flagIf(r.givenUp, storedGivenUp)))
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.epoch), r.vote)
		dst = wire.AppendUvarint(dst, len(r.chunks))
		for _, c := range r.chunks {
			dst = wire.AppendUvarint(wire.AppendUvarint(dst, c.after), c.through)
			dst = wire.AppendUvarint(wire.AppendVarint(wire.AppendUvarint(dst, c.ref.Segment), c.ref.Offset), c.ref.Bytes)
		}
		start := len(dst)
		dst = appendEntries(wire.AppendUvarint(dst, r.base), r.tail)
		tailBytes = len(dst) - start
		return appendState(dst)
	})
	r.stateBytes = ref.Bytes - tailBytes
	r.sizing = sizing{estimated: r.estimate()}
	if r.pledgedTo != (run{}) && !r.uninitialized { // in the same batch, so no crash comes between them
		r.writeVote()
	}
}

// loadCheckpoint takes the state from stateInParts, if that is set.
func (r *replica) loadCheckpoint(ref wal.Ref, in *wire.Reader, stateInParts []byte) error {
	f := flags(in.Byte())
	if f&flagUninitialized != 0 { // and the last run did not get to erase what came before
		r.scheduleErasureOfAll()
	}
	r.uninitialized, r.damaged = f&flagUninitialized != 0, f&flagDamaged != 0
	r.setGivenUp(f&storedGivenUp != 0)
	r.epoch, r.vote = epoch(in.Uvarint()), placement.NodeID(in.Uvarint())
	r.pledgedTo = run{}
	chunks := make([]chunk, in.Count(5))
	for i := range chunks {
		chunks[i] = chunk{
			logtypes.Position(in.Uvarint()), logtypes.Position(in.Uvarint()),
			wal.Ref{Segment: wal.Segment(in.Uvarint()), Offset: in.Varint(), Bytes: int(in.Uvarint32())},
		}
	}
	start := in.Len()
	base, tail := logtypes.Position(in.Uvarint()), readEntries(nil, in)
	r.stateBytes = ref.Bytes - (start - in.Len()) + len(stateInParts)
	if stateInParts != nil && in.Err() == nil {
		in = wire.NewReader(stateInParts)
	}
	st, err := r.readState(in)
	if err != nil {
		return err
	}
	if st.commit.pos < base || st.commit.pos > base+logtypes.Position(len(tail)) {
		return wire.ErrMalformed
	}
	r.reset(st, chunks, base, tail)
	r.sizing = sizing{estimated: r.estimate()}
	return nil
}

// reset replaces the replica's state and entries. It copies the tail.
func (r *replica) reset(st state, chunks []chunk, base logtypes.Position, tail []entry) {
	r.account(-r.cachedBytes, -r.uncommittedBytes)
	r.state, r.latest, r.halted, r.frozen = st, st.members, nil, nil
	r.agreement, r.outvoted, r.upheld = 0, false, min(r.upheld, st.commit.pos)
	r.entryLog, r.lastEstimate = entryLog{chunks: chunks, base: base}, 0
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
	// stateParts has, by slot, those that no checkpoint has taken yet.
	stateParts map[int][]byte
}

func (n *Node) newReplayer() *replayer {
	return &replayer{node: n, broken: make([]bool, len(n.replicas)), chunks: map[wal.Ref]struct{}{}, stateParts: map[int][]byte{}}
}

func (p *replayer) reportDamage() {
	if n := p.node; p.sawDamage {
		n.cfg.Logger.Error("the write-ahead log is damaged; what it lost will be fetched from peers")
		n.space.rewriteWanted = true
		n.counters.Damage++
	}
}

// finish readies a replica whose records have all been replayed.
func (p *replayer) finish(r *replica) {
	p.checkChunks(r)
	r.lastAtStart = r.last()
	r.node.clocks.believe(r.commitTime)
	if len(r.tail) > 0 {
		r.node.clocks.believe(r.tail[len(r.tail)-1].time)
	}
	r.wake(0)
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

func (p *replayer) Lost(shard logtypes.Shard) {
	p.sawDamage = true
	if slot, ok := p.node.slotOf(shard); ok {
		p.markBroken(slot)
	}
}

func (p *replayer) LostAny() {
	p.sawDamage = true
	p.node.each(func(r *replica) { p.Lost(r.shard) })
}

func (p *replayer) Record(shard logtypes.Shard, ref wal.Ref, body []byte) error {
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
		return p.checkpoint(slot, ref, body[1:])
	}
	if kind == recordStatePart {
		p.addPart(slot, in)
		return nil
	}
	// Until its checkpoint is reached, a replica's records are leftovers.
	if r := n.replicas[slot]; r != nil && !p.broken[slot] && !r.uninitialized {
		return r.replay(kind, ref, in)
	}
	return nil
}

func (p *replayer) checkpoint(slot int, ref wal.Ref, body []byte) error {
	const hashBytes = 8
	var state []byte
	if len(body) > hashBytes && flags(body[0])&storedInParts != 0 {
		var whole bool
		state, whole = p.takeParts(slot, wire.NewReader(body[len(body)-hashBytes:]).Uint64())
		if !whole {
			// Either damage has been reported, or a later rewrite has begun to remove
			// these files, and its own checkpoint is still to come.
			p.markBroken(slot)
			return nil
		}
	}
	p.broken[slot] = false
	return p.node.replicaAt(slot).loadCheckpoint(ref, wire.NewReader(body), state)
}

func (p *replayer) markBroken(slot int) {
	if r := p.node.replicas[slot]; r != nil {
		p.broken[slot], r.damaged = true, true
	}
}

func (r *replica) replay(kind recordKind, ref wal.Ref, in *wire.Reader) error {
	var commit logtypes.Position
	var evicted chunk
	switch kind {
	case recordVote:
		r.epoch, r.vote, commit = epoch(in.Uvarint()), placement.NodeID(in.Uvarint()), logtypes.Position(in.Uvarint())
		r.pledgedTo = run{}
		if in.Len() > 0 {
			r.pledgedTo = run{placement.NodeID(in.Uint64()), in.Uint32()}
		}
	case recordEntries:
		var after logtypes.Position
		after, commit = readChunkHead(in)
		r.node.entries = readEntries(r.node.entries[:0], in)
		if in.Done() != nil || after > r.end() {
			return wire.ErrMalformed
		}
		r.merge(after, r.node.entries)
	case recordEvicted:
		evicted.after, commit = readChunkHead(in)
		evicted.through, evicted.ref = evicted.after+logtypes.Position(in.Uvarint()), ref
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

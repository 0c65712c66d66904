package core

import (
	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log"
)

// A machine's snapshot may be tens of megabytes. Encoding that, and then writing it in one
// batch, would hold up every log on the node. So a large state is frozen, which is cheap, and
// encoded in the background while the replica goes on. A rewrite then writes it a part at a
// time, and ends with a checkpoint that refers to the parts.
//
// That checkpoint has an older state than the replica's, and all the entries since. Replay
// applies those again. So until it is written, the replica keeps every entry that it had in
// memory when it was frozen, and every later one.

// A frozenState is a replica's state as of one commit point.
type frozenState struct {
	encoded []byte // nil until the background work is done
	hash    uint64
	written int // the bytes that a rewrite has put in the write-ahead log
	// estimate is what the machine took its size to be.
	estimate int
}

// freezeIfLarge returns nil if the state is small enough to encode on the spot.
func (r *replica) freezeIfLarge() *frozenState {
	machine, ok := r.machine.(log.Freezer)
	if !ok || machine.SnapshotBytes() < r.node.cfg.Tuning.ChunkBytes {
		return nil
	}
	frozen, head, appendSnapshot := &frozenState{estimate: r.estimate()}, r.state.appendHead(nil), machine.Freeze()
	r.node.cfg.Background(func() func() {
		encoded := appendSnapshot(head)
		hash := xxh3.Hash(encoded)
		return func() { frozen.encoded, frozen.hash = encoded, hash }
	})
	return frozen
}

// writeFrozenPart writes the next part of the frozen state, or after the last the
// checkpoint, and reports whether it was that.
func (r *replica) writeFrozenPart() (done bool) {
	f := r.frozen
	if rest := f.encoded[f.written:]; len(rest) > 0 {
		part := rest[:min(len(rest), r.node.statePartBytes())]
		r.node.writeInert(r.shard, recordStatePart, func(dst []byte) []byte { return append(wire.AppendUvarint(dst, f.written), part...) })
		f.written += len(part)
		return false
	}
	r.writeCheckpoint(storedInParts, func(dst []byte) []byte { return wire.AppendUint64(dst, f.hash) })
	r.stateBytes += len(f.encoded)
	r.estimated = f.estimate
	r.frozen = nil
	r.writeVote() // which has the present commit point
	return true
}

func (n *Node) statePartBytes() int { return max(16, n.cfg.Tuning.ChunkBytes/4) }

// addPart collects the parts of a state for the checkpoint that follows them.
func (p *replayer) addPart(slot int, in *wire.Reader) {
	if in.Uvarint() == 0 {
		delete(p.stateParts, slot)
	}
	p.stateParts[slot] = append(p.stateParts[slot], in.Rest()...)
}

// takeParts returns the state that a checkpoint names by its hash, unless some part is missing.
func (p *replayer) takeParts(slot int, hash uint64) (state []byte, whole bool) {
	state = p.stateParts[slot]
	delete(p.stateParts, slot)
	return state, len(state) > 0 && xxh3.Hash(state) == hash
}

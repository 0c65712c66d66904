package core

import (
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// Trimmed records and old snapshots stay in the files until there is enough garbage
// to make a rewrite worthwhile, which on a quiet node may be never. A machine that is
// a log.Eraser can set a deadline for that. A rewrite that comes sooner meets it too.

// erasable returns the position through which the machine wants its past erased, if
// a rewrite would now achieve that and none has yet. Otherwise it returns zero.
func (r *replica) erasable() (through logtypes.Position, within time.Duration) {
	eraser, ok := r.machine.(log.Eraser)
	if !ok {
		return 0, 0
	}
	through, within = eraser.Obsolete()
	// The machine may keep raising its position faster than the log is trimmed. What was
	// obsolete first must not wait for that to stop, so the replica remembers it until it is erased.
	if r.firstObsolete <= r.erased {
		r.firstObsolete = through
	}
	if r.isStillRead(through) {
		through = r.firstObsolete
	}
	if through <= r.erased || r.isStillRead(through) {
		return 0, 0
	}
	return through, within
}

// isStillRead reports whether a client or a follower may yet need some entry up to a position.
func (r *replica) isStillRead(through logtypes.Position) bool {
	return through > r.trimmed || r.seq != nil && r.floor() < through && r.seq.neededAbove() < through
}

// scheduleErasure brings the node's deadline for a rewrite forward, if r needs that.
func (r *replica) scheduleErasure() {
	through, within := r.erasable()
	if through != 0 {
		r.node.rewriteWithin(within)
	}
}

// scheduleErasureOfAll is called before a replica is dropped. Its records stay in the files,
// and no machine will be left here to say when those of them have to go.
func (r *replica) scheduleErasureOfAll() {
	if eraser, ok := r.machine.(log.Eraser); ok {
		_, within := eraser.Obsolete()
		r.node.rewriteWithin(within)
	}
}

func (n *Node) rewriteWithin(within time.Duration) {
	// A rewrite encodes every log. However hurried, a node with thousands must not always be at one.
	const restPerLog = 2 * time.Millisecond
	rest := Ticks(time.Duration(len(n.replicas)) * restPerLog / TickInterval)
	by := max(n.now, 1) + min(Ticks(within/TickInterval), max(n.cfg.Tuning.EraseWithin, rest))
	if n.space.eraseBy == 0 || by < n.space.eraseBy {
		n.space.eraseBy = by
	}
}

// dropErasable takes what is to be erased out of a replica that is being rewritten,
// and returns the position through which it has. That may split the first chunk. The only error is errReading.
func (r *replica) dropErasable() (logtypes.Position, error) {
	through, _ := r.erasable()
	if through == 0 {
		return r.erased, nil
	}
	r.release(through)
	if r.floor() < through {
		entries, err := r.entriesAbove(through)
		if errors.Is(err, errReading) {
			return 0, err
		}
		if err != nil {
			return r.erased, nil // the next rewrite tries again
		}
		r.chunks[0] = r.writeChunk(recordChunk, through, entries)
	}
	return through, nil
}

package core

import (
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// A replica that goes on from a broken state could cost its log records. So it goes through a restart
// of its own: what it has in memory is dropped unwritten, it is read from the disk again, and it
// recovers as at any start. Meanwhile it takes no messages, and its log goes on with the other replicas.

// restBetweenStops keeps a replica that breaks again and again from disturbing the node's other logs.
const restBetweenStops = 600 * second

// BrokenInvariant is what a node logs then. It always means a bug or bad memory, so tests look for it.
const BrokenInvariant = "a replica breaks an invariant, so it stops and is read from the disk again"

// A stop is why a replica takes no part in its log, and how far it is on its way back.
type stop struct {
	broken string
	// ticket is at or after that of its last record.
	ticket          wal.Ticket
	reading, loaded bool
	// nextStepAt is when it may be read, or once it is loaded, when it may resume.
	nextStepAt Ticks
}

// stopReplica relies on nothing in the replica's entries or state.
func (n *Node) stopReplica(r *replica, broken string) {
	n.cfg.Logger.Error(BrokenInvariant, "shard", r.shard, "invariant", broken)
	n.counters.Damage++
	if s := r.seq; s != nil {
		s.setLearner(nil)
		s.dismissClients()
	}
	if n.space.rewrite != nil {
		n.dropRewrite()
	}
	r.stop = &stop{broken: broken, ticket: n.wal.Ticket()}
	n.stopped = append(n.stopped, r.slot)
	n.forgetReplica(r)
	// Peers must void what the replica has told them, and only a new incarnation has them do that.
	n.learnIncarnation(n.self, n.self.incarnation+1)
}

// forgetReplica puts an empty replica in the place of a stopped one. Queues may still name the old one.
func (n *Node) forgetReplica(r *replica) {
	r.account(-r.cachedBytes, -r.uncommittedBytes)
	r.setGivenUp(false)
	r.seq, n.replicas[r.slot] = nil, nil
	empty := n.replicaAt(r.slot)
	empty.stop, empty.restUntil = r.stop, r.restUntil
}

// awaitsReload reports whether some replica is only in the files, which a rewrite would then lose.
func (n *Node) awaitsReload() bool {
	return slices.ContainsFunc(n.stopped, func(slot int) bool { return !n.replicas[slot].stop.loaded })
}

func (n *Node) tickStopped() {
	n.stopped = slices.DeleteFunc(n.stopped, func(slot int) bool {
		r := n.replicas[slot]
		switch s := r.stop; {
		case s.reading || n.now < s.nextStepAt:
		case !s.loaded:
			if n.wal.Synced() >= s.ticket || n.wal.Backlog() == 0 {
				n.startReload(r)
			}
		case r.brokenState() == "":
			r.stop, r.restUntil = nil, n.now+restBetweenStops
			r.wake(0)
		}
		return r.stop == nil
	})
}

func (n *Node) startReload(r *replica) {
	s, options, extents := r.stop, n.cfg.walOptions(), n.wal.Extents()
	own := &ownRecords{shard: r.shard}
	s.reading = true
	n.cfg.Background(func() func() {
		err := wal.Scan(options, extents, own)
		return func() {
			if err == nil {
				err = n.reload(r, own.steps)
			}
			s.reading, s.loaded, s.nextStepAt = false, err == nil, r.restUntil
			if err != nil {
				n.cfg.Logger.Error("cannot read a stopped replica from the disk", "shard", r.shard, "error", err)
				s.nextStepAt = n.now + restBetweenStops/10
				n.forgetReplica(n.replicas[r.slot])
			}
		}
	})
}

// reload replaces an empty replica with the one on the disk.
func (n *Node) reload(empty *replica, steps []func(*replayer) error) (err error) {
	n.replicas[empty.slot] = nil
	replay := n.newReplayer()
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i](replay)
	}
	r := n.replicaAt(empty.slot)
	r.stop, r.restUntil = empty.stop, empty.restUntil
	replay.reportDamage()
	replay.finish(r)
	return err
}

// ownRecords is a wal.Replayer that keeps what concerns one log, for the node to replay later.
type ownRecords struct {
	shard logtypes.Shard
	steps []func(*replayer) error
}

func (o *ownRecords) Record(shard logtypes.Shard, ref wal.Ref, body []byte) error {
	if shard != o.shard {
		return nil
	}
	const chunkHeadBytes = 32 // all that replay reads of a chunk
	if len(body) > chunkHeadBytes && (recordKind(body[0]) == recordChunk || recordKind(body[0]) == recordEvicted) {
		body = body[:chunkHeadBytes]
	}
	body = slices.Clone(body)
	o.steps = append(o.steps, func(p *replayer) error { return p.Record(shard, ref, body) })
	return nil
}

func (o *ownRecords) Lost(shard logtypes.Shard) {
	if shard == o.shard {
		o.steps = append(o.steps, func(p *replayer) error { p.Lost(shard); return nil })
	}
}

func (o *ownRecords) LostAny() { o.Lost(o.shard) }

func (s *stop) explain() string {
	return fmt.Sprintf("is stopped here, having broken the invariant that %s. It resumes from the disk within ten minutes. "+
		"If it does not, and the log serves, start this node on an empty folder", s.broken)
}

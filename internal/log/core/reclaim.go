package core

import (
	"errors"
	"math"

	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// A trim only moves a number. Space comes back in passes: start a new segment,
// write every replica there, and remove the older segments. A pass costs what
// is live, and starts only when there is more garbage than that, so snapshots
// are paid for by the bytes written and not by the number of trims.

// space is what the node knows of its disk.
type space struct {
	free, live int64
	// stateBytes is the part of live that no trim can shrink.
	stateBytes int64
	// recent is the bytes written in this period of Tuning.QuietAfter.
	recent        int64
	writing       bool
	writingSince  Ticks
	rewriteWanted bool
	pass          *pass
}

type pass struct {
	keepFrom wal.Segment
	began    Ticks
	slot     int
	ticket   wal.Ticket // of the last batch that has had its share
}

func newSpace() space { return space{free: math.MaxInt64} }

func (s *space) wrote(bytes int) {
	s.free -= int64(bytes)
	s.recent += int64(bytes)
}

// SetFreeSpace tells the node how much room its disk has.
func (n *Node) SetFreeSpace(bytes int64) { n.space.free = bytes - int64(n.wal.Backlog()) }

// Extents lists the parts of the node's files that a scrubber can verify.
func (n *Node) Extents() []wal.Extent { return n.wal.Extents() }

// OnDamage takes a scrubber's finding. A pass cures it: what is in memory is
// written afresh, and a chunk that turns out to be bad is fetched from a peer.
func (n *Node) OnDamage(e wal.Extent) {
	if n.wal.Wants(e.Segment) && n.space.pass == nil {
		n.cfg.Logger.Error("the write-ahead log is damaged, and will be rewritten", "segment", e.Segment)
		n.space.rewriteWanted = true
		n.counters.Damage++
	}
}

func (n *Node) checkHealth() {
	s := &n.space
	var h health
	if s.free < n.cfg.Tuning.HeadroomBytes+s.stateBytes { // what a pass needs once all is trimmed
		h |= lowOnSpace
	}
	if n.wal.Backlog() > maxBacklogBytes || s.writing && n.now-s.writingSince > stalledAfter {
		h |= stalled
	}
	if h != n.self.health {
		n.self.health = h
		n.tellEveryone()
	}
}

func (n *Node) tickSpace() {
	s, t := &n.space, &n.cfg.Tuning
	quiet := false
	if n.now%t.QuietAfter == 0 {
		quiet, s.recent = s.recent < max(t.QuietSlackBytes, s.live/16), 0
	}
	if s.pass != nil || n.now%second != 0 && !quiet {
		return
	}
	s.live, s.stateBytes = 0, 0
	n.each(func(r *replica) {
		s.live += r.liveBytes()
		s.stateBytes += int64(r.stateBytes)
	})
	garbage := n.wal.Bytes() - s.live
	pressed := s.free < 4*(s.live+t.HeadroomBytes)
	worthIt := garbage > 2*s.live+t.BusySlackBytes || (quiet || pressed) && garbage > s.live/2+t.QuietSlackBytes
	if (worthIt || s.rewriteWanted) && s.free > s.live {
		s.pass, s.rewriteWanted = &pass{keepFrom: n.wal.Roll(), began: n.now}, false
	}
}

func (r *replica) liveBytes() int64 {
	bytes := int64(r.stateBytes + r.cachedBytes + r.uncommittedBytes)
	for _, c := range r.chunks {
		bytes += int64(c.ref.Bytes)
	}
	if r.incoming != nil {
		for _, c := range r.incoming.chunks {
			bytes += int64(c.ref.Bytes)
		}
	}
	return bytes
}

// reclaim advances the pass by a little for each batch, so that commits,
// which share those batches, are not held up for long.
func (n *Node) reclaim() {
	p := n.space.pass
	if p == nil || n.wal.Segment() < p.keepFrom {
		return
	}
	// The share starts small and doubles every second, up to a size that goes by
	// what is live, so that slow fsyncs cannot drag a pass out.
	chunk := n.cfg.Tuning.ChunkBytes
	share := min((1+chunk/4)<<min((n.now-p.began)/second, 8), max(4*chunk, int(min(n.space.live/64, maxPassShareBytes))))
	for start := n.wal.Backlog(); p.slot < len(n.replicas); {
		if p.ticket == n.wal.Ticket() || n.wal.Backlog()-start >= share {
			p.ticket = n.wal.Ticket()
			return
		}
		r := n.replicas[p.slot]
		if r != nil {
			if done, err := r.moveChunk(p.keepFrom); err != nil {
				n.cfg.Logger.Warn("cannot reclaim space for now", "error", err)
				n.space.pass = nil
				return
			} else if !done {
				continue
			}
			r.checkpoint()
		}
		p.slot++
	}
	n.wal.DropBefore(p.keepFrom)
	n.space.pass = nil
	n.counters.Reclaims++
}

// moveChunk copies one chunk out of the old segments, or reports that none is left.
func (r *replica) moveChunk(keepFrom wal.Segment) (done bool, err error) {
	for i := range r.chunks {
		if c := &r.chunks[i]; c.ref.Segment < keepFrom {
			if err = r.copyChunk(c); errors.Is(err, wal.ErrDamaged) {
				r.onDamagedChunk(i, err)
				return false, nil
			}
			return false, err
		}
	}
	for i := 0; r.incoming != nil && i < len(r.incoming.chunks); i++ {
		if c := &r.incoming.chunks[i]; c.ref.Segment < keepFrom {
			if r.copyChunk(c) != nil {
				r.incoming = nil
			}
			return false, nil
		}
	}
	return true, nil
}

func (r *replica) copyChunk(c *chunk) error {
	body, err := r.node.wal.Read(c.ref)
	if err == nil {
		c.ref = r.write(recordChunk, func(dst []byte) []byte { return append(dst, body[1:]...) })
	}
	return err
}

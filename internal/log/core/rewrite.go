package core

import (
	"errors"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// A trim only moves a number. Space comes back when the write-ahead log is rewritten: start a new segment,
// write every replica there, and remove the older segments. A rewrite costs what
// is live, and starts only when there is more garbage than that, so snapshots
// are paid for by the bytes written and not by the number of trims.

// space is what the node knows of its disk.
type space struct {
	free, reserve, live int64
	// refused is the room that was wanted for entries which did not fit, until they would.
	refused int64
	// unsure is how far free may be too low, since it was measured while a batch was being written.
	unsure int64
	// stateBytes is the part of live that no trim can shrink, and growth the part of that which no checkpoint has yet.
	stateBytes, growth int64
	// uncounted is the bytes of the entries that have been applied since those were counted.
	uncounted int64
	// stranded is strandedBytes as of the last tick. Counting begins only when the node is low on space.
	stranded int64
	// recent is the bytes written in this period of Tuning.QuietAfter.
	recent int64
	// headers is what the last rewrite left beyond live, and so is no garbage that another would free.
	headers       int64
	writing       bool
	writingSince  Ticks
	idleSince     Ticks
	batchTime     Ticks // see noteBatch
	rewriteWanted bool
	// eraseBy is when a rewrite must begin for the sake of erasure, or zero.
	eraseBy Ticks
	rewrite *rewrite
}

type rewrite struct {
	keepFrom wal.Segment
	began    Ticks
	slot     int
	owed     int64      // the bytes that it may yet write
	ticket   wal.Ticket // of the last batch that has had its share
	// underestimated means that some state has turned out larger than it was counted.
	underestimated bool
	// erased is what each replica's erased becomes if the rewrite is finished.
	erased map[*replica]logtypes.Position
}

func newSpace() space { return space{free: math.MaxInt64} }

func (s *space) wrote(bytes int) {
	s.free -= int64(bytes)
	s.recent += int64(bytes)
}

// SetFreeSpace tells the node how much room its disk has.
func (n *Node) SetFreeSpace(bytes int64) {
	backlog := int64(n.wal.Backlog())
	n.space.free, n.space.unsure = bytes-backlog, 0
	if n.space.writing {
		n.space.unsure = backlog
	}
}

// Extents lists the parts of the node's files that a scrubber can verify.
func (n *Node) Extents() []wal.Extent { return n.wal.Extents() }

// OnDamage takes a scrubber's finding. A rewrite cures it: what is in memory is
// written afresh, and a chunk that turns out to be bad is fetched from a peer.
func (n *Node) OnDamage(e wal.Extent) {
	if n.wal.Wants(e.Segment) && n.space.rewrite == nil {
		n.cfg.Logger.Error("the write-ahead log is damaged, and will be rewritten", "segment", e.Segment)
		n.space.rewriteWanted = true
		n.counters.Damage++
	}
}

func (n *Node) checkHealth() {
	s := &n.space
	var h health
	for _, limit := range spaceLimits {
		capacity := s.usable()
		needed := n.cfg.Tuning.HeadroomBytes/limit.divisor + n.rewriteBytes(s.stateBytes) // what a rewrite needs once all is trimmed
		switch limit.stoppedBy {
		case lowOnSpace:
			// An entry that no count includes may be copied once more, and then needs its room in a state too.
			capacity = s.spare() - int64(n.proposedBytes) - 2*n.possibleGrowth()
			if capacity < needed && capacity+2*int64(n.uncommittedBytes) >= needed {
				capacity += 2 * n.strandedBytes()
			}
		case noCapacityToReclaim:
			// Only these records can shrink a state that has outgrown the disk. One that has not must keep its room.
			if capacity <= n.rewriteBytes(s.stateBytes) {
				capacity += s.growth + s.growth/32
			}
		}
		if capacity < needed {
			h |= limit.stoppedBy
		}
	}
	if s.refused > 0 && n.fits(s.refused) {
		s.refused = 0
	}
	if s.refused > 0 {
		h |= lowOnSpace | refusesEntries
	}
	if n.wal.Backlog() > maxBacklogBytes || n.batchIsOverdue() {
		h |= stalled
	}
	if n.givenUp > 0 {
		h |= holdsGivenUp
	}
	if n.now < n.slowness.until || n.slowness.cordoned {
		h |= slow
	}
	if h != n.self.health {
		n.self.health = h
		n.tellEveryone()
	}
}

func (n *Node) tickSpace() {
	s, t := &n.space, &n.cfg.Tuning
	if s.stranded > 0 || n.self.health&lowOnSpace != 0 && n.uncommittedBytes > 0 {
		s.stranded = n.strandedBytes()
	}
	quiet := false
	if n.now%t.QuietAfter == 0 {
		quiet, s.recent = s.recent < max(t.QuietSlackBytes, s.live/16), 0
	}
	if !n.mayCount() || n.now%second != 0 && !quiet {
		return
	}
	n.countLive()
	n.each((*replica).scheduleErasure)
	garbage := n.wal.Bytes() - s.live
	worthIt := garbage > 2*s.live+t.BusySlackBytes || (quiet || n.pressed()) && garbage > s.live/2+t.QuietSlackBytes
	// However large the states, a little garbage is worth it once it keeps removals out.
	worthIt = worthIt || n.self.health&noCapacityToRemove != 0 && garbage-s.headers > t.HeadroomBytes/16
	// A rewrite that only just fits had better wait for the entries to be trimmed.
	margin := min(s.live-s.stateBytes, t.HeadroomBytes) / 2
	erasureDue := s.eraseBy != 0 && n.now >= s.eraseBy
	if (worthIt || erasureDue || s.rewriteWanted) && s.usable() > n.rewriteBytes(s.live)+margin {
		s.rewrite = &rewrite{keepFrom: n.wal.Roll(), began: n.now, owed: n.rewriteBytes(s.live), erased: map[*replica]logtypes.Position{}}
		s.rewriteWanted, s.eraseBy = false, 0
	}
}

// pressed reports whether the disk is nearly full.
func (n *Node) pressed() bool {
	return n.space.free < 4*(n.space.live+n.cfg.Tuning.HeadroomBytes) || n.space.refused > 0
}

// mayCount is false while a rewrite keeps its own account of the states, or some are not in memory.
func (n *Node) mayCount() bool { return n.space.rewrite == nil && !n.awaitsReload() }

func (n *Node) countLive() {
	s := &n.space
	s.live, s.stateBytes, s.growth, s.uncounted = 0, 0, 0, 0
	n.each(func(r *replica) {
		r.measureGrowth()
		growth := int64(r.growth)
		s.live += r.liveBytes() + growth
		s.stateBytes += int64(r.stateBytes) + growth
		s.growth += max(0, growth)
	})
}

// measureSpace is for the start, so that a node with a full disk says so before it is sent anything.
func (n *Node) measureSpace() {
	n.countLive()
	if space, err := n.cfg.Dir.Space(); err == nil {
		n.SetFreeSpace(space.Free)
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

// advanceRewrite advances the rewrite by a little for each batch, so that commits,
// which share those batches, are not held up for long.
func (n *Node) advanceRewrite() {
	p := n.space.rewrite
	if p == nil || n.wal.Segment() < p.keepFrom {
		return
	}
	if p.ticket != n.wal.Ticket() && n.outOfCapacity(p, 0) {
		n.abandonRewrite()
		return
	}
	// The share starts small and doubles every second, up to a size that goes by
	// what is live, so that slow fsyncs cannot drag a rewrite out.
	chunk := n.cfg.Tuning.ChunkBytes
	share := min((1+chunk/4)<<min((n.now-p.began)/second, 8), max(4*chunk, int(min(n.space.live/64, maxRewriteShareBytes))))
	for start := n.wal.Backlog(); p.slot < len(n.replicas); {
		if p.ticket == n.wal.Ticket() || n.wal.Backlog()-start >= share {
			p.ticket = n.wal.Ticket()
			return
		}
		if n.stopIfBroken(n.replicas[p.slot]) {
			return
		}
		before := n.wal.Backlog()
		done, err := p.step(n.replicas[p.slot])
		p.owed -= int64(n.wal.Backlog() - before)
		switch {
		case errors.Is(err, errReading):
			n.readAheadForRewrite(p)
			return
		case errors.Is(err, errEncoding):
			return
		case errors.Is(err, errNoCapacity):
			n.abandonRewrite()
			return
		case err != nil:
			n.cfg.Logger.Warn("cannot reclaim space for now", "error", err)
			n.space.rewrite = nil
			return
		case done:
			p.slot++
		}
	}
	n.wal.DropBefore(p.keepFrom)
	for r, through := range p.erased {
		r.erased = through
	}
	n.countLive()
	const mostPerPart = 96 // any more is entries that were trimmed meanwhile
	left := n.wal.Bytes() + int64(n.wal.Backlog()) - n.space.live
	n.space.rewrite, n.space.headers = nil, max(0, min(left, mostPerPart*n.space.stateBytes/int64(n.statePartBytes())))
	n.counters.Rewrites++
}

var (
	errEncoding   = errors.New("the state is still being encoded")
	errNoCapacity = errors.New("the state is too large for the disk")
)

// step writes one more record for a replica, which may be nil, and reports whether that was its checkpoint.
func (p *rewrite) step(r *replica) (done bool, err error) {
	switch {
	case r == nil:
		return true, nil
	case r.frozen != nil && r.frozen.encoded == nil:
		return false, errEncoding
	case r.frozen != nil:
		if r.frozen.written == 0 && !p.admitState(r, len(r.frozen.encoded), r.frozen.estimate) {
			return false, errNoCapacity
		}
		return r.writeFrozenPart(), nil
	}
	moved, err := r.moveChunk(p.keepFrom)
	if !moved {
		return false, err
	}
	through, err := r.dropErasable()
	if err != nil {
		return false, err
	}
	delete(p.erased, r) // from a frozen state that was replaced before its checkpoint
	if through > r.erased {
		p.erased[r] = through
	}
	r.frozen = r.freezeIfLarge()
	if r.frozen != nil {
		return false, nil
	}
	if r.node.pressed() && !p.admitState(r, len(r.state.append(nil)), r.estimate()) {
		return false, errNoCapacity
	}
	r.checkpoint()
	return true, nil
}

// readAheadForRewrite starts to read the next chunks that the rewrite will copy, so that each batch can take its share.
func (n *Node) readAheadForRewrite(p *rewrite) {
	const maxSlots = 256
	wanted := maxChunkReads / 4
	for _, r := range n.replicas[p.slot:min(p.slot+maxSlots, len(n.replicas))] {
		if r == nil {
			continue
		}
		for _, c := range r.chunks {
			if wanted > 0 && c.ref.Segment < p.keepFrom {
				n.startChunkRead(c.ref)
				wanted--
			}
		}
	}
}

// moveChunk copies one chunk out of the old segments, or reports that none is left.
func (r *replica) moveChunk(keepFrom wal.Segment) (done bool, err error) {
	for i := range r.chunks {
		if c := &r.chunks[i]; c.ref.Segment < keepFrom {
			err = r.copyChunk(c)
			if errors.Is(err, wal.ErrDamaged) {
				r.onDamagedChunk(i, err)
				return false, nil
			}
			return false, err
		}
	}
	for i := 0; r.incoming != nil && i < len(r.incoming.chunks); i++ {
		if c := &r.incoming.chunks[i]; c.ref.Segment < keepFrom {
			err = r.copyChunk(c)
			if errors.Is(err, errReading) {
				return false, err
			}
			if err != nil {
				r.incoming = nil
			}
			return false, nil
		}
	}
	return true, nil
}

func (r *replica) copyChunk(c *chunk) error {
	body, err := r.node.readChunk(c.ref)
	if err == nil {
		c.ref = r.node.writeInert(r.shard, recordChunk, func(dst []byte) []byte { return append(dst, body[1:]...) })
	}
	return err
}

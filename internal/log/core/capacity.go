package core

// A node must always be able to rewrite its write-ahead log, which is the only way that it frees room.
// Two things could take that room.
//
// Whatever else is on the disk could. So the node holds a reserve, which it counts as free for the
// records that lead to freeing, and which writes use up as they need it.
//
// Its own entries could. Sequencers refuse records only once a majority is short of room, and until
// then a follower with less would be fed to its last byte. So it is sent no entries while the others can
// commit without it, and if it is needed, it still refuses those that don't fit. It then can't reach the
// trims that lie behind those, so the sequencer tells it how far the log is trimmed. It drops that much,
// rewrites, and catches up like any replica that was away.

// ReserveWanted is how much room the node should hold against others on its disk.
// It is enough to take removals, and then to rewrite, with not a byte free beside it.
func (n *Node) ReserveWanted() int64 {
	return n.cfg.Tuning.HeadroomBytes/8*5 + n.RewriteBytes()
}

// RewriteBytes is about what a rewrite takes once all that is committed has been trimmed.
func (n *Node) RewriteBytes() int64 { return n.rewriteBytes(n.space.stateBytes) }

// InFlight is the most that the node would still write if it learnt now that its disk is full, but for a rewrite that fits the reserve.
// That includes what the next rewrite may have to write beyond the states as they were last counted.
// It leaves out stranded entries. A later sequencer must send those again before they can commit, and the server holds room for that frame.
func (n *Node) InFlight() int64 {
	bytes := int64(n.wal.Backlog()+n.proposedBytes+n.uncommittedBytes) + n.possibleGrowth() // entries are written again as chunks
	bytes -= 2 * min(n.space.stranded, int64(n.uncommittedBytes))
	if n.space.rewrite != nil {
		bytes += min(n.space.live-n.space.stateBytes, maxRewriteShareBytes)
	}
	return bytes
}

// SetReserve tells the node how much it does hold. That is not part of the free space.
func (n *Node) SetReserve(bytes int64) { n.space.reserve = bytes }

// usable is the room for all but the records that add.
func (s *space) usable() int64 { return s.spare() + s.reserve }

// spare is the free space that a rewrite in progress won't need. One that ran out of room would never end.
func (s *space) spare() int64 {
	free := min(s.free, 1<<62)
	if s.rewrite != nil {
		free -= max(0, s.rewrite.owed)
	}
	return free
}

// rewriteBytes is about the most that it takes to rewrite that many live bytes, with their headers.
func (n *Node) rewriteBytes(live int64) int64 {
	const perReplica = 128
	return live + live/32 + perReplica*int64(len(n.replicas))
}

// fits reports whether a rewrite would still be possible after storing that much more, once all that is committed has been trimmed.
// It leaves out the states' growth, or a follower would refuse the very entries that undo that.
func (n *Node) fits(bytes int64) bool {
	states := n.space.stateBytes - n.space.growth
	return n.space.usable()-bytes >= n.rewriteBytes(states+int64(n.uncommittedBytes))+n.cfg.Tuning.HeadroomBytes/16
}

// admitBytes reports whether a follower may store that much of what a sequencer has sent.
func (n *Node) admitBytes(bytes int) bool {
	s := &n.space
	wanted := 2 * int64(bytes) // a rewrite has to copy them until they are committed
	if s.refused == 0 && n.fits(wanted) {
		if s.rewrite != nil { // it may not have reached their replica yet
			s.rewrite.owed = max(0, s.rewrite.owed) + int64(bytes)
		}
		return true
	}
	if s.refused == 0 {
		n.cfg.Logger.Warn("the log's disk has no room for more entries, so its replicas will fall behind until the logs are trimmed")
		n.each(func(r *replica) { r.incoming = nil }) // no trim would free a snapshot that is half there
	}
	s.refused = max(s.refused, wanted)
	return false
}

// spares reports whether a follower is short of room, and a majority that has room is at work.
// That majority must count toward commits, or leaving this one out would stop the log.
func (s *sequencer) spares(f *follower) bool {
	// One that says that it is recovering can't even vote until it has caught up, so it is fed for as long as it can take that.
	if f.peer.health&lowOnSpace == 0 || f.match > 0 && !f.counts() {
		return false
	}
	working := func(p *peer) bool {
		return p.health&(lowOnSpace|stalled) == 0 && (p == s.node.self || p.alive && s.follower(p).counts())
	}
	return s.latest.isQuorum(working)
}

// helpToFreeCapacity tells a follower that gets no entries how much of what it has is committed, and trimmed.
func (s *sequencer) helpToFreeCapacity(f *follower) {
	if f.snapshot != nil {
		s.rewind(f, f.match)
	}
	s.sendEntries(f, nil)
	s.send(f.peer, message{kind: msgTrimmed, pos: s.trimmed})
}

// onTrimmed does ahead of time what a committed entry will. The replica gives up only entries that it has
// applied, and that no reader may ask for any more. It need not be durable, since it will be told again.
func (r *replica) onTrimmed(m *message) {
	if !r.uninitialized && r.halted == nil {
		r.trimmed, r.incoming = max(r.trimmed, min(m.pos, r.commit.pos)), nil
		r.tidy()
	}
}

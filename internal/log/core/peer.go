package core

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/log/wal"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// An incarnation names one run of a node's process. A later run has a higher
// one, or takes a higher one as soon as any peer tells it of its predecessor.
type incarnation uint64

// A lineage says which process an incarnation stands for, and which other it was taken to outbid, if any.
// A process is named by the low half of its first incarnation.
type lineage struct {
	process, outbid uint32
	// since is the value of Node.frames at which this node made the bid or heard of it.
	// It is zero if the bid may be older than this node's run.
	since uint64
}

// A run is one process of a node.
type run struct {
	node    placement.NodeID
	process uint32
}

func (p *peer) run() run { return run{p.id, p.lineage.process} }

// health is what a node says of itself.
type health uint8

const (
	lowOnSpace health = 1 << iota
	// stalled asks peers to send no more entries for now.
	stalled
	// holdsGivenUp means that the node keeps replicas that were given up. An operator
	// has to empty its folder, so its other replicas move away if they can.
	holdsGivenUp
	// noCapacityToRemove and noCapacityToReclaim follow lowOnSpace as the headroom is used up.
	noCapacityToRemove
	noCapacityToReclaim
	// slow means that the node should order no logs, though it still holds them: see slow.go.
	slow
	// refusesEntries means that the node has no room for them: see capacity.go.
	refusesEntries
	// keepsTime is only in frames, and is the sender's clocks.kept.
	keepsTime
)

// spaceLimits says, for each purpose, which state of a disk stops its records, and
// at what fraction of the headroom. Those that free space go on for longest, and a
// tenant's deletes can't use up the room that trimming needs.
var spaceLimits = [...]struct {
	stoppedBy health
	divisor   int64
}{logtypes.Adds: {lowOnSpace, 1}, logtypes.Removes: {noCapacityToRemove, 2}, logtypes.Reclaims: {noCapacityToReclaim, 8}}

// peer is what this node knows of one node, itself included. Liveness and flow
// control are kept here and not per log, which is why an idle log costs nothing.
type peer struct {
	id               placement.NodeID
	index            int // in Node.peers
	name, addr       string
	host, zone       string
	listed, draining bool
	// mayHoldLogs goes by Config.MemberList at first, and then by SetMembers.
	mayHoldLogs bool
	// memberList is the nodes that may hold logs as far as the peer knows. It may be newer than this node's.
	memberList voters
	// membersVersion is that of the last list that it has read, and takesReplicas its word that it may be made a voter.
	membersVersion logtypes.Position
	takesReplicas  bool

	incarnation incarnation
	lineage     lineage
	// runSince is the value of Node.frames at which its process became known.
	runSince uint64
	// doubted is the last process that this node has itself bid against under the peer's name.
	doubted uint32
	reading reading // of its clock
	// steady is its steady clock in its last frame. The next frame to it echoes that.
	steady time.Duration
	health health
	delay  time.Duration // see Node.ReportDelay and Node.delayOf
	// inbound is how long its last frame took to come, and outbound how long one of ours took, by the
	// receiver's clock less the sender's. The clocks' difference cancels in the sum, which is the round trip.
	inbound, outbound time.Duration

	// confirmedInTime is the value of Node.frames at which it last confirmed a round that was still awaited.
	confirmedInTime uint64

	// Each side counts the bytes that it sends and echoes the other's count.
	// A moving echo shows that the link works both ways, and how much is in flight.
	sent, acked, received, echoed uint64
	alive                         bool
	changedAt, ackedAt, sentAt    Ticks
	// refuses means that nothing has listened on its port since it was last alive.
	refuses     bool
	frameWanted bool

	out []byte
	// held waits for a batch to be durable. At most two batches are not.
	held [2][]byte
	// waiting lists the sequencers here that have more for the peer than its window took.
	waiting   []*replica
	isWaiting []bool // by slot
}

func (p *peer) site() topology.Site { return topology.Site{Host: p.host, Zone: p.zone} }

func (n *Node) peer(id placement.NodeID) *peer {
	p := n.peersByID[id]
	if p == nil {
		p = &peer{id: id, index: len(n.peers), changedAt: n.now, frameWanted: true}
		n.peersByID[id], n.peers = p, append(n.peers, p)
	}
	return p
}

// Self returns what to tell a peer on connecting, for its Introduce.
func (n *Node) Self() protocol.Hint { return protocol.Hint{ID: n.self.id, Addr: n.self.addr} }

// AddressOf returns where a peer is reached, if it answers this node.
func (n *Node) AddressOf(id placement.NodeID) (addr string, alive bool) {
	if p := n.peersByID[id]; p != nil && p != n.self && p.alive {
		return p.addr, true
	}
	return "", false
}

// Introduce gives the address of a node that the list of members may not have yet.
func (n *Node) Introduce(h protocol.Hint) {
	if p := n.peer(h.ID); !p.listed && h.Addr != "" {
		p.addr = h.Addr
	}
}

// Unreachable says that the peer can't be connected to, which spares the wait for
// its silence. If its host refused the connection, its process has probably ended.
func (n *Node) Unreachable(id placement.NodeID, refused bool) {
	p := n.peer(id)
	if p == n.self {
		return
	}
	n.setAlive(p, false)
	if refused && !p.refuses {
		p.refuses = true
		n.each((*replica).reviewPledges)
	}
}

func (n *Node) setAlive(p *peer, alive bool) {
	if p.alive == alive {
		return
	}
	p.alive, p.changedAt, p.frameWanted, p.refuses = alive, n.now, alive, false
	n.cfg.Logger.Info("log peer changed", "peer", p.name, "reachable", alive)
	n.each(func(r *replica) { r.onPeerChanged(p) })
}

func (n *Node) tickPeers() {
	for _, p := range n.peers {
		if silence := n.now - p.ackedAt; p.alive && silence > suspectAfter && (silence > suspectFounderAfter || !n.isFounding()) {
			n.setAlive(p, false)
		}
		every := heartbeatEvery
		if !p.mayHoldLogs && !p.alive {
			every = maxRetryAfter
		}
		p.frameWanted = p.frameWanted || n.now-p.sentAt >= every
	}
}

func (n *Node) incarnationSalt() incarnation { return 1 + incarnation(n.cfg.Rand.Uint32()>>8) }

// learnIncarnation voids all that an earlier run of p has told us: its
// successor may have an older disk, and so will not honour it.
func (n *Node) learnIncarnation(p *peer, inc incarnation) {
	if inc <= p.incarnation {
		return
	}
	if p == n.self {
		p.incarnation = inc + n.incarnationSalt()
		n.startOver()
		n.dropQueued()
	} else {
		n.each(func(r *replica) { r.renewPledgeRequest(p) })
		p.takesReplicas = false
		p.incarnation, p.acked, p.received, p.echoed, p.health = inc, p.sent, 0, 0, 0
		p.out, p.held, p.reading, p.steady = nil, [2][]byte{}, reading{}, 0
		p.changedAt = n.now
	}
	n.tellEveryone()
	n.each(func(r *replica) { r.onRestart(p) })
}

// hearOfRun takes an entry of a frame's list of incarnations.
//
// A higher incarnation need not be a later run. If all nodes have restarted while a process was frozen,
// its replacement has not heard of it, and may have a lower one from a clock that is behind. So a process
// takes the place of the one that this node knows only once it has outbid that very one. Until then
// this node bids higher on the known one's behalf, which voids all that the other says, and has it start over.
//
// A bid that is older than this node's run proves nothing either. Its maker may have been frozen in its
// turn, while the nodes that knew of the bid restarted and went on with the process that it had outbid.
// So a bid counts only if it was made in the knowledge of this run, or in answer to this node's own.
func (n *Node) hearOfRun(about *peer, inc incarnation, heard lineage) {
	switch known := &about.lineage; {
	case inc <= about.incarnation:
	case about == n.self && heard.process == known.process:
		known.outbid, known.since = heard.outbid, n.frames
	case about == n.self:
		known.outbid, known.since = heard.process, n.frames
	case about.incarnation == 0:
		*known, about.runSince = heard, n.frames
	case heard.process == known.process:
		*known = heard
	case heard.outbid == known.process && (heard.since != 0 || heard.process == about.doubted):
		*known, about.runSince = lineage{heard.process, heard.outbid, n.frames}, n.frames
	default:
		inc, known.outbid, known.since, about.doubted = inc+1, heard.process, n.frames, heard.process
	}
	n.learnIncarnation(about, inc)
}

// startOver is called on hearing of another run of this node. That is usually an earlier one, just
// after a start. But this process may have been frozen or cut off, and been replaced under its own
// name by one that has voted and acknowledged since. This disk and this memory are then an old
// copy like any other, so the node trusts them no more than at a start.
func (n *Node) startOver() {
	if !n.awaitsReload() && slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && r.recoveryState == recovered }) {
		n.cfg.Logger.Warn("peers know of another run of this node, so it recovers as at a start; " +
			"if this repeats, two processes have one name, and the older must be stopped")
	}
	n.vouched, n.answering = false, nil
	n.each((*replica).startOver)
}

func (r *replica) startOver() {
	if r.seq != nil {
		r.seq.resign()
	}
	r.recoveryState, r.election, r.leader, r.tries = recovering, nil, nil, 0
	r.pledge, r.held, r.candidacy = nil, nil, candidacy{}
	r.wake(0)
}

// dropQueued keeps the promises of one incarnation from going out under the next.
func (n *Node) dropQueued() {
	for _, p := range n.peers {
		p.out, p.held = nil, [2][]byte{}
	}
}

func (n *Node) tellEveryone() {
	for _, p := range n.peers {
		p.frameWanted = true
	}
}

type frameHeader struct {
	sent, echo uint64
	// clock, believed and steady are the sender's, as in clocks. asked is the receiver's steady clock, echoed.
	clock, believed logtypes.Time
	steady, asked   time.Duration
	health          health
	delay           time.Duration
	inbound         time.Duration // of the receiver, at the sender
	// host comes from the sender, since a voter may be on no list that the receiver has.
	host           []byte
	membersVersion logtypes.Position
	takesReplicas  bool
	// receiver is the process that the sender takes the receiver for.
	receiver uint32
	// known has knownBytes for each node: its id, the last incarnation heard of, its lineage, whether
	// the sender knew of the receiver's process by the time of that bid, and whether it may hold logs.
	known []byte
}

const knownBytes = 26

func (p *peer) appendKnown(dst []byte, to *peer) []byte {
	dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(p.id)), uint64(p.incarnation))
	dst = wire.AppendUint32(wire.AppendUint32(dst, p.lineage.process), p.lineage.outbid)
	return wire.AppendBool(wire.AppendBool(dst, p.lineage.since >= to.runSince), p.mayHoldLogs)
}

func (n *Node) appendHeader(dst []byte, to *peer) []byte {
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, to.sent), to.received)
	n.readClocks()
	health := n.self.health
	if n.clocks.kept {
		health |= keepsTime
	}
	dst = append(wire.AppendUint64(dst, uint64(n.clocks.wall)), byte(health))
	dst = wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(dst, n.clocks.believed), n.clocks.steady), to.steady)
	dst = wire.AppendVarint(wire.AppendVarint(dst, n.delayOf(n.self)/time.Millisecond), to.inbound/time.Millisecond)
	dst = wire.AppendBool(wire.AppendUvarint(wire.AppendString(dst, n.self.host), n.self.membersVersion), n.takesReplicas())
	dst = wire.AppendUvarint(wire.AppendUint32(dst, to.lineage.process), 1+len(n.peers))
	dst = n.self.appendKnown(dst, to)
	for _, p := range n.peers {
		dst = p.appendKnown(dst, to)
	}
	return dst
}

// Receive handles a frame from a peer. A malformed frame changes nothing.
// The node does not keep the frame.
func (n *Node) Receive(from placement.NodeID, frame []byte) error {
	r := wire.NewReader(frame)
	h := frameHeader{sent: r.Uvarint(), echo: r.Uvarint(), clock: logtypes.Time(r.Uint64()), health: health(r.Byte())}
	h.believed, h.steady, h.asked = logtypes.Time(r.Varint()), time.Duration(r.Varint()), time.Duration(r.Varint())
	h.delay = time.Duration(r.Varint()) * time.Millisecond
	h.inbound = time.Duration(r.Varint()) * time.Millisecond
	h.host, h.membersVersion, h.takesReplicas = r.Bytes(), logtypes.Position(r.Uvarint()), r.Bool()
	h.receiver = r.Uint32()
	h.known = r.Raw(knownBytes * r.Count(knownBytes))
	n.messages = n.messages[:0]
	for r.Len() > 0 {
		n.messages = append(n.messages, n.readMessage(r))
	}
	defer clear(n.messages)
	if from == n.self.id {
		r.Fail()
	}
	if r.Err() != nil {
		return r.Err()
	}
	if p := n.peer(from); n.acceptHeader(p, h) {
		for i := range n.messages {
			m := &n.messages[i]
			n.replicaAt(m.slot).receive(p, m)
		}
	}
	return nil
}

// acceptHeader reports whether the frame passed between the current runs of both nodes.
func (n *Node) acceptHeader(p *peer, h frameHeader) bool {
	var sender, receiver incarnation
	n.frames++
	n.memberList = n.memberList[:0]
	for r := wire.NewReader(h.known); r.Len() > 0; {
		about, inc := n.peer(placement.NodeID(r.Uint64())), incarnation(r.Uint64())
		heard := lineage{process: r.Uint32(), outbid: r.Uint32()}
		if r.Byte() != 0 && h.receiver == n.self.lineage.process {
			heard.since = n.frames
		}
		n.hearOfRun(about, inc, heard)
		if r.Byte() != 0 {
			n.memberList = append(n.memberList, about)
		}
		switch about {
		case p:
			sender = inc
		case n.self:
			receiver = inc
		}
	}
	if sender == 0 || sender != p.incarnation {
		return false
	}
	if h.sent > p.received {
		wasHung := n.hung(p)
		p.received, p.steady, p.health, p.delay = h.sent, h.steady, h.health&^keepsTime, h.delay
		if n.hung(p) != wasHung {
			n.each(func(r *replica) { r.onPeerChanged(p) })
		}
		n.readClocks()
		if receiver == n.self.incarnation && h.asked <= n.clocks.steady {
			p.reading = reading{h.clock, h.asked, n.clocks.steady}
			n.clocks.believe(h.believed)
			n.clocks.kept = n.clocks.kept || h.health&keepsTime != 0 && n.clocks.isFresh(p.reading)
		}
		p.inbound, p.outbound = time.Duration(n.clocks.wall-h.clock), h.inbound
		p.membersVersion, p.takesReplicas = h.membersVersion, h.takesReplicas
		if p.host == "" {
			p.host = string(h.host)
		}
		p.frameWanted = p.frameWanted || !p.alive && p.sentAt < n.now ||
			p.received-p.echoed > uint64(n.cfg.Tuning.WindowBytes/4)
		if !slices.Equal(p.memberList, n.memberList) {
			p.memberList = slices.Clone(n.memberList)
			n.each((*replica).restartRound)
		}
	}
	if receiver != n.self.incarnation {
		return false
	}
	if h.echo > p.acked && h.echo <= p.sent {
		p.acked, p.ackedAt = h.echo, n.now
		n.setAlive(p, true)
	}
	return true
}

// hold queues a message until the batch with that ticket is durable.
func (p *peer) hold(ticket wal.Ticket, m *message) {
	if held := &p.held[ticket%2]; len(*held) < maxHeldBytes {
		*held = m.append(*held)
	}
}

func (p *peer) releaseHeld(ticket wal.Ticket) {
	held := &p.held[ticket%2]
	p.out, *held = append(p.out, *held...), (*held)[:0]
}

// hasCapacity reports whether the peer can take more entries now.
func (n *Node) hasCapacity(p *peer) bool {
	return p.alive && p.health&(stalled|refusesEntries) == 0 && p.sent-p.acked+uint64(len(p.out)) < uint64(n.cfg.Tuning.WindowBytes)
}

// await gives r a turn once p has room.
func (n *Node) await(p *peer, r *replica) {
	if p.isWaiting == nil {
		p.isWaiting = make([]bool, len(n.replicas))
	}
	if !p.isWaiting[r.slot] {
		p.isWaiting[r.slot], p.waiting = true, append(p.waiting, r)
	}
}

func (n *Node) flushPeers() {
	for _, p := range n.peers {
		for len(p.waiting) > 0 && n.hasCapacity(p) {
			r := p.waiting[0]
			fed := fedAll
			if r.seq != nil {
				fed = r.seq.feedPeer(p)
			}
			if fed == feedWaits {
				break // it keeps its turn, so that only one log at a time is read for this peer
			}
			more := fed == fedSome
			if more && r.seq.follower(p).holdsSnapshot() {
				continue // finish it first, so that one snapshot at a time is in memory
			}
			p.waiting, p.isWaiting[r.slot] = p.waiting[1:], false
			if more {
				n.await(p, r)
			}
		}
		if len(p.out) > 0 || p.frameWanted {
			n.sendFrame(p)
		}
	}
}

func (n *Node) sendFrame(p *peer) {
	p.sent += uint64(len(p.out)) + 1
	p.echoed, p.sentAt, p.frameWanted = p.received, n.now, false
	n.buf = n.appendHeader(n.buf[:0], p)
	n.cfg.Send(Destination{p.id, p.addr, !p.alive}, slices.Concat(n.buf, p.out))
	p.out = p.out[:0]
}

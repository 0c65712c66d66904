package core

import (
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

type messageKind uint8

// The messages between replicas of one log, with the fields that each uses.
// All carry the sender's epoch.
const (
	// msgProbe asks for a msgReport: serial is the round, body the committed members.
	msgProbe messageKind = iota + 1
	// msgReport: serial, last, flags, and in body the committed and the latest members.
	msgReport
	// msgPoll asks whether a bid could succeed, and changes nothing: serial, last.
	msgPoll
	// msgPolled: serial, flagYes.
	msgPolled
	// msgBid asks for a vote: last.
	msgBid
	// msgVote: flagYes.
	msgVote
	// msgAppend: serial is the attempt, body the entries after pos; commit, verdicts.
	msgAppend
	// msgAck: the sender matches through pos; serial, commit, flags.
	msgAck
	// msgConfirm asks whether the epoch is still current: serial is the round.
	msgConfirm
	// msgConfirmed: serial.
	msgConfirmed
	// msgHistory is the part of an image with the entries after pos: serial, body.
	msgHistory
	// msgState is the part of an image's state at offset pos: serial, body, flagYes if it is the last.
	msgState
	// msgTakeOver asks a follower to bid at once.
	msgTakeOver
	// msgRetire says that the members in body, committed, leave the receiver out:
	// pos is the end of the sender's log, and serial is below any attempt that it makes later.
	msgRetire
	// msgNotSequencer says that the receiver's idea of the sequencer is stale.
	msgNotSequencer
)

type flags uint8

const (
	flagYes flags = 1 << iota
	flagGood
	// flagDamaged marks a replica that knows that it has lost data.
	flagDamaged
	flagHollow
	// flagHoley marks a replica that lacks some untrimmed entries.
	flagHoley
	flagVouched
	// flagAgrees and flagDiffers are a follower's opinion of the sequencer's verdicts.
	flagAgrees
	flagDiffers
)

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

type message struct {
	kind        messageKind
	flags       flags
	slot        int
	epoch       epoch
	serial      uint64
	pos, commit order.Position
	lastEpoch   epoch       // with pos, the end of the sender's log
	verdicts    verdictHash // through commit
	body        []byte
}

func (m *message) has(f flags) bool { return m.flags&f != 0 }

func (m *message) last() mark { return mark{m.lastEpoch, m.pos} }

func (m *message) append(dst []byte) []byte {
	dst = wire.AppendUvarint(append(dst, byte(m.kind), byte(m.flags)), m.slot)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.epoch), m.serial)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.pos), m.commit)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.lastEpoch), m.verdicts)
	return wire.AppendBytes(dst, m.body)
}

func (n *Node) readMessage(r *wire.Reader) message {
	m := message{
		kind: messageKind(r.Byte()), flags: flags(r.Byte()), slot: int(r.Uvarint32()),
		epoch: epoch(r.Uvarint()), serial: r.Uvarint(),
		pos: order.Position(r.Uvarint()), commit: order.Position(r.Uvarint()),
		lastEpoch: epoch(r.Uvarint()), verdicts: verdictHash(r.Uvarint()), body: r.Bytes(),
	}
	if m.kind < msgProbe || m.kind > msgNotSequencer || m.slot >= len(n.replicas) {
		r.Fail()
	}
	return m
}

// send queues a message that promises nothing about this disk.
func (r *replica) send(to *peer, m message) {
	m.slot, m.epoch = r.slot, r.epoch
	to.out = m.append(to.out)
}

// sendSynced queues a message to leave once all that the replica has written is durable.
func (r *replica) sendSynced(to *peer, m message) {
	m.slot, m.epoch = r.slot, r.epoch
	if r.ticket > r.node.wal.Synced() {
		to.hold(r.ticket, &m)
	} else {
		to.out = m.append(to.out)
	}
}

func (r *replica) receive(from *peer, m *message) {
	switch m.kind { // these leave the epoch alone, so a rejoining node unseats nobody
	case msgProbe:
		r.onProbe(from, m)
	case msgReport:
		r.onReport(from, m)
	case msgPoll:
		r.onPoll(from, m)
	case msgPolled:
		r.onPolled(from, m)
	case msgRetire:
		r.onRetire(m)
	default:
		if m.epoch >= r.epoch {
			r.raiseEpoch(m.epoch)
			r.receiveInEpoch(from, m)
		} else if m.kind == msgAppend || m.kind == msgConfirm || m.kind == msgAck {
			r.send(from, message{kind: msgNotSequencer})
		}
	}
}

func (r *replica) receiveInEpoch(from *peer, m *message) {
	switch m.kind {
	case msgBid:
		r.onBid(from, m)
	case msgVote:
		r.onVote(from, m)
	case msgNotSequencer:
		r.forgetLeader(from)
	case msgAck, msgConfirmed:
		if r.seq != nil {
			r.seq.receive(from, m)
		} else if m.kind == msgAck {
			r.send(from, message{kind: msgNotSequencer})
		}
	default:
		if r.seq == nil {
			r.follow(from, m)
		}
	}
}

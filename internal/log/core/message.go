package core

import (
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

type messageKind uint8

// The messages between replicas of one log, with the fields that each uses.
// All carry the sender's epoch.
const (
	// msgProbe asks for a msgReport: serial is the round or noRound, body the committed members.
	msgProbe messageKind = iota + 1
	// msgReport: serial, last, flags, and in body the committed and the latest members, and any pledge of the receiver's.
	msgReport
	// msgPreVote asks whether a campaign could succeed, and changes nothing: serial, last.
	msgPreVote
	// msgPreVoteReply: serial, flagYes.
	msgPreVoteReply
	// msgRequestVote asks for a vote: last.
	msgRequestVote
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
	// msgSnapshotEntries is the part of a snapshot with the entries after pos: serial, body.
	msgSnapshotEntries
	// msgSnapshotState is the part of a snapshot's state at offset pos: serial, body, flagYes if it is the last.
	msgSnapshotState
	// msgTimeoutNow asks a follower to campaign at once.
	msgTimeoutNow
	// msgRetire says that the members in body, committed, leave the receiver out:
	// pos is the end of the sender's log, and serial is below any attempt that it makes later.
	msgRetire
	// msgNotSequencer says that the receiver's idea of the sequencer is stale.
	msgNotSequencer
	// msgSuperseded answers a message from an earlier generation: last is the end of the
	// copy that the sender's generation began with, and body the committed members.
	msgSuperseded
	// msgRequestPledge asks for a msgPledge: serial, and pos is that of the committed members.
	msgRequestPledge
	// msgPledge says that the sender is bound: serial, last, and in body its token.
	msgPledge
	// msgStillBound asks for a msgRelease, unless the pledge is still wanted: serial is the token.
	msgStillBound
	// msgRelease says that the sender holds no pledge of the receiver's: serial is the token.
	msgRelease
	// msgTrimmed tells a follower that is short of room how far the log is trimmed: pos.
	msgTrimmed

	lastMessageKind = iota
)

type flags uint16

const (
	flagYes flags = 1 << iota
	// flagRecovered marks a replica that counts toward majorities: see recoveryState.
	flagRecovered
	// flagDamaged marks a replica that knows that it has lost data.
	flagDamaged
	// flagUninitialized marks a replica that has neither state nor entries.
	flagUninitialized
	// flagHasGaps marks a replica that lacks some untrimmed entries.
	flagHasGaps
	// flagVouched marks a disk that an operator has said is not an old copy.
	flagVouched
	// flagAgrees and flagDiffers say whether a follower has the sequencer's verdicts. With neither, it can't tell yet.
	flagAgrees
	flagDiffers
	// flagUnused marks a replica that has been formatted, and has taken no part in its log since.
	flagUnused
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
	pos, commit logtypes.Position
	lastEpoch   epoch       // with pos, the end of the sender's log
	verdicts    verdictHash // through commit
	body        []byte
}

func (m *message) has(f flags) bool { return m.flags&f != 0 }

func (m *message) last() entryID { return entryID{m.lastEpoch, m.pos} }

func (m *message) append(dst []byte) []byte {
	dst = wire.AppendUvarint(wire.AppendUvarint(append(dst, byte(m.kind)), uint32(m.flags)), m.slot)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.epoch), m.serial)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.pos), m.commit)
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, m.lastEpoch), m.verdicts)
	return wire.AppendBytes(dst, m.body)
}

func (n *Node) readMessage(r *wire.Reader) message {
	m := message{
		kind: messageKind(r.Byte()), flags: flags(r.Uvarint32()), slot: int(r.Uvarint32()),
		epoch: epoch(r.Uvarint()), serial: r.Uvarint(),
		pos: logtypes.Position(r.Uvarint()), commit: logtypes.Position(r.Uvarint()),
		lastEpoch: epoch(r.Uvarint()), verdicts: verdictHash(r.Uvarint()), body: r.Bytes(),
	}
	if m.kind < msgProbe || m.kind > lastMessageKind || m.slot >= len(n.replicas) {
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
	if r.stop != nil {
		return
	}
	r.checkFormattedAgain(m.epoch)
	if !r.admit(from, m) || r.breaksPledge(from, m) {
		return
	}
	switch m.kind { // these leave the epoch alone, so a rejoining node unseats nobody
	case msgProbe:
		r.onProbe(from, m)
	case msgReport:
		r.onReport(from, m)
	case msgPreVote:
		r.onPreVote(from, m)
	case msgPreVoteReply:
		r.onPreVoteReply(from, m)
	case msgRetire:
		r.onRetire(m)
	case msgRequestPledge:
		r.onRequestPledge(from, m)
	case msgPledge:
		r.onPledge(from, m)
	case msgStillBound:
		r.onStillBound(from, m)
	case msgRelease:
		r.onRelease(from, m)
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
	case msgRequestVote:
		r.onRequestVote(from, m)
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

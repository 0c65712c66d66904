// Package protocol is what clients and log nodes say to each other. A frame
// holds any number of requests, or of replies, one after another.
package protocol

import (
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// Service names this protocol, and its version, in the handshake.
const Service = "log.client.1"

// RelayService is Service through another log node, for a client that cannot reach the one that
// it wants. The first frame is a Hint with that node's ID. The relay sends an empty frame once it
// has connected, and then passes frames both ways.
const RelayService = "log.relay.1"

// Op is what a request asks for.
type Op uint8

// The operations. The first six are those of log.Log.
const (
	OpAppend Op = iota + 1
	OpCommitted
	OpInspect
	OpRead
	OpTrim
	// OpFollow is a read that waits until there is something above Position.
	// A reader asks again after each page, which is its flow control.
	OpFollow
	// OpCancel withdraws the OpFollow with the same ID. It has no reply.
	OpCancel
	OpPing
	// OpTime asks for the time that a majority of the log's replicas agree on.
	OpTime
	// OpWitness asks a follower for its Testimony. It needs cluster version 4.
	OpWitness
)

// Request is one call.
type Request struct {
	ID    uint64
	Op    Op
	Shard logtypes.Shard
	// Position is, for OpAppend, as from log.SeenIn.
	Position logtypes.Position
	MaxBytes uint32
	Payload  []byte
	// Unhurried is as from log.IsUnhurried.
	Unhurried bool
	// Provisional lets the sequencer answer a read at once, with an Assertion for the client to check. It needs cluster version 4.
	Provisional bool
}

// These are added to an Op.
const unhurriedBit, provisionalBit = 0x80, 0x40

// Append encodes the request.
func (q *Request) Append(dst []byte) []byte {
	dst = append(wire.AppendUvarint(dst, q.ID), byte(q.Op))
	if q.Unhurried {
		dst[len(dst)-1] |= unhurriedBit
	}
	if q.Provisional {
		dst[len(dst)-1] |= provisionalBit
	}
	dst = wire.AppendUvarint(dst, q.Shard)
	dst = wire.AppendUvarint(dst, q.Position)
	dst = wire.AppendUvarint(dst, q.MaxBytes)
	return wire.AppendBytes(dst, q.Payload)
}

// ParseRequests appends a frame's requests to dst. They alias the frame.
func ParseRequests(dst []Request, frame []byte) ([]Request, error) {
	r := wire.NewReader(frame)
	for r.Len() > 0 {
		dst = append(dst, readRequest(r))
	}
	return dst, r.Err()
}

func readRequest(r *wire.Reader) Request {
	q := Request{
		ID: r.Uvarint(), Op: Op(r.Byte()), Shard: logtypes.Shard(r.Uvarint32()),
		Position: logtypes.Position(r.Uvarint()), MaxBytes: r.Uvarint32(), Payload: r.Bytes(),
	}
	q.Op, q.Unhurried, q.Provisional = q.Op&^(unhurriedBit|provisionalBit), q.Op&unhurriedBit != 0, q.Op&provisionalBit != 0
	if q.Op < OpAppend || q.Op > OpWitness {
		r.Fail()
	}
	return q
}

// IsForControl reports whether a frame has nothing but pings, calls to the control log, and calls for testimony, which are as cheap as pings.
func IsForControl(frame []byte) bool {
	for r := wire.NewReader(frame); r.Len() > 0; {
		if q := readRequest(r); r.Err() != nil || q.Op != OpPing && q.Op != OpWitness && q.Shard != logtypes.Control {
			return false
		}
	}
	return true
}

// Status says how a request ended.
type Status uint8

// The statuses. Only after StatusOK and StatusUnknown can the log have changed.
const (
	StatusOK Status = iota + 1
	// StatusElsewhere means that this node is not the sequencer. The payload is a Hint or empty.
	StatusElsewhere
	// StatusBusy means "ask me again soon". The payload says why.
	StatusBusy
	// StatusUnknown means that the sequencer lost its place with the record in flight.
	StatusUnknown
	// StatusGap means that the log is trimmed through Position.
	StatusGap
	// StatusRefused means that the request can never succeed. The payload says why.
	StatusRefused
)

// Reply answers the request with the same ID.
type Reply struct {
	ID     uint64
	Status Status
	// Slow goes with StatusElsewhere. The node is giving all its logs away, so ask the others first.
	Slow     bool
	Position logtypes.Position
	Time     logtypes.Time
	// Payload is a verdict, an answer, a page's entries, or what Status says.
	Payload []byte
	// Assertion, if it is set, makes the reply void until followers have borne it out.
	Assertion Assertion
}

// assertionBit is added to a Status.
const assertionBit = 0x80

// Append encodes the reply.
func (p *Reply) Append(dst []byte) []byte {
	dst = append(wire.AppendUvarint(dst, p.ID), byte(p.Status))
	if p.Assertion.IsSet() {
		dst[len(dst)-1] |= assertionBit
		dst = p.Assertion.append(dst)
	}
	if p.Status == StatusElsewhere {
		dst = wire.AppendBool(dst, p.Slow)
	}
	dst = wire.AppendUvarint(dst, p.Position)
	dst = wire.AppendVarint(dst, p.Time)
	return wire.AppendBytes(dst, p.Payload)
}

// ParseReplies appends a frame's replies to dst. They alias the frame.
func ParseReplies(dst []Reply, frame []byte) ([]Reply, error) {
	r := wire.NewReader(frame)
	for r.Len() > 0 {
		p := Reply{ID: r.Uvarint(), Status: Status(r.Byte())}
		if p.Status&assertionBit != 0 {
			p.Status, p.Assertion = p.Status&^assertionBit, readAssertion(r)
		}
		if p.Status == StatusElsewhere {
			p.Slow = r.Bool()
		}
		p.Position, p.Time, p.Payload = logtypes.Position(r.Uvarint()), logtypes.Time(r.Varint()), r.Bytes()
		if p.Status < StatusOK || p.Status > StatusRefused {
			r.Fail()
		}
		dst = append(dst, p)
	}
	return dst, r.Err()
}

// AppendEntry adds an entry to a page's payload.
func AppendEntry(dst []byte, e logtypes.Entry) []byte {
	dst = wire.AppendUvarint(dst, e.Position)
	dst = wire.AppendUint64(dst, uint64(e.Time))
	return wire.AppendBytes(wire.AppendBytes(dst, e.Record), e.Verdict)
}

// ParseEntries decodes a page's payload. The entries alias it.
func ParseEntries(payload []byte) ([]logtypes.Entry, error) {
	var entries []logtypes.Entry
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		entries = append(entries, logtypes.Entry{
			Position: logtypes.Position(r.Uvarint()), Time: logtypes.Time(r.Uint64()), Record: r.Bytes(), Verdict: r.Bytes(),
		})
	}
	return entries, r.Err()
}

// Hint names a node and where to reach it. It lets a client find a node that
// joined after the list that the client has.
type Hint struct {
	ID   placement.NodeID
	Addr string
}

// Append encodes the hint.
func (h Hint) Append(dst []byte) []byte {
	return append(wire.AppendUint64(dst, uint64(h.ID)), h.Addr...)
}

// ParseHint decodes a hint, if there is one.
func ParseHint(b []byte) (Hint, bool) {
	r := wire.NewReader(b)
	h := Hint{ID: placement.NodeID(r.Uint64()), Addr: string(r.Rest())}
	return h, r.Err() == nil && h.ID != 0
}

package protocol

import (
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// The methods that are called only where objects are coded. A part is a copy or a fragment.
const (
	MethodSlots     = "blob.slots"     // nothing, answered by Slots
	MethodFragments = "blob.fragments" // Inventory, answered by an InventoryReply of fragments
	MethodSurvey    = "blob.survey"    // Survey, answered by SurveyReply
	MethodStore     = "blob.store"     // Puts with one part of an object that is not new
	MethodRoom      = "blob.room"      // nothing, answered by Room. From cluster version 3.
	MethodRefused   = "blob.refused"   // nothing, answered by a flag: an object has lately found no room. From cluster version 3.
)

func appendLayout(b []byte, l stripe.Layout) []byte {
	return wire.AppendUint32(wire.AppendUint32(append(b, byte(l.Data), byte(l.Parity)), l.Size), uint32(l.Sum))
}

func readLayout(r *wire.Reader) stripe.Layout {
	l := stripe.Layout{Scheme: readScheme(r), Size: r.Uint32(), Sum: checksum.Sum(r.Uint32())}
	if !l.Valid() || l.Size > blob.MaxObjectBytes {
		r.Fail()
	}
	return l
}

func readScheme(r *wire.Reader) stripe.Scheme {
	return stripe.Scheme{Data: int(r.Byte()), Parity: int(r.Byte())}
}

// SlotDigest sums up a node's undamaged fragments in one slot of one group.
type SlotDigest struct {
	Digest    uint64
	Fragments int
}

// Slots sums up all of a node's fragments.
type Slots map[placement.GroupSlot]SlotDigest

// Encode returns the message's bytes.
func (m Slots) Encode() (b []byte) {
	for at, d := range m {
		b = append(wire.AppendUvarint(b, at.Group), byte(at.Data), byte(at.Parity), byte(at.Index))
		b = wire.AppendUvarint(wire.AppendUint64(b, d.Digest), d.Fragments)
	}
	return b
}

// DecodeSlots is the inverse of Encode.
func DecodeSlots(b []byte) (Slots, error) {
	r, m := wire.NewReader(b), Slots{}
	for r.Len() > 0 {
		group, slot := r.Uvarint(), stripe.Slot{Scheme: readScheme(r), Index: int(r.Byte())}
		if group >= placement.Groups {
			r.Fail()
		}
		m[placement.GroupSlot{Group: placement.Group(group), Slot: slot}] = SlotDigest{r.Uint64(), int(r.Uvarint32())}
	}
	return m, r.Done()
}

// Room is the bytes that a node can spare for giving objects another form.
type Room int64

// Encode returns the message's bytes.
func (m Room) Encode() []byte { return wire.AppendVarint(nil, int64(m)) }

// DecodeRoom is the inverse of Encode.
func DecodeRoom(b []byte) (Room, error) {
	r := wire.NewReader(b)
	m := Room(r.Varint())
	return m, r.Done()
}

// Survey asks which parts a node has of some objects.
type Survey Names

// Encode returns the message's bytes.
func (m Survey) Encode() []byte { return Names(m).append(nil) }

// DecodeSurvey is the inverse of Encode.
func DecodeSurvey(b []byte) (Survey, error) {
	r := wire.NewReader(b)
	m := Survey(readNames(r))
	return m, r.Done()
}

// Part is a durable copy or fragment on one node.
type Part struct {
	Entry
	// Kept is set if it is undamaged, and the node thinks that it belongs there.
	Kept bool
}

// Holding is what a node has of one object.
type Holding struct {
	Deleted bool
	Parts   []Part
}

// SurveyReply answers a Survey.
type SurveyReply struct {
	// Version is that of the list of members by which parts are Kept.
	Version logtypes.Position
	// Accepting is set if the node would store a part now.
	Accepting bool
	SyncState SyncState
	Holdings  []Holding
}

// Encode returns the message's bytes.
func (m SurveyReply) Encode() []byte {
	b := m.SyncState.append(wire.AppendBool(wire.AppendUvarint(nil, m.Version), m.Accepting))
	for _, h := range m.Holdings {
		b = wire.AppendUvarint(wire.AppendBool(b, h.Deleted), len(h.Parts))
		for _, p := range h.Parts {
			b = wire.AppendBool(appendEntry(b, p.Entry), p.Kept)
		}
	}
	return b
}

// DecodeSurveyReply is the inverse of Encode, for count objects.
func DecodeSurveyReply(b []byte, count int) (SurveyReply, error) {
	r := wire.NewReader(b)
	m := SurveyReply{logtypes.Position(r.Uvarint()), r.Bool(), readSyncState(r), make([]Holding, count)}
	for i := range m.Holdings {
		m.Holdings[i] = Holding{r.Bool(), make([]Part, readCount(r))}
		for j := range m.Holdings[i].Parts {
			m.Holdings[i].Parts[j] = Part{readEntry(r), r.Bool()}
		}
	}
	return m, r.Done()
}

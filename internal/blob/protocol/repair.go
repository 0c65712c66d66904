package protocol

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// The methods that nodes call on each other.
const (
	MethodCompare   = "blob.compare"   // Compare, answered by CompareReply
	MethodInventory = "blob.inventory" // Inventory, answered by InventoryReply
	MethodOffer     = "blob.offer"     // Offer, answered by one Verdict byte per entry
)

// Compare asks for the digests of some groups.
type Compare struct {
	Groups placement.Set
	// Digest is the caller's digests of those groups, XORed together.
	Digest uint64
	// Waiter, if set, names a caller that awaits the node's next round, which should begin now.
	Waiter string
}

// Encode returns the message's bytes.
func (m *Compare) Encode() []byte {
	return append(wire.AppendString(wire.AppendUint64(nil, m.Digest), m.Waiter), m.Groups[:]...)
}

// DecodeCompare is the inverse of Encode.
func DecodeCompare(b []byte) (*Compare, error) {
	r := wire.NewReader(b)
	m := &Compare{Digest: r.Uint64(), Waiter: r.Text()}
	copy(m.Groups[:], r.Raw(len(m.Groups)))
	return m, r.Done()
}

// GroupDigest sums up a node's undamaged copies of one group.
type GroupDigest struct {
	Group  placement.Group
	Digest uint64
	Copies int
}

// CompareReply answers a Compare.
type CompareReply struct {
	// Blank is set if the node started on an empty folder and has yet to be
	// refilled from one that did not.
	Blank bool
	// Impaired is set if it has damaged copies or unreadable files, which its digests leave out.
	Impaired bool
	// Refusing is set if it cannot store copies, because its disk is full or fails.
	Refusing bool
	// Coding is set if it knows of any fragments in the cluster.
	Coding bool
	// RoundAge is the time since it began its last whole round, in which it offered each
	// copy to the holders that lack it, and to stand-ins for those that refuse it.
	// It is set only for a Waiter, and is endless if an offer to that one has failed since.
	RoundAge time.Duration
	// Groups is empty if the combined digests are equal.
	Groups []GroupDigest
}

// Encode returns the message's bytes.
func (m CompareReply) Encode() []byte {
	b := wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, m.Blank), m.Impaired), m.Refusing)
	b = wire.AppendUvarint(wire.AppendVarint(wire.AppendBool(b, m.Coding), int64(m.RoundAge)), len(m.Groups))
	for _, g := range m.Groups {
		b = wire.AppendUvarint(wire.AppendUint64(wire.AppendUvarint(b, g.Group), g.Digest), g.Copies)
	}
	return b
}

// DecodeCompareReply is the inverse of Encode.
func DecodeCompareReply(b []byte) (CompareReply, error) {
	r := wire.NewReader(b)
	m := CompareReply{Blank: r.Bool(), Impaired: r.Bool(), Refusing: r.Bool(), Coding: r.Bool(), RoundAge: time.Duration(r.Varint())}
	m.Groups = make([]GroupDigest, readCount(r))
	for i := range m.Groups {
		group := r.Uvarint()
		if group >= placement.Groups {
			r.Fail()
		}
		m.Groups[i] = GroupDigest{Group: placement.Group(group), Digest: r.Uint64(), Copies: int(r.Uvarint32())}
	}
	return m, r.Done()
}

// Entry describes one copy.
type Entry struct {
	Name    string
	Size    uint32
	Sum     checksum.Sum
	Damaged bool
}

func appendEntry(b []byte, e Entry) []byte {
	b = wire.AppendUvarint(wire.AppendString(b, e.Name), e.Size)
	return wire.AppendBool(wire.AppendUint32(b, uint32(e.Sum)), e.Damaged)
}

func readEntry(r *wire.Reader) Entry {
	e := Entry{Name: r.Text(), Size: r.Uvarint32(), Sum: checksum.Sum(r.Uint32()), Damaged: r.Bool()}
	if e.Size > blob.MaxObjectBytes {
		r.Fail()
	}
	return e
}

func appendEntries(b []byte, entries []Entry) []byte {
	b = wire.AppendUvarint(b, len(entries))
	for _, e := range entries {
		b = appendEntry(b, e)
	}
	return b
}

func readEntries(r *wire.Reader) []Entry {
	entries := make([]Entry, readCount(r))
	for i := range entries {
		entries[i] = readEntry(r)
	}
	return entries
}

// Inventory asks for a page of a node's copies in some groups, in name order.
type Inventory struct {
	Groups placement.Set
	After  string
}

// Encode returns the message's bytes.
func (m *Inventory) Encode() []byte { return append(wire.AppendString(nil, m.After), m.Groups[:]...) }

// DecodeInventory is the inverse of Encode.
func DecodeInventory(b []byte) (*Inventory, error) {
	r := wire.NewReader(b)
	m := &Inventory{After: r.Text()}
	copy(m.Groups[:], r.Raw(len(m.Groups)))
	return m, r.Done()
}

// InventoryReply answers an Inventory.
type InventoryReply struct {
	Entries []Entry
	More    bool
}

// Encode returns the message's bytes.
func (m InventoryReply) Encode() []byte {
	return wire.AppendBool(appendEntries(nil, m.Entries), m.More)
}

// DecodeInventoryReply is the inverse of Encode.
func DecodeInventoryReply(b []byte) (InventoryReply, error) {
	r := wire.NewReader(b)
	m := InventoryReply{Entries: readEntries(r), More: r.Bool()}
	if m.More && len(m.Entries) == 0 {
		r.Fail()
	}
	return m, r.Done()
}

// Offer asks a node to fetch whichever of these copies it lacks.
type Offer struct {
	// From is the address of the node that has them.
	From string
	// Version is that of its list of members.
	Version logtypes.Position
	Entries []Entry
}

// Encode returns the message's bytes.
func (m Offer) Encode() []byte {
	return appendEntries(wire.AppendUvarint(wire.AppendString(nil, m.From), m.Version), m.Entries)
}

// DecodeOffer is the inverse of Encode.
func DecodeOffer(b []byte) (Offer, error) {
	r := wire.NewReader(b)
	m := Offer{From: r.Text(), Version: logtypes.Position(r.Uvarint()), Entries: readEntries(r)}
	return m, r.Done()
}

// Verdict is what became of an offered copy.
type Verdict byte

const (
	// Lacking means that the node has no good copy and could not get one.
	Lacking Verdict = iota
	// Kept means that it has a durable copy, and means to keep it.
	Kept
	// Held means that it has a durable copy, but thinks it belongs elsewhere.
	Held
	// Deleted means that it knows the object to be deleted.
	Deleted
	// Conflicting means that it has other bytes under that name.
	Conflicting
	// Gone means that the offering node no longer had the copy.
	Gone
	// Refused is Lacking because the node's disk is full or fails. Another should stand in for it.
	Refused
	// Replaced means that it has a fragment in place of a copy.
	Replaced
)

// Package protocol is the calls that blob clients and nodes make to blob nodes.
// Each message has an Encode method and a Decode function. Decoded byte slices
// point into their input.
package protocol

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The methods that clients call. Nodes call MethodGet too.
const (
	MethodPut     = "blob.put"     // Puts, answered by Results
	MethodGet     = "blob.get"     // Get, answered by GetReply
	MethodGetAll  = "blob.getall"  // GetAll, answered by GetAllReply
	MethodList    = "blob.list"    // List, answered by ListReply
	MethodDelete  = "blob.delete"  // Delete, answered by a byte if the cluster has fragments
	MethodErase   = "blob.erase"   // a prefix
	MethodRetract = "blob.retract" // Retract
	MethodMembers = "blob.members" // nothing, answered by Members
)

// MaxNames bounds the names or entries in one message.
const MaxNames = 8192

// SearchTimeout bounds a round of questions whose answers, put together, are to
// show that an object is absent or that a listing is complete.
const SearchTimeout = 3 * time.Second

// ErrOldList answers a put or a delete that was aimed by an older list of members than
// the node's. The nodes that the sender counts on may have been removed since.
var ErrOldList = errors.New("the list of blob nodes has changed")

// The position of an error here is its code on the wire, so only append.
var wireErrors = []error{blob.ErrInvalid, blob.ErrConflict, blob.ErrDamaged, blob.ErrFull, ErrOldList}

// ToWire gives a handler's error the code of its kind.
func ToWire(err error) error {
	if errors.Is(err, wire.ErrMalformed) {
		err = fmt.Errorf("%w: %w", blob.ErrInvalid, err)
	}
	for i, kind := range wireErrors {
		if errors.Is(err, kind) {
			return &rpc.Error{Code: rpc.CodeUser + rpc.Code(i), Message: err.Error()}
		}
	}
	return err
}

// FromWire undoes ToWire.
func FromWire(err error) error {
	if i := int(rpc.CodeOf(err)) - int(rpc.CodeUser); i >= 0 && i < len(wireErrors) {
		return remoteError{err.Error(), wireErrors[i]}
	}
	return err
}

type remoteError struct {
	message string
	kind    error
}

func (e remoteError) Error() string { return e.message }
func (e remoteError) Unwrap() error { return e.kind }

// Put is a whole object for a node to store durably.
type Put struct {
	Name   string
	Object checksum.Span
	// Version is that of the list of members by which the writer chose its nodes.
	Version logtypes.Position
}

// Puts share a call, and so a wake-up, a write and an fsync.
type Puts []Put

// Encode leaves the data where it is. Each put takes just as many bytes as its record
// on a node's disk, where it can so be written from the request without being copied.
func (m Puts) Encode() [][]byte {
	heads, parts := make([]byte, 0, 128*len(m)), make([][]byte, 0, 2*len(m))
	for _, p := range m {
		start := len(heads)
		heads = wire.AppendUint64(heads, uint64(p.Version))
		heads = wire.AppendUint32(wire.AppendUint32(heads, uint32(len(p.Object.Table))), uint32(len(p.Object.Data)))
		heads = append(append(append(heads, byte(len(p.Name))), p.Name...), p.Object.Table...)
		parts = append(parts, heads[start:], p.Object.Data)
	}
	return parts
}

// DecodePuts does not verify the objects.
func DecodePuts(b []byte) (m Puts, _ error) {
	r := wire.NewReader(b)
	for r.Len() > 0 && r.Err() == nil && len(m) < MaxNames {
		version, tableBytes, size := r.Uint64(), r.Uint32(), r.Uint32()
		name := string(r.Raw(int(r.Byte())))
		m = append(m, Put{name, checksum.Span{Table: r.Raw(int(tableBytes)), Data: r.Raw(int(size))}, logtypes.Position(version)})
	}
	return m, r.Done()
}

// Results has an error, or nil, for each of the Puts.
type Results []error

// Encode returns the message's bytes.
func (m Results) Encode() (b []byte) {
	for _, err := range m {
		b = wire.AppendBool(b, err != nil)
		if err != nil {
			b = wire.AppendString(wire.AppendUvarint(b, rpc.CodeOf(ToWire(err))), err.Error())
		}
	}
	return b
}

// DecodeResults is the inverse of Encode, for count puts.
func DecodeResults(b []byte, count int) (Results, error) {
	r, m := wire.NewReader(b), make(Results, count)
	for i := range m {
		if r.Bool() {
			m[i] = FromWire(&rpc.Error{Code: rpc.Code(r.Uvarint()), Message: r.Text()})
		}
	}
	return m, r.Done()
}

// Get asks for a range, as blob.Store.Get does.
type Get struct {
	Name           string
	Offset, Length int64
}

// MaxUnsizedBytes is the most that a node returns for blob.ToEnd. Past that it
// answers with the size, so that the reader knows how long to wait before hedging.
const MaxUnsizedBytes = 1 << 20

// Encode returns the message's bytes.
func (m Get) Encode() []byte {
	b := wire.AppendString(make([]byte, 0, len(m.Name)+16), m.Name)
	return wire.AppendVarint(wire.AppendVarint(b, m.Offset), m.Length)
}

// DecodeGet is the inverse of Encode.
func DecodeGet(b []byte) (Get, error) {
	r := wire.NewReader(b)
	m := Get{Name: r.Text(), Offset: r.Varint(), Length: r.Varint()}
	return m, r.Done()
}

// SyncState is how far a node's lack of an object can be believed.
type SyncState struct {
	// InSync is set if the node has what it acknowledged, even if its disk was
	// lost or old, and is not in the middle of moving copies away.
	InSync bool
	// Members is the fingerprint of the node's member list.
	Members uint64
}

func (s SyncState) append(b []byte) []byte {
	return wire.AppendUint64(wire.AppendBool(b, s.InSync), s.Members)
}

func readSyncState(r *wire.Reader) SyncState { return SyncState{InSync: r.Bool(), Members: r.Uint64()} }

// Outcome says which fields of a GetReply are set.
type Outcome byte

// The outcomes of a Get that is no error.
const (
	Found    Outcome = iota + 1 // Size and Span
	SizeOnly                    // Size
	Absent                      // SyncState and Holders
	Coded                       // Layout: the node has no copy, but a fragment
)

// GetReply answers a Get.
type GetReply struct {
	Outcome Outcome
	Size    int64
	// Span is the range, widened to whole chunks.
	Span      checksum.Span
	SyncState SyncState
	// Holders are the addresses at which this node would look, for the sake of a
	// client whose member list is old.
	Holders []string
	Layout  stripe.Layout
}

// Encode leaves the data where it is.
func (m GetReply) Encode() [][]byte {
	b := append(make([]byte, 0, 32+len(m.Span.Table)), byte(m.Outcome))
	if m.Outcome == Coded {
		return [][]byte{appendLayout(b, m.Layout)}
	}
	if m.Outcome == Absent {
		return [][]byte{Names(m.Holders).append(m.SyncState.append(b))}
	}
	b = wire.AppendVarint(wire.AppendVarint(b, m.Size), m.Span.Start)
	return [][]byte{wire.AppendBytes(b, m.Span.Table), m.Span.Data}
}

// DecodeGetReply also verifies that any data is the writer's, and covers the
// range that was asked for.
func DecodeGetReply(b []byte, asked Get) (GetReply, error) {
	r := wire.NewReader(b)
	m := GetReply{Outcome: Outcome(r.Byte())}
	switch m.Outcome {
	case Absent:
		m.SyncState, m.Holders = readSyncState(r), readNames(r)
	case Coded:
		m.Layout = readLayout(r)
	case Found, SizeOnly:
		m.Size, m.Span = r.Varint(), checksum.Span{Start: r.Varint(), Table: r.Bytes(), Data: r.Rest()}
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil || m.Outcome != Found {
		return m, err
	}
	end, err := blob.RangeEnd(m.Size, asked.Offset, asked.Length)
	from, to := checksum.Widen(m.Size, asked.Offset, end)
	if err != nil || m.Span.Start != from || int64(len(m.Span.Data)) != to-from || !m.Span.Intact(asked.Name) {
		return GetReply{}, fmt.Errorf("%w: on its way from the node", blob.ErrDamaged)
	}
	return m, nil
}

// List asks for a node's own names, as blob.Store.List does.
type List struct {
	Prefix, After string
	Limit         int
}

// Encode returns the message's bytes.
func (m List) Encode() []byte {
	return wire.AppendUvarint(wire.AppendString(wire.AppendString(nil, m.Prefix), m.After), m.Limit)
}

// DecodeList is the inverse of Encode.
func DecodeList(b []byte) (List, error) {
	r := wire.NewReader(b)
	m := List{Prefix: r.Text(), After: r.Text(), Limit: int(r.Uvarint32())}
	if m.Limit < 1 || m.Limit > MaxNames {
		r.Fail()
	}
	return m, r.Done()
}

// ListReply answers a List.
type ListReply struct {
	SyncState SyncState
	Names     Names
	More      bool
	// OldestArrival is as in blob.Listing.
	OldestArrival shard.Era
}

// Encode returns the message's bytes.
func (m ListReply) Encode() []byte {
	return wire.AppendUvarint(wire.AppendBool(m.Names.append(m.SyncState.append(nil)), m.More), m.OldestArrival)
}

// DecodeListReply is the inverse of Encode.
func DecodeListReply(b []byte) (ListReply, error) {
	r := wire.NewReader(b)
	m := ListReply{SyncState: readSyncState(r), Names: readNames(r), More: r.Bool(), OldestArrival: shard.Era(r.Uvarint32())}
	if m.More && len(m.Names) == 0 {
		r.Fail()
	}
	return m, r.Done()
}

// Names is a list of names.
type Names []string

func (m Names) append(b []byte) []byte {
	b = wire.AppendUvarint(b, len(m))
	for _, name := range m {
		b = wire.AppendString(b, name)
	}
	return b
}

func readNames(r *wire.Reader) Names {
	m := make(Names, readCount(r))
	for i := range m {
		m[i] = r.Text()
	}
	return m
}

func readCount(r *wire.Reader) int {
	n := r.Count(1)
	if n > MaxNames {
		r.Fail()
		return 0
	}
	return n
}

// Delete asks a node to remove objects.
type Delete struct {
	// Version is as in Put.
	Version logtypes.Position
	Names   Names
}

// Encode returns the message's bytes.
func (m Delete) Encode() []byte { return m.Names.append(wire.AppendUvarint(nil, m.Version)) }

// DecodeDelete is the inverse of Encode.
func DecodeDelete(b []byte) (Delete, error) {
	r := wire.NewReader(b)
	m := Delete{Version: logtypes.Position(r.Uvarint()), Names: readNames(r)}
	return m, r.Done()
}

// Members is a list of blob nodes that was read from the control log.
type Members struct {
	// Version is the position of the last change to the cluster's members, or zero for the founders.
	Version logtypes.Position
	List    []blob.Member
}

// Encode returns the message's bytes.
func (m Members) Encode() []byte {
	b := wire.AppendUvarint(wire.AppendUvarint(nil, m.Version), len(m.List))
	for _, member := range m.List {
		b = wire.AppendString(wire.AppendString(wire.AppendString(b, member.Name), member.Host), member.Zone)
		b = wire.AppendBool(wire.AppendString(b, member.Addr), member.Draining)
	}
	return b
}

// DecodeMembers is the inverse of Encode.
func DecodeMembers(b []byte) (Members, error) {
	r := wire.NewReader(b)
	m := Members{Version: logtypes.Position(r.Uvarint()), List: make([]blob.Member, readCount(r))}
	for i := range m.List {
		m.List[i] = blob.Member{Name: r.Text(), Host: r.Text(), Zone: r.Text(), Addr: r.Text(), Draining: r.Bool()}
	}
	return m, r.Done()
}

// Retract takes back a copy from a put that a majority refused as a conflict.
type Retract struct {
	Name string
	Sum  checksum.Sum
}

// Encode returns the message's bytes.
func (m Retract) Encode() []byte {
	return wire.AppendUint32(wire.AppendString(nil, m.Name), uint32(m.Sum))
}

// DecodeRetract is the inverse of Encode.
func DecodeRetract(b []byte) (Retract, error) {
	r := wire.NewReader(b)
	m := Retract{Name: r.Text(), Sum: checksum.Sum(r.Uint32())}
	return m, r.Done()
}

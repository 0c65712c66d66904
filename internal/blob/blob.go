// Package blob is the contract of the store that holds blocks and
// checkpoints. The packages below this one implement it.
package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// MaxObjectBytes bounds one object.
const MaxObjectBytes = 256 << 20

// ToEnd as a length reads the rest of the object.
const ToEnd = -1

// Store holds immutable objects. A name is never used for other bytes, and is
// dead once deleted: a later Put of it may fail or be undone, and after a fault
// the old object may come back until it is deleted again.
type Store interface {
	// Put returns once the object is durable, and is safe to repeat. It may go
	// on reading data after it returns, so the caller must not change it.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns exactly the range asked for, verified, in a slice that the
	// caller owns.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List returns up to limit names with the prefix, in order, above after.
	List(ctx context.Context, prefix, after string, limit int) (Listing, error)
	// Delete removes objects. Names that are already gone are no error.
	Delete(ctx context.Context, names []string) error
	// Erase returns nil once no disk has the bytes of the objects under a shard's prefix that
	// its node has deleted. It needs every node. They would otherwise go within minutes.
	Erase(ctx context.Context, prefix string) error
}

// Advisor is a Store to which some names are cheaper to write than others.
type Advisor interface {
	// Advise returns an ending for a shard's new name that is about to be put. It applies
	// to a name whose last part is 24 hex digits, and is the value of the last three.
	Advise(logtypes.Shard) (ending uint16)
}

// AnyShard is for Advise, if an object is too small to be worth a call of its own to the host that will read it.
const AnyShard = logtypes.Control

// Locator is a Store that is cheaper to read on some hosts than on others.
type Locator interface {
	// HostsOf returns the hosts that should have a copy of an object. It is only advice.
	HostsOf(name string) []string
}

// Sized is an object whose size is known.
type Sized struct {
	Name string
	Size uint32
}

// BulkGetter is a Store from which small objects are cheaper to read together.
type BulkGetter interface {
	// GetAll returns each object whole and verified, or nil if it did not come at once, for
	// whatever reason. Get says which. The objects may share their memory.
	GetAll(ctx context.Context, objects []Sized) [][]byte
}

// GetAll returns only nils for a store that is no BulkGetter. A store that wraps another should pass it on.
func GetAll(ctx context.Context, s Store, objects []Sized) [][]byte {
	if bulk, ok := s.(BulkGetter); ok {
		return bulk.GetAll(ctx, objects)
	}
	return make([][]byte, len(objects))
}

// Listed is a Store that places copies by a list of members, which may be out of date.
type Listed interface {
	// ListVersion never falls. A Put that begins after the call goes by that version or a later one.
	ListVersion() logtypes.Position
}

// ListVersionOf returns zero for a store that is not Listed. A store that wraps another must pass it on.
func ListVersionOf(s Store) logtypes.Position {
	if listed, ok := s.(Listed); ok {
		return listed.ListVersion()
	}
	return 0
}

// Gauged is a Store that knows of other clients' puts.
type Gauged interface {
	// IsFull reports whether it has lately had no room for some object. Smaller ones may still fit.
	IsFull(context.Context) bool
}

// IsFull returns false for a store that is not Gauged. A store that wraps another should pass it on.
func IsFull(ctx context.Context, s Store) bool {
	gauged, ok := s.(Gauged)
	return ok && gauged.IsFull(ctx)
}

// Fenced is a Store that may turn out to be another cluster's.
type Fenced interface {
	// CheckOwner fails if it has.
	CheckOwner(context.Context) error
}

type leaveByKey struct{}

// LeaveBy lets a Put under the returned context wait until t, so that it can share
// a call and an fsync with others. A store is free to ignore that.
func LeaveBy(ctx context.Context, t time.Time) context.Context {
	return context.WithValue(ctx, leaveByKey{}, t)
}

// Leaves returns what LeaveBy was given, or the zero time.
func Leaves(ctx context.Context) time.Time {
	t, _ := ctx.Value(leaveByKey{}).(time.Time)
	return t
}

// Listing is one page of names.
type Listing struct {
	Names []string
	// More is set if names may follow the last one, even on a short page.
	More bool
	// Incomplete is set if objects in this range may have been left out.
	Incomplete bool
	// Partial is set if any node did not answer. That one may hold the only copy of a put that failed.
	Partial bool
	// Few is set if under a third of the hosts answered, so that much can't be read.
	Few bool
	// OldestArrival is the oldest era among all the names that were put in the last few minutes, or zero.
	// S3 tells none, but it refuses a request that was signed over 15 minutes ago.
	OldestArrival shard.Era
}

// Member is one node of our own blob service.
type Member struct {
	Name string
	// Host and Zone are as in topology.Site.
	Host, Zone string
	// Addr is where the node answers calls.
	Addr string
	// Draining nodes still serve, while they hand their copies to the others.
	Draining bool
}

// Site is where the member runs.
func (m Member) Site() topology.Site { return topology.Site{Host: m.Host, Zone: m.Zone} }

var (
	// ErrNotFound means that the object is not there, on the word of enough
	// nodes that one of them would have it.
	ErrNotFound = errors.New("blob not found")
	// ErrUnavailable means that too few nodes answered. Try again later.
	ErrUnavailable = errors.New("blob service unavailable")
	// ErrBusy is ErrUnavailable because nodes are shedding load.
	ErrBusy = fmt.Errorf("%w: it is overloaded", ErrUnavailable)
	// ErrConflict means that the name already holds other bytes.
	ErrConflict = errors.New("blob name holds other bytes")
	// ErrDamaged means that no intact copy could be read.
	ErrDamaged = errors.New("blob damaged")
	// ErrFull means that too few disks have room. Try again later.
	ErrFull = errors.New("blob service full")
	// ErrInvalid means a bad name, size or range. Do not send it again.
	ErrInvalid = errors.New("invalid blob request")
)

// Package log is the contract of the replicated log: one ordered log per
// shard, each running a state machine that it is handed. The packages below
// this one implement it.
package log

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// MaxRecordBytes bounds one record.
const MaxRecordBytes = 4 << 20

// Machine is the state of one log. Its methods are never called concurrently,
// and must not keep the slices that they are given.
type Machine interface {
	// Check refuses a record that Apply could not read, before it is ordered.
	Check(record []byte) error
	// Apply must be a pure function of the records so far. An error means that
	// this build cannot read the record, and the replica must not go past it.
	// Replicas compare their verdicts, and one that differs from the rest is rebuilt.
	Apply(pos logtypes.Position, at logtypes.Time, record []byte) (verdict []byte, err error)
	// Inspect answers a question without changing the state.
	Inspect(question []byte) ([]byte, error)
	// Snapshot appends the whole state to dst.
	Snapshot(dst []byte) []byte
	// Restore replaces the state with a snapshot.
	Restore(snapshot []byte) error
}

// Eraser is a Machine with things in its past that must not stay on the disks.
type Eraser interface {
	// Obsolete returns a position. Once the log is trimmed that far, its records up to there, and
	// the snapshots from before, must be erased within the time. If it falls, nothing is undone.
	Obsolete() (through logtypes.Position, within time.Duration)
}

// Freezer is a Machine that may grow too large to be encoded while the node's other logs wait.
type Freezer interface {
	// SnapshotBytes is a quick estimate of a snapshot's size. A node keeps room on its disk for what it gains.
	SnapshotBytes() int
	// Freeze quickly returns a function that appends what Snapshot would now.
	// That function is called once, and may run at the same time as the machine's methods.
	Freeze() func(dst []byte) []byte
}

// SlowInspector is a Machine with answers that take too long to be built while the node's other logs wait.
type SlowInspector interface {
	// InspectLater quickly returns a function that gives what Inspect would now, or nil if Inspect is to be used.
	// That function is called at most once, and may run at the same time as the machine's methods.
	InspectLater(question []byte) func() []byte
}

// Triager is a Machine with records that the log must go on taking when its disks
// are nearly full, since no space could be freed without them.
type Triager interface {
	// Purpose is given a record that has passed Check.
	Purpose(record []byte) logtypes.Purpose
}

// Reconciler is a Machine whose state must agree with that of other logs, which an accepted loss may break.
type Reconciler interface {
	// NoteLoss says that the records above kept were given up, and that the log goes on above resumed.
	NoteLoss(kept, resumed logtypes.Position)
	// AwaitsReconciliation reports whether the machine refuses its usual work until it has been reconciled with the others.
	AwaitsReconciliation() bool
}

// Initial is the state that a new log starts from, if that is not the empty one.
type Initial struct {
	// The log is trimmed through Position, and its stamps go on from Time.
	Position logtypes.Position
	Time     logtypes.Time
	Machine  Machine
}

// Appended reports a committed record.
type Appended struct {
	Position logtypes.Position
	Time     logtypes.Time
	Verdict  []byte
	// Resent is set if an earlier try of this call may have reached the log
	// too, at a lower position or a higher one.
	Resent bool
}

// Page is every record in the range (After, Through].
type Page struct {
	After, Through logtypes.Position
	Entries        []logtypes.Entry
}

// Log is what the roles see. Calls retry across replicas until ctx ends.
type Log interface {
	// Append returns once a majority has fsynced the record. It may order the
	// record more than once, so machines must make repeats harmless. After an
	// error the outcome is unknown.
	Append(ctx context.Context, shard logtypes.Shard, record []byte) (Appended, error)
	// Committed returns a committed position at or above every one that any
	// call had returned when this one began. A quorum confirms it.
	Committed(ctx context.Context, shard logtypes.Shard) (logtypes.Position, error)
	// Poll is Committed for many shards, at a small part of the cost. It does not
	// retry, and returns zero for each shard that it has not confirmed.
	Poll(ctx context.Context, shards []logtypes.Shard) []logtypes.Position
	// Inspect asks the machine a question, at a position as fresh as Committed.
	Inspect(ctx context.Context, shard logtypes.Shard, question []byte) ([]byte, logtypes.Position, error)
	// Read returns about maxBytes of committed records above after, or a *GapError.
	Read(ctx context.Context, shard logtypes.Shard, after logtypes.Position, maxBytes int) (Page, error)
	// Follow delivers contiguous pages above after, one call at a time, until
	// stop is called or it has delivered a *GapError. It rides out failures of
	// nodes. Subscriptions share goroutines, so deliver must not wait on I/O.
	// A record may take a second to come, unless another call on this Log has
	// returned a position at or above it.
	Follow(shard logtypes.Shard, after logtypes.Position, deliver func(Page, error)) (stop func())
	// Trim gives up the records at or below through.
	Trim(ctx context.Context, shard logtypes.Shard, through logtypes.Position) error
}

// GapError says that the records asked for were trimmed. Start again from a
// checkpoint at or above Trimmed.
type GapError struct {
	Shard   logtypes.Shard
	Trimmed logtypes.Position
}

func (e *GapError) Error() string {
	return fmt.Sprintf("log %d is trimmed through %d: start from a checkpoint", e.Shard, e.Trimmed)
}

var (
	// ErrUnavailable means that no quorum answered in time. Try again later.
	ErrUnavailable = errors.New("log unavailable")
	// ErrRefused means that the request is malformed. Do not send it again.
	ErrRefused = errors.New("log refused the request")
)

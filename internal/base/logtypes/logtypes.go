// Package logtypes names the things that a log puts in order. The log service and
// the state machines that it runs share these words and nothing else.
package logtypes

import (
	"math"
	"time"
)

// Shard names one log. Data shards count from zero.
type Shard uint32

// Control is the log that holds members, tenants and tokens.
const Control Shard = math.MaxUint32

// Position is a place in one log. It only grows, stays below 2^53, and may
// skip values. Zero is before the first record.
type Position uint64

// Time is nanoseconds since 1970. As a record's stamp it is a time that a
// majority of the replicas' clocks had reached, and never falls within a log.
type Time int64

// TimeOf converts a wall-clock reading.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Std returns t in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

// Entry is a committed record, with what the log's state machine made of it.
// Its slices are read-only.
type Entry struct {
	Position Position
	Time     Time
	Record   []byte
	Verdict  []byte
}

// historyShift leaves each history room for years of records.
const historyShift = 36

// History is the upper part of a position. When an operator accepts the loss of a
// log's latest records, the log skips to the start of a later history, so that no
// position ever names two records.
func (p Position) History() uint64 { return uint64(p) >> historyShift }

// StartOfHistory returns the lowest position in a history.
func StartOfHistory(history uint64) Position { return Position(history << historyShift) }

// Purpose is what a record does for space. As a log's disks fill, it refuses records in this order.
type Purpose uint8

const (
	// Adds is any record that is not needed in order to free space.
	Adds Purpose = iota
	// Removes is a record by which data is given up.
	Removes
	// Reclaims is a record of upkeep, such as a reader's pin or the collection of blobs.
	Reclaims
	// Trims is a record without which the log can't be trimmed.
	Trims
)

// Package order names the things that a log puts in order. The log service and
// the state machines that it runs share these words and nothing else.
package order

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

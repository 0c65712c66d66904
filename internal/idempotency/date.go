// Package idempotency decides whether a request is a repeat, or comes too late to be applied. It does no I/O.
//
// Batches and deletes are told by their keys, which a [Table] keeps for a window of [Service].
// Every other request that writes is a [Call], and is judged against the [History] of its target.
package idempotency

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Date says when one try of a request reached the cluster, by the agreed time. It goes into
// the request's records, so that a try which was held up is not applied after its repeat.
// The zero Date is that of the records of earlier builds, and is never late.
type Date struct {
	// The request arrived whole at some time from Earliest to Latest.
	Earliest logtypes.Time `json:"earliest"`
	Latest   logtypes.Time `json:"latest"`
	// Life is how long after Earliest it may be applied.
	Life time.Duration `json:"life"`
}

const (
	// RepeatAfter is how much later than a try's Earliest another call must have arrived to be a
	// possible repeat. Calls that are closer are concurrent, and may be applied in either order.
	RepeatAfter = 2 * time.Second
	// agreedError allows for the error in two nodes' agreed time.
	agreedError = 4 * time.Second
)

// IsLate reports whether a record with that stamp comes after the request's life.
func (d Date) IsLate(stamp logtypes.Time) bool {
	return d.Earliest != 0 && stamp > d.Earliest.Add(d.Life)
}

// Lapsed returns a date that is late at any stamp. Its try can get an earlier try's verdict, and do nothing else.
func (d Date) Lapsed() Date { return Date{1, d.Latest, d.Life} }

// WindowStart returns when the window of a key starts, if this try is the first to be saved.
//
// This try arrived within one Life of Earliest, and a repeat at the window's end lives for one more.
// So the stamp that forgets the key makes all of its tries late, however far that stamp trails the time.
func (d Date) WindowStart(stamp logtypes.Time) logtypes.Time {
	if d.Earliest == 0 {
		return stamp
	}
	return max(stamp, d.Earliest.Add(2*d.Life+agreedError))
}

// ArrivalFor undoes WindowStart, for another try with the same Life that was not late.
func (d Date) ArrivalFor(windowStart logtypes.Time) logtypes.Time {
	return windowStart.Add(-2*d.Life - agreedError)
}

// IsOvertaken reports whether a call that arrived at other may be this one's repeat, or have followed that.
func (d Date) IsOvertaken(other logtypes.Time) bool {
	return d.Earliest != 0 && other > d.Earliest.Add(RepeatAfter)
}

// EndsBefore reports whether the request's life does. An arrival that is so late, and yet was recorded while
// the request was alive, was dated by wrong clocks. It must be ignored, or it would overtake all calls until then.
func (d Date) EndsBefore(other logtypes.Time) bool { return other > d.Latest.Add(d.Life+agreedError) }

// Code is the stored form in a shard.
func (d *Date) Code(c *codec.Codec) {
	codec.Signed(c, &d.Earliest)
	codec.Signed(c, &d.Latest)
	codec.Signed(c, &d.Life)
}

package intake

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A request with the bytes of an earlier one is its retry, or else says the same thing again, as a heartbeat does.
// No node can tell which, unless it is identified: it has a key, an id or a time that no other request would have.
// None of this is looked at until a request has proved to be a repeat.

// ErrRepeat is what the sender of a repeat that is not identified is told, in a way that it does not retry.
var ErrRepeat = apierr.New(apierr.BadRequest, "not saved again: a request with the same bytes was saved before, and nothing tells this one from a retry of that. "+
	`If it is meant as new, give events ids or times of their own that are finer than a millisecond, send an Idempotency-Key, or set the dataset's "equal_requests" to "keep"`)

// HasKey reports whether a request is identified by its header.
func HasKey(r *http.Request) bool { return r.Header.Get("Idempotency-Key") != "" }

// ScopeOf returns the ingest.EventIdentity.Scope of a request's events.
func ScopeOf(r *http.Request) shard.Key { return shard.KeyOf(r.Header.Get("Idempotency-Key")) }

// Times finds out whether a request's times identify it. That takes one which is finer than a millisecond, since
// two replicas can log a line in the same one. And a shipper may stamp all lines of a burst alike, and cut them into equal requests.
type Times struct {
	scratch      block.Builder
	first        int64
	fine, differ bool
	// hashes of the events show whether any are equal.
	hashes []uint64
}

var lineSeed = maphash.MakeSeed()

// TimeOf returns the own time of an event in JSON, or zero if it has none.
func TimeOf(line []byte, scratch *block.Builder) (at int64, isEvent bool) {
	scratch.Reset()
	if event.Parse(scratch, event.Body{Format: event.NDJSON, Data: line}) != nil || scratch.Rows() == 0 {
		return 0, false
	}
	return scratch.Time(0), true
}

// Add takes an event as JSON.
func (t *Times) Add(line []byte) {
	if t.Advance() {
		return
	}
	at, isEvent := TimeOf(line, &t.scratch)
	if !isEvent {
		return
	}
	if len(t.hashes) == 0 {
		t.first = at
	}
	t.fine, t.differ = t.fine || at%int64(time.Millisecond) != 0, t.differ || at != t.first
	if len(t.hashes) < mostCompared {
		t.hashes = append(t.hashes, maphash.Bytes(lineSeed, bytes.TrimSpace(line)))
	}
}

// mostCompared bounds the events among which equal ones are looked for.
const mostCompared = 1 << 14

// Advance reports whether the events have several times, of which one is fine. That identifies any sender's request.
func (t *Times) Advance() bool { return t.fine && t.differ }

// Identify is Advance, but also accepts a single fine time if no two events are equal.
func (t *Times) Identify() bool {
	return t.fine && (t.differ || len(slices.Compact(slices.Sorted(slices.Values(t.hashes)))) == len(t.hashes))
}

var errIdentified = errors.New("the events' times identify the request")

// identify reports whether a batch's events identify it, and if not how many they are.
func identify(b Batch) (identified bool, events int, err error) {
	var times Times
	notes, err := b.eachLine(func(line []byte) error {
		events++
		times.Add(line)
		if times.Advance() {
			return errIdentified
		}
		return nil
	})
	if err != nil && err != errIdentified { // no refusal would be true of a request that is saved
		return false, 0, apierr.New(apierr.Unavailable, "the request was saved before, and this node can't tell whether as a retry: %v", err)
	}
	times.fine = times.fine || b.hasFineTime || notes.FineTime != 0
	return notes.Identified || times.Identify(), events, nil
}

// KeepsEqual reports whether a batch's dataset saves each repeat that is not identified as new.
func (in *Intake) KeepsEqual(ctx context.Context, b Batch) (bool, error) {
	return in.to.KeepsEqualRequests(ctx, b.Tenant, b.Dataset)
}

// JudgeRepeat is for a batch whose key had been used. It returns a new key if the batch
// must be saved again, under that. It charges no rate.
func (in *Intake) JudgeRepeat(ctx context.Context, b Batch, identified bool) (newKey string, err error) {
	if !identified {
		keep, err := in.KeepsEqual(ctx, b)
		if err != nil {
			return "", err
		}
		if keep {
			return string(b.Protocol) + "-" + rand.Text(), b.Waiver.Refusal()
		}
	}
	in.duplicates.WithLabelValues(string(b.Protocol)).Inc()
	return "", nil
}

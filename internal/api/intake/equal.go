package intake

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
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
var ErrRepeat = apierr.New(apierr.BadRequest, "not saved again: a request with the same bytes was saved within the key window, and nothing tells this one from a retry of that. "+
	`If it is meant as new, give events ids or times finer than a millisecond, send an Idempotency-Key, or set the dataset's "equal_requests" to "keep"`)

// HasKey reports whether a request is identified by its header.
func HasKey(r *http.Request) bool { return r.Header.Get("Idempotency-Key") != "" }

// ScopeOf returns the ingest.EventIdentity.Scope of a request's events.
func ScopeOf(r *http.Request) shard.Key { return shard.KeyOf(r.Header.Get("Idempotency-Key")) }

// HasFineTime reports whether any line of JSON is an event whose own time is not a whole millisecond. Two replicas can log one line in the same one.
func HasFineTime(lines []byte, scratch *block.Builder) bool {
	for line := range bytes.Lines(lines) {
		scratch.Reset()
		if event.Parse(scratch, event.Body{Format: event.NDJSON, Data: line}) == nil && scratch.Rows() > 0 && scratch.Time(0)%int64(time.Millisecond) != 0 {
			return true
		}
	}
	return false
}

var errFineTime = errors.New("an event has a time finer than a millisecond")

// identify reports whether a batch's events identify it, and if not how many they are.
func identify(b Batch) (identified bool, events int, err error) {
	scratch := new(block.Builder)
	notes, err := b.eachLine(func(line []byte) error {
		events++
		if HasFineTime(line, scratch) {
			return errFineTime
		}
		return nil
	})
	if err != nil && err != errFineTime { // no refusal would be true of a request that is saved
		return false, 0, apierr.New(apierr.Unavailable, "the request was saved before, and this node can't tell whether as a retry: %v", err)
	}
	return notes.Identified || err != nil, events, nil
}

// JudgeRepeat is for a batch whose key had been used. It returns a new key if the batch
// must be saved again, under that. Its first try has been charged to the rates already.
func (in *Intake) JudgeRepeat(ctx context.Context, b Batch, identified bool) (newKey string, err error) {
	if !identified {
		keep, err := in.to.KeepsEqualRequests(ctx, b.Tenant, b.Dataset)
		if err != nil {
			return "", err
		}
		if keep {
			return string(b.Protocol) + "-" + rand.Text(), nil
		}
	}
	in.duplicates.WithLabelValues(string(b.Protocol)).Inc()
	return "", nil
}

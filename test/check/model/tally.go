package model

import (
	"fmt"
	"math/rand/v2"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// The rules of a tally dataset. Each returns rows of a batch, a count of its
// events, and the sum of their masks.
const (
	Census   = iota // the batches whose ids are in [From, To)
	Period          // the events whose times are in [From, To)
	Newest          // the last NewestRows events, one to a row
	OneEvent        // the event of the batch From that has the mask To
)

const (
	// MaxRows keeps a batch's masks, even summed a few times over, within int64.
	MaxRows    = 40
	NewestRows = 30
	// DeletedTags is how many of the tags deletes may name. The other half of the
	// events stay, so that a loss shows however long the run is.
	DeletedTags = 32
)

// A Set is some of the events of one batch. Event i has the mask 1<<i.
type Set uint64

// An Event is one event of a tally dataset.
type Event struct {
	Time  int64 // Unix milliseconds
	Batch int
	Mask  Set
	Tag   int
}

// Events returns the events of a tally dataset's batch. Some are late by seconds, or by minutes.
func Events(id int, b *history.Batch) []Event {
	rng := rand.New(rand.NewPCG(uint64(id), 0))
	events := make([]Event, b.Rows)
	for i := range events {
		late := [...]int64{600_000, 30_000, 30_000, 500}[min(3, rng.IntN(16))]
		events[i] = Event{Time: b.End - rng.Int64N(late), Batch: id, Mask: 1 << i, Tag: rng.IntN(2 * DeletedTags)}
		if b.WholeSeconds {
			events[i].Time -= events[i].Time % 1000
		}
	}
	return events
}

// NDJSON writes events as a request's body.
func NDJSON(events []Event) (body []byte) {
	for _, e := range events {
		body = fmt.Appendf(body, `{"time":%d,"batch":%d,"mask":%d,"tag":%d}`+"\n", e.Time, e.Batch, e.Mask, e.Tag)
	}
	return body
}

// Matching returns those of a batch's events that a delete's condition holds for.
func Matching(events []Event, w *history.Where) Set {
	return Select(events, func(e Event) bool {
		switch w.Form {
		case ByTag:
			return int64(e.Tag) == w.Value
		case ByBatch:
			return int64(e.Batch) == w.Value
		case BySecond:
			return w.Value <= e.Time && e.Time < w.Value+1000
		case Before:
			return e.Time < w.Value
		}
		return true
	})
}

// Select returns those of a batch's events that pass a test.
func Select(events []Event, test func(Event) bool) (s Set) {
	for _, e := range events {
		if test(e) {
			s |= e.Mask
		}
	}
	return s
}

package simulation

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/query"
)

type sent struct {
	id, tag int
	time    time.Time
}

type batch struct {
	events  []sent
	receipt ingest.Receipt
	// unknown is set for a keyless batch whose reply was lost.
	unknown bool
}

type deletion struct {
	matches   func(sent) bool
	positions map[logtypes.Shard]logtypes.Position
}

// answer has each event's count, by id.
type answer struct {
	*query.Answer
	counts map[int]int
	// owed is the batches acknowledged before the query was sent.
	owed     []batch
	returned time.Time
}

// record is what the clients sent and got back.
type record struct {
	mu        sync.Mutex
	batches   []batch
	deletions []deletion
	answers   []answer
	// seen has the highest position of each shard in any reply so far.
	seen map[logtypes.Shard]logtypes.Position
}

func (r *record) note(positions map[logtypes.Shard]logtypes.Position, add func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s, pos := range positions {
		r.seen[s] = max(r.seen[s], pos)
	}
	add()
}

// before returns what a query sent now must cover.
func (r *record) before() (map[logtypes.Shard]logtypes.Position, []batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.seen), r.batches
}

func (r *record) visible(b batch, e sent, a answer) bool {
	s, pos := b.receipt.Shard, b.receipt.Position
	if x, ok := a.Expired[s]; pos > a.Positions[s] || ok && pos < x.Position && e.time.Before(x.Before) {
		return false
	}
	for _, d := range r.deletions {
		if at := d.positions[s]; pos < at && at <= a.Positions[s] && d.matches(e) {
			return false
		}
	}
	return true
}

// removable reports whether a delete or the shortest retention could have taken e.
func (r *record) removable(b batch, e sent, at time.Time) bool {
	return at.Sub(e.time) > shortRetention || slices.ContainsFunc(r.deletions, func(d deletion) bool {
		return b.receipt.Position < d.positions[b.receipt.Shard] && d.matches(e)
	})
}

// checkExact holds an answer to the rule in the public contract.
func (r *record) checkExact(a answer) error {
	for _, b := range a.owed {
		// A shard may leave the read set only when nothing in it is visible.
		s := b.receipt.Shard
		if _, read := a.Positions[s]; b.unknown || read || slices.Contains(a.MissingShards, s) {
			continue
		}
		for _, e := range b.events {
			if !r.removable(b, e, a.returned) {
				return fmt.Errorf("the answer at %v leaves out shard %d, which holds event %d", a.Positions, s, e.id)
			}
		}
	}
	counts := maps.Clone(a.counts)
	for _, b := range r.batches {
		for _, e := range b.events {
			got, want := counts[e.id], 0
			if b.unknown && got == 1 || !b.unknown && r.visible(b, e, a) {
				want = 1
			}
			if got != want {
				return fmt.Errorf("event %d of %+v counts %d times at %v, want %d", e.id, b.receipt, got, a.Positions, want)
			}
			delete(counts, e.id)
		}
	}
	if len(counts) > 0 {
		return fmt.Errorf("events that nobody sent: %v", counts)
	}
	return nil
}

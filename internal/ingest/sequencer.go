package ingest

import (
	"maps"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// sequenceIdle is how long a node remembers the last batch of a source.
const sequenceIdle = time.Minute

// sequencer remembers the last batch of each source that has had its turn at this node. The one after it can then
// be built and stored at once, and wait only to append its record. Nothing rests on that but speed: the shard checks all offsets.
type sequencer struct {
	mu      sync.Mutex
	sources map[sourceID]*sequence
}

type sourceID struct {
	dataset shard.DatasetID
	key     shard.Key
}

type sequence struct {
	last *turn // or nil
	// changed is closed when last is replaced.
	changed chan struct{}
	used    time.Time
}

// A turn stands for a batch whose predecessors are all saved, or have turns. It waits for nothing else, so it always ends.
type turn struct {
	next uint64
	// done is closed once the batch has its answer.
	done chan struct{}
}

// isOver is true of no turn, too.
func (t *turn) isOver() bool {
	if t == nil {
		return true
	}
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// of needs q.mu.
func (q *sequencer) of(b *batch) *sequence {
	id := sourceID{b.dataset, b.Key}
	if q.sources[id] == nil {
		if q.sources == nil {
			q.sources = map[sourceID]*sequence{}
		}
		q.sources[id] = &sequence{changed: make(chan struct{})}
	}
	q.sources[id].used = time.Now()
	return q.sources[id]
}

func (q *sequencer) last(b *batch) (last *turn, changed <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.of(b)
	return s.last, s.changed
}

// begin gives b its turn, unless it has one.
func (q *sequencer) begin(b *batch) {
	if b.order.turn != nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.of(b)
	close(s.changed)
	b.order.turn = &turn{b.Source.To, make(chan struct{})}
	s.last, s.changed = b.order.turn, make(chan struct{})
}

// end follows b's answer.
func (q *sequencer) end(b *batch, saved bool) {
	if b.order.turn == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if s := q.of(b); s.last == b.order.turn && !saved {
		s.last = nil
	}
	close(b.order.turn.done)
}

func (q *sequencer) sweep(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.sources, func(_ sourceID, s *sequence) bool { return now.Sub(s.used) > sequenceIdle })
}

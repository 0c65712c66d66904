package ingest

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A group that reaches any of these goes at once: its fixed costs are spread
// thinly enough. If its senders wait for their receipts, hurriedBytes is enough,
// which keeps more processors at work for them.
const (
	fullBytes    = 4 << 20
	hurriedBytes = 1 << 20
	fullBatches  = 256
)

// busySaves is how many blocks a lane has on their way before the next one waits
// for one of them, gathering batches meanwhile.
// So it does for busyBatches: senders that are so many lose little by taking turns.
const busySaves, busyBatches = 2, 3

// maxSaves bounds a lane's blocks on their way, full ones too. The blob service
// and the log serve in order of arrival, so a flood must queue here instead.
const maxSaves = 8

var errLaneBusy = fault.New(fault.OverLimit, "this partition has too many batches waiting to be saved: send it again shortly")

// joiner puts batches for one dataset and shard into shared blocks. The first
// batch of a group saves it, in its own goroutine.
type joiner struct {
	maxWait time.Duration
	save    func(order.Shard, *group) (dataset.Saved, error)

	mu      sync.Mutex
	streams map[shard.DatasetID]*stream
}

// stream is one dataset's batches at this node.
type stream struct {
	pace
	unanswered int
	// busiest is the most that were unanswered at once, lately.
	busiest int
	convoy  *convoy // that is gathering
	lanes   map[order.Shard]*lane
}

// lane is one shard's part of a stream.
type lane struct {
	open                  *group
	saving, savingBatches int
	lastCame              time.Time
	// boarding is set while the open group waits for a convoy.
	boarding bool
	// slots is a semaphore of maxSaves.
	slots chan struct{}
}

// group is the batches of one block.
type group struct {
	batches []*batch
	bytes   int
	// patient is set if it waits its full time, and not just for the lane.
	patient bool
	convoy  *convoy // if it left with one
	// closed is closed when no more may join, and done once there is an outcome.
	closed, done chan struct{}

	saved dataset.Saved
	err   error
}

func newJoiner(maxWait time.Duration, save func(order.Shard, *group) (dataset.Saved, error)) *joiner {
	return &joiner{maxWait: maxWait, save: save, streams: map[shard.DatasetID]*stream{}}
}

// join returns a group that has its outcome, and the batch's place in it. It
// cannot be cancelled, since the group reads the batch until then.
func (j *joiner) join(to order.Shard, b *batch, alone bool) (*group, int) {
	j.mu.Lock()
	s, l := j.lane(b.dataset, to)
	if b.guest && l.saving > maxSaves {
		j.mu.Unlock()
		return &group{err: errLaneBusy}, 0
	}
	g, place := j.enter(s, l, b, alone, time.Now())
	j.mu.Unlock()
	if place == 0 {
		j.lead(to, s, l, g)
	}
	<-g.done
	return g, place
}

func (j *joiner) lane(id shard.DatasetID, to order.Shard) (*stream, *lane) {
	s := j.streams[id]
	if s == nil {
		s = &stream{lanes: map[order.Shard]*lane{}}
		j.streams[id] = s
	}
	if s.lanes[to] == nil {
		s.lanes[to] = &lane{slots: make(chan struct{}, maxSaves)}
	}
	return s, s.lanes[to]
}

func (j *joiner) enter(s *stream, l *lane, b *batch, alone bool, now time.Time) (*group, int) {
	patient := s.arrive(now, s.unanswered > 0) && j.maxWait > 0
	company := now.Sub(l.lastCame) < 2*j.maxWait
	s.unanswered++
	if s.busiest = max(s.busiest, s.unanswered); !patient && j.maxWait > 0 {
		j.board(s, l, now)
	}
	l.lastCame = now
	g := l.open
	if g == nil || alone || !g.admits(b) {
		g = &group{patient: patient, closed: make(chan struct{}), done: make(chan struct{})}
		if l.open == nil && !alone && j.maxWait > 0 && (company || !patient) {
			l.open = g
		}
	}
	g.batches, g.bytes, g.patient = append(g.batches, b), g.bytes+b.textBytes, g.patient && patient
	full := g.bytes >= fullBytes || !g.patient && g.bytes >= hurriedBytes || len(g.batches) >= fullBatches
	if g != l.open || full || l.canSend() {
		l.close(g)
	}
	s.reviewConvoy()
	return g, len(g.batches) - 1
}

// admits keeps out a second try under one key, which a record cannot hold.
func (g *group) admits(b *batch) bool {
	return !slices.ContainsFunc(g.batches, func(other *batch) bool { return other.Key == b.Key })
}

func (l *lane) canSend() bool {
	return l.open != nil && !l.open.patient && !l.boarding && l.saving < busySaves && l.savingBatches < busyBatches
}

func (l *lane) close(g *group) {
	if l.open == g {
		l.open = nil
	}
	l.saving, l.savingBatches = l.saving+1, l.savingBatches+len(g.batches)
	close(g.closed)
}

func (j *joiner) lead(to order.Shard, s *stream, l *lane, g *group) {
	timer := time.NewTimer(max(j.maxWait, 0))
	defer timer.Stop()
	select {
	case <-g.closed:
	case <-timer.C:
		j.mu.Lock()
		if l.open == g {
			l.close(g)
		}
		j.mu.Unlock()
	}
	// Even a panic must release the others, and not as "nothing was saved".
	g.err = errors.New("saving the block failed")
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		s.unanswered -= len(g.batches)
		if l.saving, l.savingBatches = l.saving-1, l.savingBatches-len(g.batches); l.canSend() {
			l.close(l.open)
		}
		s.reviewConvoy()
		close(g.done)
	}()
	timer.Reset(g.batches[0].patience)
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
		g.saved, g.err = j.save(to, g)
	case <-timer.C:
		g.err = errLaneBusy
	}
}

func (j *joiner) sweep(now time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.streams, func(_ shard.DatasetID, s *stream) bool {
		maps.DeleteFunc(s.lanes, func(_ order.Shard, l *lane) bool {
			return l.open == nil && l.saving == 0 && now.Sub(l.lastCame) > paceCycle
		})
		return len(s.lanes) == 0
	})
}

package ingest

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A group that reaches any of these goes at once: its fixed costs are spread
// thinly enough. If its senders wait for their receipts, promptBytes is enough,
// which keeps more processors at work for them.
const (
	fullBytes   = 4 << 20
	promptBytes = 1 << 20
	fullBatches = 256
)

// While a partition is saving busySaves blocks, or blocks that hold busyBatches batches
// in all, its next block waits for one of them and gathers batches meanwhile. With that
// many senders, each loses little by the wait.
const busySaves, busyBatches = 2, 3

// maxSaves bounds a partition's blocks on their way, full ones too. The blob service
// and the log serve in order of arrival, so a flood must queue here instead.
const maxSaves = 8

var errPartitionBusy = apierr.New(apierr.OverLimit, "this partition has too many batches waiting to be saved: send it again shortly")

// batcher puts batches for one dataset and shard into shared blocks. The first
// batch of a group saves it, in its own goroutine.
type batcher struct {
	maxWait time.Duration
	save    func(logtypes.Shard, *group) (writer.Saved, error)
	// entered is told of each batch that gets into a group, under mu.
	entered func(*batch)

	mu      sync.Mutex
	streams map[shard.DatasetID]*stream
}

// stream is one dataset's batches at this node.
type stream struct {
	lingerProbe
	unanswered int
	// busiest is the most that were unanswered at once, lately.
	busiest    int
	commit     *groupCommit // that is gathering
	partitions map[logtypes.Shard]*partition
}

// partition is one shard's part of a stream.
type partition struct {
	open                  *group
	saving, savingBatches int
	lastArrival           time.Time
	// awaitsCommit is set while the open group waits for a group commit.
	awaitsCommit bool
	// slots is a semaphore of maxSaves.
	slots chan struct{}
}

// group is the batches of one block.
type group struct {
	batches []*batch
	bytes   int
	// lingers is set if it waits its full time, and not just for the partition.
	lingers bool
	commit  *groupCommit // if it left with one
	// closed is closed when no more may join, and done once there is an outcome.
	closed, done chan struct{}
	// stepAside makes room for other groups of the partition, before this one waits for any of them.
	stepAside func()

	saved writer.Saved
	err   error
}

func newBatcher(maxWait time.Duration, save func(logtypes.Shard, *group) (writer.Saved, error)) *batcher {
	return &batcher{maxWait: maxWait, save: save, entered: func(*batch) {}, streams: map[shard.DatasetID]*stream{}}
}

// join returns a group that has its outcome, and the batch's place in it. It
// cannot be cancelled, since the group reads the batch until then.
func (j *batcher) join(to logtypes.Shard, b *batch, alone bool) (*group, int) {
	j.mu.Lock()
	s, p := j.partition(b.dataset, to)
	if b.fromPeer && p.saving > maxSaves {
		j.mu.Unlock()
		return &group{err: errPartitionBusy}, 0
	}
	g, place := j.enter(s, p, b, alone, time.Now())
	j.entered(b)
	j.mu.Unlock()
	if place == 0 {
		j.lead(to, s, p, g)
	}
	<-g.done
	return g, place
}

func (j *batcher) partition(id shard.DatasetID, to logtypes.Shard) (*stream, *partition) {
	s := j.streams[id]
	if s == nil {
		s = &stream{partitions: map[logtypes.Shard]*partition{}}
		j.streams[id] = s
	}
	if s.partitions[to] == nil {
		s.partitions[to] = &partition{slots: make(chan struct{}, maxSaves)}
	}
	return s, s.partitions[to]
}

func (j *batcher) enter(s *stream, p *partition, b *batch, alone bool, now time.Time) (*group, int) {
	lingers := s.arrive(now, s.unanswered > 0) && j.maxWait > 0
	b.mayLinger = lingers
	expectsMore := now.Sub(p.lastArrival) < 2*j.maxWait
	s.unanswered++
	s.busiest = max(s.busiest, s.unanswered)
	if !lingers && j.maxWait > 0 {
		j.joinCommit(s, p, now)
	}
	p.lastArrival = now
	g := p.open
	if g == nil || alone || !g.admits(b) {
		g = &group{lingers: lingers, closed: make(chan struct{}), done: make(chan struct{})}
		if p.open == nil && !alone && j.maxWait > 0 && (expectsMore || !lingers) {
			p.open = g
		}
	}
	g.batches, g.bytes, g.lingers = append(g.batches, b), g.bytes+b.textBytes, g.lingers && lingers
	full := g.bytes >= fullBytes || !g.lingers && g.bytes >= promptBytes || len(g.batches) >= fullBatches
	if g != p.open || full || p.canSend() {
		p.close(g)
	}
	s.reviewCommit()
	return g, len(g.batches) - 1
}

// admits keeps out a second try under one key, which a record cannot hold. A source's batches share a key,
// and may share a group if they are consecutive. If one between them were elsewhere, each group would wait for the other.
func (g *group) admits(b *batch) bool {
	for _, other := range slices.Backward(g.batches) {
		if other.Key == b.Key {
			return b.order.after != nil && b.order.after == other.order.turn
		}
	}
	return true
}

func (p *partition) canSend() bool {
	return p.open != nil && !p.open.lingers && !p.awaitsCommit && p.saving < busySaves && p.savingBatches < busyBatches
}

func (p *partition) close(g *group) {
	if p.open == g {
		p.open = nil
	}
	p.saving, p.savingBatches = p.saving+1, p.savingBatches+len(g.batches)
	close(g.closed)
}

func (j *batcher) lead(to logtypes.Shard, s *stream, p *partition, g *group) {
	timer := time.NewTimer(max(j.maxWait, 0))
	defer timer.Stop()
	select {
	case <-g.closed:
	case <-timer.C:
		j.mu.Lock()
		if p.open == g {
			p.close(g)
		}
		j.mu.Unlock()
	}
	// Even a panic must release the others, and not as "nothing was saved".
	g.err = errors.New("saving the block failed")
	isSaving, hasSlot := true, false
	leave := func() {
		if hasSlot {
			<-p.slots
		}
		if isSaving {
			p.saving, p.savingBatches = p.saving-1, p.savingBatches-len(g.batches)
		}
		isSaving, hasSlot = false, false
		if p.canSend() {
			p.close(p.open)
		}
	}
	g.stepAside = func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		leave()
	}
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		s.unanswered -= len(g.batches)
		leave()
		s.reviewCommit()
		close(g.done)
	}()
	timer.Reset(g.batches[0].queueTimeout)
	select {
	case p.slots <- struct{}{}:
		hasSlot = true
		g.saved, g.err = j.save(to, g)
	case <-timer.C:
		g.err = errPartitionBusy
	}
}

func (j *batcher) sweep(now time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.streams, func(_ shard.DatasetID, s *stream) bool {
		maps.DeleteFunc(s.partitions, func(_ logtypes.Shard, p *partition) bool {
			return p.open == nil && p.saving == 0 && now.Sub(p.lastArrival) > probeCycle
		})
		return len(s.partitions) == 0
	})
}

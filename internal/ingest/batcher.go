package ingest

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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

// A partition that is saving overflowSaves full blocks fills them faster than one node can save them. Its batches would
// fill blocks at any node, so they are no longer drawn to this one.
const overflowSaves = maxSaves / 2

// forgetStreamAfter is longer than a stream's senders are remembered.
const forgetStreamAfter = sharedFor + time.Second

var (
	errPartitionBusy = apierr.New(apierr.OverLimit, "this partition has too many batches waiting to be saved: send it again shortly")
	errOverflow      = apierr.New(apierr.OverLimit, "the gatherer has enough of this partition's batches")
	errNotSaved      = errors.New("saving the block failed")
)

// batcher puts batches for one dataset and shard into shared blocks. The first
// batch of a group saves it, in its own goroutine.
type batcher struct {
	// tick is the time between ticks. If it is negative, each batch is a block.
	tick time.Duration
	save func(logtypes.Shard, *group) (writer.Saved, error)
	// entered is told of each batch that gets into a group, under mu.
	entered func(*batch)

	mu         sync.Mutex
	streams    map[shard.DatasetID]*stream
	crowd      crowd
	departures []*departure
	delay      saveDelay

	// nodes counts the cluster's ingest nodes.
	nodes, skippedTicks atomic.Int64
}

// stream is one dataset's batches at this node.
type stream struct {
	senders
	tenant shard.TenantID
	// busiest is the most that were unanswered at once, lately.
	busiest    int
	commit     *groupCommit // that is gathering
	partitions map[logtypes.Shard]*partition
}

// partition is one shard's part of a stream.
type partition struct {
	open                              *group
	saving, savingBatches, savingFull int
	lastArrival                       time.Time
	// awaitsCommit is set while the open group waits for a group commit.
	awaitsCommit bool
	// slots is a semaphore of maxSaves.
	slots chan struct{}
}

// group is the batches of one block.
type group struct {
	stream    *stream
	partition *partition
	batches   []*batch
	bytes     int
	full      bool
	// hold is that of the group's least patient batch. With noHold the group waits only for its partition, and for one tick at most.
	hold  hold
	ticks int // that have come
	// due is when it was to leave, and convoy has the blocks that it left with, if any.
	due    time.Time
	convoy *convoy
	// wasReady is set if it did not have to wait for the partition's other blocks then.
	wasReady bool
	// closed is closed when no more may join, and done once there is an outcome.
	closed, done chan struct{}
	// stepAside makes room for other groups of the partition, before this one waits for any of them.
	stepAside func()

	saved writer.Saved
	err   error
}

func newBatcher(tick time.Duration, save func(logtypes.Shard, *group) (writer.Saved, error)) *batcher {
	return &batcher{tick: tick, save: save, entered: func(*batch) {}, streams: map[shard.DatasetID]*stream{}}
}

// join returns a group that has its outcome, and the batch's place in it. It
// cannot be cancelled, since the group reads the batch until then.
func (j *batcher) join(to logtypes.Shard, b *batch, alone bool) (*group, int) {
	j.mu.Lock()
	s, p := j.partition(b.dataset, to)
	b.overflows = p.savingFull >= overflowSaves
	if b.fromPeer && b.overflows {
		j.mu.Unlock()
		return &group{err: errOverflow}, 0
	}
	g, place := j.enter(s, p, b, alone || j.tick < 0, time.Now())
	j.entered(b)
	j.mu.Unlock()
	if place == 0 {
		j.lead(to, g)
	}
	<-g.done
	return g, place
}

func (j *batcher) partition(id shard.DatasetID, to logtypes.Shard) (*stream, *partition) {
	s := j.streams[id]
	if s == nil {
		s = &stream{tenant: id.Tenant, partitions: map[logtypes.Shard]*partition{}}
		j.streams[id] = s
	}
	p := s.partitions[to]
	if p == nil {
		p = &partition{slots: make(chan struct{}, maxSaves)}
		s.partitions[to] = p
	}
	return s, p
}

func (j *batcher) enter(s *stream, p *partition, b *batch, alone bool, now time.Time) (*group, int) {
	until := s.arrive(now, j.tick, &j.crowd)
	b.mayLinger = until == untilTick && j.tick > 0
	s.busiest, p.lastArrival = max(s.busiest, s.unanswered), now
	if until == noHold && j.tick > 0 {
		j.joinCommit(s, p, now)
	}
	g := p.open
	if g == nil || alone || !g.admits(b) {
		g = &group{stream: s, partition: p, hold: until, closed: make(chan struct{}), done: make(chan struct{})}
		if p.open == nil && !alone {
			p.open = g
		}
	}
	g.batches, g.bytes, g.hold = append(g.batches, b), g.bytes+b.textBytes, min(g.hold, until)
	g.full = g.bytes >= fullBytes || g.hold == noHold && g.bytes >= promptBytes || len(g.batches) >= fullBatches
	if g != p.open || g.full || p.canSend() {
		g.close(now)
	} else if len(g.batches) == 1 {
		j.board(g, until, now)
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
	return p.open != nil && p.open.hold == noHold && !p.awaitsCommit && p.saving < busySaves && p.savingBatches < busyBatches
}

func (g *group) close(due time.Time) {
	if g.partition.open == g {
		g.partition.open = nil
	}
	g.due = due
	g.countAsSaving(1)
	close(g.closed)
}

func (g *group) countAsSaving(times int) {
	p := g.partition
	p.saving, p.savingBatches = p.saving+times, p.savingBatches+times*len(g.batches)
	if g.full {
		p.savingFull += times
	}
}

func (j *batcher) lead(to logtypes.Shard, g *group) {
	<-g.closed
	// Even a panic must release the others, and not as "nothing was saved".
	g.err = errNotSaved
	p, isSaving, hasSlot := g.partition, true, false
	leave := func() {
		if hasSlot {
			<-p.slots
		}
		if isSaving {
			g.countAsSaving(-1)
		}
		isSaving, hasSlot = false, false
		if p.canSend() {
			p.open.close(time.Now())
		}
	}
	g.stepAside = func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		leave()
	}
	j.delay.begin(g.due)
	defer func() {
		now := time.Now()
		j.delay.end(g.due, now)
		j.mu.Lock()
		defer j.mu.Unlock()
		g.stream.answer(now, len(g.batches), &j.crowd)
		leave()
		g.stream.reviewCommit()
		close(g.done)
	}()
	hasSlot = g.awaitSlot()
	if hasSlot {
		g.saved, g.err = j.save(to, g)
	} else {
		g.err = errPartitionBusy
	}
}

func (g *group) awaitSlot() bool {
	select {
	case g.partition.slots <- struct{}{}:
		g.wasReady = true
		return true
	default:
	}
	select {
	case g.partition.slots <- struct{}{}:
		return true
	case <-time.After(g.batches[0].queueTimeout):
		return false
	}
}

func (j *batcher) sweep(now time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.streams, func(_ shard.DatasetID, s *stream) bool {
		maps.DeleteFunc(s.partitions, func(_ logtypes.Shard, p *partition) bool {
			return p.open == nil && p.saving == 0 && now.Sub(p.lastArrival) > forgetStreamAfter
		})
		return len(s.partitions) == 0 && s.unanswered == 0
	})
}

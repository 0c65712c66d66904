package ingest

import (
	"sync/atomic"
	"time"
)

// Group commit, for senders that wait for each receipt. Their batches cannot linger, which
// would slow them by the whole wait. But a few such senders, left to drift apart, make the
// blob and log nodes sync for each batch. So a dataset's batches wait until as many have
// come as were last in progress at once, and are then saved together. Their receipts come
// together too, so the next wait is short.

const (
	// minCommitBatches leaves one or two senders alone.
	minCommitBatches = 3
	// A group commit waits commitWaitPerBatch for each batch that it expects after the first, up to maxCommitWait.
	commitWaitPerBatch = 2 * time.Millisecond
	maxCommitWait      = 10 * time.Millisecond
	// With no receipt left to give, it waits only commitGap for each further batch. The sender may have gone to another node.
	commitGap = time.Millisecond
)

// groupCommit is the blocks of one dataset that are saved together, one for each of some partitions.
type groupCommit struct {
	expected, arrived int // batches
	deadline          time.Time
	partitions        []*partition
	timer             *time.Timer
	// unbuilt counts its blocks that are not encoded yet.
	unbuilt atomic.Int32
}

// joinCommit counts a batch that may not linger. It begins a group commit if there are senders enough.
func (j *batcher) joinCommit(s *stream, p *partition, now time.Time) {
	if s.commit == nil {
		expected := s.busiest
		s.busiest = s.unanswered
		if expected < minCommitBatches {
			return
		}
		wait := min(time.Duration(expected-1)*commitWaitPerBatch, maxCommitWait)
		c := &groupCommit{expected: expected, deadline: now.Add(wait)}
		c.timer = time.AfterFunc(wait, func() {
			j.mu.Lock()
			defer j.mu.Unlock()
			if s.commit == c {
				s.startCommit()
			}
		})
		s.commit = c
	}
	s.commit.arrived++
	if !p.awaitsCommit {
		p.awaitsCommit = true
		s.commit.partitions = append(s.commit.partitions, p)
	}
}

// reviewCommit is called when a batch has come or been answered.
func (s *stream) reviewCommit() {
	switch c := s.commit; {
	case c == nil:
	case c.arrived >= c.expected:
		s.startCommit()
	case c.arrived >= s.unanswered:
		c.timer.Reset(min(commitGap, time.Until(c.deadline)))
	}
}

// startCommit closes the partitions' open groups, so that their blocks are built.
func (s *stream) startCommit() {
	c := s.commit
	c.timer.Stop()
	s.commit = nil
	var ready []*partition
	for _, p := range c.partitions {
		p.awaitsCommit = false
		if p.canSend() {
			p.open.commit = c
			ready = append(ready, p)
		}
	}
	c.unbuilt.Store(int32(len(ready)))
	for _, p := range ready {
		p.close(p.open)
	}
}

// leaveBy is called when one of its blocks is encoded, and says how long that may wait for
// the others. The last does not wait, and the blob client sends them all at once.
func (c *groupCommit) leaveBy(now time.Time) time.Time {
	if c.unbuilt.Add(-1) > 0 {
		return now.Add(maxCommitWait / 2)
	}
	return now
}

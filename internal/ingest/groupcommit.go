package ingest

import "time"

// Group commit, for senders that wait for each receipt. Their batches cannot wait for the tick, which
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
}

// joinCommit counts a batch that is not held. It begins a group commit if there are senders enough.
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
	now, together := time.Now(), &convoy{patience: maxCommitWait / 2}
	var ready []*group
	for _, p := range c.partitions {
		p.awaitsCommit = false
		if p.canSend() {
			ready = append(ready, p.open)
		}
	}
	together.depart(ready, now)
}

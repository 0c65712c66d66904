package ingest

import (
	"sync/atomic"
	"time"
)

// Senders that wait for their receipts cannot be held for a beat. But a few of them,
// left to drift apart, make the blob and log nodes sync for each batch. So a dataset's
// batches wait until as many have come as were last in progress at once, and leave
// together. Their receipts then come together too, and the next wait is short.

const (
	// minConvoy leaves one or two senders alone.
	minConvoy = 3
	// A convoy waits convoyWaitPer for each batch that it expects after the first, up to maxConvoyWait.
	convoyWaitPer = 2 * time.Millisecond
	maxConvoyWait = 10 * time.Millisecond
	// With no receipt left to give, it waits only convoyGap for each further batch. The sender may have gone to another node.
	convoyGap = time.Millisecond
)

// convoy is the groups of one stream that leave together.
type convoy struct {
	expected, aboard int // batches
	deadline         time.Time
	lanes            []*lane
	timer            *time.Timer
	// unbuilt counts its groups whose blocks are not ready yet.
	unbuilt atomic.Int32
}

// board counts a batch that is in a hurry, and starts a convoy if there are senders enough.
func (j *joiner) board(s *stream, l *lane, now time.Time) {
	if s.convoy == nil {
		expected := s.busiest
		if s.busiest = s.unanswered; expected < minConvoy {
			return
		}
		wait := min(time.Duration(expected-1)*convoyWaitPer, maxConvoyWait)
		c := &convoy{expected: expected, deadline: now.Add(wait)}
		c.timer = time.AfterFunc(wait, func() {
			j.mu.Lock()
			defer j.mu.Unlock()
			if s.convoy == c {
				s.depart()
			}
		})
		s.convoy = c
	}
	if s.convoy.aboard++; !l.boarding {
		l.boarding, s.convoy.lanes = true, append(s.convoy.lanes, l)
	}
}

// reviewConvoy is called when a batch has come or gone.
func (s *stream) reviewConvoy() {
	switch c := s.convoy; {
	case c == nil:
	case c.aboard >= c.expected:
		s.depart()
	case c.aboard >= s.unanswered:
		c.timer.Reset(min(convoyGap, time.Until(c.deadline)))
	}
}

func (s *stream) depart() {
	c := s.convoy
	c.timer.Stop()
	s.convoy = nil
	var leaving []*lane
	for _, l := range c.lanes {
		if l.boarding = false; l.canSend() {
			l.open.convoy, leaving = c, append(leaving, l)
		}
	}
	c.unbuilt.Store(int32(len(leaving)))
	for _, l := range leaving {
		l.close(l.open)
	}
}

// leaveBy is called when a group's block is ready. The last one takes the others along.
func (c *convoy) leaveBy(now time.Time) time.Time {
	if c.unbuilt.Add(-1) > 0 {
		return now.Add(maxConvoyWait / 2)
	}
	return now
}

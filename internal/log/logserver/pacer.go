package logserver

import "time"

const (
	// An fsync and its frames cost as much CPU as dozens of appends. So a node
	// writes at once only if it has not lately, or if that many bytes are waiting.
	writeEvery        = 5 * time.Millisecond
	worthWritingBytes = 16 << 10
	// Writers send in bursts, to all nodes at once. A node that wrote the first append
	// of a burst alone would leave the rest, and its peers' entries, to wait for a second
	// fsync. So after a write that had company, it lingers over the next few.
	linger     = time.Millisecond
	lingersFor = 3
)

type action int

const (
	wait  action = iota
	offer        // to the followers, so that it is in time for their fsync
	write
)

// pacer decides when the node writes.
type pacer struct {
	wroteAt time.Time
	// arrivals counts the inputs that have brought work since, the first at firstAt.
	arrivals int
	firstAt  time.Time
	// lingers counts the writes still to linger over.
	lingers int
	// left is the bytes that were unwritten after the last input.
	left int
}

func (p *pacer) next(now time.Time, unwritten int) action {
	if unwritten > p.left {
		p.arrivals++
		if p.arrivals == 1 {
			p.firstAt = now
		}
	}
	switch {
	case unwritten >= worthWritingBytes || unwritten > 0 && !now.Before(p.due()):
		p.lingers = max(p.lingers-1, 0)
		if p.arrivals > 1 {
			p.lingers = lingersFor
		}
		p.wroteAt, p.arrivals, p.left = now, 0, 0
		return write
	case unwritten > 0 && now.Sub(p.wroteAt) >= writeEvery:
		return offer
	}
	return wait
}

func (p *pacer) due() time.Time {
	due := p.wroteAt.Add(writeEvery)
	if lingered := p.firstAt.Add(linger); p.lingers > 0 && lingered.After(due) {
		return lingered
	}
	return due
}

package sched

import (
	"context"
	"time"
)

// Slot is one goroutine's right to compute. It must be released around any
// wait for I/O.
type Slot struct {
	job     *Job
	granted chan struct{}
	class   class
	// size counts the doublings of the job's use past shortJob, when it queued.
	size   int
	held   bool
	since  time.Time // when it was granted
	queued time.Time
}

// Slot returns a slot that is not held yet.
func (j *Job) Slot() *Slot { return &Slot{job: j, granted: make(chan struct{}, 1)} }

// Acquire waits for the slot's turn. It does nothing if the slot is held.
func (l *Slot) Acquire(ctx context.Context) error {
	if l.held {
		return nil
	}
	s := l.job.s
	s.mu.Lock()
	s.enqueue(l)
	s.dispatch()
	s.mu.Unlock()
	return l.await(ctx)
}

// Release gives the slot up. It does nothing if the slot is not held.
func (l *Slot) Release() {
	if !l.held {
		return
	}
	s := l.job.s
	spent := s.now().Sub(l.since)
	s.mu.Lock()
	s.release(l, spent)
	s.dispatch()
	s.mu.Unlock()
}

// quantum is how long a slot is kept before Yield offers it to others.
const quantum = 2 * time.Millisecond

// Yield lets a more deserving job run. It is cheap enough to call for every
// block. After an error the slot is not held.
func (l *Slot) Yield(ctx context.Context) error {
	if !l.held {
		return l.Acquire(ctx)
	}
	s := l.job.s
	spent := s.now().Sub(l.since)
	if spent < quantum {
		return nil
	}
	s.mu.Lock()
	s.release(l, spent)
	s.enqueue(l)
	s.dispatch()
	s.mu.Unlock()
	return l.await(ctx)
}

// Polite returns a context whose Err also yields the slot. Code that computes
// for long asks whether it is cancelled at just the points where it could also
// wait, so it takes turns without knowing of the scheduler. The context is only
// for the goroutine that holds the slot.
func (l *Slot) Polite(ctx context.Context) context.Context { return &polite{Context: ctx, slot: l} }

type polite struct {
	context.Context
	slot  *Slot
	calls uint
}

func (p *polite) Err() error {
	const clockEvery = 16 // Err may be called for every row.
	p.calls++
	if p.calls%clockEvery == 0 {
		_ = p.slot.Yield(p.Context) // It fails only once the context has ended.
	}
	return p.Context.Err()
}

// Pause implements sql.Pauser.
func (p *polite) Pause() error {
	_ = p.slot.Yield(p.Context)
	return p.Context.Err()
}

func (l *Slot) await(ctx context.Context) error {
	s := l.job.s
	select {
	case <-l.granted:
		l.held, l.since = true, s.now()
		if ctx.Err() == nil {
			return nil
		}
		l.Release()
	case <-ctx.Done():
		s.mu.Lock()
		if !s.dequeue(l) {
			<-l.granted
			s.release(l, 0)
			s.dispatch()
		}
		s.mu.Unlock()
	}
	return context.Cause(ctx)
}

package sched

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// Slot is one goroutine's right to compute. It must be released around any
// wait for I/O.
type Slot struct {
	job   *Job
	held  bool
	since time.Time // when it was granted

	// The rest is guarded by the scheduler's lock.
	class        class
	rank, queued time.Time
	// waiting is set while it is in a queue, and asleep while its goroutine also waits on granted.
	waiting, asleep bool
	granted         chan struct{}
}

// Slot returns a slot that is not held yet.
func (j *Job) Slot() *Slot { return &Slot{job: j} }

// Acquire waits for the slot's turn. It does nothing if the slot is held.
func (l *Slot) Acquire(ctx context.Context) error {
	if l.held {
		return nil
	}
	now := l.job.s.now()
	l.job.s.mu.Lock()
	return l.takeWhileWanted(ctx, now)
}

// Release gives the slot up. It does nothing if the slot is not held.
func (l *Slot) Release() {
	if !l.held {
		return
	}
	s := l.job.s
	now := s.now()
	s.mu.Lock()
	s.release(l, now.Sub(l.since), now)
	if l.job.oneStep {
		s.end(l.job)
	}
	s.dispatch(now)
	s.mu.Unlock()
}

// Acquire returns a held slot for a job of one step, which its Release ends. It returns
// ErrBusy after the timeout, unless that is zero, or the cause of ctx's end if it has to wait that long.
func (s *Scheduler) Acquire(ctx context.Context, of admit.Tenant, timeout time.Duration) (*Slot, error) {
	now := s.now()
	l := (&Job{s: s, began: now, oneStep: true}).Slot()
	s.mu.Lock()
	s.begin(l.job, of)
	if err := l.take(ctx, now, timeout); err != nil {
		l.job.End()
		return nil, err
	}
	return l, nil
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
	now := s.now()
	spent := now.Sub(l.since)
	if spent < quantum {
		return nil
	}
	s.mu.Lock()
	s.release(l, spent, now)
	return l.takeWhileWanted(ctx, now)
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

// takeWhileWanted is take, but also fails if ctx has ended by the time that the slot is granted.
func (l *Slot) takeWhileWanted(ctx context.Context, now time.Time) error {
	if err := l.take(ctx, now, 0); err != nil || ctx.Err() == nil {
		return err
	}
	l.Release()
	return context.Cause(ctx)
}

// take queues for the slot. It is called with the scheduler's lock, which it releases.
// A slot that is free costs no channel and no timer.
func (l *Slot) take(ctx context.Context, now time.Time, timeout time.Duration) (err error) {
	s := l.job.s
	s.enqueue(l, now)
	s.dispatch(now)
	if !l.waiting {
		l.held, l.since = true, now
		s.mu.Unlock()
		return nil
	}
	if l.granted == nil {
		l.granted = make(chan struct{}, 1)
	}
	l.asleep = true
	s.mu.Unlock()
	var timeUp <-chan time.Time
	if timeout > 0 {
		timeUp = time.After(timeout)
	}
	select {
	case <-l.granted:
		l.held, l.since = true, s.now()
		return nil
	case <-timeUp:
		err = ErrBusy
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.asleep {
		l.asleep = false
		s.dequeue(l, s.now())
		return err
	}
	<-l.granted // The turn came just now.
	l.held, l.since = true, s.now()
	return nil
}

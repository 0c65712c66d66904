package rpc

import (
	"sync"
	"time"
)

// stallTicks is how many times a stallWatch looks within Config.StallAfter.
const stallTicks = 8

// stallWatch ends a connection on which a request has stopped arriving. Memory is set aside for all of
// a request at its first frame, so a caller that is paused or cut off would otherwise keep it from
// everyone else. It counts ticks, which unlike the clock do not run on while this process is paused.
type stallWatch struct {
	period time.Duration
	end    func()

	mu       sync.Mutex
	timer    *time.Timer
	watching bool
	ticks    int
}

// progress says that a frame of a request has begun to arrive, and that more must follow.
func (w *stallWatch) progress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticks = 0
	switch {
	case w.timer == nil:
		w.timer = time.AfterFunc(w.period, w.tick)
	case !w.watching:
		w.timer.Reset(w.period)
	}
	w.watching = true
}

// rest says that no request is incomplete.
func (w *stallWatch) rest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watching {
		w.watching = false
		w.timer.Stop()
	}
}

func (w *stallWatch) tick() {
	w.mu.Lock()
	w.ticks++
	stalled := w.watching && w.ticks >= stallTicks
	if w.watching && !stalled {
		w.timer.Reset(w.period)
	}
	w.mu.Unlock()
	if stalled {
		w.end()
	}
}

// Package limit bounds the requests in flight while they queue, somewhere, for longer than their senders wait.
//
// A node's own queues say nothing of the nodes that it calls. Many nodes can overload those while none has a queue,
// and every request is then served just after its sender has left, and sent again. So a Limiter keeps a congestion
// window for each key, as TCP does, which goes by that key's requests alone.
//
// There is no window until a request is Starved, or all of these hold, since refusing helps in no other case:
//
//   - Most requests are slow. One slow shard does not make them so.
//   - They have been getting served all the while. In a stall none is, and afterwards all are at once.
//   - A good part of the senders give up. Slow disks, or a bulk loader's standing queue, harm nobody who waits.
//   - They waited little longer than the served requests took. Otherwise theirs were stuck, as on a dead shard, and not queued.
//   - No other sender is seen to wait longer than those did, and be served.
//   - The delay is that of a queue. If all requests take about equally long, and longer than those senders wait,
//     the service is slow whatever the load. A window would close in vain, and shut out the senders that do wait.
package limit

import (
	"context"
	"maps"
	"sync"
	"time"
)

// Calm is how long a window outlasts its last refusal, and the last harm to a sender.
const Calm = 5 * time.Second

// Outcome is how a request ended.
type Outcome uint8

const (
	// Failed says nothing of the load.
	Failed Outcome = iota
	// Served means that the work was done, whether or not its sender still waited.
	Served
	// TimedOut means that the node gave up on the sender's behalf.
	TimedOut
	// Starved is TimedOut where the cause is known to be a want of processors.
	Starved
)

// Limiter is safe for concurrent use. The zero Limiter is ready.
type Limiter[K comparable] struct {
	mu      sync.Mutex
	windows map[K]*window
	swept   time.Time
}

// Ticket is a request in flight.
type Ticket struct {
	mu     *sync.Mutex
	window *window
	sender context.Context
	began  time.Time
	// crowd is how many were in flight once it had begun.
	crowd int
	// unwatch is set if its sender's leaving is being watched for.
	unwatch func() bool
}

// Enter admits a request, unless the key's window is full. That never closes below least.
// The sender has left when ctx ends. Whoever is admitted must Leave.
func (l *Limiter[K]) Enter(ctx context.Context, key K, least int) (t Ticket, admitted bool) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.windowOf(key, least, now)
	if w.size > 0 && w.inFlight >= int(w.size) {
		w.refusedAt = now
		return Ticket{}, false
	}
	w.inFlight++
	w.usedAt = now
	t = Ticket{mu: &l.mu, window: w, sender: ctx, began: now, crowd: w.inFlight}
	if w.lead > 0 || w.size > 0 {
		// Work may go on without its sender, and to wait for its end would be to learn of the harm too late.
		t.unwatch = context.AfterFunc(ctx, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			w.noteLost(now, time.Now())
		})
	}
	return t, true
}

// Leave ends the request.
func (t Ticket) Leave(outcome Outcome) {
	awaited, now := t.sender.Err() == nil, time.Now()
	if t.unwatch != nil {
		awaited = t.unwatch()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch w := t.window; {
	case outcome == Served:
		w.noteServed(t.began, now, t.crowd, awaited)
	case outcome == Starved:
		w.noteStarved(t.began, now)
	case outcome == TimedOut && awaited:
		w.noteLost(t.began, now)
	}
	t.window.inFlight--
}

// NoteStarved is for a request that had waited so long, and had been made to Leave before its end.
func (l *Limiter[K]) NoteStarved(key K, least int, waited time.Duration) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.windowOf(key, least, now).noteStarved(now.Add(-waited), now)
}

func (l *Limiter[K]) windowOf(key K, least int, now time.Time) *window {
	l.sweep(now)
	w := l.windows[key]
	if w == nil {
		w = &window{least: float64(least)}
		l.windows[key] = w
	}
	return w
}

// sweep lifts the windows that have refused nothing lately, and forgets idle keys.
func (l *Limiter[K]) sweep(now time.Time) {
	if now.Sub(l.swept) < time.Second {
		return
	}
	l.swept = now
	if l.windows == nil {
		l.windows = map[K]*window{}
	}
	maps.DeleteFunc(l.windows, func(_ K, w *window) bool {
		if now.Sub(w.refusedAt) > Calm && now.Sub(w.harmedAt) > Calm {
			w.size = 0
		}
		return w.size == 0 && w.inFlight == 0 && now.Sub(w.lastSlow) > Calm && now.Sub(w.usedAt) > Calm
	})
}

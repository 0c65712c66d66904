package control

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A node doubts its view just when it is overloaded, and thousands of requests then wait. They
// share their questions and their waiting, so that a doubt costs the same however many they are.

const (
	// While requests wait, the grounds for trust are looked at every lookEvery.
	lookEvery = 50 * time.Millisecond
	// A question to the log begins no sooner than askEvery after one that is still open.
	askEvery = 50 * time.Millisecond
)

// doubts is what the requests that wait have in common.
type doubts struct {
	waiting atomic.Int64

	mu sync.Mutex
	// changed is nil unless the grounds for trust are being watched.
	changed chan struct{}
	// open is the last question to begin, and next one that has yet to. Either may be nil.
	open, next *question
}

// question is one call of Sync. confirmed may be read once done is closed.
type question struct {
	done      chan struct{}
	confirmed bool
	// wanted counts the requests that wait for it, under doubts.mu. The last to leave cancels it.
	wanted int
	cancel func()
}

// grounds is all that the outcome of awaitTrust depends on.
type grounds struct {
	mayVouch, answersComeLate bool
	confirmed                 time.Time
	position                  logtypes.Position
}

func (v *View) grounds() grounds {
	g := grounds{mayVouch: v.mayVouch(), answersComeLate: v.answersComeLate()}
	v.mu.RLock()
	defer v.mu.RUnlock()
	g.confirmed, g.position = v.confirmed, v.position
	return g
}

// nextChangeOfTrust returns a channel that is closed soon after the grounds for trust have changed, and at times without that.
// The caller must count itself as waiting.
func (v *View) nextChangeOfTrust() <-chan struct{} {
	d := &v.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changed != nil {
		return d.changed
	}
	d.changed = make(chan struct{})
	before := v.grounds()
	var look func()
	look = func() {
		if d.waiting.Load() > 0 && v.grounds() == before {
			time.AfterFunc(lookEvery, look)
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		close(d.changed)
		d.changed = nil
	}
	time.AfterFunc(lookEvery, look)
	return d.changed
}

// confirm is Sync for a request. It reports whether a question that began after the call has confirmed the view.
func (v *View) confirm(ctx context.Context) bool {
	d := &v.doubts
	d.mu.Lock()
	if d.next == nil {
		asking, cancel := context.WithCancel(context.WithoutCancel(ctx))
		d.next = &question{done: make(chan struct{}), cancel: cancel}
		go v.ask(asking, d.next, d.open)
	}
	q := d.next
	q.wanted++
	d.mu.Unlock()
	defer d.leave(q)
	select {
	case <-q.done:
		return q.confirmed
	case <-ctx.Done():
		return false
	}
}

func (d *doubts) leave(q *question) {
	d.mu.Lock()
	defer d.mu.Unlock()
	q.wanted--
	if q.wanted > 0 {
		return
	}
	q.cancel()
	if d.next == q {
		d.next = nil
	}
}

// begin has later requests wait for another question.
func (d *doubts) begin(q *question) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == q {
		d.open, d.next = q, nil
	}
}

func (v *View) ask(ctx context.Context, q, previous *question) {
	defer close(q.done)
	if previous != nil {
		select {
		case <-previous.done:
		case <-time.After(askEvery):
		case <-ctx.Done():
			return
		}
	}
	v.doubts.begin(q)
	began := time.Now()
	q.confirmed = v.Sync(ctx) == nil
	if q.confirmed {
		v.noteConfirmed(began)
	}
}

package ingest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// timeline plays a batcher for one stream. A batch is answered saveTakes after it leaves.
type timeline struct {
	senders
	node crowd
	// slower is added to saveTakes for the batches of a tick.
	slower time.Duration
	// leaving counts the batches that wait for the tick, and replies has the time of each that has left.
	leaving  int
	nextTick time.Time
	replies  []time.Time
}

var timelineStart = time.Unix(1_800_000_000, 0).Add(777 * time.Millisecond)

// send returns when a batch that comes now is answered.
func (l *timeline) send(now time.Time) (answered time.Time, until hold) {
	if l.leaving > 0 && !now.Before(l.nextTick) {
		l.answerUpTo(l.nextTick)
		l.tick(l.nextTick, &l.node)
		l.leaving = 0
	}
	l.answerUpTo(now)
	answered, until = now.Add(saveTakes), l.arrive(now, defaultTick, &l.node)
	if until == untilTick {
		l.leaving, l.nextTick = l.leaving+1, now.Add(defaultTick-sinceTick(now, defaultTick))
		answered = l.nextTick.Add(saveTakes + l.slower)
	}
	l.replies = append(l.replies, answered)
	slices.SortFunc(l.replies, time.Time.Compare)
	return answered, until
}

func (l *timeline) answerUpTo(now time.Time) {
	for ; len(l.replies) > 0 && !l.replies[0].After(now); l.replies = l.replies[1:] {
		l.answer(l.replies[0], 1, &l.node)
	}
}

// held returns the part of some batches that wait for the tick.
func (l *timeline) held(arrivals []time.Duration) float64 {
	held := 0
	for _, at := range arrivals {
		if _, until := l.send(timelineStart.Add(at)); until == untilTick {
			held++
		}
	}
	return float64(held) / float64(len(arrivals))
}

func evenly(from, gap time.Duration, batches int) (arrivals []time.Duration) {
	for i := range batches {
		arrivals = append(arrivals, from+time.Duration(i)*gap)
	}
	return arrivals
}

// crowded returns a timeline on a node whose other streams keep it crowded.
func crowded() *timeline { return &timeline{node: crowd{until: timelineStart.Add(time.Hour)}} }

func TestSendersOnTimersAreHeldAgainSoonAfterAPause(t *testing.T) {
	const gap, burst = 2 * time.Millisecond, 1000
	for _, rest := range []time.Duration{1500 * time.Millisecond, 3700 * time.Millisecond, 25 * time.Second} {
		var arrivals []time.Duration
		for i := range time.Duration(20) {
			arrivals = append(arrivals, evenly(i*(burst*gap+rest), gap, burst)...)
		}
		if held := new(timeline).held(arrivals); held < 0.8 {
			t.Errorf("with pauses of %v, only %.2f of the batches were held", rest, held)
		}
	}
}

func TestSendersOnTimersAreStillHeldAfterAStall(t *testing.T) {
	const stallFrom, stallTo = 110 * time.Millisecond, 400 * time.Millisecond
	for from := time.Duration(0); from < 2*time.Second; from += 13 * time.Millisecond {
		arrivals := evenly(0, 2*time.Millisecond, 2000)
		for i, at := range arrivals {
			if at > from+stallFrom {
				arrivals[i] = max(at, from+stallTo)
			}
		}
		if held := new(timeline).held(arrivals); held < 0.8 {
			t.Errorf("with a stall after %v, only %.2f of the batches were held", from+stallFrom, held)
		}
	}
}

func TestSendersOnTimersAreHeldAtAnyRate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, perSecond := range []float64{5, 8, 20, 100, 1000} {
		var arrivals []time.Duration
		for at := 0.0; at < min(600, 120_000/perSecond); at += random.ExpFloat64() / perSecond {
			read := time.Duration(at * float64(time.Second)).Truncate(25 * time.Millisecond) // as the port does
			arrivals = append(arrivals, read)
		}
		for _, slower := range []time.Duration{0, 50 * time.Millisecond, 120 * time.Millisecond} {
			l := crowded()
			l.slower = slower
			if held := l.held(arrivals); held < 0.99 {
				t.Errorf("at %v batches a second, and saves that are %v slower, only %.3f were held", perSecond, slower, held)
			}
		}
	}
}

func TestProducersThatTakeEvenTurnsAreHeld(t *testing.T) {
	for _, perSecond := range []int{7, 8, 10, 20, 40} {
		for from := time.Duration(0); from < defaultTick; from += 17 * time.Millisecond {
			if held := crowded().held(evenly(from, time.Second/time.Duration(perSecond), 60*perSecond)); held < 0.9 {
				t.Errorf("at %d batches a second from %v on, only %.2f were held", perSecond, from, held)
			}
		}
	}
}

func TestOnACrowdedNodeANewStreamIsHeldFromItsFirstBatch(t *testing.T) {
	l := crowded()
	for i, at := range evenly(0, 2*time.Millisecond, 2000) {
		if _, until := l.send(timelineStart.Add(at)); until == noHold {
			t.Fatalf("batch %d was not held", i)
		}
	}
}

// await has some senders wait for their receipts, and think, until a time. It returns how often they waited for the tick.
func (l *timeline) await(senders int, think time.Duration, now *time.Time, end time.Time) (holds int) {
	for now.Before(end) {
		next := *now
		for range senders {
			answered, _ := l.send(*now)
			next = later(next, answered)
		}
		if next.Sub(*now) > saveTakes {
			holds++
		}
		*now = next.Add(think)
	}
	return holds
}

func TestSendersThatAwaitReceiptsAreHeldOnlyOnceForAllTheirPauses(t *testing.T) {
	l, now, holds := new(timeline), timelineStart, 0
	for now.Sub(timelineStart) < promptFor-2*time.Second {
		holds += l.await(8, 0, &now, now.Add(time.Second))
		now = now.Add(pause + time.Millisecond)
	}
	if holds != 1 {
		t.Errorf("they were held %d times", holds)
	}
}

func TestSendersThatAwaitReceiptsAreLetOffOnACrowdedNodeToo(t *testing.T) {
	for _, senders := range []int{1, 2, 8} {
		for _, think := range []time.Duration{0, 30 * time.Millisecond, 90 * time.Millisecond} {
			now := timelineStart
			if holds := crowded().await(senders, think, &now, now.Add(time.Minute)); holds > 16 || senders == 1 && think == 0 && holds > 0 {
				t.Errorf("%d senders that think for %v were held %d times in a minute", senders, think, holds)
			}
		}
	}
}

func TestASenderThatAwaitsReceiptsBesideProducersOnTimersKeepsMostOfItsRate(t *testing.T) {
	const length = time.Minute
	for _, think := range []time.Duration{0, 20 * time.Millisecond} {
		random := rand.New(rand.NewPCG(3, 4))
		l, sent := crowded(), 0
		for waiter, timer := timelineStart, timelineStart; waiter.Sub(timelineStart) < length; {
			if timer.Before(waiter) {
				l.send(timer)
				timer = timer.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 20))
				continue
			}
			answered, _ := l.send(waiter)
			waiter, sent = answered.Add(think), sent+1
		}
		if most := int(length / (saveTakes + think)); sent < most*8/10 {
			t.Errorf("thinking for %v, it sent %d batches of a possible %d", think, sent, most)
		}
	}
}

func TestNoLoneSenderMakesANodeCrowded(t *testing.T) {
	var node crowd
	streams, now := make([]senders, 100), timelineStart
	for i := range 1000 {
		s := &streams[i%len(streams)]
		if s.arrive(now, defaultTick, &node) != noHold {
			t.Fatalf("batch %d was held", i)
		}
		now = now.Add(saveTakes)
		s.answer(now, 1, &node)
	}
}

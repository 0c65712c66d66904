package limit

import (
	"cmp"
	"math"
	"time"
)

const (
	// slow is the least wait that counts as that. A sender that leaves sooner proves nothing.
	slow = time.Second
	// slowLead is the most quick requests that it takes to end a spell of slow ones.
	slowLead = 3
	// Senders are being harmed if lostShare of them have given up over about the last harmSpan, and more than one has.
	lostShare, leastLost, harmSpan = 1.0 / 3, 1.5, 4 * time.Second
	// A sender has outwaited another if it waited this many times as long. Those with the same timeout differ a little.
	outwaitFactor = 1.1
	// A request was stuck if its sender waited stuckFactor times as long as the last slow one took to be served.
	stuckFactor = 1.25
	// A window aims for requests to take half as long as those senders waited. That aim doubles with each relaxEvery
	// in which none is harmed: the window must widen again even if requests stay slow, since the cause may not be the load.
	relaxEvery = time.Minute
	// There is no queue if the mean delay has kept within levelFactor for one or two times levelSpan.
	levelFactor, levelSpan = 1.5, 15 * time.Second
)

// window is one key's requests.
type window struct {
	// size is the most in flight, or zero for any number.
	size, least float64
	inFlight    int
	// timeout is how long the sender had waited who left at harmedAt.
	timeout                     time.Duration
	harmedAt, refusedAt, usedAt time.Time

	// lead is by how many the slow requests outnumber the quick ones.
	// firstSlow and lastSlow are when such were served, since it was last zero, and the last took slowTook.
	lead                int
	firstSlow, lastSlow time.Time
	slowTook            time.Duration
	// lost and delivered count the senders that gave up and that were served. They decay from countedAt.
	lost, delivered float64
	countedAt       time.Time
	// longest is about the longest recent wait that ended in a reply, which was at longestAt.
	longest   time.Duration
	longestAt time.Time
	delay     delay
}

// delay is the running mean of what served requests took, with its extremes since a time, and in the span before.
type delay struct {
	mean        time.Duration
	least, most [2]time.Duration
	since       time.Time
}

func (d *delay) note(took time.Duration, now time.Time) {
	took = max(took, time.Microsecond)
	d.mean = (7*cmp.Or(d.mean, took) + took) / 8
	if now.Sub(d.since) >= levelSpan {
		d.since = now
		d.least = [2]time.Duration{d.mean, cmp.Or(d.least[0], d.mean)}
		d.most = [2]time.Duration{d.mean, d.most[0]}
	}
	d.least[0], d.most[0] = min(d.least[0], d.mean), max(d.most[0], d.mean)
}

// hopeless reports whether a sender that waits so long would not be served without a queue either.
func (d *delay) hopeless(wait time.Duration) bool {
	least, most := min(d.least[0], d.least[1]), max(d.most[0], d.most[1])
	return least >= wait && most.Seconds() < levelFactor*least.Seconds()
}

func (w *window) count(now time.Time, lost, delivered float64) {
	kept := math.Exp(-float64(now.Sub(w.countedAt)) / float64(harmSpan))
	w.lost, w.delivered, w.countedAt = w.lost*kept+lost, w.delivered*kept+delivered, now
}

func outwaits(wait, other time.Duration) bool { return wait.Seconds() > outwaitFactor*other.Seconds() }

func (w *window) halve() { w.size = max(float64(w.inFlight)/2, w.least) }

// noteStarved halves the window once for all the requests that time out together.
func (w *window) noteStarved(began, now time.Time) {
	if now.Sub(w.harmedAt) >= slow {
		w.harmedAt, w.timeout = now, max(now.Sub(began), slow)
		w.halve()
	}
}

func (w *window) noteLost(began, now time.Time) {
	waited := now.Sub(began)
	if waited < slow || outwaits(w.longest, waited) && now.Sub(w.longestAt) <= Calm || w.delay.hopeless(waited) {
		return
	}
	w.count(now, 1, 0)
	queued := w.lead > 0 && w.lastSlow.After(began) && w.lastSlow.Sub(w.firstSlow) >= slow &&
		waited.Seconds() < stuckFactor*w.slowTook.Seconds()
	if w.lost < max(leastLost, lostShare*(w.lost+w.delivered)) || !queued && w.size == 0 {
		return
	}
	w.harmedAt, w.timeout = now, waited
	if w.size == 0 {
		w.halve()
	}
}

// noteServed is for a request that made crowd in flight when it began.
func (w *window) noteServed(began, now time.Time, crowd int, awaited bool) {
	took := now.Sub(began)
	w.delay.note(took, now)
	if awaited {
		w.count(now, 0, 1)
		if !outwaits(w.longest, took) || now.Sub(w.longestAt) > Calm {
			w.longest, w.longestAt = took, now
		}
	}
	if took < slow {
		w.lead = max(w.lead-1, 0)
	} else {
		if w.lead == 0 {
			w.firstSlow = now
		}
		w.lead, w.lastSlow, w.slowTook = min(w.lead+1, slowLead), now, took
	}
	if w.size == 0 || awaited && outwaits(took, w.timeout) || w.delay.hopeless(w.timeout) {
		w.size = 0
		return
	}
	aim := w.timeout.Seconds() / 2 * math.Exp2(now.Sub(w.harmedAt).Seconds()/relaxEvery.Seconds())
	switch {
	case took.Seconds() > aim:
		// By Little's law, so many in flight would have met the aim.
		w.size = max(min(w.size, float64(crowd)*aim/took.Seconds()), w.least)
	case float64(2*w.inFlight) < w.size: // A window that is not used has not shown that it may grow.
	case took.Seconds() < aim/4:
		w.size++ // which doubles it with each round trip
	default:
		w.size += 1 / w.size
	}
}

// Package outlier tells a caller which of its peers to leave alone for a while, because they
// answer but are slow: a starved machine, say, or one with a failing disk. Pings don't show that.
//
// A peer is ejected after some slow calls in a row. Once its time is up it gets one call, and
// if that is slow too, it is ejected for twice as long. At most a third of the peers are
// ejected at once. If more seem slow, the cause is likely the caller or something that they share.
//
// Ejection is only advice about whom to ask first. No answer may depend on it.
package outlier

import (
	"maps"
	"sync"
	"time"
)

const (
	// An ejection lasts from firstEjection up to longestEjection.
	firstEjection   = time.Second
	longestEjection = 16 * time.Second
	probeEvery      = time.Second
	// forgetAfter is how long after an ejection a peer starts afresh.
	forgetAfter = time.Minute
)

// Detector is safe for concurrent use. It remembers only the peers whose last call was slow.
type Detector struct {
	strikes int

	mu         sync.Mutex
	mostAtOnce int
	peers      map[string]*peer
}

type peer struct {
	slowCalls    int // in a row
	lastSlow     time.Time
	ejectedFor   time.Duration
	ejectedUntil time.Time
	nextProbe    time.Time
}

// New returns a detector that ejects a peer after so many slow calls in a row.
func New(strikes int) *Detector {
	return &Detector{strikes: strikes, mostAtOnce: 1, peers: map[string]*peer{}}
}

// SetPeers says how many peers there are to choose from.
func (d *Detector) SetPeers(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mostAtOnce = max(n/3, 1)
}

// Avoid reports whether another peer should be preferred for a call. Once an ejection has
// run out, it lets one call in each probeEvery through, until one of them is quick or slow.
func (d *Detector) Avoid(addr string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peers[addr]
	if p == nil || p.ejectedFor == 0 {
		return false
	}
	now := time.Now()
	if now.Before(p.ejectedUntil) || now.Before(p.nextProbe) {
		return true
	}
	p.nextProbe = now.Add(probeEvery)
	return false
}

// Quick records a call that was answered in good time. It does not cut an ejection short.
func (d *Detector) Quick(addr string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.peers[addr]; p != nil && !time.Now().Before(p.ejectedUntil) {
		delete(d.peers, addr)
	}
}

// Slow records a call that has taken too long, and reports whether the peer is ejected for it.
func (d *Detector) Slow(addr string) (ejected bool) {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.peers, func(_ string, p *peer) bool { return now.Sub(p.lastSlow) > forgetAfter })
	p := d.peers[addr]
	if p == nil {
		p = &peer{}
		d.peers[addr] = p
	}
	p.slowCalls++
	p.lastSlow = now
	if p.slowCalls < d.strikes || now.Before(p.ejectedUntil) || d.countEjected(now) >= d.mostAtOnce {
		return false
	}
	p.ejectedFor = min(max(2*p.ejectedFor, firstEjection), longestEjection)
	p.ejectedUntil = now.Add(p.ejectedFor)
	return true
}

func (d *Detector) countEjected(now time.Time) (n int) {
	for _, p := range d.peers {
		if now.Before(p.ejectedUntil) {
			n++
		}
	}
	return n
}

// Watch times a call, whose end is told by calling the result with whether it succeeded. A call counts as
// slow as soon as it has taken limit, so that a peer which answers nothing is noticed too. If that ejects
// the peer, onEject is called. A call that fails sooner counts as neither slow nor quick.
func (d *Detector) Watch(addr string, limit time.Duration, onEject func()) (end func(succeeded bool)) {
	timer := time.AfterFunc(limit, func() {
		if d.Slow(addr) {
			onEject()
		}
	})
	return func(succeeded bool) {
		if timer.Stop() && succeeded {
			d.Quick(addr)
		}
	}
}

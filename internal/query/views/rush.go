package views

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Rules come at the start of each minute, and so does the end of every dataset's segment. So each set closes its
// segments a little later, by a phase of its own, and upkeep that can wait does so while a rush of queries lasts.

const (
	// Queries rush while they come at rushFactor times their usual rate, and at rushPerSlot a second for each processor.
	rushFactor, rushPerSlot = 2, 25
	// The present rate is averaged over presentSpan, and the usual one over usualSpan.
	presentSpan, usualSpan = 250 * time.Millisecond, time.Minute
	// Sets go back to their upkeep over rushSpread, and a segment waits for a rush for longestRush at most.
	rushSpread, longestRush = 4 * time.Second, 12 * value.Second
	// A narrower segment than lumpWidth is folded as it comes, since queries would have many more rows to scan meanwhile.
	lumpWidth = 15 * value.Second
)

// rush watches the rate of a node's queries.
type rush struct {
	mu sync.Mutex
	// present and usual are in queries a second, as of noted.
	present, usual float64
	noted          time.Time
	// first and last are those of the latest rush.
	first, last time.Time
}

func (r *rush) note(now time.Time, slots int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	passed := max(now.Sub(r.noted), 0).Seconds()
	count := func(rate float64, span time.Duration) float64 {
		return rate*math.Exp(-passed/span.Seconds()) + 1/span.Seconds()
	}
	r.present, r.usual, r.noted = count(r.present, presentSpan), count(r.usual, usualSpan), now
	if r.present <= max(rushFactor*r.usual, float64(rushPerSlot*slots)) {
		return
	}
	if now.Sub(r.last) > rushSpread {
		r.first = now
	}
	r.last = now
}

// A phase is from 0 to 1.
type phase float64

func newPhase() phase { return phase(rand.Float64()) }

// holds reports whether upkeep of that phase should wait. A load that has risen for good, as on a new node, is a rush for only longestRush.
func (r *rush) holds(p phase, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(now.Sub(r.last), now.Sub(r.first)-time.Duration(longestRush)) < presentSpan+time.Duration(float64(p)*float64(rushSpread))
}

// closeUntil returns the time up to which an advance closes segments.
func (a *advance) closeUntil() int64 {
	until, width := a.pace.watermark(&a.sizes), a.sizes.widthFor(a.pace.rate)
	switch {
	case width < lumpWidth:
		return until
	case a.rush.holds(a.phase, time.Now()):
		return until - longestRush
	}
	return until - int64(float64(a.phase)*float64(min(width/8, int64(rushSpread))))
}

package blob

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// arrivalsLast is the least time for which a put is remembered. The search for orphans asks more often than that.
const arrivalsLast = 2 * time.Minute

// Arrivals remembers the oldest era among the names that a store was given lately: see Listing.OldestArrival.
// It compares names with each other and never with a clock, so a wrong clock refuses no write.
type Arrivals struct {
	mu sync.Mutex
	// newer is for the puts since turnedAt, and older for the span before. Zero stands for none.
	newer, older shard.Era
	turnedAt     time.Time
}

// Note must be called once a put has taken effect.
func (a *Arrivals) Note(name string) { a.NoteEra(shard.EraOfName(name)) }

// NoteEra is Note for a name of that era.
func (a *Arrivals) NoteEra(era shard.Era) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turn()
	a.newer = EarlierEra(a.newer, era)
}

// Oldest returns zero if no shard's blob has been put lately.
func (a *Arrivals) Oldest() shard.Era {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turn()
	return EarlierEra(a.newer, a.older)
}

func (a *Arrivals) turn() {
	if time.Since(a.turnedAt) >= arrivalsLast {
		a.newer, a.older, a.turnedAt = 0, a.newer, time.Now()
	}
}

// EarlierEra is min for eras of which zero stands for none.
func EarlierEra(a, b shard.Era) shard.Era {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

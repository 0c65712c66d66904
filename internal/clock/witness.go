package clock

import (
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// Witness holds the witnessed time: a time that was known to have been reached, carried on by steady
// clocks alone. No wall clock can move it, so it may trail the true time but is never ahead.
// The zero Witness knows none. It is safe for concurrent use.
type Witness struct{ best atomic.Pointer[witnessed] }

type witnessed struct {
	reached logtypes.Time
	steady  time.Time
}

func (w *witnessed) at(steady time.Time) logtypes.Time {
	if w == nil {
		return 0
	}
	return w.reached.Add(steady.Sub(w.steady))
}

// Note takes another's witnessed time, of any age, or zero.
func (w *Witness) Note(reached logtypes.Time) {
	for {
		best, now := w.best.Load(), time.Now()
		if reached <= best.at(now) || w.best.CompareAndSwap(best, &witnessed{reached, now}) {
			return
		}
	}
}

// Now returns the witnessed time, or zero.
func (w *Witness) Now() logtypes.Time { return w.best.Load().at(time.Now()) }

package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Never is the wait of a request that was refused or not answered.
const Never = 1000 * time.Hour

// A Histogram counts waits, in nanoseconds. They are rounded up by at most 2%, and
// never past a limit, so comparing a quantile with a limit is exact.
type Histogram map[time.Duration]int

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	if *h == nil {
		*h = Histogram{}
	}
	if wait < Never {
		unit := time.Microsecond
		for wait > 1000*unit {
			unit *= 10
		}
		step := 10 * unit
		if wait <= 250*unit {
			step = 2 * unit
		} else if wait <= 500*unit {
			step = 5 * unit
		}
		wait = (wait + step - 1) / step * step
	}
	(*h)[wait]++
}

func (h *Histogram) merge(o Histogram) {
	if *h == nil && len(o) > 0 {
		*h = Histogram{}
	}
	for wait, n := range o {
		(*h)[wait] += n
	}
}

func (h Histogram) count() (total int) {
	for _, n := range h {
		total += n
	}
	return total
}

// quantile returns the wait at rank ceil(p*n), or 0 if there are none.
func (h Histogram) quantile(p float64) (wait time.Duration) {
	rank := int(math.Ceil(p*float64(h.count()) - 1e-9))
	for _, wait = range slices.Sorted(maps.Keys(h)) {
		rank -= h[wait]
		if rank <= 0 {
			break
		}
	}
	return wait
}

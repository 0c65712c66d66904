// Package elastic fits GOMAXPROCS to a process's load.
//
// Whenever a goroutine becomes ready while a processor is idle, the Go runtime wakes another
// thread, which mostly finds nothing to do and goes back to sleep. In a process that handles
// many short messages, those wake-ups are a tenth to a quarter of its CPU. With no processor
// to spare there are none: the running thread takes the next goroutine itself.
//
// So the process keeps few more processors than it uses. It takes more at once when
// it uses more or its goroutines have to wait, and gives them back slowly.
// Nothing depends on this but speed.
package elastic

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	period = 100 * time.Millisecond
	// mostBusy is the part of its processors' time that the process may use in one period.
	mostBusy = 0.7
	// longWait is a mean wait for a processor that calls for more of them, if leastWaits were sampled.
	// It also shows what CPU time does not: goroutines behind a thread that waits for the disk.
	longWait   = 3 * time.Millisecond
	leastWaits = 4
	// calmPeriods is how long fewer processors must have been enough. Each change stops the world for a moment.
	calmPeriods = 20
)

// load is what a process did in one period.
type load struct {
	cores    float64
	waits    int // that the runtime sampled
	meanWait time.Duration
}

// policy decides how many processors to have.
type policy struct {
	most, current int
	// calm counts the periods in a row for which fewer were enough, and peak is the most that those needed.
	calm, peak int
}

func (p *policy) next(l load) int {
	needed := max(int(math.Ceil(l.cores/mostBusy)), 1)
	if l.waits >= leastWaits && l.meanWait > longWait {
		needed = max(needed, p.current+1)
	}
	if needed >= p.current {
		if needed > p.current {
			p.current = min(max(needed, 2*p.current), p.most) // what it used was capped by what it had
		}
		p.calm, p.peak = 0, 0
		return p.current
	}
	p.calm++
	p.peak = max(p.peak, needed)
	if p.calm == calmPeriods {
		p.current = max(p.peak, p.current/2)
		p.calm, p.peak = 0, 0
	}
	return p.current
}

// Run varies GOMAXPROCS, up to what it is now, until ctx ends. It then restores it.
func Run(ctx context.Context) error {
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	p, before := policy{most: most, current: most}, readTotals()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-beat.After(period):
		}
		now := readTotals()
		runtime.GOMAXPROCS(p.next(now.since(before))) // which costs nothing if there is no change
		before = now
	}
}

// totals count from the start of the process.
type totals struct {
	at          time.Time
	cpu         time.Duration
	waits       int
	waitSeconds float64
}

func readTotals() totals {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	t := totals{at: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		t.waits += int(count)
		t.waitSeconds += float64(count) * max(waits.Buckets[i], 0)
	}
	return t
}

func (t totals) since(before totals) load {
	l := load{cores: float64(t.cpu-before.cpu) / float64(max(t.at.Sub(before.at), period)), waits: t.waits - before.waits}
	l.meanWait = time.Duration((t.waitSeconds - before.waitSeconds) / float64(max(l.waits, 1)) * float64(time.Second))
	return l
}

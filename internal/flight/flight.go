// Package flight keeps a flight recording: a few minutes of readings of the process
// and its machine, so that a stall leaves evidence of its cause. A reading costs a few
// small files under /proc. Go's execution trace says more, at too high a cost to leave on.
package flight

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// tick is how often the recorder checks that the process is running.
	tick = 250 * time.Millisecond
	// period is the span of one sample.
	period = time.Second
	// keptSamples bounds the recording.
	keptSamples = 600
	// stallAfter is how late a tick must come for the sample to be logged.
	stallAfter = 500 * time.Millisecond
)

// Sample is what happened in the span that ended at End. Times are in seconds.
type Sample struct {
	End  time.Time `json:"end"`
	Span float64   `json:"span"`
	// Late is the most that one of the recorder's ticks was delayed.
	Late float64 `json:"late"`
	Counters
}

// Recorder is safe for concurrent use. Run it.
type Recorder struct {
	log  *slog.Logger
	read func() Counters

	mu      sync.Mutex
	samples []Sample // oldest first
	stalls  int
}

// New returns a recorder that logs each stall.
func New(log *slog.Logger) *Recorder { return &Recorder{log: log, read: readCounters} }

// Run records until ctx ends.
func (r *Recorder) Run(ctx context.Context) error {
	began, before := time.Now(), r.read()
	var late time.Duration
	for due := began.Add(beat.Until(tick)); beat.Sleep(ctx, time.Until(due)); {
		now := time.Now()
		late, due = max(late, now.Sub(due)), now.Add(beat.Until(tick))
		if now.Sub(began) >= period-tick/2 || late >= stallAfter {
			after := r.read()
			r.add(Sample{End: now, Span: now.Sub(began).Seconds(), Late: late.Seconds(), Counters: after.since(before)})
			began, before, late = now, after, 0
		}
	}
	return nil
}

func (r *Recorder) add(s Sample) {
	stalled := s.Late >= stallAfter.Seconds()
	if stalled {
		r.log.Warn("this process stalled", "seconds", s.Late, "likely_cause", s.LikelyCause(), "readings", s.Counters)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if stalled {
		r.stalls++
	}
	if len(r.samples) == keptSamples {
		r.samples = r.samples[1:]
	}
	r.samples = append(r.samples, s)
}

// Samples returns the recording, oldest first.
func (r *Recorder) Samples() []Sample {
	r.mu.Lock()
	defer r.mu.Unlock()
	return append([]Sample{}, r.samples...)
}

// Stalls counts the stalls since the start.
func (r *Recorder) Stalls() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stalls
}

// LikelyCause names the first reading that accounts for half of the stall.
func (s Sample) LikelyCause() string {
	half := s.Late / 2
	switch {
	case s.GCPause >= half:
		return "a pause of the garbage collector"
	case s.Stolen >= half:
		return "the hypervisor took the processors"
	case s.MemoryPressure >= half:
		return "the machine was short of memory"
	case s.CPUPressure >= half:
		return "the machine's processors were contended"
	case s.CPU >= half:
		return "this process's own threads were busy"
	case s.IOPressure >= half:
		return "the machine waited for a disk"
	}
	return "the process or its machine was paused"
}

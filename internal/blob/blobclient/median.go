package blobclient

import (
	"sync"
	"time"
)

// A runningMedian follows the median of some durations by stepping towards each. Stalls of under half of them don't move it far.
type runningMedian struct {
	mu    sync.Mutex
	value time.Duration
}

func (m *runningMedian) get() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.value
}

func (m *runningMedian) add(d time.Duration) {
	const steps, least = 16, time.Millisecond
	m.mu.Lock()
	defer m.mu.Unlock()
	if step := max(m.value, least) / steps; d > m.value {
		m.value += step
	} else {
		m.value = max(m.value-step, 0)
	}
}

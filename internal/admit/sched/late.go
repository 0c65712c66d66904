package sched

import (
	"runtime"
	"time"
)

// Lateness lets the goroutines that are ready run first, and then returns how long
// ago something was due. That tells a stall of this process from a delay elsewhere.
// It has to yield, because a goroutine that a timer wakes goes ahead of the queue.
func Lateness(due time.Time) time.Duration {
	runtime.Gosched()
	return max(time.Since(due), 0)
}

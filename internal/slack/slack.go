// Package slack, once imported, makes the Go runtime's monitor thread wake less often.
//
// While any goroutine runs, that thread naps for 20 µs at a time. In a process that
// is woken for short jobs, such as a log node, the naps take a fifth of its CPU. The
// runtime has no setting for them, but Linux lets a thread's timers run late by its
// "timer slack". Nothing depends on this but speed.
package slack

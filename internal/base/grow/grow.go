// Package grow enlarges slices that may be huge, and stacks.
//
// The runtime cannot interrupt append while it copies, and a garbage collection
// that begins meanwhile stops every other goroutine until the copy is done. For
// a table of one monstrous query, in fresh pages, that is tens of milliseconds.
package grow

import (
	"slices"
	"unsafe"
)

const stepBytes = 256 << 10

// By is slices.Grow, in steps between which the goroutine can be stopped.
func By[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return move(s, n)
}

func move[T any](s []T, n int) []T {
	step := max(stepBytes/max(int(unsafe.Sizeof(*new(T))), 1), 1)
	if len(s)+n <= step {
		return slices.Grow(s, n)
	}
	old := s[:cap(s)]
	grown := make([]T, max(len(s)+n, len(old)+len(old)/4))
	for at := 0; at < len(old); at += step {
		copyStep(grown[at:], old[at:min(at+step, len(old))])
	}
	return grown[:len(s)]
}

// copyStep is a call of its own, because a call is where a goroutine notices that it should stop.
//
//go:noinline
func copyStep[T any](dst, src []T) { copy(dst, src) }

// Package stall tells since when the tries at something have had no success, from the tries themselves.
package stall

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
)

const (
	// hungAfter is how long tries may go on without an outcome before that is a stall.
	hungAfter = 3 * time.Second
	// forgetAfter is longer than a sender waits before it tries again.
	forgetAfter = time.Minute
)

// A Tracker follows the tries for each key. The zero value is ready, and it is safe for concurrent use.
type Tracker[K comparable] struct {
	mu       sync.Mutex
	keys     map[K]*tries
	prunedAt time.Time
}

type tries struct {
	running int
	// While some are running, none has succeeded from waitedFrom on.
	waitedFrom, succeeded time.Time
	// The tries that failed since the last success lasted from failedFrom to failedUntil.
	failedFrom, failedUntil time.Time
}

// A Status says how long ago things happened to a key, so that no clocks are compared. Each is nil if it has not.
type Status[K comparable] struct {
	Key       K
	Succeeded *time.Duration
	// Stalled is when the present stall began, and Seen when it last showed.
	Stalled, Seen *time.Duration
}

// of needs t.mu.
func (t *Tracker[K]) of(key K) *tries {
	if time.Since(t.prunedAt) > forgetAfter {
		maps.DeleteFunc(t.keys, func(_ K, k *tries) bool {
			return k.running == 0 && min(time.Since(k.succeeded), time.Since(k.failedUntil)) > forgetAfter
		})
		t.prunedAt = time.Now()
	}
	if t.keys[key] == nil {
		lazymap.Put(&t.keys, key, new(tries))
	}
	return t.keys[key]
}

// Begin notes a try that should not take long, and returns what to call at its end.
func (t *Tracker[K]) Begin(key K) (end func(succeeded bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	k := t.of(key)
	k.running++
	if k.running == 1 {
		k.waitedFrom = time.Now()
	}
	return func(succeeded bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		k.running--
		if succeeded {
			*k = tries{running: k.running, waitedFrom: time.Now(), succeeded: time.Now()}
		}
	}
}

// Note takes the outcome of a try that began at some time. Leave out one that failed by its own fault.
func (t *Tracker[K]) Note(key K, began time.Time, succeeded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch k := t.of(key); {
	case succeeded:
		k.succeeded, k.failedFrom, k.failedUntil = time.Now(), time.Time{}, time.Time{}
	case time.Since(k.failedUntil) <= forgetAfter:
		k.failedUntil = time.Now()
	case began.After(k.succeeded):
		k.failedFrom, k.failedUntil = began, time.Now()
	}
}

// Statuses returns those of the keys that are stalled, and of some others.
func (t *Tracker[K]) Statuses(others []K) (all []Status[K]) {
	ago := func(at time.Time) *time.Duration {
		if at.IsZero() {
			return nil
		}
		return new(time.Since(at))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, k := range t.keys {
		var from, seen time.Time
		if time.Since(k.failedUntil) <= forgetAfter {
			from, seen = k.failedFrom, k.failedUntil
		}
		if hung := k.waitedFrom.Add(hungAfter); k.running > 0 && time.Now().After(hung) {
			seen = time.Now()
			if from.IsZero() {
				from = hung
			}
		}
		if !from.IsZero() || slices.Contains(others, key) {
			all = append(all, Status[K]{key, ago(k.succeeded), ago(from), ago(seen)})
		}
	}
	return all
}

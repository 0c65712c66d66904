// Package pool keeps large scratch space for reuse.
//
// A sync.Pool keeps an item for each processor. Work that comes one piece at a time, on any of them, so
// has many items, each cold, and often dropped and grown again. Here the last one put is the next one taken.
package pool

import (
	"runtime"
	"sync"
	"weak"
)

// Of is a stack of spare items. As in a sync.Pool, the second garbage collection
// frees one that has not been taken. The zero value is ready.
//
// Nobody waits for its lock. Callers hold a scheduler's slot, and in a busy process a queue
// at a lock moves so slowly that all slots would idle there while requests are refused.
type Of[T any] struct {
	mu    sync.Mutex
	fresh []*T
	aged  []weak.Pointer[T]
	// watching is set while age awaits a collection.
	watching bool
	// bypass serves those who find the lock taken.
	bypass sync.Pool
}

// Get returns a spare item, or else a zero one.
func (p *Of[T]) Get() *T {
	if item := p.pop(); item != nil {
		return item
	}
	if item, ok := p.bypass.Get().(*T); ok {
		return item
	}
	return new(T)
}

func (p *Of[T]) pop() (item *T) {
	if !p.mu.TryLock() {
		return nil
	}
	defer p.mu.Unlock()
	if last := len(p.fresh) - 1; last >= 0 {
		item, p.fresh[last], p.fresh = p.fresh[last], nil, p.fresh[:last]
	}
	for last := len(p.aged) - 1; item == nil && last >= 0; last-- {
		item, p.aged = p.aged[last].Value(), p.aged[:last]
	}
	return item
}

// Put gives an item back.
func (p *Of[T]) Put(item *T) {
	if !p.mu.TryLock() {
		p.bypass.Put(item)
		return
	}
	defer p.mu.Unlock()
	p.fresh = append(p.fresh, item)
	if !p.watching {
		p.watching = true
		runtime.AddCleanup(new(*byte), (*Of[T]).age, p) // It has a pointer, so it shares its memory with no live object.
	}
}

func (p *Of[T]) age() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.aged = nil
	for _, item := range p.fresh {
		p.aged = append(p.aged, weak.Make(item))
	}
	p.fresh, p.watching = nil, false
}

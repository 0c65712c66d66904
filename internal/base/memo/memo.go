// Package memo is a small bounded map for things that are cheap to lose.
package memo

import "sync"

// Map keeps the entries that were used lately. It has two generations, and drops
// the older one whole when the younger is full. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	capacity int

	mu         sync.Mutex
	young, old map[K]entry[V]
	youngCost  int
}

type entry[V any] struct {
	value V
	cost  int
}

// New returns a map whose entries cost at most capacity in all.
func New[K comparable, V any](capacity int) *Map[K, V] {
	return &Map[K, V]{capacity: capacity, young: map[K]entry[V]{}}
}

// Get returns the value for a key, if it is still there.
func (m *Map[K, V]) Get(key K) (V, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e, ok := m.young[key]
	if !ok {
		e, ok = m.old[key]
		if ok {
			m.put(key, e)
		}
	}
	return e.value, ok
}

// Put sets the value for a key.
func (m *Map[K, V]) Put(key K, value V, cost int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.put(key, entry[V]{value, cost})
}

func (m *Map[K, V]) put(key K, e entry[V]) {
	m.youngCost -= m.young[key].cost
	delete(m.young, key)
	delete(m.old, key)
	if e.cost > m.capacity/2 {
		return
	}
	if m.youngCost+e.cost > m.capacity/2 {
		m.old, m.young, m.youngCost = m.young, map[K]entry[V]{}, 0
	}
	m.young[key] = e
	m.youngCost += e.cost
}

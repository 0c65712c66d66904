package blockcache

import "sync/atomic"

// ringID says what an item competes with for room.
type ringID uint8

const (
	// hot holds what alerts and dashboards live on: headers, small blocks and
	// derived values. It is sure of half the memory, so a scan of all history,
	// which churns through bulk, cannot push it out.
	hot ringID = iota
	// bulk holds the columns of large blocks.
	bulk
	onDisk

	numRings
)

// itemOverhead is about what an item and its map entries take.
const itemOverhead = 224

type item struct {
	owner *Block
	key   key
	value any
	bytes int64
	ring  ringID

	// Each use has it stay for its life. due is its place in Cache.due.
	life, due tick
	until     atomic.Uint32

	hit        atomic.Bool
	prev, next *item // nil once removed
}

// ring evicts by the CLOCK rule, under which a hit writes one flag and takes no
// shared lock.
type ring struct {
	hand  *item
	bytes int64
}

func (r *ring) add(it *item) {
	r.bytes += it.bytes
	if r.hand == nil {
		r.hand, it.prev, it.next = it, it, it
		return
	}
	it.prev, it.next = r.hand.prev, r.hand
	it.prev.next, it.next.prev = it, it
}

func (r *ring) remove(it *item) {
	r.bytes -= it.bytes
	switch {
	case it.next == it:
		r.hand = nil
	case r.hand == it:
		r.hand = it.next
	}
	it.prev.next, it.next.prev = it.next, it.prev
	it.prev, it.next = nil, nil
}

// victim returns the first item that was not hit since the hand last passed.
func (r *ring) victim() *item {
	for start := r.hand; r.hand.hit.Swap(false); {
		r.hand = r.hand.next
		if r.hand == start {
			break
		}
	}
	return r.hand
}

// crowded returns a ring that must give something up, or nil. c.mu is held.
func (c *Cache) crowded(own int64) *ring {
	switch {
	case c.rings[onDisk].bytes > c.diskBytes:
		return &c.rings[onDisk]
	case c.rings[hot].bytes+c.rings[bulk].bytes <= own:
		return nil
	case c.rings[hot].bytes > own/2:
		return &c.rings[hot]
	}
	return &c.rings[bulk]
}

// shrink evicts until the budgets hold. c.mu is held.
func (c *Cache) shrink() {
	// With nothing cached, each query would fetch the newest blocks for itself, which takes more memory than this.
	own := max(c.memoryBytes-c.lent.Load()-c.reclaimed(), c.memoryBytes/8)
	for r := c.crowded(own); r != nil; r = c.crowded(own) {
		it := r.victim()
		it.owner.mu.Lock()
		c.remove(it)
		it.owner.mu.Unlock()
		c.evictions.Add(1)
	}
}

// remove needs c.mu and the lock of the item's owner.
func (c *Cache) remove(it *item) {
	delete(it.owner.items, it.key)
	it.owner.slot(it.key).CompareAndSwap(it, nil)
	c.rings[it.ring].remove(it)
	delete(c.due[it.due], it)
	if f, ok := it.value.(file); ok {
		c.files.discard(f)
	}
}

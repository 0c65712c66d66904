package blockcache

// An item is dropped once it has gone unused for about as long as it takes its memory to cost what making
// it again would, at 8 GB to a processor. So the cache holds what is in use, whatever its budget (journal/cache-by-need.md).

// A tick is a call to Age.
type tick = uint32

// Lives, in ticks of two seconds.
const (
	// Decoding takes about a nanosecond for each byte that it makes.
	columnLife tick = 5
	// Fetching takes over ten between machines, whose network fills before their memory does. This is
	// as long as most rules' windows, so a column crosses it once for all the rules and builds that read it.
	bytesLife tick = 150
	// Headers and derived values are small beside the round trips and searches that they save.
	smallLife tick = 450
)

func lifeOf(k kind, value any) tick {
	switch k {
	case kindColumn, kindBytes, kindPage: // Bytes stay longer only if a reader keeps them.
		return columnLife
	case kindNotes, kindFetched, kindSeries:
		return bytesLife
	case kindHead:
		if value.(*head).whole != nil {
			return bytesLife
		}
	}
	return smallLife
}

// prolong has the item stay until a tick at least.
func (it *item) prolong(until tick) {
	for old := it.until.Load(); old < until && !it.until.CompareAndSwap(old, until); {
		old = it.until.Load()
	}
}

// schedule has Age look at the item when its time is up, unless it is on disk. c.mu is held.
func (c *Cache) schedule(it *item) {
	if it.ring == onDisk {
		return
	}
	it.due = it.until.Load()
	if c.due[it.due] == nil {
		c.due[it.due] = map[*item]struct{}{}
	}
	c.due[it.due][it] = struct{}{}
}

// Age must be called every two seconds. It drops what has not been used lately, and gives up the memory that is wanted elsewhere.
func (c *Cache) Age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now.Add(1)
	for it := range c.due[now] {
		if it.until.Load() > now {
			c.schedule(it)
			continue
		}
		it.owner.mu.Lock()
		c.remove(it)
		it.owner.mu.Unlock()
	}
	delete(c.due, now)
	c.shrink()
}

// decodedLately reports whether a column of the block, or one that shares its bit, was decoded within a column's life.
func (b *Block) decodedLately(column int) bool {
	now, bit := b.cache.now.Load(), uint64(1)<<(column%64)
	b.mu.Lock()
	defer b.mu.Unlock()
	if now-b.decodedAt >= columnLife {
		b.decodedColumns = 0
	}
	before := b.decodedColumns
	b.decodedAt, b.decodedColumns = now, before|bit
	return before&bit != 0
}

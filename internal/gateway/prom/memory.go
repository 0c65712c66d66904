package prom

import (
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/memo"
)

// keptFor bounds how long the labels of deleted samples stay in a node's memory.
const keptFor = 30 * time.Minute

// shortMemory is a map that is emptied every keptFor. It is safe for concurrent use.
type shortMemory[K comparable, V any] struct {
	capacity int
	mu       sync.Mutex
	kept     *memo.Map[K, V]
}

// current returns the map for one query to use throughout, so that it carries nothing over into the next.
func (c *shortMemory[K, V]) current() *memo.Map[K, V] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		c.kept = memo.New[K, V](c.capacity)
		time.AfterFunc(keptFor, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.kept = nil
		})
	}
	return c.kept
}

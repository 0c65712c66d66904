package writer

import (
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An unordered backfill looks in every block for every batch. So a client keeps filters of the marks of the blocks that it
// has looked in much. Blocks never change, so a filter is never stale.

const (
	defaultFilterBytes = 64 << 20
	// filterEntryBytes is about what an entry takes besides its filter.
	filterEntryBytes = 256
	// evictionSample is among how many entries the one that was used longest ago is evicted. Strict order would
	// evict each filter just before its next use, once a dataset's filters no longer fit.
	evictionSample = 4
)

type filterKey struct {
	shard logtypes.Shard
	blob  shard.BlobID
}

type filterEntry struct {
	// filter is nil until it has paid to build one. rowsRead counts the marks that lookups have read meanwhile.
	filter      *block.MarkFilter
	rowsRead    int
	hasUnmarked bool
	lastUse     uint64
}

func (e *filterEntry) size() int64 {
	if e.filter == nil {
		return filterEntryBytes
	}
	return filterEntryBytes + int64(e.filter.Size())
}

// filterCache is safe for concurrent use. The zero filterCache is empty.
type filterCache struct {
	mu      sync.Mutex
	entries map[filterKey]*filterEntry
	bytes   int64
	uses    uint64
}

// get returns the zero entry for an unknown block.
func (c *filterCache) get(b storedBlock) filterEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[filterKey{b.shard, b.Blob}]
	if e == nil {
		return filterEntry{}
	}
	c.uses++
	e.lastUse = c.uses
	return *e
}

// update changes a block's entry, returns it, and leaves the cache at most so many bytes.
func (c *filterCache) update(b storedBlock, most int64, change func(*filterEntry)) filterEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := filterKey{b.shard, b.Blob}
	e := c.entries[key]
	if e == nil {
		e = &filterEntry{}
		lazymap.Put(&c.entries, key, e)
	} else {
		c.bytes -= e.size()
	}
	change(e)
	c.uses++
	c.bytes, e.lastUse = c.bytes+e.size(), c.uses
	for c.bytes > most {
		c.evict()
	}
	return *e
}

func (c *filterCache) evict() {
	var victim filterKey
	sampled := 0
	for key, e := range c.entries { // in a random order
		if sampled == 0 || e.lastUse < c.entries[victim].lastUse {
			victim = key
		}
		sampled++
		if sampled == evictionSample {
			break
		}
	}
	c.bytes -= c.entries[victim].size()
	delete(c.entries, victim)
}

// filterFor is for a lookup that would read so many of a block's marks. It builds the block's filter once
// lookups have come to read half as many as that takes, and until then returns nil.
func (c *Client) filterFor(ctx context.Context, tenant shard.TenantID, b *openBlock, rows int) (*block.MarkFilter, error) {
	marked := b.header.MarkedRows()
	known := c.filters.update(b.storedBlock, c.FilterBytes, func(e *filterEntry) {
		e.rowsRead, e.hasUnmarked = e.rowsRead+rows, marked < b.header.Rows
	})
	if known.filter != nil || 2*known.rowsRead < marked {
		return known.filter, nil
	}
	done, err := c.awaitTurn(ctx, tenant, marked)
	if err != nil {
		return nil, err
	}
	defer done()
	if built := c.filters.get(b.storedBlock).filter; built != nil { // by the lookup whose turn it was
		return built, nil
	}
	filter, err := b.header.FilterMarks(b.get)
	if err == nil {
		c.filters.update(b.storedBlock, c.FilterBytes, func(e *filterEntry) { e.filter, e.hasUnmarked = filter, marked < b.header.Rows })
	}
	return filter, err
}

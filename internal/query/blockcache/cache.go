// Package blockcache holds blocks' headers, bytes and decoded columns, and values
// derived from them, while they are in use and within a memory budget and a disk budget.
//
// Everything hangs off a Block, and every Block off a Scope that names its
// tenant. So nothing is shared between tenants, and dropping a block drops all
// that was ever computed from it. Blocks are immutable, so nothing goes stale.
package blockcache

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Config sizes a Cache.
type Config struct {
	MemoryBytes int64
	// Dir is a folder for the cache alone, which it empties. Nil means no disk.
	Dir       disk.Dir
	DiskBytes int64
	// Reclaimed, if set, says how much of MemoryBytes is wanted elsewhere just now.
	Reclaimed func() int64
}

// Scope is one dataset's part of one shard.
type Scope struct {
	Dataset shard.DatasetID
	Shard   logtypes.Shard
}

// Cache is safe for concurrent use.
type Cache struct {
	memoryBytes, diskBytes int64
	files                  *files // nil without a disk

	groupsMu sync.RWMutex
	groups   map[Scope]*Group

	// mu guards the rings. It is taken before a Block's lock, and never for a hit.
	mu    sync.Mutex
	rings [numRings]ring
	// due has the items in memory by when Age next looks at them. now changes only under mu.
	due map[tick]map[*item]struct{}
	now atomic.Uint32

	// lent is the part of the memory that is held elsewhere.
	lent      atomic.Int64
	reclaimed func() int64

	fetches, fetchedBytes, diskHits, evictions atomic.Int64
}

// New returns an empty cache, which the caller must Close.
func New(cfg Config, logger *slog.Logger) *Cache {
	c := &Cache{memoryBytes: cfg.MemoryBytes, diskBytes: cfg.DiskBytes, groups: map[Scope]*Group{}, reclaimed: cfg.Reclaimed}
	c.due = map[tick]map[*item]struct{}{}
	if c.reclaimed == nil {
		c.reclaimed = func() int64 { return 0 }
	}
	if cfg.Dir != nil {
		c.files = openFiles(cfg.Dir, logger)
		if space, err := cfg.Dir.Space(); err == nil { // a small disk may be shared with storage nodes
			c.diskBytes = min(c.diskBytes, space.Capacity/16)
		}
	}
	return c
}

// Close stops the use of the disk.
func (c *Cache) Close() {
	if c.files != nil {
		c.files.close()
	}
}

// Lend sets how much of the cache's memory is used by others. The cache makes
// room when it next takes something in, or ages.
func (c *Cache) Lend(bytes int64) { c.lent.Store(min(bytes, c.memoryBytes)) }

// Stats are sizes now, and counts since the start.
type Stats struct {
	MemoryBytes, DiskBytes                     int64
	Fetches, FetchedBytes, DiskHits, Evictions int64
}

// Stats returns the cache's figures.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{
		MemoryBytes: c.rings[hot].bytes + c.rings[bulk].bytes, DiskBytes: c.rings[onDisk].bytes,
		Fetches: c.fetches.Load(), FetchedBytes: c.fetchedBytes.Load(),
		DiskHits: c.diskHits.Load(), Evictions: c.evictions.Load(),
	}
}

// Group is the cached blocks of one Scope.
type Group struct {
	cache *Cache
	Scope Scope

	mu     sync.Mutex
	blocks map[shard.BlockID]*Block
	// others has the blobs that are not among the dataset's blocks: summaries, and their removed rows.
	others map[shard.BlobID]*Block
	// retired is set once the cache has forgotten the group. Nobody would ever
	// sweep it again, so it must keep nothing.
	retired bool
	used    bool
}

// Group returns the scope's group, making it if need be.
func (c *Cache) Group(scope Scope) *Group {
	c.groupsMu.RLock()
	g := c.groups[scope]
	c.groupsMu.RUnlock()
	if g != nil {
		return g
	}
	c.groupsMu.Lock()
	defer c.groupsMu.Unlock()
	g = c.groups[scope]
	if g == nil {
		g = &Group{cache: c, Scope: scope, blocks: map[shard.BlockID]*Block{}, others: map[shard.BlobID]*Block{}, used: true}
		c.groups[scope] = g
	}
	return g
}

// Groups returns every group, for sweeping.
func (c *Cache) Groups() []*Group {
	c.groupsMu.RLock()
	defer c.groupsMu.RUnlock()
	return slices.Collect(maps.Values(c.groups))
}

// Block returns the entry for a block that is live at the position.
func (g *Group) Block(meta *shard.Block, at logtypes.Position) *Block {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used = true
	b := g.blocks[meta.ID]
	if b != nil && b.upload.Blob != meta.Blob {
		// Only a log that lost records gives an ID twice. A node that helps with a shard,
		// and does not follow it, has no other way to notice.
		return &Block{cache: g.cache, shard: g.Scope.Shard, upload: meta.Upload, liveAt: at, dropped: true}
	}
	if b == nil {
		b = &Block{cache: g.cache, shard: g.Scope.Shard, upload: meta.Upload, liveAt: at, dropped: g.retired}
		g.blocks[meta.ID] = b
	}
	return b
}

// Other returns the entry for a blob that is no block, and is live at the position. It can have only derived values.
func (g *Group) Other(id shard.BlobID, at logtypes.Position) *Block {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used = true
	b := g.others[id]
	if b == nil {
		b = &Block{cache: g.cache, shard: g.Scope.Shard, upload: shard.Upload{Blob: id}, liveAt: at, dropped: g.retired}
		g.others[id] = b
	}
	return b
}

// RetainOthers drops those of Other that a dataset no longer had at the position.
func (g *Group) RetainOthers(at logtypes.Position, live *shard.Dataset) {
	g.mu.Lock()
	dead := maps.Clone(g.others)
	g.mu.Unlock()
	for i := 0; i < len(live.Summaries) && len(dead) > 0; i++ {
		live.Summaries[i].EachBlob(func(id shard.BlobID) { delete(dead, id) })
	}
	for id, b := range dead {
		if b.liveAt <= at {
			g.mu.Lock()
			if g.others[id] == b {
				delete(g.others, id)
			}
			g.mu.Unlock()
			b.drop()
		}
	}
}

// Used reports whether Block was called since the last call to Used.
func (g *Group) Used() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	used := g.used
	g.used = false
	return used
}

// Retain drops the blocks that had left the live set by the position, and
// forgets the group if none remains. Queries that are reading them carry on.
func (g *Group) Retain(at logtypes.Position, live func(shard.BlockID) bool) {
	var dead []*Block
	g.mu.Lock()
	for id, b := range g.blocks {
		if b.liveAt <= at && !live(id) {
			dead = append(dead, b)
			delete(g.blocks, id)
		}
	}
	retire := len(g.blocks)+len(g.others) == 0 && !g.retired
	g.retired = g.retired || retire
	g.mu.Unlock()

	for _, b := range dead {
		b.drop()
	}
	if retire {
		g.cache.groupsMu.Lock()
		delete(g.cache.groups, g.Scope)
		g.cache.groupsMu.Unlock()
	}
}

// Drop drops every block of the group.
func (g *Group) Drop() {
	g.RetainOthers(^logtypes.Position(0), new(shard.Dataset))
	g.Retain(^logtypes.Position(0), func(shard.BlockID) bool { return false })
}

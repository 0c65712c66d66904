package blockcache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Tag names a value derived from a block. It must cover all that the value
// depends on besides the block.
type Tag struct {
	Digest [32]byte
	Serial uint64
}

type kind uint8

const (
	kindHead    kind = iota // *head
	kindBytes               // a page run's []byte
	kindColumn              // *block.Column
	kindNotes               // what block.NewNotes returned for a column
	kindFetched             // a note that a page run was fetched before
	kindFile                // a page run's file
	kindPage                // the []byte of a filter or an index at an offset
	kindSeries              // *block.SeriesTable
	kindLabels              // what ListLabels returned
	kindDerived             // what Keep was given
)

type key struct {
	tag  Tag
	kind kind
}

// pageRunKey takes a block.PageRun's ID, which for a whole column is its index.
func pageRunKey(k kind, pageRun uint64) key { return key{Tag{Serial: pageRun}, k} }

// Block is all that is cached of one block.
type Block struct {
	cache  *Cache
	shard  logtypes.Shard
	upload shard.Upload
	liveAt logtypes.Position

	mu      sync.Mutex
	items   map[key]*item
	flights map[key]*flight
	dropped bool
	// decodedColumns has a bit for those that were decoded at decodedAt, or in the run of ticks up to it.
	decodedColumns uint64
	decodedAt      tick
	// recent has some of items, each in its slot. A query visits dozens of small blocks that are
	// in no processor's cache, and a map would take it twice as many trips to memory.
	recent [32]atomic.Pointer[item]
}

// slot returns an item's place in recent, which may be changed only under b.mu.
func (b *Block) slot(k key) *atomic.Pointer[item] {
	return &b.recent[(k.tag.Serial+uint64(k.kind)<<32)*0x9e3779b97f4a7c15>>59]
}

// DropDecoded drops the block's decoded columns, and keeps its bytes if it is small.
func (b *Block) DropDecoded() {
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, it := range b.items {
		if it.key.kind == kindColumn {
			b.cache.remove(it)
		}
	}
}

// Derived returns what Keep was given, or nil.
func (b *Block) Derived(tag Tag) any { return b.get(key{tag, kindDerived}) }

// Keep caches an immutable value derived from the block.
func (b *Block) Keep(tag Tag, value any, bytes int) { b.put(key{tag, kindDerived}, value, bytes, hot) }

// Note and KeepNote make a Block an engine.Notes.
func (b *Block) Note(key [32]byte) any { return b.Derived(Tag{Digest: key}) }

// KeepNote is Keep.
func (b *Block) KeepNote(key [32]byte, note any, bytes int) { b.Keep(Tag{Digest: key}, note, bytes) }

// Forget drops a derived value that a newer one has superseded.
func (b *Block) Forget(tag Tag) { b.forget(key{tag, kindDerived}) }

func (b *Block) get(k key) any {
	if it := b.use(k); it != nil {
		return it.value
	}
	return nil
}

// use returns an item, or nil.
func (b *Block) use(k key) *item {
	slot := b.slot(k)
	it := slot.Load()
	if it == nil || it.key != k {
		b.mu.Lock()
		it = b.items[k]
		if it != nil {
			slot.Store(it)
		}
		b.mu.Unlock()
	}
	if it == nil {
		return nil
	}
	if !it.hit.Load() {
		it.hit.Store(true)
	}
	it.prolong(b.cache.now.Load() + it.life)
	return it
}

// put reports whether the cache took the value. It keeps the first of two.
func (b *Block) put(k key, value any, bytes int, r ringID) bool {
	c := b.cache
	it := &item{owner: b, key: k, value: value, bytes: int64(bytes) + itemOverhead, ring: r, life: lifeOf(k.kind, value)}
	if r != onDisk && it.bytes > c.memoryBytes/4 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	b.mu.Lock()
	taken := !b.dropped && b.items[k] == nil
	if taken {
		if b.items == nil {
			b.items = map[key]*item{}
		}
		b.items[k] = it
		c.rings[r].add(it)
		it.prolong(c.now.Load() + it.life)
		c.schedule(it)
	}
	b.mu.Unlock()
	c.shrink()
	return taken
}

func (b *Block) forget(k key) {
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if it := b.items[k]; it != nil {
		b.cache.remove(it)
	}
}

func (b *Block) drop() {
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dropped = true
	for _, it := range b.items {
		b.cache.remove(it)
	}
}

// flight is one load that others may wait for.
type flight struct {
	done  chan struct{}
	value any
	err   error
}

// errAbandoned means that a load ended for its own caller's reasons, which say
// nothing about the block.
var errAbandoned = errors.New("load abandoned")

// load returns the item, and runs fill for it unless somebody else is doing so. They
// may have more timeout than the caller, who waits for no longer than that, unless it is zero.
func (b *Block) load(ctx context.Context, k key, r ringID, readTimeout time.Duration, fill func() (any, int, error)) (any, error) {
	for {
		b.mu.Lock()
		if it := b.items[k]; it != nil {
			b.mu.Unlock()
			return it.value, nil
		}
		f := b.flights[k]
		if f == nil {
			f = &flight{done: make(chan struct{}), err: errAbandoned}
			if b.flights == nil {
				b.flights = map[key]*flight{}
			}
			b.flights[k] = f
			b.mu.Unlock()
			return b.fly(ctx, f, k, r, fill)
		}
		b.mu.Unlock()
		var late <-chan time.Time
		if readTimeout > 0 {
			late = time.After(readTimeout)
		}
		select {
		case <-f.done:
		case <-late:
			return nil, fmt.Errorf("%w: another reader's fetch has taken too long", blob.ErrUnavailable)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if f.err != errAbandoned {
			return f.value, f.err
		}
	}
}

func (b *Block) fly(ctx context.Context, f *flight, k key, r ringID, fill func() (any, int, error)) (any, error) {
	defer func() { // Also after a panic, which must not strand the waiters.
		b.mu.Lock()
		delete(b.flights, k)
		if len(b.flights) == 0 {
			b.flights = nil
		}
		b.mu.Unlock()
		close(f.done)
	}()
	value, bytes, err := fill()
	if err == nil {
		b.put(k, value, bytes, r)
	}
	if err == nil || ctx.Err() == nil {
		f.value, f.err = value, err
	}
	return value, err
}

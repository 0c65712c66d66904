// Package crew shares shards among workers of one role that never talk to each
// other. Each shard has a first worker and some stand-bys, which all replay it.
// This decides only who works first: two on one shard waste work, nothing else.
package crew

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// depth is how many workers follow each shard.
const depth = 3

// Member is a worker. Its name is also that of its pins, and it needs no address.
type Member = place.Node

// Crew is one worker's view of its shards.
type Crew struct {
	// Reader follows the worker's shards.
	Reader *replay.Reader
	cfg    replay.Config

	mu    sync.Mutex
	table *place.Table
	// due has the shards that need a look, and from when.
	due map[order.Shard]time.Time
}

// New starts following the shards that fall to cfg.Name. Close the Reader.
func New(cfg replay.Config, members []Member) *Crew {
	c := &Crew{table: place.NewTable(nil), due: map[order.Shard]time.Time{}}
	cfg.Changed = func(s order.Shard) { c.LookAgain(s, 0) }
	c.cfg, c.Reader = cfg, replay.New(cfg)
	c.SetMembers(members)
	return c
}

// SetMembers shares the shards out anew.
func (c *Crew) SetMembers(members []Member) {
	c.mu.Lock()
	c.table = c.table.WithNodes(members)
	c.mu.Unlock()
	for s := range order.Shard(c.cfg.Layout.Shards) {
		c.reassign(s)
	}
}

// SetOverrides moves some shards. It must not be called while SetMembers is.
func (c *Crew) SetOverrides(overrides place.Overrides) {
	c.mu.Lock()
	old := c.table.Overrides()
	c.table = c.table.WithOverrides(overrides)
	c.mu.Unlock()
	for s := range order.Shard(c.cfg.Layout.Shards) {
		if old[s] != overrides[s] {
			c.reassign(s)
		}
	}
}

func (c *Crew) reassign(s order.Shard) {
	if _, mine := c.ahead(s); mine {
		c.Reader.Follow(s)
		c.LookAgain(s, 0)
	} else {
		c.Reader.Drop(s)
	}
}

func (c *Crew) ahead(s order.Shard) (ahead []*place.Node, mine bool) {
	c.mu.Lock()
	table := c.table
	c.mu.Unlock()
	ranked := table.Rank(s)
	i := slices.IndexFunc(ranked, func(n *place.Node) bool { return n.Name == c.cfg.Name })
	if i < 0 || i >= depth {
		return nil, false
	}
	return ranked[:i], true
}

// Place is how many workers rank above this one for a shard, dead or alive.
func (c *Crew) Place(s order.Shard) (place int, mine bool) {
	ahead, mine := c.ahead(s)
	return len(ahead), mine
}

// Turn is how many live workers come before this one. The log tells who is
// alive: a worker that has stopped loses its pin.
func (c *Crew) Turn(s order.Shard, pins []shard.Hold) (turn int) {
	ahead, _ := c.ahead(s)
	for _, n := range ahead {
		if slices.ContainsFunc(pins, func(h shard.Hold) bool { return h.Reader == n.Name }) {
			turn++
		}
	}
	return turn
}

// LookAgain makes a shard due after a wait, unless it is due sooner already.
func (c *Crew) LookAgain(s order.Shard, wait time.Duration) {
	at := time.Now().Add(wait)
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.due[s]; !ok || at.Before(old) {
		c.due[s] = at
	}
}

// View is a shard's state as it was at one moment.
type View struct {
	shard.Upkeep
	Shard    order.Shard
	Datasets []Dataset
}

// Dataset is a named snapshot.
type Dataset struct {
	ID shard.DatasetID
	shard.Dataset
}

// View returns a shard's state, unless the shard is still starting.
func (c *Crew) View(s order.Shard) (v View, ok bool) {
	ok = c.Reader.Peek(s, func(catalog *shard.Catalog) {
		v = View{Upkeep: catalog.Upkeep, Shard: s}
		for _, id := range catalog.Datasets() {
			v.Datasets = append(v.Datasets, Dataset{id, catalog.Dataset(id)})
		}
	})
	return v, ok
}

// Due returns the shards that have new records, or whose wait is over. Each
// comes once, so an idle shard costs nothing until LookAgain asks for it.
func (c *Crew) Due() (views []View) {
	var shards []order.Shard
	now := time.Now()
	c.mu.Lock()
	for s, at := range c.due {
		if !at.After(now) {
			shards = append(shards, s)
			delete(c.due, s)
		}
	}
	c.mu.Unlock()
	for _, s := range shards {
		if v, ok := c.View(s); ok && v.Changed != 0 {
			views = append(views, v)
		}
	}
	return views
}

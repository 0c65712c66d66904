package leaf

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// sweepEvery is how long a block stays cached after it has left the live set.
	// That is how deleted rows are erased from the caches.
	sweepEvery      = 2 * time.Second
	hurrySweepEvery = 500 * time.Millisecond
	// idleAfter is how long a shard is followed, and a dataset's blocks in it are
	// cached, with nobody asking. A node that is cut off from the log can serve
	// no query, so this also bounds how long it keeps deleted rows.
	idleAfter = 30 * time.Minute
	// strayAfter takes its place for a shard that is served in another's stead.
	strayAfter = time.Minute
	// The blocks of a shard that is not followed were read to help another node. Nothing
	// says when they are deleted, so they go after so many sweeps, or so many without use.
	helpedSweeps     = 15
	helpedIdleSweeps = 4
)

// Follow notes that the shards are wanted, and starts loading any that are new.
func (l *Leaf) Follow(shards []logtypes.Shard) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range shards {
		if _, following := l.asked[s]; !following {
			l.cfg.Shards.Follow(s)
		}
		l.asked[s] = now
	}
}

// swept is what the last sweep saw of a group.
type swept struct {
	changed logtypes.Position
	used    time.Time
	// unfollowed counts the sweeps at which its shard was not followed.
	unfollowed int
}

// Run drops what is no longer needed, until ctx ends.
func (l *Leaf) Run(ctx context.Context) {
	period := sweepEvery
	if l.cfg.Hurry {
		period = hurrySweepEvery
	}
	var last map[*blockcache.Group]swept
	for {
		select {
		case now := <-beat.After(period):
			l.holds.expire(now)
			l.unfollowIdle(now)
			l.cfg.Cache.Age()
			last = l.sweep(now, period, last)
		case <-ctx.Done():
			return
		}
	}
}

func (l *Leaf) unfollowIdle(now time.Time) {
	for _, s := range l.cfg.Shards.Following() {
		if l.cfg.Shards.InUse(s) {
			continue // A long query would lose its blocks with the pin.
		}
		l.mu.Lock()
		idle := now.Sub(l.asked[s])
		drop := idle > idleAfter || idle > strayAfter && !l.cfg.Assigned(s)
		if drop {
			delete(l.asked, s)
		}
		l.mu.Unlock()
		if drop {
			l.cfg.Shards.Drop(s)
		}
	}
}

func (l *Leaf) sweep(now time.Time, period time.Duration, last map[*blockcache.Group]swept) map[*blockcache.Group]swept {
	next := make(map[*blockcache.Group]swept, len(last))
	for _, g := range l.cfg.Cache.Groups() {
		was, known := last[g]
		is := was
		// A query on an old snapshot may have brought dead blocks back.
		used := g.Used() || !known
		if used {
			is.used = now
		}
		var live shard.Dataset
		var at logtypes.Position
		followed := l.cfg.Shards.Peek(g.Scope.Shard, func(c *shard.Catalog) {
			// No block comes or goes between the last record and the snapshots'
			// positions, which may lie a little beyond it.
			live, at, is.changed = c.Dataset(g.Scope.Dataset), c.Position, c.Changed
		})
		switch {
		case !followed && is.unfollowed < helpedSweeps && now.Sub(is.used) < helpedIdleSweeps*period:
			is.unfollowed++
		case !followed || now.Sub(is.used) > idleAfter:
			g.Drop()
		case used || is.changed != was.changed:
			g.RetainOthers(at, &live)
			g.Retain(at, func(id shard.BlockID) bool { return live.Block(id) != nil })
		}
		next[g] = is
	}
	return next
}

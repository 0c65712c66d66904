package alert

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
)

// If all the nodes that are ranked for a shard are dead, the first of the others that lives stands in. They count from
// the best ranked one, round the list of all nodes. So a node can be needed only if the one before it in that
// list is dead, and it watches no other until then.
//
// The log may go with the ranked nodes, so the first reserves read the shard's rules beforehand: see poll.go.

const (
	watchEvery = 2 * time.Second
	// standInStays is how long a stand-in counts as ranked after it was last needed, to tell the others what it covered.
	standInStays = time.Minute
)

// reserves returns the nodes that are not ranked for a shard, in the order in which they stand in.
func (p *Peers) reserves(s logtypes.Shard) []*place.Node { return p.firstReserves(s, math.MaxInt) }

// firstReserves returns at most so many of those.
func (p *Peers) firstReserves(s logtypes.Shard, limit int) (reserves []*place.Node) {
	table := p.table.Load()
	all, ranked := table.Nodes(), table.Rank(s)
	first := slices.IndexFunc(all, func(n place.Node) bool { return n.Name == ranked[0].Name })
	for i := 0; i < len(all) && len(reserves) < limit; i++ {
		if n := &all[(first+i)%len(all)]; !slices.Contains(ranked, n) {
			reserves = append(reserves, n)
		}
	}
	return reserves
}

// orphans returns those of some shards that a node is to stand in for. It lists them only if it must.
func (p *Peers) orphans(self string, lives func(*place.Node) bool, shards func() []logtypes.Shard) (orphans []logtypes.Shard) {
	table := p.table.Load()
	all := table.Nodes()
	at := slices.IndexFunc(all, func(n place.Node) bool { return n.Name == self })
	if at < 0 || len(all) <= place.Depth {
		return nil
	}
	var deadBefore []*place.Node
	for i := len(all) - 1; i > 0 && !lives(&all[(at+i)%len(all)]); i-- {
		deadBefore = append(deadBefore, &all[(at+i)%len(all)])
	}
	if len(deadBefore) == 0 {
		return nil
	}
	for _, s := range shards() {
		if ranked := table.Rank(s); slices.Contains(deadBefore, ranked[0]) && !slices.ContainsFunc(ranked, lives) {
			orphans = append(orphans, s)
		}
	}
	return orphans
}

// standIns has, for each shard that this node has stood in for, when that was last needed.
type standIns struct{ needed sync.Map }

func (all *standIns) has(s logtypes.Shard) bool {
	_, has := all.needed.Load(s)
	return has
}

// isRanked is also true of a stand-in.
func (d *directory) isRanked() bool {
	_, _, ranked := d.evaluator.rankOf(d.shard)
	return ranked
}

// stepDown is for a node that takes no part in a shard's heartbeats. It keeps the rules, and forgets what those said.
func (d *directory) stepDown() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.decided.IsZero() && later(d.covered, d.evaluated).IsZero() {
		return
	}
	d.endTerm()
	var never time.Time
	d.decided, d.isolated, d.evaluated, d.covered = never, never, never, never
	d.standby, d.coveredAt, d.unanswered, d.uptime = false, 0, nil, uptime{}
}

// tenantsShards lists each tenant's directory shard.
func (e *Evaluator) tenantsShards() (shards []logtypes.Shard) {
	for _, id := range e.cfg.View.TenantIDs(0) {
		shards = append(shards, e.cfg.Layout.Directory(id))
	}
	return shards
}

// standIn notes that this node is needed for a shard. If that is news, the rules' gap counts from the last sign of a node that would evaluate them.
func (e *Evaluator) standIn(s logtypes.Shard, lastSign time.Time) {
	_, isOld := e.standIns.needed.Swap(s, time.Now())
	if d := e.follow(s); d != nil && (!isOld || e.isWatchdog()) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.covered = later(d.covered, lastSign)
	}
}

// watchForOrphans works until ctx ends.
func (e *Evaluator) watchForOrphans(ctx context.Context) {
	for last, began := (time.Time{}), (time.Time{}); beat.Sleep(ctx, watchEvery); last = began {
		began = time.Now()
		lives := e.cfg.Peers.liveness(ctx, e.cfg.Name)
		for _, s := range e.cfg.Peers.orphans(e.cfg.Name, lives, e.tenantsShards) {
			e.standIn(s, last)
		}
		for s, needed := range e.standIns.needed.Range {
			if time.Since(needed.(time.Time)) > standInStays {
				e.standIns.needed.Delete(s)
			}
		}
	}
}

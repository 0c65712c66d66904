package alert

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/place"
)

// Only a shard's readers poll its rules, so the cost of polls does not grow with the number of query nodes. A change of rules
// is announced to them. So polls only catch a lost announcement, the work of another evaluator, and a log that has become unreadable.

const (
	// pollEvery is for a ranked node and a shard that has rules. pollIdleEvery is for a reserve, or a shard without rules.
	pollEvery     = time.Second
	pollIdleEvery = 10 * time.Second
	pollTimeout   = 3 * time.Second
	// Each failure doubles the wait, up to these. Both leave time to evaluate within 30 s of the log's return.
	maxPollWait     = 4 * time.Second
	maxIdlePollWait = 20 * time.Second
	// Only so many of a shard's readers poll it that often while it has no rules. One that finds some tells the other ranked nodes.
	idlePollers = 2
	// readingReserves is how many reserves read a shard's rules beforehand, in case the log is lost with the ranked nodes.
	readingReserves = 3
)

// readers returns the nodes that poll a shard's rules: its ranked nodes and its first reserves.
func (p *Peers) readers(s logtypes.Shard) []*place.Node {
	return slices.Concat(p.rank(s), p.firstReserves(s, readingReserves))
}

// reads reports whether this node polls a shard's rules. A stand-in does, however far down the reserves it is.
func (e *Evaluator) reads(s logtypes.Shard) bool {
	isSelf := func(n *place.Node) bool { return n.Name == e.cfg.Name }
	return uint32(s) < e.cfg.Layout.Shards && (e.standIns.has(s) || slices.ContainsFunc(e.cfg.Peers.readers(s), isSelf))
}

// followTenants starts to follow the tenants' shards that this node reads, and stops following those that it no longer does.
// Dropped tenants count too, since their rules are still to be purged.
func (e *Evaluator) followTenants() {
	if e.cfg.View.Ready() != nil {
		return // the list of query nodes may be old
	}
	if table := e.cfg.Peers.table.Load(); table != e.followedTable {
		e.followedTable, e.followedTenants = table, 0
	}
	if ids := e.cfg.View.TenantIDs(e.followedTenants); ids != nil {
		e.followedTenants = len(ids)
		for _, id := range ids {
			if s := e.cfg.Layout.Directory(id); e.reads(s) {
				e.directoryOf(s)
			}
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for s, d := range e.directories {
		if !e.reads(s) {
			d.stop()
			delete(e.directories, s)
		}
	}
}

// run polls the shard until the directory is stopped.
func (d *directory) run() {
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.endTerm()
	}()
	// Polls that are due together travel in one frame to each log node.
	ctx := log.InBurst(d.ctx)
	for failures := 0; ; {
		failures++
		if d.poll(ctx) == nil {
			failures = 0
		}
		wait := d.pollWait(failures)
		if failures == 0 {
			wait -= time.Since(d.evaluator.pollEpoch) % wait
		}
		select {
		case <-d.ctx.Done():
			return
		case <-d.wake:
		case <-time.After(wait):
		}
	}
}

// pollWait returns the time between the shard's polls, after some failures in a row.
func (d *directory) pollWait(failures int) time.Duration {
	above, _, isRanked := d.evaluator.rankOf(d.shard)
	d.mu.Lock()
	hasRules, wasRead := d.count > 0, d.last.through != 0
	d.mu.Unlock()
	doublings := min(failures, 5)
	switch {
	case isRanked && hasRules:
		return min(pollEvery<<doublings, maxPollWait)
	case isRanked && !wasRead && failures > 0: // it may have rules, and its log may only be starting
		return min(pollEvery<<doublings, maxIdlePollWait)
	case !hasRules && len(above) >= idlePollers && !d.evaluator.standIns.has(d.shard):
		return maxIdlePollWait
	}
	return min(pollIdleEvery<<doublings, maxIdlePollWait)
}

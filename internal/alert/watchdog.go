package alert

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// While no query node runs, nobody would hear that rules are not evaluated. So each ingest node has a watchdog: an evaluator
// that stands in once no query node answers it, and whose evaluations all fail. It records that each rule is unknown, and sends
// that and whatever else the targets are owed. Of the ingest nodes that are ranked for a shard, the first that lives does this.
//
// The query nodes may only be out of its reach. So before it calls a rule unknown, it holds a roll call through the log.
// It gives no notices, since without the log it can't tell.

// rollCallWait is how long an evaluator has to poll a rule and answer its roll call.
const rollCallWait = 3 * time.Second

var errNoQueryNode = errors.New("no query node is running, so the rule is not evaluated")

func (e *Evaluator) isWatchdog() bool { return e.cfg.Watchdogs != nil }

// watchQueryNodes works until ctx ends.
func (e *Evaluator) watchQueryNodes(ctx context.Context) {
	var heardAt time.Time
	witness := int(xxh3.HashString(e.cfg.Name) >> 33) // while this query node answers, no other is called
	for beat.Sleep(ctx, watchEvery) {
		nodes := e.cfg.Peers.table.Load().Nodes()
		if len(nodes) == 0 {
			continue
		}
		witness %= len(nodes)
		if !e.cfg.Peers.answers(ctx, &nodes[witness]) {
			silent := e.cfg.Peers.silentAmong(ctx, nodes)
			living := slices.IndexFunc(slices.Concat(nodes[witness:], nodes[:witness]), func(n place.Node) bool { return !silent[n.Name] })
			if living < 0 {
				e.standInForAll(ctx, heardAt)
				continue
			}
			witness += living
		}
		heardAt = time.Now()
		e.standIns.needed.Clear()
	}
}

// standInForAll takes the shards for which this is the first ingest node that lives. A query node was last heard at some time, or never.
func (e *Evaluator) standInForAll(ctx context.Context, heardAt time.Time) {
	lives := e.cfg.Watchdogs.liveness(ctx, e.cfg.Name)
	for _, s := range e.tenantsShards() {
		ranked := e.cfg.Watchdogs.rank(s)
		at := slices.IndexFunc(ranked, func(n *place.Node) bool { return n.Name == e.cfg.Name })
		if at < 0 || slices.ContainsFunc(ranked[:at], lives) {
			e.standIns.needed.Delete(s)
			continue
		}
		e.standIn(s, heardAt)
	}
}

// confirmsGap reports whether a rule that has had no answer on this node may be called unknown. A watchdog first holds a roll call.
func (r *runner) confirmsGap(rule *rules.Rule) bool {
	if !r.directory.evaluator.isWatchdog() {
		return true
	}
	if !rule.IsCalled() {
		_ = r.appendRollCall(false) // the caller's timer tries again
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rule.RollCalls == rule.RollCalls && time.Since(r.calledAt) >= rollCallWait
}

// followRollCall acts on a roll call that has begun or been answered since an earlier reading, which may be nil. It needs r.mu.
func (r *runner) followRollCall(old *rules.Rule) {
	if old != nil && old.RollCalls == r.rule.RollCalls {
		return
	}
	switch {
	case r.directory.evaluator.isWatchdog():
		r.calledAt = time.Now()
		if old != nil && r.rule.RollCalls/2 > old.RollCalls/2 {
			r.answered = r.calledAt
		}
	case r.rule.IsCalled():
		go func() {
			for r.appendRollCall(true) != nil && beat.Sleep(r.ctx, minBackoff) {
			}
		}()
	}
}

func (r *runner) appendRollCall(isAnswer bool) error {
	if _, err := r.directory.evaluator.append(r.ctx, r.directory.shard, &rules.RollCall{Rule: r.id, IsAnswer: isAnswer}); err != nil {
		return err
	}
	return r.read(r.ctx, &rules.AskRule{ID: r.id})
}

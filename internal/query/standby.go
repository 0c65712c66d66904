package query

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/fanout"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxTellings bounds the messages to standbys that are under way, and tellTimeout
	// how long each is. One that is lost is sent again when the query next comes.
	maxTellings = 64
	tellTimeout = time.Second
)

func mayUseViews(req *leaf.Request, plan *sql.Plan) bool {
	return req.Op == leaf.Scan && plan.Grouped && !req.NoResultCache
}

// anchorIn returns, for each shard of a dataset, the shard whose nodes keep its views.
func (n *Node) anchorIn(id shard.DatasetID) func(logtypes.Shard) logtypes.Shard {
	return func(s logtypes.Shard) logtypes.Shard { return n.views.Anchor(id, s) }
}

// tellStandbys passes a repeating query, which this node has just served, to the
// nodes that would serve it otherwise. One with the priority of alerts is taken to repeat from its first run on.
func (n *Node) tellStandbys(served *leaf.Request, plan *sql.Plan) {
	if !mayUseViews(served, plan) || served.Hedge || len(served.Shards) == 0 {
		return
	}
	maintained, repeated := n.views.Maintained(served.Dataset, served.Shards[0], plan)
	if !maintained {
		return
	}
	repeated = repeated || served.Priority == admit.Alert
	standbys := func() []fanout.Try {
		if !n.mayMention() {
			return nil
		}
		return append([]fanout.Try{}, n.peers.Standbys(served.Shards, n.anchorIn(served.Dataset))...)
	}
	for _, try := range n.repeating.served(served, plan, repeated, standbys) {
		req := *served
		req.Op, req.Shards = leaf.Mention, try.Shards
		if !n.telling.start(func(ctx context.Context) { _, _ = n.pool.Call(ctx, try.Node.Addr, methodRead, req.Append(nil)) }) {
			return
		}
	}
}

// standBy takes in what tellStandbys sent.
func (n *Node) standBy(ctx context.Context, req *leaf.Request) error {
	plan, err := n.plan(ctx, req)
	if err != nil || len(req.Shards) == 0 {
		return err
	}
	now := time.Now()
	n.repeating.note(req, plan, now)
	n.leaf.Follow(req.Shards)
	switch {
	case n.Warming(): // It must not drop what it has built.
	case n.declineUnlessSteady() == nil && n.peers.IsFirst(n.anchorIn(req.Dataset)(req.Shards[0])):
		n.views.Warm(req.Dataset, req.Shards, plan, now, true) // The sender has passed this node over only for a moment.
	default:
		n.views.StandBy(req.Dataset, req.Shards, plan, now)
	}
	return nil
}

// mayMention is false around a handover, since a mention has the standby drop its view.
func (n *Node) mayMention() bool {
	ago, _ := n.duty.resumption()
	return ago > fanout.CordonLag && n.declineUnlessSteady() == nil
}

package query

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/ahead"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxTellings bounds the messages to standbys that are under way, and tellTimeout
	// how long each is. One that is lost is sent again when the query next comes.
	maxTellings = 64
	tellTimeout = time.Second
)

// tellStandbys passes a repeating query, which this node has just served, to the
// nodes that would serve it otherwise.
func (n *Node) tellStandbys(served *leaf.Request, plan *sql.Plan) {
	if served.Op != leaf.Scan || served.NoResultCache {
		return
	}
	tell, large := n.ahead.WantsStandby(served.Dataset, plan)
	if !tell {
		return
	}
	for _, try := range n.peers.Standbys(served.Shards) {
		req := *served
		if req.Op, req.Shards = leaf.Mention, try.Shards; large {
			req.Op = leaf.Expect
		}
		if !n.telling.start(func(ctx context.Context) { _, _ = n.pool.Call(ctx, try.Node.Addr, methodRead, req.Append(nil)) }) {
			return
		}
	}
}

// standBy takes in what tellStandbys sent.
func (n *Node) standBy(req *leaf.Request) error {
	plan, err := n.plan(req.Dataset.Tenant, req.SQL, req.Now, req.Params)
	if err == nil {
		n.peers.NoteStandIn(req.Shards)
		n.leaf.Follow(req.Shards)
		n.ahead.Expect(ahead.Notice{Dataset: req.Dataset, Plan: plan, Shards: req.Shards, Large: req.Op == leaf.Expect})
	}
	return err
}

package query

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// While a shard is being moved, the node that serves it has the next one
// do each scan too, for no reply. The next owner's views thus become just what serving
// would make them.

const (
	// maxShadows bounds the scans that one node has under way on next owners, and
	// shadowTimeout how long each is.
	maxShadows    = 64
	shadowTimeout = 30 * time.Second
)

// tellNextOwners passes on a request that this node has just served.
func (n *Node) tellNextOwners(served *leaf.Request, plan *sql.Plan) {
	if !mayUseViews(served, plan) || served.Hedge {
		return
	}
	for _, try := range n.peers.NextOwners(served.Shards, n.anchorIn(served.Dataset)) {
		req := *served
		req.Shards, req.WarmOnly = try.Shards, false
		if !n.shadowing.start(func(ctx context.Context) { _, _ = n.pool.Call(ctx, try.Node.Addr, methodShadow, req.Append(nil)) }) {
			return
		}
	}
}

func (n *Node) handleShadow(ctx context.Context, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return nil, guard.Run(func() error {
		req, err := leaf.DecodeRequest(body)
		if err != nil {
			return err
		}
		plan, err := n.plan(ctx, req)
		if err != nil {
			return err
		}
		return n.attempt(ctx, *req, plan, func(e *execution) error {
			_, err := n.leaf.Serve(ctx, req, leaf.Resources{Plan: plan, CPU: e.cpu, Memory: e.memory})
			return err
		})
	})
}

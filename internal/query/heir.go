package query

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/guard"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// While a shard is being moved, the node that serves it has the next one, its heir,
// do each scan too, for no reply. The heir's caches thus become just what serving
// would make them.

const (
	// maxShadows bounds the scans that one node has under way on its heirs, and
	// shadowTimeout how long each is.
	maxShadows    = 64
	shadowTimeout = 30 * time.Second
)

// tellHeirs passes on a request that this node has just served.
func (n *Node) tellHeirs(served *leaf.Request) {
	if served.Op != leaf.Scan || served.NoResultCache {
		return
	}
	for _, try := range n.peers.Heirs(served.Shards) {
		req := *served
		req.Shards = try.Shards
		if !n.shadowing.start(func(ctx context.Context) { _, _ = n.pool.Call(ctx, try.Node.Addr, methodShadow, req.Append(nil)) }) {
			return
		}
	}
}

func (n *Node) handleShadow(ctx context.Context, body []byte) ([]byte, error) {
	return nil, guard.Run(func() error {
		req, err := leaf.DecodeRequest(body)
		if err != nil {
			return err
		}
		plan, err := n.plan(req.Dataset.Tenant, req.SQL, req.Now, req.Params)
		if err != nil {
			return err
		}
		return n.attempt(ctx, *req, plan, func(e *errand) error {
			_, err := n.leaf.Serve(ctx, req, leaf.Means{Plan: plan, CPU: e.cpu, Memory: e.memory})
			return err
		})
	})
}

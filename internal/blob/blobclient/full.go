package blobclient

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
)

const refusedTimeout = 2 * time.Second

// IsFull implements blob.Gauged. It takes enough refusing nodes to fail a put, if the silent ones are down.
func (c *Client) IsFull(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, refusedTimeout)
	defer cancel()
	v := c.view.Load()
	refusing, taking := 0, 0
	c.gather(ctx, v, protocol.MethodRefused, v.toAll(nil), func(_ placement.Node, reply []byte, err error) {
		switch {
		case err != nil:
		case wire.NewReader(reply).Bool():
			refusing++
		default:
			taking++
		}
	}, func() bool { return false })
	return refusing > 0 && len(v.nodes)-taking > v.Replicas-v.Majority()
}

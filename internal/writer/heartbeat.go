package writer

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// SendHeartbeats tells those of the shards that have keys, and have had no batch for a tick, that this node
// could have saved one. It returns the shards that have no keys. A failure needs no report: it is no service.
func (c *Client) SendHeartbeats(ctx context.Context, shards []logtypes.Shard) (atRest []logtypes.Shard) {
	now, known := c.Clock.Known()
	if !known {
		return nil
	}
	list := c.ListVersion()
	// The probe runs outside the Once, whose lock would stop a simulation's clock.
	var probe errgroup.Group
	startProbe := sync.OnceFunc(func() { probe.Go(func() error { return c.probeBlobs(ctx, shards[0]) }) })
	canPut := func() bool {
		startProbe()
		return probe.Wait() == nil
	}
	var mu sync.Mutex
	_ = ForEach(shards, func(_ int, to logtypes.Shard) error {
		var q shard.AskService
		switch _, err := shard.Ask(ctx, c.Log, to, &q); {
		case err != nil:
		case !q.Awaited:
			mu.Lock()
			defer mu.Unlock()
			atRest = append(atRest, to)
		case now >= q.LastTick.Add(idempotency.TickFor(c.KeyWindow)) && canPut():
			_, _ = c.Append(ctx, to, &shard.Heartbeat{Witnessed: c.Clock.Witnessed(), KeyWindow: c.KeyWindow, ListVersion: list})
		}
		return nil
	})
	return atRest
}

// probeBlobs puts a blob, and deletes it. A read would pass on a store that is full.
func (c *Client) probeBlobs(ctx context.Context, s logtypes.Shard) error {
	probe, err := c.NewBlob(ctx, s, 0)
	if err != nil {
		return err
	}
	defer c.Discard(context.WithoutCancel(ctx), s, probe)
	return c.Blobs.Put(ctx, probe.Name(s), []byte{0})
}

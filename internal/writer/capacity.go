package writer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// These checks hold all tenants together to what the nodes have room for: see shard.AskCapacity.

const (
	// keysPerLook is how many keys a node saves for each time that it asks for room, while there is plenty.
	keysPerLook = 256
	// watchKeysFor is how long it asks for every block, once it has found a log node nearly full.
	watchKeysFor = time.Minute
)

// keyWatch spares the usual block a question.
type keyWatch struct {
	keys  atomic.Int64
	until atomic.Pointer[time.Time]
}

// IsRefusal reports whether Save has turned a block away for a quota, or for lack of room.
// Nothing was saved then, but an earlier try under the same key may have been.
func IsRefusal(err error) bool {
	return apierr.Is(err, apierr.QuotaExceeded) || apierr.Is(err, apierr.EpochRequired) || errors.Is(err, shard.ErrNoCapacity)
}

// admitKeys returns a shard.ErrNoCapacity unless the shard's log node has room for a block's keys.
func (c *Client) admitKeys(ctx context.Context, tenant shard.TenantID, to logtypes.Shard, keys int64) error {
	if c.Limits == nil || keys == 0 {
		return nil
	}
	w := &c.keyWatch
	looks := w.keys.Add(keys)%keysPerLook < keys
	if until := w.until.Load(); !looks && (until == nil || time.Now().After(*until)) {
		return nil
	}
	capacity := shard.Capacity(ctx, c.Log, to, tenant, shard.StockKeys)
	if capacity.NodeIsNearlyFull() {
		w.until.Store(new(time.Now().Add(watchKeysFor)))
	}
	return capacity.CheckNode(keys * shard.KeyBytes)
}

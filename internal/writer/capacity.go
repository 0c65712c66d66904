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
	// keysPerLook is how many keys a node saves for each time that it asks for room, while there is plenty. Names of fields count as keys of their size.
	keysPerLook = 256
	// watchKeysFor is how long it asks every time, once it has found a log node nearly full.
	watchKeysFor = time.Minute
	// crowdingTimeout bounds the question that a call may wait for.
	crowdingTimeout = time.Second
)

// keyWatch spares the usual block or call a question.
type keyWatch struct {
	keys  atomic.Int64
	until atomic.Pointer[time.Time]
}

// looks counts some keys, and reports whether to ask for their room.
func (w *keyWatch) looks(keys int64) bool {
	until := w.until.Load()
	return w.keys.Add(keys)%keysPerLook < keys || until != nil && !time.Now().After(*until)
}

func (w *keyWatch) noteNearlyFull() { w.until.Store(new(time.Now().Add(watchKeysFor))) }

// IsRefusal reports whether Save has turned a block away for a quota, or for lack of room.
// Nothing was saved then, but an earlier try under the same key may have been.
func IsRefusal(err error) bool {
	return apierr.Is(err, apierr.QuotaExceeded) || apierr.Is(err, apierr.EpochRequired) || errors.Is(err, shard.ErrNoCapacity) || isRemovedSamples(err)
}

// admitKeys returns a shard.ErrNoCapacity unless the shard's log node has room for a block's keys.
func (c *Client) admitKeys(ctx context.Context, tenant shard.TenantID, to logtypes.Shard, keys int64) error {
	return c.admitStock(ctx, tenant, to, shard.StockKeys, &c.keyWatch, keys*shard.KeyBytes)
}

// admitFieldBytes is admitKeys for the names of new fields.
func (c *Client) admitFieldBytes(ctx context.Context, tenant shard.TenantID, to logtypes.Shard, bytes int64) error {
	return c.admitStock(ctx, tenant, to, shard.StockFields, &c.fieldWatch, bytes)
}

func (c *Client) admitStock(ctx context.Context, tenant shard.TenantID, to logtypes.Shard, of shard.Stock, watch *keyWatch, bytes int64) error {
	if c.Limits == nil || bytes == 0 || !watch.looks((bytes+shard.KeyBytes-1)/shard.KeyBytes) {
		return nil
	}
	capacity := shard.Capacity(ctx, c.Log, to, tenant, of)
	if capacity.NodeIsNearlyFull() {
		watch.noteNearlyFull()
	}
	return capacity.CheckNode(bytes)
}

// Crowding returns that of a shard's log node, for a call that is about to be made. Without an answer there counts as being room.
func (c *Client) Crowding(ctx context.Context, at logtypes.Shard) shard.Crowding {
	if !c.callWatch.looks(1) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, crowdingTimeout)
	defer cancel()
	var q shard.AskCrowding
	if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil || q.Crowding == 0 {
		return 0
	}
	c.callWatch.noteNearlyFull()
	return q.Crowding
}

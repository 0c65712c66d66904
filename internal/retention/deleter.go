package retention

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/blob"
)

// A deleter joins the deletes of many shards into few calls. A call goes to nearly every blob node, after a
// look at the store's claims that does too. So a call for each shard would cost shards times blob nodes.
type deleter struct {
	store blob.Store
	// gap is the least time between two calls that are not full.
	gap time.Duration

	mu      sync.Mutex
	forming *joinedDelete
	nextAt  time.Time
}

type joinedDelete struct {
	names   []string
	callers int
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// delete takes up to deleteBatch names. The first caller of a call makes it for all.
func (d *deleter) delete(ctx context.Context, names []string) error {
	d.mu.Lock()
	if d.forming != nil && len(d.forming.names)+len(names) > deleteBatch {
		d.forming = nil
	}
	call, isFirst, wait := d.forming, d.forming == nil, time.Until(d.nextAt)
	if isFirst {
		call = &joinedDelete{done: make(chan struct{})}
		d.forming = call
	}
	call.names, call.callers = append(call.names, names...), call.callers+1
	d.mu.Unlock()

	if isFirst {
		if len(names) < deleteBatch/2 {
			beat.Sleep(ctx, wait)
		}
		d.mu.Lock()
		if d.forming == call {
			d.forming = nil
		}
		d.nextAt = time.Now().Add(d.gap)
		d.mu.Unlock()
		call.err = d.store.Delete(ctx, call.names)
		close(call.done)
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if call.err != nil && call.callers > 1 { // the store may refuse only another shard's names
		return d.store.Delete(ctx, names)
	}
	return call.err
}
